//! What the second copy cannot take is in another file before the device shows it.

use std::sync::{Arc, OnceLock};

use meetsync::fact::Fact;
use meetsync::platform::Disk;
use meetsync::{Platform, Provenance, provision};
use meetsync_testkit::network::{is_revoked, maintain};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::device;
use crate::tablet::{ANY_ROOM, Room, Tablet};

/// As the command does, which leaves the second copy to the first start.
fn provision_store_alone(scene: &Tablet, history: &[Fact]) {
    let snapshot = Arc::new(FaultyDisk::default());
    device(&scene.net, &scene.net.teams[20][4], history).snapshot(&*snapshot).unwrap();
    let platform = Platform::on(Arc::new(scene.store.clone()));
    provision(&platform, snapshot, Provenance::ThisMachine, &scene.settings(), &mut |_, _| ()).unwrap();
}

fn spoil_revocation_of(scene: &Tablet, member: &Member) {
    let logs = scene.store.image().into_iter().filter(|(name, _)| name.starts_with("facts"));
    for (name, bytes) in logs {
        let place = bytes.windows(32).rposition(|window| window == member.key().0);
        place.into_iter().for_each(|place| scene.store.spoil(&name, place));
    }
}

fn lose_copy_on_a_full_disk(scene: &Tablet) {
    let copy = scene.copy.list().unwrap().into_iter().find(|name| name.starts_with("revocations"));
    scene.copy.remove(&copy.unwrap()).and_then(|()| scene.copy.sync_names()).unwrap();
    scene.copy.leave_free(0);
}

#[test]
fn a_bad_sector_at_the_first_start_leaves_no_shown_revocation_in_the_log_alone() {
    let scene = Tablet::new();
    let (keys, enrollments, junk) = scene.junk();
    provision_store_alone(&scene, &[&enrollments[..], &junk, &scene.revocation()].concat());
    spoil_revocation_of(&scene, &keys[100]);
    let tablet = scene.start();
    assert!(scene.store.failed_reads() > 0);
    let assert_kept_if_shown = || {
        let is_shown = tablet.trust().is_ok_and(|trust| trust.is_revoked(&scene.stolen().key()).unwrap());
        let wiped = scene.start_on(Arc::new(FaultyDisk::default()), scene.copy.durable());
        assert!(!is_shown || is_revoked(&wiped, scene.stolen()), "a wipe has taken it back");
        is_shown
    };
    assert_kept_if_shown();
    scene.store.stop_failing();
    maintain(&tablet);
    assert!(assert_kept_if_shown());
}

#[test]
fn a_copy_that_is_lost_on_a_full_disk_and_a_later_wipe_give_no_yes() {
    for (room, is_restarted) in itertools::iproduct!(ANY_ROOM, [false, true]) {
        let scene = Tablet::with(*room);
        let (keys, enrollments, revocations) = scene.junk();
        provision_store_alone(&scene, &[&enrollments[..], &revocations].concat());
        let mut tablet = scene.start();
        maintain(&tablet);
        lose_copy_on_a_full_disk(&scene);
        if is_restarted {
            drop(tablet);
            tablet = scene.start();
        }
        tablet.ledger().check_second_copy_soon();
        while let Ok(true) = tablet.maintain() {}
        let wiped = scene.start_on(Arc::new(FaultyDisk::default()), scene.copy.durable());
        scene.assert_no_yes_after_meetings(&wiped, &enrollments, &keys);
    }
}

#[test]
fn a_later_start_does_not_read_again_what_the_wal_stands_in_for() {
    let scene = Tablet::with(Room::Small);
    let (keys, enrollments, revocations) = scene.junk();
    provision_store_alone(&scene, &[&enrollments[..], &revocations, &scene.net.filler(1000)].concat());
    maintain(&scene.start());
    lose_copy_on_a_full_disk(&scene);
    drop(scene.start());

    spoil_revocation_of(&scene, &keys[100]);
    let tablet = scene.start();
    assert!(is_revoked(&tablet, &keys[299]));
    let wiped = scene.start_on(Arc::new(FaultyDisk::default()), scene.copy.durable());
    scene.assert_no_yes_after_meetings(&wiped, &enrollments, &keys);
}

/// Compares what a later start reads, as `measure` counts it, with 30 revocations and with 300.
fn assert_that_a_start_does_not_grow(harm: fn(&Tablet), measure: fn(&Tablet) -> u64) {
    let [few, many] = [30, 300].map(|count| {
        let scene = Tablet::with(Room::Small);
        let (_, enrollments, revocations) = scene.junk();
        provision_store_alone(
            &scene,
            &[&enrollments, &revocations[..count], &scene.net.filler(1000)].concat(),
        );
        maintain(&scene.start());
        harm(&scene);
        drop(scene.start());
        scene.disks().into_iter().for_each(FaultyDisk::reset_usage);
        let tablet = scene.start();
        while let Ok(true) = tablet.maintain() {}
        measure(&scene)
    });
    assert!(many < few * 13 / 10, "it grows from {few} to {many}");
}

#[test]
#[should_panic(expected = "it grows")] // Known issue: bug 1470.
fn a_start_reads_no_more_of_a_larger_second_copy() {
    assert_that_a_start_does_not_grow(|_| (), |scene| scene.copy.usage().bytes_read);
}

#[test]
#[should_panic(expected = "it grows")] // Known issue: bug 1544.
fn nor_of_the_store_while_more_names_stand_in_for_that() {
    assert_that_a_start_does_not_grow(lose_copy_on_a_full_disk, |scene| scene.store.usage().reads as u64);
}

#[test]
fn the_reads_of_the_store_do_not_grow_without_those_names() {
    assert_that_a_start_does_not_grow(|_| (), |scene| scene.store.usage().reads as u64);
}

#[test]
fn revocations_with_no_room_in_wal_are_not_seen_before_they_are_in_the_second_folder() {
    for is_copy_full in [false, true] {
        let scene = Tablet::with(Room::Small);
        let ((keys, enrollments, revocations), tablet) = (scene.junk(), scene.set_up(&[]));
        maintain(&tablet);
        if is_copy_full {
            scene.copy.leave_free(0);
        } else {
            // The copy has yet to be written again, so no commit appends to it in the usual way.
            tablet.ledger().store().compact(&|_| false, &mut |_, _| ()).unwrap();
        }
        let (when_seen, key) = (Arc::new(OnceLock::new()), keys[0].key());
        let (watched, copy, image) = (tablet.clone(), scene.copy.clone(), when_seen.clone());
        tablet.on_change(move || {
            if watched.ledger().store().view().unwrap().is_revoked(&key).unwrap() {
                image.get_or_init(|| copy.durable());
            }
        });
        tablet.ledger().add(&[&enrollments[..40], &revocations[..40]].concat()).unwrap();
        let wiped = scene.start_on(Arc::new(FaultyDisk::default()), when_seen.wait().clone());
        scene.assert_no_yes_after_meetings(&wiped, &enrollments, &keys[..40]);
    }
}
