//! All that is known of the stores of earlier releases. The rest of the library calls it in three places:
//!
//! | hook | formats | step |
//! | --- | --- | --- |
//! | **opening** ([`opening`]) | 12 to 15 | The manifest is read in its old layout ([`manifests`]). It gets today's format, so that no earlier release opens the store |
//! | | 12, 13 | The index and the log are made anew ([`conversion`]) |
//! | | 14 | The index gets the entries by kind, and its summary of the revoked keys ([`backfill`]) |
//! | | 12 to 14 | The revocations that waited outside the store are read ([`old_files`], [`spare`]), for the ledger to take over |
//! | **maintenance** ([`Store::recheck_some`](super::Store::recheck_some)) | 12 to 14 | Each fact's validity is checked again ([`recheck`]) |
//! | **reading a record** that is not in today's form | 12 | [`format_12`] reads it. It may lie anywhere in the log |
//!
//! Two differences are too small for a reader of their own: a record of format 13 lacks a few fields (`log/record.rs`), and
//! the second copy's entries get their tags at its next check (`revocations/second_copy/tags.rs`).
//!
//! Every step can be repeated. To extend the present format before it is released, change today's types, see that
//! [`manifests`] still reads the earlier layouts, and freeze its fixture again (`tests/library/frozen/stores.rs`).

mod backfill;
mod conversion;
pub(super) mod format_12;
pub(super) mod manifests;
mod old_files;
mod opening;
mod recheck;
mod spare;

pub(crate) use old_files::{OldFiles, OldLoss, Waiter, Waiting};
pub(super) use opening::EarlierFormat;
