//! Floods: telling them from a backlog, and what a device knows of them between meetings.

mod judge;
mod search;
mod watch;

pub use judge::{Evidence, LEAST_FLOOD, Suspicion, children, is_plausible, judge};
pub use search::{crowded, sift};
pub use watch::{FloodWarning, FloodWatch};
