//! A whole device that cannot answer about all teams yet gets the heads first, if its meeting may be cut.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::Job;
use meetsync::{Caps, Device, Outcome, Session, Settings};
use meetsync_testkit::link::{Meeting, both_ways, meet, sessions};
use meetsync_testkit::network::{count_held, give, held, is_revoked, settings};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};

const TEAMS: usize = 400;
const WEAK: Speed =
    Speed { byte: Duration::from_micros(32), round_trip: Duration::from_millis(120), ..Speed::STANDARD };
const POOR: Speed =
    Speed { byte: Duration::from_micros(133), round_trip: Duration::from_millis(300), ..Speed::STANDARD };

struct Scene {
    net: Network,
    /// Each team's admin and its device.
    teams: Vec<[Member; 2]>,
    past: Vec<Fact>,
}

impl Scene {
    fn new() -> Self {
        let net = Network::new();
        let regions = Vec::from_iter((0..20).map(|r| net.admin(&net.root, &format!("far{r}"))));
        let teams = Vec::from_iter((0..TEAMS).map(|t| {
            let admin = net.admin(&regions[t % 20], &format!("far{}/t{t}", t % 20));
            let device = net.enroll(&admin, Role::Device);
            [admin, device]
        }));
        let mut past = Vec::from_iter(regions.iter().chain(teams.iter().flatten()).map(Member::enrollment));
        past.extend(teams.iter().map(|team| net.roster(&team[0], 1, team)));
        Self { net, teams, past }
    }

    /// For each of the first teams, a second roster and three subkeys.
    fn news(&self, teams: usize) -> Vec<Fact> {
        let of_team = |team: &[Member; 2]| {
            let subkeys = [(); 3].map(|()| self.net.enroll(&team[1], Role::Subkey).enrollment());
            [self.net.roster(&team[0], 2, team)].into_iter().chain(subkeys)
        };
        self.teams[..teams].iter().flat_map(of_team).collect()
    }

    /// It has just started.
    fn device(&self, team: usize, compares_heads: bool) -> Device {
        let heads_from = if compares_heads { Caps::default().heads_from } else { u64::MAX };
        let settings = Settings { caps: Caps { heads_from, ..settings().caps }, ..settings() };
        self.net.device_with(&self.net.teams[team][1], &self.past, settings)
    }

    fn meet(&self, devices: [&Device; 2], speed: Speed, millis: u64) -> Meeting {
        Meeting::over_radio(devices, speed, Duration::from_millis(millis), &self.net.clock, || false)
    }

    /// How many teams it answers for. The first `changed` must be at their second version.
    #[track_caller]
    fn answered(&self, device: &Device, changed: usize) -> usize {
        let is_answered = |(number, team): &(usize, &[Member; 2])| {
            let Ok(roster) = device.roster(&team[0].scope) else { return false };
            assert_eq!(roster.unwrap().version, if *number < changed { 2 } else { 1 }, "team {number}");
            device.is_allowed(&team[1].key(), &team[0].scope).is_ok_and(|is_allowed| is_allowed)
        };
        self.teams.iter().enumerate().filter(is_answered).count()
    }

    /// Whether two devices that have been through `before` swap other bytes than two that never compare heads.
    fn gains_bytes(&self, news: &[Fact], before: impl Fn([&Device; 2])) -> bool {
        let [with, without] = [true, false].map(|compares_heads| {
            let [dialer, listener] = [0, 1].map(|team| self.device(team, compares_heads));
            before([&dialer, &listener]);
            give(&dialer, news);
            self.meet([&dialer, &listener], WEAK, 60_000).assert_both(Outcome::Complete).bytes
        });
        // Each pair has a salt of its own, which changes a few lengths.
        with.abs_diff(without) > 2000
    }
}

