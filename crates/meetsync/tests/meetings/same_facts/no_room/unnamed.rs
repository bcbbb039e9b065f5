//! Revocations that a device awaits without their names, since a full subtree had no place for them.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, work};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, Node, TEAM_BYTES, junk, raise, roster};

const HOUR: Duration = Duration::from_secs(3600);

/// Leaves no room below `by` for an enrollment.
pub fn fill(net: &Network, node: &Node, by: &Member, allowance: usize) {
    let small = (0..60).flat_map(|_| junk(net, by, 200));
    give(node, &junk(net, by, allowance - 8000).into_iter().chain(small).collect::<Vec<_>>());
}

/// New keys, and for each its enrollment with its revocation.
pub fn revoked(net: &Network, sponsor: &Member, role: Role, count: usize) -> (Vec<Member>, Vec<Vec<Fact>>) {
    let keys: Vec<Member> = (0..count).map(|_| net.enroll(sponsor, role)).collect();
    let groups = keys.iter().map(|key| vec![key.enrollment(), net.revoke(sponsor, key)]).collect();
    (keys, groups)
}

pub fn enrollments(keys: &[Member]) -> Vec<Fact> {
    keys.iter().map(Member::enrollment).collect()
}

pub fn trusted(node: &Node, keys: &[Member]) -> usize {
    keys.iter().filter(|key| node.trusts(&key.key()) == Some(true)).count()
}

#[test]
fn the_roster_of_an_admin_whose_revocation_had_no_place_lets_nobody_in() {
    let net = Network::new();
    let ([admin, tablet, ..], other) = (&net.teams[0][..], &net.teams[3][0]) else { unreachable!() };
    let west = Node::new(&net, 16, &[roster(admin, 1, &[], 0)]);
    fill(&net, &west, admin, TEAM_BYTES);
    let (deputies, groups) = revoked(&net, admin, Role::Admin, 260);
    west.ledger().deliver(&groups, || ()).unwrap();
    give(&west, &[raise(&net.coordinators[0], admin)]);
    west.hear(&enrollments(&deputies));
    assert_eq!(west.allows(&tablet.key(), &admin.scope), Some(false));

    let stolen = deputies.iter().find(|key| !is_revoked(&west, key)).unwrap();
    west.hear(&[stolen.enrollment(), roster(stolen, 2, &[tablet], 0)]);
    assert_eq!((west.allows(&tablet.key(), &admin.scope), west.version(&admin.scope)), (None, None));
    assert_eq!(west.version(&other.scope), Some(0));
    west.hear(&[roster(admin, 3, &[], 0)]);
    assert_eq!(west.allows(&tablet.key(), &admin.scope), Some(false));
}

#[test]
fn the_wait_below_a_tablet_does_not_end_with_an_earlier_one_below_its_admin() {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    let west = Node::new(&net, 16, &[]);
    fill(&net, &west, admin, TEAM_BYTES);
    west.ledger().deliver(&revoked(&net, admin, Role::Device, 260).1, || ()).unwrap();
    give(&west, &[raise(&net.coordinators[0], admin)]);
    west.hear(&[]);
    fill(&net, &west, tablet, DEVICE_BYTES);
    let (keys, groups) = revoked(&net, tablet, Role::Subkey, 20);
    west.ledger().deliver(&groups, || ()).unwrap();
    net.clock.advance(25 * HOUR);
    west.hear(&[]);
    give(&west, &[raise(admin, tablet)]);
    west.hear(&enrollments(&keys));
    assert_eq!(trusted(&west, &keys), 0);
}

/// As when an older backup is copied over the store.
#[test]
fn the_wait_holds_in_a_log_that_is_shorter_than_when_it_began() {
    let net = Network::new();
    let tablet = &net.teams[0][1];
    let (west, mut older) = (Node::new(&net, 16, &[]), Node::new(&net, 16, &[]));
    fill(&net, &west, tablet, DEVICE_BYTES);
    let (keys, groups) = revoked(&net, tablet, Role::Subkey, 260);
    west.ledger().deliver(&groups, || ()).unwrap();
    // Those that had room are in the write-ahead log, and the others are awaited.
    for name in
        west.disk.list().unwrap().iter().filter(|name| *name == "awaited" || name.starts_with("home-"))
    {
        let from = west.disk.open(name).unwrap();
        let mut bytes = vec![0; from.size().unwrap() as usize];
        from.read_at(&mut bytes, 0).unwrap();
        older.disk.create(name).unwrap().write_at(&bytes, 0).unwrap();
    }
    older.restart();
    older.hear(&enrollments(&keys));
    assert_eq!(trusted(&older, &keys), 0);
}

