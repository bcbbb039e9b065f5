//! Carries the bytes of one meeting between two devices. The dialer is always side 0.

use std::time::Duration;

use meetsync::meeting::LinkKey;
use meetsync::meeting::wire::Channel;
use meetsync::{Device, Outcome, Report, Session, Side};

use crate::radio::{Radio, Speed};
use crate::{Member, VirtualClock, members_secret};

pub fn sessions([dialer, listener]: [&Device; 2]) -> [Session; 2] {
    [(dialer, Side::Dialer), (listener, Side::Listener)]
        .map(|(device, side)| device.meet(side).expect("the device can meet"))
}

/// The encrypted channel of a peer that speaks the protocol by hand. The seeds are those of its link key and its handshake.
pub fn channel(member: &Member, link_seed: [u8; 32], side: Side, seed: [u8; 32]) -> Channel {
    let network = member.charter.id();
    let link_key = LinkKey::new(&member.secret, network, link_seed).expect("a key in memory always signs");
    Channel::new(&link_key, network, &members_secret(), side, seed)
}

/// Runs a test with each of two devices as the dialer in turn: the two sides play different parts.
pub fn both_ways(test: impl Fn(fn([&Device; 2]) -> [&Device; 2])) {
    test(|[a, b]| [a, b]);
    test(|[a, b]| [b, a]);
}

/// A meeting over a link that takes no time, until neither side has more to say.
pub fn meet(dialer: &Device, listener: &Device) -> [Report; 2] {
    meet_through(dialer, listener, |to, bytes| to.receive(bytes))
}

/// The same, but `deliver` hands each flight to its receiver, and so can act before and after that.
pub fn meet_through(
    dialer: &Device,
    listener: &Device,
    mut deliver: impl FnMut(&mut Session, &[u8]),
) -> [Report; 2] {
    let mut sessions = sessions([dialer, listener]);
    let mut moved = true;
    while std::mem::take(&mut moved) {
        for from in [0, 1] {
            while let Some(bytes) = sessions[from].transmit() {
                deliver(&mut sessions[1 - from], &bytes);
                moved = true;
            }
        }
    }
    sessions.map(Session::finish)
}

/// What came of a meeting over the radio. Its times are exact, whatever the machine.
pub struct Meeting {
    pub reports: [Report; 2],
    pub bytes: u64,
    pub round_trips: f64,
    /// When the awaited condition first held, in round trips.
    pub reached: Option<f64>,
}

impl Meeting {
    /// Runs until both sides are silent or the link is cut. `condition` is tried after every packet, until it holds.
    pub fn over_radio(
        devices: [&Device; 2],
        speed: Speed,
        cut_after: Duration,
        clock: &VirtualClock,
        mut condition: impl FnMut() -> bool,
    ) -> Self {
        let (link_up, mut sessions, mut radio) = (clock.now(), sessions(devices), Radio::new(speed, 1));
        let (mut now, mut bytes, mut reached) = (Duration::ZERO, 0, None);
        while now < cut_after {
            clock.set(link_up + now);
            while let Some(packet) = radio.receive(now) {
                sessions[packet.to].receive(&packet.bytes);
            }
            for (side, session) in sessions.iter_mut().enumerate() {
                if radio.queued(side) == 0 {
                    radio.queue(side, &session.transmit().unwrap_or_default(), now);
                }
            }
            reached = reached.or_else(|| condition().then(|| now.div_duration_f64(speed.round_trip)));
            if let sent @ 1.. = radio.send(now) {
                (now, bytes) = (radio.free_at(), bytes + sent as u64);
            } else if let Some(arrival) = radio.next_arrival() {
                now = arrival;
            } else {
                assert!(sessions.iter().any(Session::is_over), "both sides wait for the other");
                break;
            }
        }
        let round_trips = now.div_duration_f64(speed.round_trip);
        Self { reports: sessions.map(Session::finish), bytes, round_trips, reached }
    }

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
