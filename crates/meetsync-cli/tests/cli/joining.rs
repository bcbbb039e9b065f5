//! Founding, joining, rosters and freshness.

use std::time::Duration;

use meetsync::fact::Role;
use meetsync_cli::Config;
use serde_json::json;

use crate::harness::*;

#[test]
fn a_person_can_found_join_and_meet_through_files() {
    let (root, phone) = (Device::new(), Device::new());
    assert!(root.plain(&["found"]).stdout.contains("Founded"));
    let invitation = root.file("invitation", root.plain(&["invite"]).stdout);
    let request = phone.plain(&["join", &invitation]).stdout;
    // As a messenger would wrap it.
    let request = phone.file("request", format!("{}\r\n  {}", &request[..50], &request[50..]));

    let refused = root.plain(&["enroll", &request, "--yes"]);
    assert_eq!((refused.exit, refused.stdout.as_str()), (STALE, ""));
    assert!(refused.stderr.contains("--even-if-stale"));
    let welcome = root.plain(&["enroll", &request, "--even-if-stale", "--scope", "north", "--yes"]).stdout;
    assert_eq!(phone.plain(&["accept", &welcome]).exit, YES);

    let (hub, _daemon) = (root.serve(), phone.serve());
    assert!(phone.plain(&["status"]).stdout.contains("STALE"));
    assert!(phone.plain(&["meet", &hub.address]).stdout.starts_with("Complete"));
    assert_eq!(phone.plain(&["check", &phone.key()]).stdout, "trusted\n");

    root.expect(STALE, &["check", &phone.key()]);
    phone.meet(&hub);
    root.ok(&["check", &phone.key()]);
    assert!(phone.plain(&["explain", &phone.key()]).stdout.contains("a device of north"));
}

#[test]
fn a_welcome_is_only_good_for_its_own_key_and_network() {
    let (root, other_root, stranger) = (Device::founder(), Device::founder(), Device::new());
    let phone = root.member();
    let welcome = text(&root.ok(&["welcome", &phone.key()])["welcome"]);
    stranger.ok(&["key"]);
    assert_eq!(stranger.error(&["accept", &welcome]), "usage");
    assert!(stranger.folder().credentials().unwrap().is_none());

    let invitation = text(&other_root.ok(&["invite"])["invitation"]);
    assert_eq!(phone.error(&["join", &invitation]), "usage");
    let request = text(&stranger.ok(&["join", &invitation])["request"]);
    assert_eq!(root.error(&["enroll", &request, "--even-if-stale", "--yes"]), "usage");
    assert_eq!(phone.error(&["found"]), "usage");
}

#[test]
fn a_device_enrolls_only_subkeys() {
    let phone = Device::founder().member();
    let invitation = text(&phone.ok(&["invite"])["invitation"]);
    let request = text(&Device::new().ok(&["join", &invitation])["request"]);
    assert_eq!(phone.error(&["enroll", &request, "--even-if-stale", "--yes"]), "not_entitled");
    phone.ok(&["enroll", &request, "--even-if-stale", "--role", "subkey", "--yes"]);
}

#[test]
fn credentials_follow_the_live_chain() {
    let root = Device::founder();
    let admin = root.sponsor(&[], &["--role", "admin"]);
    let phone = admin.member();
    let hub = root.serve();
    let second = root.forge_enrollment(&phone.folder().secret().unwrap(), Role::Device);
    root.client().add_facts(&[&second]).unwrap();
    root.ok(&["revoke", &admin.key(), "--yes"]);

    phone.meet(&hub);
    assert_eq!(phone.folder().credentials().unwrap().unwrap().chain, [second]);
    std::fs::remove_dir_all(phone.folder().store()).unwrap();
    phone.meet(&hub);
}

