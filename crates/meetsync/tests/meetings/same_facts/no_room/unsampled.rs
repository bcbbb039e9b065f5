//! A peer sends only a few rosters into a full subtree. Once that has room, none of the others is passed over.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Staleness};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{Member, Network};

use super::stage::{Node, TEAM_BYTES, junk, raise};

/// Some admins below that of team 0, each with a team of its own.
struct Scene<'a> {
    net: &'a Network,
    admins: Vec<Member>,
    history: Vec<Fact>,
    depot: Node<'a>,
}

impl<'a> Scene<'a> {
    fn new(net: &'a Network, admins: usize) -> Self {
        let top = &net.teams[0][0];
        let admins = Vec::from_iter((0..admins).map(|at| net.admin(top, &format!("{}/{at}", top.scope))));
        let first = admins.iter().flat_map(|it| [it.enrollment(), net.roster(it, 1, &net.teams[0][1..2])]);
        let history = Vec::from_iter(first.chain(junk(net, top, TEAM_BYTES)));
        Self { net, admins, depot: Node::new(net, 16, &history), history }
    }

    /// The full depot meets a device that holds a removal by each of these admins.
    fn decline(&self, carrier: &Member, admins: &[Member]) -> Device {
        let removals = admins.iter().map(|it| self.net.roster(it, 2, &[]));
        let carrier = self.net.device(carrier, &Vec::from_iter(self.history.iter().cloned().chain(removals)));
        self.depot.meet(&carrier);
        carrier
    }

    /// It gets room, and meets a witness that has heard of no removal.
    fn raise(&mut self) {
        self.history.push(raise(&self.net.coordinators[0], &self.net.teams[0][0]));
        self.net.clock.advance(Duration::from_secs(1));
        self.depot.hear(&self.history);
    }

    /// For how many of the teams that version is in force.
    fn count(&self, device: &Device, version: u64) -> usize {
        let is_in_force =
            |it: &&Member| device.roster(&it.scope).is_ok_and(|it| it.unwrap().version == version);
        self.admins.iter().filter(is_in_force).count()
    }
}

#[test]
fn its_teams_wait_for_that_peer_here_and_at_the_neighbours() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 20);
    let carrier = scene.decline(&net.teams[17][4], &scene.admins);
    scene.depot.restart();
    scene.raise();
    let neighbour = net.device(&net.teams[18][4], &scene.history);
    scene.depot.meet(&neighbour);
    assert_eq!([&*scene.depot, &neighbour].map(|it| scene.count(it, 1)), [0, 0]);
    for device in [&*scene.depot, &neighbour] {
        assert!(device.roster(&net.teams[1][0].scope).is_ok());
    }
    scene.depot.meet(&carrier);
    assert_eq!(scene.count(&scene.depot, 2), 20);
}

#[test]
fn a_peer_that_never_returns_costs_one_period_and_then_the_declaration() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 20);
    scene.decline(&net.teams[17][4], &scene.admins);
    scene.raise();
    net.clock.advance(settings().stale_after);
    scene.depot.hear(&[]);
    // It has seen all twenty removals.
    assert_eq!(scene.count(&scene.depot, 1), 0);
    scene.depot.declare_handed_in_again().unwrap();
    assert_eq!(scene.count(&scene.depot, 1), 20);
}

#[test]
fn a_full_disk_pushes_out_no_declined_removal_without_a_trace_after_a_restart() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 70);
    scene.decline(&net.teams[17][4], &scene.admins[..1]);
    scene.raise();
    scene.depot.restart();
    let later = Vec::from_iter(scene.admins[1..].iter().map(|it| net.roster(it, 3, &[])));
    scene.depot.fill_disk();
    drop(scene.depot.add_facts(&later));
    scene.depot.disk.make_room();
    give(&scene.depot, &later);
    net.clock.advance(Duration::from_secs(1));
    scene.depot.hear(&[]);
    assert_eq!((scene.depot.version(&scene.admins[0].scope), scene.count(&scene.depot, 3)), (None, 69));
}

#[test]
fn the_teams_of_which_it_has_seen_no_removal_wait_for_one_period() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 20);
    scene.decline(&net.teams[17][4], &scene.admins[..8]);
    scene.raise();
    assert_eq!(scene.count(&scene.depot, 1), 0);
    net.clock.advance(settings().stale_after);
    scene.depot.hear(&[]);
    // The eight removals that it has seen stay awaited.
    assert_eq!(scene.count(&scene.depot, 1), 12);
}

#[test]
fn a_team_that_is_still_full_does_not_share_the_period_of_its_region() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 20);
    let (top, full) = (&net.teams[0][0], scene.admins[0].clone());
    scene.decline(&net.teams[17][4], &scene.admins[1..9]);
    scene.raise();
    scene.history.extend(junk(&net, &full, TEAM_BYTES));
    scene.depot.hear(&scene.history);
    net.clock.advance(settings().stale_after);
    scene.depot.hear(&[]);
    scene.history.push(raise(top, &full));
    net.clock.advance(Duration::from_secs(1));
    scene.depot.hear(&scene.history);
    assert_eq!([&full, &scene.admins[19]].map(|it| scene.depot.version(&it.scope)), [None, Some(1)]);
}

