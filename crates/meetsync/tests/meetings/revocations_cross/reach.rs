//! Whom a device says that a revocation has reached.

use std::sync::Arc;

use meetsync::fact::{Key, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Outcome};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

fn reached(device: &Device, stolen: &Member) -> Option<Vec<Key>> {
    let peers = device.reached_by_revocation(&stolen.key()).unwrap()?;
    Some(peers.into_iter().map(|(peer, _)| peer).collect())
}

#[test]
fn only_a_meeting_that_began_after_the_revocation_counts() {
    both_ways(|order| {
        let net = Network::new();
        let ((here, peer), stolen) = (net.pair(&[]), net.enroll(&net.root, Role::Device));
        let [dialer, listener] = order([&here, &peer]);
        give(&here, &[stolen.enrollment()]);
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Complete);
        assert_eq!(reached(&here, &stolen), None);

        give(&here, &[net.revoke(&net.root, &stolen)]);
        assert_eq!(reached(&here, &stolen), Some(vec![]));
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Complete);
        assert_eq!(reached(&here, &stolen), Some(vec![peer.key()]));
    });
}

#[test]
fn the_peer_that_brings_a_revocation_has_it_but_not_one_that_came_from_elsewhere() {
    both_ways(|order| {
        // The first few are announced, and the rest cross as facts.
        for count in [1, 60] {
            let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
            let [admin, later, mate, ..] = &net.teams[0][..] else { unreachable!() };
            let stolen: Vec<_> = (0..count).map(|_| net.enroll(&net.root, Role::Device)).collect();
            let enrollments: Vec<_> = stolen.iter().map(Member::enrollment).collect();
            let here = net.device_on(disk.clone(), admin, &enrollments);
            let carrier = net.device(mate, &enrollments);
            give(&carrier, &stolen.iter().map(|key| net.revoke(&net.root, key)).collect::<Vec<_>>());
            let [dialer, listener] = order([&here, &carrier]);
            net.meet(dialer, listener, 30.0).assert_both(Outcome::Complete);
            give(&here, &[net.revoke(admin, later)]);
            let check = |here: Device| {
                assert!(stolen.iter().all(|key| reached(&here, key) == Some(vec![mate.key()])), "of {count}");
                assert_eq!(reached(&here, later), Some(vec![]));
            };
            check(here);
            check(net.restart(disk, admin, settings()));
        }
    });
}

#[test]
fn a_meeting_before_the_keys_enrollment_came_does_not_count() {
    let net = Network::new();
    let ((here, peer), stolen) = (net.pair(&[]), net.enroll(&net.root, Role::Device));
    give(&here, &[net.revoke(&net.root, &stolen)]);
    net.meet(&here, &peer, 30.0).assert_both(Outcome::Complete);
    give(&here, &[stolen.enrollment()]);
    assert_eq!(reached(&here, &stolen), Some(vec![]));
}

#[test]
fn wherever_a_meeting_is_cut_it_claims_only_what_the_peer_holds() {
    both_ways(|order| {
        let net = Network::new();
        // Too many to be announced, and with a backlog behind them that no meeting here finishes.
        let stolen: Vec<_> = (0..60).map(|_| net.enroll(&net.root, Role::Device)).collect();
        let enrollments: Vec<_> = stolen.iter().map(Member::enrollment).collect();
        let revocations = stolen.iter().map(|stolen| net.revoke(&net.root, stolen));
        let news: Vec<_> = revocations.chain(net.filler(1500)).collect();
        let mut claims = Vec::new();
        for millis in [20, 60, 100, 150, 200, 250, 300, 400, 700] {
            let (here, peer) = net.pair(&enrollments);
            give(&here, &news);
            let [dialer, listener] = order([&here, &peer]);
            let meeting = net.meet(dialer, listener, f64::from(millis) / 1e3);
            assert!(meeting.reports.iter().all(|report| report.outcome != Outcome::Complete));
            let claimed: Vec<_> = stolen.iter().filter(|key| reached(&here, key) != Some(vec![])).collect();
            assert!(claimed.iter().all(|key| is_revoked(&peer, key)), "cut at {millis} ms");
            claims.push(claimed.len());
        }
        assert_eq!((claims[0], claims.last()), (0, Some(&stolen.len())), "{claims:?}");
    });
}

