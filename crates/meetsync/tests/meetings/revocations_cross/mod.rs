//! Promise 9: revocations cross.

mod around_crowds;
pub mod datagrams;
pub mod early_reading;
mod guessed_bursts;
mod long_first_flight;
pub mod many_at_once;
pub mod meanwhile;
mod overtaking;
pub mod partial_carriers;
pub mod quiet;
pub mod reach;
mod short_sketches;
mod stepping_back;
pub mod surveys;
