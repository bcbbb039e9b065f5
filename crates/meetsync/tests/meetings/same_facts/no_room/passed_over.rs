//! Revocations that come with enrollments which a full subtree declines.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::{Error, Staleness};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, Node, TEAM_BYTES, junk, raise};

/// Leaves no room below `tablet` for an enrollment.
fn fill(net: &Network, node: &Node, tablet: &Member) {
    let small = (0..60).flat_map(|_| junk(net, tablet, 200));
    give(node, &junk(net, tablet, DEVICE_BYTES - 8000).into_iter().chain(small).collect::<Vec<_>>());
}

/// New subkeys, and for each its enrollment with its revocation.
fn revoked_subkeys(net: &Network, tablet: &Member, count: usize) -> (Vec<Member>, Vec<Vec<Fact>>) {
    let keys: Vec<Member> = (0..count).map(|_| net.enroll(tablet, Role::Subkey)).collect();
    let groups = keys.iter().map(|key| vec![key.enrollment(), net.revoke(tablet, key)]).collect();
    (keys, groups)
}

#[test]
fn the_enrollment_alone_gets_no_yes_after_a_restart_and_a_raise_and_its_carrier_is_told() {
    for is_known_full in [false, true] {
        let net = Network::new();
        let (tablet, mut west) = (&net.teams[0][4], Node::new(&net, 16, &[]));
        fill(&net, &west, tablet);
        if is_known_full {
            west.hear(&junk(&net, tablet, 20_000));
        }
        let (keys, groups) = revoked_subkeys(&net, tablet, 1);
        west.hear(&groups[0]);
        assert_eq!(count_held(&west, &groups[0]), 0);
        west.restart();
        give(&west, &[raise(&net.teams[0][0], tablet)]);
        let carrier = west.hear(&[keys[0].enrollment()]);
        assert_eq!(west.trusts(&keys[0].key()), Some(false));
        assert!(is_revoked(&west, &keys[0]) && is_revoked(&carrier, &keys[0]));
    }
}

#[test]
fn so_it_is_with_a_key_that_was_known_only_as_cut_off() {
    let net = Network::new();
    let (tablet, moved) = (&net.teams[0][4], &net.teams[1][3]);
    let west = Node::new(&net, 16, &[net.depose(1)]);
    fill(&net, &west, tablet);
    let again = net.enroll_again(tablet, moved, Role::Subkey);
    west.hear(&[again.enrollment(), net.revoke(tablet, &again)]);
    give(&west, &[net.enroll_again(&net.teams[2][0], moved, Role::Device).enrollment()]);
    assert!(is_revoked(&west, moved));
}

/// The thief of a key can enroll it anywhere, and revoke it.
#[test]
fn a_thief_that_brings_the_revocation_first_cannot_push_it_out_again() {
    let net = Network::new();
    let (honest, thief, west) = (&net.teams[0][4], &net.teams[3][0], Node::new(&net, 16, &[]));
    let puppet = net.enroll(thief, Role::Device);
    fill(&net, &west, honest);
    give(&west, &[puppet.enrollment()]);
    let small = (0..60).flat_map(|_| junk(&net, thief, 200));
    give(&west, &junk(&net, thief, TEAM_BYTES - 8000).into_iter().chain(small).collect::<Vec<_>>());
    let (keys, group) = revoked_subkeys(&net, honest, 1);
    let again = net.enroll_again(&puppet, &keys[0], Role::Subkey);
    let mut all = vec![vec![again.enrollment(), net.revoke(&puppet, &again)], group[0].clone()];
    all.extend(revoked_subkeys(&net, thief, 300).1);
    west.ledger().deliver(&all, || ()).unwrap();
    give(&west, &[keys[0].enrollment()]);
    assert!(is_revoked(&west, &keys[0]));
}

/// Says whether an honest tablet's subkey and the last of a thief's are revoked, once they are enrolled.
fn after_a_flood_of(count: usize) -> [bool; 2] {
    let net = Network::new();
    let (honest, thief, mut west) = (&net.teams[0][4], &net.teams[0][5], Node::new(&net, 16, &[]));
    [honest, thief].into_iter().for_each(|tablet| fill(&net, &west, tablet));
    let ((junk_keys, flood), (keys, group)) =
        (revoked_subkeys(&net, thief, count), revoked_subkeys(&net, honest, 1));
    let all = [&flood[..count / 2], &group, &flood[count / 2..]].concat();
    west.ledger().deliver(&all, || ()).unwrap();
    assert_eq!(count_held(&west, &all.concat()), 0);
    west.restart();
    [&keys[0], &junk_keys[count - 1]].map(|key| {
        give(&west, &[key.enrollment()]);
        is_revoked(&west, key)
    })
}

