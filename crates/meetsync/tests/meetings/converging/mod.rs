//! Promise 10: devices converge.

pub mod fast_links;
pub mod honest_teams;
pub mod radio_budget;
pub mod slow_links;
pub mod stalls;
