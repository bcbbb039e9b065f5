//! The revocations that reconciliation does not bring, or not soon enough.
//!
//! | a revocation of a key | is fetched by |
//! | --- | --- |
//! | in a subtree that is too large to finish | `probe` |
//! | in a subtree that is left out | `survey` |
//! | that a full disk trusts, behind others that it declines | `full_disk` |
//! | in a full subtree, of which the peer has yet to hear | `left_behind`, `mark_search` |
//! | with no live enrollment, which is in no sum | `orphans` |
//!
//! `probing` runs the first three, and `accounts` the fourth.

pub(super) mod accounts;
mod full_disk;
pub(super) mod left_behind;
pub(super) mod mark_search;
pub(super) mod orphan_inquiry;
pub(super) mod orphan_pages;
pub(super) mod orphans;
pub(super) mod probe;
pub(super) mod probing;
pub(super) mod survey;

#[cfg(test)]
mod listing_tests;
