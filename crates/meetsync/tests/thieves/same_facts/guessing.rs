//! Hints, the leader's guess and streamed cells. They only save time, so no outcome shows whether they work.

use std::collections::HashSet;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Ask, Contents, Estimator, Items, List, Message, Step, WireSpan};
use meetsync::store::address::Tier;
use meetsync::store::sums::{Counts, Sketch, Sum};
use meetsync_testkit::Network;
use meetsync_testkit::network::settings;

use super::leading::{REST, asks, facts_heard, following, parts};
use super::sending::{leading, take_all};
use crate::by_hand::{Call, assert_ended_because};

/// Each is one item, and they are all the items of their tier.
pub fn subkeys(net: &Network, count: usize) -> Vec<Fact> {
    (0..count).map(|n| net.enroll(&net.teams[4 + n % 10][3], Role::Subkey).enrollment()).collect()
}

pub fn shorts(facts: &[Fact]) -> Vec<[u8; 8]> {
    facts.iter().map(|fact| fact.id().short().to_be_bytes()).collect()
}

fn sum_of<S: Sum>(mut sum: S, facts: &[Fact]) -> S {
    facts.iter().for_each(|fact| sum.insert(&fact.id()));
    sum
}

/// From a leader that holds `facts`.
pub fn question(facts: &[Fact], counters: usize) -> Ask {
    let estimator = Estimator::of(&sum_of(Counts::default(), facts), counters);
    Ask { id: 0, span: WireSpan::of(&Tier::Rest.span()), estimator, most: 1280, divide: false }
}

pub fn answer(call: &mut Call, ask: Ask) -> Contents {
    call.listen().heard.clear();
    match &call.say([Message::Ask(ask)]).listen().heard[0] {
        Message::Contents(contents) => contents.clone(),
        other => panic!("{other}"),
    }
}

pub fn cell_count(contents: &Contents) -> usize {
    let Items::Sketched(cells) = &contents.items else { panic!("it has listed its items") };
    cells.len() / Sketch::CELL_BYTES
}

/// From a follower that holds `facts`.
fn sketched(facts: &[Fact], cells: usize) -> Contents {
    let items = Items::Sketched(sum_of(Sketch::empty(cells), facts).to_bytes().into());
    Contents::new(REST, facts.len() as u64, [0; 16], true, items)
}

/// A leader that has no revocations to wait for.
fn ready_leader(net: &Network, history: &[Fact]) -> Call {
    let mut call = following(net, history, settings());
    let nothing = parts(asks(&call).next().unwrap(), vec![]);
    call.say([nothing]).listen().heard.clear();
    call
}

fn wanted(call: &Call) -> Option<HashSet<[u8; 8]>> {
    call.heard.iter().find_map(|message| match message {
        Message::Want { items, .. } => Some(items.0.iter().copied().collect()),
        _ => None,
    })
}

fn times_more_was_asked_for(call: &Call) -> usize {
    call.count_heard(|message| matches!(message, Message::More(_)))
}

#[test]
fn a_follower_that_is_ahead_names_its_latest_facts_and_needs_no_sketch() {
    let net = Network::new();
    let history = subkeys(&net, 1000);
    let mut call = leading(&net, &history);
    for ahead in [32, 100, 300] {
        let (common, latest) = history.split_at(history.len() - ahead);
        let contents = answer(&mut call, question(common, Estimator::FINE));
        assert_eq!(cell_count(&contents), 0);
        assert_eq!(HashSet::<_>::from_iter(contents.hints.0), HashSet::from_iter(shorts(latest)));
    }
}

#[test]
fn a_follower_hints_at_its_own_half_of_a_difference() {
    let net = Network::new();
    let history = subkeys(&net, 1000);
    let leaders = [&history[..850], &subkeys(&net, 150)].concat();
    let hints = answer(&mut leading(&net, &history), question(&leaders, Estimator::FINE)).hints.0;
    assert!((100..=170).contains(&hints.len()), "{} hints", hints.len());
}

#[test]
fn a_follower_gives_no_hints_for_a_small_difference_a_rough_estimate_or_old_facts() {
    let net = Network::new();
    let history = subkeys(&net, 1000);
    let mut call = leading(&net, &history);
    let mut hints = |facts, counters| answer(&mut call, question(facts, counters)).hints.0.len();
    assert_eq!(hints(&history[..969], Estimator::FINE), 0);
    assert_eq!(hints(&history[..900], 2 * Estimator::ROUGH), 0);
    assert!(hints(&history[100..], Estimator::FINE) < 20);
}

