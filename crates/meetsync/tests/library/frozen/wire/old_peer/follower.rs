//! The old peer dials. It puts off the first questions, hints partly wrongly, and sends more cells than are needed.

use std::collections::{BTreeMap, BTreeSet};

use meetsync::Side;
use meetsync::meeting::wire::{Ask, Contents, Items, List, Message};
use meetsync::store::address::Span;
use meetsync::store::sums::{Sketch, Sum};

use super::{OldPeer, Short, items, short};

/// Answers with `Contents`, and returns its hints.
fn answer(old: &mut OldPeer, ask: &Ask, span: &Span) -> BTreeSet<Short> {
    let (mine, theirs) = (items(&old.store, span), items(&old.device, span));
    let contents = |items| Contents::new(ask.id, mine.len() as u64, old.fingerprint(span), false, items);
    if mine.len() <= 32 {
        old.link.say(Message::Contents(contents(Items::Listed(mine.iter().copied().collect()))));
        return BTreeSet::new();
    }
    assert!(!ask.divide, "the leader has not used a sketch that was ample");
    let hints: BTreeSet<Short> =
        mine.difference(&theirs).skip(10).chain(theirs.iter().take(2)).copied().collect();
    // Ample for the ten that are not hinted, and too short without the hints.
    let cells = old.sum(span, Sketch::empty(80)).to_bytes();
    let mut portions = cells.chunks(5 * 11).map(|cells| cells.to_vec().into());
    let first = contents(Items::Sketched(portions.next().unwrap()));
    let cells_to_come = portions.len() as u8;
    old.link.say(Message::Contents(Contents {
        hints: hints.iter().copied().collect(),
        cells_to_come,
        ..first
    }));
    portions.for_each(|cells| old.link.say(Message::Cells(ask.id, cells)));
    hints
}

fn follow(mut old: OldPeer) {
    let (mut asks, mut is_same, mut answered, mut serving) = (0, false, BTreeMap::new(), Vec::new());
    while let Some(message) = old.next() {
        match message {
            Message::Everything { fingerprint, .. } => {
                is_same = fingerprint == old.fingerprint_of_all(1);
                assert_eq!(is_same, old.facts.len() == 1);
                if is_same {
                    old.link
                        .say(Message::Everything { fingerprint: old.fingerprint_of_all(0), vouches: false });
                }
            }
            Message::Ask(_) if is_same => {}
            Message::Ask(ask) if asks < 3 => {
                asks += 1;
                old.link.say(Message::AskAgain(ask.id));
            }
            Message::Ask(ask) => {
                let span = ask.span.resolve().unwrap();
                let lacked = &items(&old.store, &span) - &items(&old.device, &span);
                answered.insert(ask.id, (answer(&mut old, &ask, &span), lacked));
            }
            Message::Want { id, items: List(listed), .. } => {
                let (hints, lacked) = answered.remove(&id).unwrap();
                let wanted = &hints ^ &listed.into_iter().collect();
                assert_eq!(wanted, lacked);
                old.send(|fact| wanted.contains(&short(&fact.id().0)) || fact.as_revocation().is_some());
                serving.push(id);
            }
            Message::Ack { .. } if old.unacknowledged == 0 => {
                serving.drain(..).for_each(|id| old.link.say(Message::Served(id)));
            }
            Message::Ack { .. } | Message::Agreed { .. } | Message::Bye => {}
            other => panic!("the leader had no cause to say {other:?}"),
        }
    }
    old.assert_both_have_all();
}

#[test]
fn it_still_leads_an_old_follower() {
    follow(OldPeer::that_differs(Side::Dialer));
}

#[test]
fn it_still_agrees_with_an_old_follower_that_has_the_same() {
    follow(OldPeer::that_is_the_same(Side::Dialer));
}
