//! A cut-off device comes back under a fresh key.

use meetsync::fact::{RescueProof, Role};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{key, roots, scope, secret};

use crate::support::Phone;

#[test]
fn the_successor_roster_takes_nobody_from_a_roster_that_a_thief_may_have_signed() {
    let [root, ..] = roots();
    let [stolen, standby] = ["stolen", "standby"].map(|name| root.enroll(name, Role::Admin, "n"));
    let [ana, ben] = ["ana", "ben"].map(|name| stolen.enroll(name, Role::Device, "n"));
    let accomplice = root.enroll("accomplice", Role::Device, "s");
    let people = [&stolen, &ana, &ben, &accomplice].map(|member| member.enrollment());
    let rosters = [root.roster("n", 1, &[&standby, &ben]), stolen.roster("n", 2, &[&ana, &ben, &accomplice])];
    let phone = Phone::of(&standby).holding(&[&people[..], &rosters, &[root.revoke(&stolen)]].concat());

    let successor = phone.successor_roster(scope("n"), ana.key(), key("fresh")).unwrap();
    let mut members = vec![standby.key(), key("fresh")];
    members.sort();
    assert_eq!((successor.members, successor.was_listed), (members, true));
    assert_eq!(successor.not_carried_over, [accomplice.key()]);
    assert!(!phone.successor_roster(scope("n/other"), ana.key(), key("fresh")).unwrap().was_listed);
}

#[test]
fn a_handover_is_good_for_one_key_in_one_network() {
    let network = roots()[0].charter.id();
    let rescue = RescueProof::sign(&secret("old"), network, key("new")).unwrap();
    assert!(rescue.is_to(network, key("new")));
    assert!(!rescue.is_to(network, key("other")) && !rescue.is_to(meetsync::fact::FactId::NONE, key("new")));
    assert!(!RescueProof { old: key("other"), ..rescue }.is_to(network, key("new")));
}
