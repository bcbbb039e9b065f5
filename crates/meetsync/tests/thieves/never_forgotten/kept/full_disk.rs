//! A revocation that comes while a disk is full or failing is kept, and so is its key's name if it has no room.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::Fact;
use meetsync::meeting::wire::Message;
use meetsync::{Device, Error, Intake, Platform, Provenance, Staleness};
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::link::{meet, meet_through};
use meetsync_testkit::network::{give, is_revoked, maintain, open_caught_up, settings};

use crate::bulk::{device, dock, says_yes};
use crate::by_hand::{assert_ended_because, raw, tell};
use crate::tablet::{ANY_ROOM, ROOM_FOR_NAMES, Room, Tablet};

#[test]
fn it_outlasts_a_wipe_and_a_crash_at_any_write_while_the_log_follows() {
    let scene = Tablet::with(Room::Small);
    let tablet = scene.set_up(&[]);
    scene.store.fill_up();
    scene.copy.leave_free(0);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    scene.copy.clone().recording_crashes();
    [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
    maintain(&tablet);
    for copy in scene.copy.crashes() {
        assert!(is_revoked(&scene.start_on(Arc::new(FaultyDisk::default()), copy), scene.stolen()));
    }
}

#[test]
fn maintenance_falls_due_until_both_disks_have_taken_it() {
    let scene = Tablet::new();
    let tablet = scene.set_up(&[]);
    [&scene.store, &scene.copy].into_iter().for_each(|disk| disk.fail_writes_after(0, ErrorKind::Other));
    tablet.add_facts(&scene.revocation()).unwrap_err();
    maintain(&tablet);
    assert!(tablet.is_waiting_for_disk() && !tablet.needs_maintenance());

    scene.copy.stop_failing();
    scene.net.clock.advance(Duration::from_secs(10));
    assert!(tablet.needs_maintenance());
    maintain(&tablet);
    scene.store.stop_failing();
    scene.assert_thief_stays_out(&scene.start());
}

#[test]
fn a_thiefs_junk_pushes_no_other_revocation_out_and_stops_no_answer_outside_its_subtree() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (net, (keys, enrollments, junk)) = (&scene.net, scene.junk());
        let tablet = scene.set_up(&enrollments);
        scene.store.fill_up();
        scene.copy.leave_free(0);
        for revocations in [&junk[..], &scene.revocation(), &junk] {
            tablet.add_facts(revocations).ok();
        }
        drop(tablet);

        let tablet = scene.start();
        dock(&device(net, &net.teams[22][4], &enrollments), &tablet);
        assert!(keys.iter().chain([scene.stolen()]).all(|key| !says_yes(&tablet, key)));
        assert!(says_yes(&tablet, &net.teams[0][3]) && says_yes(&tablet, &net.teams[1][3]));

        [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
        maintain(&tablet);
        scene.assert_revoked_or_unstored(&tablet, &keys[299]);
        scene.assert_thief_stays_out(&tablet);
        assert!(keys.iter().all(|key| !says_yes(&tablet, key)));
    }
}

#[test]
fn a_crowd_of_revocations_outlasts_a_restart() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
        let tablet = scene.set_up(&enrollments);
        scene.store.fill_up();
        tablet.add_facts(&revocations).ok();
        drop(tablet);
        scene.store.make_room();
        let tablet = scene.start();
        for witness in [&net.teams[22][4], &net.teams[8][4]] {
            dock(&device(net, witness, &enrollments), &tablet);
        }
        assert!(keys.iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
    }
}

#[test]
fn a_device_with_no_room_for_its_own_chain_keeps_the_revocation_that_shuts_it_out() {
    let scene = Tablet::new();
    let (net, admin) = (&scene.net, &scene.net.teams[21][0]);
    let platform = scene.platform(Arc::new(scene.store.clone()), Arc::new(scene.copy.clone()));
    Device::open(platform, net.root.identity(), settings()).unwrap();
    scene.store.fill_up();
    meet(&scene.start(), &device(net, &net.teams[20][4], &[net.depose(21)]));
    scene.store.make_room();
    assert!(is_revoked(&scene.start(), admin));
}

