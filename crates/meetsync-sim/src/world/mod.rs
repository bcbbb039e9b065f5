//! The network's keys, and the facts that they sign.

pub mod cast;
mod notary;
pub mod pools;
mod schemes;
mod scribe;

pub use notary::{Destroyed, Notary};
pub use scribe::Scribe;
