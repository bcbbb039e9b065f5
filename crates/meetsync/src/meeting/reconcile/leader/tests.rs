use super::*;
use crate::fact::{Key, Role};
use crate::meeting::codec::Bound;
use crate::meeting::fixture::Fixture;
use crate::meeting::message::Items;
use crate::meeting::reconcile::task::SpanSize;
use crate::store::Subtree;

const LARGE: u64 = 9000;

fn chain(keys: &[u8]) -> Subtree {
    keys.iter().map(|key| Key([*key; 32])).collect()
}

/// A part of a first question, of which the follower has all.
fn task(span: Span, difference: u64) -> Task {
    let size = SpanSize { mine: 0, theirs: difference, difference, is_large: difference == LARGE };
    Task { size, level: 1, ..Task::new(span, Step::Rest) }
}

/// One of many among the own items of the last of `keys`.
fn slot(tier: Tier, keys: &[u8], number: u8) -> Span {
    tier.slot(&chain(keys), Role::Device, &Key([number; 32]))
}

fn start_tasks(leader: &mut Leader) {
    Fixture::new().with_context(|context| leader.start_tasks(context)).unwrap();
}

#[test]
fn without_room_on_the_link_only_a_few_dozen_spans_are_divided_alone_but_every_small_one_is_asked_about() {
    let mut leader = Leader::new(&[0; 32], &Caps::default());
    leader.open.insert(0, OpenSpan::new(task(Tier::Rest.span(), 1)));
    leader.open.values_mut().for_each(|open| open.expected_bytes = 1 << 20);
    for key in 0..40 {
        let flood = task(Tier::RevokedMembers.subtree(&chain(&[1, key])), LARGE);
        leader.push(Task { size: SpanSize { mine: LARGE, theirs: 0, ..flood.size }, ..flood });
    }
    start_tasks(&mut leader);
    assert_eq!(leader.queue.len(), 40 - DIVIDED_ALONE_AHEAD);
    [1, 200].into_iter().for_each(|count| leader.push(task(slot(Tier::Rest, &[2], count), count.into())));
    start_tasks(&mut leader);
    assert_eq!((leader.open.len(), leader.bytes_ahead()), (2, (1 << 20) + 272));
}

#[test]
fn a_slices_worth_of_a_child_moves_between_two_divisions() {
    let mut leader = Leader::new(&[0; 32], &Caps::default());
    (0..2).for_each(|number| leader.push(task(slot(Tier::Rest, &[1], number), LARGE)));
    (0..20).for_each(|number| leader.push(task(slot(Tier::Rest, &[1, 2], number), 32)));
    let mut are_large = Vec::new();
    while leader.queue.len() > 0 {
        start_tasks(&mut leader);
        are_large.extend(std::mem::take(&mut leader.open).values().map(|open| open.task.size.is_large));
    }
    let (first, second) = are_large.iter().positions(|is_large| *is_large).collect_tuple().unwrap();
    assert!((8..=10).contains(&(second - first)), "{are_large:?}");
}

/// The follower divides `whole` into parts with so many items.
fn divided(whole: Task, counts: &[u64]) -> Leader {
    let (mut leader, start) = (Leader::new(&[0; 32], &Caps::default()), whole.span.start.clone());
    leader.open.insert(0, OpenSpan::new(whole));
    let cuts =
        (1..counts.len() as u8).map(|last| Bound::after(&[], &[&start[..], &[last]].concat())).collect_vec();
    let estimator = |count: &u64| {
        let mut counts = Counts::default();
        counts.count = *count;
        Estimator::of(&counts, 0)
    };
    let parts = counts.iter().map(estimator).collect_vec();
    Fixture::new().with_context(|context| leader.on_parts(context, 0, &cuts, &parts, true)).unwrap();
    leader
}

#[test]
fn only_the_first_division_counts_the_peers_items_and_shortens_the_lookahead_for_a_large_part_that_stands_out()
 {
    let has_short_lookahead = |leader: &Leader| {
        let mut ahead = OpenSpan::new(task(Tier::Rest.span(), 1));
        ahead.expected_bytes = 25_000;
        let next = task(Tier::Rest.span(), 100);
        !Fixture::new()
            .with_context(|context| leader.lookahead.room_test(context, &[(0, ahead)].into())(&next))
    };
    for (level, counts, expected) in [
        (0, &[1, LARGE][..], (1 + LARGE, true)),
        (0, &[LARGE; 5], (5 * LARGE, false)),
        (0, &[1, 200], (201, false)),
        (1, &[1, LARGE], (0, false)),
    ] {
        let leader = divided(Task { level, ..task(Tier::Rest.span(), LARGE) }, counts);
        assert_eq!((leader.peer.items, has_short_lookahead(&leader)), expected, "{counts:?}");
    }
}

