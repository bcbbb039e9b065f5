//! Promise 6: no answer comes from stale trust.

pub mod comeback;
pub mod first_witness;
pub mod stamps;
pub mod uncompared_heads;
pub mod wiped;
