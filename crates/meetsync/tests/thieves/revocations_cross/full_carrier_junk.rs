//! A thief that is not revoked has handed a carrier with a full disk long revocations of its own subkeys, and the link is poor.

use std::time::Duration;

use meetsync::Device;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{Member, Network};

use crate::support::{Disks, device, dock};

/// Three seconds at 60 kbit/s.
fn meet_briefly(net: &Network, devices: [&Device; 2]) {
    net.meet_at(Duration::from_micros(133), devices, 3.0, || false);
}

/// The enrollments of `count` keys by `sponsor`, and their revocations.
fn lost(net: &Network, sponsor: &Member, role: Role, count: usize) -> (Vec<Fact>, Vec<Fact>) {
    let keys = (0..count).map(|_| net.enroll(sponsor, role));
    keys.map(|key| (key.enrollment(), net.revoke(sponsor, &key))).unzip()
}

/// Each is signed by the top of a chain of deputies, and so has a long proof.
fn junk(net: &Network, count: usize) -> (Vec<Fact>, Vec<Fact>) {
    let thief = &net.teams[2][0];
    let (mut deputy, mut enrollments) = (thief.clone(), Vec::new());
    for _ in 0..4 {
        deputy = net.enroll(&deputy, Role::Admin);
        enrollments.push(deputy.enrollment());
    }
    let puppets = Vec::from_iter((0..count).map(|_| net.enroll(&deputy, Role::Subkey)));
    enrollments.extend(puppets.iter().map(Member::enrollment));
    (enrollments, puppets.iter().map(|puppet| net.revoke(thief, puppet)).collect())
}

fn carrier(net: &Network, history: &[Fact], stored: &[Fact], waiting: &[Fact]) -> Device {
    let disks = Disks::default();
    let carrier = disks.set_up(net, &net.teams[23][4], history);
    give(&carrier, stored);
    disks.store.fill_up();
    give(&carrier, waiting);
    carrier
}

fn assert_stored_ones_cross(role: Role, count: usize, junk_count: usize, meetings: usize) {
    both_ways(|order| {
        let net = Network::new();
        let ((mut history, junk), (enrollments, stored)) =
            (junk(&net, junk_count), lost(&net, &net.teams[1][0], role, count));
        history.extend(enrollments);
        let tablet = device(&net, &net.teams[0][4], &history);
        let carrier = carrier(&net, &history, &stored, &junk);
        (0..meetings).for_each(|_| meet_briefly(&net, order([&tablet, &carrier])));
        assert_eq!(count_held(&tablet, &stored), count, "stored revocations stayed behind");
    });
}

#[test]
fn stored_revocations_of_devices_take_turns_with_it() {
    assert_stored_ones_cross(Role::Device, 100, 70, 1);
}

#[test]
fn control_those_of_subkeys_with_no_junk() {
    assert_stored_ones_cross(Role::Subkey, 20, 0, 1);
}

#[test]
fn those_of_subkeys_cross_in_the_first_meeting() {
    assert_stored_ones_cross(Role::Subkey, 20, 70, 1);
}

#[test]
fn the_longest_revocations_cross_bit_by_bit_or_in_one_unhurried_meeting() {
    both_ways(|order| {
        let net = Network::new();
        let (history, junk) = junk(&net, 256);
        let (tablet, carrier) =
            (device(&net, &net.teams[0][4], &history), carrier(&net, &history, &[], &junk));
        meet_briefly(&net, order([&tablet, &carrier]));
        let crossed = count_held(&tablet, &junk);
        meet_briefly(&net, order([&tablet, &carrier]));
        assert!(crossed > 0 && count_held(&tablet, &junk) > crossed);
        let [dialer, listener] = order([&tablet, &carrier]);
        dock(dialer, listener);
        assert_eq!(count_held(&tablet, &junk), junk.len());
    });
}

#[test]
fn a_flood_in_the_store_does_not_hold_up_those_in_wal() {
    both_ways(|order| {
        let net = Network::new();
        let (history, waiting) = lost(&net, &net.teams[1][0], Role::Device, 40);
        let tablet = device(&net, &net.teams[0][4], &history);
        let carrier = carrier(&net, &history, &junk(&net, 300).0, &waiting);
        meet_briefly(&net, order([&tablet, &carrier]));
        assert_eq!(count_held(&tablet, &waiting), waiting.len());
    });
}

/// The link is fast, and lasts seven round trips.
#[test]
fn honest_ones_cross_in_few_round_trips() {
    both_ways(|order| {
        let net = Network::new();
        let (history, waiting) = lost(&net, &net.teams[1][0], Role::Device, 200);
        let tablet = device(&net, &net.teams[0][4], &history);
        let carrier = carrier(&net, &history, &[], &waiting);
        net.meet_at(Duration::from_micros(1), order([&tablet, &carrier]), 0.35, || false);
        assert_eq!(count_held(&tablet, &waiting), waiting.len());
    });
}

/// The exchange then begins only once the chains have been shown.
#[test]
fn they_reach_a_peer_that_the_carrier_has_not_heard_of() {
    both_ways(|order| {
        let net = Network::new();
        let (mut history, waiting) = lost(&net, &net.teams[1][0], Role::Device, 40);
        let newcomer = net.enroll(&net.teams[0][0], Role::Device);
        let carrier = carrier(&net, &history, &[], &waiting);
        history.push(newcomer.enrollment());
        let tablet = device(&net, &newcomer, &history);
        let [dialer, listener] = order([&tablet, &carrier]);
        dock(dialer, listener);
        assert_eq!(count_held(&tablet, &waiting), waiting.len());
    });
}
