//! A full disk declines the enrollments of a backlog's revoked keys, and so never gets their markers.

use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::network::is_revoked;

use super::stage::Node;
use super::unnamed::enrollments;

/// Of 3,000 revoked subkeys the gate trusts 30.
fn assert_short_meetings_bring_those_that_it_trusts(is_full: bool) {
    let net = Network::new();
    let tablets = net.teams.iter().flat_map(|team| &team[1..]).cycle().take(3000);
    let (subkeys, revocations): (Vec<_>, Vec<_>) = tablets
        .map(|tablet| {
            let subkey = net.enroll(tablet, Role::Subkey);
            let revocation = net.revoke(tablet, &subkey);
            (subkey, revocation)
        })
        .unzip();
    let (trusted, carrier) =
        (&subkeys[2970..], net.device(&net.root, &[enrollments(&subkeys), revocations].concat()));
    let gate = Node::new(&net, 16, &enrollments(trusted));
    is_full.then(|| gate.fill_disk());
    (0..15).for_each(|_| _ = net.meet(&gate, &carrier, 3.0));
    assert!(trusted.iter().all(|subkey| is_revoked(&gate, subkey)), "some never cross");
}

#[test]
fn control_short_meetings_bring_the_revocations_of_trusted_keys_to_a_disk_with_room() {
    assert_short_meetings_bring_those_that_it_trusts(false);
}

#[test]
fn and_also_to_a_full_one() {
    assert_short_meetings_bring_those_that_it_trusts(true);
}
