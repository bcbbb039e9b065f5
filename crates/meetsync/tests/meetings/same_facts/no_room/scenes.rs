use std::time::Duration;

use meetsync::Outcome;
use meetsync::fact::{Body, Fact, Role, Roster};
use meetsync_testkit::network::{bytes_held, count_held, give};
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, Node, REGION_BYTES, TEAM_BYTES, junk, raise, roster};

/// Two groups hold different rosters of version 7, and have met each other and then their own.
fn two_groups(net: &Network, junk_bytes: usize) -> [Node<'_>; 4] {
    let [thief, one, other, ..] = &net.teams[0][..] else { unreachable!() };
    let history = [junk(net, thief, junk_bytes), vec![roster(thief, 6, &[], 0)]].concat();
    let nodes = [16, 17, 19, 20].map(|team| Node::new(net, team, &history));
    let [west, its_friend, depot, depots_friend] = &nodes;
    for (device, friend, listed) in [(west, its_friend, one), (depot, depots_friend, other)] {
        device.hear(&[roster(thief, 7, &[listed], 6000)]);
        friend.meet(device);
    }
    west.meet(depot);
    west.meet(its_friend);
    depot.meet(depots_friend);
    nodes
}

#[test]
fn control_with_room_two_rosters_of_one_version_are_a_conflict() {
    let net = Network::new();
    for node in two_groups(&net, 0) {
        assert_eq!(node.version(&net.teams[0][0].scope), Some(6));
    }
}

/// The two friends have never seen the other roster, nor met across the groups.
#[test]
fn two_rosters_of_one_version_in_a_full_subtree_split_no_verdict_even_after_restarts() {
    let net = Network::new();
    let (team, listed) = (&net.teams[0][0].scope, net.teams[0][1].key());
    let mut nodes = two_groups(&net, TEAM_BYTES - 12_000);
    for _ in 0..2 {
        for node in &nodes {
            assert_eq!((node.version(team), node.allows(&listed, team)), (None, None));
            assert_eq!(node.version(&net.teams[3][0].scope), Some(0));
            assert!(node.status().unwrap().partly_stale.is_some());
        }
        nodes.iter_mut().for_each(Node::restart);
        nodes.chunks(2).for_each(|group| _ = group[0].meet(&group[1]));
    }
    give(&nodes[0], &[net.depose(0)]);
    nodes[1..].iter().for_each(|node| _ = node.meet(&nodes[0]));
    assert!(nodes.iter().all(|node| node.version(team) == Some(0)));
}

#[test]
fn a_device_that_declined_version_8_never_answers_from_7_and_answers_again_after_a_raise() {
    for restarts in [false, true] {
        let net = Network::new();
        let (admin, dropped) = (&net.teams[0][0], &net.teams[0][1]);
        let history =
            [junk(&net, admin, TEAM_BYTES - 12_000), vec![roster(admin, 7, &[dropped], 6000)]].concat();
        let [mut west, mut east] = [16, 17].map(|team| Node::new(&net, team, &history));
        let newest = [roster(admin, 8, &[], 6000)];
        let carrier = west.hear(&newest);
        east.meet(&carrier);
        assert_eq!(count_held(&east, &newest), 0);
        for news in [vec![], vec![raise(&net.coordinators[0], admin)]] {
            give(&west, &news);
            [&mut west, &mut east].into_iter().filter(|_| restarts).for_each(Node::restart);
            assert_eq!(east.meet(&west), Outcome::Complete);
            assert_eq!([&west, &east].map(|node| node.version(&admin.scope)), [None; 2]);
        }
        west.meet(&carrier);
        east.meet(&west);
        assert_eq!([&west, &east].map(|node| node.version(&admin.scope)), [Some(8); 2]);
    }
}

#[test]
fn a_declined_enrollment_of_another_admin_keeps_the_team_unanswered_until_it_has_come() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let small = (0..60).flat_map(|_| junk(&net, admin, 200));
    let history =
        [vec![roster(admin, 7, &[], 0)], junk(&net, admin, TEAM_BYTES - 8000), small.collect()].concat();
    let [mut west, east] = [16, 17].map(|team| Node::new(&net, team, &[]));
    [&west, &east].into_iter().for_each(|node| give(node, &history));
    let deputy = net.enroll(admin, Role::Admin);
    let carrier = west.hear(&[deputy.enrollment(), roster(&deputy, 8, &[], 0)]);
    for news in [vec![], vec![raise(&net.coordinators[0], admin)]] {
        give(&west, &news);
        west.restart();
        west.meet(&east);
        assert_eq!(west.version(&admin.scope), None);
    }
    west.meet(&carrier);
    assert_eq!(west.version(&admin.scope), Some(8));
}

