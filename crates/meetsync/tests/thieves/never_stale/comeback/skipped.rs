//! A subtree is full only at the witnesses, which decline a fact of the wiped device there. So it is left out.

use meetsync::fact::Role;
use meetsync::{Allowances, Device, Outcome, Settings};
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked, settings};

use super::support::{Restore, assert_no_yes, from_a_backup, meet};

#[test]
fn two_wiped_devices_that_never_got_a_subtree_back_are_no_witnesses_for_it() {
    let net = Network::new();
    let (admin, owner) = (&net.teams[2][0], &net.teams[2][5]);
    let revoked: Vec<_> = (0..3000).map(|_| net.enroll(owner, Role::Subkey)).collect();
    let held: Vec<_> = revoked.iter().flat_map(|one| [one.enrollment(), net.revoke(owner, one)]).collect();
    let tight = Settings { allowances: Allowances { team_bytes: 1, ..Allowances::default() }, ..settings() };
    let witnesses = [15, 19].map(|team| net.device_with(&net.teams[team][4], &held, tight.clone()));
    let [a, b] = [9, 10].map(|team| {
        let wiped = net.new_device(&net.teams[team][4]);
        give(&wiped, &net.enroll(admin, Role::Device).chain);
        for witness in &witnesses {
            net.meet(witness, &wiped, 30.0).assert_both(Outcome::Partial);
        }
        assert!(wiped.is_trusted(&net.teams[15][4].key()).unwrap());
        wiped
    });
    let is_forgotten = |one: &&_| !is_revoked(&a, one) && !is_revoked(&b, one);
    let stolen = revoked.iter().find(is_forgotten).unwrap_or(&revoked[0]);
    // As a signed request does.
    give(&a, &stolen.chain);
    meet(&net, &a, &b);
    assert_no_yes(&a, stolen);

    net.meet(&a, &net.device(&net.teams[15][3], &held), 30.0);
    assert!(a.status().unwrap().confirmed);
}

#[test]
fn nor_are_two_whose_witnesses_had_no_room_for_a_tablets_revocations() {
    let net = Network::new();
    let owner = &net.teams[2][5];
    let revoked: Vec<_> = (0..600).map(|_| net.enroll(owner, Role::Subkey)).collect();
    let held: Vec<_> = revoked.iter().flat_map(|one| [one.enrollment(), net.revoke(owner, one)]).collect();
    let allowances = Allowances { device_bytes: 1, ..Allowances::default() };
    let witnesses =
        [15, 19].map(|team| net.device_with(&net.teams[team][4], &[], Settings { allowances, ..settings() }));
    let [a, b] = [9, 10].map(|team| {
        let (before, wiped) = (net.device(&net.teams[team][4], &held), net.new_device(&net.teams[team][4]));
        give(&wiped, &net.enroll(owner, Role::Subkey).chain);
        for witness in &witnesses {
            net.meet(witness, &before, 30.0).assert_both(Outcome::Partial);
            net.meet(witness, &wiped, 30.0).assert_both(Outcome::Partial);
        }
        wiped
    });
    let stolen = revoked.iter().find(|one| !is_revoked(&a, one) && !is_revoked(&b, one)).unwrap();
    give(&a, &stolen.chain);
    meet(&net, &a, &b);
    assert_no_yes(&a, stolen);
}

#[test]
fn a_tablet_that_is_full_at_every_witness_keeps_no_wiped_device_unconfirmed() {
    assert_confirmed_beside_a_flood(Allowances { device_bytes: 1, ..Allowances::default() }, true);
}

#[test]
#[should_panic(expected = "it stays unconfirmed")] // Known issue: bug 3151.
fn nor_one_that_has_lost_its_second_copy_too() {
    assert_confirmed_beside_a_flood(Allowances { device_bytes: 1, ..Allowances::default() }, false);
}

#[test]
fn nor_does_a_team() {
    assert_confirmed_beside_a_flood(Allowances { team_bytes: 1, ..Allowances::default() }, true);
}

