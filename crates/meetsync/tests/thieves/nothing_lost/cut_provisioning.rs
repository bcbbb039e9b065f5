//! A provisioning that is cut short leaves all of the snapshot or none of it, and a finished one leaves no revocation out.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::platform::MemoryDisk;
use meetsync::{CallerError, Device, Error, Platform, Provenance, Settings, provision};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{count_held, is_revoked, settings};
use meetsync_testkit::{FaultyDisk, Network};

fn assert_no_enrollment_lacks_its_revocation(tries_again: bool) {
    let net = Network::new();
    let (stolen, snapshot) = (&net.teams[2][0], Arc::new(MemoryDisk::default()));
    net.device(&net.root, &[net.depose(2)]).snapshot(&*snapshot).unwrap();
    // A partial store takes all enrollments before any revocation.
    let settings = Settings { keep: vec!["north".parse().unwrap()], ..settings() };
    for fault in [DiskFault::Kill, DiskFault::PowerLoss] {
        for step in 0.. {
            let disk = FaultyDisk::default();
            let platform = Platform { disk: Arc::new(disk.clone()), ..net.platform() };
            let fill =
                || provision(&platform, snapshot.clone(), Provenance::Outside, &settings, &mut |_, _| {});
            disk.fail_after(step, fault);
            if fill().is_ok() {
                break;
            }
            disk.stop_failing();
            disk.recover_from(fault);
            assert!(!tries_again || matches!(fill(), Ok(_) | Err(Error::Caller(CallerError::NotEmpty))));
            let device = Device::open(platform, net.teams[0][4].identity(), settings.clone()).unwrap();
            let may_lack_it = !tries_again && count_held(&device, &[stolen.enrollment()]) == 0;
            assert!(may_lack_it || is_revoked(&device, stolen), "after step {step}");
        }
    }
}

#[test]
fn a_device_that_is_opened_on_it_has_no_enrollment_without_its_revocation() {
    assert_no_enrollment_lacks_its_revocation(false);
}

#[test]
fn a_partial_store_takes_the_revocation_of_a_key_that_the_snapshot_does_not_enroll() {
    let net = Network::new();
    let (stolen, snapshot) = (net.enroll(&net.root, Role::Device), Arc::new(MemoryDisk::default()));
    net.device(&net.root, &[net.root.revoke(&stolen)]).snapshot(&*snapshot).unwrap();
    let (platform, settings) =
        (net.platform(), Settings { keep: vec!["north".parse().unwrap()], ..settings() });
    provision(&platform, snapshot, Provenance::Outside, &settings, &mut |_, _| {}).unwrap();
    assert!(is_revoked(&Device::open(platform, net.teams[0][4].identity(), settings).unwrap(), &stolen));
}

#[test]
fn it_can_be_made_again() {
    assert_no_enrollment_lacks_its_revocation(true);
}
