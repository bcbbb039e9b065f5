//! Promise 12: refusals are honest.

mod evicted_words;
mod many_teams;
pub mod peers;
pub mod refusals;
