//! Decides how far the leader's questions run ahead of the link: far enough that the link never idles, and no
//! further, since a cut meeting wastes the search for what did not cross.

use std::collections::BTreeMap;
use std::time::Duration;

use super::ExchangeContext;
use super::open::{OpenSpan, SpanState};
use super::task::Task;
use crate::Caps;
use crate::meeting::limits::{
    BYTES_PER_ITEM, LOOKAHEAD_WINDOWS, MIN_LOOKAHEAD_BYTES, SLICE_GROWTH, WINDOW_HORIZON,
};
use crate::meeting::message::SpanId;
use crate::meeting::transfer::Throughput;
use crate::store::address::Tier;

#[derive(Default)]
pub struct Lookahead {
    /// What had crossed when the spans' expected bytes were last brought up to date.
    bytes_accounted: u64,
    bytes_of_search: u64,
    /// In both directions.
    throughput: Throughput,
    began: Option<Duration>,
    pub is_lopsided: bool,
    has_guessed_wrong: bool,
}

impl Lookahead {
    /// Much of the difference lies in one place. Its slices would fill a long lookahead, and all else would wait.
    pub fn shorten(&mut self) {
        self.is_lopsided = true;
    }

    /// Subtracts the bytes that have crossed from those that are expected, whichever span they were for. So
    /// new spans start at the link's rate, even while one with huge facts is slow to end.
    pub fn account(&mut self, context: &ExchangeContext, open: &mut BTreeMap<SpanId, OpenSpan>) {
        let total = context.bytes_on_link();
        let crossed = total - std::mem::replace(&mut self.bytes_accounted, total);
        let (began, now) = (*self.began.get_or_insert(context.host.now), context.host.now);
        if crossed > 0 {
            self.throughput.add(crossed as usize, began..now, WINDOW_HORIZON);
        }
        let total = context.bytes_of_search();
        let mut crossed = total - std::mem::replace(&mut self.bytes_of_search, total);
        if !context.streamed.is_empty() {
            // Most of that was the stream's.
            open.values_mut().for_each(|open| open.allow_for(crossed));
        }
        for open in open.values_mut().filter(|open| matches!(open.state, SpanState::Moving(_))) {
            let part = crossed.min(open.expected_bytes);
            open.expected_bytes -= part;
            crossed -= part;
        }
    }

    /// What the link carries in a short time. The send window alone says nothing if all the facts are
    /// incoming.
    pub fn window(&self, context: &ExchangeContext) -> u64 {
        context.outbox.window_bytes().max(self.throughput.bytes() as u64)
    }

    /// A slice has had to be divided, and so may any other that no sketch can show.
    pub fn stop_guessing(&mut self) {
        self.has_guessed_wrong = true;
    }

    /// How many differing items of `tier` make one slice on this link.
    pub fn slice(&self, context: &ExchangeContext, tier: Tier) -> u64 {
        let Caps { least_slice: least, sketched_slice: most, guessed_slice, .. } = *context.caps();
        let in_window = (self.window(context) / BYTES_PER_ITEM).max(least);
        if tier != Tier::Rest || self.has_guessed_wrong {
            return in_window.min(most);
        }
        // Beyond a slow link's rate it is the processors that set the pace, and small slices would keep them slow.
        let growth = if self.is_lopsided { 1 } else { SLICE_GROWTH };
        (least + growth * (in_window - least)).min(guessed_slice)
    }

    /// Returns a test of whether a task fits beside those that are `open`. A flood comes in full slices from
    /// deep in the tree, and must not block other slices. So deeper spans do not count against a slice, and a flood's
    /// spans count only against floods.
    pub fn room_test(
        &self,
        context: &ExchangeContext,
        open: &BTreeMap<SpanId, OpenSpan>,
    ) -> impl Fn(&Task) -> bool + use<> {
        let ahead: Vec<_> =
            open.values().map(|open| (open.task.depth(), open.task.is_flood, open.expected_bytes)).collect();
        let windows = if self.is_lopsided { LOOKAHEAD_WINDOWS / 2 } else { LOOKAHEAD_WINDOWS };
        // Half of it and the next slice must fit in the sender's queue.
        let room = (context.caps().queued_facts as u64).saturating_sub(context.caps().guessed_slice);
        let lookahead =
            (windows * self.window(context)).min(2 * room * BYTES_PER_ITEM).max(MIN_LOOKAHEAD_BYTES);
        let slice = self.slice(context, Tier::RevokedMembers);
        move |task| {
            let own = if task.size.is_large { usize::MAX } else { task.depth() };
            let bytes: u64 = ahead
                .iter()
                .filter(|(depth, is_flood, _)| *depth <= own && (task.is_flood || !is_flood))
                .map(|(.., bytes)| bytes)
                .sum();
            // A few real revocations must not wait behind a slice of junk ones.
            let weight = if task.is_search_step() { task.size.difference.min(slice) } else { slice };
            2 * bytes * weight < lookahead * slice
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;
    use crate::meeting::fixture::Fixture;
    use crate::meeting::limits::FIRST_WINDOW_BYTES;
    use crate::meeting::message::Step;
    use crate::meeting::reconcile::task::SpanSize;

    fn task(tier: Tier, depth: usize, difference: u64) -> Task {
        let size = SpanSize {
            difference,
            is_large: difference > Caps::default().sketched_slice,
            ..SpanSize::default()
        };
        Task { size, ..Task::new(tier.subtree(&vec![Key([1; 32]); depth].into_iter().collect()), Step::Rest) }
    }

    /// Whether `next` fits while a span at depth 2 has so many first windows to go.
    fn fits(lookahead: &Lookahead, windows: f64, next: Task) -> bool {
        let mut open = OpenSpan::new(task(Tier::Rest, 2, 0));
        open.expected_bytes = (windows * FIRST_WINDOW_BYTES as f64) as u64;
        Fixture::new().with_context(|context| lookahead.room_test(context, &[(0, open)].into())(&next))
    }

    #[test]
    fn the_next_slice_is_asked_about_when_half_of_the_lookahead_is_left_and_later_beside_a_flood() {
        let mut lookahead = Lookahead::default();
        let fits_at = |lookahead: &_, windows| fits(lookahead, windows, task(Tier::Rest, 2, 100));
        assert!(fits_at(&lookahead, 2.9) && !fits_at(&lookahead, 3.0));
        lookahead.shorten();
        assert!(fits_at(&lookahead, 1.4) && !fits_at(&lookahead, 1.5));
    }

    #[test]
    fn a_deeper_span_holds_up_only_a_division_and_none_holds_up_a_few_revocations() {
        let fits = |next| fits(&Lookahead::default(), 10.0, next);
        assert!(fits(task(Tier::Rest, 1, 100)) && !fits(task(Tier::Rest, 1, 9000)));
        assert!(fits(task(Tier::RevokedMembers, 2, 50)) && !fits(task(Tier::RevokedMembers, 2, 200)));
    }

    #[test]
    fn slices_grow_with_what_the_link_carries_towards_this_side() {
        let (mut fixture, mut lookahead) = (Fixture::new(), Lookahead::default());
        let mut slice_after = |bytes| {
            fixture.inbox.packed_bytes += bytes;
            fixture.with_context(|context| {
                lookahead.account(context, &mut BTreeMap::new());
                [Tier::Rest, Tier::RevokedSubkeys].map(|tier| lookahead.slice(context, tier))
            })
        };
        assert_eq!(
            [0, 300, 100, 9000].map(|items| slice_after(items * BYTES_PER_ITEM)),
            [[256; 2], [432, 300], [832, 400], [2048, 640]]
        );
    }
}
