//! A revocation that comes while the store is damaged is kept, whatever happens next.

use std::io::ErrorKind;
use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::platform::Disk;
use meetsync::{DiskError, Error, Fault, Intake, Outcome, Provenance};
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{give, is_revoked, maintain, settings};

use crate::bulk::device;
use crate::tablet::Tablet;

#[test]
fn the_operators_revocation_is_acknowledged_during_a_repair_and_outlasts_a_power_loss() {
    let scene = Tablet::new();
    assert_eq!(scene.damaged("index-").add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    scene.assert_thief_stays_out(&scene.start_on(scene.store.durable(), scene.copy.durable()));
}

#[test]
fn and_the_loss_of_any_file_beside_the_store() {
    let scene = Tablet::new();
    scene.damaged("index-").add_facts(&scene.revocation()).unwrap();
    let beside = scene.copy.list().unwrap().into_iter().map(|name| (1, name));
    for (folder, lost) in beside.chain([(0, scene.wal_in(0))]) {
        let [store, copy] = scene.disks().map(FaultyDisk::durable);
        [&store, &copy][folder].remove(&lost).unwrap();
        scene.assert_thief_stays_out(&scene.start_on(store, copy));
    }
}

#[test]
fn the_device_answers_nothing_until_its_store_has_taken_that() {
    let scene = Tablet::new();
    let tablet = scene.damaged("index-");
    tablet.add_facts(&scene.revocation()).unwrap();
    let (watcher, stolen) = (tablet.clone(), scene.stolen().key());
    tablet.on_change(move || {
        assert!(watcher.trust().ok().is_none_or(|trust| trust.is_revoked(&stolen).unwrap()))
    });
    scene.assert_thief_stays_out(&tablet);
}

#[test]
fn other_facts_are_refused_during_a_repair_but_a_revocation_among_them_is_kept() {
    let scene = Tablet::new();
    let tablet = scene.damaged("index-");
    let refused = tablet.add_facts(&[&scene.revocation()[..], &scene.net.filler(1)].concat());
    assert!(matches!(refused, Err(Error::Disk(DiskError::Damaged(_)))));
    scene.assert_thief_stays_out(&tablet);
}

/// With the log lost, the announcement names an enrollment that only a later meeting brings back.
#[test]
fn a_carriers_announcement_is_taken_during_a_repair() {
    for (lost, restarts) in itertools::iproduct!(["index-", "facts-"], [false, true]) {
        both_ways(|order| {
            let scene = Tablet::new();
            let (tablet, carrier) = (scene.damaged(lost), scene.carrier());
            let [dialer, listener] = order([&tablet, &carrier]);
            let reports = meet(dialer, listener);
            assert!(reports.iter().all(|report| report.outcome == Outcome::Cut && !report.witnessed));
            assert!(reports.iter().any(|report| report.fault == Some(Fault::Disk)));
            scene.assert_thief_stays_out(&if restarts { scene.start() } else { tablet });
        });
    }
}

#[test]
fn the_thief_that_brings_its_enrollment_back_is_no_witness() {
    let scene = Tablet::new();
    let tablet = scene.damaged("facts-");
    meet(&scene.carrier(), &tablet);
    maintain(&tablet);
    meet(&device(&scene.net, scene.stolen(), &[]), &tablet);
    assert!(!tablet.status().unwrap().caught_up);
}

#[test]
fn a_datagram_is_taken_during_a_repair() {
    let scene = Tablet::new();
    let datagram = scene.carrier().datagram(&scene.stolen().key(), 200).unwrap().unwrap();
    scene.damaged("index-").hear_datagram(&datagram).unwrap_err();
    scene.assert_thief_stays_out(&scene.start());
}

#[test]
fn a_strangers_revocation_that_came_during_a_repair_is_not_stored() {
    let scene = Tablet::new();
    let (net, tablet) = (&scene.net, scene.damaged("index-"));
    let stranger = net.enroll(&net.teams[0][0], Role::Device);
    let news = [stranger.enrollment(), net.revoke(&net.teams[0][0], &stranger)];
    meet(&device(net, &net.teams[0][0], &news), &tablet);
    maintain(&tablet);
    assert!(!is_revoked(&tablet, &stranger) && !tablet.is_waiting_for_disk());
}

/// A sound device drops such a revocation too.
#[test]
fn a_strangers_revocation_that_came_during_a_repair_leaves_no_doubt_behind() {
    let scene = Tablet::new();
    let (net, tablet) = (&scene.net, scene.damaged("index-"));
    let stranger = net.enroll(&net.teams[0][0], Role::Device);
    let news = [stranger.enrollment(), net.revoke(&net.teams[0][0], &stranger)];
    meet(&device(net, &net.teams[0][0], &news), &tablet);
    maintain(&tablet);
    give(&tablet, &news[..1]);
    assert!(tablet.read().unwrap().unvouched_subtrees().unwrap().is_empty());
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
    scene.assert_no_yes_after_meetings(&tablet, &handover, std::slice::from_ref(&stolen));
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
    scene.copy.fail_writes_after(0, ErrorKind::Other);
    tablet.add_facts(&scene.revocation()).unwrap_err();
    scene.copy.stop_failing();
    scene.assert_thief_stays_out(&scene.start());
}

#[test]
fn a_full_second_disk_does_not_keep_it_to_one_copy() {
    for is_wiped in [false, true] {
        let scene = Tablet::new();
        let tablet = scene.damaged("index-");
        scene.copy.leave_free(0);
        assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
        drop(tablet);
        scene.copy.make_room();
        if is_wiped {
            scene.store.restore(Default::default());
        }
        scene.assert_thief_stays_out(&scene.start());
    }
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
