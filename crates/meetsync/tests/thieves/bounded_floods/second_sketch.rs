//! A peer has only one sketch without crowds decoded, and only a small one.

use meetsync::meeting::wire::{Apart, List, Message};
use meetsync_testkit::Network;

use crate::by_hand::{assert_ended_because, subtree_of, tell};

#[test]
fn a_malformed_or_repeated_one_ends_the_meeting() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[0][3], net.device(&net.teams[1][3], &[]));
    let apart = |crowds: usize, cells: usize| {
        Message::Apart(Apart {
            crowds: List(vec![subtree_of(thief); crowds]),
            cells: vec![0; 11 * cells].into(),
        })
    };
    for (flight, why) in [
        (vec![apart(5, 44)], "malformed"),
        (vec![apart(1, 2048)], "malformed"),
        (vec![apart(4, 44), apart(0, 44)], "out of turn"),
    ] {
        assert_ended_because(tell(thief, &victim, vec![flight]), why);
    }
}
