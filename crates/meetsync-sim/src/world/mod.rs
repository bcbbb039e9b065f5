//! The network's keys, and the facts that they sign.

mod generator;
pub mod genesis;
pub mod pools;
mod registry;
mod schemes;

pub use generator::Generator;
pub use registry::{Destroyed, Registry};
