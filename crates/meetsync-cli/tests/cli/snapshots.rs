//! Snapshots, with the real program.

use std::fs;
use std::process::Command;

use crate::harness::*;
use meetsync::fact::file;

/// Two tablets know that an admin and a subkey are revoked, and are then wiped. The admin's thief hands them a snapshot
/// from before both revocations, signed by the stolen key or by one that it has enrolled since. They meet each other.
/// Returns whether the first is then confirmed, and the exit code of its answer about the subkey.
fn after_a_thiefs_snapshot(is_signed_by_a_puppet: bool) -> (bool, i32) {
    let root = Device::founder();
    let (tablets, stolen) = ([root.member(), root.member()], root.sponsor(&[], &["--role", "admin"]));
    let subkey = root.sponsor(&[], &["--role", "subkey"]).key();
    let hub = root.serve();
    stolen.meet(&hub);
    for key in [&stolen.key(), &subkey] {
        root.ok(&["revoke", key, "--yes"]);
    }
    tablets.iter().for_each(|tablet| tablet.meet(&hub));

    let (puppet, snapshot) = (stolen.member(), stolen.path("snapshot"));
    puppet.meet(&stolen.serve());
    if is_signed_by_a_puppet { &puppet } else { &stolen }.ok(&["snapshot", &snapshot]);
    for tablet in &tablets {
        fs::remove_dir_all(tablet.folder().store()).unwrap();
        tablet.plain(&["provision", &snapshot]);
        assert_eq!(tablet.expect(STALE, &["explain", &stolen.key()])["standing"], "revoked");
    }

    let [first, second] = &tablets;
    let _daemon = first.serve();
    first.meet(&second.serve());
    (first.ok(&["status"])["confirmed"] == true, first.plain(&["check", &subkey]).exit)
}

#[test]
fn a_snapshot_by_a_revoked_admin_confirms_nobody() {
    assert_eq!(after_a_thiefs_snapshot(false), (false, STALE));
}

#[test]
fn nor_does_one_by_a_key_that_it_has_enrolled_since() {
    assert_eq!(after_a_thiefs_snapshot(true), (false, STALE));
}

/// A service may have 1,024 files open by default, and an app on iOS 256. A smaller limit makes the test quick.
#[test]
fn a_device_can_take_any_number_of_snapshots() {
    const OPEN_FILES: usize = 128;
    let root = Device::founder();
    let serve = root.command(&["serve", "--json", "--listen", "127.0.0.1:0", "--log", "error"]);
    let mut limited = Command::new("sh");
    limited.args(["-c", &format!("ulimit -n {OPEN_FILES} && exec \"$@\""), "sh"]);
    limited.arg(serve.get_program()).args(serve.get_args());
    let _daemon = Daemon::start(limited);
    for count in 1..=OPEN_FILES {
        root.ok(&["roster", "sign", "team", &root.key(), "--even-if-stale"]);
        let printed = root.plain(&["snapshot", &root.path("snapshot")]);
        assert_eq!(printed.exit, YES, "snapshot {count}: {}", printed.stderr);
        fs::remove_dir_all(root.path("snapshot")).unwrap();
    }
}

/// The damage lies in a fact that no start reads.
#[test]
fn damage_that_provisioning_finds_in_the_old_store_is_not_forgotten() {
    let root = Device::founder();
    let (admin, snapshot) = (root.sponsor(&[], &["--role", "admin"]), root.path("snapshot"));
    root.ok(&["snapshot", &snapshot]);
    let rosters: Vec<_> = (0..1500).map(|version| admin.forge_roster(version)).collect();
    admin.ok(&["add", &admin.file("rosters", file::encode(rosters))]);
    let log = admin.folder().store().join("facts-000000000000");
    let mut bytes = fs::read(&log).unwrap();
    bytes[10_000] ^= 1;
    fs::write(log, bytes).unwrap();

    let errors: Vec<_> = (0..3).map(|_| admin.plain(&["provision", &snapshot])).collect();
    assert!(errors.iter().any(|printed| printed.exit == YES), "{}", errors[2].stderr);
}