#[test]
fn hints_stop_while_the_facts_of_earlier_ones_have_not_crossed() {
    let net = Network::new();
    let history = subkeys(&net, 2000);
    let mut call = leading(&net, &history);
    let ask = |id| Ask { id, ..question(&history[..1600], Estimator::FINE) };
    let hinted: usize = (0..20).map(|id| answer(&mut call, ask(id)).hints.0.len()).sum();
    assert_eq!(hinted, 4096_usize.next_multiple_of(400));

    // Naming none asks for all.
    take_all(call.say([Message::Want { id: 0, step: Step::Rest, items: List(vec![]) }]), 0);
    assert_eq!(call.session.report().facts_sent, 400);
    assert_eq!(answer(&mut call, ask(0)).hints.0.len(), 400);
}

#[test]
fn a_leader_names_only_the_hints_that_were_wrong_and_the_facts_that_were_not_hinted() {
    let net = Network::new();
    let (common, news) = (subkeys(&net, 100), subkeys(&net, 60));
    let hints = List(shorts(&[&common[..50], &news[2..]].concat()));
    let contents = Contents { hints, ..sketched(&[&common[..], &news].concat(), 12) };
    let mut call = ready_leader(&net, &common);
    call.say([Message::Contents(contents)]).listen();
    assert_eq!(wanted(&call), Some(HashSet::from_iter(shorts(&[&common[..50], &news[..2]].concat()))));
    assert_eq!(facts_heard(&call), 0);
}

#[test]
fn a_leader_that_is_ahead_decodes_a_short_sketch_by_guessing_its_latest_facts() {
    let net = Network::new();
    let history = subkeys(&net, 1000);
    for (common, is_guessed) in [(&history[..800], true), (&history[200..], false)] {
        for hinted in [vec![], subkeys(&net, 100)] {
            let contents = sketched(&[common, &hinted].concat(), 20);
            let mut call = ready_leader(&net, &history);
            call.say([Message::Contents(Contents { hints: List(shorts(&hinted)), ..contents })]).listen();
            assert_eq!(facts_heard(&call) > 0, is_guessed);
            assert_eq!(times_more_was_asked_for(&call), usize::from(!is_guessed));
        }
    }
}

#[test]
fn a_leader_does_not_guess_where_the_sketch_is_long_enough() {
    let net = Network::new();
    let history = subkeys(&net, 1000);
    // A wrong guess would double the difference.
    let mut call = ready_leader(&net, &history);
    call.say([Message::Contents(sketched(&history[100..], 170))]).listen();
    assert!(facts_heard(&call) > 0);
}

#[test]
fn a_follower_streams_its_first_sketch_and_says_how_many_messages_follow() {
    let net = Network::new();
    let history = subkeys(&net, 1000);
    let mut call = leading(&net, &history);
    let contents = answer(&mut call, question(&history[200..], 2 * Estimator::ROUGH));
    let streamed = call.count_heard(|message| matches!(message, Message::Cells(..)));
    assert!(streamed > 2 && streamed == usize::from(contents.cells_to_come), "{streamed} messages");
}

#[test]
fn a_leader_waits_for_streamed_cells_and_bears_with_the_spare_ones_but_no_others() {
    let net = Network::new();
    let cells = sum_of(Sketch::empty(120), &subkeys(&net, 60)).to_bytes();
    let portions: Vec<_> = cells.chunks(10 * Sketch::CELL_BYTES).map(<[u8]>::to_vec).collect();
    let portion = |number: usize| Message::Cells(REST, portions[number].clone().into());
    let leader_expecting = |cells_to_come| {
        let first = Contents::new(REST, 60, [0; 16], true, Items::Sketched(portions[0].clone().into()));
        let mut call = ready_leader(&net, &[]);
        call.say([Message::Contents(Contents { cells_to_come, ..first })]).listen();
        call
    };

    let mut call = leader_expecting(2);
    assert_eq!([1, 2].map(|number| times_more_was_asked_for(call.say([portion(number)]).listen())), [0, 1]);

    let mut call = leader_expecting(11);
    call.say((1..=11).map(portion)).listen();
    assert_eq!((times_more_was_asked_for(&call), wanted(&call).unwrap().len()), (0, 60));
    assert!(!call.session.is_over());
    call.say([portion(11)]).listen();
    assert_ended_because(call.session.finish(), "out of turn");
}
