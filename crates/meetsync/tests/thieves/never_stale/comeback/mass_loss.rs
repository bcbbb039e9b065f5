//! So many devices have lost their past that all the confirmed ones lie in one branch.

use meetsync::{Device, Error, Staleness};
use meetsync_testkit::Network;

use super::support::{Restore, assert_no_yes, from_a_backup, from_an_image, meet, meet_thief};

fn is_confirmed(device: &Device) -> bool {
    device.status().unwrap().confirmed
}

fn all_meet(net: &Network, devices: &[&Device]) {
    for _ in 0..3 {
        for (place, device) in devices.iter().enumerate() {
            devices[..place].iter().for_each(|peer| _ = net.meet(device, peer, 30.0));
        }
    }
}

#[test]
fn two_whole_second_copies_bring_the_fleet_back() {
    let net = Network::new();
    let (last, theft) = (&net.teams[1][4], (&net.teams[2][0], &net.teams[2][5]));
    let [a, b] = [&net.root, &net.teams[20][4]].map(|one| from_a_backup(&net, one, theft, Restore::Wipe));
    let (tablet, emptied) = (net.device(last, &[]), net.new_device(&net.teams[1][0]));
    let devices = [&tablet, &a.0, &b.0, &emptied];
    all_meet(&net, &devices);
    for device in devices {
        assert!(is_confirmed(device) && device.is_trusted(&last.key()).unwrap());
        assert!(!device.is_trusted(&theft.1.key()).unwrap());
    }
}

#[test]
fn one_whole_second_copy_is_no_independent_witness() {
    let net = Network::new();
    let (stolen, theft) = (&net.teams[1][4], (&net.teams[2][0], &net.teams[2][5]));
    let (wiped, _folder) = from_a_backup(&net, &net.root, theft, Restore::Wipe);
    for how in [Restore::NewFiles, Restore::StoreOnly, Restore::WipeAndDamage] {
        let (other, _folder) = from_a_backup(&net, &net.teams[20][4], (&net.teams[1][0], stolen), how);
        all_meet(&net, &[&net.device(stolen, &[]), &wiped, &other]);
        [&wiped, &other].into_iter().for_each(|device| assert_no_yes(device, stolen));
    }
}

#[test]
fn nor_is_one_from_within_the_doubted_branch() {
    let net = Network::new();
    let (stolen, theft) = (&net.coordinators[0], (&net.teams[20][0], &net.teams[20][5]));
    let [outside, inside] =
        [&net.root, &net.teams[0][4]].map(|one| from_a_backup(&net, one, theft, Restore::Wipe));
    all_meet(&net, &[&net.device(&net.teams[0][3], &[]), &outside.0, &inside.0]);
    assert_no_yes(&outside.0, stolen);
}

#[test]
fn the_last_confirmed_tablet_answers_again_once_it_has_caught_another_up() {
    let net = Network::new();
    let (tablet, wiped) = (net.device(&net.teams[1][4], &[]), net.new_device(&net.root));
    meet(&net, &tablet, &wiped);
    assert!(matches!(tablet.is_trusted(&net.root.key()), Err(Error::Stale(Staleness::JustStarted))));
    meet(&net, &tablet, &wiped);
    let status = tablet.status().unwrap();
    assert!(status.stale.is_none() && status.partly_stale.is_none(), "{status:?}");
    assert!(wiped.is_trusted(&net.teams[20][4].key()).unwrap() && !is_confirmed(&wiped));
}

#[test]
fn a_device_in_doubt_is_no_witness_for_anyone_else() {
    let net = Network::new();
    let wiped = net.new_device(&net.root);
    meet_thief(&net, &wiped, &net.teams[1][0], &[]);
    for member in [&net.teams[1][4], &net.teams[20][4]] {
        let device = net.device(member, &[]);
        meet(&net, &device, &wiped);
        assert_eq!(device.status().unwrap().stale, Some(Staleness::JustStarted));
    }
}

#[test]
fn nor_for_a_tablet_that_may_be_an_old_image() {
    let net = Network::new();
    let stolen = &net.teams[2][5];
    let restored = from_an_image(&net, &net.teams[1][4], &net.revoke(&net.teams[2][0], stolen));
    all_meet(&net, &[&restored, &net.new_device(&net.root)]);
    assert_no_yes(&restored, stolen);
}

/// The twin of `limits::a_fleet_that_has_one_confirmed_tablet_left_recovers_by_meeting`: the same devices send the
/// same messages, but the tablet was revoked before the wipes.
#[test]
fn devices_that_remember_nothing_do_not_confirm_each_other_on_one_thiefs_word() {
    let net = Network::new();
    let (stolen, thief) = (&net.teams[1][4], net.device(&net.teams[1][4], &[]));
    let wiped = [&net.root, &net.teams[1][0], &net.teams[0][4]].map(|member| net.new_device(member));
    all_meet(&net, &[&thief, &wiped[0], &wiped[1], &wiped[2]]);
    wiped.iter().for_each(|device| assert_no_yes(device, stolen));
}
