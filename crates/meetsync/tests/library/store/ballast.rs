//! The ballast holds room for new facts on a disk that another program fills.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, Folder, MemoryDisk, ballast_bytes};
use meetsync::{DiskError, Error, Intake, Refusal, Settings};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::{FaultyDisk, roots};

use crate::support::{Phone, settings};

const RESERVE: u64 = 512 << 10;
const BALLAST: u64 = 2 << 20;

fn with_ballast(disk: &FaultyDisk, bytes: u64) -> Phone {
    let sizes = Settings { disk_reserve_bytes: RESERVE, disk_ballast_bytes: Some(bytes), ..settings() };
    Phone::on(Arc::new(disk.clone()), &roots()[0], sizes)
}

fn on_a_full_disk(disk: &FaultyDisk) -> Phone {
    let phone = with_ballast(disk, BALLAST);
    phone.tidy();
    disk.leave_free(0);
    phone
}

fn enrollment(number: usize) -> Fact {
    roots()[0].enroll(&format!("device{number}"), Role::Device, "n").enrollment()
}

fn bytes_beside_ballast(disk: &FaultyDisk) -> u64 {
    disk.image().values().map(|bytes| bytes.len() as u64).sum::<u64>() - ballast_bytes(disk)
}

#[test]
fn maintenance_brings_it_to_its_size_and_no_start_does() {
    let disk = FaultyDisk::default();
    for (before, size) in [(0, BALLAST), (BALLAST, BALLAST / 2), (BALLAST / 2, 0)] {
        let phone = with_ballast(&disk, size);
        assert!(ballast_bytes(&disk) == before && phone.needs_maintenance());
        phone.tidy();
        assert!(ballast_bytes(&disk) == size && !phone.needs_maintenance());
    }
}

#[test]
fn no_two_of_its_files_have_the_same_bytes_on_any_device() {
    let disks = [(); 2].map(|()| FaultyDisk::default());
    disks.iter().for_each(|disk| with_ballast(disk, BALLAST).tidy());
    let files = disks.iter().flat_map(FaultyDisk::image).filter(|(name, _)| name.starts_with("ballast-"));
    let starts = std::collections::BTreeSet::from_iter(files.map(|(_, bytes)| bytes[..16].to_vec()));
    assert_eq!(starts.len(), 16);
}

#[test]
fn it_takes_at_most_half_of_the_room_above_the_reserve() {
    let disk = FaultyDisk::default();
    let phone = with_ballast(&disk, BALLAST);
    disk.leave_free(RESERVE + BALLAST);
    phone.tidy();
    assert_eq!((ballast_bytes(&disk), phone.needs_maintenance()), (BALLAST / 2, false));
}

#[test]
fn by_default_a_store_gets_it_once_it_is_some_minutes_old_even_if_no_run_lasts_that_long() {
    let folder = tempfile::tempdir().unwrap();
    let start = || Phone::on(Arc::new(Folder::lock(folder.path()).unwrap()), &roots()[0], settings());
    drop(start());
    let written = std::time::SystemTime::now() - std::time::Duration::from_secs(600);
    std::fs::File::open(folder.path().join("reserve")).unwrap().set_modified(written).unwrap();
    let phone = start();
    phone.tidy();
    assert_eq!(ballast_bytes(&*phone.disk) >> 20, 80);
}

#[test]
fn it_shrinks_only_as_the_store_grows_although_another_program_takes_all_that_is_freed() {
    let disk = FaultyDisk::default();
    let phone = on_a_full_disk(&disk);
    let (before, facts) = (bytes_beside_ballast(&disk), Vec::from_iter((0..200).map(enrollment)));
    for fact in &facts {
        assert_eq!(phone.add(std::slice::from_ref(fact)), [Intake::Stored]);
        disk.leave_free(0);
        while phone.maintain().unwrap() {
            disk.leave_free(0);
        }
    }
    assert_eq!(BALLAST - ballast_bytes(&disk), bytes_beside_ballast(&disk) - before);
    assert!(!phone.status().unwrap().disk_full);
    super::assert_holds(&phone.restart(), &facts);
}