#[test]
fn a_sponsor_is_probed_if_several_heavy_parts_hold_the_marks_of_its_keys() {
    for (tier, counts, is_probed) in [
        (Tier::RevokedMembers, [LARGE, LARGE], true),
        (Tier::RevokedSubkeys, [200, 200], true),
        (Tier::RevokedSubkeys, [200, 1], false),
        (Tier::Rest, [200, 200], false),
    ] {
        let mut leader = divided(task(tier.slots(&chain(&[1, 2]), Role::Device), LARGE), &counts);
        let probes = leader.actions.iter().any(|action| matches!(action, Action::Probe(_)));
        let (_, part) = leader.queue.pop(|_| true).unwrap();
        assert_eq!((probes, part.is_probed), (is_probed, is_probed), "{tier:?}, {counts:?}");
    }
}

#[test]
fn the_backlog_of_subkeys_in_a_region_is_not_probed() {
    let leader = divided(task(Tier::RevokedSubkeys.subtree(&chain(&[1])), LARGE), &[1, 1, 200, 200, 200]);
    assert!(!leader.actions.iter().any(|action| matches!(action, Action::Probe(_))));
}

#[test]
fn parts_that_seem_equal_are_halved_and_after_failures_quartered() {
    for (failures, joined) in [(0, 2), (Task::FAILURES_TO_DIVIDE, 4)] {
        let whole = Task { failures, ..task(Tier::Rest.slots(&chain(&[1]), Role::Device), LARGE) };
        let actions = divided(whole, &[0; 8]).actions;
        assert_eq!(actions.iter().filter(|action| matches!(action, Action::Agree { .. })).count(), joined);
    }
}

#[test]
fn a_leader_vouches_only_if_it_could_when_it_took_its_sums_and_still_can() {
    for (could, can) in itertools::iproduct!([true, false], [true, false]) {
        let (fixture, mut leader) = (Fixture::new(), Leader::new(&[0; 32], &Caps::default()));
        if can {
            fixture.ledger.store().mark_caught_up(&fixture.host().view().unwrap()).unwrap();
        }
        fixture.with_context(|context| leader.agree(context, Tier::Rest.span(), [could, true])).unwrap();
        let Action::Say(Message::Agreed { vouches, .. }) = leader.actions[0] else {
            panic!("it said nothing")
        };
        assert_eq!(vouches, could && can);
    }
}

#[test]
fn a_slice_waits_while_a_whole_tier_is_asked_about_once_more() {
    for (failures, waits) in [(0, false), (1, true)] {
        let mut leader = Leader::new(&[0; 32], &Caps::default());
        leader.open.insert(0, OpenSpan::new(Task { failures, ..task(Tier::Members.span(), 0) }));
        leader.open.insert(1, OpenSpan::new(task(Tier::Rest.span(), 10)));
        let items = Items::Listed((0..10).map(u64::to_be_bytes).collect());
        let actions = Fixture::new().with_context(|context| {
            leader.handle(context, Message::Contents(Contents::new(1, 10, [0; 16], true, items)))?;
            leader.advance(context)
        });
        assert_eq!(actions.unwrap().is_empty(), waits);
    }
}

/// Another sweep would drop the same spans, and so would the next meeting.
#[test]
fn spans_that_had_no_place_in_the_queue_are_asked_about_though_all_others_are_given_up() {
    let mut leader = Leader::new(&[0; 32], &Caps { queued_spans: 2, ..Caps::default() });
    let spans = (0..9).map(|number| slot(Tier::RevokedMembers, &[1], number)).collect_vec();
    spans.iter().for_each(|span| leader.push(task(span.clone(), 1)));
    let (fixture, mut asked) = (Fixture::new(), address::Spans::default());
    for _ in 0..20 {
        fixture.with_context(|context| leader.ask_on(context)).unwrap();
        asked.extend(std::mem::take(&mut leader.open).into_values().map(|open| open.task.span));
    }
    assert!(leader.has_finished);
    assert_eq!(spans.iter().filter(|span| asked.gaps(span).next().is_some()).count(), 0);
}
