//! Promise 12: refusals are honest.

pub mod peers;
pub mod refusals;
