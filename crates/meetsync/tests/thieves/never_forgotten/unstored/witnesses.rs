//! A device catches up from one that has only the names of some revoked keys, and is told nothing about those keys.

use std::sync::Arc;

use itertools::{Itertools, iproduct};
use meetsync::fact::{Fact, Role};
use meetsync::{Device, Error, Staleness};
use meetsync_testkit::network::{give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::{device, dock, says_yes};
use crate::tablet::{ANY_ROOM, ROOM_FOR_NAMES, Room, Tablet};

/// A full disk was handed the revocations of so many tablets of one team, and has room again.
fn after_a_full_disk(scene: &Tablet, count: usize) -> (Device, Vec<Member>, Vec<Fact>) {
    let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
    let stolen = (0..count).map(|_| net.enroll(admin, Role::Device)).collect_vec();
    let history = stolen.iter().map(Member::enrollment).collect_vec();
    drop(scene.set_up(&history));
    let tablet = scene.start();
    scene.store.fill_up();
    tablet.add_facts(&stolen.iter().map(|key| net.revoke(admin, key)).collect_vec()).ok();
    scene.store.make_room();
    maintain(&tablet);
    (tablet, stolen, history)
}

#[test]
fn a_wiped_device_catches_up_but_takes_neither_that_witness_nor_the_thief_for_a_word_on_those_keys() {
    for count in [12, 100] {
        let scene = Tablet::with(Room::Small);
        let (net, (tablet, stolen, history)) = (&scene.net, after_a_full_disk(&scene, count));
        let (disk, thief) = (Arc::new(FaultyDisk::default()), stolen.last().unwrap());
        let start = || net.restart(disk.clone(), &net.teams[20][3], settings());
        dock(&start(), &tablet);
        let wiped = start();
        dock(&wiped, &tablet);
        let status = wiped.status().unwrap();
        assert!(status.caught_up && !status.confirmed && says_yes(&wiped, &net.teams[5][3]));
        assert!(stolen.iter().all(|key| !says_yes(&wiped, key)));

        dock(&wiped, &device(net, thief, &history));
        assert!(matches!(wiped.is_trusted(&thief.key()), Err(Error::Stale(Staleness::Unconfirmed { .. }))));
        dock(&wiped, &device(net, &net.teams[8][4], &history));
        assert!(wiped.status().unwrap().confirmed);
    }
}

#[test]
fn such_a_witness_is_no_independent_witness() {
    let scene = Tablet::with(Room::Small);
    let (net, (tablet, stolen, history)) = (&scene.net, after_a_full_disk(&scene, 100));
    let (wiped, thief) = (net.new_device(&net.teams[20][3]), stolen.last().unwrap());
    dock(&wiped, &device(net, thief, &history));
    dock(&wiped, &tablet);
    assert!(!wiped.status().unwrap().confirmed && !says_yes(&wiped, thief));
}

#[test]
fn a_witness_that_had_room_for_all_hands_them_on() {
    for (count, meets_thief_first) in iproduct!([12, 100], [false, true]) {
        let scene = Tablet::new();
        let (net, (tablet, stolen, history)) = (&scene.net, after_a_full_disk(&scene, count));
        let wiped = net.new_device(&net.teams[20][3]);
        if meets_thief_first {
            dock(&wiped, &device(net, stolen.last().unwrap(), &history));
        }
        dock(&wiped, &tablet);
        assert!(says_yes(&wiped, &net.teams[5][3]) && stolen.iter().all(|key| is_revoked(&wiped, key)));
    }
}

#[test]
fn nobody_catches_up_from_one_that_has_raised_the_alarm() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (tablet, stolen, _) = after_a_full_disk(&scene, 100);
        give(&tablet, &[scene.net.depose(3)]);
        tablet.compact(&mut |_, _| {}).unwrap();
        maintain(&tablet);
        let wiped = scene.net.new_device(&scene.net.teams[20][3]);
        dock(&wiped, &tablet);
        assert_eq!(wiped.status().unwrap().caught_up, scene.room != Room::Tiny);
        assert!(stolen.iter().all(|key| !says_yes(&wiped, key)));
    }
}

#[test]
fn a_thief_that_enrolls_a_doubted_key_over_and_over_keeps_nobody_from_catching_up() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (net, (keys, enrollments, junk)) = (&scene.net, scene.junk());
        let again = (0..600).map(|_| net.enroll_again(&net.teams[0][4], &keys[9], Role::Subkey).enrollment());
        drop(scene.set_up(&enrollments[..10].iter().cloned().chain(again).collect_vec()));
        let tablet = scene.start();
        scene.store.fill_up();
        tablet.add_facts(&junk[..10]).ok();
        scene.store.make_room();
        maintain(&tablet);
        let wiped = net.new_device(&net.teams[20][3]);
        dock(&wiped, &tablet);
        assert!(wiped.status().unwrap().caught_up && !says_yes(&wiped, &keys[9]));
    }
}

/// Bug 303. They fit one device's allowance.
#[test]
fn a_thiefs_crowd_keeps_nobody_from_catching_up_however_many_subkeys_it_has() {
    let scene = Tablet::with(Room::Small);
    let (net, thief) = (&scene.net, &scene.net.teams[0][4]);
    let subkeys = (0..16_400).map(|_| net.enroll(thief, Role::Subkey)).collect_vec();
    let mut history = subkeys.iter().map(Member::enrollment).collect_vec();
    // Its revocation is unstored, and it has a second sponsor.
    let twice = &subkeys[99];
    history.push(net.enroll_again(&net.teams[2][4], twice, Role::Subkey).enrollment());
    drop(scene.set_up(&history));
    let tablet = scene.start();
    scene.store.fill_up();
    tablet.add_facts(&subkeys[..100].iter().map(|key| net.revoke(thief, key)).collect_vec()).ok();
    scene.store.make_room();
    give(&tablet, &[net.revoke(&net.teams[0][0], thief)]);

    let new = net.new_device(&net.teams[20][3]);
    dock(&new, &tablet);
    assert!(says_yes(&new, &net.teams[5][3]) && !says_yes(&new, twice));
}
