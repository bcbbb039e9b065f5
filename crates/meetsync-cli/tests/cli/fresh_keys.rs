//! Whoever gets a key's consent can revoke it, so no invitation gets one from an old key unasked.

use meetsync::fact::{Guardians, Key};
use meetsync::ticket::{Invitation, Ticket};

use crate::harness::*;

fn invitation_of(sponsor: &Device) -> String {
    text(&sponsor.ok(&["invite"])["invitation"])
}

#[test]
fn each_request_has_a_fresh_key_and_one_that_was_lost_is_shown_again() {
    let root = Device::founder();
    let [first, second] = [&root, &root.sponsor(&[], &["--role", "admin"])].map(invitation_of);
    for has_store in [false, true] {
        let phone = Device::new();
        let request = phone.ok(&["join", &first]);
        if has_store {
            phone.ok(&["status"]);
        }
        assert_eq!(phone.ok(&["join", &first]), request);
        let other = phone.ok(&["join", &second]);
        assert_ne!(other["key"], request["key"]);
        assert_eq!(other["key"], phone.key());
    }
}

#[test]
fn an_enrolled_device_is_promoted_under_a_fresh_key() {
    let root = Device::founder();
    let (phone, invitation) = (root.member(), invitation_of(&root));
    let old = phone.key();
    assert_eq!(phone.error(&["join", &invitation]), "unconfirmed");
    assert_eq!(phone.key(), old);

    let request = phone.ok(&["join", &invitation, "--yes"]);
    assert_ne!(request["consent"]["key"], old);
    let enrolled =
        root.plain(&["enroll", &text(&request["request"]), "--role", "admin", "--even-if-stale", "--yes"]);
    assert!(enrolled.stderr.contains(&format!("had the key {old:.8}")), "{}", enrolled.stderr);
    phone.meet(&root.serve());
    assert_eq!(phone.ok(&["status"])["standing"], "trusted");
}

#[test]
fn an_old_key_takes_a_second_sponsor_only_if_both_ends_are_asked() {
    let root = Device::founder();
    let phone = root.sponsor(&[], &["--role", "admin"]).member();
    let (old, invitation) = (phone.key(), invitation_of(&root));
    let join = ["join", &invitation, "--keep-key", "--even-if-stale"];
    phone.expect(STALE, &join[..3]);
    assert_eq!(phone.error(&join), "unconfirmed");
    assert_eq!(answering(&phone, &join, "n\n").0, ERROR);
    let (exit, asked) = answering(&phone, &join, "y\n");
    assert!(exit == YES && asked.contains("revoke this device's key for good"), "{asked}");
    let request = text(&phone.ok(&[&join[..], &["--yes"]].concat())["request"]);
    assert_eq!(phone.key(), old);

    phone.meet(&root.serve());
    let enroll = ["enroll", &request, "--even-if-stale", "--yes"];
    assert_eq!(root.error(&enroll), "usage");
    root.ok(&[&enroll[..], &["--even-if-known"]].concat());
}

#[test]
fn a_forged_or_untrusted_invitation_gets_nothing_from_an_old_key() {
    let root = Device::founder();
    let [phone, tablet] = [(); 2].map(|()| root.member());
    let mut forged = Invitation::parse(&invitation_of(&root)).unwrap();
    forged.guardians = Guardians::new([tablet.key().parse::<Key>().unwrap()], 1);
    let old = phone.key();
    for options in [&["--yes"][..], &["--yes", "--keep-key", "--even-if-stale"]] {
        assert_eq!(phone.error(&[&["join", &forged.to_text()], options].concat()), "usage");
    }
    let join = ["join", &invitation_of(&tablet), "--yes", "--keep-key", "--even-if-stale"];
    assert_eq!(phone.error(&join), "not_entitled");
    assert_eq!(phone.key(), old);
}
