//! More revocations come than a full disk's write-ahead log holds, and then more than it can keep the names of.

use std::sync::Arc;
use std::time::Duration;

use itertools::{Itertools, iproduct};
use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Error, Outcome, Staleness};
use meetsync_testkit::disk::Image;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::{device, dock, says_yes};
use crate::tablet::{ANY_ROOM, ROOM_FOR_NAMES, Room, Tablet};

fn hand_in_when_full_and_restart(scene: &Tablet, history: &[Fact], revocations: &[Fact]) -> Device {
    drop(scene.set_up(history));
    let tablet = scene.start();
    scene.store.fill_up();
    scene.copy.leave_free(0);
    tablet.add_facts(revocations).ok();
    drop(tablet);
    [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
    let tablet = scene.start();
    scene.meet_witnesses(&tablet, history);
    tablet
}

fn image_of(disk: &dyn Disk) -> Image {
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        assert_eq!(file.read_at(&mut bytes, 0).unwrap(), bytes.len());
        (name, bytes)
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

fn is_refused(tablet: &Device, member: &Member) -> bool {
    matches!(tablet.is_trusted(&member.key()), Err(Error::Stale(Staleness::RevocationDeclined { .. })))
}

#[test]
fn a_crowd_stops_no_other_answer_and_its_refusals_end_when_it_comes_again() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
        let sibling = net.enroll(&net.teams[0][4], Role::Subkey);
        let history = [&enrollments[..], &[sibling.enrollment()]].concat();
        let tablet = scene.set_up(&history);
        scene.store.fill_up();
        tablet.add_facts(&revocations).ok();
        scene.store.make_room();
        tablet.compact(&mut |_, _| {}).unwrap();
        scene.meet_witnesses(&tablet, &history);
        scene.assert_revoked_or_unstored(&tablet, &keys[299]);
        assert!(says_yes(&tablet, &sibling));

        dock(&device(net, &net.teams[20][4], &[history, revocations].concat()), &tablet);
        assert!(keys.iter().all(|key| is_revoked(&tablet, key)) && !tablet.is_waiting_for_disk());
        assert_eq!(tablet.status().unwrap().partly_stale, None);
        assert!(tablet.read().unwrap().unvouched_subtrees().unwrap().is_empty());
    }
}

#[test]
fn a_power_loss_at_any_write_brings_back_no_key_that_had_been_kept() {
    let scene = Tablet::with(Room::Small);
    let (keys, enrollments, revocations) = scene.junk();
    drop(scene.set_up(&enrollments[..6]));
    let tablet = scene.start();
    scene.store.fill_up();
    tablet.add_facts(&revocations[..4]).ok();
    let [store, copy] = scene.disks().map(|disk| disk.clone().recording_crashes());
    // Keys nearer to the root compete with those.
    let others = (1..5).map(|team| scene.net.revoke(&scene.net.teams[team][0], &scene.net.teams[team][4]));
    tablet.add_facts(&others.collect_vec()).ok();
    let images = |disk: FaultyDisk| disk.crashes().iter().map(|disk| image_of(&**disk)).collect_vec();
    for (store, copy) in iproduct!(images(store), images(copy)) {
        let [store, copy] = [store, copy].map(|image| Arc::new(FaultyDisk::holding(image)));
        let tablet = scene.start_on(store, copy);
        scene.meet_witnesses(&tablet, &enrollments[..6]);
        assert!(keys[..4].iter().all(|key| !says_yes(&tablet, key)));
    }
}

#[test]
fn a_thief_silences_other_keys_only_beyond_the_room_for_names_and_until_the_operator_speaks() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (net, (keys, enrollments, junk)) = (&scene.net, scene.junk());
        let neighbour = net.revoke(&net.teams[0][0], &net.teams[0][3]);
        let tablet = hand_in_when_full_and_restart(&scene, &enrollments, &[&junk[..], &[neighbour]].concat());
        assert!(keys.iter().chain([&net.teams[0][3]]).all(|key| !says_yes(&tablet, key)));
        for key in [&net.teams[0][2], &net.teams[0][4]] {
            assert!(if scene.room == Room::Tiny { is_refused(&tablet, key) } else { says_yes(&tablet, key) });
        }

        give(&tablet, &junk);
        tablet.declare_handed_in_again().unwrap();
        assert!(is_revoked(&tablet, &net.teams[0][3]));
        // No meeting has counted under the alarm.
        if scene.room == Room::Tiny {
            scene.meet_witnesses(&tablet, &enrollments);
        }
        assert!(says_yes(&tablet, &net.teams[0][4]));
        drop(tablet);
        let tablet = scene.start();
        scene.meet_witnesses(&tablet, &enrollments);
        assert!(says_yes(&tablet, &net.teams[0][4]));
    }
}

