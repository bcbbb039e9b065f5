//! A disk that stays full or nearly so.

use std::time::Duration;

use itertools::Itertools;
use meetsync::platform::Disk;
use meetsync::{Device, Intake};
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::network::{give, is_revoked, maintain};

use crate::bulk::says_yes;
use crate::tablet::{Room, Tablet};

const LOG: (usize, &str) = (0, "facts-");
const SECOND_COPY: (usize, &str) = (1, "revocations-");
const NAMES: (usize, &str) = (1, "acknowledged");

fn try_to_maintain(tablet: &Device) {
    (0..20).for_each(|_| _ = tablet.maintain());
}

/// Only the log and the second copy have the stolen key's revocation.
fn with_emptied_wal() -> Tablet {
    let scene = Tablet::with(Room::Small);
    let tablet = scene.set_up(&[]);
    give(&tablet, &scene.revocation());
    give(&tablet, &[scene.net.depose(3)]);
    maintain(&tablet);
    assert!(!scene.read_wal(1).windows(32).contains(&&scene.stolen().key().0[..]));
    scene
}

fn lose(scene: &Tablet, (folder, start): (usize, &str)) {
    let disk = scene.disks()[folder];
    disk.list()
        .unwrap()
        .iter()
        .filter(|name| name.starts_with(start))
        .for_each(|name| disk.remove(name).unwrap());
}

fn fill_both(scene: &Tablet) {
    scene.store.fill_up();
    scene.copy.leave_free(0);
}

fn run_on_full_disks(scene: &Tablet) {
    fill_both(scene);
    try_to_maintain(&scene.start());
    scene.disks().into_iter().for_each(FaultyDisk::make_room);
}

#[test]
fn a_second_loss_before_there_is_room_to_mend_the_first_brings_no_yes() {
    for [first, second] in [[SECOND_COPY, LOG], [LOG, SECOND_COPY]] {
        println!("{first:?} first");
        let scene = with_emptied_wal();
        lose(&scene, first);
        run_on_full_disks(&scene);
        lose(&scene, second);
        let tablet = scene.start();
        maintain(&tablet);
        scene.assert_no_yes_after_meetings(&tablet, &[], std::slice::from_ref(scene.stolen()));
        assert!(says_yes(&tablet, &scene.net.teams[5][3]));
    }
}

#[test]
fn one_loss_leaves_no_doubt_once_there_is_room() {
    for lost in [&[SECOND_COPY][..], &[LOG], &[LOG, NAMES]] {
        let scene = with_emptied_wal();
        lost.iter().for_each(|file| lose(&scene, *file));
        run_on_full_disks(&scene);
        let tablet = scene.start();
        scene.assert_thief_stays_out(&tablet);
        if lost.contains(&NAMES) {
            // Nothing lists the end of that log, which may have had rosters.
            assert_eq!(
                tablet.status().unwrap().partly_stale,
                Some(meetsync::Staleness::FactsMissed { peer: None })
            );
            scene.net.clock.advance(meetsync::Settings::default().stale_after);
            scene.assert_thief_stays_out(&tablet);
        }
        assert!(tablet.status().unwrap().partly_stale.is_none());
    }
}

#[test]
fn a_second_revocation_of_a_key_is_stored_and_outlasts_a_restart() {
    let scene = Tablet::new();
    let (tablet, second) =
        (scene.set_up(&scene.revocation()), scene.net.revoke(scene.stolen(), scene.stolen()));
    fill_both(&scene);
    assert_eq!(tablet.add_facts(&[&second]).unwrap(), [Intake::Stored]);
    drop(tablet);
    assert_eq!(scene.start().fact(&second.id()).unwrap(), Some(second));
}

#[test]
fn no_snapshot_lacks_a_revocation_that_only_the_wal_has() {
    let scene = Tablet::new();
    let tablet = scene.set_up(&[]);
    fill_both(&scene);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    assert!(tablet.snapshot(&FaultyDisk::default()).is_err() && is_revoked(&tablet, scene.stolen()));
}

