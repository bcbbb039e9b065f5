//! What is acknowledged comes back, byte for byte and in order.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::platform::Folder;
use meetsync::{CallerError, Device, Error, Intake, Platform, Refusal, Settings};
use meetsync_admin::DeviceExt;
use meetsync_testkit::Member;

use super::{assert_holds, fill, history};
use crate::support::{Phone, settings, tamper};

#[test]
fn facts_come_back_from_a_real_folder_after_it_is_reopened() {
    let ((root, facts), folder) = (history(20), tempfile::tempdir().unwrap());
    let open = || Phone::on(Arc::new(Folder::lock(folder.path()).unwrap()), &root, settings());
    let before = fill(open(), &facts).sound_audit();
    let phone = open();
    assert_holds(&phone, &facts);
    assert_eq!(phone.sound_audit(), before);
}

#[test]
fn a_fact_that_is_held_is_not_written_again() {
    let (root, mut facts) = history(10);
    let phone = fill(Phone::of(&root), &facts);
    let before = tamper::contents(&*phone.disk);
    facts.push(root.charter);
    assert!(phone.add(&facts).iter().all(|intake| *intake == Intake::AlreadyHeld));
    assert!(tamper::contents(&*phone.disk) == before);
}

/// The lock belongs to an open folder, not to a process, so a second opening stands for a second process.
#[test]
fn a_folder_in_use_is_refused_until_its_device_is_gone() {
    let ((root, _), folder) = (history(0), tempfile::tempdir().unwrap());
    let device =
        Device::open(Platform::system(&folder.path().join("store")).unwrap(), root.identity(), settings())
            .unwrap();
    assert_eq!(
        Platform::system(&folder.path().join("store")).err().map(|error| error.kind()),
        Some(ErrorKind::WouldBlock)
    );
    drop(device);
    Platform::system(&folder.path().join("store")).unwrap();
}

#[test]
fn another_networks_store_is_refused_and_left_alone() {
    let (root, facts) = history(3);
    let disk = fill(Phone::of(&root), &facts).disk;
    let before = tamper::contents(&*disk);
    let opened = Device::open(Platform::on(disk.clone()), Member::founder("other").identity(), settings());
    assert!(matches!(opened, Err(Error::Caller(CallerError::ForeignStore))));
    assert!(tamper::contents(&*disk) == before);
}

#[test]
fn a_disk_that_is_down_to_its_reserve_still_takes_revocations() {
    let ((root, _), folder) = (history(0), tempfile::tempdir().unwrap());
    let open = |settings| Phone::on(Arc::new(Folder::lock(folder.path()).unwrap()), &root, settings);
    let tablet = root.enroll("tablet", Role::Device, "n");
    open(settings()).holding(&tablet.chain);
    let phone = open(Settings { disk_reserve_bytes: u64::MAX, ..settings() });
    let intakes = phone.add(&[root.roster("n", 1, &[]), root.revoke(&tablet)]);
    assert_eq!(intakes, [Intake::Refused(Refusal::DiskFull), Intake::Stored]);
    assert!(phone.status().unwrap().disk_full);
}

fn arrivals(phone: &Phone, cursor: &mut u64, limit: usize) -> Vec<Fact> {
    let mut facts = Vec::new();
    while *cursor < phone.status().unwrap().cursor {
        let page = phone.arrivals(*cursor, limit).unwrap();
        assert!(page.facts.len() <= limit && page.next > *cursor);
        *cursor = page.next;
        facts.extend(page.facts);
    }
    facts
}

#[test]
fn a_cursor_goes_on_where_it_stopped_across_a_restart() {
    let (root, facts) = history(10);
    let (phone, mut cursor) = (fill(Phone::of(&root), &facts[..20]), 0);
    assert_eq!(arrivals(&phone, &mut cursor, 3), facts[..20]);
    let phone = fill(phone, &facts[20..]).restart();
    assert_eq!(arrivals(&phone, &mut cursor, 100), facts[20..]);
    for stray in [1, cursor - 1, cursor + 1, u64::MAX] {
        assert!(matches!(phone.arrivals(stray, 1), Err(Error::Caller(CallerError::UnknownCursor))));
    }
    assert_holds(&phone, &facts);
}

#[test]
fn facts_given_backwards_arrive_once_each_after_their_via() {
    let (root, facts) = history(10);
    let phone = Phone::of(&root);
    facts.chunks(1).rev().for_each(|fact| drop(phone.add(fact)));
    let mut seen = vec![root.charter.id()];
    for fact in arrivals(&phone, &mut 0, 4) {
        assert!(fact.via().is_none_or(|via| seen.contains(&via)) && !seen.contains(&fact.id()));
        seen.push(fact.id());
    }
    assert_eq!(seen.len(), facts.len() + 1);
}

#[test]
fn writers_readers_and_maintenance_run_side_by_side() {
    let (root, facts) = history(150);
    let (phone, done) = (Phone::of(&root), AtomicBool::new(false));
    let write = |writer: usize| {
        for batch in facts.chunks(3).skip(writer).step_by(3) {
            for (fact, intake) in batch.iter().zip(phone.add(batch)) {
                assert!(intake == Intake::Pending || phone.fact(&fact.id()).unwrap().is_some());
            }
        }
    };
    let until_done = |work: &dyn Fn()| {
        while !done.load(Ordering::Relaxed) {
            work();
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| until_done(&|| phone.tidy()));
        scope.spawn(|| until_done(&|| phone.tidy()));
        scope.spawn(|| until_done(&|| drop(phone.sound_audit())));
        let writers = (0..3).map(|writer| scope.spawn(move || write(writer))).collect_vec();
        let results = writers.into_iter().map(|writer| writer.join()).collect_vec();
        done.store(true, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    assert_holds(&phone.restart(), &facts);
}
