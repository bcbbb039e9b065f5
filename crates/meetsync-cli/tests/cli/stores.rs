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

/// Flips a bit in a fact, wherever in the folder it is kept.
fn damage(folder: &Path, fact: &[u8]) {
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let find = |path: PathBuf| {
        let bytes = fs::read(&path).unwrap();
        Some((bytes.windows(fact.len()).position(|window| window == fact)?, path, bytes))
    };
    let (at, path, mut bytes) = files.filter_map(find).next().unwrap();
    bytes[at + 50] ^= 1;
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
