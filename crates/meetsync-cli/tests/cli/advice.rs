//! What the commands tell a person, where silence would mislead.

use crate::harness::*;

#[test]
fn a_meeting_says_who_is_now_revoked_and_if_that_is_this_device() {
    let root = Device::founder();
    let [phone, tablet] = [(); 2].map(|()| root.member());
    let hub = root.serve();
    phone.meet(&hub);
    phone.ok(&["name", "hq", &root.key()]);
    phone.ok(&["name", "tablet", &tablet.key()]);
    root.ok(&["revoke", &tablet.key(), "--yes"]);

    let [news, no_news] = [(); 2].map(|()| phone.plain(&["meet", &hub.address]));
    assert!(
        news.stdout.contains("Met hq (") && news.stdout.contains("Now revoked: tablet ("),
        "{}",
        news.stdout
    );
    assert!(!no_news.stdout.contains("revoked") && !news.stderr.contains("THIS DEVICE"));
    assert!(tablet.plain(&["meet", &hub.address]).stderr.contains("THIS DEVICE is not trusted"));
}

#[test]
fn a_meeting_that_cannot_work_says_what_would() {
    let (root, newcomer) = (Device::founder(), Device::new());
    let hub = root.serve();
    newcomer.ok(&["join", &text(&root.ok(&["invite"])["invitation"])]);
    assert!(newcomer.plain(&["meet", &hub.address]).stderr.contains("not enrolled yet"));
    let said = Device::founder().plain(&["meet", &hub.address]).stderr;
    assert!(said.contains("another network"), "{said}");
    assert!(root.plain(&["meet", "::1"]).stderr.contains("cannot reach [::1]:7420"));
}

#[test]
fn a_stale_admin_can_look_up_a_key_and_sees_which_are_revoked() {
    let root = Device::founder();
    let [phone, tablet] = [(); 2].map(|()| root.member().key());
    root.ok(&["revoke", &tablet, "--yes"]);
    let added =
        root.plain(&["roster", "add", "north", &phone, &tablet, "--new-team", "--even-if-stale"]).stderr;
    assert_eq!(added, format!("That does not let {tablet:.8} in: it is revoked.\n"));
    assert!(root.plain(&["revoke", &tablet, "--preview"]).stdout.contains("NEW KEY"));

    let refused = root.plain(&["roster", "show", "north"]);
    assert!(refused.stdout.is_empty() && refused.stderr.contains("--even-if-stale"));
    let shown = root.plain(&["roster", "show", "north", "--even-if-stale"]);
    assert_eq!((refused.exit, shown.exit), (STALE, STALE));
    assert!(shown.stdout.contains(&format!("{phone}\n")), "{}", shown.stdout);
    assert!(shown.stdout.contains(&format!("{tablet}  ✗ revoked\n")), "{}", shown.stdout);
}

#[test]
fn a_device_without_the_members_secret_says_so_and_how_to_get_it() {
    let (root, newcomer) = (Device::founder(), Device::new());
    let request = text(&newcomer.ok(&["join", &text(&root.ok(&["invite"])["invitation"])])["request"]);
    let hub = root.serve();
    for said in [newcomer.plain(&["status"]).stdout, newcomer.plain(&["meet", &hub.address]).stdout] {
        assert!(said.contains("does not have the members' secret") && said.contains("welcome"), "{said}");
    }
    root.ok(&["enroll", &request, "--even-if-stale", "--yes"]);
    newcomer.meet(&hub);
    assert!(!newcomer.plain(&["status"]).stdout.contains("secret"));
}

#[test]
fn once_the_only_witness_is_revoked_the_status_says_so_and_no_answer_cites_it() {
    let root = Device::founder();
    let (thief, _daemon) = (root.member(), root.serve());
    let meet = || root.plain(&["meet", &thief.serve().address]).stderr;
    assert!(meet().contains("does not count"));
    assert!(!meet().contains("does not count"));
    assert!(root.plain(&["status"]).stdout.contains("answers    yes"));
    root.ok(&["revoke", &thief.key(), "--yes"]);

    let status = root.plain(&["status"]).stdout;
    assert!(status.contains("answers    not about its own team") && status.contains("no longer trusted"));
    assert_eq!(root.expect(STALE, &["check", "self"])["error"]["stale"]["reason"], "witness_untrusted");
    let checked = root.plain(&["check", &thief.key()]);
    assert!(checked.exit == NO && !checked.stderr.contains("As agreed"), "{}", checked.stderr);
}

#[test]
fn enrolling_an_admin_says_what_its_allowance_lasts_for() {
    let root = Device::founder();
    let invitation = text(&root.ok(&["invite"])["invitation"]);
    let said = |role, scope| {
        let request = text(&Device::new().ok(&["join", &invitation])["request"]);
        root.plain(&["enroll", &request, "--role", role, "--scope", scope, "--even-if-stale", "--yes"]).stderr
    };
    assert!(
        said("admin", "north").contains("256 MB. In usual use that lasts 2,900 devices below it for a year")
    );
    assert!(said("admin", "north/team-17").contains("64 MB. In usual use that lasts 720 devices"));
    assert!(!said("device", "north").contains("allowance"));
}

#[test]
fn taking_a_member_off_names_it_and_says_if_its_key_is_still_trusted() {
    let root = Device::founder();
    let [phone, tablet] = [(); 2].map(|()| root.member().key());
    root.ok(&["roster", "add", "north", &phone, &tablet, &root.key(), "--new-team", "--even-if-stale"]);
    root.ok(&["revoke", &tablet, "--yes"]);
    let [left, stolen] = [&phone, &tablet]
        .map(|key| root.plain(&["roster", "remove", "north", key, "--even-if-stale"]).stderr);
    assert!(
        left.starts_with(&format!("Taken off: {phone:.8}.")) && left.contains("meetsync revoke"),
        "{left}"
    );
    assert_eq!(stolen, format!("Taken off: {tablet:.8}.\n"));
}

#[test]
fn whoever_may_not_revoke_a_stolen_key_is_not_sent_to_the_stolen_device() {
    let root = Device::founder();
    let [phone, stolen] = [(); 2].map(|()| root.member());
    let hub = root.serve();
    phone.meet(&hub);
    let said = phone.plain(&["revoke", &stolen.key(), "--yes"]).stderr;
    assert!(said.ends_with(&format!("do it on {:.8}\n", root.key())), "{said}");
}

#[test]
fn a_subkey_that_takes_its_welcome_is_not_sent_to_a_meeting() {
    let root = Device::founder();
    for (role, meets) in [("subkey", false), ("device", true)] {
        let guest = Device::new();
        let request = text(&guest.ok(&["join", &text(&root.ok(&["invite"])["invitation"])])["request"]);
        let enrolled = root.ok(&["enroll", &request, "--role", role, "--even-if-stale", "--yes"]);
        let said = guest.plain(&["accept", &text(&enrolled["welcome"])]).stderr;
        assert_eq!(
            (said.contains("meetsync meet"), said.contains("meetsync sign")),
            (meets, !meets),
            "{said}"
        );
    }
}
