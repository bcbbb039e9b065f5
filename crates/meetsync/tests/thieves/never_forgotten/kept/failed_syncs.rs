//! A write whose sync fails may land all the same, and a restart then reads it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::{Itertools, iproduct};
use meetsync::platform::{Disk, File};
use meetsync::{Device, Side};
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::network::{give, maintain};

use crate::bulk::says_yes;
use crate::by_hand::{Call, final_revocations};
use crate::tablet::{ANY_ROOM, ROOM_FOR_NAMES, Room, Tablet};

/// Its files' syncs fail once `is_failing` is set. Their writes may be lost too, but for those of the label.
struct Failing<T> {
    inner: T,
    is_failing: Arc<AtomicBool>,
    loses_writes: bool,
}

impl Failing<FaultyDisk> {
    fn wrap(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Failing { inner, is_failing: self.is_failing.clone(), loses_writes: self.loses_writes })
    }
}

impl Disk for Failing<FaultyDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.open(name).map(|file| self.wrap(file))
    }
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.create(name).map(|file| self.wrap(file))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }
    fn sync_names(&self) -> io::Result<()> {
        self.inner.sync_names()
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }
}

impl File for Failing<Arc<dyn File>> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.inner.read_at(buffer, offset)
    }
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let is_lost = self.loses_writes && self.is_failing.load(Ordering::Relaxed);
        if is_lost && offset > 0 { Ok(()) } else { self.inner.write_at(bytes, offset) }
    }
    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }
    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }
    fn sync(&self) -> io::Result<()> {
        if self.is_failing.load(Ordering::Relaxed) {
            Err(io::Error::other("no sync"))
        } else {
            self.inner.sync()
        }
    }
}

/// The second disk is a failing one, and with `both` so is the store's.
fn start_failing(scene: &Tablet, is_failing: &Arc<AtomicBool>, loses_writes: bool, both: bool) -> Device {
    let wrap = |disk: &FaultyDisk| {
        Arc::new(Failing { inner: disk.clone(), is_failing: is_failing.clone(), loses_writes })
    };
    scene.start_on(if both { wrap(&scene.store) } else { Arc::new(scene.store.clone()) }, wrap(&scene.copy))
}

/// A full store is handed so many revocations while the second disk fails. After a restart none of the keys gets a yes.
/// Returns whether it answers again once it has been handed them, and is compacted.
fn answers_again_after(scene: &Tablet, count: usize, loses_writes: bool, both: bool) -> bool {
    let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
    let stolen = keys[..count - 1].iter().chain([&net.teams[3][0]]).collect_vec();
    let revocations = [&revocations[..count - 1], &[net.depose(3)]].concat();
    drop(scene.set_up(&enrollments[..count]));
    let is_failing = Arc::new(AtomicBool::new(false));
    let tablet = start_failing(scene, &is_failing, loses_writes, both);
    scene.store.fill_up();
    is_failing.store(true, Ordering::Relaxed);
    tablet.add_facts(&revocations).ok();
    drop(tablet);

    scene.store.make_room();
    drop(scene.start());
    let tablet = scene.start();
    scene.meet_witnesses(&tablet, &enrollments[..count]);
    assert!(stolen.iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
    give(&tablet, &revocations);
    maintain(&tablet);
    assert!(tablet.compact(&mut |_, _| {}).unwrap().dropped_facts > 0);
    scene.meet_witnesses(&tablet, &enrollments[..count]);
    says_yes(&tablet, &net.teams[5][3]) && tablet.status().unwrap().partly_stale.is_none()
}

#[test]
fn failed_syncs_and_a_restart_leave_no_refusal_once_the_revocations_are_stored() {
    for (count, (loses_writes, both)) in iproduct!([1, 30], [(false, false), (true, false), (false, true)]) {
        for scene in Tablet::with_each(ANY_ROOM) {
            assert!(
                answers_again_after(&scene, count, loses_writes, both),
                "{count}; lost: {loses_writes}; both: {both}"
            );
        }
    }
}

#[test]
fn nor_do_sixty() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        assert!(answers_again_after(&scene, 60, true, false));
    }
}

/// It then waits for the operator's word.
#[test]
fn more_than_it_can_name_bring_no_key_back() {
    assert!(!answers_again_after(&Tablet::with(Room::Tiny), 100, true, false));
}

