//! What a thief can do with the words about a stream.

use meetsync::Side;
use meetsync::meeting::wire::{List, Message, StreamMessage};
use meetsync_testkit::Network;

use crate::by_hand::{Call, assert_ended_because, subtree_of};

#[test]
fn they_end_the_meeting_if_they_are_out_of_turn_or_too_long() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[3][3], net.device(&net.teams[20][4], &net.filler(100)));
    let invite = StreamMessage::Invite(0);
    let within = |count| StreamMessage::Within(List(vec![subtree_of(thief); count]));
    for side in [Side::Dialer, Side::Listener] {
        for (words, why) in [
            (vec![within(1)], "out of turn"),
            (vec![StreamMessage::Stop], "out of turn"),
            (vec![invite.clone(), invite.clone()], "out of turn"),
            (vec![within(33)], "subtrees that cannot be"),
        ] {
            let mut call = Call::new(thief, side, &victim);
            call.say(words.into_iter().map(Message::Stream)).listen();
            assert_ended_because(call.session.finish(), why);
        }
    }
}
