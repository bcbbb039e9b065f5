//! How far the leader's questions run ahead of the link: enough that it never runs dry, and no more, since a cut
//! meeting has searched the rest in vain.

use std::collections::BTreeMap;

use super::Context;
use super::open::{Open, State};
use super::task::Task;
use crate::meeting::limits::{
    BYTES_PER_ITEM, LOOKAHEAD_WINDOWS, MIN_LOOKAHEAD_BYTES, SLICE_DIFFERENCE, WINDOW_HORIZON,
};
use crate::meeting::message::SpanId;
use crate::meeting::transfer::Throughput;

#[derive(Default)]
pub struct Lookahead {
    /// What had crossed when the spans' expected bytes were last brought up to date.
    bytes_accounted: u64,
    /// In both directions.
    throughput: Throughput,
    is_lopsided: bool,
}

impl Lookahead {
    /// Much of the difference lies in one place. Its slices would fill a long lookahead, and all else would wait.
    pub fn shorten(&mut self) {
        self.is_lopsided = true;
    }

    /// Takes what has crossed off what is expected, whichever span it was for. So spans start at the link's own
    /// rate, even while one that has huge facts is slow to end.
    pub fn account(&mut self, context: &Context, open: &mut BTreeMap<SpanId, Open>) {
        let total = context.bytes_on_link();
        let mut crossed = total - std::mem::replace(&mut self.bytes_accounted, total);
        if crossed > 0 {
            self.throughput.add(crossed as usize, context.host.now, WINDOW_HORIZON);
        }
        for open in open.values_mut().filter(|open| matches!(open.state, State::Moving(_))) {
            let part = crossed.min(open.expected_bytes);
            open.expected_bytes -= part;
            crossed -= part;
        }
    }

    /// What the link carries in a short while. The outbox's window alone says nothing if the facts all come this way.
    pub fn window(&self, context: &Context) -> u64 {
        context.outbox.window_bytes().max(self.throughput.bytes() as u64)
    }

    /// How many differing items make one slice on this link.
    pub fn slice(&self, context: &Context) -> u64 {
        (self.window(context) / BYTES_PER_ITEM).clamp(*SLICE_DIFFERENCE.start(), *SLICE_DIFFERENCE.end())
    }

    /// Whether a task fits beside those that are `open`. A flood comes in full slices from deep in the tree, and must
    /// not keep other slices from being asked about. So no deeper span counts against a slice.
    pub fn room_test(
        &self,
        context: &Context,
        open: &BTreeMap<SpanId, Open>,
    ) -> impl Fn(&Task) -> bool + use<> {
        let ahead: Vec<_> = open.values().map(|open| (open.task.depth(), open.expected_bytes)).collect();
        let windows = if self.is_lopsided { LOOKAHEAD_WINDOWS / 2 } else { LOOKAHEAD_WINDOWS };
        let (lookahead, slice) =
            (MIN_LOOKAHEAD_BYTES.max(windows * self.window(context)), self.slice(context));
        move |task| {
            let own = if task.size.is_large { usize::MAX } else { task.depth() };
            let bytes: u64 = ahead.iter().filter(|(depth, _)| *depth <= own).map(|(_, bytes)| bytes).sum();
            // A few real revocations must not wait behind a slice of junk ones.
            let weight = if task.is_search_step() { task.size.difference.min(slice) } else { slice };
            2 * bytes * weight < lookahead * slice
        }
    }
}