/// The operator hands in 30. In the next run the store is damaged too, and a thief calls with junk.
fn assert_named_keys_outlast(junk_count: usize) {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
        let enrollments = &enrollments[..30];
        drop(scene.set_up(&[enrollments, &net.filler(300)].concat()));
        let is_failing = Arc::new(AtomicBool::new(false));
        let start = || start_failing(&scene, &is_failing, true, false);
        let tablet = start();
        scene.store.fill_up();
        is_failing.store(true, Ordering::Relaxed);
        tablet.add_facts(&revocations[..30]).ok();
        drop(tablet);

        scene.store.make_room();
        let indexes = scene.store.list().unwrap().into_iter().filter(|name| name.starts_with("index-"));
        indexes.for_each(|name| scene.store.remove(&name).unwrap());
        let (tablet, junk) = (start(), &revocations[30..30 + junk_count]);
        Call::new(&net.teams[0][4], Side::Listener, &tablet).say(junk.iter().map(final_revocations));
        drop(tablet);

        let tablet = scene.start();
        maintain(&tablet);
        scene.meet_witnesses(&tablet, enrollments);
        assert!(keys[..30].iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
    }
}

#[test]
fn control_the_operators_keys_outlast_a_thiefs_short_call() {
    assert_named_keys_outlast(2);
}

#[test]
fn and_a_long_one() {
    assert_named_keys_outlast(20);
}

#[test]
fn a_thiefs_junk_in_two_runs_costs_only_its_own_keys() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
        drop(scene.set_up(&enrollments[..50]));
        let is_failing = Arc::new(AtomicBool::new(true));
        for junk in revocations[..50].chunks(30) {
            let tablet = start_failing(&scene, &is_failing, true, false);
            scene.store.fill_up();
            tablet.add_facts(junk).ok();
            drop(tablet);
            scene.store.make_room();
        }
        let tablet = scene.start();
        maintain(&tablet);
        scene.meet_witnesses(&tablet, &enrollments[..50]);
        assert!(keys[..50].iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
        assert!(says_yes(&tablet, &net.teams[5][3]));
    }
}

#[test]
fn and_further_such_runs_and_the_loss_of_either_file() {
    for (runs, lost) in itertools::iproduct!(1..4, 0..2) {
        for scene in Tablet::with_each(ROOM_FOR_NAMES) {
            let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
            drop(scene.set_up(&enrollments[..90]));
            let is_failing = Arc::new(AtomicBool::new(true));
            for junk in revocations.chunks(30).take(runs) {
                let tablet = start_failing(&scene, &is_failing, true, false);
                scene.store.fill_up();
                tablet.add_facts(junk).ok();
                drop(tablet);
                scene.store.make_room();
            }
            drop(scene.start());
            scene.remove_wal(lost);
            let tablet = scene.start();
            maintain(&tablet);
            scene.meet_witnesses(&tablet, &enrollments[..90]);
            assert!(keys[..30 * runs].iter().all(|key| !says_yes(&tablet, key)), "a yes after {runs} runs");
            assert!(says_yes(&tablet, &net.teams[5][3]), "no answer after {runs} runs");
        }
    }
}

/// Only writes to the labels land.
#[test]
fn writes_that_both_disks_lose_bring_no_key_back() {
    for count in [1, 60] {
        answers_again_after(&Tablet::new(), count, true, true);
    }
}

#[test]
fn nor_do_they_need_the_operators_word() {
    for count in [1, 30] {
        assert!(answers_again_after(&Tablet::new(), count, true, true), "it has raised the alarm");
    }
}

#[test]
#[should_panic(expected = "it has raised the alarm")] // Known issue: bug 1800.
fn nor_do_more_than_a_label_can_name() {
    assert!(answers_again_after(&Tablet::new(), 60, true, true), "it has raised the alarm");
}

/// Release 0.2.0 does not read the names, and so sees the same.
#[test]
fn harm_to_the_names_behind_the_labels_brings_no_key_back() {
    let (scene, is_failing) = (Tablet::new(), Arc::new(AtomicBool::new(false)));
    drop(scene.set_up(&[]));
    let tablet = start_failing(&scene, &is_failing, true, true);
    scene.store.fill_up();
    is_failing.store(true, Ordering::Relaxed);
    tablet.add_facts(&scene.revocation()).ok();
    drop(tablet);

    (0..2).for_each(|folder| scene.harm_wal(folder, |bytes| bytes[134] ^= 1));
    scene.store.make_room();
    let tablet = scene.start();
    scene.meet_witnesses(&tablet, &[]);
    assert!(!says_yes(&tablet, scene.stolen()), "a yes for a revoked key");
}