#[test]
fn a_device_with_no_room_for_its_own_chain_shows_it_with_the_revocation_that_it_holds() {
    let scene = Tablet::new();
    let (net, own) = (&scene.net, &scene.net.teams[21][4]);
    let platform = scene.platform(Arc::new(scene.store.clone()), Arc::new(scene.copy.clone()));
    let revocation = net.revoke(&net.teams[21][0], own);
    Device::open(platform, net.root.identity(), settings()).unwrap().add_facts(&[revocation]).unwrap();
    scene.store.fill_up();
    let peer = net.new_device(&net.teams[20][4]);
    // The link could drop after any flight.
    meet_through(&scene.start(), &peer, |to, bytes| {
        to.receive(bytes);
        assert!(!peer.trust().unwrap().looks_trusted(&own.key()).unwrap());
    });
}

#[test]
fn a_snapshot_is_provisioned_although_the_second_disk_is_full() {
    let (scene, snapshot) = (Tablet::new(), Arc::new(FaultyDisk::default()));
    scene.carrier().snapshot(&*snapshot).unwrap();
    scene.copy.leave_free(0);
    let platform = scene.platform(Arc::new(scene.store.clone()), Arc::new(scene.copy.clone()));
    meetsync::provision(&platform, snapshot, Provenance::ThisMachine, &settings(), &mut |_, _| {}).unwrap();
    assert!(scene.start().status().unwrap().caught_up);
}

#[test]
fn a_thiefs_junk_does_not_push_out_a_revocation_that_was_passed_over() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (net, (_, enrollments, junk), (recruit, news)) =
            (&scene.net, scene.junk(), scene.revoked_recruit());
        let tablet = scene.set_up(&enrollments);
        scene.store.fill_up();
        meet(&device(net, &net.teams[20][4], &news), &tablet);
        meet(&device(net, &net.teams[0][4], &[&enrollments[..], &junk].concat()), &tablet);
        scene.store.make_room();
        scene.assert_no_yes_after_meetings(&tablet, &news[..1], &[recruit]);
    }
}

#[test]
fn the_wal_takes_its_room_once_a_disk_that_was_full_at_the_start_has_some() {
    let scene = Tablet::new();
    drop(scene.set_up(&[]));
    // As after an upgrade.
    scene.remove_wal(1);
    scene.copy.leave_free(0);
    let tablet = scene.start();
    while tablet.maintain().is_ok_and(|worked| worked) {}
    scene.copy.make_room();
    scene.net.clock.advance(Duration::from_secs(10));
    while tablet.needs_maintenance() {
        tablet.maintain().unwrap();
    }
    scene.store.fill_up();
    scene.copy.leave_free(0);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    drop(tablet);
    [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
    let wiped = scene.start_on(Arc::new(FaultyDisk::default()), scene.copy.durable());
    assert!(is_revoked(&wiped, scene.stolen()));
    scene.assert_thief_stays_out(&scene.start());
}

#[test]
fn a_full_device_that_has_heard_its_own_admins_revocation_is_excluded_after_a_restart_too() {
    let scene = Tablet::new();
    let (net, tablet) = (&scene.net, scene.set_up(&[]));
    scene.store.fill_up();
    meet(&tablet, &device(net, &net.teams[20][4], &[net.depose(21)]));
    drop(tablet);
    let tablet = scene.start();
    meet(&tablet, &device(net, &net.teams[22][4], &[]));
    assert!(matches!(tablet.is_trusted(&net.teams[21][0].key()), Err(Error::Stale(Staleness::Excluded))));
    scene.store.make_room();
    maintain(&tablet);
    assert!(is_revoked(&tablet, &net.teams[21][0]));
}

/// Were they kept as if the disk had failed, they would overflow the write-ahead log of a sound device.
#[test]
fn revocations_before_a_malformed_end_are_not_kept() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (net, (_, enrollments, junk)) = (&scene.net, scene.junk());
        let tablet = scene.set_up(&enrollments);
        let Message::Facts(mut bytes) = raw(&junk) else { unreachable!() };
        bytes.push(0xff);
        let report = tell(&net.teams[0][4], &tablet, vec![vec![Message::Facts(bytes)]]);
        assert_ended_because(report, "not packed as they should be");
        maintain(&tablet);
        drop(tablet);
        let tablet = scene.start();
        assert!(
            tablet.status().unwrap().caught_up
                && junk.iter().all(|it| tablet.fact(&it.id()).unwrap().is_none())
        );
    }
}

