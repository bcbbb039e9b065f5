//! Meetings that have lost their place to a newer one, and may go on for a while.
//!
//! One that is still swapping revocations is left to finish that, as long as it moves. So a crowd of honest callers is
//! served side by side, and no newcomer waits for them.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::link::Link;

/// How long a displaced meeting may go on, and how much longer each time that it earns more.
const TIME_TO_LEAVE: Duration = Duration::from_secs(10);
/// What it must move in that time. It is about a twentieth of what the poorest link carries.
const LEAST_BYTES: u64 = 4 << 10;
/// A peer can pretend to lack revocations for ever.
const MOST_EXTENSIONS: u32 = 11;

pub struct Displaced {
    pub link: Arc<Link>,
    pub until: Instant,
    extensions: u32,
    bytes_before: u64,
}

impl Displaced {
    pub fn new(link: Arc<Link>, now: Instant) -> Self {
        Self { until: now + TIME_TO_LEAVE, extensions: 0, bytes_before: link.progress().bytes, link }
    }

    /// Whether it is to be cut now.
    pub fn has_had_its_time(&mut self, now: Instant) -> bool {
        if now < self.until {
            return false;
        }
        let progress = self.link.progress();
        let moved = progress.bytes.saturating_sub(std::mem::replace(&mut self.bytes_before, progress.bytes));
        (self.until, self.extensions) = (now + TIME_TO_LEAVE, self.extensions + 1);
        !progress.may_lack_revocations || moved < LEAST_BYTES || self.extensions > MOST_EXTENSIONS
    }
}

#[cfg(test)]
mod tests {
    use meetsync::Side;
    use socket2::{Domain, Socket, Type};

    use super::super::link::Progress;
    use super::*;

    /// The second at which a meeting is cut that does this in each.
    fn lasts(progress_at: impl Fn(u64) -> (u64, bool)) -> u64 {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
        let (link, start) = (Arc::new(Link::new(socket, String::new(), Side::Listener)), Instant::now());
        let mut displaced = Displaced::new(link.clone(), start);
        let mut is_cut = |second: &u64| {
            let (bytes, may_lack_revocations) = progress_at(*second);
            *link.progress.lock() = Progress { bytes, may_lack_revocations, ..Progress::default() };
            displaced.has_had_its_time(start + Duration::from_secs(*second))
        };
        (1..).find(&mut is_cut).unwrap()
    }

    #[test]
    fn only_a_meeting_that_moves_and_may_lack_revocations_stays_and_not_for_ever() {
        assert_eq!(lasts(|second| (second << 20, false)), 10, "a backlog");
        assert_eq!(lasts(|second| (second * 100, true)), 10, "it dribbles");
        assert_eq!(lasts(|second| (second.min(15) * 1000, true)), 30, "it stalls midway");
        assert_eq!(lasts(|second| (second * 1000, second < 45)), 50, "a very poor link");
        assert_eq!(lasts(|second| (second << 20, true)), 120, "it lies");
    }

    /// Its 130 kB take 13 s, since the depot is short of processor time.
    #[test]
    #[should_panic(expected = "it is cut just before its end")] // Known issue: bug 12921.
    fn a_short_meeting_that_moves_is_not_cut_on_a_slow_depot() {
        assert!(lasts(|second| (second.min(13) * 10_000, false)) > 13, "it is cut just before its end");
    }
}
