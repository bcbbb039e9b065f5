//! What the tests share: people who sign facts, and phones that hold them.

mod member;
mod phone;
pub mod tamper;

pub use member::{Member, key, roots, secret};
pub use phone::{Phone, meet, settings};

use meetsync::fact::Scope;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub fn scope(path: &str) -> Scope {
    path.parse().unwrap()
}

/// Randomness that is the same on every run.
pub fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}
