//! Promise 5: no wrong roster is in force.

mod below_conflicts;
mod edits;
mod far_behind;
mod first_meeting;
mod handed_in;
mod heads;
mod latest_removals;
mod lean_devices;
