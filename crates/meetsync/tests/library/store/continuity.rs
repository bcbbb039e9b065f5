//! A start decides whether its store continues the last one. No fault of a disk makes it overlook a lost removal, and a
//! store that has lost nothing is refused nothing.

use std::io::ErrorKind;
use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Caps, Device, Error, Platform, Provenance, Settings, Staleness};
use meetsync_testkit::disk::{DiskFault, Failing, Image, Sweep, sweep};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Network};

const FILE: &str = "acknowledged";

#[derive(Debug, PartialEq, Clone, Copy)]
enum Answer {
    Allowed,
    Denied,
    Awaited,
    Gap,
    OtherRefusal,
}
use Answer::{Allowed, Awaited, Denied, Gap, OtherRefusal};

/// A depot that holds the first roster of team 1. The second roster removes a member.
struct Stage {
    net: Network,
    rosters: [Fact; 2],
    settings: Settings,
    store: FaultyDisk,
    second: FaultyDisk,
    /// A witness that has not heard of the removal.
    unaware: Device,
}

impl Stage {
    fn new() -> Self {
        let net = Network::new();
        let rosters = [(1, 5), (2, 3)]
            .map(|(version, size)| net.roster(&net.teams[1][0], version, &net.teams[1][..size]));
        let (store, second) = Default::default();
        let caps = Caps { wal_bytes: 64 << 10, name_bytes: 16 << 10, ..Caps::default() };
        let unaware = net.device(&net.root, &rosters[..1]);
        let stage = Self { net, rosters, settings: Settings { caps, ..settings() }, store, second, unaware };
        let (net, platform) = (&stage.net, stage.platform());
        let depot = open_caught_up(platform, &net.root, net.teams[20][4].identity(), stage.settings.clone());
        give(&depot, &[&net.enrollments()[..], &stage.rosters[..1]].concat());
        drop(depot);
        stage
    }

    fn platform(&self) -> Platform {
        let [disk, second] = [&self.store, &self.second].map(|disk| Arc::new(disk.clone()));
        Platform { disk, second_disk: Some(second), ..self.net.platform() }
    }

    fn start_on(&self, platform: &Platform) -> Result<Device, Error> {
        Device::open(platform.clone(), self.net.teams[20][4].identity(), self.settings.clone())
    }

    fn start(&self) -> Device {
        self.start_on(&self.platform()).unwrap()
    }

    fn take_removal(&self) {
        give(&self.start(), &self.rosters[1..]);
    }

    fn answer_beside(&self, depot: &Device, witness: &Device) -> Answer {
        for _ in 0..2 {
            while let Ok(true) = depot.maintain() {}
            meet(depot, witness);
        }
        match depot.is_allowed(&self.net.teams[1][4].key(), &self.net.teams[1][0].scope) {
            Ok(true) => Allowed,
            Ok(false) => Denied,
            Err(Error::Stale(Staleness::FactAwaited { .. })) => Awaited,
            Err(Error::Stale(Staleness::FactsMissed { .. })) => Gap,
            Err(_) => OtherRefusal,
        }
    }

    fn answer(&self) -> Answer {
        self.answer_beside(&self.start(), &self.unaware)
    }

    fn snapshot_of(&self, device: &Device) -> Arc<dyn Disk> {
        let snapshot = FaultyDisk::default();
        device.snapshot(&snapshot).unwrap();
        Arc::new(snapshot)
    }

    /// As the program does it: the new store sees the second folder only at its first start.
    fn provisioned_from(&self, device: &Device) -> Image {
        let (store, snapshot) = (FaultyDisk::default(), self.snapshot_of(device));
        let platform = Platform { disk: Arc::new(store.clone()), ..self.net.platform() };
        meetsync::provision(&platform, snapshot, Provenance::Outside, &self.settings, &mut |_, _| {})
            .unwrap();
        store.image()
    }

    fn restored() -> Self {
        let stage = Self::new();
        let backup = stage.store.image();
        stage.take_removal();
        stage.store.restore(backup);
        stage
    }

    fn wiped() -> Self {
        let stage = Self::new();
        stage.take_removal();
        stage.store.restore(Image::new());
        stage
    }

    fn provisioned() -> Self {
        let stage = Self::wiped();
        stage.store.restore(stage.provisioned_from(&stage.unaware));
        stage
    }

    /// The store has had `work` done, and is put back after a backup of it has taken the removal.
    fn put_back_after(work: impl Fn(&Network, &Device)) -> Self {
        let stage = Self::new();
        let backup = stage.store.image();
        work(&stage.net, &stage.start());
        let aside = stage.store.image();
        stage.store.restore(backup);
        stage.take_removal();
        stage.store.restore(aside);
        stage
    }

    fn diverged() -> Self {
        Self::put_back_after(|net, depot| give(depot, &net.teams[3][4].subkeys(8)))
    }

