//! What the two sides tell each other of full subtrees, and what follows from it.

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Bound, Estimator, GroupError, List, Message, Omission, Step, WireSpan};
use meetsync::store::Subtree;
use meetsync::store::address::{self, Tier};
use meetsync::{Allowances, Caps, Device, Outcome, Settings, Side};
use meetsync_testkit::network::{give, open_caught_up, settings};
use meetsync_testkit::{Network, roots};

use super::guessing::{question, subkeys};
use super::leading::{REST, huge};
use super::sending::{is_facts, junk, leading, take_all, want};
use crate::by_hand::{Call, raw, subtree_of};
use crate::revocations_cross::probing::want_mark;

/// It has no room for four subkeys of one device, and remembers many full subtrees.
fn tight_device(net: &Network, history: &[Fact]) -> Device {
    let allowances = Allowances { device_bytes: 1000, ..Default::default() };
    let caps = Caps { known_full: 100, ..Caps::default() };
    net.device_with(&net.teams[20][4], history, Settings { allowances, caps, ..settings() })
}

fn lists_heard(call: &Call) -> Vec<Vec<Subtree>> {
    let list = |said: &Message| if let Message::KnownFull(list) = said { Some(list.0.clone()) } else { None };
    call.heard.iter().filter_map(list).collect()
}

fn times_left_out(call: &Call) -> usize {
    call.count_heard(|message| matches!(message, Message::LeftOut(Omission::Full, _)))
}

fn outcome_once_all_is_agreed(call: &mut Call) -> Outcome {
    let all = Message::Agreed { span: WireSpan::of(&address::everything()), vouches: true };
    call.say([all]).listen().session.report().outcome
}

/// Until the leader hangs up, the answers to a probe of a full subtree may be under way, so the meeting is cut.
fn outcome_once_the_probes_are_answered_too(call: &mut Call, hangs_up: bool) -> Outcome {
    assert_eq!(outcome_once_all_is_agreed(call), Outcome::Cut);
    take_all(call, 0);
    assert_eq!(call.session.report().outcome, Outcome::Cut);
    call.say(hangs_up.then_some(Message::Bye)).listen().session.report().outcome
}

#[test]
fn a_device_names_a_full_subtree_once_in_each_meeting_and_takes_that_back_when_it_is_cut_off() {
    for hangs_up in [true, false] {
        let net = Network::new();
        let (thieves, device) = ([&net.teams[4][3], &net.teams[5][3]], tight_device(&net, &[]));
        let [first, second] = thieves.map(subtree_of);
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
        for thief in [thieves[0], thieves[0], thieves[1]] {
            call.say([raw(&thief.subkeys(4))]).listen();
        }
        assert_eq!(lists_heard(&call), [vec![first.clone()], vec![first, second]]);
        let outcome = outcome_once_the_probes_are_answered_too(&mut call, hangs_up);
        if hangs_up {
            assert_eq!((outcome, call.session.report().unsettled.len()), (Outcome::Partial, 2));
            continue;
        }
        assert_eq!(
            lists_heard(&Call::new(&net.teams[3][4], Side::Listener, &device)),
            lists_heard(&call)[1..]
        );

        give(&device, &[net.depose(4), net.depose(5)]);
        assert_eq!(lists_heard(call.say([raw(&[])]).listen()).pop(), Some(vec![]));
        assert_eq!(outcome_once_all_is_agreed(&mut call), Outcome::Complete);
    }
}

#[test]
fn a_device_names_no_more_full_subtrees_than_its_peer_will_hear_of() {
    let net = Network::new();
    let puppets: Vec<_> = (0..70).map(|_| net.enroll(&net.teams[4][0], Role::Device)).collect();
    let device = tight_device(&net, &puppets.iter().map(|puppet| puppet.enrollment()).collect::<Vec<_>>());
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    puppets.iter().for_each(|puppet| _ = call.say([raw(&puppet.subkeys(4))]).listen());
    assert_eq!(lists_heard(&call).iter().map(Vec::len).max(), Some(64));
}

#[test]
fn facts_are_held_back_while_the_peer_calls_their_subtree_full_and_no_longer() {
    for hangs_up in [true, false] {
        let net = Network::new();
        let (author, another) = (&net.teams[4][3], subtree_of(&net.teams[5][3]));
        let (facts, full) = (junk(&net, author, 4), subtree_of(author));
        let mut call = leading(&net, &[&facts[..], &author.subkeys(4)].concat());
        call.say([Message::KnownFull(List(vec![full.clone()])), want(&facts)]).listen();
        assert_eq!((call.count_heard(is_facts), times_left_out(&call)), (0, 1));

        call.say([Message::KnownFull(List(vec![full, another.clone()]))]);
        let outcome = outcome_once_the_probes_are_answered_too(&mut call, hangs_up);
        assert_eq!(call.count_heard(is_facts), 0);
        if hangs_up {
            assert_eq!(outcome, Outcome::Partial);
            continue;
        }
        call.say([Message::KnownFull(List(vec![another])), want(&facts)]).listen();
        assert_eq!(call.count_heard(is_facts), 1);
    }
}

