//! Behind an old head, damage to the log looks like a write that was torn before it was acknowledged.

use std::sync::Arc;

use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Device, Platform, Settings};
use meetsync_testkit::disk::{DiskFault, Image};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{FaultyDisk, Network};

use super::support::{BEYOND_CORRECTION, LOG, Tablet, dock, find};

/// It takes three rosters, one at a time. Then the `old` files are put back, and `harm` gets the log and a place in
/// the roster with that `index`. Returns how many it still holds, and whether it counts as caught up.
fn after(old: &[&str], index: usize, harm: fn(&mut Vec<u8>, usize)) -> (usize, bool) {
    let net = Network::new();
    let team = &net.teams[1];
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let before = tablet.store.image();
    let rosters = [1, 2, 3].map(|version| net.roster(&team[0], version, team));
    rosters.chunks(1).for_each(|roster| give(&tablet.device, roster));
    let mut image = tablet.store.image();
    image.extend(before.into_iter().filter(|(name, _)| old.contains(&&**name)));
    let at = find(&image[LOG], &rosters[index].signature().0);
    harm(image.get_mut(LOG).unwrap(), at);
    tablet.store.restore(image);
    let tablet = tablet.mended();
    (count_held(&tablet.device, &rosters), tablet.device.status().unwrap().caught_up)
}

#[test]
fn a_loss_behind_an_old_head_is_noticed_and_takes_no_later_commit_along() {
    for index in 0..3 {
        assert_eq!(after(&["head"], index, |log, at| log[at] ^= BEYOND_CORRECTION), (2, false));
        assert_eq!(after(&["head"], index, |log, at| log.truncate(at)), (index, false));
        assert_eq!(after(&["head"], index, |log, at| log[at] ^= 1), (3, true));
    }
}

#[test]
fn control_old_heads_alone_cost_nothing() {
    for old in [&["head"][..], &["acknowledged"], &["head", "acknowledged"]] {
        assert_eq!(after(old, 0, |_, _| {}), (3, true));
    }
}

#[test]
fn control_a_write_that_is_torn_at_any_step_is_no_loss() {
    let net = Network::new();
    let team = &net.teams[1];
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let faults = [DiskFault::Kill, DiskFault::PowerLoss, DiskFault::Error];
    for (version, (fault, step)) in itertools::iproduct!(faults, 0..10).enumerate() {
        let roster = [net.roster(&team[0], version as u64 + 1, team)];
        tablet.store.fail_after(step, fault);
        let is_acknowledged = tablet.device.add_facts(&[roster[0].bytes()]).is_ok();
        tablet.store.stop_failing();
        tablet.store.recover_from(if fault == DiskFault::Kill { fault } else { DiskFault::PowerLoss });
        tablet = tablet.restart();
        let status = tablet.device.status().unwrap();
        assert!(status.caught_up && status.mended.is_none(), "{fault:?} at step {step}");
        assert!(!is_acknowledged || count_held(&tablet.device, &roster) == 1);
    }
}

/// The store's files are the very ones that a power loss can leave, in the first of those commits.
#[test]
fn a_loss_is_noticed_though_every_copy_of_the_head_is_old() {
    let (held, is_caught_up) = after(&["head", "acknowledged"], 0, |log, at| log.truncate(at));
    assert!(held == 3 || !is_caught_up, "it has not noticed");
}

/// `left` makes the second folder, of itself and its image from before the commit.
fn assert_a_cut_log_is_noticed(left: fn(&FaultyDisk, Image) -> Image) {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let (mut image, copy) = (tablet.store.image(), tablet.copy.image());
    let roster = [net.roster(&net.teams[1][0], 1, &net.teams[1])];
    give(&tablet.device, &roster);
    let log = tablet.log();
    image.insert(LOG.into(), log[..find(&log, &roster[0].signature().0)].to_vec());
    tablet.store.restore(image);
    tablet.copy.restore(left(&tablet.copy, copy));
    assert!(!tablet.mended().device.status().unwrap().caught_up, "it has not noticed");
}

