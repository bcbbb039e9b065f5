//! Snapshots, wipes and damage.

use std::fs;
use std::path::{Path, PathBuf};

use meetsync::fact::file;
use meetsync_cli::{Config, DeviceFolder};

use crate::harness::*;

fn founder_with_history() -> Device {
    let root = Device::founder();
    let history = root.file("history", file::encode((0..2500).map(|version| root.forge_roster(version))));
    assert_eq!(root.ok(&["add", &history])["stored"], 2500);
    root
}

/// Flips two bits in a fact, wherever in the folder it is kept. A repair would correct one.
fn damage(folder: &Path, fact: &[u8]) {
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let find = |path: PathBuf| {
        let bytes = fs::read(&path).unwrap();
        Some((bytes.windows(fact.len()).position(|window| window == fact)?, path, bytes))
    };
    let (at, path, mut bytes) = files.filter_map(find).next().unwrap();
    bytes[at + 50] ^= 3;
    // A new file, since the old one may be shared.
    fs::remove_file(&path).unwrap();
    fs::write(path, bytes).unwrap();
}

#[test]
fn provisioning_brings_the_snapshot_and_keeps_what_the_device_held() {
    let root = founder_with_history();
    let snapshot = root.path("snapshot");
    root.ok(&["snapshot", &snapshot]);
    assert_eq!(root.error(&["snapshot", &snapshot]), "not_empty");

    for options in [&[][..], &["--same-machine"]] {
        let phone = root.member();
        let subkey = phone.sponsor(&[], &["--role", "subkey"]).key();
        assert_eq!(phone.ok(&[&["provision", &snapshot], options].concat())["facts"], 2503);
        let explained = phone.expect(STALE, &["explain", &subkey]);
        assert_eq!([&explained["standing"], &explained["stale"]["reason"]], ["trusted", "just_started"]);
        phone.ok(&["audit"]);
    }
}

#[test]
fn pending_facts_neither_stop_provisioning_nor_are_lost_by_it() {
    let root = Device::founder();
    let (phone, snapshot) = (root.member(), root.path("snapshot"));
    let early = root.sponsor(&[], &["--role", "admin"]).forge_roster(1);
    root.ok(&["snapshot", &snapshot]);
    let late = root.sponsor(&[], &["--role", "admin"]).forge_roster(2);
    assert_eq!(phone.ok(&["add", &phone.file("facts", file::encode([early.clone(), late]))])["pending"], 2);

    phone.ok(&["provision", &snapshot]);
    phone.ok(&["get", &early.id().to_string()]);
    assert_eq!(phone.ok(&["audit"])["pending_facts"], 1);
}

#[test]
fn provisioning_keeps_the_revocation_in_a_notice_with_a_wrong_via() {
    let root = Device::founder();
    let (phone, stolen, snapshot) = (root.member(), root.member().as_member(), root.path("snapshot"));
    root.ok(&["snapshot", &snapshot]);
    let mut courier = root.member().as_member();
    courier.chain.clear();
    let notice = courier.notice(&stolen.revoke(&stolen));
    phone.plain(&["add", "--hex", &hex::encode(notice.bytes())]);

    phone.ok(&["provision", &snapshot]);
    // The second copy would bring it back.
    std::fs::remove_dir_all(phone.dir.join("store.revocations")).unwrap();
    assert_eq!(phone.expect(STALE, &["explain", &stolen.key().to_string()])["standing"], "revoked");
}

#[test]
fn a_snapshot_by_a_key_that_the_device_knows_as_revoked_is_refused() {
    let root = Device::founder();
    let (phone, stolen) = (root.member(), root.member());
    let hub = root.serve();
    stolen.meet(&hub);
    stolen.ok(&["snapshot", &stolen.path("snapshot")]);
    root.ok(&["revoke", &stolen.key(), "--yes"]);
    phone.meet(&hub);
    assert_eq!(phone.error(&["provision", &stolen.path("snapshot")]), "usage");
}