#[test]
fn a_fact_that_failed_is_not_tried_again_once_its_subtree_is_full() {
    let net = Network::new();
    let facts = junk(&net, &net.teams[4][3], 1);
    for (full, messages) in [(&net.teams[4][3], 1), (&net.teams[5][3], 2)] {
        let mut call = leading(&net, &facts);
        let failed =
            Message::Ack { messages: 1, failed: List(vec![(0, GroupError::Garbled)]), full: List(vec![]) };
        call.say([want(&facts)]).listen().say([failed, Message::KnownFull(List(vec![subtree_of(full)]))]);
        assert_eq!(call.listen().count_heard(is_facts), messages);
    }
}

#[test]
fn a_leader_does_not_search_a_subtree_that_is_full_on_both_sides() {
    let net = Network::new();
    let (thief, device) = (&net.teams[4][3], tight_device(&net, &[]));
    Call::new(&net.teams[3][3], Side::Listener, &device).say([raw(&thief.subkeys(4))]);
    let span = Tier::Rest.subtree(&subtree_of(thief));
    let held = Estimator::of(&device.trust().unwrap().view().sum(&span, &Default::default()).unwrap(), 8);
    for (full, estimate, times) in [(thief, huge(), 1), (thief, held, 0), (&net.teams[5][3], huge(), 0)] {
        let mut call = Call::new(&net.teams[3][3], Side::Dialer, &device);
        let cuts = List(vec![Bound::after(&[], &span.start), Bound::after(&[], &span.end)]);
        let parts = List(vec![huge(), estimate, huge()]);
        call.say([Message::KnownFull(List(vec![subtree_of(full)]))]);
        call.say([Message::Parts { id: REST, cuts, parts, vouches: true }]).listen();
        assert_eq!(times_left_out(&call), times);
    }
}

#[test]
fn a_leader_tells_its_follower_to_probe_once_it_leaves_out_more_than_was_named() {
    let net = Network::new();
    let puppets =
        (0..200).map(|_| subtree_of(&net.enroll(&net.teams[4][0], Role::Device))).collect::<Vec<_>>();
    for (side, count, is_told) in
        [(Side::Dialer, 1, false), (Side::Dialer, 200, true), (Side::Listener, 200, false)]
    {
        let mut call = Call::new(&net.teams[3][3], side, &net.device(&net.teams[20][4], &[]));
        for full in puppets[..count].chunks(50) {
            call.say([Message::Ack { messages: 0, failed: List(vec![]), full: List(full.to_vec()) }])
                .listen();
        }
        assert_eq!(call.count_heard(|message| matches!(message, Message::Crowded(_))) > 0, is_told);
    }
}

#[test]
fn a_follower_sets_a_full_subtree_apart_from_a_difference_that_is_too_long_to_list() {
    let net = Network::new();
    let (thief, device) = (&net.teams[4][3], tight_device(&net, &[]));
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    call.say([raw(&thief.subkeys(4))]);
    let mut parts_for =
        |count| match call.say([Message::Ask(question(&subkeys(&net, count), 0))]).listen().heard.last() {
            Some(Message::Parts { parts, .. }) => parts.0.len(),
            _ => 1,
        };
    assert_eq!([parts_for(10), parts_for(100)], [1, 3]);
}

#[test]
fn an_acknowledgement_names_the_subtree_that_was_found_full() {
    let net = Network::new();
    let thief = &net.teams[4][3];
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &tight_device(&net, &[]));
    let names_it =
        |said: &Message| matches!(said, Message::Ack { full, .. } if full.0 == [subtree_of(thief)]);
    assert_eq!(call.say([raw(&thief.subkeys(4))]).listen().count_heard(names_it), 1);
}

#[test]
fn a_revocation_is_sent_although_the_peer_calls_its_subtree_full() {
    let net = Network::new();
    let [admin, .., stolen] = &net.teams[4][..] else { unreachable!() };
    let mut call = leading(&net, &[net.revoke(admin, stolen)]);
    call.say([Message::KnownFull(List(vec![subtree_of(admin)])), want_mark(stolen)]).listen();
    assert_eq!(call.count_heard(is_facts), 1);
}

#[test]
fn a_roots_revocation_is_sent_also_from_within_a_notice_in_a_full_subtree() {
    let (net, [first, second, stolen]) = (Network::new(), roots());
    let [thief, giver, taker] =
        ["thief", "giver", "taker"].map(|name| first.enroll(name, Role::Device, "north"));
    let giver = open_caught_up(net.platform(), &first, giver.identity(), settings());
    let notice = thief.notice(&first.revoke_with(&stolen, &[&second]));
    give(&giver, &[thief.enrollment(), taker.enrollment(), notice]);

    let mut call = Call::new(&taker, Side::Listener, &giver);
    let declined = Message::Ack { messages: 0, failed: List(vec![]), full: List(vec![subtree_of(&thief)]) };
    let mark = address::marker_id(&Subtree::default(), Role::Admin, &stolen.key()).short().to_be_bytes();
    call.say([declined, Message::Want { id: 0, step: Step::Rest, items: List(vec![mark]) }]).listen();
    assert_eq!(call.count_heard(is_facts), 1);
}
