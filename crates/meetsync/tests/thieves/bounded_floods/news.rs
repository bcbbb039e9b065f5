//! A peer has only so many names looked up, and only what was named is sent ahead of the rest.

use meetsync::Side;
use meetsync::meeting::wire::{Estimator, LeanMessage, List, Message, NewsMessage, RemovalsMessage};
use meetsync::store::sums::Counts;
use meetsync_testkit::Network;

use crate::by_hand::{Call, assert_ended_because, tell};

#[test]
fn an_early_request_ends_the_meeting() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[0][3], net.device(&net.teams[1][3], &[]));
    let want = Message::News(NewsMessage::Want(List(vec![[7; 8]])));
    assert_ended_because(tell(thief, &victim, vec![vec![want]]), "out of turn");
}

#[test]
fn further_names_are_not_looked_up_unless_facts_pay_for_them() {
    let net = Network::new();
    let mut call = Call::new(&net.teams[0][3], Side::Listener, &net.device(&net.teams[1][3], &[]));
    for page in 0..50u64 {
        let names = NewsMessage::Names((0..96).map(|name| (96 * page + name).to_be_bytes()).collect());
        call.say([Message::News(names)]).listen();
    }
    let wanted = |it: &Message| if let Message::News(NewsMessage::Want(it)) = it { it.0.len() } else { 0 };
    assert_eq!(call.heard.iter().map(wanted).sum::<usize>(), 512);
}

#[test]
fn a_peer_that_takes_only_one_page_gets_no_other_and_is_probed_for_revoked_keys() {
    let net = Network::new();
    let (trusted, backlog) = (&net.teams[5][3], net.filler(3000));
    let victim = net.device(&net.teams[1][3], &backlog);
    let mut call = Call::new(&net.teams[0][3], Side::Listener, &victim);
    let unattached = NewsMessage::Unattached(List(vec![*trusted.key().0.first_chunk().unwrap()]));
    call.say([NewsMessage::Names(List(Vec::new())), unattached].map(Message::News)).listen();
    let names =
        |it: &Message| if let Message::News(NewsMessage::Names(it)) = it { Some(it.clone()) } else { None };
    let names = call.heard.iter().find_map(names).unwrap();
    call.say([Message::News(NewsMessage::Want(names))]).listen();
    assert!(call.count_heard(Message::carries_facts) > 0);
    assert_eq!(call.count_heard(|it| matches!(it, Message::News(NewsMessage::Names(_)))), 1);
    assert_eq!(
        call.count_heard(|it| matches!(it, Message::News(NewsMessage::Unattached(it)) if it.0.len() <= 32)),
        1
    );
    // The third says that it would take more.
    assert_eq!(call.count_heard(|it| matches!(it, Message::News(_))), 3);
    assert_eq!(call.count_heard(|it| matches!(it, Message::Probe(keys) if keys.0.len() == 1)), 1);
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
    assert_eq!(
        call.count_heard(|it| matches!(it, Message::News(NewsMessage::Want(it)) if it.0.len() == 96)),
        1
    );
    assert_eq!(call.count_heard(Message::carries_facts), 0);
}

#[test]
fn removals_are_named_and_asked_for_once_and_only_a_few() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[0][3], net.device(&net.teams[1][3], &[]));
    let names =
        |count: u64| Message::Removals(RemovalsMessage::Names((0..count).map(u64::to_be_bytes).collect()));
    let want = || Message::Removals(RemovalsMessage::Want(List(vec![[7; 8]])));
    for (said, reason) in [
        (vec![names(49)], "too many removals"),
        (vec![names(48), names(1)], "out of turn"),
        (vec![want()], "out of turn"),
        (vec![names(1), want(), want()], "out of turn"),
    ] {
        assert_ended_because(tell(thief, &victim, vec![said]), reason);
    }
}

#[test]
fn only_the_removals_that_were_named_are_sent() {
    for (regions, names) in [(1, 12), (6, 48)] {
        let net = Network::new();
        let admins = Vec::from_iter((0..regions).map(|it| net.admin(&net.root, &format!("far{it}"))));
        let members = Vec::from_iter(&net.teams[1]);
        let rosters = Vec::from_iter((0..60).flat_map(|team| {
            let admin = &admins[team % regions];
            [(1, 6), (2, 3)].map(|(version, size)| {
                admin.roster(&format!("{}/{team}", admin.scope), version, &members[..size])
            })
        }));
        let facts = Vec::from_iter(admins.iter().map(|admin| admin.enrollment()).chain(rosters.clone()));
        let victim = net.device(&net.teams[1][3], &facts);
        for (wanted, is_sent) in [(&rosters[119], true), (&rosters[118], false), (&rosters[1], false)] {
            let mut call = Call::new(&net.teams[0][3], Side::Listener, &victim);
            let want = RemovalsMessage::Want(List(vec![*wanted.id().0.first_chunk().unwrap()]));
            call.say([RemovalsMessage::Names(List(Vec::new())), want].map(Message::Removals)).listen();
            let are_names = |it: &Message| matches!(it, Message::Removals(RemovalsMessage::Names(it)) if it.0.len() == names);
            assert_eq!(
                (call.count_heard(are_names), call.count_heard(Message::carries_facts)),
                (1, is_sent.into())
            );
        }
    }
}

#[test]
fn a_sketch_of_the_heads_is_sent_in_two_portions_at_most() {
    let net = Network::new();
    let victim = net.device(&net.teams[1][3], &net.filler(100));
    let mut call = Call::new(&net.teams[0][3], Side::Listener, &victim);
    let estimate = LeanMessage::Estimate(Estimator::of(&Counts::default(), Estimator::FINE));
    for message in [LeanMessage::Open(None), estimate, LeanMessage::More, LeanMessage::More] {
        call.say([Message::Lean(message)]).listen();
    }
    assert_eq!(call.count_heard(|it| matches!(it, Message::Lean(LeanMessage::Cells(_)))), 2);
    assert_ended_because(call.session.finish(), "out of turn");
}
