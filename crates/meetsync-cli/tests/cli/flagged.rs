//! Every roster conflict must show where an admin looks: in `status`, and in the metric.

use meetsync::fact::{Body, Fact, Role, Roster, file};
use meetsync_testkit::{Member, scope};

use crate::harness::{Device, text};

fn roster(by: &Member, team: &str, version: u64, lists_itself: bool) -> Fact {
    by.sign_on(0, Body::Roster(Roster::new(scope(team), version, lists_itself.then(|| by.key()))))
}

fn conflict(by: &Member, team: &str, version: u64) -> Vec<Fact> {
    [true, false].map(|lists_itself| roster(by, team, version, lists_itself)).into()
}

/// The teams that `status` flags on a root that holds the facts which `sign` gives for two teams' admins.
fn flagged(sign: impl Fn(&Member, &Member) -> Vec<Fact>) -> Vec<String> {
    let root = Device::founder();
    let [thief, honest] = ["east/t1", "west/t2"].map(|team| root.as_member().enroll(team, Role::Admin, team));
    let facts = [vec![thief.enrollment(), honest.enrollment()], sign(&thief, &honest)].concat();
    root.ok(&["add", &root.file("facts", file::encode(facts))]);
    let status = root.ok(&["status"]);
    status["conflicts"].as_array().unwrap().iter().map(|one| text(&one["team"])).collect()
}

#[test]
fn control_two_versions_7_are_flagged() {
    assert_eq!(flagged(|thief, _| conflict(thief, "east/t1", 7)), ["east/t1"]);
}

/// Nobody has looked at the conflict: the key that made it has also signed the version that hides it.
#[test]
fn a_key_that_signed_two_versions_7_does_not_clear_the_flag_by_signing_version_8() {
    let facts = |thief: &Member, _: &Member| {
        [conflict(thief, "east/t1", 7), vec![roster(thief, "east/t1", 8, true)]].concat()
    };
    assert_eq!(flagged(facts), ["east/t1"]);
}

/// The made-up teams lie within the thief's scope, and take about 2 MB of its allowance of 64.
#[test]
fn a_thiefs_settled_conflicts_do_not_hide_another_regions_open_one() {
    let facts = |thief: &Member, honest: &Member| {
        let settled = |number| {
            let team = format!("east/t1/{number}");
            [conflict(thief, &team, 1), vec![roster(thief, &team, 2, true)]].concat()
        };
        (0..4100).flat_map(settled).chain(conflict(honest, "west/t2", 7)).collect()
    };
    let teams = flagged(facts);
    assert!(teams.contains(&"west/t2".to_owned()), "flagged: {teams:?}");
}

#[test]
fn nor_do_its_open_ones_hide_it() {
    let facts = |thief: &Member, honest: &Member| {
        let open = |number| conflict(thief, &format!("east/t1/{number}"), 1);
        (0..200).flat_map(open).chain(conflict(honest, "west/t2", 7)).collect()
    };
    let teams = flagged(facts);
    assert!(teams.contains(&"west/t2".to_owned()), "flagged: {teams:?}");
}
