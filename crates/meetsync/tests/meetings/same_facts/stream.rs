//! On a fast link the side that is far ahead streams its newest history, and the search mends the rest.

use std::time::Duration;

use meetsync::device::Worker;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::Job;
use meetsync::{Caps, Device, Outcome, Report, Session, Settings};
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::{count_held, give, held, is_revoked, maintain, settings};
use meetsync_testkit::{Member, Network};

/// 8 Mbit/s.
const FAST_BYTE: Duration = Duration::from_micros(1);

/// A few thousand facts then count as a backlog.
fn streaming() -> Settings {
    let caps = Caps { streamed_from: 256, streaming_window: 8 << 10, streamed_slice: 256, ..settings().caps };
    let mut settings = settings();
    settings.caps = caps;
    settings
}

fn pair(net: &Network, histories: [&[Fact]; 2], settings: [Settings; 2]) -> [Device; 2] {
    [0, 1].map(|side| net.device_with(&net.teams[20 + side][4], histories[side], settings[side].clone()))
}

fn junk(net: &Network, thief: &Member, count: usize) -> Vec<Fact> {
    (0..count).map(|_| net.enroll(thief, Role::Subkey).enrollment()).collect()
}

/// The giver has a worker, which runs only when the test says so.
struct Link {
    giver: Session,
    taker: Session,
    worker: Worker,
}

impl Link {
    fn new(giver: &Device, taker: &Device, does_giver_dial: bool) -> Self {
        let mut ends = sessions(if does_giver_dial { [giver, taker] } else { [taker, giver] });
        if !does_giver_dial {
            ends.reverse();
        }
        let [mut giver, taker] = ends;
        Self { worker: giver.worker(), giver, taker }
    }

    /// Until neither side has more to say. Runs stay unpacked.
    fn talk(&mut self) {
        let pass = |from: &mut Session, to: &mut Session| {
            std::iter::from_fn(|| from.transmit()).map(|bytes| to.receive(&bytes)).count()
        };
        while pass(&mut self.giver, &mut self.taker) + pass(&mut self.taker, &mut self.giver) > 0 {}
    }

    /// Returns how many runs it has packed, as long as the taker sends no facts.
    fn pack(&self) -> usize {
        std::iter::repeat(Job::Check).take_while(|job| self.worker.work_on(*job)).count()
    }

    fn run_to_end(mut self) -> (usize, [Report; 2]) {
        let mut runs = 0;
        loop {
            self.talk();
            let packed = self.pack();
            runs += packed;
            if packed == 0 && !Job::ALL.into_iter().any(|job| self.worker.work_on(job)) {
                return (runs, [self.giver, self.taker].map(Session::finish));
            }
        }
    }
}

#[test]
fn a_backlog_goes_in_runs_and_hardly_a_fact_goes_twice() {
    let net = Network::new();
    let (common, backlog) = (net.filler(1000), net.filler(4000));
    for does_giver_dial in [false, true] {
        let [giver, taker] =
            pair(&net, [&[&common[..], &backlog].concat(), &common], [(); 2].map(|()| streaming()));
        let (runs, [gave, took]) = Link::new(&giver, &taker, does_giver_dial).run_to_end();
        assert_eq!([gave.outcome, took.outcome], [Outcome::Complete; 2]);
        assert_eq!(held(&taker), held(&giver));
        assert!(runs >= 12, "{runs} runs");
        assert!(gave.bytes_sent < 150 * backlog.len() as u64, "{} bytes", gave.bytes_sent);
    }
}

#[test]
fn nothing_is_streamed_to_a_peer_that_does_not_invite_it_nor_on_a_slow_link() {
    let net = Network::new();
    let backlog = net.filler(2000);
    let mut too_slow = streaming();
    too_slow.caps.streaming_window = 1 << 20;
    for settings in [[streaming(), settings()], [too_slow, streaming()]] {
        let [giver, taker] = pair(&net, [&backlog, &[]], settings);
        let (runs, [gave, _]) = Link::new(&giver, &taker, false).run_to_end();
        assert_eq!((runs, gave.outcome), (0, Outcome::Complete));
    }
}

#[test]
fn the_search_mends_what_the_guess_misses_in_both_directions() {
    let net = Network::new();
    let (ahead, behind) = (net.filler(4000), net.filler(1500));
    // With room for one span, the stream leaves out every region that it would have to divide.
    for streamed_spans in [1, Caps::default().streamed_spans] {
        both_ways(|order| {
            let mut settings = streaming();
            settings.caps.streamed_spans = streamed_spans;
            let [a, b] = pair(&net, [&ahead, &behind], [settings.clone(), settings]);
            net.meet_at(FAST_BYTE, order([&a, &b]), 30.0, || false).assert_both(Outcome::Complete);
            assert_eq!(held(&a), held(&b));
        });
    }
}

