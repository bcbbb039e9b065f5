//! A stolen tablet has left other unattached revocations on each device, and has been revoked. Their names are more
//! than the poor link carries in one meeting.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{Member, Network};

use super::links::{POOR, meet, progress};

/// Keys that nobody has enrolled revoke themselves, as many as a device takes from peers.
fn flood(net: &Network) -> Vec<Fact> {
    let keys = (0..1024).map(|_| net.enroll(&net.teams[0][4], Role::Subkey));
    keys.map(|key| net.revoke(&key, &key)).collect()
}

fn holder(net: &Network, member: &Member, flood: &[Fact]) -> Device {
    net.device(member, &[flood, &[net.revoke(&net.teams[0][0], &net.teams[0][4])]].concat())
}

fn is_complete(net: &Network, devices: [&Device; 2]) -> bool {
    meet(net, devices, POOR, 3.0).reports.iter().all(|report| report.outcome == Outcome::Complete)
}

#[test]
fn an_honest_unattached_revocation_crosses_in_the_first_meeting() {
    for (is_same_flood, carrier_dials) in itertools::iproduct!([true, false], [true, false]) {
        let (net, admin) = (Network::new(), 3);
        let first = flood(&net);
        let second = if is_same_flood { first.clone() } else { flood(&net) };
        let (carrier, peer) =
            (holder(&net, &net.teams[20][4], &first), holder(&net, &net.teams[21][4], &second));
        let honest = [net.revoke(&net.teams[admin][0], &net.enroll(&net.teams[admin][0], Role::Device))];
        give(&carrier, &honest);
        meet(&net, if carrier_dials { [&carrier, &peer] } else { [&peer, &carrier] }, POOR, 3.0);
        assert_eq!(count_held(&peer, &honest), 1, "{is_same_flood}, {carrier_dials}");
    }
}

#[test]
fn so_do_many_in_a_few_meetings() {
    let net = Network::new();
    let [carrier, peer] = [20, 21].map(|team| holder(&net, &net.teams[team][4], &flood(&net)));
    let admin = &net.teams[3][0];
    let honest: Vec<Fact> = (0..100).map(|_| net.revoke(admin, &net.enroll(admin, Role::Device))).collect();
    give(&carrier, &honest);
    assert_eq!(progress(&net, [&carrier, &peer], &honest, (POOR, 3.0), 30).last(), Some(&100));
}

#[test]
fn two_devices_come_to_complete_their_meetings_and_go_on_doing_so() {
    let net = Network::new();
    let [one, other] = [20, 21].map(|team| holder(&net, &net.teams[team][4], &flood(&net)));
    assert!((0..10).any(|_| is_complete(&net, [&one, &other])), "no meeting was complete");
    assert!(is_complete(&net, [&other, &one]));
}

#[test]
fn a_wiped_device_catches_up() {
    let net = Network::new();
    let (witness, wiped) = (holder(&net, &net.teams[20][4], &flood(&net)), net.new_device(&net.teams[21][4]));
    give(&wiped, &net.enrollments());
    let has_caught_up = |_| {
        meet(&net, [&wiped, &witness], POOR, 3.0);
        wiped.status().unwrap().caught_up
    };
    assert!((0..100).any(has_caught_up), "it holds {} facts", wiped.status().unwrap().facts);
}

#[test]
fn a_device_completes_a_short_meeting_with_ever_new_peers() {
    let net = Network::new();
    let device = holder(&net, &net.teams[20][4], &flood(&net));
    let mut peers = (10..14).map(|team| holder(&net, &net.teams[team][4], &flood(&net)));
    assert!(peers.any(|peer| is_complete(&net, [&device, &peer])), "no meeting was complete");
}

/// The peer holds the enrollments of the thief's keys, so it takes every one of their revocations.
#[test]
fn nor_does_an_honest_unattached_revocation_wait_for_a_flood_that_is_paid_for() {
    let net = Network::new();
    let (thief, admin) = (&net.teams[0][4], &net.teams[3][0]);
    let puppets: Vec<Member> = (0..1000).map(|_| net.enroll(thief, Role::Subkey)).collect();
    let enrollments: Vec<Fact> = puppets.iter().map(Member::enrollment).collect();
    let [carrier, peer] = [20, 21].map(|team| holder(&net, &net.teams[team][4], &enrollments));
    give(&carrier, &Vec::from_iter(puppets.iter().map(|key| net.revoke(thief, key))));
    for meeting in 0..8 {
        let honest = [net.revoke(admin, &net.enroll(admin, Role::Device))];
        give(&carrier, &honest);
        meet(&net, [&carrier, &peer], POOR, 3.0);
        assert_eq!(count_held(&peer, &honest), 1, "in meeting {meeting}");
    }
}

/// The thief has also left each device enrollments that the others lack, so neither list is short.
#[test]
#[should_panic(expected = "no meeting was complete")] // Known issue: bug 145.
fn also_if_each_holds_as_many_dead_keys() {
    let net = Network::new();
    let with_both = |team: usize| {
        let dead = (0..1100).map(|_| net.enroll(&net.teams[0][4], Role::Subkey).enrollment());
        holder(&net, &net.teams[team][4], &Vec::from_iter(dead.chain(flood(&net))))
    };
    let device = with_both(20);
    assert!((10..14).any(|team| is_complete(&net, [&device, &with_both(team)])), "no meeting was complete");
}

/// A revoked admin had revoked more tablets than an offer names, and left others. Each device has one unattached
/// revocation of its own.
#[test]
fn one_unattached_revocation_beside_a_large_dead_subtree_leaves_a_short_meeting_complete() {
    let net = Network::new();
    let (fallen, admin) = (&net.teams[3][0], &net.teams[9][0]);
    let tablets: Vec<Member> = (0..15_000).map(|_| net.enroll(fallen, Role::Device)).collect();
    let revocations = tablets[..6000].iter().map(|tablet| net.revoke(fallen, tablet));
    let common = Vec::from_iter(tablets.iter().map(Member::enrollment).chain(revocations));
    let with_own = |team: usize| {
        let own = net.revoke(admin, &net.enroll(admin, Role::Device));
        net.device(&net.teams[team][4], &[&common[..], &[net.depose(3), own]].concat())
    };
    let device = with_own(20);
    assert!((10..13).all(|team| is_complete(&net, [&device, &with_own(team)])), "a meeting was not complete");
}
