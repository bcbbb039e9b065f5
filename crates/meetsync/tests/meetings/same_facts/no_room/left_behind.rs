//! A peer accounts for its revoked keys in a full subtree, and the device awaits those that it lacks.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Outcome};
use meetsync_testkit::link::sessions;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::stage::{Node, TEAM_BYTES, junk, raise};
use super::unnamed::{enrollments, fill, revoked, trusted};

/// Two devices that know the first team to be full. The second also holds `more`.
pub fn both_full<'a>(net: &'a Network, history: &[Fact], more: &[Fact]) -> [Node<'a>; 2] {
    let (admin, nodes) = (&net.teams[0][0], [16, 19].map(|team| Node::new(net, team, history)));
    give(&nodes[1], more);
    for node in &nodes {
        fill(net, node, admin, TEAM_BYTES);
        node.hear(&junk(net, admin, 20_000));
    }
    nodes
}

/// A meeting that is cut as soon as `node` has a list of awaited facts.
pub fn meet_until_it_waits(carrier: &Device, node: &Node) {
    let has_list = || node.disk.list().unwrap().iter().any(|name| name == "awaited");
    assert!(!has_list());
    let mut ends = sessions([carrier, node]);
    for side in [0, 1].into_iter().cycle().take(1000).take_while(|_| !has_list()) {
        let said = ends[side].transmit().unwrap_or_default();
        ends[1 - side].receive(&said);
    }
    ends.into_iter().for_each(|end| drop(end.finish()));
    assert!(has_list());
}

/// Gives that team room, and has a device that has not heard bring `facts`.
pub fn raise_and_hear(net: &Network, node: &Node, facts: &[Fact]) {
    give(node, &[raise(&net.coordinators[0], &net.teams[0][0])]);
    node.hear(facts);
}

#[test]
fn only_the_named_keys_wait_in_either_role_and_across_a_restart_until_their_revocations_come() {
    for is_dialer in [true, false] {
        let net = Network::new();
        let admin = &net.teams[0][0];
        let tablets: Vec<Member> = (0..40).map(|_| net.enroll(admin, Role::Device)).collect();
        let (keys, groups): (Vec<_>, Vec<_>) =
            tablets.iter().map(|tablet| revoked(&net, tablet, Role::Subkey, 3)).unzip();
        let [mut west, carrier] = both_full(&net, &enrollments(&tablets), &groups.concat().concat());
        _ = if is_dialer { west.meet(&carrier) } else { carrier.meet(&west) };
        west.restart();
        let (keys, new) =
            (keys.concat(), [net.enroll(admin, Role::Device), net.enroll(&tablets[0], Role::Subkey)]);
        raise_and_hear(&net, &west, &[&tablets[..], &keys, &new].map(enrollments).concat());
        assert_eq!((trusted(&west, &keys), trusted(&west, &new)), (0, 2));

        west.hear(&[enrollments(&tablets), groups.concat().concat()].concat());
        assert!(keys.iter().all(|key| west.trusts(&key.key()) == Some(false)));
        west.restart();
        west.hear(&[]);
        assert!(!matches!(
            west.status().unwrap().partly_stale,
            Some(meetsync::Staleness::FactAwaited { .. })
        ));
    }
}

#[test]
fn a_deputys_crowd_of_any_size_hides_no_revocation_of_its_admin_and_makes_no_other_key_wait() {
    for crowd in [100, 700, 2500] {
        let net = Network::new();
        let admin = &net.teams[0][0];
        let thief = net.enroll(admin, Role::Admin);
        let (keys, groups) = revoked(&net, admin, Role::Device, 40);
        let all = [groups, revoked(&net, &thief, Role::Device, crowd).1].concat().concat();
        let [west, carrier] = both_full(&net, &[thief.enrollment()], &all);
        west.meet(&carrier);
        let new = net.enroll(admin, Role::Device);
        raise_and_hear(
            &net,
            &west,
            &[enrollments(&keys), vec![thief.enrollment(), new.enrollment()]].concat(),
        );
        assert_eq!((trusted(&west, &keys), west.trusts(&new.key())), (0, Some(true)), "beside {crowd}");
    }
}

#[test]
fn the_names_of_several_carriers_are_all_awaited_although_they_are_too_many_to_keep() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let [(first, its_groups), (second, groups)] = [(); 2].map(|()| revoked(&net, admin, Role::Device, 200));
    let ([west, carrier], [_, other]) =
        (both_full(&net, &[], &its_groups.concat()), both_full(&net, &[], &groups.concat()));
    let keys = [first, second].concat();
    [carrier, other].iter().for_each(|carrier| _ = west.meet(carrier));
    raise_and_hear(&net, &west, &enrollments(&keys));
    assert_eq!(trusted(&west, &keys), 0);
}

/// The wait for the whole team ends, so that a full tablet cannot keep it up.
#[test]
fn a_tablet_that_stays_full_keeps_only_its_own_keys_waiting() {
    let net = Network::new();
    let [admin, thief, ..] = &net.teams[0][..] else { unreachable!() };
    let west = Node::new(&net, 16, &[]);
    fill(&net, &west, thief, super::stage::DEVICE_BYTES);
    fill(&net, &west, admin, TEAM_BYTES - super::stage::DEVICE_BYTES);
    let carrier = net.device(&net.teams[22][4], &revoked(&net, admin, Role::Device, 300).1.concat());
    meet_until_it_waits(&carrier, &west);
    let new = net.enroll(admin, Role::Device);
    raise_and_hear(&net, &west, &[new.enrollment()]);
    assert_eq!(west.trusts(&new.key()), None);
    for _ in 0..2 {
        net.clock.advance(Duration::from_secs(13 * 3600));
        west.hear(&revoked(&net, thief, Role::Subkey, 300).1.concat());
    }
    west.hear(&[new.enrollment()]);
    assert_eq!(west.trusts(&new.key()), Some(true));
}

