//! What a leader asks, and when it stops, as a follower that is played by hand sees it.

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Ask, Bound, Contents, Estimator, Items, List, Message, UnattachedMessage};
use meetsync::store::address::{self, Span, Tier};
use meetsync::store::sums::{Counts, Sketch};
use meetsync::{Fault, Report, Settings, Side};
use meetsync_testkit::Network;
use meetsync_testkit::network::settings;

use crate::by_hand::{Call, assert_ended_because, subtree_of};

/// The number of the leader's first question about ordinary facts.
pub const REST: u8 = 2;

pub fn following(net: &Network, history: &[Fact], settings: Settings) -> Call {
    Call::new(&net.teams[3][3], Side::Dialer, &net.device_with(&net.teams[20][4], history, settings))
}

/// A list whose digest is right for no set of items.
pub fn false_list(id: u8, shorts: Vec<[u8; 8]>) -> Message {
    let (count, items) = (shorts.len() as u64, Items::Listed(List(shorts)));
    Message::Contents(Contents::new(id, count, [0; 16], true, items))
}

/// Divides a span into an empty part and `others`, among keys that nobody has, so that every real item is in the last.
pub fn parts(ask: &Ask, others: Vec<Estimator>) -> Message {
    let start = ask.span.resolve().unwrap().start;
    let cuts = (1..=others.len() as u8).map(|last| Bound::after(&[], &[&start[..], &[1, 0, last]].concat()));
    let parts = [Estimator::default()].into_iter().chain(others).collect();
    Message::Parts { id: ask.id, cuts: cuts.collect(), parts, vouches: true }
}

pub fn huge() -> Estimator {
    let mut tally = Counts::default();
    tally.count = 1 << 20;
    Estimator::of(&tally, 0)
}

pub fn facts_heard(call: &Call) -> usize {
    call.count_heard(|message| matches!(message, Message::Facts(_)))
}

pub fn asks(call: &Call) -> impl Iterator<Item = &Ask> {
    call.heard.iter().filter_map(|message| if let Message::Ask(ask) = message { Some(ask) } else { None })
}

/// Answers up to `most` of the leader's messages, and acknowledges its facts.
pub fn follow(call: &mut Call, most: usize, answer: impl Fn(&Ask) -> Message) {
    for index in 0..most {
        let reply = match call.heard.get(index) {
            Some(Message::Ask(ask)) => answer(ask),
            Some(Message::Want { id, .. }) => Message::Served(*id),
            Some(Message::Facts(_) | Message::Probe(_)) => {
                Message::Ack { messages: 1, failed: List(vec![]), full: List(vec![]) }
            }
            Some(Message::Unattached(UnattachedMessage::Names { .. })) => return swap_no_unattached(call),
            _ => continue,
        };
        call.say([reply]).listen();
    }
}

/// Answers a round of unattached revocations, which follows the leader's last question, and strikes it from what was heard.
fn swap_no_unattached(call: &mut Call) {
    let (signers, keys, chosen, further) = Default::default();
    let names = UnattachedMessage::Names { signers, keys, chosen, further };
    call.say([names, UnattachedMessage::Done { is_disk_full: false }].map(Message::Unattached)).listen();
    call.heard.retain(|message| !matches!(message, Message::Unattached(_)));
}

#[test]
fn more_than_a_few_facts_wait_for_the_answer_about_revoked_members() {
    for (count, must_wait) in [(4, false), (5, true)] {
        let net = Network::new();
        let subkeys = (0..count).map(|_| net.enroll(&net.teams[4][3], Role::Subkey).enrollment());
        let mut call = following(&net, &subkeys.collect::<Vec<_>>(), settings());
        assert_eq!(facts_heard(call.say([false_list(REST, vec![])]).listen()) == 0, must_wait);
        let nothing = parts(asks(&call).next().unwrap(), vec![]);
        assert_eq!(facts_heard(call.say([nothing]).listen()), 1);
    }
}

#[test]
fn a_list_that_leaves_thousands_over_is_divided_instead() {
    let net = Network::new();
    let history = net.filler(4500);
    for listed in [0, 1, 500] {
        let mut call = following(&net, &history, settings());
        call.say([false_list(REST, (0..listed).map(u64::to_be_bytes).collect())]).listen();
        assert!(asks(&call).any(|ask| ask.divide), "with {listed} listed");
    }
}

#[test]
fn where_no_digest_ever_matches_it_narrows_down_to_single_keys_and_then_finishes() {
    let net = Network::new();
    let mut call = following(&net, &[], settings());
    follow(&mut call, 20_000, |ask| false_list(ask.id, vec![]));
    let spans: Vec<_> = asks(&call).map(|ask| ask.span.resolve().unwrap()).collect();
    assert!(spans.iter().any(address::is_own));
    assert!(matches!(call.heard.last(), Some(Message::Finished)), "after {} questions", spans.len());
}

#[test]
fn with_a_full_disk_it_divides_only_the_members_and_those_within_a_budget_and_says_why() {
    let net = Network::new();
    let mut call = following(&net, &[], settings());
    call.say([Message::Ack { messages: 0, failed: List(vec![]), full: List(vec![Default::default()]) }]);
    follow(&mut call, 20_000, |ask| false_list(ask.id, vec![]));
    let is_of_members = |ask: &&Ask| Tier::of(&ask.span.resolve().unwrap().start) <= Tier::Members;
    let (all, of_members) = (asks(&call).count(), asks(&call).filter(is_of_members).count());
    assert!(all - of_members <= 2 && of_members <= 600, "{all} questions, {of_members} about members");
    assert!(matches!(call.heard.last(), Some(Message::Finished)));
    call.say([Message::Finished]).listen();
    assert_ended_because(call.session.finish(), "a disk is full");
}

