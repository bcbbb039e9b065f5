//! The old peer listens. It asks about each span until the follower's fingerprint is its own.

use std::collections::{BTreeMap, BTreeSet};

use meetsync::Side;
use meetsync::meeting::wire::{Ask, Contents, Estimator, Items, Message, Step, UnattachedMessage, WireSpan};
use meetsync::store::address::Span;
use meetsync::store::sums::{Counts, Sketch, Sum};

use super::{OldPeer, Short, items, short};

fn span(id: u8) -> Span {
    vec![id]..vec![if id == 2 { 4 } else { id + 1 }]
}

fn ask(old: &mut OldPeer, id: u8) {
    let estimator = Estimator::of(&old.sum(&span(id), Counts::default()), 64);
    old.link.say(Message::Ask(Ask {
        id,
        span: WireSpan::of(&span(id)),
        estimator,
        most: 1280,
        divide: false,
    }));
}

/// The items that only the follower has. `None` if its sketch is too short.
fn missing(old: &OldPeer, contents: &Contents) -> Option<BTreeSet<Short>> {
    let mine = items(&old.store, &span(contents.id));
    let cells = match &contents.items {
        Items::Listed(theirs) => return Some(&theirs.0.iter().copied().collect() - &mine),
        Items::Sketched(cells) => cells,
    };
    let right_hints = &contents.hints.0.iter().copied().collect() - &mine;
    if cells.is_empty() {
        return Some(right_hints);
    }
    let mut sketch = Sketch::from_bytes(cells).unwrap();
    mine.iter().chain(&right_hints).for_each(|short| sketch.toggle(u64::from_be_bytes(*short)));
    let rest = sketch.decode()?.into_iter().map(u64::to_be_bytes).collect();
    Some(&(&right_hints ^ &rest) - &mine)
}

/// Goes on from an answer of which no more will come unasked. Returns the items that it has asked for.
fn go_on(old: &mut OldPeer, contents: &Contents) -> BTreeSet<Short> {
    let (id, missing) = (contents.id, missing(old, contents));
    match &missing {
        _ if contents.fingerprint == old.fingerprint(&span(id)) => {
            old.link.say(Message::Agreed { span: WireSpan::of(&span(id)), vouches: false });
        }
        None => old.link.say(Message::More(id)),
        // Its own revocation has yet to cross.
        Some(missing) if missing.is_empty() => ask(old, id),
        Some(missing) => {
            let items = (&contents.hints.0.iter().copied().collect() ^ missing).into_iter().collect();
            old.link.say(Message::Want { id, step: Step::Rest, items });
        }
    }
    missing.unwrap_or_default()
}

#[test]
fn it_still_follows_an_old_leader() {
    let mut old = OldPeer::that_differs(Side::Listener);
    let held_at_first = items(&old.store, &span(2));
    old.link.say(Message::Everything { fingerprint: old.fingerprint_of_all(1), vouches: false });
    (0..3).for_each(|id| ask(&mut old, id));
    let (mut answers, mut wanted, mut may_put_off) =
        (BTreeMap::new(), BTreeMap::new(), BTreeSet::from([0, 1, 2]));
    while let Some(message) = old.next() {
        let id = match message {
            Message::Contents(contents) => {
                let id = contents.id;
                may_put_off.remove(&id);
                answers.insert(id, contents);
                id
            }
            Message::Cells(id, more) => {
                let Some(Contents { items: Items::Sketched(cells), cells_to_come, .. }) =
                    answers.get_mut(&id)
                else {
                    panic!("cells have come that were neither announced nor asked for");
                };
                cells.extend(more);
                *cells_to_come = cells_to_come.saturating_sub(1);
                id
            }
            Message::AskAgain(id) if may_put_off.remove(&id) => {
                ask(&mut old, id);
                continue;
            }
            Message::Served(id) => {
                assert!(items(&old.store, &span(id)).is_superset(&wanted[&id]), "`Want` was misread");
                ask(&mut old, id);
                continue;
            }
            Message::Ack { .. } => continue,
            other => panic!("the follower had no cause to say {other:?}"),
        };
        if answers[&id].cells_to_come == 0 {
            let is_short = missing(&old, &answers[&id]).is_none();
            wanted.insert(id, go_on(&mut old, &answers[&id]));
            answers.retain(|other, _| *other != id || is_short);
        }
    }
    let mut unwanted = old.facts.iter().filter(|fact| held_at_first.contains(&short(&fact.id().0)));
    assert!(!unwanted.any(|fact| old.was_sent(fact)), "a hint was sent that `Want` had struck out");
    old.link.say(Message::Unattached(UnattachedMessage::Same));
    old.link.say(Message::Bye);
    old.assert_both_have_all();
}

#[test]
fn it_still_agrees_with_an_old_leader_that_has_the_same() {
    let mut old = OldPeer::that_is_the_same(Side::Listener);
    old.link.say(Message::Everything { fingerprint: old.fingerprint_of_all(1), vouches: false });
    let expected = old.fingerprint_of_all(0);
    assert!(matches!(old.next(), Some(Message::Everything { fingerprint, .. }) if fingerprint == expected));
    old.link.say(Message::Bye);
    old.assert_both_have_all();
}
