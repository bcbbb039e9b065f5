//! The `meetsync-…:` texts that people carry between devices, the same as the program reads and prints.

pub(crate) mod joining;
mod revoking;

pub use joining::{Invitation, Request};
pub use revoking::{read_bundle, read_cosignature, read_paper};