    /// Runs `work` under each fault, on copies of the disks. It returns the device, if it has started one. Then the disks
    /// work again.
    fn sweep(
        &self,
        failing: Failing,
        work: impl Fn(&Sweep, &Platform) -> Option<Device>,
        gaps: &mut Vec<String>,
    ) {
        let aware = self.net.device(&self.net.root, &self.rosters);
        let runs = sweep(failing, |run| {
            let [disk, second] =
                [&self.store, &self.second].map(|it| run.wrap(FaultyDisk::holding(it.image())));
            let platform = Platform { disk, second_disk: Some(second), ..self.net.platform() };
            if let Some(depot) = work(run, &platform) {
                assert_ne!(self.answer_beside(&depot, &self.unaware), Allowed, "{run}");
            }
            let depot = self.start_on(&platform).unwrap_or_else(|error| panic!("{run}: {error}"));
            assert_ne!(self.answer_beside(&depot, &self.unaware), Allowed, "{run}, and a restart");
            if self.answer_beside(&depot, &aware) == Gap {
                gaps.push(run.to_string());
                depot.declare_handed_in_again().unwrap();
            }
            assert_eq!(self.answer_beside(&depot, &aware), Denied, "{run}, and the cure");
        });
        assert!(runs > 0);
    }

    fn sweep_the_start(&self) {
        let mut gaps = Vec::new();
        for failing in [Failing::OneCall, Failing::Reads, Failing::Writes] {
            self.sweep(failing, |run, platform| run.during(|| self.start_on(platform)).ok(), &mut gaps);
        }
        assert_eq!(gaps, [""; 0], "a fault in a start has opened the gap");
    }
}

#[test]
fn no_fault_in_the_start_of_a_restored_store_brings_back_the_member() {
    Stage::restored().sweep_the_start();
}

#[test]
fn nor_in_that_of_a_wiped_store() {
    Stage::wiped().sweep_the_start();
}

#[test]
fn nor_in_that_of_a_provisioned_store() {
    Stage::provisioned().sweep_the_start();
}

#[test]
fn nor_in_that_of_a_store_that_has_diverged() {
    Stage::diverged().sweep_the_start();
}

#[test]
fn nor_in_a_provisioning() {
    let (stage, mut gaps) = (Stage::wiped(), Vec::new());
    let snapshot = stage.snapshot_of(&stage.unaware);
    for failing in [Failing::OneCall, Failing::Reads, Failing::Writes] {
        let provision = |run: &Sweep, platform: &Platform| {
            let (source, settings) = (snapshot.clone(), &stage.settings);
            drop(run.during(|| {
                meetsync::provision(platform, source, Provenance::Outside, settings, &mut |_, _| {})
            }));
            None
        };
        stage.sweep(failing, provision, &mut gaps);
    }
    // Only a write that the names have missed may leave more to do than meeting a witness.
    gaps.retain(|run| !run.ends_with("(write acknowledged)") && !run.ends_with("(sync acknowledged)"));
    assert_eq!(gaps, [""; 0]);
}

#[test]
fn one_failed_call_in_the_start_of_a_sound_store_costs_no_refusal_after_the_next() {
    let stage = Stage::new();
    sweep(Failing::OneCall, |run| {
        let [disk, second] =
            [&stage.store, &stage.second].map(|it| run.wrap(FaultyDisk::holding(it.image())));
        let platform = Platform { disk, second_disk: Some(second), ..stage.net.platform() };
        drop(run.during(|| stage.start_on(&platform)));
        assert_eq!(
            stage.answer_beside(&stage.start_on(&platform).unwrap(), &stage.unaware),
            Allowed,
            "{run}"
        );
    });
}

#[test]
fn a_power_loss_in_a_compaction_is_taken_for_no_loss() {
    let stage = Stage::new();
    give(&stage.start(), &[stage.net.depose(4)]);
    let images = [stage.store.image(), stage.second.image()];
    for step in 0.. {
        [&stage.store, &stage.second]
            .iter()
            .zip(images.clone())
            .for_each(|(disk, image)| disk.restore(image));
        let depot = stage.start();
        stage.store.fail_after(step, DiskFault::PowerLoss);
        drop(depot.compact(&mut |_, _| {}));
        drop(depot);
        let has_halted = stage.store.halted().is_some();
        stage.store.stop_failing();
        [&stage.store, &stage.second].iter().for_each(|disk| disk.recover_from(DiskFault::PowerLoss));
        let depot = stage.start();
        assert!(depot.status().unwrap().caught_up, "{step}");
        assert_eq!(stage.answer_beside(&depot, &stage.unaware), Allowed, "{step}");
        if !has_halted {
            return;
        }
    }
}

#[test]
fn a_longer_log_that_has_diverged_is_a_loss() {
    let stage = Stage::diverged();
    assert!(!stage.start().status().unwrap().caught_up);
    assert_eq!(stage.answer(), Awaited);
}

