//! A peer has only so many rosters below conflicts looked up or sent, whether or not it knows the message for them.

use meetsync::fact::Fact;
use meetsync::meeting::wire::BelowMessage::{Names, Sent, Taken, Want};
use meetsync::meeting::wire::{BelowMessage, LeanMessage, List, Message, WireSpan};
use meetsync::store::address::Tier;
use meetsync::{Device, Settings, Side};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::settings;
use meetsync_testkit::{Network, scope};

use crate::by_hand::{Call, assert_ended_because, tell};

/// A phone of `r0` that holds version 1 below a conflict for so many teams of `r1`, and those rosters.
fn phone_with_conflicts(net: &Network, teams: usize) -> (Device, Vec<Fact>) {
    let members = Vec::from_iter(&net.teams[1]);
    let of_team = |team| {
        [(1, 3), (2, 1), (2, 2)].map(|(version, size)| {
            net.coordinators[1].roster(&format!("r1/x{team}"), version, &members[..size])
        })
    };
    let rosters = Vec::from_iter((0..teams).flat_map(of_team));
    let keeping = Settings { keep: vec![scope("r0")], ..settings() };
    let phone = Device::join(net.platform(), net.teams[0][1].identity(), keeping).unwrap();
    meet(&phone, &net.device(&net.root, &rosters));
    (phone, rosters)
}

#[test]
fn only_so_many_are_named_and_each_message_has_its_turn() {
    let net = Network::new();
    let (phone, _) = phone_with_conflicts(&net, 0);
    let names = |count: u64| Names((0..count).map(u64::to_be_bytes).collect());
    let after_names = |message: BelowMessage| vec![names(0), message];
    for (said, reason) in [
        (vec![names(257)], "too many rosters"),
        (vec![names(256); 17], "out of turn"),
        (vec![Want(List::default())], "out of turn"),
        (after_names(Want(List::default())), "out of turn"),
        (after_names(Sent), "out of turn"),
        (after_names(Taken), "out of turn"),
    ] {
        let flight = said.into_iter().map(Message::Below).collect();
        assert_ended_because(tell(&net.teams[3][3], &phone, vec![flight]), reason);
    }
}

#[test]
fn only_what_was_named_is_sent() {
    let net = Network::new();
    let (phone, rosters) = phone_with_conflicts(&net, 1);
    for (wanted, is_sent) in [(&rosters[0], 1), (&rosters[1], 0)] {
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &phone);
        call.say([Message::Below(Names(List::default()))]).listen();
        call.say([Message::Below(Want(List(vec![*wanted.id().0.first_chunk().unwrap()])))]).listen();
        assert_eq!(call.session.finish().facts_sent, is_sent);
    }
}

#[test]
fn a_peer_that_compares_heads_and_lacks_the_message_gets_a_few_unasked() {
    for (teams, sent) in [(0, 0), (1, 1), (255, 8)] {
        let net = Network::new();
        let (phone, _) = phone_with_conflicts(&net, teams);
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &phone);
        let members = Tier::RevokedMembers.span().start..Tier::Members.span().end;
        let agreed = Message::Agreed { span: WireSpan::of(&members), vouches: true };
        call.say([Message::Lean(LeanMessage::Open(None)), agreed]).listen();
        assert_eq!(call.count_heard(|it| matches!(it, Message::Below(_))), 0);
        assert_eq!(call.session.finish().facts_sent, sent);
    }
}
