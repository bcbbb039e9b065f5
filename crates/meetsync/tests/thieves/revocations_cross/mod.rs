//! Promise 9: revocations cross.

pub mod always_taken;
pub mod carried;
pub mod crossing;
pub mod cut_off;
pub mod cut_off_behind;
mod false_tallies;
pub mod full_carrier;
pub mod full_carrier_junk;
pub mod left_behind;
pub mod probing;
mod short_sketches;
