//! Promise 2: no complete meeting leaves a difference.

pub mod asking;
pub mod backlog;
pub mod false_agreement;
pub mod found_full;
pub mod guessing;
pub mod known_full;
pub mod leading;
pub mod prefix_collisions;
mod runs;
pub mod sending;
mod stream;
pub mod versions;
