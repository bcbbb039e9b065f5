//! More revocations come than the spare has slots, and then more than it can keep the keys of.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Caps, Device, Error, Intake, Outcome, Settings, Side, Staleness};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::{device, dock, says_yes};
use crate::by_hand::{Call, last_words};
use crate::spare::Tablet;

/// Its spare has four slots, and places for 64 keys.
pub fn start_small(scene: &Tablet) -> Device {
    let platform = scene.platform(Arc::new(scene.store.clone()), Arc::new(scene.copy.clone()));
    let settings = Settings { caps: Caps { home_bytes: 4096, ..Caps::default() }, ..settings() };
    Device::open(platform, scene.net.teams[21][4].identity(), settings).unwrap()
}

pub fn meet_witnesses(scene: &Tablet, tablet: &Device, history: &[Fact]) {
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
    tablet.declare_handed_in_again().unwrap();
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

/// That word is asked for after a move or a boot, when the operator knows nothing of what a full disk has dropped.
#[test]
fn declaring_it_current_does_not_end_the_mark() {
    let scene = Tablet::new();
    let (keys, enrollments, junk) = scene.junk();
    let tablet = decline_and_restart(&scene, &enrollments, &junk);
    tablet.declare_current().unwrap();
    assert!(keys.iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
}

/// A team's revocations have left a mark. Returns the last of the revoked tablets, and what the team has enrolled.
fn with_a_marked_team(scene: &Tablet) -> (Device, Member, Vec<Fact>) {
    let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
    let mut crowd = (0..100).map(|_| net.enroll(admin, Role::Device)).collect_vec();
    let (history, revocations): (Vec<_>, Vec<_>) =
        crowd.iter().map(|key| (key.enrollment(), net.revoke(admin, key))).unzip();
    drop(decline_and_restart(scene, &history, &revocations));
    (start_small(scene), crowd.pop().unwrap(), history)
}

#[test]
fn a_key_under_the_mark_is_no_witness() {
    let scene = Tablet::new();
    let (tablet, thief, history) = with_a_marked_team(&scene);
    dock(&device(&scene.net, &thief, &history), &tablet);
    assert!(!says_yes(&tablet, &scene.net.teams[5][3]) && !says_yes(&tablet, &thief));
}

#[test]
fn a_key_under_the_mark_gets_no_meeting() {
    let scene = Tablet::new();
    let (tablet, thief, history) = with_a_marked_team(&scene);
    let reports = meet(&device(&scene.net, &thief, &history), &tablet);
    assert!(reports[1].outcome == Outcome::Refused, "a thief got a meeting");
}

/// A tight disk passes over so many keys with their revocations. Another sponsor then enrolls them all.
fn assert_no_yes_under_another_sponsor_for(count: usize) {
    let scene = Tablet::new();
    let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
    drop(scene.set_up(&[]));
    let tablet = start_small(&scene);
    scene.store.fill_up();
    let news = [&enrollments[..count], &revocations[..count]].concat();
    meet(&device(net, &net.teams[20][4], &news), &tablet);
    scene.store.make_room();
    let moved = keys[..count].iter().map(|key| net.enroll_again(&net.teams[1][4], key, Role::Subkey));
    meet_witnesses(&scene, &tablet, &moved.map(|key| key.enrollment()).collect_vec());
    assert!(says_yes(&tablet, &net.teams[1][4]));
    assert!(keys[..count].iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
}

#[test]
fn control_a_bare_key_that_was_passed_over_gets_no_yes_under_another_sponsor() {
    assert_no_yes_under_another_sponsor_for(12);
}

#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 3.
fn nor_does_one_that_was_passed_over_under_the_mark() {
    assert_no_yes_under_another_sponsor_for(100);
}

/// A thief hands a damaged store so many revocations of its own subkeys, and never again.
fn after_a_thiefs_call_with(scene: &Tablet, count: usize) -> Device {
    let (net, (_, enrollments, junk)) = (&scene.net, scene.junk());
    let history = [&enrollments[..count], &net.filler(300)].concat();
    drop(scene.set_up(&history));
    let indexes = scene.store.list().unwrap().into_iter().filter(|name| name.starts_with("index-"));
    indexes.for_each(|name| scene.store.remove(&name).unwrap());
    let tablet = start_small(scene);
    assert!(tablet.status().is_err());
    Call::new(&net.teams[0][4], Side::Listener, &tablet).say(junk[..count].iter().map(last_words));
    maintain(&tablet);
    meet_witnesses(scene, &tablet, &enrollments[..count]);
    tablet
}

fn lets_a_newcomer_catch_up(scene: &Tablet, tablet: &Device) -> bool {
    let newcomer = scene.net.new_device(&scene.net.teams[21][3]);
    dock(&newcomer, tablet);
    newcomer.status().unwrap().caught_up
}

#[test]
fn control_a_thiefs_call_during_a_repair_keeps_nobody_from_catching_up() {
    let scene = Tablet::new();
    assert!(lets_a_newcomer_catch_up(&scene, &after_a_thiefs_call_with(&scene, 3)));
}

#[test]
fn nor_does_one_that_leaves_bare_keys() {
    let scene = Tablet::new();
    let tablet = after_a_thiefs_call_with(&scene, 10);
    assert!(lets_a_newcomer_catch_up(&scene, &tablet), "nobody can catch up from it");
}

#[test]
fn revoking_that_thief_is_a_cure() {
    let scene = Tablet::new();
    let (tablet, team) = (after_a_thiefs_call_with(&scene, 10), &scene.net.teams[0]);
    give(&tablet, &[scene.net.revoke(&team[0], &team[4])]);
    maintain(&tablet);
    assert!(lets_a_newcomer_catch_up(&scene, &tablet));
}

/// The slots have been stored, and only bare keys are left. The files go, and the device runs for another minute.
fn assert_no_yes_after_a_restart(removes_files: bool) {
    let scene = Tablet::new();
    let (keys, enrollments, junk) = scene.junk();
    let tablet = decline_and_restart(&scene, &enrollments[..10], &junk[..10]);
    maintain(&tablet);
    for name in scene.copy.list().unwrap().iter().filter(|name| removes_files && name.starts_with("spare-")) {
        scene.copy.remove(name).unwrap();
    }
    scene.net.clock.advance(Duration::from_secs(60));
    while tablet.needs_maintenance() {
        tablet.maintain().unwrap();
    }
    drop(tablet);
    let tablet = start_small(&scene);
    meet_witnesses(&scene, &tablet, &enrollments[..10]);
    assert!(keys[..10].iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
}

#[test]
fn control_bare_keys_outlast_a_quiet_minute_and_a_restart() {
    assert_no_yes_after_a_restart(false);
}

#[test]
fn removed_files_are_made_again_for_bare_keys_alone() {
    assert_no_yes_after_a_restart(true);
}

/// An app sleeps for as long as it is told, and must not show that the disk is failing.
#[test]
fn bare_keys_alone_wake_an_app_but_do_not_wait_for_the_disk() {
    let scene = Tablet::new();
    let (_, enrollments, junk) = scene.junk();
    let tablet = decline_and_restart(&scene, &enrollments[..10], &junk[..10]);
    maintain(&tablet);
    assert!(!tablet.is_waiting_for_disk() && !tablet.needs_maintenance());
    assert_eq!(tablet.next_check_in(), Duration::from_secs(10));
    give(&tablet, &junk[..10]);
    maintain(&tablet);
    assert!(tablet.next_check_in() > Duration::from_secs(60), "it goes on waking for nothing");
}
