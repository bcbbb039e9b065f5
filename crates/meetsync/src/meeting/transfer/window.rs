//! How much may be on its way at once.
//!
//! Sockets and radios will buffer seconds' worth, and anything urgent would wait behind it all. So the
//! sender keeps no more in flight than the link has lately carried in a short while.

use std::collections::VecDeque;
use std::time::Duration;

const MIN_BYTES: usize = 11 << 10;
const MAX_BYTES: usize = 2 << 20;
const HORIZON: Duration = Duration::from_millis(160);

#[derive(Default)]
pub struct Window {
    in_flight: usize,
    /// What was acknowledged within the horizon, and when.
    carried: VecDeque<(Duration, usize)>,
    carried_bytes: usize,
    round_trip: Option<Duration>,
}

impl Window {
    pub fn is_open(&self) -> bool {
        self.in_flight < self.size()
    }

    /// How large to make one message. A cut loses the one that is under way.
    pub fn message_bytes(&self) -> usize {
        (self.size() / 4).min(60 << 10)
    }

    pub fn sent(&mut self, bytes: usize) {
        self.in_flight += bytes;
    }

    pub fn acknowledged(&mut self, bytes: usize, sent_at: Duration, now: Duration) {
        let took = now.saturating_sub(sent_at);
        let round_trip = *self.round_trip.insert(self.round_trip.map_or(took, |least| least.min(took)));
        self.in_flight -= bytes;
        self.carried_bytes += bytes;
        self.carried.push_back((now, bytes));
        let horizon = HORIZON.max(round_trip * 3 / 2);
        while let Some((at, bytes)) = self.carried.front().copied()
            && (at + horizon < now || self.carried_bytes - bytes >= MAX_BYTES)
        {
            self.carried.pop_front();
            self.carried_bytes -= bytes;
        }
    }

    fn size(&self) -> usize {
        self.carried_bytes.clamp(MIN_BYTES, MAX_BYTES)
    }
}
