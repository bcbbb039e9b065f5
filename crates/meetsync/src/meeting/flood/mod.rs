//! Floods: telling them from a backlog, and what a device knows of them between meetings.

mod judge;
mod watch;

pub use judge::{Evidence, LEAST_FLOOD, Suspicion, children, crowded, is_plausible, judge};
pub use watch::{FloodWarning, FloodWatch};
