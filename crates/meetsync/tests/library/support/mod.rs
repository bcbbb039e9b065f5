//! What the tests share: people who sign facts, and phones that hold them.

mod crashing_disk;
mod failing_disk;
mod phone;
pub mod tamper;

pub use crate::common::{Member, key, members_secret, roots, scope, secret};
pub use crashing_disk::CrashingDisk;
pub use failing_disk::FailingDisk;
pub use phone::{Phone, meet, settings};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Randomness that is the same on every run.
pub fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}