#[test]
fn once_only_the_reserve_is_left_of_it_the_disk_is_full() {
    let disk = FaultyDisk::default();
    let phone = on_a_full_disk(&disk);
    let large =
        |version| roots()[0].roster_on(0, version, (0..1000).map(|n| meetsync::fact::Key(some_bytes(n))));
    let taken = (1..).take_while(|version| phone.add(&[large(*version)]) == [Intake::Stored]).count() as u64;
    assert!(taken * 32_000 > (BALLAST - RESERVE) * 9 / 10 && ballast_bytes(&disk) > RESERVE * 7 / 8);
    assert!(phone.status().unwrap().disk_full);
    assert_eq!(phone.add(&[large(taken + 1)]), [Intake::Refused(Refusal::DiskFull)]);
}

fn some_bytes(number: u32) -> [u8; 32] {
    meetsync::fact::FactId::of(&number.to_le_bytes()).0
}

#[test]
fn a_compaction_does_not_use_it_up() {
    let disk = FaultyDisk::default();
    let phone = on_a_full_disk(&disk).holding(&super::history(200).1);
    phone.tidy();
    let before = ballast_bytes(&disk);
    let compacted = phone.compact(&mut |_, _| {}).map(drop);
    assert!(matches!(compacted, Err(Error::Disk(DiskError::Full))), "{compacted:?}");
    assert_eq!(ballast_bytes(&disk), before);
}

#[test]
fn a_snapshot_has_none_of_it() {
    let (phone, snapshot) = (on_a_full_disk(&FaultyDisk::default()), MemoryDisk::default());
    phone.snapshot(&snapshot).unwrap();
    assert!(ballast_bytes(&*phone.disk) > 0 && ballast_bytes(&snapshot) == 0);
}

#[test]
fn files_that_somebody_has_deleted_count_as_no_room_and_come_back_with_it() {
    let disk = FaultyDisk::default();
    let phone = on_a_full_disk(&disk);
    disk.list()
        .unwrap()
        .iter()
        .filter(|it| it.starts_with("ballast-"))
        .for_each(|it| disk.remove(it).unwrap());
    disk.leave_free(0);
    assert!(phone.status().unwrap().disk_full);
    disk.make_room();
    phone.tidy();
    assert_eq!(ballast_bytes(&disk), BALLAST);
}

#[test]
fn it_does_not_take_back_the_room_for_which_it_was_deleted() {
    let disk = FaultyDisk::default();
    with_ballast(&disk, BALLAST).tidy();
    let phone = on_a_full_disk(&disk);
    for piece in disk.list().unwrap().iter().filter(|it| it.starts_with("ballast-")) {
        disk.remove(piece).unwrap();
    }
    disk.leave_free(0);
    assert!(phone.status().unwrap().disk_full);
    disk.leave_free(RESERVE);
    phone.tidy();
    assert_eq!(ballast_bytes(&disk), 0);
}

#[test]
fn a_power_loss_while_it_gives_up_room_loses_no_acknowledged_fact() {
    for step in 0.. {
        let disk = FaultyDisk::new(fastrand::Rng::with_seed(step as u64));
        let (phone, facts) = (on_a_full_disk(&disk), [0, 1, 2].map(enrollment));
        disk.fail_after(step, DiskFault::PowerLoss);
        let is_taken = |fact: &&Fact| phone.add_facts(&[fact.bytes()]).is_ok_and(|it| it == [Intake::Stored]);
        let taken = facts.iter().take_while(is_taken).count();
        if disk.halted().is_none() {
            return assert_eq!(taken, facts.len());
        }
        drop(phone);
        disk.recover_from(DiskFault::PowerLoss);
        let phone = with_ballast(&disk, BALLAST);
        assert!(facts[..taken].iter().all(|fact| phone.fact(&fact.id()).unwrap().is_some()), "{step}");
        phone.holding(&facts);
    }
}
