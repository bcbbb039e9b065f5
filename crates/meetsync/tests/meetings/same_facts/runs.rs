//! Facts that follow each other on a radio share a commit, and what may wait for that.

use std::collections::HashMap;
use std::time::Duration;

use itertools::Itertools;
use meetsync::device::Worker;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::Job;
use meetsync::{Device, Outcome, Report, Session};
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::radio::{Radio, Speed};
use meetsync_testkit::{Member, Network};

const LONGEST_RUN: Duration = Duration::from_millis(400);
const WEAK: Speed =
    Speed { byte: Duration::from_micros(32), round_trip: Duration::from_millis(100), ..Speed::STANDARD };

/// A meeting over the radio, in which work takes no time. Sessions without workers commit each message as it comes.
struct Call<'a> {
    net: &'a Network,
    sessions: [Session; 2],
    workers: Vec<Worker>,
    radio: Radio,
    link_up: Duration,
    now: Duration,
    commits: usize,
    bytes: usize,
    /// From then on nothing arrives, and neither side is told.
    silent_from: Duration,
}

impl<'a> Call<'a> {
    fn new(net: &'a Network, devices: [&Device; 2], speed: Speed, has_workers: bool) -> Self {
        let mut sessions = sessions(devices);
        let workers = sessions.iter_mut().filter(|_| has_workers).map(Session::worker).collect();
        let (radio, link_up, now) = (Radio::new(speed, 1), net.clock.now(), Duration::ZERO);
        Self { net, sessions, workers, radio, link_up, now, commits: 0, bytes: 0, silent_from: Duration::MAX }
    }

    /// Does all that is due, and goes on to the next moment at which anything is. False if there is none.
    fn step(&mut self) -> bool {
        self.net.clock.set(self.link_up + self.now);
        while let Some(packet) = self.radio.receive(self.now) {
            if packet.arrival < self.silent_from {
                self.sessions[packet.to].receive(&packet.bytes);
            }
        }
        while self.transmit() | self.work() {}
        let sent = self.radio.send(self.now);
        self.bytes += sent;
        let timers = self.sessions.iter().filter_map(|it| self.now.checked_add(it.time_to_collect()));
        let next = timers.chain(self.radio.next_arrival()).chain((sent > 0).then(|| self.radio.free_at()));
        let next = next.chain(self.radio.next_packet().map(|(start, _)| start)).filter(|at| *at > self.now);
        next.min().map(|next| self.now = next).is_some()
    }

    /// The link takes all that the windows allow, as a socket does.
    fn transmit(&mut self) -> bool {
        let flights = self.sessions.each_mut().map(Session::transmit);
        for (side, bytes) in flights.iter().enumerate() {
            self.radio.queue(side, bytes.as_deref().unwrap_or_default(), self.now);
        }
        flights.iter().any(Option::is_some)
    }

    fn work(&mut self) -> bool {
        let jobs = self.workers.iter().cartesian_product(Job::ALL.into_iter().rev());
        let done = jobs.filter(|(worker, job)| worker.work_on(*job)).map(|(_, job)| job).collect_vec();
        self.commits += done.iter().filter(|job| **job == Job::Commit).count();
        !done.is_empty()
    }

    fn run_until(&mut self, time: Duration) {
        while self.now < time && self.step() {}
    }

    /// Runs until the `taker` holds all the `facts`. Returns when each of them came, the first one first.
    fn times_of(&mut self, taker: &Device, facts: &[Fact]) -> Vec<Duration> {
        let mut times = HashMap::new();
        while times.len() < facts.len() {
            let (now, goes_on) = (self.now, self.step());
            for fact in facts.iter().filter(|fact| count_held(taker, &[(*fact).clone()]) == 1) {
                times.entry(fact.id()).or_insert(now);
            }
            assert!(goes_on || times.len() == facts.len(), "some never came");
        }
        times.into_values().sorted().collect()
    }

    fn finish(self) -> [Report; 2] {
        self.sessions.map(Session::finish)
    }
}

/// The time, the commits and the bytes of a complete meeting in which so many facts cross each way.
fn cost_of(facts: [usize; 2], speed: Speed, has_workers: bool) -> (Duration, usize, usize) {
    let net = Network::new();
    let (dialer, listener) = net.pair(&[]);
    give(&dialer, &net.filler_in(0..10, facts[0]));
    give(&listener, &net.filler_in(10..20, facts[1]));
    let mut call = Call::new(&net, [&dialer, &listener], speed, has_workers);
    call.run_until(Duration::MAX);
    let cost = (call.now, call.commits, call.bytes);
    assert_eq!(call.finish().map(|report| report.outcome), [Outcome::Complete; 2]);
    cost
}

#[test]
fn an_ordinary_meeting_costs_each_side_one_commit_and_no_more_time() {
    for (facts, most_commits) in [([150, 150], 2), ([30, 0], 1), ([0, 30], 1), ([150, 0], 1), ([0, 150], 1)] {
        let [(time, commits, _), (time_without, ..)] =
            [true, false].map(|has_workers| cost_of(facts, Speed::STANDARD, has_workers));
        assert!(commits <= most_commits, "{facts:?}: {commits} commits");
        assert!(time <= time_without.mul_f64(1.05), "{facts:?}: {time:?} against {time_without:?}");
    }
}

