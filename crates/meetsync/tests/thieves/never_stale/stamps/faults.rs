//! Kills, full disks and bad sectors.

use std::time::Duration;

use meetsync::fact::Role;
use meetsync::{Device, Outcome};
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, is_revoked, maintain};

use super::support::{Home, assert_no_yes, is_confirmed};

/// Calls `check` after a kill at each change that a revocation makes, with a backup from before it.
fn after_each_kill(check: impl Fn(&Home, bool, usize)) {
    let net = Network::new();
    let (stolen, revocation) = (&net.teams[2][5], net.revoke(&net.teams[2][0], &net.teams[2][5]));
    for changes in 0.. {
        let home = Home::of(&net, &net.teams[0][4]);
        let device = home.first_start();
        home.copy("home", "backup");
        home.faults.lock().killed_after = Some(changes);
        let _ = device.add_facts(&[&revocation]);
        drop(device);
        let has_survived = home.faults.lock().killed_after != Some(0);
        home.heal();
        home.copy("home", "probe");
        check(&home, is_revoked(&home.start_in("probe"), stolen), changes);
        if has_survived {
            break;
        }
    }
}

#[test]
fn no_kill_raises_a_false_alarm() {
    after_each_kill(|home, _, changes| assert!(is_confirmed(&home.start()), "after {changes} changes"));
}

#[test]
fn no_kill_hides_that_a_revocation_was_written_over() {
    after_each_kill(|home, was_held, changes| {
        home.copy("backup", "home");
        assert!(!was_held || !is_confirmed(&home.start()), "a witness again, after {changes} changes");
    });
}

#[test]
fn no_kill_in_the_first_start_of_a_copy_hides_that_it_is_one() {
    let net = Network::new();
    for changes in 0..30 {
        let home = Home::of(&net, &net.teams[0][4]);
        drop(home.first_start());
        home.move_by_copying();
        home.faults.lock().killed_after = Some(changes);
        let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| home.start()));
        home.heal();
        assert!(!is_confirmed(&home.start()), "after {changes} changes");
    }
}

#[test]
fn with_no_room_for_a_stamp_a_device_starts_and_takes_a_revocation() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    drop(home.first_start());
    home.faults.lock().no_room_for = Some("/seal");
    give(&home.start(), &[net.depose(2)]);
    let device = home.start();
    assert!(is_confirmed(&device) && is_revoked(&device, &net.teams[2][0]));
}

#[test]
fn no_room_for_a_stamp_does_not_hide_a_restore() {
    let net = Network::new();
    let homes = [0, 1].map(|team| Home::of(&net, &net.teams[team][4]));
    let [a, b] = homes.each_ref().map(|home| {
        let device = home.first_start();
        home.copy("home", "backup");
        home.faults.lock().no_room_for = Some("/seal");
        give(&device, &[net.depose(2)]);
        drop(device);
        home.heal();
        home.copy("backup", "home");
        home.start()
    });
    net.meet(&a, &b, 30.0);
    assert_no_yes(&a, &net.teams[2][0]);
}

#[test]
fn a_copy_on_a_disk_that_has_only_its_reserve_still_hears_of_a_revocation() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    drop(home.first_start());
    home.move_by_copying();
    home.faults.lock().no_room_for = Some("/manifest");
    let device = home.start();
    let _ = device.maintain();
    assert!(device.status().is_ok() && device.is_trusted(&net.root.key()).is_err(), "{:?}", device.status());
    net.meet(&device, &net.device(&net.teams[1][4], &[net.depose(2)]), 30.0);
    assert!(is_revoked(&device, &net.teams[2][0]));
}

#[test]
fn a_bad_sector_in_a_stamp_does_not_stop_a_device() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    drop(home.first_start());
    home.faults.lock().unreadable = Some("store/seal");
    let device = home.start();
    maintain(&device);
    net.meet(&device, &net.device(&net.teams[1][4], &[]), 30.0).assert_both(Outcome::Complete);
    assert!(device.is_trusted(&net.teams[2][4].key()).unwrap());
}

#[test]
fn a_second_copy_that_missed_a_revocation_does_not_let_the_thief_confirm_a_wiped_device() {
    let net = Network::new();
    let (home, stolen) = (Home::of(&net, &net.teams[0][4]), &net.teams[1][4]);
    let device = home.first_start();
    home.faults.lock().no_room_for = Some("store.revocations");
    device.add_facts(&[net.revoke(&net.teams[1][0], stolen)]).unwrap();
    assert!(is_revoked(&device, stolen));
    drop(device);
    home.heal();
    home.remove("home/store");
    let wiped = home.start();
    net.meet(&wiped, &net.device(stolen, &[]), 30.0);
    assert_no_yes(&wiped, stolen);
    assert!(!is_confirmed(&wiped));
}

