//! Promise 6: no answer comes from stale trust.

pub mod comeback;
pub mod first_witness;
pub mod seals;
pub mod wiped;