/// A peer can put any facts into a group, behind one that does not fit.
#[test]
fn a_thief_that_repeats_another_teams_revocations_makes_none_of_its_keys_wait() {
    let net = Network::new();
    let (admin, thief, west) = (&net.teams[0][0], &net.teams[3][5], Node::new(&net, 16, &[]));
    fill(&net, &west, thief, DEVICE_BYTES);
    let honest = revoked(&net, admin, Role::Device, 260).1;
    let groups: Vec<_> = honest.iter().map(|pair| [&junk(&net, thief, 20_000)[..], pair].concat()).collect();
    west.ledger().deliver(&groups, || ()).unwrap();
    let new = net.enroll(admin, Role::Device);
    west.hear(&[honest.concat(), vec![net.revoke(&net.teams[3][0], thief), new.enrollment()]].concat());
    assert_eq!(west.trusts(&new.key()), Some(true));
}

/// How many of a carrier's revoked subkeys get a yes, if the tablet has room for a few of them and not for a large fact.
fn trusted_after_some_fitted(count: usize, is_carrier_full: bool) -> usize {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    let (keys, groups) = revoked(&net, tablet, Role::Subkey, count);
    let (west, carrier) = (Node::new(&net, 16, &[]), Node::new(&net, 19, &groups.concat()));
    let filling = junk(&net, tablet, DEVICE_BYTES - 2000);
    give(&west, &filling);
    west.hear(&junk(&net, tablet, 20_000));
    if is_carrier_full {
        give(&carrier, &filling);
        carrier.hear(&junk(&net, tablet, 20_000));
        west.meet(&carrier);
    } else {
        west.hear(&groups.concat());
    }
    assert!(keys.iter().any(|key| is_revoked(&west, key)));
    give(&west, &[raise(&net.coordinators[0], admin), raise(admin, tablet)]);
    west.hear(&enrollments(&keys));
    trusted(&west, &keys)
}

#[test]
fn the_rest_are_awaited_although_some_of_the_eight_fitted() {
    assert_eq!(trusted_after_some_fitted(20, true), 0, "it trusts keys whose revocations its peer held");
}

#[test]
fn the_rest_are_awaited_although_some_of_the_257_fitted() {
    assert_eq!(trusted_after_some_fitted(700, false), 0, "it trusts keys whose revocations its peer held");
}

#[test]
fn a_deputys_flood_from_a_carrier_with_room_makes_no_key_of_its_admin_wait() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let thief = net.enroll(admin, Role::Admin);
    let west = Node::new(&net, 16, &[thief.enrollment()]);
    fill(&net, &west, &thief, TEAM_BYTES - 40_000);
    fill(&net, &west, admin, 40_000);
    west.hear(&junk(&net, admin, 20_000));
    let all = [revoked(&net, &thief, Role::Device, 700).1, revoked(&net, admin, Role::Device, 5).1].concat();
    west.hear(&[vec![thief.enrollment()], all.concat()].concat());
    let new = net.enroll(admin, Role::Device);
    west.hear(&[thief.enrollment(), net.revoke(admin, &thief)]);
    west.hear(&[new.enrollment()]);
    assert_eq!(west.trusts(&new.key()), Some(true));
}

/// The deputy fills the team on both devices, and its revoked puppets make up the eight.
#[test]
fn a_revoked_deputy_leaves_no_wait_for_the_new_keys_of_its_admin() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let thief = net.enroll(admin, Role::Admin);
    let all = [revoked(&net, &thief, Role::Device, 7).1, revoked(&net, admin, Role::Device, 1).1].concat();
    let [west, carrier] = [16, 19].map(|team| Node::new(&net, team, &[thief.enrollment()]));
    give(&carrier, &all.concat());
    for node in [&west, &carrier] {
        fill(&net, node, &thief, TEAM_BYTES - 40_000);
        fill(&net, node, admin, 40_000);
        node.hear(&[vec![thief.enrollment()], junk(&net, admin, 20_000)].concat());
    }
    west.meet(&carrier);
    let new = net.enroll(admin, Role::Device);
    give(&carrier, &[net.revoke(admin, &thief), new.enrollment()]);
    (0..3).for_each(|_| _ = west.meet(&carrier));
    assert_eq!(west.trusts(&new.key()), Some(true), "an honest key waits");
}

/// How many of an admin's 400 revoked keys get a yes, if its carrier also held so many revoked subkeys of one tablet.
fn trusted_beside_revoked_subkeys(count: usize) -> usize {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    let west = Node::new(&net, 16, &[]);
    fill(&net, &west, admin, TEAM_BYTES);
    west.hear(&junk(&net, admin, 20_000));
    let (keys, groups) = revoked(&net, admin, Role::Device, 400);
    west.hear(&[groups, revoked(&net, tablet, Role::Subkey, count).1].concat().concat());
    give(&west, &[raise(&net.coordinators[0], admin)]);
    west.hear(&enrollments(&keys));
    trusted(&west, &keys)
}

#[test]
fn two_revoked_subkeys_do_not_draw_the_wait_away_from_their_admin() {
    assert_eq!(trusted_beside_revoked_subkeys(0), 0);
    assert_eq!(trusted_beside_revoked_subkeys(2), 0, "the wait is below the tablet alone");
}

