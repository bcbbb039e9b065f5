//! A revocation outlasts a store that is wiped or put back.

use std::sync::Arc;

use meetsync::Intake;
use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync_testkit::network::{give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member};
use parking_lot::Mutex;

use crate::bulk::says_yes;
use crate::tablet::{ANY_ROOM, Room, Tablet};

/// The copy is read and written a megabyte at a time.
#[test]
fn thousands_of_subkeys_revocations_that_a_store_held_before_it_had_a_copy_outlast_wipes() {
    let scene = Tablet::new();
    let (net, owner) = (&scene.net, &scene.net.teams[0][4]);
    let keys: Vec<Member> = (0..6000).map(|_| net.enroll(owner, Role::Subkey)).collect();
    let history: Vec<Fact> = keys.iter().flat_map(|key| [key.enrollment(), net.revoke(owner, key)]).collect();
    drop(net.device_on(Arc::new(scene.store.clone()), &net.teams[21][4], &history));
    maintain(&scene.start());
    let size = || {
        scene
            .copy
            .image()
            .iter()
            .filter(|(name, _)| !crate::tablet::is_wal(name))
            .map(|(_, all)| all.len())
            .sum::<usize>()
    };
    let before = size();
    for _ in 0..2 {
        scene.store.restore(Default::default());
        let wiped = scene.start();
        assert!(keys.iter().all(|key| is_revoked(&wiped, key)));
        maintain(&wiped);
        assert!(size() < before + before / 50, "they were copied a second time");
    }
}

#[test]
fn an_old_store_gets_back_every_revocation_and_has_to_catch_up_again() {
    let scene = Tablet::new();
    let (keys, enrollments, junk) = scene.junk();
    drop(scene.set_up(&[&enrollments[..], &junk[..200]].concat()));
    let old = scene.store.image();
    give(&scene.start(), &junk[200..]);
    assert!(scene.start().status().unwrap().caught_up);
    scene.store.restore(old);
    let tablet = scene.start();
    assert!(!tablet.status().unwrap().caught_up && keys.iter().all(|key| is_revoked(&tablet, key)));
}

#[test]
fn a_snapshots_revocations_are_copied_before_provisioning_ends() {
    let (scene, snapshot) = (Tablet::new(), Arc::new(FaultyDisk::default()));
    scene.carrier().snapshot(&*snapshot).unwrap();
    let platform = scene.platform(Arc::new(FaultyDisk::default()), Arc::new(scene.copy.clone()));
    meetsync::provision(&platform, snapshot, meetsync::Provenance::ThisMachine, &settings(), &mut |_, _| {})
        .unwrap();
    assert!(is_revoked(&scene.start(), scene.stolen()));
}

/// Between a commit and its copying, one thread fails to copy it, and another begins the file anew.
#[test]
fn a_revocation_that_another_thread_failed_to_copy_is_copied_before_it_is_acknowledged() {
    let scene = Tablet::new();
    let (net, tablet) = (&scene.net, scene.set_up(&[]));
    let others = [2, 3].map(|team| net.revoke(&net.teams[team][0], &net.teams[team][4]));
    let meanwhile = Mutex::new(Some((tablet.clone(), scene.copy.clone())));
    tablet.on_change(move || {
        let Some((tablet, copy)) = meanwhile.lock().take() else { return };
        copy.leave_free(0);
        tablet.add_facts(&others[..1]).unwrap();
        copy.make_room();
        tablet.add_facts(&others[1..]).unwrap();
    });
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    let wiped = scene.start_on(Arc::new(FaultyDisk::default()), scene.copy.durable());
    assert!(is_revoked(&wiped, scene.stolen()));
}

#[test]
fn a_crowd_outlasts_a_wipe_while_the_second_disk_is_full() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (keys, enrollments, revocations) = scene.junk();
        let tablet = scene.set_up(&enrollments);
        scene.copy.leave_free(0);
        assert!(tablet.add_facts(&revocations).unwrap().iter().all(|intake| *intake == Intake::Stored));
        drop(tablet);
        scene.store.restore(Default::default());
        scene.copy.make_room();
        scene.assert_no_yes_after_meetings(&scene.start(), &enrollments, &keys);
    }
}

#[test]
fn a_full_second_disk_costs_no_answer_unless_its_names_overflow_and_the_store_is_lost() {
    for is_wiped in [false, true] {
        for scene in Tablet::with_each(ANY_ROOM) {
            let (keys, enrollments, revocations) = scene.junk();
            drop(scene.set_up(&enrollments));
            let tablet = scene.start();
            scene.copy.leave_free(0);
            assert!(tablet.add_facts(&revocations).unwrap().iter().all(|intake| *intake == Intake::Stored));
            drop(tablet);
            drop(scene.start());
            if is_wiped {
                scene.store.restore(Default::default());
            }
            scene.copy.make_room();
            let tablet = scene.start();
            scene.meet_witnesses(&tablet, &enrollments);
            assert!(keys.iter().all(|key| !says_yes(&tablet, key)));
            assert_eq!(says_yes(&tablet, &scene.net.teams[5][3]), !is_wiped || scene.room != Room::Tiny);
        }
    }
}

/// The call died before the copy had it, and the start that shows it finds the second disk full.
#[test]
fn a_start_that_cannot_copy_a_revocation_keeps_it_in_the_wal() {
    let scene = Tablet::new();
    drop(scene.set_up(&[scene.net.depose(3)]));
    let before = scene.copy.image();
    give(&scene.start(), &scene.revocation());
    for name in scene.copy.list().unwrap().iter().filter(|name| !name.starts_with("seal")) {
        scene.copy.corrupt(name, |bytes| bytes.clone_from(&before[name]));
    }
    scene.copy.leave_free(0);
    assert!(is_revoked(&scene.start(), scene.stolen()));
    scene.store.restore(Default::default());
    scene.copy.make_room();
    assert!(is_revoked(&scene.start(), scene.stolen()));
}