#[test]
#[should_panic(expected = "it has not noticed")] // Known issue: bug 85.
fn so_is_one_though_the_second_folder_is_old_too() {
    assert_a_cut_log_is_noticed(|_, before| before);
}

#[test]
fn so_is_one_after_a_power_cut() {
    assert_a_cut_log_is_noticed(|disk, _| crate::support::tamper::contents(&*disk.durable()));
}

#[test]
fn so_is_a_blank_sector_and_a_spoilt_last_record() {
    let old = ["head", "acknowledged"];
    assert!(!after(&old, 1, |log, at| log[at..].fill(0)).1);
    assert_eq!(after(&old, 2, |log, at| log[at] ^= BEYOND_CORRECTION), (2, false));
    assert_eq!(after(&old, 2, |log, at| log[at] ^= 1), (3, true));
}

#[test]
fn an_old_store_that_lacks_only_a_roster_catches_up_once_and_needs_no_repair() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let before = tablet.store.image();
    give(&tablet.device, &[net.roster(&net.teams[1][0], 1, &[])]);
    tablet.store.restore(before);
    let tablet = tablet.restart();
    assert!(!tablet.device.status().unwrap().caught_up && tablet.device.declare_current().is_err());
    dock(&tablet.device, &net.device(&net.root, &[]));
    assert!(tablet.restart().device.status().unwrap().caught_up);
}

#[test]
fn control_the_second_folder_shows_no_loss_after_a_snapshot_a_compaction_a_repair_or_a_failed_commit() {
    let net = Network::new();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[net.depose(3)], Settings::default());
    let steps: [&dyn Fn(&Tablet); 5] = [
        &|it| it.flip(it.log().len() - 20, 1),
        &|it| it.device.snapshot(&MemoryDisk::default()).unwrap(),
        &|it| assert!(it.device.compact(&mut |_, _| {}).unwrap().dropped_facts > 0),
        &|it| {
            it.store.fail_after(3, DiskFault::Error);
            it.device.add_facts(&net.filler(3)).unwrap_err();
            it.store.stop_failing();
        },
        &|it| {
            it.copy.fail_after(0, DiskFault::Error);
            it.device.add_facts(&net.filler(3)).unwrap();
            it.copy.stop_failing();
        },
    ];
    for (number, step) in steps.iter().enumerate() {
        give(&tablet.device, &net.filler(3));
        step(&tablet);
        tablet = tablet.mended().restart();
        assert!(tablet.device.status().unwrap().caught_up, "after step {number}");
    }
}

#[test]
fn no_failed_read_passes_for_a_commit_that_cannot_be_made_durable() {
    let net = Network::new();
    let tablet = Tablet::empty(&net, &net.teams[20][4], Settings::default());
    let before = tablet.store.image();
    tablet.device.add_facts(&[net.teams[20][3].enrollment()]).unwrap();
    let mut image = tablet.store.image();
    image.extend(before.into_iter().filter(|(name, _)| ["head", "acknowledged"].contains(&&**name)));
    for reads in 0..60 {
        let disk = FaultyDisk::holding(image.clone());
        // Three tries for each copy of the head.
        disk.time_out(reads, 6);
        let platform = Platform { disk: Arc::new(disk), ..net.platform() };
        let status =
            Device::open(platform, tablet.owner.identity(), Settings::default()).and_then(|it| it.status());
        assert!(
            !status.is_err_and(|error| error.to_string().contains("made durable")),
            "after {reads} reads"
        );
    }
}

#[test]
fn whole_commits_behind_a_spoilt_one_are_kept_though_every_copy_of_the_head_is_old() {
    assert_eq!(after(&["head", "acknowledged"], 0, |log, at| log[at] ^= BEYOND_CORRECTION), (2, false));
}

