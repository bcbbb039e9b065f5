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

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(30);

    fn seconds_left(bytes_at_second_120: u64, is_admitted: bool) -> u64 {
        let (mut pace, now) = (Pace::new(Duration::from_secs(100)), Duration::from_secs(120));
        pace.moved(now, bytes_at_second_120);
        pace.patience(now, PATIENCE, is_admitted).as_secs()
    }

    #[test]
    fn a_trickle_of_facts_buys_only_a_little_time() {
        assert_eq!(seconds_left(0, true), 10);
        assert_eq!(seconds_left(5 * LEAST_BYTES_PER_SECOND, true), 15);
        assert_eq!(seconds_left(1 << 30, true), 30);
        assert_eq!(seconds_left(0, false), 0);
    }

    #[test]
    fn what_moved_earlier_is_no_excuse_for_standing_still() {
        let mut pace = Pace::new(Duration::ZERO);
        pace.moved(Duration::ZERO, 1 << 30);
        pace.moved(PATIENCE, 1 << 30);
        assert!(pace.patience(PATIENCE, PATIENCE, true).is_zero());
    }
}
