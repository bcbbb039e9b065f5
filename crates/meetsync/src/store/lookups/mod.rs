//! What a [`View`](super::View) can be asked, by the part of the index that answers it.

pub(super) mod bulletins;
pub(super) mod by_address;
pub(super) mod by_key;
pub(super) mod by_kind;
pub(super) mod by_scope;
pub(super) mod by_team;
pub(super) mod collisions;
pub(super) mod crowds;
pub(super) mod cut_off;
pub(super) mod heads;
pub(super) mod key_filter;
pub(super) mod large_subtrees;
pub(super) mod latest_decisions;
pub(super) mod latest_items;
pub(super) mod live;
pub(super) mod newest;
pub(super) mod pending;
pub(super) mod recently_revoked;
pub(super) mod revoked;
pub(super) mod sole_enrollment;
pub(super) mod trusted_keys;
