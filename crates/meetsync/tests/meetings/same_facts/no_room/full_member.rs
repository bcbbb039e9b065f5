//! A member of a team has filled its allowance on a gate's only witness.

use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::network::give;

use super::stage::Node;
use crate::same_facts::partial_devices::caught_up;

#[test]
#[should_panic(expected = "NotAgreed")] // Known issue: bug 4201.
fn a_partial_gate_still_denies_the_keys_that_are_not_listed() {
    let net = Network::new();
    let (team, outsider) = (&net.teams[0], &net.teams[1][1]);
    let (thief, subkey) = (&team[1], net.enroll(&team[2], Role::Subkey));
    let witness = Node::of(&net, &net.root, &[net.roster(&team[0], 1, &team[..5]), subkey.enrollment()]);
    let gate = caught_up(&net, &team[4], &["r0"], &witness);
    give(&gate, &thief.subkeys(4000));
    witness.meet(&gate);
    net.clock.advance(gate.settings().stale_after);
    witness.meet(&gate);
    let allowed = [&team[5], outsider, &subkey].map(|it| gate.is_allowed(&it.key(), &team[0].scope).unwrap());
    assert_eq!(allowed, [false, false, true]);
}
