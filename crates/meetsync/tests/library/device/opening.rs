//! Opening and founding: a mistake spoils no folder, and skips no catching up.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{CallerError, Device, Error, Identity, Platform};
use meetsync_testkit::roots;

use crate::support::{Phone, settings, tamper};

#[test]
fn a_bad_charter_leaves_the_folder_as_it_was() {
    let [root, ..] = roots();
    let forged = Fact::decode(&tamper::forged(&root.charter)).unwrap();
    for charter in [forged, root.roster("n", 1, &[])] {
        let disk = Arc::new(MemoryDisk::default());
        let identity = Identity { charter, ..root.identity() };
        let opened = Device::open(Platform::on(disk.clone()), identity, settings());
        assert!(matches!(opened, Err(Error::Caller(CallerError::BadCharter))));
        assert!(disk.list().unwrap().is_empty());
        Phone::on(disk, &root, settings());
    }
}

#[test]
fn only_a_root_can_found() {
    let [root, ..] = roots();
    let admin = root.enroll("admin", Role::Admin, "");
    let disk = Arc::new(MemoryDisk::default());
    let founded = Device::found(Platform::on(disk.clone()), admin.identity(), settings());
    assert!(matches!(founded, Err(Error::Caller(CallerError::NotEntitled))));
    assert!(!Phone::on(disk, &admin, settings()).status().unwrap().caught_up);
}

#[test]
fn founding_does_not_finish_a_roots_catching_up() {
    let [root, ..] = roots();
    let phone = Phone::of(&root).holding(&[root.roster("n", 1, &[])]);
    let disk = phone.disk.clone();
    drop(phone);
    let founded = Device::found(Platform::on(disk.clone()), root.identity(), settings());
    assert!(matches!(founded, Err(Error::Caller(CallerError::NotEmpty))));
    assert!(!Phone::on(disk, &root, settings()).status().unwrap().caught_up);
}
