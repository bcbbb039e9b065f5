//! Allows for what other meetings have changed in a span since the leader asked about it.
//!
//! The follower sizes its sketch for the difference at the time of the question. A busy leader has changed by
//! the time the answer arrives, so every sketch would be too short. But the leader knows what has changed,
//! and guesses that the follower lacks exactly that. `journal/decisions/depot.md` has the figures.

use std::collections::BTreeSet;

use super::ExchangeContext;
use super::difference::held;
use super::sketching::is_whole_tiers;
use crate::meeting::Result;
use crate::meeting::codec::{ShortId, short};
use crate::store::address::{self, Span, Tier};
use crate::store::sums::{Sketch, Sum};
use crate::store::{Named, View};

/// Members and their markers change far less than the rest.
const CELLS_FOR_MEMBERS: usize = 256;

pub struct ConcurrentChanges {
    /// The sketch of the span when the question was sent.
    sketch: Sketch,
    facts_from_elsewhere: u64,
}

impl ConcurrentChanges {
    /// Starts tracking, but only for whole tiers, whose sketches are in memory. A part of a tier sees only
    /// its share of the changes.
    pub fn from_now(context: &ExchangeContext, view: &View, span: &Span) -> Result<Option<Self>> {
        if !is_whole_tiers(span) {
            return Ok(None);
        }
        let cells =
            if Tier::of(&span.start) <= Tier::Members { CELLS_FOR_MEMBERS } else { Sketch::MAX_CELLS };
        let sketch = view.sum(span, &Sketch::empty(cells))?;
        Ok(Some(Self { sketch, facts_from_elsewhere: facts_from_elsewhere(context, view) }))
    }

    pub fn memory_bytes(&self) -> usize {
        self.sketch.memory_bytes()
    }

    /// The items that have come or been cut off, unless they are too many to tell.
    pub fn changes(&self, context: &ExchangeContext, view: &View, span: &Span) -> Result<Vec<ShortId>> {
        if facts_from_elsewhere(context, view) == self.facts_from_elsewhere {
            return Ok(Vec::new());
        }
        let mut sketch = view.sum(span, &Sketch::empty(self.sketch.cells()))?;
        sketch.subtract(&self.sketch);
        let mut changes =
            Vec::from_iter(sketch.decode().unwrap_or_default().into_iter().map(u64::to_be_bytes));
        let from_peer = from_peer(context, view, span, &changes)?;
        changes.retain(|short| !from_peer.contains(short));
        Ok(changes)
    }
}

fn facts_from_elsewhere(context: &ExchangeContext, view: &View) -> u64 {
    view.changes().wrapping_sub(context.inbox.facts)
}

/// Those of the `changes` that follow from a revocation that the follower has sent.
fn from_peer(
    context: &ExchangeContext,
    view: &View,
    span: &Span,
    changes: &[ShortId],
) -> Result<BTreeSet<ShortId>> {
    let (revoked, mut found) = (&context.inbox.known_revoked, BTreeSet::new());
    if revoked.is_empty() {
        return Ok(found);
    }
    let Named { mut items, others, is_exhaustive } = view.newest_named(span, changes)?;
    for other in others.iter().filter(|_| !is_exhaustive) {
        items.extend(held(view, span, other)?.pop());
    }
    for item in items {
        let marked =
            if Tier::of(&item.address).holds_markers() { view.read(item.at)?.fact.subject() } else { None };
        if address::chain_at(&item.address).iter().chain(&marked).any(|key| revoked.contains(key)) {
            found.insert(short(&item.id));
        }
    }
    Ok(found)
}