#[test]
fn a_first_meeting_that_is_cut_leaves_both_sides_answering_for_all_teams() {
    let scene = Scene::new();
    let news = scene.news(250);
    for (compares_heads, answered) in [(true, TEAMS), (false, 0)] {
        both_ways(|order| {
            let [behind, ahead] = [0, 1].map(|team| scene.device(team, compares_heads));
            give(&ahead, &news);
            scene.meet(order([&behind, &ahead]), WEAK, 3000).assert_both(Outcome::Cut);
            assert_eq!([&behind, &ahead].map(|device| scene.answered(device, 250)), [answered; 2]);
        });
    }
}

#[test]
fn so_does_one_on_the_standard_link_if_far_more_differs() {
    let scene = Scene::new();
    let news = [(); 2].map(|()| scene.news(TEAMS)).concat();
    both_ways(|order| {
        let [behind, ahead] = [0, 1].map(|team| scene.device(team, true));
        give(&ahead, &news);
        scene.meet(order([&behind, &ahead]), Speed::STANDARD, 2000).assert_both(Outcome::Cut);
        assert_eq!(scene.answered(&behind, TEAMS), TEAMS);
    });
}

#[test]
fn on_a_poor_link_it_answers_for_the_teams_whose_heads_are_the_same() {
    let scene = Scene::new();
    let news = scene.news(40);
    both_ways(|order| {
        let [behind, ahead] = [0, 1].map(|team| scene.device(team, true));
        give(&ahead, &news);
        scene.meet(order([&behind, &ahead]), POOR, 3000).assert_both(Outcome::Cut);
        assert!(scene.answered(&behind, 40) >= TEAMS - 40);
    });
}

#[test]
fn it_is_enough_that_either_side_cannot_answer() {
    let scene = Scene::new();
    let news = scene.news(250);
    both_ways(|order| {
        let [behind, ahead, other] = [0, 1, 2].map(|team| scene.device(team, true));
        meet(&ahead, &other);
        give(&ahead, &news);
        scene.meet(order([&behind, &ahead]), WEAK, 3000).assert_both(Outcome::Cut);
        assert_eq!(scene.answered(&behind, 250), TEAMS);
    });
}

#[test]
fn no_cut_gives_a_wrong_roster() {
    let scene = Scene::new();
    let (ahead, news) = (scene.device(1, true), scene.news(250));
    let subkeys = Vec::from_iter(news.iter().filter(|fact| fact.as_roster().is_none()).cloned());
    give(&ahead, &news);
    both_ways(|order| {
        let cut_before = scene.device(0, true);
        let answered = Vec::from_iter((500..2400).step_by(130).map(|millis| {
            // Only some of its meetings have heads.
            scene.meet(order([&cut_before, &ahead]), WEAK, millis);
            scene.answered(&cut_before, 250);
            let behind = scene.device(0, true);
            scene.meet(order([&behind, &ahead]), WEAK, millis);
            let answered = scene.answered(&behind, 250);
            assert!(answered > 0 || count_held(&behind, &subkeys) == 0, "no heads came first in {millis} ms");
            answered
        }));
        assert!(answered.iter().any(|count| (TEAMS - 250..TEAMS).contains(count)), "{answered:?}");
    });
}

#[test]
fn devices_that_can_answer_compare_no_heads_for_half_of_the_period() {
    let scene = Scene::new();
    let (news, period) = (scene.news(250), settings().stale_after);
    for (age, gains_bytes) in [(period / 3, false), (period * 2 / 3, true)] {
        let before = |[dialer, listener]: [&Device; 2]| {
            meet(dialer, listener);
            scene.net.clock.set(scene.net.clock.now() + age);
        };
        assert_eq!(scene.gains_bytes(&news, before), gains_bytes);
    }
}

/// A flood can keep every meeting from its end.
#[test]
fn nor_do_those_that_have_agreed_on_all_but_a_thiefs_subtree() {
    let scene = Scene::new();
    let thief = &scene.teams[TEAMS - 1][1];
    let junk = Vec::from_iter((0..1500).map(|_| scene.net.enroll(thief, Role::Subkey).enrollment()));
    let before = |[dialer, listener]: [&Device; 2]| {
        give(dialer, &junk);
        scene.meet([dialer, listener], Speed::STANDARD, 700).assert_both(Outcome::Partial);
    };
    assert!(!scene.gains_bytes(&scene.news(250), before));
}

