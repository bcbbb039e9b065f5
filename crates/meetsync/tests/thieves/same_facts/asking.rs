//! How questions are put and how spans are divided: the numbers on which hints and slices rest.

use meetsync::Side;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Ask, Estimator, Items, Message, WireSpan};
use meetsync::store::address::{self, Span, Tier};
use meetsync::store::sums::Counts;
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, settings};

use super::guessing::{answer, question, subkeys};
use super::leading::{REST, asks, false_list, follow, following, huge, parts};
use super::sending::leading;
use crate::by_hand::{Call, assert_ended_because, subtree_of};

fn counting(count: u64) -> Estimator {
    let mut tally = Counts::default();
    tally.count = count;
    Estimator::of(&tally, 0)
}

fn about(span: Span, count: u64, most: u16) -> Message {
    Message::Ask(Ask { id: 0, span: WireSpan::of(&span), estimator: counting(count), most, divide: false })
}

fn parts_heard(call: &Call) -> Vec<usize> {
    let parts =
        |said: &Message| if let Message::Parts { parts, .. } = said { Some(parts.0.len()) } else { None };
    call.heard.iter().filter_map(parts).collect()
}

/// The questions about the rosters that the admin of the leader's own team has signed.
fn about_own_rosters(net: &Network, call: &Call) -> usize {
    let admin = &net.teams[20][0];
    let rosters = address::rosters(&subtree_of(admin), &admin.scope, 0);
    asks(call).filter(|ask| ask.span.resolve().unwrap().start == rosters.start).count()
}

#[test]
fn only_the_first_question_about_ordinary_facts_is_fine_and_takes_a_whole_tier() {
    let net = Network::new();
    let call = following(&net, &[subkeys(&net, 1), vec![net.depose(21)]].concat(), settings());
    let terms: Vec<_> = asks(&call).map(|ask| (ask.estimator.counters(), ask.most)).collect();
    assert_eq!(terms, [(16, 256), (16, 160), (64, 1280)]);
}

#[test]
fn a_part_that_differs_is_asked_about_finely_and_may_be_twice_a_slice_unless_it_is_known_to_be_large() {
    let net = Network::new();
    for (theirs, terms) in [(counting(50), (16, 512)), (counting(100), (64, 512)), (huge(), (64, 256))] {
        let mut call = following(&net, &subkeys(&net, 50), settings());
        let mut first = asks(&call).last().unwrap().clone();
        first.span = WireSpan::of(&Tier::Rest.span());
        call.heard.clear();
        call.say([parts(&first, vec![theirs])]).listen();
        let last_part =
            asks(&call).find(|ask| ask.span.resolve().unwrap().end == Tier::Rest.span().end).unwrap();
        assert_eq!((last_part.estimator.counters(), last_part.most), terms);
    }
}

#[test]
fn the_own_teams_are_asked_about_apart_if_much_differs_and_again_when_a_higher_roster_comes() {
    let net = Network::new();
    let team = &net.teams[20];
    for (missing, questions) in [(384, [0, 0]), (385, [1, 2])] {
        let device = net.device(&team[4], &[]);
        let mut call = Call::new(&net.teams[3][3], Side::Dialer, &device);
        let no_marks = parts(asks(&call).next().unwrap(), vec![]);
        call.say([no_marks, false_list(REST, (0..missing).map(u64::to_be_bytes).collect())]).listen();
        let before = about_own_rosters(&net, &call);
        give(&device, &[net.roster(&team[0], 5, team)]);
        assert_eq!([before, about_own_rosters(&net, call.listen())], questions);
    }
}

#[test]
fn the_own_teams_are_asked_about_apart_if_the_first_division_is_of_much() {
    let net = Network::new();
    for (missing, questions) in [(384, 0), (385, 1)] {
        let mut call = following(&net, &[], settings());
        let division = parts(asks(&call).last().unwrap(), vec![counting(missing)]);
        assert_eq!(about_own_rosters(&net, call.say([division]).listen()), questions);
    }
}

#[test]
fn a_follower_lists_its_items_if_that_is_shorter_than_a_sketch() {
    let net = Network::new();
    for (own, is_listed) in [(100, true), (500, false)] {
        let ask = Ask { estimator: counting(own + 100), ..question(&[], 0) };
        let contents = answer(&mut leading(&net, &subkeys(&net, own as usize)), ask);
        assert_eq!(matches!(contents.items, Items::Listed(_)), is_listed);
    }
}

#[test]
fn a_follower_sketches_no_more_than_1_280_items_whatever_the_leader_allows() {
    let net = Network::new();
    for (count, divisions) in [(1280, 0), (1281, 1)] {
        let mut call = leading(&net, &[]);
        assert_eq!(
            parts_heard(call.say([about(Tier::Rest.span(), count, u16::MAX)]).listen()).len(),
            divisions
        );
    }
}

#[test]
fn beside_a_flood_of_revocations_the_other_first_questions_get_no_long_sketch() {
    let net = Network::new();
    for (marks, divisions) in [(256, 0), (257, 3)] {
        let mut call = leading(&net, &[]);
        call.say([about(Tier::RevokedMembers.span(), marks, 256)]);
        call.say(vec![about(Tier::Rest.span(), 700, 1280); 4]).listen();
        assert_eq!(parts_heard(&call).len(), divisions);
    }
}

#[test]
fn revoked_members_are_divided_more_finely_than_other_items() {
    let net = Network::new();
    let admin = &net.teams[4][0];
    let devices: Vec<_> = (0..600).map(|_| net.enroll(admin, Role::Device)).collect();
    let history: Vec<Fact> =
        devices.iter().flat_map(|key| [key.enrollment(), net.revoke(admin, key)]).collect();
    let mut call = leading(&net, &history);
    call.say(
        [Tier::RevokedMembers, Tier::Members]
            .map(|tier| about(tier.slots(&subtree_of(admin), Role::Device), 0, 0)),
    );
    let counts = parts_heard(call.listen());
    assert!((64..=132).contains(&counts[0]) && (16..=36).contains(&counts[1]), "{counts:?}");
}

#[test]
fn a_fingerprint_of_everything_must_be_right_and_may_come_only_first() {
    let (net, everything) = (Network::new(), Message::Everything { fingerprint: [0; 16], vouches: true });
    let mut call = following(&net, &[], settings());
    call.say([everything.clone()]).listen();
    assert_ended_because(call.session.finish(), "out of turn");

    let mut call = leading(&net, &[]);
    assert!(!call.say([everything.clone(), about(Tier::Rest.span(), 7, 256)]).listen().session.is_over());
    assert_eq!(call.session.report().peer_facts, 7);
    call.say([everything]).listen();
    assert_ended_because(call.session.finish(), "out of turn");
}

#[test]
fn only_the_first_answers_count_towards_the_number_of_the_peers_facts() {
    let mut call = following(&Network::new(), &[], settings());
    follow(&mut call, 200, |ask| false_list(ask.id, (0..400).map(u64::to_be_bytes).collect()));
    assert!(asks(&call).count() > 10);
    assert_eq!(call.session.report().peer_facts, 3 * 400);
}
