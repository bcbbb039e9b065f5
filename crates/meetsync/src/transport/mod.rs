//! What every kind of link shares. A transport only finds neighbours and opens streams to them: the [`Schedule`]
//! says whom to dial and when, and a [`Driver`] carries each meeting over its stream.
//!
//! `docs/bluetooth.md` says how they are used over Bluetooth LE.

mod beacon;
#[cfg(unix)]
mod bell;
mod driver;
mod holdings;
mod schedule;
mod threads;
#[cfg(feature = "tokio")]
mod tokio;

pub use beacon::Hint;
pub use driver::{Driver, DriverStep};
pub use holdings::Holdings;
pub use schedule::{Attempt, Meter, Next, Peer, Schedule};
