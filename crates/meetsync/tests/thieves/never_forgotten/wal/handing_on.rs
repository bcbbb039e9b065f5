//! A device that is being repaired, or takes no write, still passes its revocations on.

use meetsync::transport::Next;
use meetsync_testkit::link::both_ways;

use super::*;

/// It holds these, and has started without its head.
fn under_repair(scene: &Scene, history: &[Fact]) -> Device {
    let tablet = scene.full_tablet(&[]);
    scene.make_room(&tablet);
    give(&tablet, history);
    maintain(&tablet);
    drop(tablet);
    scene.disks[0].remove("head").unwrap();
    let tablet = scene.start_on(scene.own_disks());
    tablet.status().unwrap_err();
    tablet
}

/// Most have left the write-ahead log, and fill several parts of the second copy.
#[test]
fn one_under_repair_hands_on_thousands_in_one_meeting() {
    both_ways(|order| {
        let scene = Scene::new();
        let (history, all) = scene.junk(&scene.net.teams[1][0], Role::Subkey, 3000);
        let tablet = under_repair(&scene, &[&history[..], &all].concat());
        let peer = scene.net.device(&scene.net.teams[8][4], &history);
        let [dialer, listener] = order([&tablet, &peer]);
        assert_eq!(meet(dialer, listener).map(|report| report.outcome), [Outcome::Cut; 2]);
        assert_eq!(count_held(&peer, &all), all.len());
    });
}

#[test]
fn it_dials_and_broadcasts_what_it_is_handed() {
    let scene = Scene::new();
    let (tablet, peer) = (under_repair(&scene, &[]), scene.net.device(&scene.net.teams[8][4], &[]));
    let mut schedule = tablet.schedule(Duration::from_secs(600)).unwrap();
    schedule.listed("peer".into());
    schedule.update(tablet.holdings().unwrap());
    assert!(matches!(schedule.next_task(), Next::Dial { .. }));
    schedule.ended("peer", Some(&meet(&tablet, &peer)[0]));
    assert!(matches!(schedule.next_task(), Next::Wait { .. }));
    give(&tablet, &scene.revocation());
    schedule.update(tablet.holdings().unwrap());
    assert!(matches!(schedule.next_task(), Next::Dial { .. }));

    let datagram = tablet.broadcast(255).unwrap().next_turn().unwrap().unwrap();
    peer.hear_datagram(&datagram).unwrap();
    assert!(is_revoked(&peer, scene.stolen()));
}

#[test]
fn one_that_takes_no_write_hands_on_all_in_some_meetings_and_none_is_complete() {
    let scene = Scene::new();
    let (history, all) = scene.junk(&scene.net.teams[1][0], Role::Device, 400);
    let (tablet, peer) = (scene.full_tablet(&history), scene.net.device(&scene.net.teams[8][4], &history));
    scene.disks.iter().for_each(|disk| disk.fail_writes_after(0, ErrorKind::Other));
    tablet.add_facts(&all).unwrap_err();
    for _ in 0..20 {
        assert_eq!(meet(&peer, &tablet).map(|report| report.outcome), [Outcome::Cut; 2]);
    }
    assert_eq!(count_held(&peer, &all), all.len());
}

/// It meets the carrier of `count` revocations of subkeys, and after its repair only witnesses that have not heard.
fn assert_no_yes_for_any_that_was_carried(scene: &Scene, count: usize, calls: usize) {
    let admin = &scene.net.teams[1][0];
    let keys = Vec::from_iter((0..count).map(|_| scene.net.enroll(admin, Role::Subkey)));
    let history = Vec::from_iter(keys.iter().map(Member::enrollment));
    let all = Vec::from_iter(keys.iter().map(|key| scene.net.revoke(admin, key)));
    let tablet = under_repair(scene, &history);
    let carrier = scene.net.device(&scene.net.teams[8][4], &[&history[..], &all].concat());
    for _ in 0..calls {
        meet(&carrier, &tablet);
    }
    maintain(&tablet);
    assert_eq!(count_held(&tablet, &all[count - 1..]), 1);
    assert!(!scene.comes_to_trust(&tablet, &history, &keys[0]), "the oldest stay behind");
    assert!(keys.iter().all(|key| !matches!(tablet.is_trusted(&key.key()), Ok(true))), "some stay behind");
    assert!(tablet.is_trusted(&scene.net.teams[5][3].key()).unwrap());
    meet(&carrier, &tablet);
    assert_eq!(count_held(&tablet, &all), count);
    assert!(tablet.is_trusted(&scene.net.teams[1][3].key()).unwrap());
}

