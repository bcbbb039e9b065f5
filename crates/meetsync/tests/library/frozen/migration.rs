//! What waited outside a store of format 14 outlasts its migration, whatever happens meanwhile.
//!
//! Release 0.1.0 wrote the folders in `waiting-14`, by the program that lies there. Each has a list of `keys`.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Key, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Error, Outcome, Platform, STORE_FORMAT};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::{DiskFault, Image};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{FaultyDisk, Network};

use super::path_of;
use super::stores::image_in;
use crate::support::tamper;

/// Those that have every revocation whole. The first has a shelf, an unpaid list and a spare.
const WHOLE: [&str; 2] = ["full", "damaged"];

#[derive(Clone)]
struct Old<'a> {
    net: &'a Network,
    /// The store's, and the second.
    disks: [FaultyDisk; 2],
    keys: Vec<Key>,
}

impl<'a> Old<'a> {
    fn of(net: &'a Network, story: &str) -> Self {
        let image = |folder| image_in(&format!("waiting-14/{story}/{folder}"));
        let keys = std::fs::read_to_string(path_of(&format!("waiting-14/{story}/keys"))).unwrap();
        let keys = keys.lines().map(|key| key.parse().unwrap()).collect();
        Self { net, disks: ["store", "second"].map(image).map(FaultyDisk::holding), keys }
    }

    fn with(&self, images: [Image; 2]) -> Self {
        Self { disks: images.map(FaultyDisk::holding), ..self.clone() }
    }

    fn images(&self) -> [Image; 2] {
        self.disks.each_ref().map(FaultyDisk::image)
    }

    fn open(&self) -> Result<Device, Error> {
        let [disk, second] = self.disks.clone().map(|disk| Arc::new(disk) as Arc<dyn Disk>);
        let platform = Platform { disk, second_disk: Some(second), ..self.net.platform() };
        let mut settings = settings();
        // Each crash state is a copy of all the files.
        (settings.caps.wal_bytes, settings.caps.name_bytes) = (32 << 10, 16 << 10);
        Device::open(platform, self.net.teams[21][4].identity(), settings)
    }

    fn try_start(&self) -> Result<Device, Error> {
        self.open().inspect(|device| self.wait(device))
    }

    fn start(&self) -> Device {
        self.try_start().unwrap()
    }

    fn wait(&self, device: &Device) {
        self.net.clock.advance(Duration::from_secs(10));
        while device.needs_maintenance() && device.maintain().is_ok() {}
    }

    fn old_files(&self) -> Vec<String> {
        let names = self.disks.iter().flat_map(|disk| disk.list().unwrap());
        names.filter(|name| ["spare-", "shelf", "unpaid"].iter().any(|old| name.starts_with(old))).collect()
    }

    fn spares(&self) -> [String; 2] {
        let spares = self.old_files().into_iter().filter(|name| name.starts_with("spare-"));
        Vec::from_iter(spares).try_into().unwrap()
    }

    fn count_revoked(&self, device: &Device) -> usize {
        self.keys.iter().filter(|key| device.trust().unwrap().is_revoked(key).unwrap()).count()
    }

    #[track_caller]
    fn assert_migrated(&self) {
        assert_eq!(self.count_revoked(&self.start()), self.keys.len());
        assert_eq!((self.old_files(), self.disks[0].image()["manifest"][0]), (vec![], STORE_FORMAT as u8));
    }

    /// After a meeting with a witness that has heard of no revocation.
    fn yeses(&self, device: &Device, keys: &[Key]) -> usize {
        meet(device, &self.net.device(&self.net.root, &[]));
        keys.iter().filter(|key| matches!(device.is_trusted(key), Ok(true))).count()
    }

    fn revocations_in(&self, teams: std::ops::Range<usize>) -> Vec<Fact> {
        let teams = self.net.teams[teams].iter();
        teams.flat_map(|team| team[1..].iter().map(|lost| self.net.revoke(&team[0], lost))).collect()
    }

    fn bystander(&self) -> [Key; 1] {
        [self.net.teams[13][2].key()]
    }
}

#[test]
fn all_that_waited_whole_is_in_force_and_outlasts_a_wipe() {
    let net = Network::new();
    assert_eq!(Old::of(&net, "full").old_files().len(), 5, "a shelf, two unpaid lists and two spares");
    for story in WHOLE {
        let old = Old::of(&net, story);
        old.assert_migrated();
        assert!(old.start().audit(&mut |_, _| {}).unwrap().is_sound());
        old.disks[0].restore(Image::new());
        assert_eq!(old.count_revoked(&old.start()), old.keys.len(), "{story}");
    }
}

#[test]
fn what_was_shelved_is_not_offered_now() {
    let net = Network::new();
    let (old, peer) = (Old::of(&net, "full"), net.device(&net.root, &[]));
    let device = old.start();
    meet(&device, &peer);
    assert!(device.status().unwrap().confirmed);
    // The puppets that had room, all that was in the spare, and what a full subtree had left unpaid.
    assert_eq!(old.count_revoked(&peer), 59 + 10 + 30);
}

