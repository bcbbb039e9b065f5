//! Backups that would bring a folder stamp back intact, or leave the newer one in place.

use std::fs;

use meetsync::fact::Role;
use meetsync::{Device, Error, Staleness};
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, is_revoked, maintain, settings};

use super::support::{Home, assert_no_yes, is_confirmed};

fn assert_no_yes_on_its_own_word(net: &Network, restored: &Device) {
    let stolen = &net.teams[2][0];
    net.meet(restored, &net.device(stolen, &[]), 30.0);
    assert_no_yes(restored, stolen);
}

fn back_up_with_hard_links(home: &Home) {
    for folder in ["store", "store.revocations"] {
        let backup = home.path("backup").join(folder);
        fs::create_dir_all(&backup).unwrap();
        for file in fs::read_dir(home.path("home").join(folder)).unwrap().map(Result::unwrap) {
            let is_stamp = file.file_name() == "seal";
            let to = backup.join(file.file_name());
            if is_stamp { fs::hard_link(file.path(), to) } else { fs::copy(file.path(), to).map(drop) }
                .unwrap();
        }
    }
}

/// The process is killed at any step of renewing the folder stamps. It then takes the revocation, and the backup comes back.
#[test]
fn no_kill_lets_a_backup_made_of_hard_links_pass() {
    let net = Network::new();
    for changes in 0..16 {
        let home = Home::of(&net, &net.teams[0][4]);
        let device = home.first_start();
        back_up_with_hard_links(&home);
        home.faults.lock().killed_after = Some(changes);
        device.add_facts(&[net.depose(2)]).ok();
        drop(device);
        home.heal();
        give(&home.start(), &[net.depose(2)]);
        home.remove("home");
        fs::rename(home.path("backup"), home.path("home")).unwrap();
        assert_no_yes_on_its_own_word(&net, &home.start());
    }
}

#[test]
fn a_backup_from_before_a_carriers_call_during_a_repair_is_noticed() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    drop(home.first_start());
    fs::remove_file(home.path("home/store/head")).unwrap();
    let device = home.start();
    home.copy("home", "backup");
    net.meet(&device, &net.device(&net.root, &[net.depose(2)]), 30.0);
    drop(device);
    home.copy("backup", "home");
    let restored = home.start();
    maintain(&restored);
    assert_no_yes_on_its_own_word(&net, &restored);
}

/// Such a backup shares the log and the second copy with the device, but only until those are written anew.
#[test]
fn a_backup_made_of_hard_links_is_noticed() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    let device = home.first_start();
    back_up_with_hard_links(&home);
    give(&device, &[net.depose(2)]);
    drop(device);
    home.remove("home");
    fs::rename(home.path("backup"), home.path("home")).unwrap();
    let restored = home.start();
    assert_no_yes_on_its_own_word(&net, &restored);
    assert!(!is_confirmed(&restored));
}

#[test]
fn so_is_one_from_a_time_when_there_was_no_room_for_a_stamp() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    drop(home.first_start());
    home.faults.lock().no_room_for = Some("/seal");
    drop(home.start());
    home.copy("home", "backup");
    home.heal();
    let device = home.start();
    net.meet(&device, &net.device(&net.root, &[net.depose(2)]), 30.0);
    drop(device);
    home.copy("backup", "home");
    assert_no_yes_on_its_own_word(&net, &home.start());
}

#[test]
fn and_one_from_before_a_revocation_that_only_the_spare_took() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    let device = home.first_start();
    maintain(&device);
    home.copy("home", "backup");
    home.faults.lock().unreadable = Some("/store/");
    device.release_memory().ok();
    assert!(device.add_facts(&[net.depose(2)]).is_err());
    drop(device);
    home.heal();
    home.copy("backup", "home");
    assert_no_yes_on_its_own_word(&net, &home.start());
}

#[test]
fn and_one_from_before_a_revocation_in_a_pending_notice() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    let device = home.first_start();
    home.copy("home", "backup");
    let courier = net.enroll(&net.teams[1][0], Role::Device);
    device.add_facts(&[courier.notice(&net.depose(2))]).unwrap();
    assert!(is_revoked(&device, &net.teams[2][0]));
    drop(device);
    home.copy("backup", "home");
    let restored = home.start();
    assert!(!is_confirmed(&restored));
    assert_no_yes_on_its_own_word(&net, &restored);
}

/// As on Android. The folder stamp in the backup then has the birthmark of the file that it is written over.
#[test]
fn a_restore_in_place_is_noticed_without_times_of_birth() {
    let net = Network::new();
    let stolen = &net.teams[2][0];
    for is_restored in [false, true] {
        let home = Home::of(&net, &net.teams[0][4]);
        home.faults.lock().reuses_inodes = true;
        drop(home.first_start());
        home.copy("home", "backup");
        // Files' times move in ticks of up to 10 ms.
        std::thread::sleep(std::time::Duration::from_millis(20));
        give(&home.start(), &[net.depose(if is_restored { 2 } else { 3 })]);
        if is_restored {
            home.copy("backup", "home");
            drop(home.start());
            assert_no_yes_on_its_own_word(&net, &home.start());
        } else {
            let restarted = home.start();
            net.meet(&restarted, &net.device(stolen, &[]), 30.0);
            assert!(restarted.is_trusted(&stolen.key()).unwrap(), "a restart passed for a restore");
        }
    }
}

/// The device has gone on in a copy, and nothing has touched the original.
#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn an_original_that_is_used_again_after_its_copy() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    drop(home.first_start());
    home.copy("home", "moved");
    give(&home.start_in("moved"), &[net.depose(2)]);
    assert_no_yes_on_its_own_word(&net, &home.start());
}

/// The operator's word that it has forgotten nothing would make a witness of a device that knows nothing.
#[test]
fn a_new_or_empty_store_is_not_declared_current() {
    let net = Network::new();
    let new = Device::join(net.platform(), net.teams[0][4].identity(), settings()).unwrap();
    give(&new, &net.enrollments());
    let empty = [&net.teams[0][4], &net.root]
        .map(|member| Device::open(net.platform(), member.identity(), settings()).unwrap());
    for device in empty.iter().chain([&new]) {
        assert!(matches!(device.declare_current(), Err(Error::Stale(Staleness::NotCaughtUp))));
        assert!(!is_confirmed(device));
    }
}
