//! When to give up on a meeting. Only moving facts buys time, so no stream of talk can hold one open.

use std::time::Duration;

use super::limits::{LEAST_BYTES_PER_SECOND, STRANGER_PATIENCE};

pub struct Pace {
    started: Duration,
    last_moved: Duration,
    bytes_moved: u64,
}

impl Pace {
    pub fn new(now: Duration) -> Self {
        Self { started: now, last_moved: now, bytes_moved: 0 }
    }

    /// Notes how many bytes of facts have crossed in all.
    pub fn moved(&mut self, now: Duration, bytes: u64) {
        if bytes > self.bytes_moved {
            (self.last_moved, self.bytes_moved) = (now, bytes);
        }
    }

    pub fn patience(&self, now: Duration, patience: Duration, is_admitted: bool) -> Duration {
        let patience = if is_admitted { patience } else { patience.min(STRANGER_PATIENCE) };
        let earned = self.started + Duration::from_secs(self.bytes_moved / LEAST_BYTES_PER_SECOND);
        self.last_moved.min(earned).saturating_add(patience).saturating_sub(now)
    }

    pub fn started(&self) -> Duration {
        self.started
    }
}
