//! How the follower describes a difference in few bytes. `journal/decisions/sketches.md` has the reasons.
//!
//! A sketch costs about 17 bytes for each differing item. But what one side lacks is mostly what reached the
//! other last. So the other side guesses that, and the sketch only has to correct the guess.

use std::collections::VecDeque;

use itertools::Itertools;

use super::estimator::Estimator;
use crate::Caps;
use crate::meeting::Result;
use crate::meeting::codec::{ShortId, short};
use crate::meeting::limits::{
    GUESS_MISSES_ONE_IN, LARGE_GUESS_MISSES_ONE_IN, MAX_HINTS, MAX_SPARE_DIFFERENCE, STREAMED_CELLS,
};
use crate::store::View;
use crate::store::address::{Span, Tier};
use crate::store::sums::{Counts, Sketch, Sum};

/// How a sketch is split into messages. Each number is the total of cells sent after one message.
pub struct Portions {
    /// There is at least one.
    unasked: Vec<usize>,
    on_request: Vec<usize>,
}

impl Portions {
    /// `mine` does not include the hinted items.
    pub fn new(span: &Span, theirs: &Estimator, mine: &Counts, caps: &Caps) -> Self {
        let (difference, tier) = (theirs.difference(mine), Tier::of(&span.start));
        let usual = Sketch::cells_for(difference);
        if difference == 0 {
            Self { unasked: vec![0], on_request: Vec::new() }
        } else if tier == Tier::RevokedMembers {
            // This sketch is never extended, and its estimate is rough, so it gets spare cells.
            Self::ending_in_reserve(vec![Sketch::cells_for(difference + difference.min(64) + 4)], None)
        } else if is_whole_tiers(span) {
            // Nothing else is on the link yet, so asking for more would cost a whole round trip.
            let likely = theirs.likely_difference(mine);
            let ample = Sketch::cells_for(likely + MAX_SPARE_DIFFERENCE.min(likely / 2 + 8));
            let steps = (likely as usize + STREAMED_CELLS..ample).step_by(STREAMED_CELLS);
            Self::ending_in_reserve(steps.chain([ample]).collect(), None)
        } else if difference >= caps.guessed_from
            && theirs.count() == mine.count + difference
            && !tier.holds_markers()
        {
            // This side is simply behind, so the leader can guess.
            let is_large = difference > caps.sketched_slice;
            let misses = difference / if is_large { LARGE_GUESS_MISSES_ONE_IN } else { GUESS_MISSES_ONE_IN };
            Self::ending_in_reserve(vec![Sketch::cells_for(misses)], Some(usual))
        } else {
            Self::ending_in_reserve(vec![usual], None)
        }
    }

    fn ending_in_reserve(unasked: Vec<usize>, next: Option<usize>) -> Self {
        let enough = next.or(unasked.last().copied()).expect("at least one portion goes unasked");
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
pub fn hints(view: &View, span: &Span, theirs: &Estimator, mine: &mut Counts) -> Result<Vec<ShortId>> {
    let own = theirs.only_mine(mine);
    // A rough estimate can be fitted by a wrong guess.
    if own < view.caps().guessed_from || theirs.counters() < Estimator::FINE {
        return Ok(Vec::new());
    }
    let mut latest = view.latest_facts(span, MAX_HINTS.min(own as usize))?;
    latest.truncate(theirs.lacks_first(mine, &latest));
    latest.iter().for_each(|id| mine.remove(id));
    Ok(latest.iter().map(short).collect())
}

/// Whether `span` is one of those that a meeting begins with.
pub fn is_whole_tiers(span: &Span) -> bool {
    span.start.len() == 1 && span.end.len() == 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::{FactId, Key};

    /// The cells that go unasked and on request, if the leader has so many more items and the follower so many.
    fn portions(span: Span, only_leader: u64, only_follower: u64) -> (Vec<usize>, Vec<usize>) {
        let counts = |ids: std::ops::Range<u64>| {
            let mut counts = Counts::default();
            ids.for_each(|n| counts.insert(&FactId::of(&n.to_le_bytes())));
            counts
        };
        // Without counters, the estimate is the difference of the counts.
        let theirs = Estimator::of(&counts(0..1000 + only_leader), 0);
        let portions = Portions::new(&span, &theirs, &counts(0..1000 + only_follower), &Caps::default());
        (portions.unasked, portions.on_request)
    }

    fn slice(tier: Tier) -> Span {
        tier.subtree(&[Key([1; 32])].into_iter().collect())
    }

    #[test]
    fn a_first_sketch_is_streamed_from_what_may_do_to_what_is_ample() {
        for (difference, first, room_for) in [(100, 148, 158), (600, 648, 728)] {
            let (unasked, _) = portions(Tier::Rest.span(), difference, 0);
            assert_eq!((unasked[0], unasked[unasked.len() - 1]), (first, Sketch::cells_for(room_for)));
            assert!(unasked.iter().tuple_windows().all(|(a, b)| (1..=STREAMED_CELLS).contains(&(b - a))));
        }
    }

    #[test]
    fn a_follower_that_is_behind_counts_on_the_leaders_guess_unless_it_is_of_marks_or_few() {
        let unasked = |tier, only_leader, only_follower| portions(slice(tier), only_leader, only_follower).0;
        assert_eq!(unasked(Tier::Rest, 300, 0), [Sketch::cells_for(30)]);
        assert_eq!(unasked(Tier::Rest, 0, 300), [Sketch::cells_for(300)]);
        assert_eq!(unasked(Tier::RevokedSubkeys, 300, 0), [Sketch::cells_for(300)]);
        assert_eq!(unasked(Tier::Rest, 31, 0), [Sketch::cells_for(31)]);
    }

    #[test]
    fn on_request_come_the_usual_cells_then_a_third_more_if_that_is_many_and_then_twice_as_many() {
        let [many, few] = [300, 50].map(Sketch::cells_for);
        assert_eq!(portions(slice(Tier::Rest), 300, 0).1, [many, many + many / 3, 2 * many]);
        assert_eq!(portions(slice(Tier::Rest), 0, 40).1, [2 * Sketch::cells_for(40)]);
        assert_eq!(portions(slice(Tier::Rest), 0, 50).1, [few + few / 3, 2 * few]);
    }

    #[test]
    fn a_sketch_of_revoked_members_has_room_to_spare() {
        for (difference, room_for) in [(10, 24), (200, 268)] {
            assert_eq!(portions(slice(Tier::RevokedMembers), difference, 0).0, [Sketch::cells_for(room_for)]);
        }
    }

    #[test]
    fn a_span_that_only_begins_or_ends_with_a_tier_is_no_first_question() {
        let (tier, inside) = (Tier::Rest.span(), slice(Tier::Rest));
        assert!(!is_whole_tiers(&(tier.start..inside.end)) && !is_whole_tiers(&(inside.start..tier.end)));
    }
}
