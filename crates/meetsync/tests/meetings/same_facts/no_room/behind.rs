//! A whole device that is behind holds too little of a subtree to find it full, so it goes by its witness's word.

use std::cell::Cell;

use meetsync::fact::Fact;
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give};

use super::stage::{Node, TEAM_BYTES, junk, raise};

/// Small facts by the team's tablets, so that the search settles the admin's rosters long before all have crossed.
fn full_team(net: &Network) -> Vec<Fact> {
    let tablets = net.teams[3][1..5].iter();
    tablets.flat_map(|tablet| (0..TEAM_BYTES / 4000).flat_map(|_| junk(net, tablet, 1000))).collect()
}

#[test]
fn it_never_answers_for_a_team_on_the_word_of_a_witness_that_has_no_room_there() {
    let net = Network::new();
    let (team, flood) = (&net.teams[3], full_team(&net));
    let first = [net.roster(&team[0], 1, team)];
    both_ways(|order| {
        let (behind, witness) = (Node::new(&net, 0, &first), Node::new(&net, 1, &first));
        give(&witness, &flood);
        assert_eq!(witness.version(&team[0].scope), None);
        let [dialer, listener] = order([&behind, &witness]);
        let has_answered_beside = Cell::new(false);
        net.meet_until(dialer, listener, 60.0, || {
            assert_eq!(behind.allows(&team[1].key(), &team[0].scope), None, "it answers");
            has_answered_beside.set(behind.version(&net.teams[2][0].scope).is_some());
            false
        });
        assert!(has_answered_beside.get());
    });
}

#[test]
fn that_word_overrules_no_other_witness() {
    let net = Network::new();
    let (scope, flood) = (&net.teams[3][0].scope, full_team(&net));
    let (behind, root) = (Node::new(&net, 0, &[]), Node::of(&net, &net.root, &flood));
    behind.meet(&Node::new(&net, 1, &[]));
    net.meet(&behind, &root, 0.5);
    assert!((1..flood.len() / 2).contains(&count_held(&behind, &flood)));
    assert!(behind.roster(scope).is_ok());
}

#[test]
fn the_meeting_that_brings_the_witness_a_raise_counts() {
    let net = Network::new();
    let (admin, flood) = (&net.teams[3][0], full_team(&net));
    let carrier = Node::new(&net, 0, &[raise(&net.coordinators[0], admin)]);
    carrier.meet(&Node::new(&net, 1, &flood));
    assert!(carrier.roster(&admin.scope).is_ok());
}
