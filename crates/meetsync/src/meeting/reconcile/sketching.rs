//! How the follower tells a difference in few bytes. `journal/sketches.md` has the reasons.
//!
//! A sketch costs about 17 bytes for each differing item. But what one side lacks is mostly what came last to the
//! other. So that side guesses, and the sketch only has to correct the guess.

use std::collections::VecDeque;

use itertools::Itertools;

use crate::meeting::Result;
use crate::meeting::codec::{Short, short};
use crate::meeting::estimator::Estimator;
use crate::meeting::limits::{GUESS_MISSES_ONE_IN, LEAST_GUESSED, MAX_SPARE_DIFFERENCE, STREAMED_CELLS};
use crate::store::View;
use crate::store::address::{Span, Tier};
use crate::store::sums::{Sketch, Sum, Tally};

/// The cells of a sketch, as the numbers that have been sent after each message.
pub struct Portions {
    /// There is at least one.
    unasked: Vec<usize>,
    on_request: Vec<usize>,
}

impl Portions {
    /// `mine` is without the items that are hinted.
    pub fn new(span: &Span, theirs: &Estimator, mine: &Tally) -> Self {
        let (difference, tier) = (theirs.difference(mine), Tier::of(&span.start));
        let usual = Sketch::cells_for(difference);
        if difference == 0 {
            Self { unasked: vec![0], on_request: Vec::new() }
        } else if tier == Tier::RevokedMembers {
            // It gets no second chance, and its estimate is rough.
            Self::ending_in_reserve(vec![Sketch::cells_for(difference + difference.min(64) + 4)], None)
        } else if is_whole_tiers(span) {
            // Nothing else is on the link yet, so asking for more would cost a whole round trip.
            let likely = theirs.likely_difference(mine);
            let ample = Sketch::cells_for(likely + MAX_SPARE_DIFFERENCE.min(likely / 2 + 8));
            let steps = (likely as usize + STREAMED_CELLS..ample).step_by(STREAMED_CELLS);
            Self::ending_in_reserve(steps.chain([ample]).collect(), None)
        } else if difference >= LEAST_GUESSED
            && theirs.count() == mine.count + difference
            && !tier.holds_marks()
        {
            // This side is simply behind, so the leader can guess.
            Self::ending_in_reserve(vec![Sketch::cells_for(difference / GUESS_MISSES_ONE_IN)], Some(usual))
        } else {
            Self::ending_in_reserve(vec![usual], None)
        }
    }

    fn ending_in_reserve(unasked: Vec<usize>, next: Option<usize>) -> Self {
        let enough = next.or(unasked.last().copied()).unwrap_or(0);
        // A third more is nearly always enough.
        let third = Some(enough + enough / 3).filter(|_| enough > 2 * STREAMED_CELLS);
        Self { unasked, on_request: next.into_iter().chain(third).chain([2 * enough]).collect() }
    }

    /// About how much the leader will have to wait for.
    pub fn expected_bytes(&self) -> usize {
        self.unasked[self.unasked.len() / 2] * Sketch::CELL_BYTES
    }

    /// The bytes of the messages that go unasked, and of those that may follow.
    pub fn cut(&self, view: &View, span: &Span) -> Result<[VecDeque<Vec<u8>>; 2]> {
        let ends = self.unasked.iter().chain(&self.on_request).copied().collect_vec();
        let bytes = match ends.last() {
            Some(&cells @ 1..) => view.sum(span, &Sketch::empty(cells))?.to_bytes(),
            _ => Vec::new(),
        };
        let offsets = [0].into_iter().chain(ends).map(|cells| bytes.len().min(cells * Sketch::CELL_BYTES));
        let mut portions = offsets.tuple_windows().map(|(start, end)| bytes[start..end].to_vec());
        let unasked = portions.by_ref().take(self.unasked.len()).collect();
        Ok([unasked, portions.collect()])
    }
}

/// The latest facts of `span`, as far back as the leader seems to lack them. They are taken out of `mine`.
pub fn hints(view: &View, span: &Span, theirs: &Estimator, mine: &mut Tally) -> Result<Vec<Short>> {
    // What only this side has: half of the difference, and half of the surplus.
    let own = (theirs.difference(mine) + mine.count).saturating_sub(theirs.count()) / 2;
    // A rough estimate can be fitted by a wrong guess.
    if own < LEAST_GUESSED || theirs.counters() < Estimator::FINE {
        return Ok(Vec::new());
    }
    let mut latest = view.latest_facts(span, own as usize)?;
    latest.truncate(theirs.lacks_first(mine, &latest));
    latest.iter().for_each(|id| mine.remove(id));
    Ok(latest.iter().map(short).collect())
}

/// Whether `span` is one of those that a meeting begins with.
pub fn is_whole_tiers(span: &Span) -> bool {
    span.start.len() == 1 && span.end.len() == 1
}
