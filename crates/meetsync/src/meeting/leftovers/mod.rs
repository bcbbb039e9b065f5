//! The revocations that reconciliation does not bring, or not soon enough.
//!
//! | a revocation of a key | is fetched by |
//! | --- | --- |
//! | in a subtree that is too large to finish | `probe` |
//! | in a subtree that is left out | `survey` |
//! | that a full disk trusts, behind others that it declines | `full_disk` |
//! | in a full subtree, of which the peer has yet to hear | `left_behind`, `marker_search` |
//! | with no live enrollment, which is in no sum | `unattached`, `cross_check` |
//!
//! `probing` runs the first three, and `accounts` the fourth.

pub(super) mod accounts;
pub(super) mod cross_check;
mod full_disk;
mod key_search;
pub(super) mod left_behind;
pub(super) mod marker_search;
pub(super) mod probe;
pub(super) mod probing;
pub(super) mod survey;
pub(super) mod unattached;
pub(super) mod unattached_inquiry;
pub(super) mod unattached_pages;

#[cfg(test)]
mod listing_tests;
