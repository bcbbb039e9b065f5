//! A full disk drops the revocations of more admins and devices than the spare has slots or bare keys for.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Outcome};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::device;
use crate::spare::Tablet;
use crate::spare_overflow::{meet_witnesses, start_small};

/// Both disks fill up right after the crowd is enrolled, with no maintenance between. Its last tablet is honest.
fn decline_crowd(scene: &Tablet, count: usize) -> (Vec<Member>, Vec<Fact>) {
    let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
    let crowd = (0..=count).map(|_| net.enroll(admin, Role::Device)).collect_vec();
    let history = crowd.iter().map(Member::enrollment).collect_vec();
    drop(scene.set_up(&[]));
    let tablet = start_small(scene);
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
fn the_room_grows_with_the_enrollments_and_outlasts_a_compaction() {
    let scene = Tablet::new();
    let (crowd, history) = decline_crowd(&scene, 1500);
    let tablet = start_small(&scene);
    assert_only_the_honest_one_meets(&scene, &tablet, &crowd);
    meet_witnesses(&scene, &tablet, &history);
    give(&tablet, &scene.net.filler(10));
    tablet.compact(&mut |_, _| {}).unwrap();
    drop(tablet);
    assert_only_the_honest_one_meets(&scene, &start_small(&scene), &crowd);
}

#[test]
fn either_file_is_mended_from_the_other() {
    let scene = Tablet::new();
    let (crowd, _) = decline_crowd(&scene, 100);
    for name in scene.copy.list().unwrap().into_iter().filter(|name| name.starts_with("spare-")) {
        scene.copy.remove(&name).unwrap();
        maintain(&start_small(&scene));
    }
    assert_only_the_honest_one_meets(&scene, &start_small(&scene), &crowd);
}

#[test]
fn a_compaction_gives_back_the_room_that_a_thiefs_enrollments_took() {
    let scene = Tablet::new();
    let (net, thief) = (&scene.net, &scene.net.teams[1][0]);
    let spare_bytes = || -> usize {
        scene
            .copy
            .image()
            .iter()
            .filter(|(name, _)| name.starts_with("spare-"))
            .map(|(_, all)| all.len())
            .sum()
    };
    let (tablet, before) = (scene.set_up(&[]), spare_bytes());
    give(&tablet, &(0..1000).map(|_| net.enroll(thief, Role::Device).enrollment()).collect_vec());
    assert!(spare_bytes() > before);
    give(&tablet, &[net.depose(1)]);
    tablet.compact(&mut |_, _| {}).unwrap();
    assert!(spare_bytes() <= before);
}

/// Fixed room cannot tell it from a newcomer.
#[test]
#[should_panic(expected = "a thief got a meeting")] // Known issue: bug 2.
fn a_key_under_the_mark_whose_enrollment_was_never_held_gets_no_meeting() {
    let scene = Tablet::new();
    let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
    let crowd = (0..100).map(|_| net.enroll(admin, Role::Device)).collect_vec();
    let news = crowd.iter().flat_map(|key| [key.enrollment(), net.revoke(admin, key)]).collect_vec();
    drop(scene.set_up(&[]));
    let tablet = start_small(&scene);
    scene.store.fill_up();
    meet(&device(net, &net.teams[20][4], &news), &tablet);
    scene.store.make_room();
    assert!(crowd.iter().all(|thief| !gets_meeting(&scene, &tablet, thief)), "a thief got a meeting");
}
