//! A partial device uses the removals that its operator hands in for other scopes, and awaits only those that can come.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::{Allowances, Device, Intake, Platform, Settings, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{FaultyDisk, Network};

use crate::same_facts::partial_devices::{caught_up, keeping};

#[test]
fn a_removal_that_comes_ahead_of_its_signer_counts_once_she_is_enrolled() {
    let net = Network::new();
    let team = &net.teams[1];
    let depot = net.device(&net.root, &[net.roster(&team[0], 1, team)]);
    let (phone, deputy) =
        (caught_up(&net, &net.teams[0][1], &["r0"], &depot), net.enroll(&team[0], Role::Admin));
    let intakes = phone.add_facts(&[net.roster(&deputy, 2, &team[..3])]).unwrap();
    give(&depot, &[deputy.enrollment()]);
    meet(&phone, &depot);
    assert!(!phone.is_allowed(&team[4].key(), &team[0].scope).is_ok_and(|is_allowed| is_allowed));
    assert_eq!(phone.roster(&team[0].scope).unwrap().unwrap().version, 2);
    assert_eq!(intakes, [Intake::Pending]);
}

#[test]
fn no_allowance_keeps_one_out() {
    let net = Network::new();
    let (team, depot) = (&net.teams[1], net.device(&net.root, &[]));
    let allowances = Allowances { team_bytes: 20_000, ..Allowances::default() };
    let settings = Settings { allowances, ..keeping(&["r0"]) };
    let phone = Device::join(net.platform(), net.teams[0][1].identity(), settings).unwrap();
    meet(&phone, &depot);
    let heads = (0..200).map(|number| team[0].roster(&format!("{}/{number}", team[0].scope), 1, &[]));
    let heads = Vec::from_iter(heads);
    phone.add_facts(&heads).unwrap();
    assert_eq!(count_held(&phone, &heads), heads.len());
}

#[test]
fn a_wiped_phone_awaits_no_former_head_below_a_conflict() {
    let net = Network::new();
    let (team, second) = (&net.teams[1], Arc::<FaultyDisk>::default());
    let depot = net.device(&net.root, &[net.roster(&team[0], 1, team)]);
    let platform = || Platform { second_disk: Some(second.clone()), ..net.platform() };
    let phone = Device::join(platform(), net.teams[0][1].identity(), keeping(&["r0"])).unwrap();
    meet(&phone, &depot);
    give(&depot, &[net.roster(&team[0], 2, &team[..4]), net.root.roster(team[0].scope.as_str(), 2, &[])]);
    drop(phone);
    let wiped = Device::open(platform(), net.teams[0][1].identity(), keeping(&["r0"])).unwrap();
    (0..3).for_each(|_| _ = meet(&wiped, &depot));
    assert_eq!(wiped.status().unwrap().partly_stale, Some(Staleness::NotKept));
    assert!(!wiped.ledger().read().unwrap().knows_of_missing_rosters().unwrap());
}