/// The reads fail from any one on, while the two come for the first time, or again after a full disk passed over them.
#[test]
fn failing_reads_do_not_part_a_new_key_from_its_revocation() {
    for was_passed_over in [false, true] {
        for reads in 0.. {
            let scene = Tablet::new();
            let (recruit, news) = scene.revoked_recruit();
            drop(scene.set_up(&[]));
            let tablet = scene.start();
            let deliver = |facts: &[Fact]| tablet.ledger().deliver(&[facts.to_vec()], || {});
            if was_passed_over {
                scene.store.fill_up();
                deliver(&news).unwrap();
            }
            scene.store.time_out(reads, usize::MAX);
            deliver(&news[usize::from(was_passed_over)..]).ok();
            scene.store.stop_failing();
            maintain(&tablet);
            assert!(is_revoked(&tablet, &recruit), "after {reads} reads");
            if scene.store.failed_reads() == 0 {
                break;
            }
        }
    }
}

#[test]
fn a_crowd_of_new_keys_is_not_passed_over() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (keys, enrollments, revocations) = scene.junk();
        let tablet = scene.set_up(&[]);
        scene.store.fill_up();
        let groups = enrollments
            .iter()
            .zip(revocations)
            .map(|(enrollment, revocation)| vec![enrollment.clone(), revocation]);
        tablet.ledger().deliver(&groups.collect::<Vec<_>>(), || {}).unwrap();
        scene.store.make_room();
        scene.assert_no_yes_after_meetings(&tablet, &enrollments, &keys);
    }
}

/// The meeting comes before maintenance has noticed the room.
#[test]
fn a_revocation_that_was_passed_over_before_a_restart_crosses_in_the_first_meeting_with_room() {
    let scene = Tablet::new();
    let (net, (recruit, news)) = (&scene.net, scene.revoked_recruit());
    let tablet = scene.set_up(&[]);
    scene.store.fill_up();
    meet(&device(net, &net.teams[20][4], &news), &tablet);
    drop(tablet);
    let (tablet, peer) = (scene.start(), device(net, &net.teams[22][4], &news[..1]));
    scene.store.make_room();
    meet(&tablet, &peer);
    assert!(is_revoked(&peer, &recruit));
}

#[test]
fn a_thiefs_junk_on_a_full_disk_stops_no_answer_outside_its_subtree_after_a_restart() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (net, (_, enrollments, junk)) = (&scene.net, scene.junk());
        let tablet = scene.set_up(&enrollments);
        scene.store.fill_up();
        meet(&device(net, &net.teams[0][4], &[enrollments, junk].concat()), &tablet);
        drop(tablet);
        scene.store.make_room();
        assert!(scene.start().status().unwrap().caught_up, "it has to catch up again");
    }
}

#[test]
fn restarts_give_a_thief_no_new_share_at_another_teams_cost() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (net, (_, enrollments, junk)) = (&scene.net, scene.junk());
        drop(scene.set_up(&enrollments));
        scene.store.fill_up();
        for junk in junk.chunks(20) {
            scene.start().add_facts(junk).ok();
        }
        let honest = (1..9).map(|team| net.revoke(&net.teams[team][0], &net.teams[team][4])).collect_vec();
        let tablet = scene.start();
        tablet.add_facts(&honest).ok();
        scene.store.make_room();
        maintain(&tablet);
        scene.meet_witnesses(&tablet, &enrollments);
        assert!(
            net.teams[1..9].iter().all(|team| !says_yes(&tablet, &team[4]))
                && says_yes(&tablet, &net.teams[1][3])
        );
        give(&tablet, &honest);
        maintain(&tablet);
        let unvouched = tablet.read().unwrap().unvouched_subtrees().unwrap();
        assert!(unvouched.iter().all(|subtree| subtree.contains(&net.teams[0][4].key())), "{unvouched:?}");
    }
}

#[test]
fn a_device_with_no_second_disk_remembers_twenty() {
    for scene in Tablet::with_each(ROOM_FOR_NAMES) {
        let (net, store, own) = (&scene.net, &scene.store, &scene.net.teams[21][4]);
        let platform = Platform { disk: Arc::new(store.clone()), ..net.platform() };
        let tablet = open_caught_up(platform, &net.root, own.identity(), scene.settings());
        give(&tablet, &net.enrollments());
        store.fill_up();
        tablet
            .add_facts(&net.teams[..20].iter().map(|team| net.revoke(&team[0], &team[4])).collect_vec())
            .ok();
        drop(tablet);
        store.make_room();
        let tablet = net.restart(Arc::new(store.clone()), own, scene.settings());
        for witness in [&net.teams[22][4], &net.teams[8][3]] {
            dock(&device(net, witness, &[]), &tablet);
        }
        assert!(
            net.teams[..20].iter().all(|team| !says_yes(&tablet, &team[4]) && says_yes(&tablet, &team[3]))
        );
    }
}
