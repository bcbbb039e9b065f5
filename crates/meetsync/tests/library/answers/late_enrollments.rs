//! What an admin's tools say of a revocation does not depend on whether it came before its key's enrollment.
//! It does come first on each device that starts from a whole bundle, and after a wipe.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, Key};
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Platform, Standing};
use meetsync_admin::{DeviceExt, UrgentChoice};
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain, settings};

/// The urgent export, the list of revocations, and whether a radio would send anything.
fn told_by(device: &Device) -> (Vec<Key>, Vec<Key>, bool) {
    let urgent = device.export_urgent(&UrgentChoice::default()).unwrap();
    assert_eq!(urgent.left_out, 0);
    let inspector = device.inspect().unwrap();
    let listed =
        inspector.revocations().unwrap().filter_map(|fact| fact.unwrap().revoked_key()).collect_vec();
    let mut radio = device.broadcast(233).unwrap();
    (urgent.revoked, listed, (0..100).any(|_| radio.next_turn().unwrap().is_some()))
}

/// The parts that `meetsync export` writes: the urgent revocations, and then everything.
fn whole_bundle(source: &Device) -> Vec<Vec<Fact>> {
    let (mut parts, mut next) =
        (vec![source.export_urgent(&UrgentChoice::default()).unwrap().facts], Some(0));
    while let Some(after) = next {
        let part = source.export(after).unwrap();
        parts.push(part.facts);
        next = part.next;
    }
    parts
}

#[test]
#[should_panic(expected = "left: ([], [], false)")] // Known issue: bug 23.
fn a_device_that_started_from_a_bundle_passes_on_the_revocations_in_it() {
    let net = Network::new();
    let stolen = &net.teams[0][4];
    let source = net.device(&net.root, &[net.revoke(&net.teams[0][0], stolen)]);
    let expected = (vec![stolen.key()], vec![stolen.key()], true);
    assert_eq!(told_by(&source), expected, "the control");

    let device = net.new_device(&net.teams[20][0]);
    whole_bundle(&source).iter().for_each(|part| give(&device, part));
    assert_eq!(device.inspect().unwrap().standing(&stolen.key()).unwrap(), Standing::Revoked);
    assert_eq!(told_by(&device), expected);
}

#[test]
#[should_panic(expected = "left: ([], [], false)")] // Known issue: bug 23.
fn a_wiped_device_passes_on_the_revocations_that_its_second_copy_brought_back() {
    let net = Network::new();
    let (admin, stolen) = (&net.teams[0][0], &net.teams[0][4]);
    let second_disk = Arc::new(MemoryDisk::default());
    let start = || {
        let platform = Platform { second_disk: Some(second_disk.clone()), ..net.platform() };
        let device = Device::open(platform, admin.identity(), settings()).unwrap();
        meet(&device, &net.device(&net.root, &[]));
        maintain(&device);
        device
    };
    let device = start();
    device.revoke(&device.plan_revocation(stolen.key()).unwrap(), Vec::new()).unwrap();
    maintain(&device);
    let expected = (vec![stolen.key()], vec![stolen.key()], true);
    assert_eq!(told_by(&device), expected, "the control");

    drop(device);
    let wiped = start();
    assert_eq!(wiped.inspect().unwrap().standing(&stolen.key()).unwrap(), Standing::Revoked);
    assert_eq!(told_by(&wiped), expected);
}