#[test]
fn one_under_repair_is_told_of_more_than_the_latest_in_some_meetings() {
    [600, 3000]
        .into_iter()
        .for_each(|count| assert_no_yes_for_any_that_was_carried(&Scene::new(), count, 20));
}

#[test]
#[should_panic(expected = "stay behind")] // Known issue: bug 771.
fn so_it_is_beyond_the_carriers_share_of_the_wal() {
    let mut scene = Scene::new();
    scene.settings.caps.name_bytes = 4 << 10;
    assert_no_yes_for_any_that_was_carried(&scene, 600, 20);
}

#[test]
fn control_one_call_tells_it_of_700() {
    assert_no_yes_for_any_that_was_carried(&Scene::new(), 700, 1);
}

/// The carrier names them all, and the write-ahead log has room for all their names.
#[test]
fn one_call_tells_it_of_1000() {
    assert_no_yes_for_any_that_was_carried(&Scene::new(), 1000, 1);
}

/// They take several times as many bytes as a peer may send unasked.
#[test]
fn one_call_tells_it_of_3000() {
    assert_no_yes_for_any_that_was_carried(&Scene::new(), 3000, 1);
}

/// The tests' smaller write-ahead log leaves a carrier room for about 4,000.
fn with_usual_room_for_names() -> Scene {
    let mut scene = Scene::new();
    scene.settings.caps.name_bytes = meetsync::Caps::default().name_bytes;
    scene
}

#[test]
#[should_panic(expected = "stay behind")] // Known issue: bug 771.
fn one_call_tells_it_of_more_than_a_stranger_may_name() {
    assert_no_yes_for_any_that_was_carried(&with_usual_room_for_names(), 8500, 1);
}

#[test]
fn control_one_call_tells_it_of_8000() {
    assert_no_yes_for_any_that_was_carried(&with_usual_room_for_names(), 8000, 1);
}

#[test]
fn one_meeting_tells_it_of_a_revocation_from_behind_thousands_that_it_has() {
    both_ways(|order| {
        let scene = Scene::new();
        let admin = &scene.net.teams[1][0];
        let (oldest, (mut history, later)) =
            (scene.net.enroll(admin, Role::Subkey), scene.junk(admin, Role::Subkey, 3000));
        history.push(oldest.enrollment());
        let tablet = under_repair(&scene, &[&history[..], &later].concat());
        let held = [&history[..], &[scene.net.revoke(admin, &oldest)], &later].concat();
        let carrier = scene.net.device(&scene.net.teams[8][4], &held);
        let [dialer, listener] = order([&tablet, &carrier]);
        meet(dialer, listener);
        assert!(!scene.comes_to_trust(&tablet, &history, &oldest));
    });
}

/// Bug 3360. The revocations that come unasked leave room for 97.
#[test]
fn what_it_has_fetched_leaves_room_for_the_carriers_news() {
    let scene = Scene::new();
    let (mut history, old) = scene.junk(&scene.net.teams[1][0], Role::Subkey, 1200);
    let (enrolled, news) = scene.junk(&scene.net.teams[2][0], Role::Device, 90);
    history.extend(enrolled);
    let tablet = under_repair(&scene, &history);
    let carrier = scene.net.device(&scene.net.teams[8][4], &[&history[..], &old].concat());
    (0..5).for_each(|_| _ = meet(&carrier, &tablet));
    give(&carrier, &news);
    meet(&carrier, &tablet);
    maintain(&tablet);
    assert_eq!(count_held(&tablet, &news), news.len());
}
