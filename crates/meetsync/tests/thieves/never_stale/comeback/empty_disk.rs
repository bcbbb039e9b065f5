//! The device is new, or has lost both its store and its second copy.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Provenance, provision, provision_fresh_key};
use meetsync_testkit::network::{give, open_caught_up, settings};
use meetsync_testkit::{Network, roots};

use super::support::{assert_no_yes, meet, meet_thief};

#[test]
fn a_fresh_key_does_not_take_its_first_witnesss_word_about_itself() {
    let net = Network::new();
    let new = Device::join(net.platform(), net.teams[0][4].identity(), settings()).unwrap();
    meet_thief(&net, &new, &net.teams[1][4], &[]);
    assert_no_yes(&new, &net.teams[1][4]);
}

#[test]
fn a_wiped_device_is_not_confirmed_by_the_thief_of_its_own_admin() {
    let net = Network::new();
    let (wiped, stolen) = (net.new_device(&net.teams[0][4]), &net.teams[0][0]);
    meet_thief(&net, &wiped, stolen, &[]);
    assert_no_yes(&wiped, stolen);
    assert!(!wiped.status().unwrap().confirmed);
}

#[test]
fn nor_by_a_former_sponsor_who_promotes_it_under_the_old_consent() {
    let net = Network::new();
    let (leaver, tablet) = (&net.teams[0][0], &net.teams[0][4]);
    let successor = net.admin(&net.coordinators[0], leaver.scope.as_str());
    let wiped = net.new_device(&net.enroll_again(&successor, tablet, Role::Device));
    meet_thief(&net, &wiped, leaver, &[net.enroll_again(leaver, tablet, Role::Admin).enrollment()]);
    assert_no_yes(&wiped, leaver);
}

#[test]
fn nor_by_one_who_is_a_root() {
    let (net, [first, stolen, _]) = (Network::new(), roots());
    let wiped = net.new_device(&first.enroll("tablet", Role::Device, "north"));
    let thief = open_caught_up(net.platform(), &first, stolen.identity(), settings());
    give(&thief, &stolen.enroll("tablet", Role::Admin, "north").chain);
    meet(&net, &wiped, &thief);
    assert_no_yes(&wiped, &stolen);
}

#[test]
fn a_first_witness_does_not_clear_its_sponsor_by_showing_a_second_one() {
    let net = Network::new();
    let (wiped, stolen) = (net.new_device(&net.teams[0][4]), &net.teams[1][0]);
    let puppet = net.enroll(stolen, Role::Device);
    meet_thief(&net, &wiped, &puppet, &[]);
    meet_thief(&net, &wiped, &net.enroll_again(&net.teams[2][0], &puppet, Role::Admin), &[]);
    assert_no_yes(&wiped, stolen);
}

#[test]
fn a_thiefs_snapshot_does_not_let_it_vouch_for_itself() {
    let net = Network::new();
    let (stolen, snapshot, platform) = (&net.teams[1][4], Arc::new(MemoryDisk::default()), net.platform());
    net.device(stolen, &[]).snapshot(&*snapshot).unwrap();
    provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
    let device = Device::open(platform, net.teams[0][4].identity(), settings()).unwrap();
    meet_thief(&net, &device, stolen, &[]);
    assert_no_yes(&device, stolen);
}

#[test]
fn a_snapshot_by_the_thief_of_its_own_admin() {
    let net = Network::new();
    let (stolen, snapshot, platform) = (&net.teams[0][0], Arc::new(MemoryDisk::default()), net.platform());
    net.device(stolen, &[]).snapshot(&*snapshot).unwrap();
    provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
    let device = Device::open(platform, net.teams[0][4].identity(), settings()).unwrap();
    meet_thief(&net, &device, &net.enroll(stolen, Role::Device), &[]);
    assert_no_yes(&device, stolen);
}

/// A device of team 0 that starts from its admin's snapshot, and meets that admin.
fn from_its_admins_snapshot(net: &Network, is_fresh: bool) -> Device {
    let (snapshot, platform) = (Arc::new(MemoryDisk::default()), net.platform());
    let (admin, member) = (net.device(&net.teams[0][0], &[]), &net.teams[0][4]);
    admin.snapshot(&*snapshot).unwrap();
    match is_fresh {
        true => provision_fresh_key(&platform, snapshot, member.key(), &settings(), &mut |_, _| {}),
        false => provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| {}),
    }
    .unwrap();
    let device = Device::open(platform, member.identity(), settings()).unwrap();
    meet(net, &device, &admin);
    device
}

#[test]
fn a_snapshot_by_its_honest_admin_needs_a_fresh_key_an_independent_witness_or_the_operators() {
    let net = Network::new();
    let trusts_admin = |device: &Device| device.is_trusted(&net.teams[0][0].key()).is_ok_and(|yes| yes);
    let [fresh, met, declared] =
        [true, false, false].map(|is_fresh| from_its_admins_snapshot(&net, is_fresh));
    assert_eq!([&fresh, &met].map(trusts_admin), [true, false]);
    meet(&net, &met, &net.device(&net.teams[20][4], &[]));
    declared.declare_current().unwrap();
    assert!(trusts_admin(&met) && trusts_admin(&declared));
}

#[test]
fn control_a_fresh_key_trusts_a_witness_for_whom_another_has_vouched() {
    let net = Network::new();
    let new = Device::join(net.platform(), net.teams[0][4].identity(), settings()).unwrap();
    let teammates = &net.teams[0][1..3];
    teammates.iter().for_each(|teammate| meet(&net, &new, &net.device(teammate, &[])));
    assert!(net.teams[0].iter().all(|member| new.is_trusted(&member.key()).unwrap()));
}
