//! The spare against a second fault, and against a thief that knows its rules.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Announcement, Message};
use meetsync::platform::Disk;
use meetsync::{Device, Error, Intake, Provenance, Refusal, Side, Staleness};
use meetsync_testkit::link::{meet, meet_through};
use meetsync_testkit::network::{is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member};
use parking_lot::Mutex;

use crate::bulk::{device, dock, says_yes};
use crate::by_hand::{assert_ended_because, channel_of, raw, tell};
use crate::spare::Tablet;

/// Three honest witnesses that hold `history` and nothing later.
#[track_caller]
fn assert_no_yes_after_meetings(scene: &Tablet, tablet: &Device, history: &[Fact], revoked: &[Member]) {
    let net = &scene.net;
    for witness in [&net.teams[22][4], &net.teams[8][4], &net.teams[21][0]] {
        dock(&device(net, witness, history), tablet);
        assert!(revoked.iter().all(|member| !says_yes(tablet, member)), "a yes for a revoked key");
    }
}

/// The revocation of a key that was handed over is announced whole, and so names no enrollment that is missing.
#[test]
fn an_announced_revocation_waits_for_its_key_if_the_repair_has_lost_that() {
    let scene = Tablet::new();
    let net = &scene.net;
    let successor = net.admin(&net.coordinators[1], "r1/t1");
    let stolen = net.enroll_again(&successor, scene.stolen(), Role::Device);
    let handover = [successor.enrollment(), stolen.enrollment(), net.depose(1)];
    let carrier =
        device(net, &net.teams[20][4], &[&handover[..], &[net.revoke(&successor, &stolen)]].concat());
    let tablet = scene.damaged("facts-");
    meet(&carrier, &tablet);
    maintain(&tablet);
    assert_no_yes_after_meetings(&scene, &tablet, &handover, std::slice::from_ref(&stolen));
    assert!(is_revoked(&tablet, &stolen) && !tablet.is_waiting_for_disk());
}

#[test]
fn a_revocation_that_is_acknowledged_during_a_repair_is_no_sign_of_a_loss() {
    for restarts in [false, true] {
        let scene = Tablet::new();
        let tablet = scene.damaged("index-");
        assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
        let tablet = if restarts { scene.start() } else { tablet };
        maintain(&tablet);
        assert!(is_revoked(&tablet, scene.stolen()) && tablet.status().unwrap().caught_up);
    }
}

#[test]
fn a_revocation_is_kept_but_not_acknowledged_during_a_repair_if_it_can_be_kept_only_once() {
    let scene = Tablet::new();
    let tablet = scene.damaged("index-");
    scene.copy.leave_free(0);
    tablet.add_facts(&scene.revocation()).unwrap_err();
    scene.copy.make_room();
    scene.assert_thief_stays_out(&scene.start());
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

/// A new key, and its enrollment and revocation.
fn revoked_recruit(scene: &Tablet) -> (Member, [Fact; 2]) {
    let admin = &scene.net.teams[1][0];
    let recruit = scene.net.enroll(admin, Role::Device);
    let facts = [recruit.enrollment(), scene.net.revoke(admin, &recruit)];
    (recruit, facts)
}

#[test]
fn a_thiefs_junk_does_not_push_out_a_revocation_that_was_passed_over() {
    let scene = Tablet::new();
    let (net, (_, enrollments, junk), (recruit, news)) = (&scene.net, scene.junk(), revoked_recruit(&scene));
    let tablet = scene.set_up(&enrollments);
    scene.store.fill_up();
    meet(&device(net, &net.teams[20][4], &news), &tablet);
    meet(&device(net, &net.teams[0][4], &[&enrollments[..], &junk].concat()), &tablet);
    scene.store.make_room();
    assert_no_yes_after_meetings(&scene, &tablet, &news[..1], &[recruit]);
}

#[test]
fn the_spare_takes_its_room_once_a_disk_that_was_full_at_the_start_has_some() {
    let scene = Tablet::new();
    drop(scene.set_up(&[]));
    // As after an upgrade.
    scene
        .copy
        .remove(scene.copy.list().unwrap().iter().find(|name| name.starts_with("spare-")).unwrap())
        .unwrap();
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
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Refused(Refusal::DiskFull)]);
    drop(tablet);
    [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
    scene.assert_thief_stays_out(&scene.start());
}