#[test]
fn a_table_with_few_of_the_newest_facts_is_not_read_for_them() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &net.filler(4000));
    maintain(&device);
    let view = device.trust().unwrap().view().clone();
    let takes_any = |count| !view.newest_facts(count, view.end()).unwrap().positions.is_empty();
    assert_eq!([2, 2000].map(takes_any), [false, true]);
}

#[test]
fn a_wrong_guess_is_stopped() {
    let net = Network::new();
    let (lacked, common) = (net.filler(6000), net.filler(6000));
    both_ways(|order| {
        // All that the giver got last is held already.
        let [giver, taker] =
            pair(&net, [&[&lacked[..], &common].concat(), &common], [(); 2].map(|()| streaming()));
        let meeting = net.meet_at(FAST_BYTE, order([&giver, &taker]), 30.0, || false);
        let sent: u64 = meeting.assert_both(Outcome::Complete).reports.iter().map(|it| it.facts_sent).sum();
        let wasted = sent - lacked.len() as u64;
        assert!((32..common.len() as u64 / 3).contains(&wasted), "{wasted} were sent in vain");
    });
}

#[test]
fn a_flood_in_the_stream_gets_only_its_share() {
    let net = Network::new();
    let thief = &net.teams[3][3];
    let (flood, mut honest) = (junk(&net, thief, 6000), net.filler(2000));
    honest.retain(|fact| fact.author() != thief.key());
    // Neither the order of arrival nor that of addresses may favour it.
    for history in [[&flood[..], &honest], [&honest, &flood]].map(|parts| parts.concat()) {
        both_ways(|order| {
            let [giver, taker] = pair(&net, [&history, &[]], [(); 2].map(|()| streaming()));
            let (mut lacking, mut junk_by_then) = (honest.clone(), 0);
            let meeting = net.meet_at(FAST_BYTE, order([&giver, &taker]), 30.0, || {
                while lacking.pop_if(|fact| taker.fact(&fact.id()).unwrap().is_some()).is_some() {}
                junk_by_then = if lacking.is_empty() { count_held(&taker, &flood) } else { 0 };
                lacking.is_empty()
            });
            assert!(meeting.assert_both(Outcome::Complete).reached.is_some());
            assert!(junk_by_then < honest.len(), "{junk_by_then} of the flood came first");
        });
    }
}

#[test]
fn a_run_does_not_leave_if_its_author_was_revoked_after_it_was_packed() {
    let net = Network::new();
    let (admin, thief) = (&net.teams[3][0], &net.teams[3][3]);
    let [giver, taker] = pair(&net, [&junk(&net, thief, 4000), &[]], [(); 2].map(|()| streaming()));
    let mut link = Link::new(&giver, &taker, false);
    link.talk();
    assert!(link.pack() > 0);
    let before = link.giver.report().facts_sent;
    give(&giver, &[net.revoke(admin, thief)]);
    let (_, [gave, _]) = link.run_to_end();
    assert_eq!(gave.outcome, Outcome::Complete);
    let chain_and_revocation = thief.chain.len() as u64 + 1;
    assert!(gave.facts_sent <= before + chain_and_revocation, "{} more", gave.facts_sent - before);
}

#[test]
fn a_stream_ends_at_a_full_subtree_and_the_search_brings_the_others() {
    let net = Network::new();
    let (flood, honest) = (junk(&net, &net.teams[3][3], 8000), net.filler_in(4..20, 1000));
    both_ways(|order| {
        let mut tight = streaming();
        tight.allowances.device_bytes = 500_000;
        let [giver, taker] = pair(&net, [&[&flood[..], &honest].concat(), &[]], [streaming(), tight]);
        let meeting = net.meet_at(FAST_BYTE, order([&giver, &taker]), 30.0, || false);
        let sent: u64 = meeting.assert_both(Outcome::Partial).reports.iter().map(|it| it.facts_sent).sum();
        assert_eq!(count_held(&taker, &honest), honest.len());
        assert!(count_held(&taker, &flood) * flood[0].bytes().len() <= 500_000);
        assert!(sent < flood.len() as u64, "{sent} were sent");
    });
}