/// How many of a full tablet's revoked subkeys get a yes, if so many other tablets had lost a revocation before.
fn trusted_after_earlier_waits(count: usize) -> usize {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    let others: Vec<Member> = (0..count).map(|_| net.enroll(admin, Role::Device)).collect();
    let west = Node::new(&net, 16, &enrollments(&others));
    fill(&net, &west, admin, TEAM_BYTES);
    west.ledger().deliver(&revoked(&net, admin, Role::Device, 256).1, || ()).unwrap();
    for other in &others {
        west.ledger().deliver(&revoked(&net, other, Role::Subkey, 1).1, || ()).unwrap();
    }
    give(&west, &[raise(&net.coordinators[0], admin)]);
    west.hear(&[]);
    fill(&net, &west, tablet, DEVICE_BYTES);
    let (keys, groups) = revoked(&net, tablet, Role::Subkey, 20);
    west.ledger().deliver(&groups, || ()).unwrap();
    west.hear(&[]);
    net.clock.advance(25 * HOUR);
    west.hear(&[]);
    give(&west, &[raise(admin, tablet)]);
    west.hear(&enrollments(&keys));
    trusted(&west, &keys)
}

#[test]
fn a_merged_wait_lasts_while_a_tablet_below_it_is_full() {
    assert_eq!(trusted_after_earlier_waits(10), 0);
    assert_eq!(trusted_after_earlier_waits(70), 0, "the wait ended while the tablet was full");
}

/// How many revoked subkeys get a yes, if so many tablets have three each, and their team is full on both devices.
fn trusted_below_tablets(count: usize) -> usize {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let tablets: Vec<Member> = (0..count).map(|_| net.enroll(admin, Role::Device)).collect();
    let [west, carrier] = [16, 19].map(|team| Node::new(&net, team, &enrollments(&tablets)));
    let mut keys = Vec::new();
    for tablet in &tablets {
        let (its_keys, groups) = revoked(&net, tablet, Role::Subkey, 3);
        give(&carrier, &groups.concat());
        keys.extend(its_keys);
    }
    for node in [&west, &carrier] {
        fill(&net, node, admin, TEAM_BYTES);
        node.hear(&junk(&net, admin, 20_000));
    }
    (0..3).for_each(|_| _ = west.meet(&carrier));
    give(&west, &[raise(&net.coordinators[0], admin)]);
    west.hear(&[enrollments(&tablets), enrollments(&keys)].concat());
    trusted(&west, &keys)
}

#[test]
fn the_rest_are_awaited_below_more_than_eight_sponsors() {
    assert_eq!(trusted_below_tablets(8), 0);
    assert_eq!(trusted_below_tablets(12), 0, "nothing is awaited below the other tablets");
}

#[test]
fn a_wait_that_the_disk_did_not_take_is_saved_by_maintenance_or_at_a_stop() {
    for stops in [false, true] {
        let net = Network::new();
        let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
        let mut west = Node::new(&net, 16, &[]);
        fill(&net, &west, tablet, DEVICE_BYTES);
        let (keys, groups) = revoked(&net, tablet, Role::Subkey, 260);
        west.disk.fail_writes_to(&["awaited"]);
        west.ledger().deliver(&groups, || ()).unwrap();
        west.disk.stop_failing();
        if stops {
            west.prepare_to_stop();
        } else {
            net.clock.advance(Duration::from_secs(10));
            meetsync_testkit::network::maintain(&west);
        }
        west.restart();
        give(&west, &[raise(admin, tablet)]);
        west.hear(&enrollments(&keys));
        assert_eq!(trusted(&west, &keys), 0);
    }
}

/// The reads of the review that follows an honest fact, while revocations are awaited below a thief with so many puppets.
fn reads_beside_puppets(count: usize) -> u64 {
    let net = Network::new();
    let (thief, west) = (&net.teams[0][0], Node::new(&net, 16, &[]));
    fill(&net, &west, thief, TEAM_BYTES);
    west.ledger().deliver(&revoked(&net, thief, Role::Device, 260).1, || ()).unwrap();
    give(&west, &[raise(&net.root, &net.coordinators[0]), raise(&net.coordinators[0], thief)]);
    let puppets = (0..count).map(|_| net.enroll(thief, Role::Device));
    give(
        &west,
        &Vec::from_iter(puppets.flat_map(|it| [vec![it.enrollment()], junk(&net, &it, 30_000)].concat())),
    );
    let review = || {
        west.add_facts(&[net.enroll(&net.teams[1][0], Role::Device).enrollment()]).unwrap();
        let before = work::so_far().reads;
        west.maintain().unwrap();
        work::so_far().reads - before
    };
    review().min(review())
}

#[test]
fn a_review_of_the_wait_does_not_search_the_flood_again() {
    let [few, many] = [1, 500].map(reads_beside_puppets);
    assert!(many < few + 200, "{few} reads, and {many}");
}
