//! A link of 1,000 kbit/s, shared by both directions, with a round trip of 50 ms.

use std::collections::VecDeque;
use std::time::Duration;

use meetsync::Device;
use meetsync::meeting::{Outcome, Report, Side};
use meetsync::platform::Clock;

use crate::network::Network;

const ROUND_TRIP: Duration = Duration::from_millis(50);
const BYTE: Duration = Duration::from_micros(8);

const PACKET_BYTES: usize = 244;

pub struct Meeting {
    /// The dialer's, then the listener's.
    pub reports: [Report; 2],
    pub bytes: u64,
    pub round_trips: f64,
    /// When the awaited condition first held, in round trips.
    pub reached: Option<f64>,
}

impl Meeting {
    #[track_caller]
    pub fn assert_both(&self, outcome: Outcome) -> &Self {
        assert!(self.reports.iter().all(|report| report.outcome == outcome), "{:?}", self.reports);
        self
    }

    #[track_caller]
    pub fn assert_reached_within(&self, round_trips: f64) -> &Self {
        assert!(self.reached.is_some_and(|reached| reached <= round_trips), "reached at {:?}", self.reached);
        self
    }
}

impl Network {
    pub fn meet(&self, dialer: &Device, listener: &Device, seconds: f64) -> Meeting {
        self.meet_until(dialer, listener, seconds, || false)
    }

    /// `condition` is tried after every packet, until it holds.
    pub fn meet_until(
        &self,
        dialer: &Device,
        listener: &Device,
        seconds: f64,
        condition: impl FnMut() -> bool,
    ) -> Meeting {
        self.meet_at(BYTE, [dialer, listener], seconds, condition)
    }

    /// On a link on which each byte takes that long.
    pub fn meet_at(
        &self,
        byte: Duration,
        [dialer, listener]: [&Device; 2],
        seconds: f64,
        mut condition: impl FnMut() -> bool,
    ) -> Meeting {
        let start = self.clock.uptime();
        let mut sessions = [dialer.meet(Side::Dialer).unwrap(), listener.meet(Side::Listener).unwrap()];
        let mut unsent: [VecDeque<u8>; 2] = Default::default();
        let mut in_flight: VecDeque<(Duration, usize, Vec<u8>)> = VecDeque::new();
        let (mut now, mut bytes, mut turn, mut reached) = (Duration::ZERO, 0, 0, None);
        while now.as_secs_f64() < seconds {
            self.clock.set(start + now);
            while let Some((_, to, packet)) = in_flight.pop_front_if(|(arrival, ..)| *arrival <= now) {
                sessions[to].receive(&packet);
            }
            for (session, unsent) in
                sessions.iter_mut().zip(&mut unsent).filter(|(_, unsent)| unsent.is_empty())
            {
                unsent.extend(session.transmit().unwrap_or_default());
            }
            reached = reached.or_else(|| condition().then(|| now.div_duration_f64(ROUND_TRIP)));
            if let Some(from) = [1 - turn, turn].into_iter().find(|side| !unsent[*side].is_empty()) {
                let len = unsent[from].len().min(PACKET_BYTES);
                (now, bytes, turn) = (now + byte * len as u32, bytes + len as u64, from);
                in_flight.push_back((now + ROUND_TRIP / 2, 1 - from, unsent[from].drain(..len).collect()));
            } else if let Some((arrival, ..)) = in_flight.front() {
                now = *arrival;
            } else {
                assert!(sessions.iter().any(|session| session.is_over()), "both sides wait for the other");
                break;
            }
        }
        let reports = sessions.map(|session| session.finish());
        while dialer.maintain().unwrap() || listener.maintain().unwrap() {}
        Meeting { reports, bytes, round_trips: now.div_duration_f64(ROUND_TRIP), reached }
    }
}

/// Runs a test with each of two devices as the dialer in turn: the two sides play different parts.
pub fn both_ways(test: impl Fn(fn([&Device; 2]) -> [&Device; 2])) {
    test(|[a, b]| [a, b]);
    test(|[a, b]| [b, a]);
}
