//! Slips of the hand: each is caught, or does no harm.

use std::process::Stdio;

use crate::harness::*;

fn request(root: &Device) -> String {
    text(&Device::new().ok(&["join", &text(&root.ok(&["invite"])["invitation"])])["request"])
}

#[test]
fn a_mistake_in_the_settings_does_not_stop_a_revocation() {
    for mistake in ["colour = \"red\"", "stale_after = 7", "not even TOML"] {
        let root = Device::founder();
        let tablet = root.member();
        std::fs::write(root.dir.join("config.toml"), mistake).unwrap();
        let printed = root.plain(&["revoke", &tablet.key(), "--yes"]);
        assert!(printed.exit == YES && printed.stderr.contains("config.toml"), "{}", printed.stderr);
    }
}

#[test]
fn the_good_settings_beside_a_mistake_still_count() {
    let root = Device::founder();
    let settings = format!("colour = \"red\"\ndisk_reserve_bytes = {}", i64::MAX);
    std::fs::write(root.dir.join("config.toml"), settings).unwrap();
    assert_eq!(root.error(&["roster", "sign", "team", "--empty", "--even-if-stale"]), "disk_full");
}

#[test]
fn a_mistyped_team_is_not_taken_for_a_new_one() {
    let root = Device::founder();
    root.ok(&["roster", "sign", "north", "self", "--even-if-stale"]);
    let (request, before) = (request(&root), root.ok(&["audit"]));
    let enroll = ["enroll", &request, "--team", "nroth", "--even-if-stale", "--yes"];
    assert_eq!(root.error(&enroll), "usage");
    assert_eq!(root.error(&["roster", "add", "nroth", "self", "--even-if-stale"]), "usage");
    assert_eq!(root.ok(&["audit"]), before);
    assert_eq!(root.ok(&[&enroll[..], &["--new-team"]].concat())["roster"]["body"]["version"], 1);
}

#[test]
fn enrolling_twice_signs_once() {
    let root = Device::founder();
    root.ok(&["roster", "sign", "north", "self", "--even-if-stale"]);
    let request = request(&root);
    let enroll = ["enroll", &request, "--team", "north", "--even-if-stale", "--yes"];
    let first = root.ok(&enroll);
    // A fact bears the second in which it was signed, so within that second a repeat would be the same fact.
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    eventually(|| first["enrollment"]["date"].as_u64() < Some(now()));
    let before = root.ok(&["audit"]);
    assert_eq!(root.ok(&enroll), first);
    assert_eq!(root.ok(&["audit"]), before);

    let promoted = root.ok(&[&enroll[..], &["--role", "admin", "--even-if-known"]].concat());
    assert_eq!(promoted["enrollment"]["body"]["role"], "admin");
}

#[test]
fn a_dash_is_standard_output_and_never_a_file() {
    let root = Device::founder();
    let [tablet, near, far] = [(); 3].map(|()| root.member());
    let id = text(&root.ok(&["revoke", &tablet.key(), "--yes"])["revocation"]["id"]);
    let run = |args: &[&str]| {
        let mut command = root.command(args);
        command.current_dir(&root.scratch).stdout(Stdio::piped()).spawn().unwrap()
    };
    for (args, taker) in [(&["export", "-"][..], &near), (&["export", "--urgent", "-"], &far)] {
        let mut export = run(args);
        let import = taker.command(&["import", "-"]).stdin(export.stdout.take().unwrap()).output().unwrap();
        assert!(export.wait().unwrap().success() && import.status.success(), "{import:?}");
        taker.ok(&["get", &id]);
    }
    for args in [
        &["--json", "export", "-"][..],
        &["get", &id, "--out", "-"],
        &["key", "--qr-file", "-"],
        &["snapshot", "-"],
    ] {
        assert_eq!(run(args).wait_with_output().unwrap().status.code(), Some(ERROR), "{args:?}");
    }
    assert!(!root.scratch.path().join("-").exists());
}

#[test]
fn help_does_not_pass_for_a_yes() {
    let root = Device::founder();
    let questions = ["check", "explain", "verify", "authorized-keys", "roster show", "handover status"];
    for (question, word) in
        questions.into_iter().flat_map(|one| ["-h", "--help", "-hx"].map(|word| (one, word)))
    {
        let line: Vec<_> = question.split(' ').chain([word, "--team", "north"]).collect();
        let printed = root.command(&line).output().unwrap();
        assert_eq!((printed.status.code(), &printed.stdout[..]), (Some(2), &b""[..]), "{line:?}");
        assert_eq!(root.error(&line), "usage");
    }
    for line in [&["--help"][..], &["help", "check"], &["roster", "help", "show"], &["found", "-h"]] {
        assert!(root.command(line).output().unwrap().status.success(), "{line:?}");
    }
}
