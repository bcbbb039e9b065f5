//! A peer has the latest items looked up, and sent ahead of the others, only once.

use meetsync::Side;
use meetsync::meeting::wire::{List, Message, NewsMessage};
use meetsync_testkit::Network;

use crate::by_hand::{Call, assert_ended_because, tell};

#[test]
fn further_names_or_an_early_request_end_the_meeting() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[0][3], net.device(&net.teams[1][3], &[]));
    let [names, want] = [NewsMessage::Names, NewsMessage::Want].map(|it| Message::News(it(List(vec![[7; 8]]))));
    for flight in [vec![names.clone(), names], vec![want]] {
        assert_ended_because(tell(thief, &victim, vec![flight]), "out of turn");
    }
}

#[test]
fn only_a_few_names_are_looked_up_and_only_what_was_named_is_sent() {
    let net = Network::new();
    let subkey = net.enroll(&net.teams[1][3], meetsync::fact::Role::Subkey).enrollment();
    let victim = net.device(&net.teams[1][3], std::slice::from_ref(&subkey));
    let mut call = Call::new(&net.teams[0][3], Side::Listener, &victim);
    let names = NewsMessage::Names((0..4000u64).map(u64::to_be_bytes).collect());
    let want = NewsMessage::Want(List(vec![*subkey.id().0.first_chunk().unwrap()]));
    call.say([names, want].map(Message::News)).listen();
    assert_eq!(call.count_heard(|it| matches!(it, Message::News(NewsMessage::Want(it)) if it.0.len() == 96)), 1);
    assert_eq!(call.count_heard(Message::carries_facts), 0);
}
