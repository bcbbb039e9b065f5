//! Whom a bulletin clears in a team whose admin has revoked more devices than it can list.

use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, settings};

use super::bulletins::{START, device_with, revoke_many, signed_by};

/// Whether a depot has a date for a member's subkey, and for a member who has joined since the bulletin was signed.
fn have_dates(revoked: usize) -> [bool; 2] {
    let net = Network::new();
    let team = &net.teams[0];
    let [coordinator, depot] =
        [&net.coordinators[0], &net.teams[20][4]].map(|it| device_with(&net, it, START, settings()));
    let [subkey, newcomer] = [net.enroll(&team[1], Role::Subkey), net.enroll(&team[0], Role::Device)];
    give(&coordinator, &[subkey.enrollment()]);
    revoke_many(&net, &coordinator, &team[0], revoked);
    give(&depot, &[signed_by(&net, &coordinator), subkey.enrollment(), newcomer.enrollment()]);
    net.meet(&depot, &device_with(&net, &net.teams[23][5], START, settings()), 60.0);
    let has_date = |key| {
        let answer = depot.verdict(&key, None).unwrap();
        assert!(answer.value);
        answer.unrevoked_as_of.is_some()
    };
    assert!(team.iter().all(|member| has_date(member.key())));
    [subkey.key(), newcomer.key()].map(has_date)
}

#[test]
fn control_beside_a_few_revocations_a_subkey_and_a_newcomer_have_dates() {
    assert_eq!(have_dates(20), [true; 2]);
}

#[test]
#[should_panic(expected = "an honest key has no date")] // Known issue: bug 6504.
fn so_they_have_beside_thousands() {
    assert_eq!(have_dates(4200), [true; 2], "an honest key has no date");
}
