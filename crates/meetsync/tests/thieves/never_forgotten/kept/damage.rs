//! What the log lacks is only in the write-ahead log, so one fault of its files must not take it, and two must show.

use std::sync::Arc;

use itertools::iproduct;
use meetsync::platform::Disk;
use meetsync::{Device, DiskError, Error, Intake};
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, is_revoked, maintain};

use crate::bulk::{device, dock, says_yes};
use crate::tablet::{ANY_ROOM, ROOM_FOR_NAMES, Room, Tablet};

const SECTOR: usize = 4096;

/// A full disk is handed so many that a small write-ahead log has both revocations and names, and a tiny one the alarm
/// too. `harms` gets one file as it is and as it was before, and gives what becomes of it in each trial.
fn assert_no_harm_brings_a_key_back(harms: impl Fn(&[u8], &[u8]) -> Vec<Vec<u8>>) {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (keys, enrollments, revocations) = scene.junk();
        let count = if scene.room == Room::Tiny { 100 } else { 24 };
        let (keys, enrollments) = (&keys[..count], &enrollments[..count]);
        drop(scene.set_up(enrollments));
        let (tablet, old) = (scene.start(), [0, 1].map(|folder| scene.read_wal(folder)));
        scene.store.fill_up();
        tablet.add_facts(&revocations[..count]).ok();
        drop(tablet);
        scene.store.make_room();
        let (store, copy) = (scene.store.image(), scene.copy.image());
        for (folder, now) in [0, 1].map(|folder| (folder, scene.read_wal(folder))) {
            for (trial, harmed) in harms(&now, &old[folder]).into_iter().enumerate() {
                scene.store.restore(store.clone());
                scene.copy.restore(copy.clone());
                scene.harm_wal(folder, |bytes| bytes.clone_from(&harmed));
                // What the first start has read must outlast it.
                drop(scene.start());
                let tablet = scene.start();
                scene.meet_witnesses(&tablet, enrollments);
                assert!(
                    keys.iter().all(|key| !says_yes(&tablet, key)),
                    "a yes after harm {trial} in {folder}"
                );
                assert_eq!(
                    says_yes(&tablet, &scene.net.teams[5][3]),
                    scene.room != Room::Tiny,
                    "the alarm after harm {trial} in {folder}"
                );
            }
        }
    }
}

fn changed<'a>(now: &'a [u8], old: &'a [u8]) -> impl Iterator<Item = usize> + 'a {
    (0..now.len()).filter(|at| now[*at] != old[*at])
}

#[test]
fn control_no_harm() {
    assert_no_harm_brings_a_key_back(|now, _| vec![now.to_vec()]);
}

#[test]
fn a_flipped_bit_in_the_wal_brings_no_key_back() {
    assert_no_harm_brings_a_key_back(|now, old| {
        let flipped = |at: usize| [&now[..at], &[now[at] ^ 1], &now[at + 1..]].concat();
        changed(now, old).step_by(151).map(flipped).collect()
    });
}

#[test]
fn nor_does_a_lost_sector() {
    assert_no_harm_brings_a_key_back(|now, old| {
        let sectors: std::collections::BTreeSet<_> = changed(now, old).map(|at| at / SECTOR).collect();
        let without = |sector: usize| {
            let mut bytes = now.to_vec();
            bytes.chunks_mut(SECTOR).nth(sector).unwrap().fill(0);
            bytes
        };
        sectors.into_iter().map(without).collect()
    });
}

#[test]
fn nor_does_a_file_that_is_old_or_cut_short() {
    assert_no_harm_brings_a_key_back(|now, old| vec![old.to_vec(), now[..3000].to_vec(), Vec::new()]);
}