#[test]
fn nor_does_a_long_one_which_drops_none() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    let (device, sponsor) = (home.first_start(), &net.teams[1][0]);
    let revoked: Vec<_> = (0..100).map(|_| net.enroll(sponsor, Role::Device)).collect();
    revoked.iter().for_each(|member| give(&device, &[member.enrollment(), net.revoke(sponsor, member)]));
    drop(device);
    home.remove("home/store");
    let (wiped, stolen) = (home.start(), &revoked[0]);
    assert!(revoked.iter().all(|member| is_revoked(&wiped, member)));
    net.meet(&wiped, &net.device(stolen, &stolen.chain), 30.0);
    assert_no_yes(&wiped, stolen);
    assert!(!is_confirmed(&wiped));
}

#[test]
fn a_restore_over_a_notice_with_a_wrong_via_is_noticed() {
    let net = Network::new();
    let mut courier = net.enroll(&net.root, Role::Device);
    courier.chain = net.teams[1][0].chain.clone();
    let home = Home::of(&net, &net.teams[0][4]);
    let device = home.first_start();
    home.copy("home", "backup");
    device.add_facts(&[courier.notice(&net.depose(2))]).unwrap();
    assert!(is_revoked(&device, &net.teams[2][0]));
    drop(device);
    home.copy("backup", "home");
    assert!(!is_confirmed(&home.start()), "a witness again, without the revocation");
}

#[test]
fn a_fresh_key_that_cannot_note_its_first_witness_says_why_the_meeting_did_not_count() {
    let net = Network::new();
    let (home, witness) = (Home::of(&net, &net.teams[0][4]), net.device(&net.teams[21][4], &[]));
    let new = home.join();
    home.faults.lock().no_room_for = Some("sources");
    let report = &net.meet(&new, &witness, 30.0).reports[0];
    assert!(
        !is_confirmed(&new) && report.reason.as_ref().is_some_and(|it| it.contains("full")),
        "{report:?}"
    );
    home.heal();
    net.meet(&new, &witness, 30.0);
    assert!(is_confirmed(&new));
}

/// Neither folder stamp could be renewed at its start, and the disk has room again.
fn after_a_full_disk(home: &Home) -> Device {
    drop(home.first_start());
    home.faults.lock().no_room_for = Some("/seal");
    let device = home.start();
    maintain(&device);
    home.heal();
    device
}

#[test]
fn stamps_that_had_no_room_are_written_by_maintenance_or_at_a_stop() {
    let net = Network::new();
    for stops in [false, true] {
        let (home, peer) = (Home::of(&net, &net.teams[0][4]), &net.teams[0][3]);
        let device = after_a_full_disk(&home);
        if stops {
            device.prepare_to_stop();
        } else {
            net.clock.advance(Duration::from_secs(10));
            assert!(device.is_waiting_for_disk() && device.needs_maintenance());
            maintain(&device);
        }
        assert!(!device.is_waiting_for_disk());
        drop(device);
        let device = home.start();
        net.meet(&device, &net.device(peer, &[]), 30.0);
        assert!(device.is_trusted(&peer.key()).unwrap());
    }
}

#[test]
fn a_backup_that_was_taken_with_no_room_for_the_stamps_is_noticed() {
    let net = Network::new();
    for is_in_place in [true, false] {
        let (home, stolen) = (Home::of(&net, &net.teams[0][4]), &net.teams[0][0]);
        let device = after_a_full_disk(&home);
        home.copy("home", "backup");
        give(&device, &[net.depose(0)]);
        drop(device);
        home.copy("backup", "home");
        let restored = home.start_in(if is_in_place { "home" } else { "backup" });
        net.meet(&restored, &net.device(stolen, &[]), 30.0);
        assert_no_yes(&restored, stolen);
    }
}

#[test]
fn writing_the_stamps_late_does_not_hide_a_restore() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    let device = home.first_start();
    home.copy("home", "backup");
    home.faults.lock().no_room_for = Some("/seal");
    give(&device, &[net.depose(2)]);
    home.heal();
    home.copy("backup", "home");
    device.prepare_to_stop();
    drop(device);
    assert!(!is_confirmed(&home.start()));
}

#[test]
fn stamps_that_cannot_be_read_do_not_hide_a_restore() {
    let net = Network::new();
    let (home, stolen) = (Home::of(&net, &net.teams[0][4]), &net.teams[0][0]);
    let device = home.first_start();
    home.copy("home", "backup");
    give(&device, &[net.depose(0)]);
    drop(device);
    home.copy("backup", "home");
    home.faults.lock().unreadable = Some("/seal");
    let restored = home.start();
    net.meet(&restored, &net.device(stolen, &[]), 30.0);
    assert_no_yes(&restored, stolen);
}
