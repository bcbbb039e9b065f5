//! The write-ahead log's files are damaged, lost, old or unwritable.

use super::*;

/// The stolen key's revocation is acknowledged, and the log lacks it. Returns the write-ahead log's files from before.
fn acknowledge_on_a_full_disk(scene: &Scene) -> [Vec<u8>; 2] {
    let tablet = scene.full_tablet(&[]);
    let before = [0, 1].map(|folder| scene.disks[folder].image()[&scene.wal_in(folder)].clone());
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    drop(tablet);
    scene.disks.iter().for_each(FaultyDisk::make_room);
    before
}

#[test]
fn damage_to_every_copy_of_a_revocation_that_the_log_lacks_gives_no_yes() {
    for is_other_behind in [false, true] {
        let scene = Scene::new();
        let before = acknowledge_on_a_full_disk(&scene);
        for (folder, at) in [0, 1].map(|folder| (folder, scene.place_in(folder))) {
            scene.disks[folder].corrupt(&scene.wal_in(folder), |bytes| bytes[at] ^= 1);
        }
        if is_other_behind {
            scene.disks[1].corrupt(&scene.wal_in(1), |bytes| bytes.clone_from(&before[1]));
        }
        drop(scene.start_on(scene.own_disks()));
        let tablet = scene.start_on(scene.own_disks());
        assert!(!scene.comes_to_trust(&tablet, &[], scene.stolen()), "a wrong yes");
        give(&tablet, &scene.revocation());
        tablet.declare_handed_in_again().unwrap();
        assert!(scene.comes_to_trust(&tablet, &[], &scene.net.teams[5][3]));
    }
}

#[test]
fn the_same_damage_costs_nothing_once_the_log_has_it() {
    let scene = Scene::new();
    acknowledge_on_a_full_disk(&scene);
    maintain(&scene.start_on(scene.own_disks()));
    for (folder, at) in [0, 1].map(|folder| (folder, scene.place_in(folder))) {
        scene.disks[folder].corrupt(&scene.wal_in(folder), |bytes| bytes[at] ^= 1);
    }
    let tablet = scene.start_on(scene.own_disks());
    assert!(tablet.status().unwrap().caught_up && is_revoked(&tablet, scene.stolen()));
    assert!(scene.comes_to_trust(&tablet, &[], &scene.net.teams[5][3]));
}

#[test]
fn the_loss_of_both_files_is_noticed() {
    let scene = Scene::new();
    acknowledge_on_a_full_disk(&scene);
    (0..2).for_each(|folder| scene.disks[folder].remove(&scene.wal_in(folder)).unwrap());
    let tablet = scene.start_on(scene.own_disks());
    assert!(!tablet.status().unwrap().caught_up);
    assert!(scene.comes_to_trust(&tablet, &[], &scene.net.teams[5][3]));
}

#[test]
fn a_bad_sector_in_one_file_stops_the_answers_only_while_it_has_the_only_copy() {
    for (bad, is_other_behind, is_in_label) in itertools::iproduct!(0..2, [false, true], [false, true]) {
        let scene = Scene::new();
        let before = acknowledge_on_a_full_disk(&scene);
        if is_other_behind {
            scene.disks[1 - bad].corrupt(&scene.wal_in(1 - bad), |bytes| bytes.clone_from(&before[1 - bad]));
        }
        scene.disks[bad].spoil(&scene.wal_in(bad), if is_in_label { 0 } else { scene.place_in(bad) });
        let tablet = scene.start_on(scene.own_disks());
        assert!(!scene.comes_to_trust(&tablet, &[], scene.stolen()), "a wrong yes");
        assert_eq!(
            scene.comes_to_trust(&tablet, &[], &scene.net.teams[5][3]),
            is_in_label || !is_other_behind
        );
        scene.make_room(&tablet);
        assert!(
            scene.comes_to_trust(&tablet, &[], &scene.net.teams[5][3]) && is_revoked(&tablet, scene.stolen())
        );
    }
}

/// It names an enrollment that the old store lacks.
#[test]
fn a_datagram_that_was_put_in_force_after_a_repair_outlasts_an_old_copy_of_the_store() {
    let scene = Scene::new();
    let (net, tablet) = (&scene.net, scene.full_tablet(&scene.net.filler(300)));
    scene.make_room(&tablet);
    let (old, lost) = (scene.disks[0].image(), net.enroll(&net.teams[1][0], Role::Device));
    give(&tablet, &[lost.enrollment()]);
    drop(tablet);
    scene.disks[0].remove("head").unwrap();
    let carrier = net.device(&net.teams[20][4], &[lost.enrollment(), net.revoke(&net.teams[1][0], &lost)]);
    let tablet = scene.start_on(scene.own_disks());
    tablet.hear_datagram(&carrier.datagram(&lost.key(), 200).unwrap().unwrap()).unwrap_err();
    scene.disks[1].leave_free(0);
    (0..20).for_each(|_| _ = tablet.maintain());
    assert!(is_revoked(&tablet, &lost));
    drop(tablet);
    scene.disks[0].restore(old);
    scene.disks[1].make_room();
    assert!(
        !scene.comes_to_trust(&scene.start_on(scene.own_disks()), &[lost.enrollment()], &lost),
        "a wrong yes"
    );
}

