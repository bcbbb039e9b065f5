//! A partial device allows a subtree more than a whole one does. It must still refuse where those have no room.

use meetsync::fact::Fact;
use meetsync::{Allowances, Device, Error, Settings, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, REGION_BYTES, TEAM_BYTES, junk, raise};
use crate::same_facts::partial_devices::keeping;

/// Whether a device that keeps their region refuses about the team of each of `admins`, once it has `facts`.
fn lacks_room<const N: usize>(net: &Network, facts: &[Fact], admins: [&Member; N]) -> [bool; N] {
    let [device_bytes, team_bytes, region_bytes] =
        [DEVICE_BYTES, TEAM_BYTES, REGION_BYTES].map(|it| it as u64);
    let settings =
        Settings { allowances: Allowances { device_bytes, team_bytes, region_bytes }, ..keeping(&["r0"]) };
    let gate = Device::join(net.platform(), net.teams[6][4].identity(), settings).unwrap();
    let depot = net.device(&net.root, &[]);
    meet(&gate, &depot);
    give(&depot, facts);
    meet(&gate, &depot);
    admins.map(|admin| match gate.roster(&admin.scope) {
        Err(Error::Stale(Staleness::NoRoom { .. })) => true,
        answer => answer.map(|_| false).unwrap(),
    })
}

#[test]
fn it_refuses_about_a_team_that_is_full_on_whole_devices_until_that_is_raised() {
    let net = Network::new();
    let admins @ [admin, _] = [&net.teams[0][0], &net.teams[3][0]];
    let mut facts = junk(&net, admin, TEAM_BYTES - 8000);
    assert_eq!(lacks_room(&net, &facts, admins), [true, false]);
    facts.push(raise(&net.coordinators[0], admin));
    assert_eq!(lacks_room(&net, &facts, admins), [false, false]);
}

#[test]
fn what_only_it_takes_from_a_thief_fills_no_subtree_above() {
    let net = Network::new();
    let admins @ [admin, _] = [&net.teams[0][0], &net.teams[3][0]];
    assert_eq!(lacks_room(&net, &junk(&net, &net.teams[0][3], REGION_BYTES), admins), [false, false]);
    assert_eq!(lacks_room(&net, &junk(&net, admin, REGION_BYTES), admins), [true, false]);
}
