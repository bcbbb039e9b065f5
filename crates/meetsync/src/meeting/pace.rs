//! When to give up on a meeting. Only moving facts buys time, so no stream of talk can hold one open.

use std::time::Duration;

/// Strangers get less time, so that they cannot cheaply hold all of a device's attention.
const STRANGER_PATIENCE: Duration = Duration::from_secs(10);
/// A meeting that averages less than this is dribbling. No radio that can hold a meeting is so slow.
const LEAST_BYTES_PER_SECOND: u64 = 200;

pub struct Pace {
    started: Duration,
    last_moved: Duration,
    bytes_moved: u64,
    last_woken: Duration,
    longest_silence: Duration,
}

impl Pace {
    pub fn new(now: Duration) -> Self {
        Self {
            started: now,
            last_moved: now,
            bytes_moved: 0,
            last_woken: now,
            longest_silence: Duration::ZERO,
        }
    }

    pub fn wake(&mut self, now: Duration) {
        self.longest_silence = self.longest_silence.max(now.saturating_sub(self.last_woken));
        self.last_woken = now;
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

    pub fn elapsed(&self, now: Duration) -> Duration {
        now.saturating_sub(self.started)
    }

    /// What the peer said may be this much older than it seems: the device may have slept on it.
    pub fn longest_silence(&self) -> Duration {
        self.longest_silence
    }
}