#[test]
fn a_flood_of_them_adds_nothing_to_the_store_and_pushes_out_no_other_tablets() {
    assert_eq!(after_a_flood_of(200), [true; 2]);
    assert!(after_a_flood_of(600)[0]);
}

/// They cannot all be kept, since a thief can make any number.
#[test]
fn more_revocations_than_a_full_subtree_has_room_for_leave_no_yes_and_stop_no_other() {
    let net = Network::new();
    let [admin, tablet, mate, ..] = &net.teams[0][..] else { unreachable!() };
    let earlier = net.enroll(tablet, Role::Subkey);
    let mut west = Node::new(&net, 16, &[earlier.enrollment()]);
    fill(&net, &west, tablet);
    let (keys, flood) = revoked_subkeys(&net, tablet, 600);
    west.ledger().deliver(&flood, || ()).unwrap();
    // No time counts while there is no room.
    for _ in 0..2 {
        west.hear(&[]);
        net.clock.advance(Duration::from_secs(30 * 3600));
    }
    west.restart();
    let [mates, later] = [mate, tablet].map(|sponsor| net.enroll(sponsor, Role::Subkey));
    give(&west, &[raise(&net.coordinators[0], admin), raise(admin, tablet)]);
    let unaware = west.hear(&keys.iter().chain([&mates, &later]).map(Member::enrollment).collect::<Vec<_>>());
    let why = Staleness::FactAwaited { signer: tablet.key(), team: None, version: None };
    for key in &keys {
        let is_refused = matches!(west.is_trusted(&key.key()), Err(Error::Stale(given)) if given == why);
        assert!(is_revoked(&west, key) || is_refused, "it trusts a key whose revocation it was sent");
    }
    assert_eq!(west.status().unwrap().partly_stale, Some(why));
    assert_eq!([tablet, &earlier, &mates].map(|key| west.trusts(&key.key())), [Some(true); 3]);
    assert_eq!(west.trusts(&meetsync_testkit::key("stranger")), Some(false));

    net.clock.advance(Duration::from_secs(25 * 3600));
    west.meet(&unaware);
    assert!(keys.iter().all(|key| west.trusts(&key.key()) != Some(true)), "the wait has ended");
    give(&west, &flood.concat());
    west.declare_handed_in_again().unwrap();
    west.meet(&unaware);
    assert_eq!((west.trusts(&later.key()), west.status().unwrap().partly_stale), (Some(true), None));
}

/// Each puppet has one revoked subkey, so the sponsors too are more than the device can name.
#[test]
fn a_stolen_deputys_flood_of_them_stops_no_yes_outside_its_subtree_and_none_once_it_is_revoked() {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    let thief = net.enroll(admin, Role::Admin);
    let puppets: Vec<Member> = (0..400).map(|_| net.enroll(&thief, Role::Device)).collect();
    let history: Vec<Fact> = [&thief].into_iter().chain(&puppets).map(Member::enrollment).collect();
    let west = Node::new(&net, 16, &history);
    let filling =
        [30_000, 3000, 200].map(|bytes| (0..20).flat_map(|_| junk(&net, &thief, bytes)).collect::<Vec<_>>());
    give(&west, &filling.concat());
    let (keys, flood): (Vec<_>, Vec<_>) =
        puppets.iter().map(|puppet| revoked_subkeys(&net, puppet, 1)).unzip();
    west.ledger().deliver(&flood.concat(), || ()).unwrap();
    let (keys, honest) = (keys.concat(), net.enroll(tablet, Role::Subkey));
    give(&west, &[raise(&net.coordinators[0], admin), raise(admin, &thief)]);
    west.hear(&[history, keys.iter().chain([&honest]).map(Member::enrollment).collect()].concat());
    assert!(keys.iter().all(|key| west.trusts(&key.key()) != Some(true)));
    assert_eq!(west.trusts(&honest.key()), Some(true));
    give(&west, &[net.revoke(admin, &thief)]);
    assert_eq!(west.status().unwrap().partly_stale, None);
}
