//! A revocation that a device has acknowledged must outlast one flipped bit, a wipe and an old copy of the store.
//! No fault here touches the second copy.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Intake};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::{give, maintain};
use meetsync_testkit::{Member, Network};

use crate::support::{Disks, assert_no_yes, device, dock, says_yes, tidy};

#[derive(Clone, Copy, Debug)]
enum Fault {
    BitInRevocation,
    BitInEnrollment,
    Wipe,
    OldStore,
}

/// A team's admin revokes a key of `role` below it, and then has `fault`. It meets its coordinator and a device of
/// another region, who are honest and have not heard. Returns whether it says yes for that key again.
fn is_trusted_again(role: Role, fault: Fault) -> bool {
    let (net, disks) = (Network::new(), Disks::default());
    let owner = &net.teams[0][0];
    let stolen = net.enroll(owner, role);
    let history = [stolen.enrollment()];
    let own = disks.set_up(&net, owner, &history);
    let backup = disks.store.image();
    let revocation = own.revoke(&own.plan_revocation(stolen.key()).unwrap(), Vec::new()).unwrap();
    give(&own, &net.filler(20));
    drop(own);

    match fault {
        Fault::BitInRevocation => disks.flip_a_bit_in(revocation.signature()),
        Fault::BitInEnrollment => disks.flip_a_bit_in(stolen.terms().unwrap().consent),
        Fault::Wipe => disks.store.restore(Default::default()),
        Fault::OldStore => disks.store.restore(backup),
    }
    let own = after_the_fault(&net, &disks, owner, &history);
    says_yes(&own, &stolen)
}

fn after_the_fault(net: &Network, disks: &Disks, owner: &Member, history: &[Fact]) -> Device {
    let own = disks.start(net, owner);
    own.audit(&mut |_, _| {}).ok();
    tidy(&own);
    for peer in [&net.coordinators[0], &net.teams[22][4]] {
        dock(&device(net, peer, history), &own);
    }
    assert!(says_yes(&own, &net.teams[5][3]), "it answers again");
    own
}

#[test]
fn control_a_devices_revocation_outlasts_each_fault() {
    for fault in [Fault::BitInRevocation, Fault::BitInEnrollment, Fault::Wipe, Fault::OldStore] {
        assert!(!is_trusted_again(Role::Device, fault), "{fault:?}");
    }
}

#[test]
fn a_subkeys_revocation_outlasts_a_flipped_bit_in_it() {
    assert!(!is_trusted_again(Role::Subkey, Fault::BitInRevocation));
}

#[test]
fn a_subkeys_revocation_outlasts_a_wipe() {
    assert!(!is_trusted_again(Role::Subkey, Fault::Wipe));
}

#[test]
fn a_subkeys_revocation_outlasts_an_old_copy_of_the_store() {
    assert!(!is_trusted_again(Role::Subkey, Fault::OldStore));
}

/// Format 13 stored a revocation that this device did not sign packed, against the subkey's enrollment.
#[test]
fn a_subkeys_revocation_outlasts_a_flipped_bit_in_its_enrollment() {
    let (net, disks) = (Network::new(), Disks::default());
    let (owner, phone) = (&net.teams[0][0], &net.teams[0][4]);
    let stolen = net.enroll(phone, Role::Subkey);
    let own = disks.set_up(&net, owner, &[stolen.enrollment()]);
    give(&own, &[net.revoke(phone, &stolen)]);
    give(&own, &net.filler(20));
    drop(own);
    disks.flip_a_bit_in(stolen.terms().unwrap().consent);
    assert_no_yes(&after_the_fault(&net, &disks, owner, &[stolen.enrollment()]), &stolen);
}

/// It came as a QR code, ahead of the device's enrollment.
#[test]
fn the_revocation_of_a_device_that_is_not_known_yet_outlasts_a_wipe() {
    let (net, disks) = (Network::new(), Disks::default());
    let (owner, stolen) = (&net.teams[0][0], net.enroll(&net.teams[1][0], Role::Device));
    let own = disks.set_up(&net, owner, &[]);
    assert_eq!(own.add_facts(&[net.revoke(&net.teams[1][0], &stolen)]).unwrap(), [Intake::Stored]);
    maintain(&own);
    drop(own);
    disks.store.restore(Default::default());
    assert_no_yes(&after_the_fault(&net, &disks, owner, &[stolen.enrollment()]), &stolen);
}

/// The program keeps both copies on one file system.
#[test]
fn a_devices_revocation_that_was_acknowledged_on_a_full_disk_outlasts_a_flipped_bit() {
    let (net, disks) = (Network::new(), Disks::default());
    let (owner, stolen) = (&net.teams[0][0], &net.teams[1][4]);
    let (own, revocation) = (disks.set_up(&net, owner, &[]), net.revoke(&net.teams[1][0], stolen));
    [&disks.store, &disks.copy].into_iter().for_each(|disk| disk.leave_free(0));
    assert_eq!(own.add_facts(std::slice::from_ref(&revocation)).unwrap(), [Intake::Stored]);
    drop(own);
    disks.flip_a_bit_in_wal_in(revocation.signature());
    [&disks.store, &disks.copy].into_iter().for_each(|disk| disk.make_room());
    assert_no_yes(&after_the_fault(&net, &disks, owner, &[]), stolen);
}
