//! What a full disk has declined should not take the same airtime in every meeting.

use meetsync::Fault;
use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::network::count_held;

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
