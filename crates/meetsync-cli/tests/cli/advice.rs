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
    assert!(Device::founder().plain(&["meet", &hub.address]).stderr.contains("another network"));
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