#[test]
fn it_is_no_witness_for_a_doubted_key_under_another_sponsor_nor_does_a_compaction_clear_that_key() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (net, (keys, enrollments, junk)) = (&scene.net, scene.junk());
        let moved = net.enroll_again(&net.teams[1][4], &keys[299], Role::Subkey);
        let history = [enrollments, vec![moved.enrollment()]].concat();
        let tablet = hand_in_when_full_and_restart(&scene, &history, &junk);
        give(&tablet, &[net.revoke(&net.teams[0][0], &net.teams[0][4])]);
        let peer = device(net, &net.teams[20][4], &history);
        dock(&peer, &tablet);
        assert!(!says_yes(&tablet, &moved) && !says_yes(&peer, &moved) && says_yes(&peer, &net.teams[1][3]));

        // It drops the enrollment under the thief.
        tablet.compact(&mut |_, _| {}).unwrap();
        drop(tablet);
        let tablet = scene.start();
        scene.meet_witnesses(&tablet, &history);
        scene.assert_revoked_or_unstored(&tablet, &moved);
    }
}

#[test]
fn a_device_whose_own_revocation_came_behind_a_crowd_answers_nothing() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (net, team) = (&scene.net, &scene.net.teams[21]);
        let crowd = (0..100).map(|_| net.enroll(&team[0], Role::Device)).collect_vec();
        let revocations = crowd.iter().chain([&team[4]]).map(|key| net.revoke(&team[0], key)).collect_vec();
        let tablet = hand_in_when_full_and_restart(
            &scene,
            &crowd.iter().map(Member::enrollment).collect_vec(),
            &revocations,
        );
        let answer = tablet.is_trusted(&net.teams[5][3].key());
        match scene.room {
            Room::Tiny => assert!(is_refused(&tablet, &net.teams[5][3]), "{answer:?}"),
            _ => assert!(matches!(answer, Err(Error::Stale(Staleness::Excluded))), "{answer:?}"),
        }
    }
}

/// That word is asked for after a move or a boot, when the operator knows nothing of what a full disk has dropped.
#[test]
fn declaring_it_current_frees_no_key() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (keys, enrollments, junk) = scene.junk();
        let tablet = hand_in_when_full_and_restart(&scene, &enrollments, &junk);
        tablet.declare_current().unwrap();
        assert!(keys.iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
    }
}

/// A hundred tablets of a team were revoked. Returns the last of them, and what the team has enrolled.
fn after_a_teams_crowd(scene: &Tablet) -> (Device, Member, Vec<Fact>) {
    let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
    let mut crowd = (0..100).map(|_| net.enroll(admin, Role::Device)).collect_vec();
    let (history, revocations): (Vec<_>, Vec<_>) =
        crowd.iter().map(|key| (key.enrollment(), net.revoke(admin, key))).unzip();
    drop(hand_in_when_full_and_restart(scene, &history, &revocations));
    (scene.start(), crowd.pop().unwrap(), history)
}

#[test]
fn a_key_in_a_crowd_is_no_witness() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (tablet, thief, history) = after_a_teams_crowd(&scene);
        dock(&device(&scene.net, &thief, &history), &tablet);
        assert!(!says_yes(&tablet, &scene.net.teams[5][3]) && !says_yes(&tablet, &thief));
    }
}

#[test]
fn a_key_in_a_crowd_gets_no_meeting() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (tablet, thief, history) = after_a_teams_crowd(&scene);
        let (caller, news) = (device(&scene.net, &thief, &history), scene.net.filler(2));
        give(&tablet, &news[..1]);
        give(&caller, &news[1..]);
        let [_, report] = meet(&caller, &tablet);
        // Under the alarm anybody may be revoked, so it only swaps revocations.
        let outcome = if scene.room == Room::Tiny { Outcome::Cut } else { Outcome::Refused };
        assert!(report.outcome == outcome && !report.witnessed, "a thief got a meeting");
        assert_eq!([&caller, &tablet].map(|side| count_held(side, &news)), [1, 1]);
    }
}

