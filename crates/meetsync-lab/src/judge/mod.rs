//! Holds what the nodes did against the promises. It sees only sets of facts, and touches no process or clock.

mod agreement;
mod meeting;
mod phases;
mod promises;
#[cfg(test)]
mod tests;

pub use agreement::{CatchUp, Evidence, NodeView, Subject, WitnessMeeting};
pub use meeting::{Observation, Side};
pub use phases::SideTiming;
