//! Promise 8: no tool acts unasked.

pub mod decoys;
pub mod handover;
