//! Promise 12: refusals are honest.

mod many_teams;
pub mod peers;
pub mod refusals;
