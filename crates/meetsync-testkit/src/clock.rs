//! Time that passes only when a test says so.

use std::sync::Arc;
use std::time::Duration;

use meetsync::platform::Clock;
use parking_lot::Mutex;

/// Clones share it. As a device's [`Clock`], it has been running since zero, and its date is always zero.
#[derive(Clone, Default)]
pub struct VirtualClock(Arc<Mutex<Elapsed>>);

#[derive(Default)]
struct Elapsed {
    total: Duration,
    stalled: Duration,
}

impl VirtualClock {
    pub fn now(&self) -> Duration {
        self.0.lock().total
    }

    pub fn set(&self, now: Duration) {
        self.0.lock().total = now;
    }

    pub fn advance(&self, time: Duration) {
        self.0.lock().total += time;
    }

    /// Lets time pass in the middle of a call into a device, as a slow disk does.
    pub fn stall(&self, time: Duration) {
        self.advance(time);
        self.0.lock().stalled += time;
    }

    /// How much has passed in that way.
    pub fn stalled(&self) -> Duration {
        self.0.lock().stalled
    }
}

impl Clock for VirtualClock {
    fn uptime(&self) -> Duration {
        self.now()
    }

    fn date(&self) -> u32 {
        0
    }

    fn boot(&self) -> Option<Vec<u8>> {
        Some(Vec::new())
    }

    /// It stands for a memory that can be read and takes no write, so that the disks alone must void the saved
    /// agreements.
    fn may_have_expired(&self, _stamp: &[u8; 32]) -> bool {
        false
    }
}
