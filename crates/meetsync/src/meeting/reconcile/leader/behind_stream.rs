//! Keeps the search out of the spans in which a stream still runs, and takes those up once it has been there.

use itertools::Itertools;

use super::Leader;
use crate::meeting::message::Step;
use crate::meeting::reconcile::ExchangeContext;
use crate::meeting::reconcile::task::{SpanSize, Task};
use crate::store::address::Tier;

/// A side counts as nearly empty if the other has this many times its items.
const FULLER_BY: u64 = 16;
/// Members go first only until this many bytes have crossed for each item of the backlog, which is a sixteenth of that.
const AHEAD_BYTES_PER_ITEM: u64 = 8;

impl Leader {
    /// Whether a nearly empty side is being filled over a fast link, and the stream only waits for the members. Beside the
    /// search for so much history the queue would overflow, and members that it dropped would be agreed last.
    pub(super) fn do_members_hold_up_stream(&self, context: &ExchangeContext) -> bool {
        let (caps, theirs) = (context.caps(), self.peer.items);
        let is_filling = |mine: u64| {
            let backlog = mine.abs_diff(theirs);
            backlog >= caps.streamed_from.max(mine.min(theirs).saturating_mul(FULLER_BY))
                && context.bytes_on_link() < backlog.saturating_mul(AHEAD_BYTES_PER_ITEM)
        };
        let mut tasks = self.open.values().map(|open| &open.task).chain(self.queue.iter());
        self.lookahead.window(context) >= caps.streaming_window as u64
            && !context.is_limited()
            && is_filling(self.items_at_first)
            && tasks.any(|task| task.tier() <= Tier::Members)
    }

    pub(super) fn wait_for_stream(&mut self, context: &ExchangeContext) {
        let streamed = context.streamed;
        // The devices' own teams do not wait.
        let waits = |task: &Task| {
            task.step == Step::Rest && task.tier() > Tier::Members && streamed.overlaps(&task.span)
        };
        while !streamed.is_empty()
            && let Some((_, task)) = self.queue.pop(waits)
        {
            self.behind_stream.insert(task.span);
        }
        for span in self.behind_stream.iter().flat_map(|span| streamed.gaps(span)).collect_vec() {
            self.behind_stream.remove(span.clone());
            // What was known of its size is out of date, and a stream that was stopped may have left most of it.
            let size = SpanSize { difference: 1, is_large: true, ..SpanSize::default() };
            self.push(Task { size, level: Task::FIRST_LEVEL_OF_PARTS, ..Task::new(span, Step::Rest) });
        }
    }
}
