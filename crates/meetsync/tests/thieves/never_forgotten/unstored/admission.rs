//! A full disk is handed the revocations of more admins and devices than its write-ahead log holds. None of them gets a meeting.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::device;
use crate::tablet::{ROOM_FOR_NAMES, Room, Tablet};

/// Both disks fill up right after the crowd is enrolled, with no maintenance between. Its last tablet is honest.
fn revoke_crowd(scene: &Tablet, count: usize) -> (Vec<Member>, Vec<Fact>) {
    let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
    let crowd = (0..=count).map(|_| net.enroll(admin, Role::Device)).collect_vec();
    let history = crowd.iter().map(Member::enrollment).collect_vec();
    drop(scene.set_up(&[]));
    let tablet = scene.start();
    tablet.add_facts(&history).unwrap();
    scene.store.fill_up();
    scene.copy.leave_free(0);
    tablet.add_facts(&crowd[..count].iter().map(|key| net.revoke(admin, key)).collect_vec()).ok();
    drop(tablet);
    [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
    (crowd, history)
}

fn gets_meeting(scene: &Tablet, tablet: &Device, caller: &Member) -> bool {
    meet(&device(&scene.net, caller, &caller.chain), tablet)[1].outcome != Outcome::Refused
}

#[track_caller]
fn assert_only_the_honest_one_meets(scene: &Tablet, tablet: &Device, crowd: &[Member]) {
    let (honest, thieves) = crowd.split_last().unwrap();
    let mut some = thieves.iter().rev().step_by(thieves.len() / 8);
    assert!(some.all(|thief| !gets_meeting(scene, tablet, thief)), "a thief got a meeting");
    assert!(gets_meeting(scene, tablet, honest));
}

#[test]
fn only_the_honest_one_of_1500_meets_also_after_a_compaction() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (crowd, history) = revoke_crowd(&scene, 1500);
        let tablet = scene.start();
        assert_only_the_honest_one_meets(&scene, &tablet, &crowd);
        scene.meet_witnesses(&tablet, &history);
        give(&tablet, &scene.net.filler(10));
        tablet.compact(&mut |_, _| {}).unwrap();
        drop(tablet);
        assert_only_the_honest_one_meets(&scene, &scene.start(), &crowd);
    }
}

#[test]
fn either_file_is_mended_from_the_other() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (crowd, _) = revoke_crowd(&scene, 100);
        for folder in 0..2 {
            scene.remove_wal(folder);
            maintain(&scene.start());
        }
        assert_only_the_honest_one_meets(&scene, &scene.start(), &crowd);
    }
}

#[test]
fn a_thiefs_enrollments_do_not_grow_the_wal() {
    let scene = Tablet::new();
    let (net, thief) = (&scene.net, &scene.net.teams[1][0]);
    let sizes = || [0, 1].map(|folder| scene.read_wal(folder).len());
    let (tablet, before) = (scene.set_up(&[]), sizes());
    give(&tablet, &(0..1000).map(|_| net.enroll(thief, Role::Device).enrollment()).collect_vec());
    assert_eq!(sizes(), before);
    give(&tablet, &[net.depose(1)]);
    tablet.compact(&mut |_, _| {}).unwrap();
    assert_eq!(sizes(), before);
}

fn assert_no_new_key_gets_a_meeting(rooms: &[Room]) {
    for scene in Tablet::with_each(rooms) {
        let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
        let crowd = (0..100).map(|_| net.enroll(admin, Role::Device)).collect_vec();
        let news = crowd.iter().flat_map(|key| [key.enrollment(), net.revoke(admin, key)]).collect_vec();
        drop(scene.set_up(&[]));
        let tablet = scene.start();
        scene.store.fill_up();
        meet(&device(net, &net.teams[20][4], &news), &tablet);
        scene.store.make_room();
        assert!(crowd.iter().all(|thief| !gets_meeting(&scene, &tablet, thief)), "a thief got a meeting");
    }
}

#[test]
fn a_key_in_a_crowd_whose_enrollment_was_never_held_gets_no_meeting() {
    assert_no_new_key_gets_a_meeting(ROOM_FOR_NAMES);
}

/// Fixed room cannot tell it from a newcomer.
#[test]
#[should_panic(expected = "a thief got a meeting")] // Known issue: bug 2.
fn nor_does_one_beyond_the_room_for_names() {
    assert_no_new_key_gets_a_meeting(&[Room::Tiny]);
}