#[test]
fn a_full_disk_is_not_blamed_on_the_snapshot() {
    let root = Device::founder();
    let (phone, snapshot) = (root.member(), root.path("snapshot"));
    root.ok(&["snapshot", &snapshot]);
    std::fs::write(phone.dir.join("config.toml"), format!("disk_reserve_bytes = {}", i64::MAX)).unwrap();
    assert_eq!(phone.error(&["provision", &snapshot]), "disk_full");
}

#[test]
fn a_foreign_or_damaged_snapshot_changes_nothing() {
    let root = founder_with_history();
    let (phone, snapshot) = (root.member(), root.path("snapshot"));
    root.ok(&["snapshot", &snapshot]);
    assert_eq!(Device::founder().error(&["provision", &snapshot]), "bad_folder");

    let before = phone.ok(&["audit"]);
    damage(snapshot.as_ref(), root.forge_roster(2000).bytes());
    assert_eq!(phone.error(&["provision", &snapshot]), "usage");
    assert_eq!(phone.error(&["provision", &phone.path("")]), "usage");
    assert_eq!(phone.ok(&["audit"]), before);
    assert!(!phone.dir.join("store.new").exists());
}

#[test]
fn a_folder_laid_out_by_another_program_serves() {
    let (root, twin) = (founder_with_history(), Device::new());
    root.ok(&["snapshot", &root.path("snapshot")]);
    let (secret, credentials) =
        (root.folder().secret().unwrap(), root.folder().credentials().unwrap().unwrap());
    DeviceFolder::create(
        &twin.dir,
        &secret,
        &credentials,
        &Config::default(),
        Some(root.path("snapshot").as_ref()),
    )
    .unwrap();
    let _daemon = twin.serve();
    assert_eq!(twin.ok(&["audit"]), root.ok(&["audit"]));
}

/// Where every start counts as a boot, no word that was given before it would last.
#[test]
fn a_running_daemon_is_declared_current() {
    let root = founder_with_history();
    let (phone, new) = (root.member(), root.member());
    fs::remove_file(root.folder().store().join("seal")).unwrap();
    let hub = root.serve();
    // It is a witness only once it has caught up.
    phone.meet(&hub);
    phone.meet(&hub);
    assert_eq!(root.expect(STALE, &["check", &phone.key()])["error"]["stale"]["reason"], "unconfirmed");
    root.ok(&["declare-current", "--yes"]);
    root.ok(&["check", &phone.key()]);
    assert_eq!(new.error(&["declare-current", "--yes"]), "bad_request");
}

#[test]
fn a_wiped_device_catches_up_before_it_answers() {
    let root = founder_with_history();
    let (phone, hub) = (root.member(), root.serve());
    phone.meet(&hub);
    fs::remove_dir_all(phone.folder().store()).unwrap();

    let _daemon = phone.serve();
    assert_eq!(phone.expect(STALE, &["check", &root.key()])["error"]["stale"]["reason"], "not_caught_up");
    phone.meet(&hub);
    phone.ok(&["check", &root.key()]);
    assert_eq!(phone.ok(&["audit"]), root.ok(&["audit"]));
}

#[test]
fn a_daemon_mends_damage_by_itself_and_gets_the_rest_from_a_peer() {
    let root = founder_with_history();
    let (phone, hub) = (root.member(), root.serve());
    phone.meet(&hub);
    damage(&phone.folder().store(), root.forge_roster(1000).bytes());

    let _daemon = phone.serve();
    // The audit finds the damage, unless starting did.
    phone.plain(&["audit"]);
    eventually(|| phone.client().status().is_ok_and(|status| status.device.mended.is_some()));
    phone.expect(STALE, &["check", &root.key()]);
    phone.meet(&hub);
    assert_eq!(phone.ok(&["audit"]), root.ok(&["audit"]));
}

