//! A cut-off device comes back under a fresh key.

use meetsync::WhenStale;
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
    // Ben is cut off, but the root's own roster lists him, and a handover's copy may be on its way.
    let mut members = vec![standby.key(), ben.key(), key("fresh")];
    members.sort();
    assert_eq!((successor.members, successor.was_listed), (members, true));
    assert_eq!(successor.not_carried_over, [accomplice.key()]);
    assert!(!phone.successor_roster(scope("n/other"), ana.key(), key("fresh")).unwrap().was_listed);
}

#[test]
fn a_member_whom_any_later_roster_dropped_has_no_place() {
    let [root, ..] = roots();
    let [stolen, standby] = ["stolen", "standby"].map(|name| root.enroll(name, Role::Admin, "n"));
    let (deputy, ben) = (stolen.enroll("deputy", Role::Admin, "n"), stolen.enroll("ben", Role::Device, "n"));
    let people = [&stolen, &deputy, &ben].map(|member| member.enrollment());
    for rosters in [
        vec![stolen.roster("n", 1, &[&ben]), root.roster("n", 2, &[])],
        // By an admin who has fallen too, and is not above him.
        vec![stolen.roster("n", 1, &[&ben]), deputy.roster("n", 2, &[])],
        // That brings an older roster back into force.
        vec![root.roster("n", 1, &[&ben]), deputy.roster("n", 2, &[])],
        // The thief puts him back.
        vec![stolen.roster("n", 1, &[&ben]), standby.roster("n", 2, &[]), stolen.roster("n", 9, &[&ben])],
    ] {
        let phone = Phone::of(&standby).holding(&[&people[..], &rosters, &[root.revoke(&stolen)]].concat());
        let successor = phone.successor_roster(scope("n"), ben.key(), key("fresh")).unwrap();
        assert_eq!((successor.was_listed, successor.was_dropped), (false, true), "{rosters:?}");
    }
}

#[test]
fn the_rescue_of_a_teammate_drops_nobody_but_a_removal_does() {
    let [root, ..] = roots();
    let [stolen, standby] = ["stolen", "standby"].map(|name| root.enroll(name, Role::Admin, "n"));
    let [ana, ben] = ["ana", "ben"].map(|name| stolen.enroll(name, Role::Device, "n"));
    let people = [&stolen, &ana, &ben].map(|member| member.enrollment());
    let before = [root.roster("n", 1, &[&ben]), stolen.roster("n", 2, &[&ana, &ben]), root.revoke(&stolen)];
    let phone = Phone::of(&standby).holding(&people).holding(&before);
    for members in [vec![ben.key(), key("a teammate's")], vec![key("a teammate's")]] {
        phone.sign_roster(scope("n"), None, members, WhenStale::SignAnyway).unwrap();
    }
    let has_place = |old| phone.successor_roster(scope("n"), old, key("fresh")).unwrap().was_listed;
    assert_eq!([ana.key(), ben.key()].map(has_place), [true, false]);
}

#[test]
fn a_wipe_does_not_make_this_devices_own_removal_pass_for_a_teammates_rescue() {
    let [root, ..] = roots();
    let [stolen, standby] = ["stolen", "standby"].map(|name| root.enroll(name, Role::Admin, "n"));
    let [ana, ben] = ["ana", "ben"].map(|name| stolen.enroll(name, Role::Device, "n"));
    // He dropped Ben before he heard of the revocation, which is the first thing that a wiped store gets back.
    let phone = Phone::of(&standby).holding(&[stolen.enrollment(), root.revoke(&stolen)]);
    let phone = phone.holding(&[ana.enrollment(), ben.enrollment(), stolen.roster("n", 1, &[&ana, &ben])]);
    let phone = phone.holding(&[standby.roster("n", 2, &[&ana])]);
    let successor = phone.successor_roster(scope("n"), ben.key(), key("fresh")).unwrap();
    assert_eq!((successor.was_listed, successor.was_dropped), (false, true));
}

#[test]
fn nor_does_a_backup_from_between_the_listing_and_that_removal() {
    let [root, ..] = roots();
    let [stolen, standby] = ["stolen", "standby"].map(|name| root.enroll(name, Role::Admin, "n"));
    let [ana, ben] = ["ana", "ben"].map(|name| stolen.enroll(name, Role::Device, "n"));
    let people = [&stolen, &ana, &ben].map(|member| member.enrollment());
    let backup = Phone::of(&standby).holding(&people).holding(&[stolen.roster("n", 1, &[&ana, &ben])]);
    // He dropped Ben before he heard of the revocation, but a meeting brings revocations first.
    let phone = backup.holding(&[root.revoke(&stolen)]).holding(&[standby.roster("n", 2, &[&ana])]);
    let successor = phone.successor_roster(scope("n"), ben.key(), key("fresh")).unwrap();
    assert!(successor.was_dropped && !successor.was_listed, "he is offered his place");
}

/// The rosters put another key in the place of Ben's. Without their edits, as from an earlier release, they may be a removal.
#[test]
fn only_its_edit_shows_that_a_roster_after_the_fall_was_a_rescue() {
    let [root, ..] = roots();
    let [stolen, standby] = ["stolen", "standby"].map(|name| root.enroll(name, Role::Admin, "n"));
    let [ana, ben] = ["ana", "ben"].map(|name| stolen.enroll(name, Role::Device, "n"));
    let people = [&stolen, &ana, &ben].map(|member| member.enrollment());
    let fall = [stolen.roster("n", 1, &[&ana, &ben]), root.revoke(&stolen)];
    let [phone, backup] = [(); 2].map(|()| Phone::of(&standby).holding(&people).holding(&fall));
    let signed = [vec![key("ana's")], vec![key("ana's"), key("more")]]
        .map(|members| phone.sign_roster(scope("n"), None, members, WhenStale::SignAnyway).unwrap());
    let has_place =
        |phone: Phone| phone.successor_roster(scope("n"), ben.key(), key("fresh")).unwrap().was_listed;
    let restored = Phone::of(&standby).holding(&phone.arrivals(0, usize::MAX).unwrap().facts);
    assert_eq!([phone.restart(), restored, backup.holding(&signed)].map(has_place), [true, true, false]);
}

#[test]
fn a_handover_is_good_for_one_key_in_one_network() {
    let network = roots()[0].charter.id();
    let rescue = RescueProof::sign(&secret("old"), network, key("new")).unwrap();
    assert!(rescue.is_to(network, key("new")));
    assert!(!rescue.is_to(network, key("other")) && !rescue.is_to(meetsync::fact::FactId::NONE, key("new")));
    assert!(!RescueProof { old: key("other"), ..rescue }.is_to(network, key("new")));
}
