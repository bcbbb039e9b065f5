//! Promise 9: revocations cross.

pub mod datagrams;
pub mod reach;
pub mod surveys;