#[test]
fn a_roster_below_a_full_coordinator_is_not_answered_from_the_one_before() {
    let net = Network::new();
    let (coordinator, admin) = (&net.coordinators[0], &net.teams[0][0]);
    let history = [junk(&net, coordinator, REGION_BYTES - 36_000), vec![roster(admin, 7, &[], 0)]].concat();
    let [mut west, east] = [16, 17].map(|team| Node::new(&net, team, &history));
    let carrier = west.hear(&[roster(admin, 8, &[], 20_000)]);
    west.restart();
    west.meet(&east);
    assert_eq!([&west, &east].map(|node| node.version(&admin.scope)), [None; 2]);
    assert_eq!(west.version(&net.teams[1][0].scope), Some(0));
    give(&carrier, &[raise(&net.root, coordinator)]);
    west.meet(&carrier);
    assert_eq!(west.version(&admin.scope), Some(8));
}

#[test]
fn a_roster_that_a_full_disk_declined_is_not_answered_from_the_one_before() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let [mut west, east] = [16, 17].map(|team| Node::new(&net, team, &[roster(admin, 7, &[], 0)]));
    west.meet(&east);
    west.fill_disk();
    let carrier = west.hear(&[roster(admin, 8, &[], 0)]);
    assert_eq!((west.version(&admin.scope), west.trusts(&admin.key())), (None, Some(true)));
    west.disk.make_room();
    assert_eq!(west.version(&admin.scope), None);
    west.restart();
    west.meet(&east);
    assert_eq!(west.version(&admin.scope), None);
    west.meet(&carrier);
    assert_eq!(west.version(&admin.scope), Some(8));
}

#[test]
fn a_stolen_tablet_stops_no_answer_outside_its_own_subtree_and_stays_within_its_allowance() {
    let net = Network::new();
    let [admin, thief, mate, ..] = &net.teams[0][..] else { unreachable!() };
    let [own, mates] = [thief, mate].map(|sponsor| net.enroll(sponsor, Role::Subkey));
    let history = [roster(admin, 7, &[thief, mate], 0), own.enrollment(), mates.enrollment()];
    let [mut west, east] = [16, 17].map(|team| Node::new(&net, team, &history));
    let flood = junk(&net, thief, 3 * DEVICE_BYTES);
    west.hear(&flood);
    west.restart();
    west.meet(&east);
    for node in [&west, &east] {
        assert!(bytes_held(node, &flood) <= DEVICE_BYTES);
        assert_eq!(node.version(&admin.scope), Some(7));
        let allowed = [thief, mate, &mates, admin].map(|member| node.allows(&member.key(), &admin.scope));
        assert_eq!(allowed, [true, true, true, false].map(Some));
        assert_eq!(node.trusts(&meetsync_testkit::key("stranger")), Some(false));
    }
}

#[test]
fn a_declined_roster_whose_only_copy_is_lost_can_be_given_up_a_period_after_the_raise() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let history = [junk(&net, admin, TEAM_BYTES - 8000), vec![roster(admin, 7, &[], 0)]].concat();
    let [mut west, east] = [16, 17].map(|team| Node::new(&net, team, &history));
    west.hear(&[roster(admin, 8, &[], 20_000)]);
    let mut after = |hours: u64, news: &[_]| {
        net.clock.advance(Duration::from_secs(hours * 3600));
        give(&west, news);
        west.restart();
        west.meet(&east);
        assert_eq!(west.version(&admin.scope), None);
        west.declare_handed_in_again().unwrap();
        west.version(&admin.scope)
    };
    assert_eq!(after(100, &[]), None);
    assert_eq!(after(100, &[raise(&net.coordinators[0], admin)]), None);
    assert_eq!([after(13, &[]), after(13, &[])], [None, Some(7)]);
}

#[test]
fn a_new_device_catches_up_from_a_witness_that_has_declined_a_roster() {
    let net = Network::new();
    let [west, ..] = two_groups(&net, TEAM_BYTES - 12_000);
    let new = net.new_device(&net.teams[16][3]);
    west.meet(&new);
    assert!(new.roster(&net.teams[3][0].scope).is_ok());
}

/// Junk below a revoked subkey fills the tablet's subtree on one device only.
#[test]
fn a_tablet_that_is_full_on_one_device_only_splits_no_verdict_about_its_own_subkey() {
    let net = Network::new();
    let thief = &net.teams[0][5];
    let [spent, new] = [(); 2].map(|()| net.enroll(thief, Role::Subkey));
    let [west, its_friend, east] = [16, 17, 19].map(|team| Node::new(&net, team, &[spent.enrollment()]));
    let small = (0..60).flat_map(|_| junk(&net, &spent, 200));
    give(&west, &junk(&net, &spent, DEVICE_BYTES - 8000).into_iter().chain(small).collect::<Vec<_>>());
    [&west, &its_friend, &east].into_iter().for_each(|node| give(node, &[net.revoke(thief, &spent)]));
    east.hear(&[new.enrollment()]);
    west.meet(&east);
    west.meet(&its_friend);
    assert_ne!([&west, &east].map(|node| node.trusts(&new.key())), [Some(false), Some(true)]);
}

