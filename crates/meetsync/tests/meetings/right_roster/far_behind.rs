//! A device that is far behind gains teams in each short meeting, although its peers differ a little.

use std::time::Duration;

use meetsync::Device;
use meetsync::fact::{Fact, Scope};
use meetsync_testkit::link::{Meeting, both_ways};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network, scope};

use crate::same_facts::partial_devices::caught_up;

const WEAK: Speed =
    Speed { byte: Duration::from_micros(32), round_trip: Duration::from_millis(120), ..Speed::STANDARD };
const REGIONS: usize = 12;
const ADMINS: usize = 240;
const TEAMS: usize = 10 * ADMINS;
const PEERS: usize = 7;

struct Scene {
    net: Network,
    regions: Vec<Member>,
    admins: Vec<Member>,
}

impl Scene {
    fn new() -> Self {
        let net = Network::new();
        let regions = Vec::from_iter((0..REGIONS).map(|it| net.admin(&net.root, &format!("far{it}"))));
        let admin = |it: usize| net.admin(&regions[it % REGIONS], &format!("far{}/a{it}", it % REGIONS));
        Self { admins: (0..ADMINS).map(admin).collect(), regions, net }
    }

    fn scope(&self, team: usize) -> Scope {
        scope(&format!("{}/t{team}", self.admins[team % ADMINS].scope))
    }

    fn roster(&self, team: usize, version: u64) -> Fact {
        let members = self.net.teams.iter().flatten().skip(team % 100).take(5);
        self.admins[team % ADMINS].roster(self.scope(team).as_str(), version, &Vec::from_iter(members))
    }

    /// How many teams the device refuses after each meeting. Each is with another peer, which has some news of its own.
    fn refused(&self, kept: &[&str], order: fn([&Device; 2]) -> [&Device; 2]) -> Vec<usize> {
        let (net, all) = (&self.net, |version| (0..TEAMS).map(move |team| self.roster(team, version)));
        let members = self.regions.iter().chain(&self.admins).map(Member::enrollment);
        let past = Vec::from_iter(members.chain(all(1)));
        let backlog = Vec::from_iter((2..=5).flat_map(all));
        let behind = match kept {
            [] => net.device(&net.teams[0][1], &past),
            _ => caught_up(net, &net.teams[0][1], kept, &net.device(&net.root, &past)),
        };
        net.clock.advance(settings().stale_after);
        let meet = |number: usize| {
            let peer = net.device(&net.teams[1 + number][1], &[&past[..], &backlog].concat());
            give(&peer, &Vec::from_iter((number..TEAMS).step_by(31).map(|team| self.roster(team, 6))));
            Meeting::over_radio(order([&behind, &peer]), WEAK, Duration::from_secs(4), &net.clock, || false);
            let version = |team| behind.roster(&self.scope(team)).ok().map(|it| it.unwrap().version);
            (0..TEAMS)
                .map(version)
                .inspect(|it| assert!(it.is_none_or(|it| it >= 5)))
                .filter(Option::is_none)
                .count()
        };
        (0..PEERS).map(meet).collect()
    }
}

#[track_caller]
fn assert_steady_gain(refused: &[usize]) {
    let gains = |pair: &[usize]| pair[1] <= pair[0].saturating_sub(TEAMS / 12);
    assert!(refused[0] < TEAMS && refused.windows(2).all(gains) && refused.ends_with(&[0]), "{refused:?}");
}

#[test]
fn a_whole_device_gains_teams_in_each_meeting_until_it_has_all() {
    both_ways(|order| assert_steady_gain(&Scene::new().refused(&[], order)));
}

#[test]
fn so_does_a_phone() {
    both_ways(|order| assert_steady_gain(&Scene::new().refused(&["r0"], order)));
}