#[test]
fn a_revocation_crosses_while_a_worker_lists_the_heads() {
    let scene = Scene::new();
    let stolen = &scene.teams[7];
    both_ways(|order| {
        let [behind, ahead] = [0, 1].map(|team| scene.device(team, true));
        give(&ahead, &scene.news(100));
        let mut sides = sessions(order([&behind, &ahead]));
        let workers = sides.each_mut().map(Session::worker);
        scene.net.clock.set(scene.net.clock.now() + Duration::from_millis(300));
        // A worker lists the heads only if it is asked for a check, and has none.
        let mut talk = |jobs: &[Job]| {
            for side in [0, 1].repeat(40) {
                let bytes = Vec::from_iter(std::iter::from_fn(|| sides[side].transmit()).flatten());
                sides[1 - side].receive(&bytes);
                jobs.iter().for_each(|job| _ = workers[1 - side].work_on(*job));
                if !jobs.contains(&Job::Check) && workers[1 - side].work_on(Job::Unpack) {
                    workers[1 - side].work_on(Job::Check);
                }
            }
            sides.each_ref().map(|side| side.report().outcome)
        };
        assert_eq!(talk(&[Job::Commit]), [Outcome::Cut; 2]);
        give(&ahead, &[scene.net.revoke(&stolen[0], &stolen[1])]);
        talk(&[Job::CommitPushed, Job::Commit]);
        assert!(is_revoked(&behind, &stolen[1]) && workers.iter().all(|worker| worker.has_job()));
        assert_eq!(talk(&Job::ALL), [Outcome::Complete; 2]);
    });
}

/// Without heads it takes three such meetings.
#[test]
fn meetings_that_are_too_short_for_the_heads_still_move_the_facts() {
    let scene = Scene::new();
    let news = scene.news(30);
    both_ways(|order| {
        let [behind, ahead] = [0, 1].map(|team| scene.device(team, true));
        give(&ahead, &news);
        (0..12).for_each(|_| _ = scene.meet(order([&behind, &ahead]), POOR, 2000));
        assert_eq!(count_held(&behind, &news), news.len(), "the heads have taken every meeting");
    });
}

#[test]
fn once_it_has_been_able_to_answer_its_earlier_tries_do_not_count() {
    let scene = Scene::new();
    both_ways(|order| {
        let [behind, ahead] = [0, 1].map(|team| scene.device(team, true));
        give(&ahead, &scene.news(250));
        (0..4).for_each(|_| _ = scene.meet(order([&behind, &ahead]), WEAK, 600));
        meet(&behind, &ahead);
        scene.net.clock.advance(settings().stale_after);
        give(&ahead, &scene.news(250));
        scene.meet(order([&behind, &ahead]), WEAK, 3000).assert_both(Outcome::Cut);
        assert_eq!(scene.answered(&behind, 250), TEAMS);
    });
}

/// The removals are named while the heads are compared, and both sides have some.
#[test]
fn removals_that_are_also_heads_leave_a_long_meeting_complete() {
    let scene = Scene::new();
    let removals = |teams: &[[Member; 2]]| {
        Vec::from_iter(teams.iter().map(|team| scene.net.roster(&team[0], 3, &team[..1])))
    };
    for speed in [WEAK, POOR] {
        for (teams, removed) in [(100, 3), (100, 60), (TEAMS, 60), (TEAMS, 200)] {
            let (ones, others) = (&scene.teams[..removed], &scene.teams[TEAMS - removed..]);
            both_ways(|order| {
                let [one, other] = [0, 1].map(|team| scene.device(team, true));
                give(&one, &[removals(ones), scene.news(teams)].concat());
                give(&other, &removals(others));
                scene.meet(order([&one, &other]), speed, 120_000).assert_both(Outcome::Complete);
                assert!(held(&one) == held(&other));
            });
        }
    }
}
