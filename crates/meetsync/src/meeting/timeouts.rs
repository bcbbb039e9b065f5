//! Decides when to give up on a meeting, by an idle timeout and a minimum rate.
//!
//! Only facts that cross, and a bounded number of probed keys, extend a meeting, so a peer cannot hold one open with
//! other messages. The opening is about 2 KB, so its duration measures the link, and on a slow link all timeouts are
//! that much longer.

use std::time::Duration;

use super::limits::{
    LONGEST_OPENING, MAX_SLOWNESS, MIN_BYTES_PER_SECOND, OPENING_TIME_PER_BYTE, STRANGER_IDLE_TIMEOUT,
};

pub struct Timeouts {
    started: Duration,
    /// How long the peer took to send its bytes before it was admitted, capped by what that many bytes can
    /// take.
    opening: Duration,
    opening_bytes: u32,
    /// How long this side's answer will take to reach the peer, which can send nothing until then.
    listening: Duration,
    last_moved: Duration,
    bytes_moved: u64,
}

impl Timeouts {
    pub fn new(now: Duration) -> Self {
        Self {
            started: now,
            opening: Duration::ZERO,
            opening_bytes: 0,
            listening: Duration::ZERO,
            last_moved: now,
            bytes_moved: 0,
        }
    }

    /// Notes more bytes from a peer that has not been admitted yet.
    pub fn heard_stranger(&mut self, now: Duration, bytes: usize) {
        self.opening_bytes = self.opening_bytes.saturating_add(bytes.try_into().unwrap_or(u32::MAX));
        let most = LONGEST_OPENING.min(OPENING_TIME_PER_BYTE * self.opening_bytes);
        self.opening = now.saturating_sub(self.started).min(most);
        self.last_moved = self.last_moved.max(self.started + self.opening);
    }

    /// Allows time for `bytes` to reach the peer, at the rate at which its own have arrived so far.
    pub fn allow_for_sending(&mut self, bytes: u32) {
        self.listening = self.opening / self.opening_bytes.max(1) * bytes;
    }

    /// Notes how many bytes of facts have crossed in all.
    pub fn moved(&mut self, now: Duration, bytes: u64) {
        if bytes > self.bytes_moved {
            (self.last_moved, self.bytes_moved) = (now, bytes);
        }
    }

    /// Notes more bytes of revocations from a refused peer. No facts cross after those.
    pub fn handed_over(&mut self, now: Duration, bytes: u64) {
        self.moved(now, self.bytes_moved + bytes);
    }

    pub fn time_left(&self, now: Duration, idle_timeout: Duration, is_admitted: bool) -> Duration {
        let slowness = self.opening.as_secs().clamp(1, MAX_SLOWNESS);
        let idle_timeout = if is_admitted {
            idle_timeout.saturating_mul(slowness as u32)
        } else {
            idle_timeout.min(STRANGER_IDLE_TIMEOUT) + self.listening
        };
        let earned = Duration::from_secs(self.bytes_moved * slowness / MIN_BYTES_PER_SECOND);
        self.last_moved
            .min(self.started + self.opening + earned)
            .saturating_add(idle_timeout)
            .saturating_sub(now)
    }

    pub fn started(&self) -> Duration {
        self.started
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

    fn seconds_left(bytes_at_second_120: u64, is_admitted: bool) -> u64 {
        let (mut timeouts, now) = (Timeouts::new(Duration::from_secs(100)), Duration::from_secs(120));
        timeouts.moved(now, bytes_at_second_120);
        timeouts.time_left(now, IDLE_TIMEOUT, is_admitted).as_secs()
    }

    #[test]
    fn a_trickle_of_facts_buys_only_a_little_time() {
        assert_eq!(seconds_left(0, true), 10);
        assert_eq!(seconds_left(5 * MIN_BYTES_PER_SECOND, true), 15);
        assert_eq!(seconds_left(1 << 30, true), 30);
        assert_eq!(seconds_left(0, false), 0);
    }

    /// The second at which a stranger is given up that sends so many bytes in each.
    fn stranger_lasts(bytes: usize) -> u64 {
        let mut timeouts = Timeouts::new(Duration::ZERO);
        let mut is_given_up = |second: &u64| {
            timeouts.heard_stranger(Duration::from_secs(*second), bytes);
            timeouts.time_left(Duration::from_secs(*second), IDLE_TIMEOUT, false).is_zero()
        };
        (1..).find(&mut is_given_up).unwrap()
    }

    #[test]
    fn a_stranger_that_dribbles_gains_nothing_and_one_that_talks_on_only_two_minutes() {
        assert_eq!([0, 1, 60, 5000].map(stranger_lasts), [10, 11, 130, 130]);
    }

    #[test]
    fn what_moved_earlier_is_no_excuse_for_standing_still() {
        let mut timeouts = Timeouts::new(Duration::ZERO);
        timeouts.moved(Duration::ZERO, 1 << 30);
        timeouts.moved(IDLE_TIMEOUT, 1 << 30);
        assert!(timeouts.time_left(IDLE_TIMEOUT, IDLE_TIMEOUT, true).is_zero());
    }
}
