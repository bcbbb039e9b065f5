//! A key that is trusted already becomes the subkey of a listed member of another team.

use meetsync::fact::Role;
use meetsync::{Device, Error};
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::give;

use super::partial_devices::caught_up;

/// For a while, the gate's only witness keeps the roster's team, and not the member's.
fn assert_it_is_never_denied(open_gate: impl Fn(&Network, &Device) -> Device) {
    let net = Network::new();
    let (team, guest) = (&net.teams[0], &net.teams[net.coordinators.len()][1]);
    let app = net.enroll(&team[1], Role::Subkey);
    let roster = net.roster(&team[0], 1, &[team[0].clone(), guest.clone()]);
    let depot = net.device(&net.root, &[roster, app.enrollment()]);
    let (gate, witness) = (open_gate(&net, &depot), caught_up(&net, &team[0], &["r0/t0"], &depot));
    give(&depot, &[net.enroll_again(guest, &app, Role::Subkey).enrollment()]);
    net.clock.advance(gate.settings().stale_after);
    meet(&gate, &witness);
    assert!(gate.is_allowed(&guest.key(), &team[0].scope).unwrap());
    let answer = gate.is_allowed(&app.key(), &team[0].scope);
    assert!(matches!(answer, Err(Error::Stale(_))), "a member's subkey gets {answer:?}");
    meet(&gate, &depot);
    assert!(gate.is_allowed(&app.key(), &team[0].scope).unwrap());
}

#[test]
fn a_partial_gate_does_not_deny_it() {
    assert_it_is_never_denied(|net, depot| caught_up(net, &net.teams[0][4], &["r0"], depot));
}

#[test]
#[should_panic(expected = "a member's subkey gets Ok(false)")] // Known issue: bug 4421.
fn nor_does_a_whole_gate() {
    assert_it_is_never_denied(|net, depot| {
        let gate = net.device(&net.teams[0][4], &[]);
        meet(&gate, depot);
        gate
    });
}
