//! An unattached revocation that comes to a full disk goes to the write-ahead log, like any other revocation.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Platform};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Network};

use super::{complete, device};

/// A device that holds `history`, and then has a full disk while it meets a holder of `unattached`.
fn after_meeting_when_full(
    net: &Network,
    history: &[Fact],
    unattached: &[Fact],
) -> (Device, Platform, Arc<FaultyDisk>) {
    let (disk, second) = (Arc::<FaultyDisk>::default(), Arc::<FaultyDisk>::default());
    let platform = Platform { disk: disk.clone(), second_disk: Some(second), ..net.platform() };
    let peer = open_caught_up(platform.clone(), &net.root, net.teams[21][4].identity(), settings());
    give(&peer, &[&net.enrollments(), history].concat());
    maintain(&peer);
    disk.fill_up();
    meet(&device(net, &net.teams[20][4], &[history, unattached].concat()), &peer);
    assert_eq!(count_held(&peer, unattached), unattached.len());
    (peer, platform, disk)
}

#[test]
fn no_yes_follows_once_there_is_room_and_its_key_is_enrolled() {
    for (is_known, restarts) in itertools::iproduct!([false, true], [false, true]) {
        let net = Network::new();
        let admin = &net.teams[0][0];
        let stolen = net.enroll(admin, Role::Device);
        let history = if is_known { vec![stolen.enrollment(), net.depose(0)] } else { Vec::new() };
        let (mut peer, platform, disk) =
            after_meeting_when_full(&net, &history, &[net.revoke(admin, &stolen)]);
        if restarts {
            drop(peer);
            peer = Device::open(platform, net.teams[21][4].identity(), settings()).unwrap();
        }
        disk.make_room();
        let again = net.enroll_again(&net.teams[1][0], &stolen, Role::Device);
        meet(&device(&net, &net.teams[19][4], &again.chain), &peer);
        assert!(!peer.is_trusted(&stolen.key()).is_ok_and(|yes| yes), "a yes for a revoked key");
        maintain(&peer);
        assert!(is_revoked(&peer, &stolen));
    }
}

#[test]
fn a_hundred_are_taken() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let unattached: Vec<Fact> =
        (0..100).map(|_| net.revoke(admin, &net.enroll(admin, Role::Device))).collect();
    let (peer, _, disk) = after_meeting_when_full(&net, &[], &unattached);
    disk.make_room();
    maintain(&peer);
    assert_eq!(count_held(&peer, &unattached), unattached.len());
}

#[test]
fn a_thiefs_unattached_revocations_on_a_full_disk_stop_no_answer_about_another_team() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let (peer, ..) = after_meeting_when_full(&net, &[], &[]);
    for round in 0..40 {
        let keys = (0..128).map(|_| net.enroll(thief, Role::Subkey));
        let junk: Vec<Fact> =
            keys.map(|key| net.revoke(if round % 2 == 0 { thief } else { &key }, &key)).collect();
        meet(&device(&net, thief, &junk), &peer);
    }
    complete(&device(&net, &net.teams[19][4], &[]), &peer);
    assert!(peer.is_trusted(&net.teams[1][4].key()).unwrap());
}