#[test]
fn a_bare_key_gets_no_yes_and_no_meeting_until_its_revocation_comes() {
    let net = Network::new();
    let old = Old::of(&net, "bare");
    drop(old.start());
    let device = old.start();
    assert_eq!((old.old_files().len(), old.count_revoked(&device)), (0, 2));
    assert_eq!((old.yeses(&device, &old.keys), old.yeses(&device, &old.bystander())), (0, 1));
    assert!(
        net.teams[6][1..]
            .iter()
            .all(|thief| meet(&net.device(thief, &[]), &device)[1].outcome == Outcome::Refused)
    );
    give(&device, &old.revocations_in(5..7));
    old.wait(&device);
    assert!(device.read().unwrap().unvouched_subtrees().unwrap().is_empty());
}

#[test]
fn a_mark_stops_the_answers_until_the_operator_speaks_and_a_barred_key_gets_no_meeting() {
    let net = Network::new();
    let old = Old::of(&net, "marked");
    drop(old.start());
    let device = old.start();
    assert_eq!((old.old_files().len(), old.yeses(&device, &old.keys)), (0, 0));
    let thieves = net.teams[5..9].iter().flat_map(|team| &team[1..]);
    for thief in thieves {
        let (caller, junk) = (net.device(thief, &[]), net.enroll(thief, Role::Subkey).enrollment());
        give(&caller, std::slice::from_ref(&junk));
        let [report, _] = meet(&caller, &device);
        assert!(
            report.outcome == Outcome::Cut && !report.witnessed && device.fact(&junk.id()).unwrap().is_none()
        );
    }
    give(&device, &old.revocations_in(5..9));
    assert_eq!(old.yeses(&device, &old.bystander()), 0);
    device.declare_handed_in_again().unwrap();
    assert_eq!((old.yeses(&device, &old.keys), old.yeses(&device, &old.bystander())), (0, 1));
}

#[test]
#[should_panic(expected = "it refuses outside the marked subtrees")] // Known issue: bug 993.
fn a_mark_stops_no_answer_outside_its_subtree() {
    let net = Network::new();
    let old = Old::of(&net, "marked");
    assert_eq!(old.yeses(&old.start(), &old.bystander()), 1, "it refuses outside the marked subtrees");
}

#[test]
fn a_marked_key_gets_no_yes_under_another_sponsor() {
    let net = Network::new();
    let old = Old::of(&net, "marked");
    let (device, thieves) = (old.start(), net.teams[5..9].iter().flat_map(|team| &team[1..]));
    let again = thieves.map(|thief| net.enroll_again(&net.teams[13][0], thief, Role::Device).enrollment());
    give(&device, &Vec::from_iter(again));
    assert_eq!(old.yeses(&device, &old.keys), 0);
}

#[test]
fn a_kill_a_power_loss_or_an_error_at_any_step_on_either_disk_loses_nothing() {
    let net = Network::new();
    let faults = [DiskFault::Kill, DiskFault::PowerLoss, DiskFault::Error];
    for (story, disk, fault) in itertools::iproduct!(["full", "damaged", "bare"], 0..2, faults) {
        let first = Old::of(&net, story);
        for step in 0.. {
            let old = first.with(first.images());
            old.disks[disk].fail_after(step, fault);
            drop(old.try_start());
            let has_struck = old.disks[disk].halted().is_some() || old.disks[disk].has_failed();
            for disk in &old.disks {
                disk.stop_failing();
                disk.recover_from(fault);
            }
            if story == "bare" {
                let device = old.start();
                let doubted = device.read().unwrap().unvouched_subtrees().unwrap();
                assert_eq!(
                    (old.count_revoked(&device), doubted.iter().count()),
                    (2, 8),
                    "{fault:?} at {step}"
                );
            } else {
                old.assert_migrated();
            }
            if !has_struck {
                assert!(step > 10);
                break;
            }
        }
    }
}

/// The other disk is as it was before, which is the worst for the one that has removed its old files.
#[test]
fn nor_does_any_state_that_a_crash_can_leave_on_the_second_disk_or_the_first() {
    let net = Network::new();
    let first = Old::of(&net, "full");
    for disk in 0..2 {
        let old = first.with(first.images());
        let recording = old.disks[disk].clone().recording_crashes();
        drop(old.start());
        let crashes = recording.crashes();
        assert!(crashes.len() > 10);
        for crashed in crashes {
            let mut images = if disk == 0 { old.images() } else { first.images() };
            images[disk] = tamper::contents(&*crashed);
            first.with(images).assert_migrated();
        }
    }
}

#[test]
fn a_disk_that_fills_up_at_any_write_loses_nothing_and_the_device_starts() {
    let net = Network::new();
    let first = Old::of(&net, "full");
    for writes in 0.. {
        let old = first.with(first.images());
        old.disks.iter().for_each(|disk| disk.fail_writes_after(writes, ErrorKind::StorageFull));
        // A start writes the head in place, which needs no room on a real disk.
        if let Ok(device) = old.try_start() {
            assert_eq!(old.yeses(&device, &old.keys), 0, "after {writes} writes");
        }
        old.disks.iter().for_each(FaultyDisk::stop_failing);
        old.assert_migrated();
        if !old.disks.iter().any(FaultyDisk::has_failed) {
            break;
        }
    }
}

