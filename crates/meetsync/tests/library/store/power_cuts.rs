//! Cuts the power of both folders at every pair of changes that a commit makes there, so in any order of its syncs.

use std::sync::Arc;

use fastrand::Rng;
use meetsync::fact::{Fact, Role};
use meetsync::{Caps, Device, Platform, Settings};
use meetsync_testkit::disk::{DiskFault, Image};
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, roots};

struct Story {
    root: Member,
    stolen: Member,
    newcomer: Member,
}

impl Story {
    fn new() -> Self {
        let [root, ..] = roots();
        let [stolen, newcomer] = ["stolen", "newcomer"].map(|name| root.enroll(name, Role::Device, "n"));
        Self { root, stolen, newcomer }
    }

    /// One that goes through the write-ahead log, and one that goes to the log first.
    fn commits(&self) -> [Vec<Fact>; 2] {
        let revocation = self.root.revoke(&self.stolen);
        [vec![revocation.clone()], vec![self.newcomer.enrollment(), revocation]]
    }

    fn settings() -> Settings {
        let caps = Caps { wal_bytes: 8 << 10, name_bytes: 8 << 10, ..Caps::default() };
        Settings { verify_threads: 1, disk_reserve_bytes: 1024, caps, ..settings() }
    }

    fn found(&self, seed: u64) -> (Device, [FaultyDisk; 2]) {
        let disks = [0, 1].map(|n| FaultyDisk::new(Rng::with_seed(2 * seed + n)).with_birthmarks());
        let device = Device::found(platform(&disks), self.root.identity(), Self::settings()).unwrap();
        give(&device, &[self.stolen.enrollment()]);
        maintain(&device);
        (device, disks)
    }

    fn start(&self, disks: &[FaultyDisk; 2]) -> Device {
        Device::open(platform(disks), self.root.identity(), Self::settings()).unwrap()
    }

    fn after_each_cut(&self, check: impl Fn(&Cut)) {
        for facts in self.commits() {
            let cut = |changes: [usize; 2], seed: usize| {
                let (device, disks) = self.found(seed as u64);
                let backup = disks.each_ref().map(FaultyDisk::image);
                disks.iter().zip(changes).for_each(|(disk, at)| disk.fail_after(at, DiskFault::PowerLoss));
                let is_stored = device.add_facts(&facts).is_ok();
                let are_cut = disks.each_ref().map(|disk| disk.halted().is_some());
                assert!(is_stored || are_cut != [false; 2]);
                drop(device);
                for disk in &disks {
                    disk.stop_failing();
                    disk.recover_from(DiskFault::PowerLoss);
                }
                println!("{} facts, cut after {changes:?} changes, seed {seed}", facts.len());
                check(&Cut { disks, backup, facts: &facts, is_acknowledged: are_cut == [false; 2] });
                are_cut
            };
            let first = (0..).find(|at| !cut([*at, usize::MAX], *at)[0]).unwrap();
            let second = (0..).find(|at| !cut([usize::MAX, *at], *at)[1]).unwrap();
            for (seed, (a, b)) in itertools::iproduct!(0..first, 0..second).enumerate() {
                cut([a, b], seed);
            }
            // Each seed loses other unsynced writes.
            (0..64).for_each(|seed| _ = cut([usize::MAX; 2], seed));
        }
    }
}

struct Cut<'a> {
    disks: [FaultyDisk; 2],
    /// From just before the commit.
    backup: [Image; 2],
    facts: &'a [Fact],
    is_acknowledged: bool,
}

impl Cut<'_> {
    fn restore_in_place(&self, folder: usize) {
        for (name, old) in &self.backup[folder] {
            self.disks[folder].corrupt(name, |bytes| bytes.clone_from(old));
        }
    }

    fn wipe(&self, folder: usize) {
        self.disks[folder].restore(Image::new());
    }
}

fn platform([store, second]: &[FaultyDisk; 2]) -> Platform {
    Platform { second_disk: Some(Arc::new(second.clone())), ..Platform::on(Arc::new(store.clone())) }
}

fn is_confirmed(device: &Device) -> bool {
    device.status().unwrap().confirmed
}

#[test]
fn none_loses_an_acknowledged_fact_or_passes_for_a_loss() {
    let story = Story::new();
    story.after_each_cut(|cut| {
        let device = story.start(&cut.disks);

        assert!(!cut.is_acknowledged || count_held(&device, cut.facts) == cut.facts.len());
        assert!(is_confirmed(&device));
    });
}

