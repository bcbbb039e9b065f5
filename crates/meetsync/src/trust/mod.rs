//! The trust rules (`docs/trust.md`) over the store.
//!
//! Validity never changes, so the [`Ledger`] checks it once, on arrival. Verdicts do change, so [`Trust`]
//! works each out when it is asked, by a short walk in the index. None is ever written down, and a
//! revocation touches nothing below it.

mod accepted;
mod admission;
mod essential;
mod intake;
mod ledger;
mod memo;
mod preview;
mod quiet;
mod rosters;
mod search;
mod shares;
mod sieve;
mod signers;
mod teams;
mod unsettled;
mod validity;
mod verdicts;
mod waiting;
mod window;

pub use intake::{Intake, Refusal};
pub use ledger::{Delivery, Ledger, Options, Take};
pub use preview::{Falling, Preview, RosterChange};
pub use rosters::{Conflict, ConflictCursor, Document, InForce};
pub use validity::{Grant, Unauthorised, may_revoke};
pub use verdicts::{Standing, Trust};
