//! Allows for what other meetings have changed in a span since the leader asked about it.
//!
//! The follower sizes its sketch for the difference at the time of the question. A busy leader has changed by
//! the time the answer arrives, so every sketch would be too short. But the leader knows what has changed,
//! and guesses that the follower lacks exactly that. `journal/depot.md` has the figures.

use super::ExchangeContext;
use super::difference::held;
use super::sketching::is_whole_tiers;
use crate::meeting::Result;
use crate::meeting::codec::ShortId;
use crate::store::View;
use crate::store::address::{self, Span, Tier};
use crate::store::sums::{Sketch, Sum};

/// Members and their marks change far less than the rest.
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
        let mut changes = Vec::new();
        for short in sketch.decode().unwrap_or_default().into_iter().map(u64::to_be_bytes) {
            if !is_from_peer(context, view, span, &short)? {
                changes.push(short);
            }
        }
        Ok(changes)
    }
}

fn facts_from_elsewhere(context: &ExchangeContext, view: &View) -> u64 {
    view.changes().wrapping_sub(context.inbox.facts)
}

/// Whether a change follows from a revocation that the follower has sent.
fn is_from_peer(context: &ExchangeContext, view: &View, span: &Span, short: &ShortId) -> Result<bool> {
    if context.inbox.known_revoked.is_empty() {
        return Ok(false);
    }
    let Some(item) = held(view, span, short)?.pop() else { return Ok(false) };
    let marked =
        if Tier::of(&item.address).holds_marks() { view.read(item.at)?.fact.subject() } else { None };
    Ok(address::chain_at(&item.address)
        .iter()
        .chain(&marked)
        .any(|key| context.inbox.known_revoked.contains(key)))
}
