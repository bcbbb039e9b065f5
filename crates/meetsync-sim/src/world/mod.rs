//! The network's keys, and the facts that they sign.

mod generator;
pub mod genesis;
mod histories;
mod pages;
pub mod pools;
mod registry;
mod schemes;

pub use generator::Generator;
pub use histories::repeats_held;
pub use pages::HeardPages;
pub use registry::{Destroyed, Registry, Signed};
