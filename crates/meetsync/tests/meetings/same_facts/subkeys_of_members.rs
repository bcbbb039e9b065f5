//! A key that is trusted already becomes the subkey of a listed member of another team.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Error};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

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
fn nor_does_a_whole_gate() {
    assert_it_is_never_denied(|net, depot| {
        let gate = net.device(&net.teams[0][4], &[]);
        meet(&gate, depot);
        gate
    });
}

/// What a whole gate answers about another team's subkey, after each of three short meetings with a depot.
fn answers_beside(backlog: impl Fn(&Network, &Member) -> Vec<Fact>) -> [Option<bool>; 3] {
    let net = Network::new();
    let (team, app) = (&net.teams[0], net.enroll(&net.teams[1][1], Role::Subkey));
    let history = [net.roster(&team[0], 1, &team[..5]), app.enrollment()];
    let [gate, depot] = [&team[4], &net.root].map(|member| net.device(member, &history));
    give(&depot, &backlog(&net, &app));
    [(); 3].map(|()| {
        net.meet(&gate, &depot, 3.0);
        gate.is_allowed(&app.key(), &team[0].scope).ok()
    })
}

fn floods(net: &Network) -> Vec<Fact> {
    net.teams[0][1..3].iter().flat_map(|member| member.subkeys(9000)).collect()
}

#[test]
fn the_floods_of_listed_members_stop_no_denial() {
    assert_eq!(answers_beside(|net, _| floods(net)), [Some(false); 3]);
}

#[test]
#[should_panic(expected = "it is denied")] // Known issue: bug 4421.
fn nor_is_it_denied_while_its_enrollment_lies_in_a_backlog() {
    let answers = answers_beside(|net, app| {
        [floods(net), vec![net.enroll_again(&net.teams[0][1], app, Role::Subkey).enrollment()]].concat()
    });
    assert!(!answers.contains(&Some(false)), "it is denied");
}

#[test]
fn a_members_second_enrollment_in_a_scope_that_no_witness_keeps_stops_no_denial() {
    let net = Network::new();
    let (team, app) = (&net.teams[0], net.enroll(&net.teams[0][5], Role::Subkey));
    let again = net.enroll_again(&net.teams[1][0], &team[1], Role::Device);
    let depot =
        net.device(&net.root, &[net.roster(&team[0], 1, &team[..5]), app.enrollment(), again.enrollment()]);
    let (gate, witness) = (net.device(&team[4], &[]), caught_up(&net, &team[0], &["r0/t0"], &depot));
    meet(&gate, &depot);
    net.clock.advance(gate.settings().stale_after);
    meet(&gate, &witness);
    assert!(!gate.is_allowed(&app.key(), &team[0].scope).unwrap());
}