/// A tight disk passes over so many keys with their revocations. Another sponsor then enrolls them all.
fn assert_no_yes_under_another_sponsor_for(count: usize, rooms: &[Room]) {
    for scene in Tablet::with_each(rooms) {
        let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
        drop(scene.set_up(&[]));
        let tablet = scene.start();
        scene.store.fill_up();
        let news = [&enrollments[..count], &revocations[..count]].concat();
        meet(&device(net, &net.teams[20][4], &news), &tablet);
        scene.store.make_room();
        let moved = keys[..count].iter().map(|key| net.enroll_again(&net.teams[1][4], key, Role::Subkey));
        scene.meet_witnesses(&tablet, &moved.map(|key| key.enrollment()).collect_vec());
        assert!(says_yes(&tablet, &net.teams[1][4]));
        assert!(keys[..count].iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
    }
}

#[test]
fn control_a_key_that_was_passed_over_gets_no_yes_under_another_sponsor() {
    assert_no_yes_under_another_sponsor_for(12, ANY_ROOM);
}

#[test]
fn nor_does_one_of_a_hundred() {
    assert_no_yes_under_another_sponsor_for(100, ROOM_FOR_NAMES);
}

#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 13.
fn nor_does_one_that_was_passed_over_beyond_the_room_for_names() {
    assert_no_yes_under_another_sponsor_for(100, &[Room::Tiny]);
}

/// The log has the revocations that had room, and only names are left. The files go, and the device runs for another minute.
fn assert_no_yes_after_a_restart(removes_files: bool) {
    let scene = Tablet::with(Room::Small);
    let (keys, enrollments, junk) = scene.junk();
    let tablet = hand_in_when_full_and_restart(&scene, &enrollments[..10], &junk[..10]);
    maintain(&tablet);
    (0..2).filter(|_| removes_files).for_each(|folder| scene.remove_wal(folder));
    scene.net.clock.advance(Duration::from_secs(60));
    while tablet.needs_maintenance() {
        tablet.maintain().unwrap();
    }
    drop(tablet);
    let tablet = scene.start();
    scene.meet_witnesses(&tablet, &enrollments[..10]);
    assert!(keys[..10].iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
}

#[test]
fn control_names_outlast_a_quiet_minute_and_a_restart() {
    assert_no_yes_after_a_restart(false);
}

#[test]
fn removed_files_are_made_again_for_names_alone() {
    assert_no_yes_after_a_restart(true);
}

/// An app sleeps for as long as it is told, and must not show that the disk is failing.
#[test]
fn names_alone_wake_an_app_but_do_not_wait_for_the_disk() {
    let scene = Tablet::with(Room::Small);
    let (_, enrollments, junk) = scene.junk();
    let tablet = hand_in_when_full_and_restart(&scene, &enrollments[..10], &junk[..10]);
    maintain(&tablet);
    assert!(!tablet.is_waiting_for_disk() && !tablet.needs_maintenance());
    assert_eq!(tablet.next_check_in(), Duration::from_secs(10));
    give(&tablet, &junk[..10]);
    maintain(&tablet);
    assert!(tablet.next_check_in() > Duration::from_secs(60), "it goes on waking for nothing");
}

#[test]
fn the_alarm_outlasts_a_compaction_and_the_loss_of_each_file_in_turn_and_no_peer_takes_its_word() {
    let scene = Tablet::with(Room::Tiny);
    let (net, (keys, enrollments, junk)) = (&scene.net, scene.junk());
    let moved = net.enroll_again(&net.teams[1][4], &keys[299], Role::Subkey);
    let history = [enrollments, vec![moved.enrollment()]].concat();
    let tablet = hand_in_when_full_and_restart(&scene, &history, &junk);
    give(&tablet, &[net.revoke(&net.teams[0][0], &net.teams[0][4])]);
    let peer = device(net, &net.teams[20][4], &history);
    dock(&peer, &tablet);
    assert!(is_refused(&tablet, &moved) && !says_yes(&peer, &moved));

    tablet.compact(&mut |_, _| {}).unwrap();
    drop(tablet);
    for folder in 0..2 {
        scene.remove_wal(folder);
        maintain(&scene.start());
    }
    let tablet = scene.start();
    scene.meet_witnesses(&tablet, &history);
    assert!(is_refused(&tablet, &moved));
}

#[test]
fn and_a_wipe() {
    let scene = Tablet::with(Room::Tiny);
    let (keys, enrollments, junk) = scene.junk();
    drop(hand_in_when_full_and_restart(&scene, &enrollments, &junk));
    scene.store.restore(Default::default());
    scene.assert_no_yes_after_meetings(&scene.start(), &enrollments, &keys);
}
