//! What a full disk has declined should not take the same airtime in every meeting.

use meetsync::fact::Role;
use meetsync::{Caps, Fault, Settings};
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, settings};

use super::stage::Node;

#[test]
#[should_panic(expected = "they cross again")] // Known issue: bug 4202.
fn a_full_disk_is_not_sent_the_same_revoked_subkeys_in_every_meeting() {
    let net = Network::new();
    let (mut enrollments, mut revocations) = (Vec::new(), Vec::new());
    for tablet in net.teams.iter().flat_map(|team| &team[1..]).cycle().take(2000) {
        let subkey = net.enroll(tablet, Role::Subkey);
        enrollments.push(subkey.enrollment());
        revocations.push(net.revoke(tablet, &subkey));
    }
    let carrier = net.device(&net.root, &[&enrollments[..], &revocations].concat());
    let gate = Node::new(&net, 16, &[]);
    gate.fill_disk();
    let [first, _, third] = [(); 3].map(|()| {
        let meeting = net.meet(&gate, &carrier, 120.0);
        assert_eq!(meeting.reports[0].fault, Some(Fault::Disk));
        meeting.bytes
    });
    assert!(gate.status().unwrap().disk_full && count_held(&gate, &enrollments) < enrollments.len() / 10);
    assert!(
        third < 100_000.max(first / 4),
        "they cross again: {first} bytes at first, and {third} the third time"
    );
}

/// A full disk calls a carrier of 63 facts, who remembers so many of the items that it has sent.
fn assert_a_meeting_with_a_full_disk_ends(remembered_items: usize) {
    let (net, mut facts) = (Network::new(), Vec::new());
    for admin in net.coordinators.iter().map(|it| net.enroll(it, Role::Admin)) {
        facts.push(admin.enrollment());
        for lost in (0..10).map(|_| net.enroll(&admin, Role::Device)) {
            facts.extend([lost.enrollment(), net.revoke(&admin, &lost)]);
        }
    }
    let caps = Caps { remembered_items, ..Caps::default() };
    let carrier = net.device_with(&net.teams[20][4], &facts, Settings { caps, ..settings() });
    let gate = Node::new(&net, 3, &[]);
    gate.fill_disk();
    let [_, report] = net.meet(&gate, &carrier, 60.0).reports;
    assert!(report.facts_sent < 1000, "they are sent again and again: {report:?}");
}

#[test]
fn control_a_meeting_with_a_full_disk_ends() {
    assert_a_meeting_with_a_full_disk_ends(Caps::default().remembered_items);
}

#[test]
#[should_panic(expected = "they are sent again and again")] // Known issue: bug 4001.
fn it_also_ends_if_the_carrier_forgets_what_it_has_sent() {
    assert_a_meeting_with_a_full_disk_ends(4);
}