fn assert_confirmed_beside_a_flood(allowances: Allowances, has_second_copy: bool) {
    both_ways(|order| {
        let net = Network::new();
        let thief = &net.teams[2][5];
        let revoked: Vec<_> = (0..3000).map(|_| net.enroll(thief, Role::Subkey)).collect();
        let mut held =
            Vec::from_iter(revoked.iter().flat_map(|one| [one.enrollment(), net.revoke(thief, one)]));
        held.extend(thief.subkeys(3000));
        let (member, theft) = (&net.teams[9][4], (&net.teams[3][0], &net.teams[3][5]));
        let (with_copy, _folder) = from_a_backup(&net, member, theft, Restore::Wipe);
        let wiped = if has_second_copy { with_copy } else { net.new_device(member) };
        give(&wiped, &net.enroll(thief, Role::Subkey).chain);
        let witnesses = [15, 19]
            .map(|team| net.device_with(&net.teams[team][4], &held, Settings { allowances, ..settings() }));
        for (witness, seconds) in witnesses.iter().cycle().zip([1.0, 1.0, 2.0, 2.0, 60.0, 60.0]) {
            let [dialer, listener] = order([witness, &wiped]);
            net.meet(dialer, listener, seconds);
            assert!(!wiped.status().unwrap().confirmed || revoked.iter().all(|one| is_revoked(&wiped, one)));
        }
        assert!(wiped.status().unwrap().confirmed, "it stays unconfirmed");
    });
}

#[test]
fn a_full_tablet_does_not_end_the_doubt_about_its_team() {
    let net = Network::new();
    let (admin, thief) = (&net.teams[2][0], &net.teams[2][3]);
    let with = |allowances| Settings { allowances, ..settings() };
    let held = [net.enroll(admin, Role::Device).enrollment()];
    let allowances = Allowances { device_bytes: 1, ..Allowances::default() };
    let wiped = Device::open(net.platform(), net.teams[9][4].identity(), with(allowances)).unwrap();
    give(&wiped, &net.enroll(admin, Role::Device).chain);
    net.meet(&net.device(thief, &[net.enroll(thief, Role::Subkey).enrollment()]), &wiped, 30.0);
    for team in [0, 23] {
        let tight = with(Allowances { team_bytes: 1, ..Allowances::default() });
        net.meet(&net.device_with(&net.teams[team][4], &held, tight), &wiped, 30.0);
    }
    assert!(!wiped.status().unwrap().confirmed, "no witness has handed the team back");
    net.meet(&net.device(&net.teams[22][3], &held), &wiped, 30.0);
    assert!(wiped.status().unwrap().confirmed);
}

/// They are more than a device remembers as full, and with 96 more than a meeting leaves out one by one. It then leaves
/// out wider subtrees, of which no witness has handed back the rest.
#[test]
fn a_device_doubts_no_subtree_that_is_full_on_itself_but_a_wider_one_that_is_left_out_for_them() {
    for tablets_per_team in [2, 4] {
        let net = Network::new();
        let tablets = net.teams.iter().flat_map(|team| &team[1..=tablets_per_team]);
        let subkeys: Vec<_> = tablets.map(|tablet| net.enroll(tablet, Role::Subkey).enrollment()).collect();
        let allowances = Allowances { device_bytes: 1, ..Allowances::default() };
        let settings = Settings { allowances, ..settings() };
        let wiped = Device::open(net.platform(), net.teams[9][5].identity(), settings).unwrap();
        for team in [0, 23] {
            net.meet(&net.device(&net.teams[team][5], &subkeys), &wiped, 30.0);
        }
        let status = wiped.status().unwrap();
        assert_eq!(status.confirmed, tablets_per_team == 2, "{status:?}");

        // With fewer thieves, the next meeting leaves out only theirs.
        let revoked =
            net.teams.iter().flat_map(|team| team[3..=4].iter().map(|thief| net.revoke(&team[0], thief)));
        let news = [subkeys, revoked.collect()].concat();
        net.meet(&net.device(&net.teams[0][5], &news), &wiped, 30.0);
        net.meet(&net.device(&net.teams[23][5], &news), &wiped, 30.0);
        assert!(wiped.status().unwrap().confirmed);
    }
}

#[test]
fn a_full_team_stays_in_doubt_if_the_names_of_its_rosters_are_lost_too() {
    for (how, is_confirmed) in [(Restore::Wipe, true), (Restore::WipeWithNames, false)] {
        let net = Network::new();
        let (admin, theft) = (&net.teams[2][0], (&net.teams[3][0], &net.teams[3][5]));
        let (wiped, _folder) = from_a_backup(&net, &net.teams[9][4], theft, how);
        give(&wiped, &net.enroll(admin, Role::Device).chain);
        let held = [net.enroll(admin, Role::Device).enrollment()];
        for team in [15, 19, 23] {
            let allowances = Allowances { team_bytes: 1, ..Allowances::default() };
            let witness = net.device_with(&net.teams[team][4], &held, Settings { allowances, ..settings() });
            net.meet(&witness, &wiped, 30.0).assert_both(Outcome::Partial);
        }
        assert_eq!(wiped.status().unwrap().confirmed, is_confirmed);
    }
}
