//! Two devices differ by much in a subtree that is full on both, and the peer's latest rosters there are no news.

use std::time::Duration;

use meetsync::Outcome;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::stage::{Node, TEAM_BYTES, junk, raise};

struct Scene<'a> {
    net: &'a Network,
    /// In order of address, each with a team of its own.
    admins: Vec<Member>,
    history: Vec<Fact>,
    depot: Node<'a>,
    carrier: Node<'a>,
}

impl<'a> Scene<'a> {
    fn new(net: &'a Network, admins: usize) -> Self {
        let top = &net.teams[0][0];
        let mut admins = Vec::from_iter((0..admins).map(|at| net.admin(top, &format!("{}/{at}", top.scope))));
        admins.sort_by_key(Member::key);
        let first = admins.iter().flat_map(|it| [it.enrollment(), net.roster(it, 1, &net.teams[0][1..2])]);
        let small = (0..200).flat_map(|_| junk(net, top, 150));
        let history = Vec::from_iter(first.chain(junk(net, top, TEAM_BYTES)).chain(small));
        let [depot, carrier] = [16, 17].map(|team| Node::new(net, team, &[]));
        for node in [&depot, &carrier] {
            give(node, &history);
            node.hear(&junk(net, top, 1000));
        }
        Self { net, admins, history, depot, carrier }
    }

    /// The carrier alone gets `facts`, and then both get later rosters. Returns the bytes of their meeting.
    fn meet_with(&mut self, facts: &[Fact], is_depot_dialer: bool) -> u64 {
        let top = &self.net.teams[0][0];
        give(&self.carrier, facts);
        give(&self.depot, &Vec::from_iter((0..3000).flat_map(|_| junk(self.net, top, 150))));
        let later = Vec::from_iter(
            (0..400).map(|at| top.roster(&format!("{}/a{}", top.scope, at % 20), at + 1, &[])),
        );
        [&self.depot, &self.carrier].into_iter().for_each(|node| give(node, &later));
        let [dialer, listener] =
            if is_depot_dialer { [&self.depot, &self.carrier] } else { [&self.carrier, &self.depot] };
        let reports = meet(dialer, listener);
        assert!(reports.iter().all(|it| it.outcome == Outcome::Partial), "{reports:?}");
        self.history.push(raise(&self.net.coordinators[0], top));
        self.net.clock.advance(Duration::from_secs(1));
        self.depot.hear(&self.history);
        reports[0].bytes_sent + reports[0].bytes_received
    }

    /// They drop nobody, so that they are not named among the latest removals, as old ones would not be.
    fn rosters(&self, by: std::ops::Range<usize>) -> Vec<Fact> {
        self.admins[by].iter().map(|it| self.net.roster(it, 2, &self.net.teams[0][1..3])).collect()
    }

    fn count(&self, version: u64) -> usize {
        self.admins.iter().filter(|it| self.depot.version(&it.scope) == Some(version)).count()
    }
}

#[test]
fn no_roster_is_passed_over_and_a_meeting_with_room_is_the_cure() {
    for is_depot_dialer in [true, false] {
        // Two are awaited by name. With more, the device waits in the subtree that holds their signers.
        for (rosters, answered) in [(0, 30), (1, 29), (2, 28), (20, 0)] {
            let net = Network::new();
            let mut scene = Scene::new(&net, 30);
            scene.meet_with(&scene.rosters(5..5 + rosters), is_depot_dialer);
            assert_eq!(scene.count(1), answered, "{rosters} rosters");
            give(&scene.carrier, &scene.history);
            (0..2).for_each(|_| _ = scene.depot.meet(&scene.carrier));
            assert_eq!([scene.count(1), scene.count(2)], [30 - rosters, rosters]);
        }
    }
}

/// Her rosters would fill any list that is not shared down the tree.
fn flood(net: &Network, thief: &Member) -> Vec<Fact> {
    let puppet = net.enroll(thief, Role::Admin);
    let rosters =
        |by: &Member| Vec::from_iter((0..1100).map(|at| by.roster(&format!("{}/{at}", by.scope), 1, &[])));
    [vec![puppet.enrollment()], rosters(&puppet), rosters(thief)].concat()
}

#[test]
fn a_thiefs_rosters_stop_only_her_own_teams_and_take_few_bytes() {
    let bytes = [false, true].map(|has_flood| {
        let net = Network::new();
        let mut scene = Scene::new(&net, 30);
        let facts = if has_flood { flood(&net, &scene.admins[0]) } else { Vec::new() };
        let bytes = scene.meet_with(&facts, true);
        assert!(scene.admins[1..].iter().all(|it| scene.depot.version(&it.scope) == Some(1)));
        bytes
    });
    assert!(bytes[1] < bytes[0] + 32_000, "{bytes:?}");
}

#[test]
fn nor_do_they_hide_a_roster_in_another_team() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 30);
    scene.meet_with(&[scene.rosters(29..30), flood(&net, &scene.admins[0])].concat(), true);
    assert_eq!(scene.depot.version(&scene.admins[29].scope), None);
}

#[test]
#[should_panic(expected = "the roster is passed over")] // Known issue: bug 12451.
fn nor_do_more_heads_than_are_compared() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 1100);
    let admin = scene.admins[1099].clone();
    scene.meet_with(&scene.rosters(1099..1100), true);
    assert_eq!(scene.depot.version(&admin.scope), None, "the roster is passed over");
}