#[test]
fn it_outlasts_a_restart_and_a_meeting_that_proves_nothing_new_writes_nothing() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let [admin, stolen, later, mate, ..] = &net.teams[0][..] else { unreachable!() };
    let (here, peer) = (net.device_on(disk.clone(), admin, &[]), net.device(mate, &[]));
    net.meet(&here, &peer, 30.0).assert_both(Outcome::Complete);
    assert!(disk.open("reach").is_err());
    give(&here, &[net.revoke(admin, stolen)]);
    net.meet(&here, &peer, 30.0).assert_both(Outcome::Complete);
    let saved = slots(&disk);
    give(&here, &[net.roster(admin, 1, &[])]);
    net.meet(&here, &peer, 30.0).assert_both(Outcome::Complete);
    assert_eq!(slots(&disk), saved);

    give(&here, &[net.revoke(admin, later)]);
    drop(here);
    let here = net.restart(disk.clone(), admin, settings());
    assert_eq!([stolen, later].map(|key| reached(&here, key)), [Some(vec![mate.key()]), Some(vec![])]);
    net.meet(&here, &peer, 30.0).assert_both(Outcome::Complete);
    drop(here);
    assert_eq!(reached(&net.restart(disk, admin, settings()), later), Some(vec![mate.key()]));
}

#[test]
fn a_note_that_is_damaged_or_of_another_log_claims_nothing() {
    let net = Network::new();
    let [admin, stolen, other, mate, ..] = &net.teams[0][..] else { unreachable!() };
    let [disk, other_disk] = [(); 2].map(|()| Arc::<FaultyDisk>::default());
    let here = net.device_on(disk.clone(), admin, &[net.revoke(admin, stolen)]);
    net.meet(&here, &net.device(mate, &[]), 30.0).assert_both(Outcome::Complete);
    drop((here, net.device_on(other_disk.clone(), admin, &[net.revoke(admin, other)])));

    let saved = slots(&disk);
    other_disk.create("reach").unwrap().write_at(&saved, 0).unwrap();
    assert_eq!(reached(&net.restart(other_disk, admin, settings()), other), Some(vec![]));
    disk.open("reach").unwrap().write_at(&[!saved[100]], 100).unwrap();
    assert_eq!(reached(&net.restart(disk, admin, settings()), stolen), Some(vec![]));
}

fn slots(disk: &FaultyDisk) -> Vec<u8> {
    let file = disk.open("reach").unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    bytes
}

/// So many teams list a stolen device. Each has a member whom its roster does not list.
fn assert_all_teammates_are_yet_to_meet(teams: usize) {
    let net = Network::new();
    let (stolen, teams) = (&net.teams[23][4], &net.teams[..teams]);
    let rosters = teams.iter().map(|team| net.roster(&team[0], 1, std::slice::from_ref(stolen)));
    let device = net.device(&net.root, &Vec::from_iter(rosters.chain([net.revoke(&net.root, stolen)])));
    let yet_to_meet = device.reach(Some(stolen.key())).unwrap().remove(0).yet_to_meet;
    assert!(teams.iter().all(|team| yet_to_meet.contains(&team[3].key())), "a teammate is not named");
}

#[test]
fn control_the_members_of_eight_teams_that_list_a_revoked_key_are_yet_to_meet() {
    assert_all_teammates_are_yet_to_meet(8);
}

#[test]
#[should_panic(expected = "a teammate is not named")] // Known issue: bug 5055.
fn so_are_those_of_nine() {
    assert_all_teammates_are_yet_to_meet(9);
}
