//! What a simulated device is handed in place of the real world, beyond the test kit's disk and clock.

mod corruption;
pub mod log;

use std::io;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use fastrand::Rng;
use meetsync::platform::{Clock, Entropy};
use meetsync_testkit::VirtualClock;
use parking_lot::Mutex;

pub use corruption::{Corruption, Target};

/// Its uptime starts again at each boot, and its date is whatever its user set.
pub struct DeviceClock {
    time: VirtualClock,
    booted: Duration,
    /// Two boots can fall on one instant.
    number: u64,
    date: AtomicU32,
}

impl DeviceClock {
    pub fn boot(time: &VirtualClock) -> Self {
        Self { time: time.clone(), booted: time.now(), number: 0, date: 1_800_000_000.into() }
    }

    pub fn next_boot(&self) -> Self {
        Self { number: self.number + 1, ..Self::boot(&self.time) }
    }

    pub fn set_date(&self, date: u32) {
        self.date.store(date, Ordering::Relaxed);
    }
}

impl Clock for DeviceClock {
    fn uptime(&self) -> Duration {
        self.time.now() - self.booted
    }

    fn date(&self) -> u32 {
        self.date.load(Ordering::Relaxed).saturating_add(self.uptime().as_secs() as u32)
    }

    fn boot(&self) -> Option<Vec<u8>> {
        Some(self.number.to_le_bytes().into())
    }

    /// It stands for a memory that can be read and takes no write, so that the disks alone must void the saved
    /// agreements.
    fn may_have_expired(&self, _stamp: &[u8; 32]) -> bool {
        false
    }
}

/// Remembers what it gave last, so that a liar can use its own device's keys.
pub struct SeededEntropy(Mutex<(Rng, [u8; 32])>);

impl SeededEntropy {
    pub fn new(rng: Rng) -> Self {
        Self(Mutex::new((rng, [0; 32])))
    }

    pub fn last(&self) -> [u8; 32] {
        self.0.lock().1
    }
}

impl Entropy for SeededEntropy {
    fn seed(&self) -> io::Result<[u8; 32]> {
        let (rng, last) = &mut *self.0.lock();
        rng.fill(last);
        Ok(*last)
    }
}

/// True once in `times`.
pub fn one_in(rng: &mut Rng, times: u32) -> bool {
    rng.u32(..times) == 0
}

pub fn pick<'a, T>(rng: &mut Rng, items: &'a [T]) -> &'a T {
    &items[rng.usize(..items.len())]
}

/// From 1 to 2^`bits`, with each order of magnitude as likely as any other.
pub fn up_to_bits(rng: &mut Rng, bits: u32) -> usize {
    let most = 1 << rng.u32(..=bits);
    rng.usize(1..=most)
}