#[test]
fn a_cut_log_is_noticed_though_the_only_new_copy_of_the_head_cannot_be_read() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let (old_head, facts) = (tablet.store.image()["head"].clone(), net.filler(5));
    give(&tablet.device, &facts);
    let mut image = tablet.store.image();
    image.insert("head".into(), old_head);
    image.get_mut(LOG).unwrap().pop();
    tablet.store.restore(image);
    tablet.store.spoil("acknowledged", 0);
    let tablet = tablet.mended();
    assert_eq!((count_held(&tablet.device, &facts), tablet.device.status().unwrap().caught_up), (4, false));
}

/// Commits that share a write leave the same bytes as these, which are made one by one.
#[test]
fn a_power_cut_that_loses_any_one_sector_of_a_write_of_many_commits_is_no_damage() {
    const SECTOR: usize = 512;
    let net = Network::new();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let (before, copy) = (tablet.store.image(), tablet.copy.image());
    let team = &net.teams[1];
    (1..=20).for_each(|version| give(&tablet.device, &[net.roster(&team[0], version, team)]));
    let (start, log) = (before[LOG].len(), tablet.store.image()[LOG].clone());
    assert!(log.len() > start + 3 * SECTOR);
    for sector in start / SECTOR..log.len().div_ceil(SECTOR) {
        let (mut image, mut torn) = (before.clone(), log.clone());
        torn[start.max(sector * SECTOR)..log.len().min((sector + 1) * SECTOR)].fill(0);
        image.insert(LOG.into(), torn);
        tablet.store.restore(image);
        tablet.copy.restore(copy.clone());
        tablet = tablet.mended();
        let status = tablet.device.status().unwrap();
        assert!(status.caught_up && status.mended.is_none(), "sector {sector}: {:?}", status.mended);
    }
}

/// The second folder still speaks of the longer log that the old store has replaced.
#[test]
fn a_repair_of_an_old_store_syncs_what_it_keeps_of_a_killed_commit() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let backup = tablet.store.image();
    let rosters = Vec::from_iter((1..=40).map(|version| net.roster(&net.teams[1][0], version, &[])));
    give(&tablet.device, &rosters);
    let (start, log) = (backup[LOG].len(), tablet.log());
    tablet.store.restore(backup);
    let torn = &log[start..find(&log, &rosters[20].signature().0)];
    tablet.store.open(LOG).unwrap().write_at(torn, start as u64).unwrap();
    let tablet = tablet.mended();
    assert_eq!(count_held(&tablet.device, &rosters), 20);
    tablet.store.restore(crate::support::tamper::contents(&*tablet.store.durable()));
    assert_eq!(count_held(&tablet.mended().device, &rosters), 20, "the power cut took some");
}

/// The first commit after the restore sets the second folder's acknowledgement back, and then fails.
#[test]
fn an_old_store_that_is_restored_again_after_a_failed_commit_still_shows_its_loss() {
    let net = Network::new();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let backup = tablet.store.image();
    give(&tablet.device, &[net.roster(&net.teams[1][0], 1, &[])]);
    for _ in 0..2 {
        tablet.store.restore(backup.clone());
        tablet = tablet.restart();
        assert!(tablet.device.declare_current().is_err(), "it has forgotten its loss");
        tablet.store.fail_writes_to(&[LOG]);
        tablet.device.add_facts(&net.filler(1)).unwrap_err();
        tablet.store.stop_failing();
    }
    tablet.device.declare_handed_in_again().unwrap();
    tablet.device.declare_current().unwrap();
    assert!(tablet.restart().device.status().unwrap().caught_up);
}

#[test]
fn control_a_failed_commit_after_a_loss_is_mended_shows_no_new_loss() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let backup = tablet.store.image();
    give(&tablet.device, &[net.roster(&net.teams[1][0], 1, &[])]);
    tablet.store.restore(backup);
    let tablet = tablet.restart();
    tablet.device.declare_handed_in_again().unwrap();
    tablet.device.declare_current().unwrap();
    tablet.store.fail_writes_to(&[LOG]);
    tablet.device.add_facts(&net.filler(1)).unwrap_err();
    tablet.store.stop_failing();
    assert!(tablet.restart().device.status().unwrap().caught_up);
}