#[test]
fn a_device_that_has_declined_its_own_admins_revocation_is_excluded_after_a_restart_too() {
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

/// Were they kept as if the disk had declined them, they would overflow the spare of a sound device.
#[test]
fn revocations_before_a_malformed_end_do_not_reach_the_spare() {
    let scene = Tablet::new();
    let (net, (_, enrollments, junk)) = (&scene.net, scene.junk());
    let tablet = scene.set_up(&enrollments);
    let Message::Facts(mut bytes) = raw(&junk) else { unreachable!() };
    bytes.push(0xff);
    let report = tell(&net.teams[0][4], &tablet, vec![vec![Message::Facts(bytes)]]);
    assert_ended_because(report, "not packed as they should be");
    maintain(&tablet);
    drop(tablet);
    assert!(scene.start().status().unwrap().caught_up);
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

/// The reads fail from any one on, while the two come for the first time, or again after a full disk passed over them.
#[test]
fn failing_reads_do_not_part_a_new_key_from_its_revocation() {
    for was_passed_over in [false, true] {
        for reads in 0.. {
            let scene = Tablet::new();
            let (recruit, news) = revoked_recruit(&scene);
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
fn more_revocations_than_the_spare_holds_outlast_a_wipe_while_the_second_disk_is_full() {
    let scene = Tablet::new();
    let (keys, enrollments, revocations) = scene.junk();
    let tablet = scene.set_up(&enrollments);
    scene.copy.leave_free(0);
    assert!(tablet.add_facts(&revocations).unwrap().iter().all(|intake| *intake == Intake::Stored));
    drop(tablet);
    scene.store.restore(Default::default());
    scene.copy.make_room();
    assert_no_yes_after_meetings(&scene, &scene.start(), &enrollments, &keys);
}

#[test]
fn more_revocations_than_the_spare_holds_are_not_passed_over() {
    let scene = Tablet::new();
    let (keys, enrollments, revocations) = scene.junk();
    let tablet = scene.set_up(&[]);
    scene.store.fill_up();
    let groups = enrollments
        .iter()
        .zip(revocations)
        .map(|(enrollment, revocation)| vec![enrollment.clone(), revocation]);
    tablet.ledger().deliver(&groups.collect::<Vec<_>>(), || {}).unwrap();
    scene.store.make_room();
    assert_no_yes_after_meetings(&scene, &tablet, &enrollments, &keys);
}

/// As many announcements as the spare has places.
fn announce_junk(scene: &Tablet, tablet: &Device) {
    for junk in 0..=u8::MAX {
        let announcement = Announcement { latest: vec![junk].into(), count: 0, cells: Default::default() };
        let mut channel = channel_of(&scene.net.teams[0][4], Side::Listener);
        let mut session = tablet.meet(Side::Dialer).unwrap();
        channel.read(&session.transmit().unwrap(), &mut Vec::new()).unwrap();
        session.receive(&channel.write([Message::Announcement(announcement)].into_iter()).unwrap());
    }
}

#[test]
fn junk_during_a_repair_does_not_push_out_a_revocation_that_was_passed_over() {
    let scene = Tablet::new();
    let (net, (recruit, news)) = (&scene.net, revoked_recruit(&scene));
    let tablet = scene.set_up(&net.filler(300));
    scene.store.fill_up();
    meet(&device(net, &net.teams[20][4], &news), &tablet);
    drop(tablet);
    let index = scene.store.list().unwrap().into_iter().filter(|name| name.starts_with("index-"));
    index.for_each(|name| scene.store.remove(&name).unwrap());
    scene.store.make_room();
    let tablet = scene.start();
    tablet.status().unwrap_err();
    announce_junk(&scene, &tablet);
    maintain(&tablet);
    assert_no_yes_after_meetings(&scene, &tablet, &news[..1], &[recruit]);
}

/// The meeting comes before maintenance has noticed the room.
#[test]
fn a_revocation_that_was_passed_over_before_a_restart_crosses_in_the_first_meeting_with_room() {
    let scene = Tablet::new();
    let (net, (recruit, news)) = (&scene.net, revoked_recruit(&scene));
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
fn a_thiefs_snapshot_does_not_catch_up_a_device_that_heard_of_its_revocation_during_a_repair() {
    for provenance in [Provenance::ThisMachine, Provenance::Outside] {
        let (scene, snapshot) = (Tablet::new(), Arc::new(FaultyDisk::default()));
        meet(&scene.carrier(), &scene.damaged("index-"));
        device(&scene.net, scene.stolen(), &[]).snapshot(&*snapshot).unwrap();
        scene.store.restore(Default::default());
        let platform = scene.platform(Arc::new(scene.store.clone()), Arc::new(scene.copy.clone()));
        meetsync::provision(&platform, snapshot, provenance, &settings(), &mut |_, _| {}).unwrap();
        let tablet = scene.start();
        assert!(is_revoked(&tablet, scene.stolen()) && !tablet.status().unwrap().caught_up);
    }
}

#[test]
fn a_thiefs_junk_on_a_full_disk_stops_no_answer_outside_its_subtree_after_a_restart() {
    let scene = Tablet::new();
    let (net, (_, enrollments, junk)) = (&scene.net, scene.junk());
    let tablet = scene.set_up(&enrollments);
    scene.store.fill_up();
    meet(&device(net, &net.teams[0][4], &[enrollments, junk].concat()), &tablet);
    drop(tablet);
    scene.store.make_room();
    assert!(scene.start().status().unwrap().caught_up, "it has to catch up again");
}

#[test]
fn a_carriers_announcement_is_taken_during_a_repair_after_a_thiefs_junk() {
    let scene = Tablet::new();
    let tablet = scene.damaged("index-");
    announce_junk(&scene, &tablet);
    meet(&scene.carrier(), &tablet);
    maintain(&tablet);
    assert_no_yes_after_meetings(&scene, &tablet, &[], &[scene.stolen().clone()]);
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
