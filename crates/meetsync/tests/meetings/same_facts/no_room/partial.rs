//! A partial device allows a subtree more than a whole one does. It must still refuse where those have no room.

use meetsync::fact::Fact;
use meetsync::{Allowances, Device, Error, Settings, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, Node, REGION_BYTES, TEAM_BYTES, junk, raise};
use crate::same_facts::partial_devices::keeping;

pub fn gate(net: &Network, member: &Member, kept: &str, depot: &Device) -> Device {
    let [device_bytes, team_bytes, region_bytes] =
        [DEVICE_BYTES, TEAM_BYTES, REGION_BYTES].map(|it| it as u64);
    let settings =
        Settings { allowances: Allowances { device_bytes, team_bytes, region_bytes }, ..keeping(&[kept]) };
    let gate = Device::join(net.platform(), member.identity(), settings).unwrap();
    meet(&gate, depot);
    gate
}

/// Whether a device that keeps their region refuses about the team of each of `admins`, once it has `facts`.
fn lacks_room<const N: usize>(net: &Network, facts: &[Fact], admins: [&Member; N]) -> [bool; N] {
    lacks_room_keeping("r0", net, facts, admins)
}

fn lacks_room_keeping<const N: usize>(
    kept: &str,
    net: &Network,
    facts: &[Fact],
    admins: [&Member; N],
) -> [bool; N] {
    let depot = Node::of(net, &net.root, &[]);
    let gate = gate(net, &net.teams[0][4], kept, &depot);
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
fn and_so_does_one_that_keeps_only_a_team_of_a_full_region() {
    let net = Network::new();
    let facts = [3, 6, 9].map(|team| junk(&net, &net.teams[team][0], REGION_BYTES / 3)).concat();
    assert_eq!(lacks_room(&net, &facts, [&net.teams[0][0]]), [true]);
    assert_eq!(lacks_room_keeping("r0/t0", &net, &facts, [&net.teams[0][0]]), [true], "it answers");
}

#[test]
fn a_briefed_device_refuses_about_its_team_if_its_sponsor_has_declined_a_fact_there() {
    let net = Network::new();
    let team = &net.teams[21];
    for (full, answers) in [(&team[0], false), (&team[3], true), (&net.teams[1][0], true)] {
        let sponsor = Node::of(&net, &team[0], &junk(&net, &net.root, 2_000_000));
        sponsor.hear(&junk(&net, full, TEAM_BYTES));
        let new = Device::join(net.platform(), team[2].identity(), keeping(&[])).unwrap();
        net.meet(&sponsor, &new, 2.0);
        assert!(!new.status().unwrap().caught_up && new.is_trusted(&team[1].key()).unwrap());
        assert_eq!(new.roster(&team[0].scope).is_ok(), answers);
    }
}

#[test]
fn and_also_once_that_sponsor_has_restarted() {
    let net = Network::new();
    let team = &net.teams[21];
    let mut sponsor = Node::of(&net, &team[0], &junk(&net, &net.root, 2_000_000));
    sponsor.hear(&junk(&net, &team[0], TEAM_BYTES));
    sponsor.restart();
    let new = Device::join(net.platform(), team[2].identity(), keeping(&[])).unwrap();
    net.meet(&sponsor, &new, 2.0);
    assert!(!new.status().unwrap().caught_up);
    assert!(new.roster(&team[0].scope).is_err(), "it answers");
}

#[test]
fn what_only_it_takes_from_a_thief_fills_no_subtree_above() {
    let net = Network::new();
    let admins @ [admin, _] = [&net.teams[0][0], &net.teams[3][0]];
    assert_eq!(lacks_room(&net, &junk(&net, &net.teams[0][3], REGION_BYTES), admins), [false, false]);
    assert_eq!(lacks_room(&net, &junk(&net, admin, REGION_BYTES), admins), [true, false]);
}

#[test]
fn it_refuses_although_a_later_witness_has_room() {
    let net = Network::new();
    let team = &net.teams[0];
    let gate =
        gate(&net, &team[3], "r0", &Node::of(&net, &net.root, &junk(&net, &team[0], TEAM_BYTES - 8000)));
    meet(&gate, &net.device(&net.teams[1][4], &[]));
    assert!(matches!(gate.roster(&team[0].scope), Err(Error::Stale(Staleness::NoRoom { .. }))));
}

#[test]
fn so_does_one_that_keeps_only_a_team_of_a_region_that_a_root_has_called_full() {
    let net = Network::new();
    let team = &net.teams[0];
    let facts = [3, 6, 9].map(|team| junk(&net, &net.teams[team][0], REGION_BYTES / 3)).concat();
    let depot = Node::of(&net, &net.root, &[]);
    let [first, second] = [3, 4].map(|at| gate(&net, &team[at], "r0/t0", &depot));
    give(&depot, &facts);
    meet(&first, &depot);
    assert!(first.roster(&team[0].scope).is_err());
    meet(&first, &second);
    assert!(first.roster(&team[0].scope).is_err(), "it answers");
}