#[test]
fn runs_leave_no_link_idle_however_slow_it_is_and_however_much_crosses() {
    let modem = Speed { byte: Duration::from_micros(6667), ..WEAK };
    for (speed, count) in [(Speed::STANDARD, 1500), (WEAK, 150), (WEAK, 500), (modem, 60)] {
        for facts in [[count, 0], [0, count], [count, count]] {
            let [(time, commits, bytes), (time_without, _, bytes_without)] =
                [true, false].map(|has_workers| cost_of(facts, speed, has_workers));
            let figures = format!(
                "{facts:?}: {commits} commits, {time:?} against {time_without:?}, {bytes} bytes against {bytes_without}"
            );
            assert!(time <= time_without.mul_f64(1.05), "{figures}");
        }
    }
}

/// Subkeys of these teams, which both sides know, and their revocations.
fn lost_subkeys(net: &Network, teams: impl Iterator<Item = usize>) -> (Vec<Fact>, Vec<Fact>) {
    let subkeys = teams.map(|team| (&net.teams[team][4], net.enroll(&net.teams[team][4], Role::Subkey)));
    subkeys.map(|(sponsor, subkey)| (subkey.enrollment(), net.revoke(sponsor, &subkey))).unzip()
}

/// What the two sides hold at first, and the news for one of them.
type Story<'a> = &'a dyn Fn(&Network) -> (Vec<Fact>, Vec<Fact>);

/// A meeting in which each side brings so many `others`, and the giver gets the news at a time after link-up.
#[derive(Clone, Copy)]
struct Scene<'a> {
    story: Story<'a>,
    others: usize,
    given_at: Duration,
    giver_dials: bool,
    has_workers: bool,
}

impl<'a> Scene<'a> {
    fn both_ways(story: Story<'a>, others: usize, given_at: Duration) -> [Self; 2] {
        [true, false].map(|giver_dials| Self { story, others, given_at, giver_dials, has_workers: true })
    }

    fn play<T>(self, rest: impl FnOnce(Call, &Device, &[Fact]) -> T) -> T {
        let net = Network::new();
        let (history, news) = (self.story)(&net);
        let (giver, taker) = net.pair(&history);
        give(&giver, &net.filler_in(0..10, self.others));
        give(&taker, &net.filler_in(10..20, self.others));
        let devices = if self.giver_dials { [&giver, &taker] } else { [&taker, &giver] };
        let mut call = Call::new(&net, devices, Speed::STANDARD, self.has_workers);
        call.run_until(self.given_at);
        give(&giver, &news);
        rest(call, &taker, &news)
    }

    fn times_in_force(self) -> Vec<Duration> {
        self.play(|mut call, taker, news| call.times_of(taker, news))
    }

    /// The same meeting is cut a moment before the news was in force. If it is then kept, it had arrived and waited.
    fn has_waited(self) -> bool {
        let cut_at = self.times_in_force()[0] - Duration::from_millis(5);
        self.play(|mut call, taker, news| {
            call.silent_from = cut_at;
            call.run_until(cut_at);
            call.finish();
            count_held(taker, news) > 0
        })
    }
}

#[test]
fn a_revocation_that_comes_in_mid_meeting_waits_for_no_run() {
    let lost_device = |net: &Network| (Vec::new(), vec![net.revoke(&net.teams[2][0], &net.teams[2][5])]);
    let lost_subkey = |net: &Network| lost_subkeys(net, 2..3);
    for (story, millis) in [&lost_device as Story, &lost_subkey].into_iter().cartesian_product([450, 600]) {
        for scene in Scene::both_ways(story, 350, Duration::from_millis(millis)) {
            assert!(!scene.has_waited(), "at {millis} ms, giver dials: {}", scene.giver_dials);
        }
    }
}

#[test]
fn nor_does_a_revoked_subkey_or_a_removal_in_the_two_devices_teams() {
    let removal = |net: &Network| {
        let team = &net.teams[21];
        (vec![net.roster(&team[0], 1, team)], vec![net.roster(&team[0], 2, &team[..5])])
    };
    let lost_subkey = |net: &Network| lost_subkeys(net, 20..21);
    for story in [&removal as Story, &lost_subkey] {
        assert!(!Scene::both_ways(story, 150, Duration::ZERO).into_iter().any(Scene::has_waited));
    }
}

#[test]
fn those_of_other_teams_wait_for_one_run_at_most() {
    for scene in Scene::both_ways(&|net| lost_subkeys(net, 2..17), 135, Duration::ZERO) {
        assert!(scene.has_waited());
        let [with, without] = [scene, Scene { has_workers: false, ..scene }].map(Scene::times_in_force);
        let is_in_time = with.iter().zip(&without).all(|(with, without)| *with <= *without + LONGEST_RUN);
        assert!(is_in_time, "{with:?} against {without:?}");
    }
}

