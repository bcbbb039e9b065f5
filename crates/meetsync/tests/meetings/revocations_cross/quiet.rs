//! A revocation that a full subtree has left quiet still reaches others.

use meetsync::fact::Role;
use meetsync::{Allowances, Settings};
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, settings};

/// A key has a fallen sponsor, and a live one whose subtree is full on the carrier.
fn assert_it_is_passed_on(is_cut_off_first: bool) {
    let net = Network::new();
    let tablet = &net.teams[0][4];
    let lost = net.enroll(tablet, Role::Subkey);
    let cut_off = [net.depose(1), net.enroll_again(&net.teams[1][0], &lost, Role::Device).enrollment()];
    let allowances = Allowances { device_bytes: 100, ..Allowances::default() };
    let carrier = net.device_with(&net.root, &[], Settings { allowances, ..settings() });
    give(&carrier, &cut_off[..if is_cut_off_first { 2 } else { 1 }]);
    let news = [lost.enrollment(), net.revoke(tablet, &lost)];
    meet(&net.device(&net.coordinators[0], &news), &carrier);
    assert_eq!((is_revoked(&carrier, &lost), count_held(&carrier, &news[..1])), (true, 0));
    give(&carrier, &cut_off);

    let third = net.device(&net.coordinators[1], &[]);
    meet(&third, &carrier);
    give(&third, &news[..1]);
    assert!(is_revoked(&third, &lost));
}

#[test]
fn a_revocation_from_a_full_subtree_is_passed_on_although_its_key_was_cut_off() {
    assert_it_is_passed_on(true);
}

#[test]
fn and_although_a_fallen_sponsors_enrollment_of_the_key_comes_later() {
    assert_it_is_passed_on(false);
}
