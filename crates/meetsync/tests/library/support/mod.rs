//! What these tests need beyond the test kit: a device that can restart, and ways to change its files.

mod phone;
pub mod tamper;

pub use phone::{Phone, settings};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Randomness that is the same on every run.
pub fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}