/// A bit flips in the second folder's file, and a day later the store is wiped.
#[test]
fn damage_to_one_file_is_mended_while_the_device_runs() {
    let scene = Scene::new();
    let tablet = scene.full_tablet(&[]);
    give(&tablet, &scene.revocation());
    let at = scene.place_in(1);
    scene.disks[1].corrupt(&scene.wal_in(1), |bytes| bytes[at] ^= 1);
    scene.net.clock.advance(Duration::from_secs(86_400));
    (0..20).for_each(|_| _ = tablet.maintain());
    drop(tablet);
    scene.disks.iter().for_each(FaultyDisk::make_room);
    scene.disks[0].restore(Default::default());
    assert!(is_revoked(&scene.start_on(scene.own_disks()), scene.stolen()));
}

/// Only a disk with birthmarks has its folder stamps renewed.
#[test]
fn a_power_loss_at_any_step_of_a_commit_loses_nothing_acknowledged_and_raises_no_false_alarm() {
    let (net, mut cuts) = (&mut Some(Network::new()), 0);
    for (first, step, seed) in itertools::iproduct!(0..2, 0..12, 0..20) {
        let disks =
            [0, 100].map(|more| FaultyDisk::new(fastrand::Rng::with_seed(seed + more)).with_birthmarks());
        let scene = Scene { net: net.take().unwrap(), disks, settings: settings() };
        let tablet = scene.full_tablet(&[]);
        scene.make_room(&tablet);
        scene.disks[first].fail_after(step, DiskFault::PowerLoss);
        scene.disks[1 - first].fail_after(seed as usize % 12, DiskFault::PowerLoss);
        let is_acknowledged = tablet.add_facts(&scene.revocation()).is_ok();
        drop(tablet);
        for disk in &scene.disks {
            cuts += usize::from(disk.halted().is_some());
            disk.stop_failing();
            disk.recover_from(DiskFault::PowerLoss);
        }
        let tablet = scene.start_on(scene.own_disks());
        assert!(tablet.status().unwrap().confirmed, "a false alarm: {first} {step} {seed}");
        assert!(!is_acknowledged || is_revoked(&tablet, scene.stolen()), "lost: {first} {step} {seed}");
        *net = Some(scene.net);
    }
    assert!(cuts > 500, "the fault is too mild to test anything");
}

/// Another program takes the room that the file had.
#[test]
fn a_full_disk_acknowledges_nothing_that_only_one_file_has() {
    for lost in 0..2 {
        let scene = Scene::new();
        let (tablet, revocation) = (scene.full_tablet(&[]), scene.revocation());
        scene.disks[lost].remove(&scene.wal_in(lost)).unwrap();
        scene.disks[lost].leave_free(0);
        for _ in 0..2 {
            assert!(tablet.add_facts(&revocation).is_err());
        }
        let peer = scene.net.device(&scene.net.teams[8][4], &[]);
        assert_eq!(meet(&peer, &tablet).map(|report| report.outcome), [Outcome::Cut; 2]);
        assert!(is_revoked(&peer, scene.stolen()) && is_revoked(&tablet, scene.stolen()));
        // That is far too little for a whole file.
        scene.disks[lost].leave_free(8 << 10);
        scene.net.clock.advance(Duration::from_secs(11));
        _ = tablet.maintain();
        assert_eq!(tablet.add_facts(&revocation).unwrap(), [Intake::AlreadyHeld]);
        let disks = scene.disks.each_ref().map(FaultyDisk::durable);
        disks[1 - lost].remove(&scene.wal_in(1 - lost)).unwrap();
        assert!(is_revoked(&scene.start_on(disks), scene.stolen()));
    }
}

#[test]
fn a_file_that_is_cut_short_or_stays_unreadable_is_replaced() {
    for (folder, is_short) in itertools::iproduct!(0..2, [false, true]) {
        let scene = Scene::new();
        acknowledge_on_a_full_disk(&scene);
        let (disk, name) = (&scene.disks[folder], scene.wal_in(folder));
        let size = disk.image()[&name].len();
        if is_short {
            disk.corrupt(&name, |bytes| bytes.truncate(4100));
        } else {
            disk.spoil(&name, 0);
        }
        let (old, tablet) = (disk.open(&name).unwrap(), scene.start_on(scene.own_disks()));
        scene.net.clock.advance(Duration::from_secs(61));
        maintain(&tablet);
        old.write_at(b"the old file", size as u64).unwrap();
        assert_eq!(disk.image()[&name].len(), if is_short { size + 12 } else { size });
        assert!(scene.place_in(folder) > 0 && scene.comes_to_trust(&tablet, &[], &scene.net.teams[5][3]));
    }
}

#[test]
fn a_file_system_that_copies_on_write_takes_revocations_when_it_is_full() {
    let scene = Scene::new();
    let tablet = scene.full_tablet(&[]);
    scene.disks.iter().for_each(FaultyDisk::copy_on_write);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    let tablet = scene.start_on(scene.disks.each_ref().map(FaultyDisk::durable));
    assert!(is_revoked(&tablet, scene.stolen()));
}

#[test]
fn a_flipped_bit_costs_nothing_on_a_full_disk_with_no_second_folder() {
    let (scene, disk) = (Scene::new(), Arc::<FaultyDisk>::default());
    let (net, [revocation]) = (&scene.net, scene.revocation());
    let tablet = net.device_on(disk.clone(), &net.teams[21][4], &[]);
    disk.fill_up();
    give(&tablet, std::slice::from_ref(&revocation));
    drop(tablet);
    for (name, bytes) in disk.image() {
        if let Some(at) = bytes.windows(64).position(|window| window == revocation.signature().0) {
            disk.corrupt(&name, |bytes| bytes[at] ^= 1);
        }
    }
    assert!(is_revoked(&net.restart(disk, &net.teams[21][4], settings()), scene.stolen()));
}
