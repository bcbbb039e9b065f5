//! Finding the difference, and proving that none is left.
//!
//! The listener leads and the dialer answers. In a **round**, each side fixes a view of its store; a sketch
//! gives the difference between the two; and when that has crossed, the digests must account for it exactly.
//! Facts that arrive from elsewhere meanwhile cannot spoil the proof, and are left for the next round.
//!
//! A difference too large for a sketch is worked off in slices by a [`descent`] of the tree of lanes, which
//! also finds the floods. If ground ids defeat the cheap sums, the descent compares digests and lists ids.

mod descent;
mod follower;
mod leader;
mod requests;
mod round;

pub use follower::Follower;
pub use leader::Leader;

/// The largest difference that one sketch is trusted with.
const MAX_SKETCHED: u64 = 1200;
