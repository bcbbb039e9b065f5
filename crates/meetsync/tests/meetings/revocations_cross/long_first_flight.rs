//! The setting `long_first_flight`: what it gains, what it shows an outsider, and what a thief can do with it.

use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::Fact;
use meetsync::meeting::wire::{Channel, Packed};
use meetsync::{Device, Outcome, Settings, Side};
use meetsync_testkit::link::{Meeting, both_ways, channel};
use meetsync_testkit::network::{count_held, give, held, settings};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network, VirtualClock};

use super::many_at_once::{lose, lost_devices};

/// A network in which every device holds the `history`, and some also part of the `news`.
struct Burst {
    net: Network,
    history: Vec<Fact>,
    news: Vec<Fact>,
}

impl Burst {
    fn of(count: usize) -> Self {
        let net = Network::new();
        let (enrollments, revocations) = lost_devices(&net, 60 + count);
        let (shared, news) = revocations.split_at(60);
        Self { history: [&enrollments, shared].concat(), news: news.to_vec(), net }
    }

    fn device(&self, member: &Member, news: usize, long_first_flight: bool) -> Device {
        let history = [&self.history, &self.news[..news]].concat();
        self.net.device_with(member, &history, Settings { long_first_flight, ..settings() })
    }

    /// A carrier of so much news, and a device with none.
    fn pair(&self, news: usize, [carriers, takers]: [bool; 2]) -> [Device; 2] {
        [self.device(&self.net.teams[3][3], news, carriers), self.device(&self.net.teams[20][4], 0, takers)]
    }

    /// A call by a thief who says that it has no revocations, and has heard the victim's announcement.
    fn call(&self, victim: &Device) -> (Channel, meetsync::Session) {
        let mut thief = channel(&self.net.teams[9][3], [7; 32], Side::Dialer, [8; 32]);
        thief.invite_flight(0);
        let mut session = victim.meet(Side::Listener).unwrap();
        let announcement = session.transmit().unwrap();
        session.receive(&thief.write([].into_iter()).unwrap());
        thief.read(&announcement, &mut Vec::new()).unwrap();
        (thief, session)
    }
}

#[test]
fn a_burst_arrives_about_half_a_round_trip_sooner() {
    let burst = Burst::of(500);
    for (news, round_trips) in [(8, 1.2), (25, 1.4), (200, 3.6), (500, 7.2)] {
        both_ways(|order| {
            let [carrier, taker] = burst.pair(news, [true, true]);
            let [dialer, listener] = order([&carrier, &taker]);
            let meeting =
                burst.net.meet_until(dialer, listener, 5.0, || count_held(&taker, &burst.news) == news);
            meeting.assert_both(Outcome::Complete).assert_reached_within(round_trips);
        });
    }
}

#[test]
fn no_byte_is_added_without_news_or_unless_both_sides_have_the_setting() {
    let burst = Burst::of(25);
    let bytes = |news, setting, is_carrier_dialing: bool| {
        let mut pair = burst.pair(news, setting);
        pair.rotate_left(usize::from(!is_carrier_dialing));
        let mut sessions = meetsync_testkit::link::sessions(pair.each_ref());
        let first = sessions.each_mut().map(|session| session.transmit().unwrap());
        let second = [0, 1].map(|side| {
            sessions[side].receive(&first[1 - side]);
            std::iter::from_fn(|| sessions[side].transmit()).concat()
        });
        drop(sessions);
        burst.net.meet(&pair[0], &pair[1], 5.0).assert_both(Outcome::Complete);
        [first, second].concat().iter().map(Vec::len).collect_vec()
    };
    for is_carrier_dialing in [true, false] {
        let usual = bytes(25, [false, false], is_carrier_dialing);
        for (news, setting) in [(0, [true, true]), (25, [true, false]), (25, [false, true])] {
            assert_eq!(bytes(news, setting, is_carrier_dialing), usual);
        }
        assert_ne!(bytes(25, [true, true], is_carrier_dialing), usual);
    }
}

/// Or the time that it is busy would show how far it is ahead.
#[test]
fn a_replayed_call_causes_no_comparison_without_the_setting() {
    let burst = Burst::of(200);
    let recording = burst.device(&burst.net.teams[3][3], 0, true).meet(Side::Dialer).unwrap().transmit();
    let reads = |news, setting| {
        let device = burst.device(&burst.net.teams[20][4], news, setting);
        let mut session = device.meet(Side::Listener).unwrap();
        while session.transmit().is_some() {}
        let before = meetsync::platform::work::so_far().reads;
        session.receive(recording.as_ref().unwrap());
        while session.transmit().is_some() {}
        meetsync::platform::work::so_far().reads - before
    };
    assert_eq!(reads(100, false), reads(200, false));
    assert!(reads(200, true) > reads(200, false), "the reads show no comparison");
}

#[test]
fn a_replayed_call_measures_a_devices_revocations_only_if_it_has_the_setting() {
    let burst = Burst::of(100);
    let recording = burst.device(&burst.net.teams[3][3], 0, true).meet(Side::Dialer).unwrap().transmit();
    let answers = |setting| {
        [0, 10, 20, 60, 100].map(|news| {
            let mut session =
                burst.device(&burst.net.teams[20][4], news, setting).meet(Side::Listener).unwrap();
            session.receive(recording.as_ref().unwrap());
            let answer = std::iter::from_fn(|| session.transmit()).concat();
            assert_eq!(session.finish().peer, None);
            answer.len()
        })
    };
    let ([usual, others @ ..], [none, ten, twenty, sixty, hundred]) = (answers(false), answers(true));
    assert_eq!(others, [usual; 4]);
    assert!(none == usual && none < ten && ten < twenty && twenty < sixty);
    assert!(sixty.max(hundred) < usual + 3800, "a replay gets at most one flight's bytes");
}

