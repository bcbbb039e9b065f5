//! What the tests of the library and those of meetings share: people who sign facts, and a clock.
#![allow(dead_code, unused_imports, reason = "each of the two uses a part")]

mod member;

use std::time::Duration;

use meetsync::fact::Scope;
use meetsync::platform::Clock;
use parking_lot::Mutex;

pub use member::{Member, key, members_secret, roots, secret};

pub fn scope(path: &str) -> Scope {
    path.parse().unwrap()
}

/// A clock that the test turns.
#[derive(Default)]
pub struct VirtualClock(Mutex<Duration>);

impl VirtualClock {
    pub fn set(&self, now: Duration) {
        *self.0.lock() = now;
    }
}

impl Clock for VirtualClock {
    fn uptime(&self) -> Duration {
        *self.0.lock()
    }

    fn date(&self) -> u32 {
        0
    }
}
