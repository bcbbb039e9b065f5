//! What an admin's tools ask of the facts: whom a roster once dropped, what a handover must copy, and which keys a device had
//! before. It extends [`Trust`](crate::trust::Trust), but no verdict and no answer depends on it.

mod copied;
mod dropped;
pub(crate) mod earlier_keys;
mod editing;
mod holdings;
mod membership;
mod outcome;
mod removals;

pub use earlier_keys::EarlierKey;
pub use editing::RosterToEdit;
pub use holdings::{Absence, Covered, Findings, Gap, Holdings, Lookup};
pub(crate) use membership::Membership;
pub use outcome::NotInForce;
