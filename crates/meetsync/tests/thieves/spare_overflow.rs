//! More revocations come than the spare has slots, and then more than it can keep the keys of.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Caps, Device, Error, Intake, Outcome, Settings, Staleness};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::{device, dock, says_yes};
use crate::spare::Tablet;

/// Its spare has four slots, and places for 64 keys.
fn start_small(scene: &Tablet) -> Device {
    let platform = scene.platform(Arc::new(scene.store.clone()), Arc::new(scene.copy.clone()));
    let settings = Settings { caps: Caps { declined_revocations: 4, ..Caps::default() }, ..settings() };
    Device::open(platform, scene.net.teams[21][4].identity(), settings).unwrap()
}

fn meet_witnesses(scene: &Tablet, tablet: &Device, history: &[Fact]) {
    for witness in [&scene.net.teams[22][4], &scene.net.teams[8][4]] {
        dock(&device(&scene.net, witness, history), tablet);
    }
}

fn decline_and_restart(scene: &Tablet, history: &[Fact], revocations: &[Fact]) -> Device {
    drop(scene.set_up(history));
    let tablet = start_small(scene);
    scene.store.fill_up();
    scene.copy.leave_free(0);
    tablet.add_facts(revocations).ok();
    drop(tablet);
    [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
    let tablet = start_small(scene);
    meet_witnesses(scene, &tablet, history);
    tablet
}

fn is_refused(tablet: &Device, member: &Member) -> bool {
    matches!(tablet.is_trusted(&member.key()), Err(Error::Stale(Staleness::RevocationDeclined { .. })))
}

#[test]
fn a_crowd_stops_no_other_answer_and_its_refusals_end_when_it_comes_again() {
    let scene = Tablet::new();
    let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
    let sibling = net.enroll(&net.teams[0][4], Role::Subkey);
    let history = [&enrollments[..], &[sibling.enrollment()]].concat();
    let tablet = scene.set_up(&history);
    scene.store.fill_up();
    tablet.add_facts(&revocations).ok();
    scene.store.make_room();
    tablet.compact(&mut |_, _| {}).unwrap();
    meet_witnesses(&scene, &tablet, &history);
    assert!(is_refused(&tablet, &keys[299]) && says_yes(&tablet, &sibling));

    dock(&device(net, &net.teams[20][4], &[history, revocations].concat()), &tablet);
    assert!(keys.iter().all(|key| is_revoked(&tablet, key)) && !tablet.is_waiting_for_disk());
    assert_eq!(tablet.status().unwrap().partly_stale, None);
    assert!(tablet.ledger().unvouched_subtrees(tablet.trust().unwrap().view()).unwrap().is_empty());
}

#[test]
fn a_power_loss_at_any_write_brings_back_no_key_that_had_been_kept() {
    let scene = Tablet { copy: FaultyDisk::default().recording_crashes(), ..Tablet::new() };
    let (keys, enrollments, revocations) = scene.junk();
    drop(scene.set_up(&enrollments[..6]));
    let tablet = start_small(&scene);
    scene.store.fill_up();
    tablet.add_facts(&revocations[..4]).ok();
    scene.copy.crashes();
    // Keys nearer to the root push those out.
    let others = (1..5).map(|team| scene.net.revoke(&scene.net.teams[team][0], &scene.net.teams[team][4]));
    tablet.add_facts(&others.collect_vec()).ok();
    for copy in scene.copy.crashes() {
        let tablet = scene.start_on(scene.store.durable(), copy);
        meet_witnesses(&scene, &tablet, &enrollments[..6]);
        assert!(keys[..4].iter().all(|key| !says_yes(&tablet, key)));
    }
}

#[test]
fn beyond_its_share_of_keys_a_thief_silences_its_own_subtree_until_the_operator_speaks() {
    let scene = Tablet::new();
    let (net, (keys, enrollments, junk)) = (&scene.net, scene.junk());
    let neighbour = net.revoke(&net.teams[0][0], &net.teams[0][3]);
    let tablet = decline_and_restart(&scene, &enrollments, &[&junk[..], &[neighbour]].concat());
    assert!(keys.iter().chain([&net.teams[0][3]]).all(|key| !says_yes(&tablet, key)));
    assert!(says_yes(&tablet, &net.teams[0][2]) && is_refused(&tablet, &net.teams[0][4]));

    give(&tablet, &junk);
    tablet.declare_current().unwrap();
    assert!(says_yes(&tablet, &net.teams[0][4]));
    drop(tablet);
    let tablet = start_small(&scene);
    meet_witnesses(&scene, &tablet, &enrollments);
    assert!(says_yes(&tablet, &net.teams[0][4]));
}

#[test]
fn it_is_no_witness_for_a_marked_key_under_another_sponsor_nor_does_a_compaction_clear_that_key() {
    let scene = Tablet::new();
    let (net, (keys, enrollments, junk)) = (&scene.net, scene.junk());
    let moved = net.enroll_again(&net.teams[1][4], &keys[299], Role::Subkey);
    let history = [enrollments, vec![moved.enrollment()]].concat();
    let tablet = decline_and_restart(&scene, &history, &junk);
    give(&tablet, &[net.revoke(&net.teams[0][0], &net.teams[0][4])]);
    let peer = device(net, &net.teams[20][4], &history);
    dock(&peer, &tablet);
    assert!(!says_yes(&tablet, &moved) && !says_yes(&peer, &moved) && says_yes(&peer, &net.teams[1][3]));

    // It drops the enrollment by which the key was known to lie in the marked subtree.
    tablet.compact(&mut |_, _| {}).unwrap();
    drop(tablet);
    let tablet = start_small(&scene);
    meet_witnesses(&scene, &tablet, &history);
    assert!(is_refused(&tablet, &moved));
}

#[test]
fn a_device_whose_own_revocation_may_be_under_the_mark_answers_nothing() {
    let scene = Tablet::new();
    let (net, team) = (&scene.net, &scene.net.teams[21]);
    let crowd = (0..100).map(|_| net.enroll(&team[0], Role::Device)).collect_vec();
    let revocations = crowd.iter().chain([&team[4]]).map(|key| net.revoke(&team[0], key)).collect_vec();
    let tablet =
        decline_and_restart(&scene, &crowd.iter().map(Member::enrollment).collect_vec(), &revocations);
    assert!(is_refused(&tablet, &net.teams[5][3]));
}

#[test]
fn a_full_second_disk_costs_no_answer_unless_the_store_is_lost_too() {
    for is_wiped in [false, true] {
        let scene = Tablet::new();
        let (keys, enrollments, revocations) = scene.junk();
        drop(scene.set_up(&enrollments));
        let tablet = start_small(&scene);
        scene.copy.leave_free(0);
        assert!(tablet.add_facts(&revocations).unwrap().iter().all(|intake| *intake == Intake::Stored));
        drop(tablet);
        drop(start_small(&scene));
        if is_wiped {
            scene.store.restore(Default::default());
        }
        scene.copy.make_room();
        let tablet = start_small(&scene);
        meet_witnesses(&scene, &tablet, &enrollments);
        assert!(keys.iter().all(|key| !says_yes(&tablet, key)));
        assert_eq!(says_yes(&tablet, &scene.net.teams[5][3]), !is_wiped);
    }
}

#[test]
fn a_device_with_no_second_disk_remembers_more_than_its_eight_slots() {
    let Tablet { net, store, .. } = Tablet::new();
    let tablet = net.device_on(Arc::new(store.clone()), &net.teams[21][4], &[]);
    store.fill_up();
    tablet.add_facts(&net.teams[..20].iter().map(|team| net.revoke(&team[0], &team[4])).collect_vec()).ok();
    drop(tablet);
    store.make_room();
    let tablet = net.restart(Arc::new(store), &net.teams[21][4], settings());
    for witness in [&net.teams[22][4], &net.teams[8][3]] {
        dock(&device(&net, witness, &[]), &tablet);
    }
    assert!(net.teams[..20].iter().all(|team| !says_yes(&tablet, &team[4]) && says_yes(&tablet, &team[3])));
}

/// Each call brings valid revocations of keys that nobody knows, which a damaged store cannot tell.
#[test]
fn a_thiefs_calls_during_a_repair_crowd_out_no_carrier() {
    both_ways(|order| {
        let scene = Tablet::new();
        let (net, thief) = (&scene.net, &scene.net.teams[0][0]);
        drop(scene.damaged("index-"));
        let tablet = start_small(&scene);
        let puppets = (0..100).map(|_| net.enroll(thief, Role::Device)).collect_vec();
        let junk = puppets.iter().flat_map(|key| [key.enrollment(), net.revoke(thief, key)]).collect_vec();
        meet(&device(net, thief, &junk), &tablet);
        let news = net.teams[1..11].iter().map(|team| net.revoke(&team[0], &team[4])).collect_vec();
        let carrier = device(net, &net.teams[20][4], &news);
        let [dialer, listener] = order([&tablet, &carrier]);
        assert!(meet(dialer, listener).iter().all(|report| report.outcome == Outcome::Cut));
        maintain(&tablet);
        for witness in [&net.teams[22][4], &net.teams[8][3], &net.teams[21][0]] {
            dock(&device(net, witness, &[]), &tablet);
        }
        assert!(
            net.teams[1..11].iter().all(|team| !says_yes(&tablet, &team[4]) && says_yes(&tablet, &team[3]))
        );
    });
}

/// The call died before the copy had it, and the start that shows it finds the second disk full.
#[test]
fn a_start_that_cannot_copy_a_revocation_keeps_it_in_the_spare() {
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

/// A sound device drops such a revocation too. Only its key stayed, until a restart, with nothing to store.
#[test]
fn a_strangers_revocation_that_came_during_a_repair_leaves_no_doubt_behind() {
    let scene = Tablet::new();
    let (net, tablet) = (&scene.net, scene.damaged("index-"));
    let stranger = net.enroll(&net.teams[0][0], Role::Device);
    let news = [stranger.enrollment(), net.revoke(&net.teams[0][0], &stranger)];
    meet(&device(net, &net.teams[0][0], &news), &tablet);
    maintain(&tablet);
    give(&tablet, &news[..1]);
    assert!(tablet.ledger().unvouched_subtrees(tablet.trust().unwrap().view()).unwrap().is_empty());
}