#[test]
fn the_highest_roster_without_a_conflict_is_in_force() {
    let root = Device::founder();
    let admin = root.sponsor(&[], &["--role", "admin", "--scope", "north"]);
    let (hub, _daemon) = (root.serve(), admin.serve());
    let (team, member, outsider) = ("north/a", admin.key(), root.key());
    admin.expect(STALE, &["roster", "sign", team, &member]);
    admin.meet(&hub);
    admin.expect(NO, &["roster", "show", team]);
    assert_eq!(admin.error(&["roster", "sign", "south", &member]), "not_entitled");

    assert_eq!(admin.ok(&["roster", "sign", team, &member])["body"]["version"], 1);
    for version in ["2", "3", "4"] {
        admin.ok(&["roster", "sign", team, &outsider]);
        root.ok(&["roster", "sign", team, "--empty", "--version", version, "--even-if-stale"]);
    }
    admin.meet(&hub);
    assert_eq!(admin.ok(&["roster", "show", team])["roster"]["members"], json!([member]));
    assert_eq!(admin.ok(&["check", &member, "--team", team])["answer"], "allowed");
    assert_eq!(admin.expect(NO, &["check", &outsider, "--team", team])["answer"], "denied");

    let first = admin.ok(&["roster", "conflicts", "--limit", "2"]);
    let rest = admin.ok(&["roster", "conflicts", "--from", &text(&first["more_conflicts"])]);
    assert_eq!([&first["conflicts"][0]["version"], &first["conflicts"][1]["version"]], [4, 3]);
    assert_eq!((&rest["conflicts"][0]["version"], &rest["more_conflicts"]), (&json!(2), &json!(null)));
    let status = admin.plain(&["status"]).stdout;
    assert!([member, outsider].iter().all(|signer| status.contains(&format!("signed by {signer}"))));
}

#[test]
fn a_device_is_stale_until_it_meets_after_a_restart_and_after_the_period() {
    let root = Device::founder();
    let (phone, key) = (root.member(), root.key());
    let reason = || text(&phone.expect(STALE, &["check", &key])["error"]["stale"]["reason"]);
    let (hub, daemon) = (root.serve(), phone.serve());
    assert_eq!(reason(), "not_caught_up");
    assert_eq!(phone.expect(STALE, &["explain", &key])["standing"], "trusted");
    phone.meet(&hub);
    phone.ok(&["check", &key]);

    drop(daemon);
    assert_eq!(reason(), "just_started", "with no daemon");
    phone.configure(Config { stale_after: Duration::from_millis(200), ..Config::default() });
    let _daemon = phone.serve();
    assert_eq!(reason(), "just_started");
    phone.meet(&hub);
    eventually(|| phone.plain(&["check", &key]).exit == STALE);
    assert_eq!(reason(), "expired");
}

#[test]
fn joining_takes_two_steps_and_the_members_secret_survives_a_wipe() {
    let (root, phone) = (Device::founder(), Device::new());
    let members_secret = |device: &Device| device.folder().credentials().unwrap().unwrap().members_secret;
    let request = text(&phone.ok(&["join", &text(&root.ok(&["invite"])["invitation"])])["request"]);
    root.ok(&["enroll", &request, "--even-if-stale", "--yes"]);
    assert_eq!(members_secret(&phone), None);
    phone.meet(&root.serve());
    assert_eq!(members_secret(&phone).unwrap(), members_secret(&root).unwrap());

    std::fs::remove_dir_all(phone.folder().store()).unwrap();
    assert!(members_secret(&phone).is_some());
    root.meet(&phone.serve());
}

#[test]
fn a_running_device_keeps_the_secret_from_its_welcome() {
    let (root, phone) = (Device::founder(), Device::new());
    let request = text(&phone.ok(&["join", &text(&root.ok(&["invite"])["invitation"])])["request"]);
    let welcome = text(&root.ok(&["enroll", &request, "--even-if-stale", "--yes"])["welcome"]);
    let daemon = phone.serve();
    phone.ok(&["accept", &welcome]);
    assert!(phone.folder().credentials().unwrap().unwrap().members_secret.is_some());
    root.meet(&daemon);
}

#[test]
fn a_label_is_shown_escaped_beside_scope_and_fingerprint_and_outlasts_a_raise() {
    let root = Device::founder();
    let key = root.sponsor(&[], &["--scope", "north", "--label", "Zoë\x1b[2J\n"]).key();
    let raised = root.ok(&["allowance", "raise", &key, "50", "--even-if-stale"]);
    assert_eq!(
        (&raised["body"]["allowance_mb"], &raised["body"]["label"]),
        (&json!(50), &json!("Zoë\x1b[2J\n"))
    );
    let shown = root.plain(&["explain", &key]).stdout;
    assert!(
        shown.contains(&format!(r#"{key:.8}  a device of north, labelled "Zoë\u{{1b}}[2J\n""#)),
        "{shown}"
    );
    assert!(!shown.contains('\x1b'));
}
