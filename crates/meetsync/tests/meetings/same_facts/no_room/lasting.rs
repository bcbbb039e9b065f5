//! Two honest devices that have finished a meeting, and answer differently.

use meetsync::fact::{Fact, Role};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, Node, TEAM_BYTES, junk, raise, roster};

/// Leaves no room even for an enrollment.
fn to_the_brim(net: &Network, by: &Member, bytes: usize) -> Vec<Fact> {
    junk(net, by, bytes - 12_000).into_iter().chain((0..100).flat_map(|_| junk(net, by, 200))).collect()
}

/// A stolen deputy has filled its team on one side only, and has been revoked. A tablet that it had enrolled joins again.
#[test]
fn a_key_that_is_enrolled_again_in_a_full_team_is_not_denied_on_one_side() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let deputy = net.enroll(admin, Role::Admin);
    let tablet = net.enroll(&deputy, Role::Device);
    let [west, its_friend, east] = [16, 17, 19].map(|team| Node::new(&net, team, &tablet.chain));
    give(&west, &to_the_brim(&net, &deputy, TEAM_BYTES));
    [&west, &its_friend, &east].into_iter().for_each(|node| give(node, &[net.revoke(admin, &deputy)]));
    give(&east, &[net.enroll_again(admin, &tablet, Role::Device).enrollment()]);
    east.meet(&Node::new(&net, 20, &[]));
    west.meet(&east);
    assert_ne!([&west, &east].map(|node| node.trusts(&tablet.key())), [Some(false), Some(true)]);
}

/// The other side is the one that is full, and a third device keeps each of them answering.
#[test]
fn a_roster_crosses_from_a_device_that_is_full_to_one_that_is_not() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let deputy = net.enroll(admin, Role::Admin);
    let history = [deputy.enrollment(), roster(admin, 7, &[], 0)];
    let [west, east, its_friend] = [16, 17, 19].map(|team| Node::new(&net, team, &history));
    let newest = [roster(admin, 8, &[], 0)];
    give(&west, &newest);
    give(&west, &to_the_brim(&net, &deputy, TEAM_BYTES));
    [&west, &east, &its_friend].into_iter().for_each(|node| give(node, &[net.revoke(admin, &deputy)]));
    give(&east, &junk(&net, admin, 1000));
    for _ in 0..3 {
        east.meet(&its_friend);
        west.meet(&east);
    }
    assert!(count_held(&east, &newest) == 1 || east.version(&admin.scope).is_none());
}

/// Only the tablet's own subtree is full, and only on the device that holds the revocation.
#[test]
fn a_subkeys_revocation_crosses_from_a_device_that_is_full_to_one_that_is_not() {
    let net = Network::new();
    let thief = &net.teams[0][5];
    let spent = net.enroll(thief, Role::Subkey);
    let subkeys: Vec<Member> = (0..300).map(|_| net.enroll(thief, Role::Subkey)).collect();
    let history: Vec<Fact> = subkeys.iter().chain([&spent]).map(Member::enrollment).collect();
    let [west, east, its_friend] = [16, 17, 19].map(|team| Node::new(&net, team, &history));
    give(&west, &to_the_brim(&net, &spent, DEVICE_BYTES));
    [&west, &east, &its_friend].into_iter().for_each(|node| give(node, &[net.revoke(thief, &spent)]));
    give(&east, &junk(&net, thief, 1000));
    let stolen = subkeys.last().unwrap();
    give(&west, &[net.revoke(&net.teams[0][0], stolen)]);
    for _ in 0..3 {
        east.meet(&its_friend);
        west.meet(&east);
    }
    assert_ne!([&west, &east].map(|node| node.trusts(&stolen.key())), [Some(false), Some(true)]);
}

/// The revocation or the raise comes from the roster's holder, which has been told that there is no room.
#[test]
fn a_roster_crosses_in_the_meeting_that_makes_room_for_it() {
    for is_raised in [false, true] {
        let net = Network::new();
        let admin = &net.teams[0][0];
        let deputy = net.enroll(admin, Role::Admin);
        let history = [deputy.enrollment(), roster(admin, 7, &[], 0)];
        let [west, its_friend, east] = [16, 17, 19].map(|team| Node::new(&net, team, &history));
        west.hear(&[deputy.chain.clone(), to_the_brim(&net, &deputy, TEAM_BYTES)].concat());
        west.meet(&its_friend);
        give(&east, &[roster(admin, 8, &[], 0)]);
        let raises = vec![raise(&net.coordinators[0], admin), raise(admin, &deputy)];
        give(&east, &if is_raised { raises } else { vec![net.revoke(admin, &deputy)] });
        west.meet(&east);
        assert_eq!([&west, &east].map(|node| node.version(&admin.scope)), [Some(8); 2]);
    }
}

/// The meeting comes before maintenance has noticed the room.
#[test]
fn a_revocation_that_a_tight_disk_passed_over_crosses_in_the_first_meeting_with_room() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let stolen = net.enroll(admin, Role::Device);
    let (west, east) = (Node::new(&net, 16, &[]), Node::new(&net, 17, &[]));
    east.hear(&[stolen.enrollment()]);
    west.fill_disk();
    west.hear(&[stolen.enrollment(), net.revoke(admin, &stolen)]);
    west.disk.make_room();
    west.meet(&east);
    assert_eq!([&west, &east].map(|node| node.trusts(&stolen.key())), [Some(false); 2]);
}
