//! In a large network an allowance is a share of the rest of the store, which a partial device does not hold.

use meetsync::{Allowances, Device, Settings};
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::give;

use super::stage::{DEVICE_BYTES, REGION_BYTES, TEAM_BYTES, junk, raise};
use crate::same_facts::partial_devices::keeping;

/// Whether a gate answers about a team that is beyond the floor of its allowance, and well within its share.
fn answers(kept: &[&str]) -> bool {
    let net = Network::new();
    let [device_bytes, team_bytes, region_bytes] =
        [DEVICE_BYTES, TEAM_BYTES, REGION_BYTES].map(|it| it as u64);
    let settings =
        Settings { allowances: Allowances { device_bytes, team_bytes, region_bytes }, ..keeping(kept) };
    let far = &net.coordinators[1];
    let rest = [vec![raise(&net.root, far)], junk(&net, far, 30 * TEAM_BYTES)].concat();
    let (team, depot) = (&net.teams[0], net.device(&net.root, &rest));
    let gate = Device::join(net.platform(), team[4].identity(), settings).unwrap();
    meet(&gate, &depot);
    give(&depot, &junk(&net, &team[0], TEAM_BYTES));
    meet(&gate, &depot);
    gate.roster(&team[0].scope).is_ok()
}

#[test]
fn a_whole_device_answers_about_a_team_that_has_outgrown_the_floor() {
    assert!(answers(&[]));
}

#[test]
#[should_panic(expected = "it refuses")] // Known issue: bug 3320.
fn and_so_does_a_partial_one() {
    assert!(answers(&["r0"]), "it refuses");
}