/// How many of a carrier's revoked keys get a yes later, in each role, if their team is full only on the carrier.
fn trusted_after_a_full_carrier_of(count: usize) -> [usize; 2] {
    [true, false].map(|is_dialer| {
        let net = Network::new();
        let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
        let (keys, groups) = revoked(&net, tablet, Role::Subkey, count);
        let (west, carrier) = (Node::new(&net, 16, &[]), Node::new(&net, 19, &groups.concat()));
        give(&carrier, &(0..3100).flat_map(|_| junk(&net, admin, 1)).collect::<Vec<_>>());
        carrier.hear(&junk(&net, admin, 20_000));
        give(&west, &[net.enroll(admin, Role::Device).enrollment()]);
        let outcome = if is_dialer { west.meet(&carrier) } else { carrier.meet(&west) };
        assert_eq!(outcome, Outcome::Partial);
        raise_and_hear(&net, &west, &enrollments(&keys));
        trusted(&west, &keys)
    })
}

#[test]
fn a_revocation_crosses_from_a_carrier_that_is_full_to_a_device_that_lacks_its_key() {
    assert_eq!([1, 20, 256].map(trusted_after_a_full_carrier_of), [[0; 2]; 3]);
}

#[test]
fn so_do_more_than_that_carrier_can_name() {
    assert_eq!(
        trusted_after_a_full_carrier_of(300),
        [0; 2],
        "it trusts keys whose revocations its peer held"
    );
}

#[test]
fn no_key_that_was_left_behind_gets_a_yes_a_period_after_the_raise_either() {
    let net = Network::new();
    let (keys, groups) = revoked(&net, &net.teams[0][0], Role::Device, 40);
    let [west, carrier] = both_full(&net, &[], &groups.concat());
    west.meet(&carrier);
    raise_and_hear(&net, &west, &enrollments(&keys));
    net.clock.advance(Duration::from_secs(25 * 3600));
    west.hear(&enrollments(&keys));
    assert_eq!(trusted(&west, &keys), 0, "the wait has ended");
}

/// How many keys get a yes in the end, if each of so many `carriers` calls with 200 revoked ones.
fn trusted_after_the_wait(carriers: usize) -> usize {
    let net = Network::new();
    let ([west, _], mut keys) = (both_full(&net, &[], &[]), Vec::new());
    for _ in 0..carriers {
        let (more, groups) = revoked(&net, &net.teams[0][0], Role::Device, 200);
        both_full(&net, &[], &groups.concat())[1].meet(&west);
        keys.extend(more);
    }
    raise_and_hear(&net, &west, &enrollments(&keys));
    net.clock.advance(Duration::from_secs(25 * 3600));
    west.hear(&enrollments(&keys));
    trusted(&west, &keys)
}

#[test]
fn nor_if_the_carrier_dials_with_more() {
    assert_eq!(trusted_after_the_wait(1), 0);
}

#[test]
fn nor_beyond_the_room_for_quiet_revocations() {
    assert_eq!(trusted_after_the_wait(2), 0, "the wait has ended");
}

#[test]
fn nor_beyond_the_room_for_their_names() {
    assert_eq!([3, 4].map(trusted_after_the_wait), [0; 2]);
}

/// The refusal that lasts asks the operator only for revocations. Bug 6902.
#[test]
fn the_word_that_ends_a_lasting_wait_leaves_a_gap_open() {
    let net = Network::new();
    let (admin, team) = (&net.teams[0][0], &net.teams[1]);
    let [west, _] = both_full(&net, &[net.roster(&team[0], 1, team)], &[]);
    let groups = revoked(&net, admin, Role::Device, 600).1;
    west.ledger().deliver(&groups, || ()).unwrap();
    west.fill_disk();
    west.hear(&[net.enroll(&team[3], Role::Subkey).enrollment()]);
    west.disk.make_room();
    net.clock.advance(Duration::from_secs(1));
    give(&west, &groups.concat());
    let answers = [(); 2].map(|()| {
        west.declare_handed_in_again().unwrap();
        west.meet(&Node::new(&net, 18, &[]));
        west.allows(&team[5].key(), &team[0].scope)
    });
    assert_eq!(answers, [None, Some(true)]);
}

/// The carrier says only that they are too many to name, and sends a few.
#[test]
fn nor_if_a_full_carrier_has_too_many_to_name() {
    let net = Network::new();
    let (keys, groups) = revoked(&net, &net.teams[0][0], Role::Device, 300);
    let [west, carrier] = both_full(&net, &[], &groups.concat());
    carrier.meet(&west);
    raise_and_hear(&net, &west, &enrollments(&keys));
    net.clock.advance(Duration::from_secs(25 * 3600));
    west.hear(&enrollments(&keys));
    assert_eq!(trusted(&west, &keys), 0, "the wait has ended");
}

/// Few revocations have had no place, so it waits for those keys alone, also beside a carrier's word of too many.
#[test]
fn a_wait_that_lasts_stops_no_key_that_is_not_revoked() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let [west, carrier] = both_full(&net, &[], &revoked(&net, admin, Role::Device, 300).1.concat());
    meet_until_it_waits(&carrier, &west);
    let ((keys, groups), new) = (revoked(&net, admin, Role::Device, 300), net.enroll(admin, Role::Device));
    west.ledger().deliver(&groups, || ()).unwrap();
    let all = [enrollments(&keys), vec![new.enrollment()]].concat();
    raise_and_hear(&net, &west, &all);
    net.clock.advance(Duration::from_secs(25 * 3600));
    west.hear(&all);
    assert_eq!((trusted(&west, &keys), west.trusts(&new.key())), (0, Some(true)));
}