/// As after an upgrade from a release that had none.
#[test]
fn a_new_wal_does_not_bring_the_disk_into_its_reserve() {
    let scene = Tablet::new();
    drop(scene.set_up(&[]));
    let whole = scene.read_wal(0).len();
    scene.remove_wal(0);
    scene.store.leave_free(scene.settings().disk_reserve_bytes + whole as u64 / 2);
    let tablet = scene.start();
    maintain(&tablet);
    assert_eq!(tablet.add_facts(&scene.net.filler(1)).unwrap(), [Intake::Stored]);
    assert!(scene.read_wal(0).len() >= whole / 8);

    scene.store.make_room();
    scene.net.clock.advance(Duration::from_secs(10));
    maintain(&tablet);
    assert_eq!(scene.read_wal(0).len(), whole);
}

#[test]
fn a_restart_forgets_no_revocation_beyond_the_room_of_such_a_wal() {
    let scene = Tablet::with(crate::tablet::Room::Small);
    let admin = &scene.net.teams[1][0];
    let lost = Vec::from_iter((0..5000).map(|_| scene.net.enroll(admin, meetsync::fact::Role::Device)));
    let history = Vec::from_iter(lost.iter().map(|key| key.enrollment()));
    let revocations = Vec::from_iter(lost.iter().map(|key| scene.net.revoke(admin, key)));
    drop(scene.set_up(&history));
    let whole = scene.read_wal(0).len();
    for (folder, disk) in scene.disks().into_iter().enumerate() {
        scene.remove_wal(folder);
        disk.leave_free(scene.settings().disk_reserve_bytes + whole as u64 / 2);
    }
    let tablet = scene.start();
    maintain(&tablet);
    assert!((0..2).all(|folder| scene.read_wal(folder).len() < whole / 4), "the fault is too mild");
    fill_both(&scene);
    revocations.chunks(500).for_each(|some| _ = tablet.ledger().deliver(&[some.to_vec()], || {}));
    assert!(!is_revoked(&tablet, &lost[4999]), "the fault is too mild");
    drop(tablet);

    scene.disks().into_iter().for_each(FaultyDisk::make_room);
    scene.assert_no_yes_after_meetings(&scene.start(), &history, &lost);
}

#[test]
fn nor_does_it_keep_a_disk_there_that_was_in_its_reserve_for_a_moment() {
    assert_that_a_dip_ends(2);
}

#[test]
fn nor_does_it_keep_one_there_that_had_little_to_spare() {
    assert_that_a_dip_ends(7);
}

#[test]
fn two_files_give_back_together_what_neither_could_alone() {
    let scene = Tablet::new();
    drop(scene.set_up(&[]));
    let (whole, reserve) = (scene.read_wal(0).len(), scene.settings().disk_reserve_bytes);
    let leave_free = |bytes| scene.disks().into_iter().for_each(|disk| disk.leave_free(bytes));
    (0..2).for_each(|folder| scene.remove_wal(folder));
    leave_free(reserve + whole as u64 / 2);
    let tablet = scene.start();
    for (shortfall, is_borrowed) in [(1, true), (whole, false)] {
        leave_free(reserve - shortfall as u64);
        // On one volume, each would see the other's zeros too.
        scene.copy.leave_free(reserve - shortfall as u64 - u64::from(is_borrowed));
        scene.net.clock.advance(Duration::from_secs(10));
        maintain(&tablet);
        assert_eq!([0, 1].map(|folder| scene.read_wal(folder).len() > whole / 2), [is_borrowed; 2]);
    }
}

/// Above its reserve, the disk has room for one of so many `parts` of the write-ahead log.
fn assert_that_a_dip_ends(parts: u64) {
    let scene = Tablet::new();
    drop(scene.set_up(&[]));
    let (whole, reserve) = (scene.read_wal(0).len(), scene.settings().disk_reserve_bytes);
    scene.remove_wal(0);
    scene.store.leave_free(reserve + whole as u64 / parts);
    let tablet = scene.start();
    maintain(&tablet);
    scene.store.create("another program's").unwrap().write_at(&vec![1; whole / 2], 0).unwrap();
    for _ in 0..2 {
        scene.net.clock.advance(Duration::from_secs(10));
        maintain(&tablet);
        _ = scene.store.remove("another program's").and_then(|()| scene.store.sync_names());
    }
    let intakes = tablet.add_facts(&scene.net.filler(1));
    assert!(intakes.is_ok_and(|it| it == [Intake::Stored]), "the home has kept the room");
}
