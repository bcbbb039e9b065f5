//! Promise 11: a theft stays local.

pub mod accomplices;
pub mod admission;
pub mod called_revoked;
pub mod claims;
pub mod liars;
pub mod outsiders;