#[test]
fn endless_parts_fill_a_queue_that_is_bounded_and_counted() {
    let net = Network::new();
    for (meeting_memory_bytes, is_enough) in [(1 << 20, true), (200 << 10, false)] {
        let mut call = following(&net, &[], Settings { meeting_memory_bytes, ..settings() });
        follow(&mut call, 200, |ask| parts(ask, vec![huge(); 250]));
        let Report { reason, fault, .. } = call.session.finish();
        assert_eq!(fault, (!is_enough).then_some(Fault::Limit));
        assert_eq!(
            reason.as_ref().map(|why| why.contains("memory")),
            (!is_enough).then_some(true),
            "{reason:?}"
        );
    }
}

/// The spans of markers that are asked about before the first facts, if each is answered by so many huge parts.
fn searched_before_facts(width: usize) -> Vec<Span> {
    let net = Network::new();
    let mut call = following(&net, &net.filler(20), settings());
    let is_of_marks = |ask: &Ask| Tier::of(&ask.span.resolve().unwrap().start) == Tier::RevokedMembers;
    follow(&mut call, 200, |ask| match is_of_marks(ask) {
        true => parts(ask, vec![huge(); width]),
        false => false_list(ask.id, vec![]),
    });
    let before_facts = call.heard.iter().take_while(|message| !matches!(message, Message::Facts(_)));
    let asked = before_facts.filter_map(|message| match message {
        Message::Ask(ask) if is_of_marks(ask) => ask.span.resolve().ok(),
        _ => None,
    });
    asked.collect()
}

#[test]
fn facts_wait_for_the_first_levels_of_the_search_for_revocations_and_for_no_more() {
    // The other questions are about the two devices' own teams.
    let is_step_down = |span: &&Span| span.end == Tier::RevokedMembers.span().end;
    let levels = searched_before_facts(1).iter().filter(is_step_down).count();
    assert!((5..=6).contains(&levels), "{levels} levels");
}

#[test]
fn a_thiefs_endless_marks_hold_facts_up_for_a_few_dozen_questions() {
    let questions = searched_before_facts(200).len();
    assert!((25..=32).contains(&questions), "{questions} questions");
}

#[test]
fn a_jammed_sketch_of_revoked_members_is_divided_at_once() {
    let mut call = following(&Network::new(), &[], settings());
    let items = Items::Sketched(vec![1; Sketch::CELL_BYTES].into());
    call.say([Message::Contents(Contents::new(0, 9, [0; 16], true, items))]);
    assert!(asks(call.listen()).any(|ask| ask.divide));
}

#[test]
fn one_question_settles_all_the_parts_of_a_revoked_subtree() {
    let net = Network::new();
    let mut call = following(&net, &[net.depose(4)], settings());
    let dead = Tier::Rest.subtree(&subtree_of(&net.teams[4][0]));
    let cuts = (1..=20).map(|last| Bound::after(&[], &[&dead.start[..], &[0, last]].concat())).collect();
    let parts = [vec![Estimator::default()], vec![huge(); 19], vec![Estimator::default()]].concat();
    call.say([Message::Parts { id: REST, cuts, parts: List(parts), vouches: true }]).listen();
    let within = asks(&call).filter(|ask| ask.span.resolve().unwrap().start.starts_with(&dead.start));
    assert_eq!(
        within.map(|ask| ask.span.resolve().unwrap()).filter(|span| span.end <= dead.end).collect::<Vec<_>>(),
        [dead]
    );
}

#[test]
fn differences_that_wait_for_their_turn_are_counted() {
    let net = Network::new();
    let history = net.filler(3000);
    let mut call = following(&net, &history, Settings { meeting_memory_bytes: 400_000, ..settings() });
    assert_eq!(call.session.report().reason, None);
    call.say([false_list(REST, vec![])]).listen();
    assert_ended_because(call.session.finish(), "too much memory");
}

#[test]
fn light_parts_are_joined_into_slices_but_never_into_the_whole_span_again() {
    let net = Network::new();
    let with_items = |count| {
        let mut tally = Counts::default();
        tally.count = count;
        Estimator::of(&tally, 0)
    };
    // The parts of a span that has failed are joined only if they seem equal, and then less.
    for (has_failed, each, questions) in [(false, 1, 2..=3), (false, 20, 4..=5), (true, 1, 40..=40)] {
        let mut call = following(&net, &[], settings());
        if has_failed {
            call.say([false_list(REST, vec![])]).listen();
        }
        let ask = asks(&call).last().unwrap().clone();
        assert_eq!(ask.divide, has_failed);
        call.heard.clear();
        call.say([parts(&ask, vec![with_items(each); 40])]).listen();
        follow(&mut call, 500, |ask| Message::Parts {
            id: ask.id,
            cuts: List(vec![]),
            parts: List(vec![with_items(0)]),
            vouches: true,
        });
        // The others are about the two devices' own teams.
        let subkeys = [3, 20].map(|team| Tier::RevokedSubkeys.subtree(&subtree_of(&net.teams[team][0])));
        let is_of_a_team = |span: &Span| address::is_own(span) || subkeys.contains(span);
        let asked = asks(&call).filter(|ask| !is_of_a_team(&ask.span.resolve().unwrap())).count();
        assert!(questions.contains(&asked), "{asked} questions about parts of {each}");
    }
}
