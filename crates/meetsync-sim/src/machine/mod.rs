//! What a simulated device is handed in place of the real world.

mod disk;
mod file;
mod injury;
pub mod log;
mod reads;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use fastrand::Rng;
use meetsync::platform::{Clock, Entropy};
use parking_lot::Mutex;

pub use disk::{Failure, Image, LyingDisk};
pub use injury::Injury;
pub use reads::Outage;

/// True time, which the whole fleet shares. It runs while a device sleeps.
#[derive(Clone, Default)]
pub struct Time(Arc<Mutex<Elapsed>>);

#[derive(Default)]
struct Elapsed {
    total: Duration,
    stalled: Duration,
}

impl Time {
    pub fn now(&self) -> Duration {
        self.0.lock().total
    }

    pub fn pass(&self, time: Duration) {
        self.0.lock().total += time;
    }

    /// Lets time pass in the middle of a call.
    pub fn stall(&self, time: Duration) {
        self.pass(time);
        self.0.lock().stalled += time;
    }

    /// How much has passed in that way.
    pub fn stalled(&self) -> Duration {
        self.0.lock().stalled
    }
}

/// Its uptime starts again at each boot, and its date is whatever its user set.
pub struct DeviceClock {
    time: Time,
    booted: Duration,
    date: AtomicU32,
}

impl DeviceClock {
    pub fn boot(time: &Time) -> Self {
        Self { time: time.clone(), booted: time.now(), date: 1_800_000_000.into() }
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
}

/// Remembers what it gave last, so that a liar can use its own device's keys.
pub struct SeededEntropy(Mutex<(Rng, [u8; 32])>);

impl SeededEntropy {
    pub fn new(dice: Rng) -> Self {
        Self(Mutex::new((dice, [0; 32])))
    }

    pub fn last(&self) -> [u8; 32] {
        self.0.lock().1
    }
}

impl Entropy for SeededEntropy {
    fn seed(&self) -> io::Result<[u8; 32]> {
        let (dice, last) = &mut *self.0.lock();
        dice.fill(last);
        Ok(*last)
    }
}

/// True once in `times`.
pub fn one_in(dice: &mut Rng, times: u32) -> bool {
    dice.u32(..times) == 0
}

pub fn pick<'a, T>(dice: &mut Rng, items: &'a [T]) -> &'a T {
    &items[dice.usize(..items.len())]
}

/// From 1 to 2^`bits`, with each order of magnitude as likely as any other.
pub fn up_to_bits(dice: &mut Rng, bits: u32) -> usize {
    let most = 1 << dice.u32(..=bits);
    dice.usize(1..=most)
}
