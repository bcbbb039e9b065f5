//! A store of format 15 that the released program wrote opens whole, whatever happens during its migration.
//!
//! `released-15/make.py` says what it holds.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use meetsync::fact::Key;
use meetsync::platform::Disk;
use meetsync::{Credentials, Device, Error, Identity, Platform, STORE_FORMAT, Standing};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::{DiskFault, Image};
use meetsync_testkit::network::settings;
use meetsync_testkit::{FaultyDisk, roots};

use super::path_of;
use super::stores::image_in;

/// The store's disk, and the second.
struct Released([FaultyDisk; 2]);

fn images() -> [Image; 2] {
    ["store", "second"].map(|folder| image_in(&format!("released-15/{folder}")))
}

fn keys(kind: &str) -> Vec<Key> {
    let all: BTreeMap<String, Vec<Key>> =
        serde_json::from_slice(&std::fs::read(path_of("released-15/keys.json")).unwrap()).unwrap();
    all[kind].clone()
}

#[track_caller]
fn assert_all_are_revoked(device: &Device) {
    let trust = device.trust().unwrap();
    assert!([keys("members"), keys("subkeys")].concat().iter().all(|key| trust.is_revoked(key).unwrap()));
}

impl Released {
    fn of(images: &[Image; 2]) -> Self {
        Self(images.clone().map(FaultyDisk::holding))
    }

    fn try_start(&self) -> Result<Device, Error> {
        let [disk, second] = self.0.clone().map(|disk| Arc::new(disk) as Arc<dyn Disk>);
        let credentials = std::fs::read(path_of("released-15/credentials")).unwrap();
        let charter = Credentials::decode(&credentials).unwrap().charter;
        let identity = Identity { charter, members_secret: None, ..roots()[0].identity() };
        let device =
            Device::open(Platform { second_disk: Some(second), ..Platform::on(disk) }, identity, settings())?;
        while device.needs_maintenance() && device.maintain().is_ok() {}
        Ok(device)
    }

    fn start(&self) -> Device {
        self.try_start().unwrap()
    }

    fn copy_name(&self) -> String {
        self.0[1]
            .list()
            .unwrap()
            .into_iter()
            .find(|name| name.starts_with("revocations-") && !name.contains('.'))
            .unwrap()
    }

    fn wiped(&self) -> Device {
        self.0[0].restore(Image::new());
        self.start()
    }

    /// It is whole, and after each of two wipes it still tells its revoked members from its revoked subkeys.
    #[track_caller]
    fn assert_migrated(&self) {
        let device = self.start();
        assert_all_are_revoked(&device);
        assert_eq!(device.trust().unwrap().standing(&keys("trusted")[0]).unwrap(), Standing::Trusted);
        assert!(device.audit(&mut |_, _| {}).unwrap().is_sound());
        assert_eq!(self.0[0].image()["manifest"][0], STORE_FORMAT as u8);
        drop(device);
        for _ in 0..2 {
            let wiped = self.wiped();
            assert_all_are_revoked(&wiped);
            let trust = wiped.trust().unwrap();
            for (kind, is_member) in [("members", true), ("subkeys", false)] {
                assert!(
                    keys(kind).iter().all(|key| trust.view().is_revoked_member(key).unwrap() == is_member),
                    "{kind}"
                );
            }
        }
    }
}

#[test]
fn it_opens_whole_and_its_second_copy_gets_tags() {
    assert_eq!(images()[0]["manifest"][0], 15);
    Released::of(&images()).assert_migrated();
}

#[test]
fn its_second_copy_restores_a_store_that_was_wiped_before_the_upgrade() {
    assert_all_are_revoked(&Released::of(&images()).wiped());
}

#[test]
fn a_kill_a_power_loss_or_an_error_at_any_step_on_either_disk_loses_nothing() {
    let images = images();
    for (disk, fault) in itertools::iproduct!(0..2, [DiskFault::Kill, DiskFault::PowerLoss, DiskFault::Error])
    {
        for step in 0.. {
            let old = Released::of(&images);
            old.0[disk].fail_after(step, fault);
            drop(old.try_start());
            let has_struck = old.0[disk].halted().is_some() || old.0[disk].has_failed();
            for disk in &old.0 {
                disk.stop_failing();
                disk.recover_from(fault);
            }
            assert_all_are_revoked(&Released::of(&old.0.each_ref().map(FaultyDisk::image)).wiped());
            old.assert_migrated();
            if !has_struck {
                assert!(step > 3);
                break;
            }
        }
    }
}

#[test]
fn nor_does_a_disk_that_fills_up_at_any_write() {
    let images = images();
    for writes in 0.. {
        let old = Released::of(&images);
        old.0.iter().for_each(|disk| disk.fail_writes_after(writes, ErrorKind::StorageFull));
        drop(old.try_start());
        let has_struck = old.0.iter().any(FaultyDisk::has_failed);
        old.0.iter().for_each(FaultyDisk::stop_failing);
        old.assert_migrated();
        if !has_struck {
            break;
        }
    }
}

#[test]
fn with_no_room_at_all_it_opens_and_keeps_a_new_revocation() {
    let images = [super::stores::frozen(15), image_in("second-copy-15")];
    let (old, root) = (Released::of(&images), &roots()[0]);
    let open = || {
        let [disk, second] = old.0.clone().map(|disk| Arc::new(disk) as Arc<dyn Disk>);
        let platform = Platform { second_disk: Some(second), ..Platform::on(disk) };
        Device::open(platform, root.identity(), settings()).unwrap()
    };
    old.0.iter().for_each(|disk| disk.leave_free(0));
    let admin = root.enroll("admin", meetsync::fact::Role::Admin, "n");
    open().add_facts(&[root.revoke(&admin)]).unwrap();
    assert_eq!(old.0[0].image()["manifest"][0], 15);
    old.0.iter().for_each(|disk| disk.recover_from(DiskFault::PowerLoss));
    assert!(open().trust().unwrap().is_revoked(&admin.key()).unwrap());
    old.0.iter().for_each(FaultyDisk::make_room);
    assert!(open().trust().unwrap().is_revoked(&admin.key()).unwrap());
    assert_eq!(old.0[0].image()["manifest"][0], STORE_FORMAT as u8);
}

#[test]
fn a_flipped_bit_in_a_tag_costs_no_revocation() {
    let old = Released::of(&images());
    drop(old.start());
    let (name, second) = (old.copy_name(), old.0[1].image());
    let is_tag = |bytes: &[u8]| bytes[0] == !bytes[1] && bytes[2..] == *b"16";
    let tag = second[&name].windows(4).position(is_tag).unwrap();
    for bit in 0..32 {
        let harmed = Released::of(&[Image::new(), second.clone()]);
        harmed.0[1].corrupt(&name, |bytes| bytes[tag + bit / 8] ^= 1 << (bit % 8));
        assert_all_are_revoked(&harmed.start());
    }
}
