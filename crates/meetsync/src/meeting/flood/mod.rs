//! Floods: telling them from a backlog, keeping them out of the way, and warning of them.

mod aside;
mod judge;
mod offers;
mod watch;

pub use aside::Aside;
pub use judge::{Evidence, LEAST_FLOOD, Suspicion, children, crowded, is_plausible, judge};
pub use offers::Offers;
pub use watch::{FloodWarning, FloodWatch};