#[test]
fn a_subkey_that_is_revoked_after_its_run_was_packed_is_not_left_trusted() {
    let net = Network::new();
    let sponsor = &net.teams[3][3];
    let subkeys = Vec::from_iter((0..3000).map(|_| net.enroll(sponsor, Role::Subkey)));
    let history = Vec::from_iter(subkeys.iter().map(Member::enrollment));
    for does_giver_dial in [false, true] {
        let [giver, taker] = pair(&net, [&history, &[]], [(); 2].map(|()| streaming()));
        let mut link = Link::new(&giver, &taker, does_giver_dial);
        // Some runs have left, some are packed, and others have yet to have their turns.
        for _ in 0..2 {
            link.talk();
            assert!(link.pack() > 0);
        }
        let is_held = |subkey: &Member| count_held(&taker, &[subkey.enrollment()]) > 0;
        let revoked = Vec::from_iter(subkeys.iter().step_by(10));
        let unsent = Vec::from_iter(revoked.iter().filter(|subkey| !is_held(subkey)));
        give(&giver, &Vec::from_iter(revoked.iter().map(|subkey| net.revoke(sponsor, subkey))));
        while let Some(bytes) = link.giver.transmit() {
            link.taker.receive(&bytes);
            assert!(unsent.iter().all(|subkey| !is_held(subkey) || is_revoked(&taker, subkey)));
        }
        assert_eq!(link.run_to_end().1.map(|report| report.outcome), [Outcome::Complete; 2]);
        assert!(revoked.iter().all(|subkey| is_revoked(&taker, subkey)));
    }
}

#[test]
fn a_revocation_that_arrives_in_mid_stream_waits_for_about_one_window() {
    let net = Network::new();
    let (backlog, lost) = (net.filler(6000), &net.teams[7][2]);
    both_ways(|order| {
        let [giver, taker] = pair(&net, [&backlog, &[]], [(); 2].map(|()| streaming()));
        let (at_first, mut signed_at, mut waited) = (taker.status().unwrap().facts, None, Duration::MAX);
        let meeting = net.meet_at(FAST_BYTE, order([&giver, &taker]), 30.0, || {
            let stored = taker.ledger().store().view().unwrap().len();
            if signed_at.is_none() && stored > at_first + 3000 {
                give(&giver, &[net.revoke(&net.teams[7][0], lost)]);
                signed_at = Some(net.clock.now());
            }
            waited = signed_at.map_or(Duration::MAX, |at| net.clock.now() - at);
            is_revoked(&taker, lost)
        });
        meeting.assert_both(Outcome::Complete);
        assert!(waited <= Duration::from_millis(120), "{waited:?} on the virtual clock");
    });
}

#[test]
fn a_link_that_turns_slow_in_mid_stream_still_brings_news_and_ends() {
    const TICK: Duration = Duration::from_millis(20);
    let net = Network::new();
    let (backlog, lost) = (net.filler(6000), &net.teams[7][2]);
    for giver_is in [0, 1] {
        let [giver, taker] = pair(&net, [&backlog, &[]], [(); 2].map(|()| streaming()));
        let mut ends = sessions(if giver_is == 0 { [&giver, &taker] } else { [&taker, &giver] });
        let (mut on_link, mut slow_ticks, mut waited) = ([Vec::new(), Vec::new()], 0, 0);
        for _ in 0..1000 {
            let is_slow = ends[1 - giver_is].report().facts_received > 2500;
            if is_slow && slow_ticks == 0 {
                give(&giver, &[net.revoke(&net.teams[7][0], lost)]);
            }
            slow_ticks += u32::from(is_slow);
            waited += u32::from(is_slow && !is_revoked(&taker, lost));
            for from in [0, 1] {
                on_link[from].extend(std::iter::from_fn(|| ends[from].transmit()).flatten());
                // 8 Mbit/s, and then 1.
                let carried = on_link[from].len().min(if is_slow { 2500 } else { 20_000 });
                ends[1 - from].receive(on_link[from].drain(..carried).as_slice());
            }
            net.clock.advance(TICK);
        }
        assert_eq!(ends.map(|end| end.finish().outcome), [Outcome::Complete; 2]);
        // One window of the fast link takes a second on the slow one.
        assert!(TICK * waited < Duration::from_millis(1500) && waited < slow_ticks, "{waited} ticks");
    }
}

#[test]
fn a_depot_streams_to_sixteen_at_once_within_its_memory() {
    let net = Network::new();
    let depot = net.device_with(&net.teams[20][4], &net.filler(1500), streaming());
    let takers = Vec::from_iter((0..16).map(|team| net.device_with(&net.teams[team][4], &[], streaming())));
    let mut links = Vec::from_iter(takers.iter().map(|taker| Link::new(&depot, taker, false)));
    for link in &mut links {
        link.talk();
        assert!(link.pack() > 0);
    }
    for link in links {
        assert_eq!(link.run_to_end().1.map(|report| report.outcome), [Outcome::Complete; 2]);
    }
}