#[test]
fn a_phone_with_no_room_at_all_starts_and_refuses_those_keys_and_ends_its_migration_once_it_has_room() {
    let net = Network::new();
    for story in ["full", "bare", "marked"] {
        let old = Old::of(&net, story);
        old.disks.iter().for_each(|disk| disk.leave_free(0));
        for _ in 0..2 {
            assert_eq!(old.yeses(&old.start(), &old.keys), 0, "{story}");
        }
        let device = old.start();
        old.disks.iter().for_each(FaultyDisk::make_room);
        old.wait(&device);
        assert_eq!((old.old_files(), old.disks[0].image()["manifest"][0]), (vec![], STORE_FORMAT as u8));
        drop(device);
        assert_eq!(old.yeses(&old.start(), &old.keys), 0, "{story}");
    }
}

#[test]
fn the_loss_of_one_spare_or_a_bad_sector_in_it_costs_nothing() {
    let net = Network::new();
    let harms: [fn(&FaultyDisk, &str); 3] = [
        |disk, name| disk.remove(name).unwrap(),
        |disk, name| disk.corrupt(name, |bytes| bytes[..8192].fill(0)),
        |disk, name| disk.spoil(name, 0),
    ];
    for (file, harm) in itertools::iproduct!(0..2, harms) {
        let old = Old::of(&net, "full");
        harm(&old.disks[1], &old.spares()[file]);
        old.assert_migrated();
        assert_eq!(old.yeses(&old.start(), &old.bystander()), 1);
    }
}

#[test]
fn damage_to_both_stops_the_answers() {
    let net = Network::new();
    let old = Old::of(&net, "full");
    old.spares().iter().for_each(|name| old.disks[1].corrupt(name, |bytes| bytes[..8192].fill(0)));
    drop(old.start());
    assert_eq!(old.yeses(&old.start(), &old.keys), 0);
}

#[test]
fn so_does_an_outage_of_the_second_disk_but_only_until_it_ends() {
    let net = Network::new();
    let old = Old::of(&net, "full");
    old.disks[1].time_out(0, usize::MAX);
    let device = old.start();
    assert_eq!((old.yeses(&device, &old.keys), old.old_files().len()), (0, 5));
    old.disks[1].stop_failing();
    old.wait(&device);
    assert_eq!((old.count_revoked(&device), old.yeses(&device, &old.bystander())), (old.keys.len(), 1));
}

#[test]
fn a_shelf_that_cannot_be_read_is_kept_until_it_can() {
    let net = Network::new();
    let old = Old::of(&net, "full");
    old.disks[0].spoil("shelf", 0);
    assert!(old.count_revoked(&old.start()) < old.keys.len());
    old.disks[0].stop_failing();
    old.assert_migrated();
}

/// By bug 806 a tablet has enrolled an admin, whose roster of another team lists that tablet.
#[test]
fn an_invalid_roster_that_was_in_force_never_allows_anybody() {
    let net = Network::new();
    let (old, team) = (Old::of(&net, "invalid"), &net.teams[9][0].scope);
    let platform = Platform { disk: Arc::new(old.disks[0].clone()), ..net.platform() };
    let device = Device::open(platform, net.teams[21][4].identity(), settings()).unwrap();
    assert!(device.trust().is_err(), "it answers before the fact is out of force");
    old.wait(&device);
    let status = device.status().unwrap();
    assert!(status.caught_up && status.mended.is_some_and(|what| what.contains("invalid")));
    assert!(device.audit(&mut |_, _| {}).unwrap().is_sound());
    meet(&device, &net.device(&net.root, &[]));
    assert!(!device.verdict(&old.keys[0], Some(team)).unwrap().value);
}

/// The spare had room for it, and the upgrade must not take that away.
#[test]
fn a_phone_that_is_upgraded_with_no_room_still_keeps_a_new_revocation() {
    let net = Network::new();
    for story in ["full", "bare"] {
        let old = Old::of(&net, story);
        old.disks.iter().for_each(|disk| disk.leave_free(0));
        drop(old.start().add_facts(&[net.depose(12)]));
        old.disks.iter().for_each(|disk| disk.recover_from(DiskFault::PowerLoss));
        assert!(old.start().trust().unwrap().is_revoked(&net.teams[12][0].key()).unwrap(), "{story}");
    }
}

#[test]
fn a_store_that_is_not_suspect_answers_at_once_and_is_checked_once_in_maintenance() {
    let net = Network::new();
    let old = Old::of(&net, "full");
    let log_bytes_read = || {
        let device = old.open().unwrap();
        assert_eq!(old.count_revoked(&device), old.keys.len());
        old.disks[0].reset_usage();
        while device.ledger().store().maintain().unwrap() {}
        old.disks[0].usage().log_bytes_read
    };
    let log = old.disks[0].image()["facts-000000000000"].len();
    let [first, second] = [(); 2].map(|()| log_bytes_read());
    assert!(first > log / 2 && second == 0, "{first} and {second} bytes of {log}");
}
