//! What cannot be undone needs a person at a terminal, or `--yes`.

use crate::harness::*;

/// With nobody to ask, the command must do nothing. With `--yes` it must work.
#[track_caller]
fn needs_yes(device: &Device, args: &[&str]) -> serde_json::Value {
    let state = || (device.key(), device.ok(&["audit"]));
    let before = state();
    let refused = device.plain(args);
    assert_eq!((refused.exit, refused.stdout.as_str()), (ERROR, ""), "{args:?}");
    assert!(refused.stderr.contains("--yes"), "{}", refused.stderr);
    assert_eq!(device.error(args), "unconfirmed");
    // A program that asks for JSON may have inherited a terminal, which nobody is watching.
    assert_eq!(answering(device, &[&["--json"], args].concat(), "y\n").0, ERROR);
    assert_eq!(state(), before);
    device.ok(&[args, &["--yes"]].concat())
}

#[test]
fn revoking_needs_yes() {
    needs_yes(&Device::founder(), &["revoke", "self"]);
}

#[test]
fn making_a_paper_and_importing_it_need_yes() {
    let root = Device::founder();
    let paper = text(&needs_yes(&root, &["revoke", "self", "--for-later"])["paper"]);
    needs_yes(&root, &["import", &paper]);
}

#[test]
fn a_rescue_needs_yes() {
    let root = Device::founder();
    needs_yes(&root.member(), &["rescue", &text(&root.ok(&["invite"])["invitation"])]);
}

#[test]
fn taking_guardians_enrolling_and_cosigning_need_yes() {
    let (root, ward) = (Device::founder(), Device::new());
    let [asker, helper] = [(); 2].map(|()| root.member());
    let invitation = root.ok(&["invite", "--guardian", &asker.key(), "--guardian", &helper.key()]);
    let invitation = text(&invitation["invitation"]);
    assert_eq!(ward.error(&["join", &invitation]), "unconfirmed");
    assert!(!ward.dir.exists());
    let request = text(&ward.ok(&["join", &invitation, "--yes"])["request"]);
    needs_yes(&root, &["enroll", &request, "--even-if-stale"]);

    root.ok(&["export", &root.path("all")]);
    for guardian in [&asker, &helper] {
        guardian.ok(&["import", &root.path("all")]);
    }
    let petition = text(&asker.expect(NO, &["revoke", &ward.key()])["petition"]);
    needs_yes(&helper, &["cosign", &petition]);
}

#[test]
fn the_last_possible_version_of_a_roster_needs_yes() {
    let last = u64::MAX.to_string();
    needs_yes(
        &Device::founder(),
        &["roster", "sign", "team", "--empty", "--version", &last, "--even-if-stale"],
    );
}