/// The enrollment and the revocation of each.
fn revoked_devices(net: &Network, admin: &Member, count: usize) -> Vec<[Fact; 2]> {
    let devices = (0..count).map(|_| net.enroll(admin, Role::Device));
    devices.map(|device| [device.enrollment(), net.revoke(admin, &device)]).collect()
}

#[test]
fn the_revocations_of_keys_that_are_new_to_the_taker_share_commits() {
    both_ways(|order| {
        let net = Network::new();
        let (junk, (giver, taker)) = (revoked_devices(&net, &net.teams[2][0], 600).concat(), net.pair(&[]));
        give(&giver, &junk);
        let mut call = Call::new(&net, order([&giver, &taker]), Speed::STANDARD, true);
        call.run_until(Duration::MAX);
        assert_eq!(count_held(&taker, &junk), junk.len());
        assert!(call.commits <= 16, "{} commits", call.commits);
    });
}

/// The giver was far behind, so it has got each revocation right behind its enrollment, and takes the keys for new ones.
#[test]
fn those_of_keys_that_the_taker_trusts_wait_for_no_run_whatever_the_giver_guesses() {
    for ((lost, junk), giver_dials) in [(600, 0), (300, 300)].into_iter().cartesian_product([true, false]) {
        let [with, without] = [true, false].map(|has_workers| {
            let net = Network::new();
            let (admin, (giver, taker)) = (&net.teams[2][0], net.pair(&[]));
            let (junk, lost) = (revoked_devices(&net, admin, junk), revoked_devices(&net, admin, lost));
            give(&giver, &junk.iter().interleave(&lost).flatten().cloned().collect_vec());
            let (enrollments, revocations): (Vec<_>, Vec<_>) = lost.into_iter().map(<(_, _)>::from).unzip();
            give(&taker, &enrollments);
            let both = if giver_dials { [&giver, &taker] } else { [&taker, &giver] };
            Call::new(&net, both, Speed::STANDARD, has_workers).times_of(&taker, &revocations)
        });
        let delay = with.iter().zip(&without).map(|(with, without)| with.saturating_sub(*without)).max();
        assert!(delay <= Some(Speed::STANDARD.round_trip), "{lost} beside {junk}: {delay:?} later");
    }
}

/// Cuts a meeting by `end` in the middle of a run, and compares what the taker then holds with a taker that has no runs.
fn assert_nothing_is_lost(end: impl Fn(Call)) {
    both_ways(|order| {
        let [with, without] = [true, false].map(|has_workers| {
            let net = Network::new();
            let (facts, (giver, taker)) = (net.filler_in(0..20, 200), net.pair(&[]));
            give(&giver, &facts);
            let mut call = Call::new(&net, order([&giver, &taker]), Speed::STANDARD, has_workers);
            call.silent_from = Duration::from_millis(270);
            call.run_until(call.silent_from);
            assert_eq!(count_held(&taker, &facts) == 0, has_workers);
            end(call);
            count_held(&taker, &facts)
        });
        assert_eq!(with, without);
    });
}

#[test]
fn a_meeting_that_is_cut_in_mid_run_keeps_all_that_has_arrived() {
    assert_nothing_is_lost(|call| drop(call.finish()));
}

#[test]
fn a_run_whose_link_falls_silent_is_committed_in_time() {
    assert_nothing_is_lost(|mut call| call.run_until(call.silent_from + LONGEST_RUN));
}

/// Neither side has met anybody else, so each answer rests on this meeting. Dropping the sessions stands for a kill.
#[test]
fn no_answer_comes_ahead_of_a_removal_that_waits_in_a_run_wherever_the_meeting_is_killed() {
    let net = Network::new();
    let first = Vec::from_iter(net.teams.iter().map(|team| net.roster(&team[0], 1, team)));
    let removal = |team: &Vec<Member>| net.roster(&team[0], 1 << 50, &team[..5]);
    let news = [0..12, 12..24].map(|teams| {
        [net.filler_in(teams.clone(), 250), net.teams[teams].iter().map(removal).collect()].concat()
    });
    for millis in (50..1500).step_by(110) {
        let devices = <[Device; 2]>::from(net.pair(&first));
        devices.iter().zip(&news).for_each(|(device, news)| give(device, news));
        let denials = || {
            let answers = devices.iter().rev().zip(net.teams.chunks(12)).flat_map(|(taker, teams)| {
                teams.iter().filter_map(|team| taker.is_allowed(&team[5].key(), &team[0].scope).ok())
            });
            answers.inspect(|is_allowed| assert!(!is_allowed, "killed at {millis} ms")).count()
        };
        let mut call = Call::new(&net, devices.each_ref(), Speed::STANDARD, true);
        while call.now < Duration::from_millis(millis) && call.step() {
            denials();
        }
        drop(call);
        denials();

        let mut call = Call::new(&net, devices.each_ref(), Speed::STANDARD, true);
        call.run_until(Duration::MAX);
        assert_eq!((call.finish().map(|report| report.outcome), denials()), ([Outcome::Complete; 2], 24));
    }
}