/// The old file has other revocations. In a small write-ahead log they were in the same places.
#[test]
fn nor_does_one_from_an_earlier_full_disk() {
    for folder in 0..2 {
        for scene in Tablet::with_each(ROOM_FOR_NAMES) {
            let (net, teams) = (&scene.net, &scene.net.teams[1..4]);
            let take_when_full = |member: usize| {
                let tablet = scene.start();
                maintain(&tablet);
                scene.store.fill_up();
                let revocations: Vec<_> =
                    teams.iter().map(|team| net.revoke(&team[0], &team[member])).collect();
                tablet.add_facts(&revocations).ok();
                drop(tablet);
                scene.store.make_room();
                scene.read_wal(folder)
            };
            drop(scene.set_up(&[]));
            let (old, _) = (take_when_full(3), take_when_full(4));
            scene.harm_wal(folder, |bytes| bytes.clone_from(&old));
            scene.store.leave_free(0);
            drop(scene.start());
            scene.store.make_room();
            scene.assert_thief_stays_out(&scene.start());
        }
    }
}

#[test]
fn a_record_that_is_damaged_in_both_files_counts_as_a_loss() {
    let scene = Tablet::new();
    let (tablet, revocation) = (scene.set_up(&[]), scene.revocation());
    scene.store.fill_up();
    assert_eq!(tablet.add_facts(&revocation).unwrap(), [Intake::Stored]);
    (0..2).for_each(|folder| flip_two_bits(&scene, folder));
    scene.store.make_room();
    assert!(!scene.start().status().unwrap().caught_up);

    // Witnesses that have not heard cannot make up for it.
    let (net, tablet) = (&scene.net, scene.start());
    for witness in [&net.teams[22][4], &net.teams[8][4]] {
        dock(&device(net, witness, &[]), &tablet);
    }
    assert!(!says_yes(&tablet, scene.stolen()));
    give(&tablet, &revocation);
    tablet.declare_handed_in_again().unwrap();
    scene.assert_thief_stays_out(&tablet);
}

/// One would be corrected.
fn flip_two_bits(scene: &Tablet, folder: usize) {
    let at = scene.place_in(folder);
    scene.harm_wal(folder, |bytes| bytes[at] ^= 0b11);
}

/// The second start finds the record that the first has written back.
#[test]
fn one_flipped_bit_in_the_only_file_costs_nothing_nor_does_another_after_a_start() {
    let scene = Tablet::new();
    let (tablet, before) = (scene.set_up(&[]), scene.read_wal(1));
    scene.store.fill_up();
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    drop(tablet);
    scene.remove_wal(0);
    scene.store.leave_free(0);
    let (store, copy, now) = (scene.store.image(), scene.copy.image(), scene.read_wal(1));
    let record = Vec::from_iter(changed(&now, &before).filter(|at| *at >= SECTOR));
    for at in record[0]..=record[record.len() - 1] {
        scene.store.restore(store.clone());
        scene.copy.restore(copy.clone());
        for bit in [at % 8, (at + 1) % 8] {
            scene.store.fail_writes_after(0, std::io::ErrorKind::Other);
            scene.harm_wal(1, |bytes| bytes[at] ^= 1 << bit);
            assert!(is_revoked(&scene.start(), scene.stolen()), "bit {bit} of byte {at}");
        }
    }
}

#[test]
fn so_does_one_in_the_only_file() {
    for lost in 0..2 {
        let scene = Tablet::new();
        let tablet = scene.set_up(&[]);
        scene.store.fill_up();
        assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
        scene.remove_wal(lost);
        flip_two_bits(&scene, 1 - lost);
        scene.store.make_room();
        assert!(!scene.start().status().unwrap().caught_up);
    }
}

/// The stolen key's revocation is in both files and not in the log. Returns the files as they were while earlier ones
/// waited there, since when a small write-ahead log has been emptied.
fn take_after_others(scene: &Tablet, tablet: Device) -> [Vec<u8>; 2] {
    let earlier = [2, 6].map(|team| scene.net.depose(team));
    scene.store.fill_up();
    assert_eq!(tablet.add_facts(&earlier).unwrap(), [Intake::Stored, Intake::Stored]);
    let files = [0, 1].map(|folder| scene.read_wal(folder));
    scene.store.make_room();
    maintain(&tablet);
    scene.store.remove("reserve").ok();
    scene.store.leave_free(0);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    drop(tablet);
    scene.store.make_room();
    files
}