#[test]
fn a_revoked_thief_is_turned_away_after_a_wipe_and_after_an_old_copy_of_the_store() {
    let root = Device::founder();
    let (phone, stolen) = (root.member(), root.member());
    let hub = root.serve();
    [&stolen, &phone].iter().for_each(|device| device.meet(&hub));
    let (store, old) = (phone.folder().store(), PathBuf::from(phone.path("old store")));
    fs::create_dir(&old).unwrap();
    for entry in fs::read_dir(&store).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), old.join(entry.file_name())).unwrap();
    }
    root.ok(&["revoke", &stolen.key(), "--yes"]);
    phone.meet(&hub);

    for is_wipe in [false, true] {
        fs::remove_dir_all(&store).unwrap();
        if !is_wipe {
            fs::rename(&old, &store).unwrap();
        }
        let daemon = phone.serve();
        // The thief forgets having been told of its revocation.
        fs::remove_dir_all(stolen.folder().store().with_extension("revocations")).unwrap();
        fs::remove_dir_all(stolen.folder().store()).unwrap();
        assert_ne!(stolen.plain(&["meet", &daemon.address]).exit, 0);
        let explained = phone.expect(STALE, &["explain", &stolen.key()]);
        assert_eq!([&explained["standing"], &explained["stale"]["reason"]], ["revoked", "not_caught_up"]);
    }
}

#[test]
fn a_request_says_why_the_second_copy_cannot_be_checked_and_succeeds_once_it_can() {
    let root = Device::founder();
    root.ok(&["revoke", &root.member().key(), "--yes"]);
    let copy = root.folder().store().with_extension("revocations");
    let mut files = fs::read_dir(copy).unwrap().map(Result::unwrap);
    let file =
        files.find(|file| file.file_name().to_string_lossy().starts_with("revocations-")).unwrap().path();
    // A folder in its place cannot be read even by root.
    fs::rename(&file, root.path("aside")).unwrap();
    fs::create_dir(&file).unwrap();
    let cause = fs::read(&file).unwrap_err().to_string();

    let _daemon = root.serve();
    let error = root.client().status().unwrap_err().to_string();
    assert!(error.contains(&cause), "{error}");
    fs::remove_dir(&file).unwrap();
    fs::rename(root.path("aside"), &file).unwrap();
    assert_eq!(root.ok(&["status"])["caught_up"], true);
}

#[test]
fn compacting_asks_first_and_drops_what_a_revoked_admin_signed() {
    let root = Device::founder();
    let stolen = root.sponsor(&[], &["--role", "admin"]);
    root.ok(&["add", &root.file("junk", file::encode((0..50).map(|version| stolen.forge_roster(version))))]);
    root.ok(&["revoke", &stolen.key(), "--yes"]);
    let (_daemon, before) = (root.serve(), root.ok(&["audit"]));
    assert_ne!(answering(&root, &["compact"], "n\n").0, 0);
    assert_eq!(root.ok(&["audit"]), before);

    assert_eq!(root.ok(&["compact", "--yes"])["dropped_facts"], 50);
    let after = root.ok(&["audit"]);
    // The charter, and the admin's enrollment, revocation and notice.
    assert_eq!((&after["facts"], &after["verdicts_digest"]), (&4.into(), &before["verdicts_digest"]));
    assert_eq!(root.ok(&["status"])["caught_up"], true);
}

/// The root never serves or dials. It has only a printer and a USB stick.
#[test]
fn a_fleet_whose_root_stays_offline_starts_from_its_bundle() {
    let root = Device::founder();
    let coordinator = root.sponsor(&[], &["--role", "admin"]);
    let (stick, unvouched) = (root.path("stick"), root.path("unvouched"));
    assert_eq!(root.ok(&["export", &stick])["vouched"], true);
    let phone = coordinator.member();
    let hub = coordinator.serve();
    let asked = |exit| phone.expect(exit, &["check", &coordinator.key()]);
    let _daemon = phone.serve();

    phone.meet(&hub);
    assert_eq!(coordinator.ok(&["export", &unvouched])["vouched"], false);
    phone.ok(&["import", &unvouched]);
    asked(STALE);
    assert_eq!(phone.ok(&["status"])["caught_up"], false);

    coordinator.ok(&["import", &stick]);
    assert_eq!(coordinator.ok(&["status"])["caught_up"], true);
    coordinator.expect(STALE, &["check", &phone.key()]);
    phone.meet(&hub);
    asked(0);
    phone.meet(&hub);
    coordinator.ok(&["check", &phone.key()]);
}