/// A carrier is told that the team's subtree is full, and holds `news` and so many bytes of junk there. Returns the
/// version in force once the allowance is raised.
fn version_after_a_carrier_of(
    junk_bytes: usize,
    news: impl Fn(&Network, &Member) -> Vec<Fact>,
) -> Option<u64> {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let history = [junk(&net, admin, TEAM_BYTES - 8000), vec![roster(admin, 7, &[], 0)]].concat();
    let [west, east] = [16, 17].map(|team| Node::new(&net, team, &history));
    west.hear(&junk(&net, admin, 20_000));
    west.hear(&[junk(&net, admin, junk_bytes), news(&net, admin)].concat());
    assert_eq!(west.version(&admin.scope), None);
    give(&west, &[raise(&net.coordinators[0], admin)]);
    west.meet(&east);
    west.version(&admin.scope)
}

#[test]
fn a_roster_is_not_held_back_and_so_is_in_force_or_awaited_after_a_raise() {
    for junk_bytes in [0, 100_000] {
        let after =
            |bytes| version_after_a_carrier_of(junk_bytes, |_, admin| vec![roster(admin, 8, &[], bytes)]);
        assert_eq!([after(0), after(20_000)], [Some(8), None]);
        assert_eq!(version_after_a_carrier_of(junk_bytes, |_, _| Vec::new()), Some(7));
    }
}

#[test]
fn nor_is_the_enrollment_of_a_deputy_who_has_signed_one() {
    let news = |net: &Network, admin: &Member| {
        let deputy = net.enroll(admin, Role::Admin);
        vec![deputy.enrollment(), roster(&deputy, 8, &[], 20_000)]
    };
    assert_eq!(version_after_a_carrier_of(0, news), None);
}

#[test]
fn the_highest_of_many_rosters_is_among_the_few_that_are_sent() {
    let news = |_: &Network, admin: &Member| {
        let old = (0..100).map(|size| roster(admin, 6, &[], 32 * size));
        old.chain([roster(admin, 8, &[], 20_000)]).collect()
    };
    assert_eq!(version_after_a_carrier_of(0, news), None);
}

/// Where both are full and much differs, nobody looks for what differs. The latest rosters are sent unasked.
#[test]
fn a_roster_that_was_never_found_among_much_junk_is_awaited_after_a_raise() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let [ours, theirs] = [(); 2].map(|()| (0..3100).flat_map(|_| junk(&net, admin, 1)).collect::<Vec<_>>());
    let [west, east, carrier] = [(16, &ours), (17, &ours), (19, &theirs)].map(|(team, junk)| {
        let node = Node::new(&net, team, &[roster(admin, 7, &[], 0)]);
        give(&node, junk);
        node
    });
    west.meet(&carrier);
    give(&carrier, &[roster(admin, 8, &[], 0)]);
    west.meet(&carrier);
    give(&west, &[raise(&net.coordinators[0], admin)]);
    west.meet(&east);
    assert_eq!(west.version(&admin.scope), None);
}

#[test]
fn so_it_is_with_each_team_for_which_one_admin_signs() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let teams = ["a", "b", "c"].map(|name| meetsync_testkit::scope(&format!("{}/{name}", admin.scope)));
    let rosters =
        |version| teams.clone().map(|team| net.sign(admin, Body::Roster(Roster::new(team, version, []))));
    let [ours, theirs] = [(); 2].map(|()| (0..3100).flat_map(|_| junk(&net, admin, 1)).collect::<Vec<_>>());
    let history = [rosters(6), rosters(7)].concat();
    let [west, east, carrier] = [(16, &ours), (17, &ours), (19, &theirs)].map(|(team, junk)| {
        let node = Node::new(&net, team, &history);
        give(&node, junk);
        node
    });
    west.meet(&carrier);
    give(&carrier, &rosters(8));
    west.meet(&carrier);
    give(&west, &[raise(&net.coordinators[0], admin)]);
    west.meet(&east);
    assert_eq!(teams.each_ref().map(|team| west.version(team)), [None; 3]);
}

/// With more admins than are listed singly, of whom only the last is full.
#[test]
fn a_crowd_of_admins_hides_no_full_subtree() {
    let net = Network::new();
    let (coordinator, team) = (&net.coordinators[0], &net.teams[0][0].scope);
    let mut crowd: Vec<_> = (0..300).map(|_| net.admin(coordinator, team.as_str())).collect();
    crowd.sort_by_key(Member::key);
    let enrollments: Vec<_> = crowd.iter().map(Member::enrollment).collect();
    let [west, east] = [16, 17].map(|team| Node::new(&net, team, &enrollments));
    for (bytes, version) in [(TEAM_BYTES - 90_000, Some(0)), (80_000, None)] {
        give(&west, &junk(&net, &crowd[299], bytes));
        west.meet(&east);
        assert_eq!([&west, &east].map(|node| node.version(team)), [version; 2]);
    }
}