#[test]
fn either_folder_alone_then_has_the_revocation() {
    let story = Story::new();
    for folder in 0..2 {
        story.after_each_cut(|cut| {
            cut.wipe(folder);
            assert!(!cut.is_acknowledged || is_revoked(&story.start(&cut.disks), &story.stolen));
        });
    }
}

#[test]
fn either_stamp_alone_then_shows_a_backup_that_is_written_over_its_folder() {
    let story = Story::new();
    for folder in 0..2 {
        story.after_each_cut(|cut| {
            cut.restore_in_place(folder);
            cut.wipe(1 - folder);
            let device = story.start(&cut.disks);
            assert!(
                !cut.is_acknowledged
                    || !(is_confirmed(&device)
                        || device.ledger().stamps().knows_own_chain(device.ledger().store()))
            );
        });
    }
}

#[test]
fn a_copy_that_is_made_after_the_cut_still_shows() {
    let story = Story::new();
    story.after_each_cut(|cut| {
        cut.disks.iter().for_each(|disk| disk.restore(disk.image()));
        assert!(!is_confirmed(&story.start(&cut.disks)));
    });
}

#[test]
fn a_commit_and_its_maintenance_make_few_syncs() {
    let story = Story::new();
    let [revocation, mixed] = story.commits();
    for (facts, expected) in
        [(vec![story.newcomer.enrollment()], [3, 3]), (revocation, [8, 8]), (mixed, [7, 7])]
    {
        let (device, disks) = story.found(0);
        let syncs = || disks.iter().map(|disk| disk.usage().syncs).sum::<u64>();
        disks.iter().for_each(FaultyDisk::reset_usage);
        device.add_facts(&facts).unwrap();
        let until_acknowledged = syncs();
        maintain(&device);
        assert_eq!([until_acknowledged, syncs()], expected);
    }
}

/// An app that watches hears of it after one round of syncs.
#[test]
fn a_cursor_past_a_new_revocation_takes_no_sync_and_outlasts_a_cut() {
    let story = Story::new();
    let (device, disks) = story.found(0);
    let (tell, told) = std::sync::mpsc::channel();
    let watcher = parking_lot::Mutex::new(Some((device.clone(), disks.clone())));
    device.on_change(move || {
        let Some((device, disks)) = watcher.lock().take() else { return };
        disks.iter().for_each(|disk| disk.fail_after(0, DiskFault::PowerLoss));
        tell.send((device.status().unwrap().cursor, disks[0].halted())).unwrap();
    });
    device.add_facts(&story.commits()[0]).unwrap();
    let (cursor, fault) = told.try_recv().unwrap();
    assert_eq!(fault, None);
    drop(device);
    disks.iter().for_each(|disk| disk.recover_from(DiskFault::PowerLoss));
    assert_eq!(story.start(&disks).status().unwrap().cursor, cursor);
}

#[test]
fn a_second_head_that_is_durable_before_the_stores_own_shows_no_loss() {
    let story = Story::new();
    for facts in [vec![story.newcomer.enrollment()], story.commits()[1].clone()] {
        let (device, disks) = story.found(0);
        let before = disks[0].image();
        give(&device, &facts);
        drop(device);
        for name in ["head", "acknowledged"] {
            disks[0].corrupt(name, |bytes| bytes.clone_from(&before[name]));
        }
        let device = story.start(&disks);
        assert!(is_confirmed(&device) && count_held(&device, &facts) == facts.len());
    }
}

#[test]
fn nor_does_one_whose_commit_has_failed() {
    let story = Story::new();
    let (device, disks) = story.found(0);
    disks[0].fail_writes_to(&["head"]);
    assert!(device.add_facts(&[story.newcomer.enrollment()]).is_err());
    disks[0].let_writes_succeed();
    // The next commit drops that record from the log, and gets no further.
    disks[0].fail_writes_to(&["facts"]);
    assert!(device.add_facts(&[story.newcomer.enrollment()]).is_err());
    drop(device);
    disks[0].let_writes_succeed();
    disks.iter().for_each(|disk| disk.recover_from(DiskFault::PowerLoss));
    assert!(is_confirmed(&story.start(&disks)));
}