/// One file has missed all writes since earlier revocations waited there, or since before that.
fn assert_damage_shows_beside_a_file_that_is_behind(holds_earlier: bool) {
    for behind in 0..2 {
        for scene in Tablet::with_each(ROOM_FOR_NAMES) {
            drop(scene.set_up(&[]));
            let (empty, earlier) = (scene.read_wal(behind), take_after_others(&scene, scene.start()));
            let old = if holds_earlier { &earlier[behind] } else { &empty };
            scene.harm_wal(behind, |bytes| bytes.clone_from(old));
            flip_two_bits(&scene, 1 - behind);
            assert!(!scene.start().status().unwrap().caught_up, "it notices no loss");
        }
    }
}

#[test]
fn control_so_does_one_beside_a_file_that_is_behind_and_empty() {
    assert_damage_shows_beside_a_file_that_is_behind(false);
}

#[test]
fn and_one_beside_a_file_that_still_holds_earlier_revocations() {
    assert_damage_shows_beside_a_file_that_is_behind(true);
}

#[track_caller]
fn assert_refuses_until_handed_in_again(scene: &Tablet, tablet: &Device) {
    scene.meet_witnesses(tablet, &[]);
    assert!(!says_yes(tablet, scene.stolen()), "a yes for a revoked key");
    give(tablet, &scene.revocation());
    tablet.declare_handed_in_again().unwrap();
    scene.assert_thief_stays_out(tablet);
}

#[test]
fn witnesses_cannot_make_up_for_damage_beside_a_file_that_is_behind() {
    for (behind, loses_sector) in iproduct!(0..2, [false, true]) {
        for scene in Tablet::with_each(ROOM_FOR_NAMES) {
            let earlier = take_after_others(&scene, scene.set_up(&[]));
            scene.harm_wal(behind, |bytes| bytes.clone_from(&earlier[behind]));
            if loses_sector {
                lose_the_sector(&scene, 1 - behind)
            } else {
                flip_two_bits(&scene, 1 - behind)
            }
            drop(scene.start());
            assert_refuses_until_handed_in_again(&scene, &scene.start());
        }
    }
}

/// The one that has the stolen key's revocation.
fn lose_the_sector(scene: &Tablet, folder: usize) {
    let sector = scene.place_in(folder) / SECTOR;
    scene.harm_wal(folder, |bytes| bytes.chunks_mut(SECTOR).nth(sector).unwrap().fill(0));
}

#[test]
fn a_bad_sector_in_either_file_costs_nothing_that_waits_there() {
    for (folder, place) in iproduct!(0..2, 0..4) {
        let scene = Tablet::new();
        let size = take_after_others(&scene, scene.set_up(&[]))[folder].len();
        let at = [0, scene.place_in(folder), size / 2 + SECTOR, size - 1][place];
        scene.disks()[folder].spoil(&scene.wal_in(folder), at);
        scene.disks().into_iter().for_each(|disk| disk.leave_free(0));
        drop(scene.start());
        scene.disks().into_iter().for_each(FaultyDisk::make_room);
        scene.assert_thief_stays_out(&scene.start());
    }
}

/// Bug 380. A crash has come between the two files, and the sector is not in use.
#[test]
fn nor_does_one_that_holds_nothing_beside_a_file_that_is_behind() {
    for (behind, sectors_on) in iproduct!(0..2, [1, 100]) {
        let scene = Tablet::new();
        let (earlier, bad) = (take_after_others(&scene, scene.set_up(&[])), 1 - behind);
        scene.harm_wal(behind, |bytes| bytes.clone_from(&earlier[behind]));
        scene.disks()[bad].spoil(&scene.wal_in(bad), scene.place_in(bad) + sectors_on * SECTOR);
        scene.assert_thief_stays_out(&scene.start());
    }
}