#[test]
fn a_store_that_was_compacted_and_is_put_back_is_checked_against_the_names() {
    let stage = Stage::put_back_after(|net, depot| {
        give(depot, &[net.teams[3][4].subkeys(1), vec![net.depose(3)]].concat());
        assert!(depot.compact(&mut |_, _| {}).unwrap().dropped_facts > 0);
        give(depot, &net.teams[5][4].subkeys(1));
    });
    assert_eq!(stage.answer(), Awaited);
}

#[test]
fn a_provisioned_store_does_not_stand_in_for_lost_names() {
    let stage = Stage::provisioned();
    stage.second.remove(FILE).unwrap();
    assert_eq!(stage.answer(), Gap);
}

#[test]
fn it_does_once_it_has_been_checked() {
    let stage = Stage::new();
    stage.store.restore(stage.provisioned_from(&stage.unaware));
    drop(stage.start());
    stage.second.remove(FILE).unwrap();
    assert_eq!(stage.answer(), Allowed);
}

/// Release 0.2.0 writes only the head, and leaves the names behind it.
#[test]
fn a_store_that_an_earlier_release_has_put_in_place_is_checked_against_the_names() {
    const HEAD_BYTES: usize = 24;
    let stage = Stage::provisioned();
    let (names, others) = (stage.second.image(), FaultyDisk::default());
    drop(stage.start_on(&Platform { second_disk: Some(Arc::new(others.clone())), ..stage.platform() }));
    let file = [&others.image()[FILE][..HEAD_BYTES], &names[FILE][HEAD_BYTES..]].concat();
    stage.second.corrupt(FILE, |bytes| bytes.clone_from(&file));
    assert_eq!(stage.answer(), Awaited);
}

/// Release 0.3.0 drops the list of awaited facts after a period, and its summary lacks the last field.
#[test]
fn a_removal_that_the_previous_release_has_given_up_is_awaited_again() {
    const SUMMARY_END: usize = 124;
    let stage = Stage::provisioned();
    assert_eq!(stage.answer(), Awaited);
    [&stage.store, &stage.second].into_iter().for_each(|disk| disk.remove("awaited").unwrap());
    stage.second.corrupt(FILE, |bytes| {
        *bytes[..SUMMARY_END].iter_mut().rfind(|byte| **byte != 0).unwrap() = 0;
        let checksum = crc32fast::hash(&[&bytes[20..24], &[0; 4], &bytes[..SUMMARY_END]].concat());
        bytes[SUMMARY_END..][..4].copy_from_slice(&checksum.to_le_bytes());
    });
    assert_eq!(stage.answer(), Awaited);
}

#[test]
fn a_removal_that_the_second_folder_could_not_even_flag_opens_the_gap_after_a_wipe() {
    for (is_mended_first, expected) in [(false, Gap), (true, Awaited)] {
        let stage = Stage::new();
        stage.second.fail_writes_after(0, ErrorKind::StorageFull);
        stage.take_removal();
        stage.second.stop_failing();
        if is_mended_first {
            maintain(&stage.start());
        }
        stage.store.restore(Image::new());
        assert_eq!(stage.answer(), expected);
    }
}

#[test]
fn a_store_that_replaces_another_without_catching_up_cannot_be_declared_current() {
    let stage = Stage::wiped();
    let unconfirmed = stage.net.new_device(&stage.net.teams[21][4]);
    give(&unconfirmed, &stage.net.enrollments());
    stage.store.restore(stage.provisioned_from(&unconfirmed));
    let depot = stage.start();
    assert!(matches!(depot.declare_current(), Err(Error::Stale(Staleness::NotCaughtUp))));
    depot.declare_handed_in_again().and_then(|()| depot.declare_current()).unwrap();
}

#[test]
fn a_snapshot_with_more_rosters_than_can_be_named_opens_no_gap() {
    let mut stage = Stage::new();
    stage.settings.caps.named_rosters = 16;
    let admin = &stage.net.teams[2][0];
    let teams =
        Vec::from_iter((0..40).map(|number| admin.roster(&format!("{}/{number}", admin.scope), 1, &[])));
    give(&stage.unaware, &teams);
    stage.store.restore(stage.provisioned_from(&stage.unaware));
    assert_eq!(stage.answer(), Allowed);
}

/// A debug build checks the order of the locks, so this needs no race with a commit.
#[test]
fn a_compaction_of_a_store_that_has_lost_its_pairing_takes_its_locks_in_order() {
    let stage = Stage::new();
    let depot = stage.start();
    let below = stage.net.enroll(&stage.net.teams[4][0], Role::Device);
    give(&depot, &[below.enrollment(), stage.net.depose(4)]);
    stage.store.remove("paired").unwrap();
    assert!(depot.compact(&mut |_, _| {}).unwrap().dropped_facts > 0);
    maintain(&depot);
    assert!(stage.store.open("paired").is_ok());
}
