//! A device that has lost its store and its second copy, and one that was wiped on a full disk.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome, Settings};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::is_revoked;
use meetsync_testkit::{Member, Network};

use super::support::{Disks, assert_no_yes, device, dock, tidy};

/// The coordinator of `r0` has left and been revoked. A tablet that it had enrolled is now under its successor.
/// Returns that tablet, wiped, once the leaver's thief has called it with the facts that `forge` gives.
fn wiped_and_called(net: &Network, forge: impl Fn(&Member) -> Vec<Fact>) -> Device {
    let (leaver, successor) = (&net.coordinators[0], net.admin(&net.root, "r0"));
    let before = net.enroll(leaver, Role::Device);
    let wiped = net.new_device(&net.enroll_again(&successor, &before, Role::Device));
    dock(&device(net, leaver, &forge(&before)), &wiped);
    wiped
}

#[test]
fn control_a_former_sponsor_that_signs_nothing_does_not_confirm_a_wiped_device() {
    let net = Network::new();
    assert_no_yes(&wiped_and_called(&net, |_| Vec::new()), &net.coordinators[0]);
}

#[test]
fn a_revoked_former_sponsor_does_not_confirm_a_wiped_device_by_promoting_it() {
    let net = Network::new();
    let leaver = &net.coordinators[0];
    let promote =
        |tablet: &Member| vec![leaver.amend_on(7, tablet, |terms| terms.role = Role::Admin).enrollment()];
    assert_no_yes(&wiped_and_called(&net, promote), leaver);
}

#[test]
fn nor_does_that_device_then_vouch_for_the_thief_to_a_newcomer() {
    let net = Network::new();
    let leaver = &net.coordinators[0];
    let promote =
        |tablet: &Member| vec![leaver.amend_on(7, tablet, |terms| terms.role = Role::Admin).enrollment()];
    let wiped = wiped_and_called(&net, promote);
    let newcomer = Device::join(net.platform(), net.teams[20][4].identity(), Settings::default()).unwrap();
    dock(&newcomer, &wiped);
    assert_no_yes(&newcomer, leaver);
}

/// It takes no handover and no forgery: a key on the device's own chain confirms it, and so itself.
#[test]
fn a_revoked_sponsor_does_not_confirm_itself_to_a_wiped_device() {
    let net = Network::new();
    let (thief, wiped) = (&net.teams[0][0], net.new_device(&net.teams[0][4]));
    dock(&device(&net, thief, &[]), &wiped);
    assert_no_yes(&wiped, thief);
}

/// A tablet of team 2 starts with an empty store and `free` bytes of room, and is then given plenty. A carrier of
/// `revocation` refuses it, and sends that.
fn refused_after_a_wipe(net: &Network, disks: &Disks, free: u64, revocation: Fact) -> Device {
    disks.store.leave_free(free);
    let wiped = disks.start(net, &net.teams[2][3]);
    disks.store.make_room();
    tidy(&wiped);
    let [report, _] = meet(&wiped, &device(net, &net.teams[20][4], &[revocation]));
    assert_eq!(report.outcome, Outcome::Refused);
    wiped
}

const ROOMY: u64 = 1 << 30;
/// Half of the reserve.
const TIGHT: u64 = 8 << 20;

#[test]
fn control_a_device_that_was_wiped_on_a_roomy_disk_takes_the_revocation_that_shuts_it_out() {
    let net = Network::new();
    let [admin, _, _, own, ..] = &net.teams[2][..] else { unreachable!() };
    assert!(is_revoked(&refused_after_a_wipe(&net, &Disks::default(), ROOMY, net.revoke(admin, own)), own));
    assert!(is_revoked(&refused_after_a_wipe(&net, &Disks::default(), ROOMY, net.depose(2)), admin));
}

#[test]
fn a_device_that_was_wiped_on_a_full_disk_takes_its_own_revocation() {
    let net = Network::new();
    let [admin, _, _, own, ..] = &net.teams[2][..] else { unreachable!() };
    assert!(is_revoked(&refused_after_a_wipe(&net, &Disks::default(), TIGHT, net.revoke(admin, own)), own));
}

/// The promise says that it answers nothing until it restarts.
#[test]
fn nor_does_it_go_on_to_say_yes_for_its_stolen_admin_whose_revocation_it_was_sent() {
    let (net, disks) = (Network::new(), Disks::default());
    let thief = &net.teams[2][0];
    let wiped = refused_after_a_wipe(&net, &disks, TIGHT, net.depose(2));
    dock(&wiped, &device(&net, &net.teams[22][4], &[]));
    assert_no_yes(&wiped, thief);
}
