//! What a device signs with its own key.

pub(super) mod attestation;
pub(super) mod bulletins;
pub(super) mod consenting;
pub(super) mod cosigning;
pub(super) mod signing;