#[test]
fn a_removal_two_levels_below_a_declined_admin_is_awaited() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 1);
    let team = scene.admins[0].scope.clone();
    let admin = net.admin(&net.teams[0][0], &team.to_string());
    let deputy = net.admin(&admin, &team.to_string());
    let news = [admin.enrollment(), deputy.enrollment(), net.roster(&deputy, 2, &[])];
    let carrier = net.device(&net.teams[17][4], &[&scene.history[..], &news].concat());
    scene.depot.meet(&carrier);
    scene.history.push(admin.enrollment());
    scene.raise();
    assert_eq!(scene.depot.version(&team), None);
    scene.depot.meet(&carrier);
    assert_eq!(scene.depot.version(&team), Some(2));
}

#[test]
fn a_few_rosters_stop_only_their_own_teams() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 20);
    scene.decline(&net.teams[17][4], &scene.admins[17..]);
    scene.raise();
    assert_eq!(scene.count(&scene.depot, 1), 17);
}

/// No peer brings a whole sample, but together they bring more than the list names.
#[test]
fn nor_is_one_passed_over_that_the_list_has_pushed_out() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 70);
    for (team, admins) in net.teams[1..].iter().zip(scene.admins.chunks(7)) {
        scene.decline(&team[3], admins);
    }
    scene.raise();
    assert_eq!(scene.count(&scene.depot, 1), 0);
}

#[test]
fn a_thief_who_has_brought_the_sample_stops_only_her_own_teams() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 20);
    let thief = net.enroll(&scene.admins[0], Role::Admin);
    scene.history.push(thief.enrollment());
    give(&scene.depot, &[thief.enrollment()]);
    let flood = (0..20).map(|at| thief.roster(&format!("{}/{at}", thief.scope), 1, &[]));
    scene.depot.meet(&net.device(&thief, &Vec::from_iter(scene.history.iter().cloned().chain(flood))));
    scene.raise();
    assert_eq!(scene.count(&scene.depot, 1), 19);
    give(&scene.depot, &[net.revoke(&scene.admins[0], &thief)]);
    assert_eq!(scene.count(&scene.depot, 1), 20);
}

#[test]
fn revocations_that_it_has_held_all_along_stop_no_new_key_after_a_raise() {
    let net = Network::new();
    let (team, admin) = (&net.teams[0], &net.teams[0][0]);
    let past = team[1..6].iter().cycle().take(300).flat_map(|member| {
        let subkey = net.enroll(member, Role::Subkey);
        [subkey.enrollment(), net.revoke(member, &subkey)]
    });
    let history = Vec::from_iter(past.chain(junk(&net, admin, TEAM_BYTES)));
    let (depot, new) = (
        Node::new(&net, 16, &history),
        Vec::from_iter(team[1..6].iter().map(|it| net.enroll(it, Role::Subkey))),
    );
    let carrier =
        depot.hear(&Vec::from_iter(history.iter().cloned().chain(new.iter().map(Member::enrollment))));
    give(&carrier, &[raise(&net.coordinators[0], admin)]);
    (0..3).for_each(|_| _ = depot.meet(&carrier));
    assert!(new.iter().all(|key| depot.trusts(&key.key()) == Some(true)), "it lacks nothing");
}

#[test]
fn a_removal_that_a_full_subtree_has_declined_allows_nobody_after_a_period() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 1);
    scene.decline(&net.teams[17][4], &scene.admins);
    scene.raise();
    assert_eq!(scene.count(&scene.depot, 1), 0);
    net.clock.advance(settings().stale_after);
    scene.depot.hear(&[]);
    assert_eq!(scene.count(&scene.depot, 1), 0, "the removal is given up");
}

#[test]
fn that_refusal_names_the_roster_and_has_the_cures_of_a_lost_one() {
    for cure in 0..4 {
        let net = Network::new();
        let mut scene = Scene::new(&net, 2);
        let admin = scene.admins[0].clone();
        let carrier = scene.decline(&net.teams[17][4], &scene.admins[..1]);
        scene.raise();
        net.clock.advance(settings().stale_after);
        scene.depot.hear(&[]);
        scene.depot.restart();
        scene.depot.hear(&[]);
        let why =
            Staleness::FactAwaited { signer: admin.key(), team: Some(admin.scope.clone()), version: Some(2) };
        assert_eq!(
            (scene.depot.status().unwrap().partly_stale, scene.count(&scene.depot, 1)),
            (Some(why), 1)
        );
        match cure {
            0 => _ = scene.depot.meet(&carrier),
            1 => give(&scene.depot, &[net.roster(&admin, 3, &[])]),
            2 => give(&scene.depot, &[net.revoke(&net.teams[0][0], &admin)]),
            _ => scene.depot.declare_handed_in_again().unwrap(),
        }
        assert_eq!(scene.depot.status().unwrap().partly_stale, None, "{cure}");
    }
}

