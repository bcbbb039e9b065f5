//! What is let into the store.
//!
//! Every fact is verified and checked for validity. One from the device's own operator is then stored, or waits
//! for what it names. One from a peer must also be `accepted`, and fit the `allowance` of every subtree that it
//! lies in. On a nearly full disk only `essential` revocations are taken, in fair `shares` of the room.
//! The revocations of admins and devices also go into a `second_copy`.

mod accepted;
mod admission;
mod allowance;
mod essential;
mod intake;
mod ledger;
mod loans;
mod second_copy;
mod shares;
mod waiting;

pub use allowance::Allowances;
pub use intake::{Intake, Refusal};
pub use ledger::{Delivery, Ledger, Options, Take};