#[test]
fn a_meeting_is_complete_in_whatever_pieces_the_opening_comes() {
    let burst = Burst::of(25);
    for (packet_bytes, micros) in [(7, 8), (20, 8), (200, 8), (1500, 8), (244, 130), (244, 8000)] {
        both_ways(|order| {
            let [carrier, taker] = burst.pair(25, [true, true]);
            let speed = Speed { packet_bytes, byte: Duration::from_micros(micros), ..Speed::STANDARD };
            let (pair, clock) = (order([&carrier, &taker]), VirtualClock::default());
            Meeting::over_radio(pair, speed, Duration::MAX, &clock, || false).assert_both(Outcome::Complete);
            assert_eq!(held(&carrier), held(&taker));
        });
    }
}

#[test]
fn an_admins_revocation_that_cuts_off_marks_hides_no_other_from_the_flight() {
    let burst = Burst::of(21);
    let net = &burst.net;
    let (enrollments, revocations): (Vec<_>, Vec<_>) = (0..12).map(|_| lose(net, &net.teams[9][0])).unzip();
    // The other news is of other teams.
    for place in [0, 10, 21] {
        let news = [&burst.news[..place], &[net.depose(9)], &burst.news[place..]].concat();
        both_ways(|order| {
            let [carrier, taker] = burst.pair(0, [true, true]);
            for device in [&carrier, &taker] {
                give(device, &[&enrollments[..], &revocations].concat());
            }
            give(&carrier, &news);
            let [dialer, listener] = order([&carrier, &taker]);
            let meeting = net.meet_until(dialer, listener, 5.0, || count_held(&taker, &news) == news.len());
            meeting.assert_both(Outcome::Complete).assert_reached_within(1.45);
        });
    }
}

#[test]
fn a_floods_new_keys_do_not_ride_in_the_flight() {
    let burst = Burst::of(0);
    let junk =
        (0..100).flat_map(|_| <[Fact; 2]>::from(lose(&burst.net, &burst.net.teams[5][0]))).collect_vec();
    let [carrier, taker] = burst.pair(0, [true, true]);
    let call = taker.meet(Side::Dialer).unwrap().transmit().unwrap();
    let answer = || {
        let mut session = carrier.meet(Side::Listener).unwrap();
        session.receive(&call);
        std::iter::from_fn(|| session.transmit()).concat().len()
    };
    let usual = answer();
    give(&carrier, &junk);
    assert!(answer() < usual + 100, "only the first of them is enrolled before all their revocations");
}

fn whole(revocation: &Fact) -> Vec<u8> {
    postcard::to_stdvec(&Packed::Raw(revocation.bytes().to_vec().into())).unwrap()
}

#[test]
fn a_thiefs_flight_is_read_only_within_its_limits_and_if_it_was_invited() {
    let burst = Burst::of(9);
    let taken = |setting, frames: Vec<Vec<u8>>| {
        let victim = burst.device(&burst.net.teams[20][4], 0, setting);
        let (mut thief, mut session) = burst.call(&victim);
        thief.send_flight(frames);
        session.receive(&thief.write([].into_iter()).unwrap());
        while session.transmit().is_some() {}
        let is_over = session.is_over();
        session.finish();
        (count_held(&victim, &burst.news), is_over)
    };
    let frames = burst.news.iter().map(whole).collect_vec();
    assert_eq!(taken(true, frames[..8].to_vec()), (8, false));
    assert_eq!(taken(true, frames.clone()), (8, true));
    assert_eq!(taken(false, frames[..4].to_vec()), (0, true));
    assert_eq!(taken(true, vec![frames[0].repeat(20)]), (0, true));
    assert_eq!(taken(true, vec![vec![255; 100]]), (0, true));
    let mut forged = frames[0].clone();
    *forged.last_mut().unwrap() ^= 1;
    assert_eq!(taken(true, vec![forged]), (0, false));
}

#[test]
fn a_frame_of_any_length_is_told_from_the_handshake_and_the_echo() {
    let net = Network::new();
    for (sender, bytes) in itertools::iproduct!(0..2, [0, 1, 179, 180, 181, 182, 1024]) {
        let mut ends = [Side::Dialer, Side::Listener].map(|side| {
            let mut end = channel(&net.teams[9][3], [7; 32], side, [side as u8; 32]);
            end.invite_flight(if side as usize == sender { 600 } else { 88 });
            end
        });
        for flight in 0..3 {
            if flight == 1 {
                assert_eq!(ends[1 - sender].take_invitation(), None);
                assert_eq!(ends[sender].take_invitation(), Some(512));
                ends[sender].send_flight(vec![vec![9; bytes]]);
            }
            let said = ends.each_mut().map(|end| end.write([].into_iter()).unwrap());
            (0..2).for_each(|side| ends[side].read(&said[1 - side], &mut Vec::new()).unwrap());
        }
        assert_eq!(ends[1 - sender].take_flight(), [vec![9; bytes]]);
        assert!(ends.iter().all(Channel::is_confirmed));
    }
}