#[test]
fn a_thiefs_highest_version_stops_only_her_team_and_nothing_once_she_is_revoked() {
    let net = Network::new();
    let mut scene = Scene::new(&net, 3);
    let thief = scene.admins[0].clone();
    scene.depot.hear(&[scene.history.clone(), vec![net.roster(&thief, u64::MAX, &[])]].concat());
    scene.raise();
    net.clock.advance(settings().stale_after);
    scene.depot.hear(&[]);
    assert_eq!(scene.count(&scene.depot, 1), 2);
    give(&scene.depot, &[net.revoke(&net.teams[0][0], &thief)]);
    assert_eq!(scene.depot.version(&thief.scope), Some(0));
}

/// Each roster that the list has no place for leaves a wait for its signer, and those have no place either.
fn crowded(net: &Network) -> (Scene<'_>, Vec<Fact>) {
    let mut scene = Scene::new(net, 200);
    let removals = Vec::from_iter(scene.admins.iter().map(|it| net.roster(it, 2, &[])));
    for some in removals.chunks(7) {
        scene.depot.meet(&net.device(&net.teams[17][4], &[&scene.history, some].concat()));
    }
    scene.raise();
    assert_eq!(scene.count(&scene.depot, 1), 0);
    let all = [&scene.history[..], &removals].concat();
    (scene, all)
}

/// The list is full of declined removals that have had their period, each below a higher version by a deputy. Then
/// another team's removal is declined too, and has its period. Returns those deputies.
fn outranked(net: &Network) -> (Scene<'_>, Vec<Member>) {
    let most = settings().caps.awaited_facts;
    let mut scene = Scene::new(net, most);
    let top = &net.teams[1][0];
    let last = net.admin(top, &format!("{}/0", top.scope));
    scene.history.extend([last.enrollment(), net.roster(&last, 1, &net.teams[1][1..2])]);
    scene.history.extend(junk(net, top, TEAM_BYTES));
    scene.depot = Node::new(net, 16, &scene.history);
    let wait = |scene: &Scene| {
        net.clock.advance(settings().stale_after);
        scene.depot.hear(&[]);
    };
    let deputies = Vec::from_iter(scene.admins.iter().map(|it| net.enroll(it, Role::Admin)));
    for some in scene.admins.chunks(7) {
        let removals = Vec::from_iter(some.iter().map(|it| net.roster(it, 5, &[])));
        scene.depot.meet(&net.device(&net.teams[17][4], &[&scene.history[..], &removals].concat()));
    }
    scene.raise();
    scene.history.extend(deputies.iter().flat_map(|it| [it.enrollment(), net.roster(it, 6, &[])]));
    give(&scene.depot, &scene.history);
    wait(&scene);
    assert_eq!(scene.count(&scene.depot, 6), most);

    scene.admins.push(last);
    scene.decline(&net.teams[17][4], &scene.admins[most..]);
    scene.history.push(raise(&net.coordinators[1], top));
    net.clock.advance(Duration::from_secs(1));
    scene.depot.hear(&scene.history);
    wait(&scene);
    (scene, deputies)
}

#[test]
fn outranked_removals_push_out_none_that_would_decide() {
    let net = Network::new();
    let (scene, deputies) = outranked(&net);
    assert_eq!([1, 2, 6].map(|version| scene.count(&scene.depot, version)), [0, 0, deputies.len()]);
}

#[test]
#[should_panic(expected = "a removal is given up")] // Known issue: bug 13309.
fn nor_is_the_one_that_made_way_forgotten() {
    let net = Network::new();
    let (scene, deputies) = outranked(&net);
    let falls = scene.admins.iter().zip(&deputies).map(|(admin, deputy)| net.revoke(admin, deputy));
    scene.depot.hear(&[scene.history.clone(), falls.collect()].concat());
    assert_eq!(scene.count(&scene.depot, 1), 0, "a removal is given up");
}

#[test]
fn one_meeting_ends_all_the_waits_that_its_peer_has_caused() {
    let net = Network::new();
    let (scene, all) = crowded(&net);
    scene.depot.meet(&net.device(&net.teams[17][4], &all));
    assert_eq!(scene.count(&scene.depot, 2), 200);
}

#[test]
fn but_not_for_a_part_that_is_full_at_that_peer() {
    let net = Network::new();
    let (scene, all) = crowded(&net);
    let (skipped, peer) = (&scene.admins[0], Node::new(&net, 17, &all));
    give(&peer, &junk(&net, skipped, TEAM_BYTES));
    peer.hear(&[all.clone(), junk(&net, skipped, 60_000)].concat());
    give(&scene.depot, &[junk(&net, skipped, 30_000), vec![all[all.len() - 200].clone()]].concat());
    scene.depot.meet(&peer);
    scene.depot.hear(&[]);
    assert_eq!((scene.depot.version(&skipped.scope), scene.count(&scene.depot, 2)), (None, 199));
}
