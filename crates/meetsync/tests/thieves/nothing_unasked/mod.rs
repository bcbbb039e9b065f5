//! Promise 8: no tool acts unasked.

pub mod decoys;
mod following;
pub mod handover;
