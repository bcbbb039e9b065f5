//! Wrong answers that are left. `journal/bugs/bug-17-coming-back.md` says which of them are forced.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Provenance, provision};
use meetsync_testkit::Network;
use meetsync_testkit::network::settings;

use super::support::{Restore, assert_no_yes, from_a_backup, from_an_image, meet, meet_thief};

#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn two_devices_from_images() {
    let net = Network::new();
    let (sponsor, stolen) = (&net.teams[2][0], &net.teams[2][5]);
    let [a, b] = [0, 1].map(|team| from_an_image(&net, &net.teams[team][4], &net.revoke(sponsor, stolen)));
    meet(&net, &a, &b);
    assert_no_yes(&a, stolen);
}

#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn a_device_from_an_image_and_the_thief_of_its_own_admin() {
    let net = Network::new();
    let restored = from_an_image(&net, &net.teams[0][4], &net.depose(0));
    meet_thief(&net, &restored, &net.teams[0][0], &[]);
    assert_no_yes(&restored, &net.teams[0][0]);
}

#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn a_restored_folder_and_an_honest_witness_that_has_not_heard() {
    let net = Network::new();
    let theft = (&net.teams[2][0], &net.teams[2][5]);
    let (restored, _folder) = from_a_backup(&net, &net.teams[0][4], theft, Restore::NewFiles);
    meet(&net, &restored, &net.device(&net.teams[1][4], &[]));
    assert_no_yes(&restored, theft.1);
}

/// A device that was promoted keeps its retired key, so one theft can be of two.
#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn two_stolen_keys() {
    let net = Network::new();
    let (retired, promoted) = (&net.teams[1][4], net.admin(&net.coordinators[1], "r1/t1"));
    let restored = from_an_image(&net, &net.teams[1][3], &net.revoke(&net.coordinators[1], &promoted));
    meet_thief(&net, &restored, retired, &promoted.chain);
    assert_no_yes(&restored, &promoted);
}

#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn two_devices_from_an_old_snapshot() {
    let net = Network::new();
    let snapshot = Arc::new(MemoryDisk::default());
    net.device(&net.root, &[]).snapshot(&*snapshot).unwrap();
    let [a, b] = [0, 1].map(|team| {
        let platform = net.platform();
        provision(&platform, snapshot.clone(), Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
        Device::open(platform, net.teams[team][4].identity(), settings()).unwrap()
    });
    meet(&net, &a, &b);
    assert_no_yes(&a, &net.teams[2][5]);
}

/// As below, but the witness has ended the wait for an independent witness.
#[test]
fn a_thief_that_brings_its_own_enrollment_after_the_devices_own_admin() {
    let net = Network::new();
    let stolen = net.enroll(&net.teams[2][0], Role::Device);
    let revocation = net.revoke(&net.teams[2][0], &stolen);
    let restored = from_an_image(&net, &net.teams[0][4], &revocation);
    meet(&net, &restored, &net.device(&net.teams[0][0], &[revocation]));
    meet_thief(&net, &restored, &stolen, &[]);
    assert_no_yes(&restored, &stolen);
}

/// The honest witness holds the revocation, but no live enrollment of the key.
#[test]
fn a_thief_that_brings_its_own_enrollment_after_an_honest_witness() {
    let net = Network::new();
    let stolen = net.enroll(&net.teams[2][0], Role::Device);
    let revocation = net.revoke(&net.teams[2][0], &stolen);
    let restored = from_an_image(&net, &net.teams[0][4], &revocation);
    meet(&net, &restored, &net.device(&net.teams[1][4], &[revocation]));
    meet_thief(&net, &restored, &stolen, &[]);
    assert_no_yes(&restored, &stolen);
}

/// This one is a refusal, and is forced: `mass_loss.rs` has its twin. `declare-current` or a snapshot, on any one of
/// them, ends it.
#[test]
#[should_panic(expected = "it is no witness, though all have met")] // Known issue: bug 17.
fn a_fleet_that_has_one_confirmed_tablet_left_recovers_by_meeting() {
    let net = Network::new();
    let tablet = net.device(&net.teams[1][4], &[]);
    let wiped = [&net.root, &net.teams[1][0], &net.teams[0][4]].map(|member| net.new_device(member));
    for _ in 0..3 {
        for (place, device) in wiped.iter().enumerate() {
            for peer in wiped[..place].iter().chain([&tablet]) {
                net.meet(device, peer, 30.0);
            }
        }
    }
    for device in &wiped {
        assert!(device.status().unwrap().confirmed, "it is no witness, though all have met");
    }
}