/// The other file is old, or has lost that sector.
#[test]
fn it_waits_for_a_bad_sector_that_has_the_only_copy() {
    for (bad, is_old) in iproduct!(0..2, [false, true]) {
        let scene = Tablet::new();
        let (earlier, name) = (take_after_others(&scene, scene.set_up(&[])), scene.wal_in(bad));
        if is_old {
            scene.harm_wal(1 - bad, |bytes| bytes.clone_from(&earlier[1 - bad]));
        } else {
            lose_the_sector(&scene, 1 - bad);
        }
        scene.disks()[bad].spoil(&name, scene.place_in(bad));
        let tablet = scene.start();
        (0..10).for_each(|_| drop(tablet.maintain()));
        let error = tablet.is_trusted(&scene.stolen().key()).unwrap_err();
        assert!(
            matches!(error, Error::Disk(DiskError::Io(_))) && error.to_string().contains(&name),
            "{error}"
        );
        scene.disks()[bad].stop_failing();
        scene.assert_thief_stays_out(&tablet);
    }
}

fn assert_it_answers_despite_a_bad_sector(folder: usize, is_removed: bool) {
    let scene = Tablet::new();
    drop(scene.set_up(&[]));
    scene.disks()[folder].spoil(&scene.wal_in(folder), 0);
    if is_removed {
        scene.remove_wal(folder);
        scene.disks()[folder].stop_failing();
    }
    let tablet = scene.start();
    (0..10).for_each(|_| drop(tablet.maintain()));
    meet(&device(&scene.net, &scene.net.teams[22][4], &[]), &tablet);
    assert!(says_yes(&tablet, &scene.net.teams[5][3]), "it answers nothing");
}

#[test]
fn control_removing_a_file_of_the_wal_cures_its_bad_sector() {
    (0..2).for_each(|folder| assert_it_answers_despite_a_bad_sector(folder, true));
}

#[test]
fn a_bad_sector_of_the_wal_stops_no_answer() {
    assert_it_answers_despite_a_bad_sector(0, false);
}

#[test]
fn nor_does_one_in_the_second_folder() {
    assert_it_answers_despite_a_bad_sector(1, false);
}

/// Whether the other file is behind or not.
#[test]
fn a_power_loss_at_any_write_raises_no_alarm() {
    for (crashing, behind) in iproduct!(0..2, [None, Some(0), Some(1)]) {
        let scene = Tablet::with(Room::Small);
        let earlier = take_after_others(&scene, scene.set_up(&[]));
        if let Some(behind) = behind {
            scene.harm_wal(behind, |bytes| bytes.clone_from(&earlier[behind]));
        }
        let (other, disk) =
            (scene.disks()[1 - crashing].image(), scene.disks()[crashing].clone().recording_crashes());
        scene.store.leave_free(0);
        scene.start().add_facts(&[scene.net.depose(3)]).unwrap();
        for crashed in disk.crashes() {
            let mut disks = [crashed, Arc::new(FaultyDisk::holding(other.clone()))];
            disks.rotate_left(crashing);
            let [store, copy] = disks;
            scene.assert_thief_stays_out(&scene.start_on(store, copy));
        }
    }
}

/// It may have landed all the same, and the writes after it succeed.
#[test]
fn nor_does_one_failed_write_beside_a_file_that_is_behind() {
    for (failing, behind) in iproduct!(0..2, 0..2) {
        for step in 0.. {
            let scene = Tablet::new();
            let (tablet, empty) = (scene.set_up(&[]), scene.read_wal(behind));
            scene.store.fill_up();
            scene.disks()[failing].fail_after(step, DiskFault::Error);
            let is_acknowledged =
                tablet.add_facts(&scene.revocation()).is_ok_and(|it| it == [Intake::Stored]);
            drop(tablet);
            if !scene.disks()[failing].has_failed() {
                break;
            }
            scene.disks().into_iter().for_each(FaultyDisk::stop_failing);
            scene.harm_wal(behind, |bytes| bytes.clone_from(&empty));
            let tablet = scene.start();
            assert!(
                !is_acknowledged || is_revoked(&tablet, scene.stolen()),
                "lost: {failing} {behind} {step}"
            );
            give(&tablet, &scene.revocation());
            scene.assert_thief_stays_out(&tablet);
        }
    }
}
