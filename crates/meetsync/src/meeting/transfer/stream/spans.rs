//! The spans that a stream has yet to send. Each waits in the outbox's fair queue, and its turn gives one run.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::HashSet;
use itertools::Itertools;

use super::run::{Listed, RunPlan};
use crate::Caps;
use crate::fair_queue::Flow;
use crate::meeting::Result;
use crate::meeting::limits::{BYTES_PER_ITEM, USUAL_PARTS};
use crate::meeting::transfer::attempt::{ItemRef, PeerHoldings};
use crate::store::address::{self, Span, Tier};
use crate::store::{NewestFacts, Position, Subtree, SubtreeSet};

/// A usual fact costs an allowance about this many times its packed size.
const COST_PER_PACKED_BYTE: usize = 4;

pub struct StreamedSpans {
    newest: NewestFacts,
    /// What has been sent in other ways. The outbox forgets that before a long one ends.
    sent_otherwise: HashSet<ItemRef>,
    /// By their serials in the queue.
    waiting: BTreeMap<u64, Waiting>,
    /// The runs that are being packed, in the order in which they will leave.
    pub packing: VecDeque<Packing>,
}

struct Waiting {
    span: Span,
    /// The last fact that was taken of it. Until it has had a turn, it may still have to be divided.
    previous: Option<Position>,
    has_had_turn: bool,
}

/// What a run has been charged for, before its real size is known.
pub struct Packing {
    pub flow: Flow,
    pub bytes: usize,
    pub groups: usize,
    pub subtree: Subtree,
}

pub enum Turn {
    /// The span is too large for one share, and these should be queued in its place.
    Divided(Vec<Span>),
    Run {
        plan: RunPlan,
        subtree: Subtree,
        /// What is left of the span should be queued again, under the same serial.
        goes_on: bool,
    },
}

impl StreamedSpans {
    pub fn new(newest: NewestFacts, sent_otherwise: HashSet<ItemRef>) -> Self {
        Self { newest, sent_otherwise, waiting: BTreeMap::new(), packing: VecDeque::new() }
    }

    /// Beyond `most`, some may be sent twice.
    pub fn note_sent_otherwise(&mut self, items: impl Iterator<Item = ItemRef>, most: usize) {
        self.sent_otherwise.extend(items.take(most.saturating_sub(self.sent_otherwise.len())));
    }

    pub fn add(&mut self, serial: u64, span: Span) {
        self.waiting.insert(serial, Waiting { span, previous: None, has_had_turn: false });
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn give_up_waiting(&mut self) {
        self.waiting.clear();
    }

    /// The run is to have at most so many `groups`, and about so many `bytes`.
    pub fn take_turn(
        &mut self,
        serial: u64,
        (peer, caps): (&PeerHoldings, &Caps),
        (groups, bytes): (usize, usize),
    ) -> Result<Turn> {
        let Waiting { span, previous, has_had_turn } = self.waiting.remove(&serial).expect("it was queued");
        let is_large = !has_had_turn
            && !address::is_own(&span)
            && self.newest.steps_through(&span)? > caps.streamed_slice;
        if is_large && let cuts @ [_, ..] = &self.newest.cuts(&span, USUAL_PARTS)?[..] {
            let bounds = [&span.start].into_iter().chain(cuts).chain([&span.end]);
            let parts = bounds.tuple_windows().map(|(start, end)| start.clone()..end.clone());
            let has_room = self.waiting.len() < caps.streamed_spans;
            return Ok(Turn::Divided(parts.filter(|_| has_room).collect()));
        }
        let mut listed = Vec::from_iter(previous.map(Listed::Held));
        let (mut taken, mut room) = (0, COST_PER_PACKED_BYTE * bytes);
        let most = groups.min(bytes.div_ceil(BYTES_PER_ITEM as usize));
        let are_markers = Tier::of(&span.start).holds_markers();
        let is_sent = |item| peer.was_sent(item) || self.sent_otherwise.contains(&item);
        let rest = self.newest.walk(&span, caps.streamed_slice, |at, cost| {
            let item = if are_markers { ItemRef::Mark(at) } else { ItemRef::Fact(at) };
            if is_sent(item) {
                listed.pop_if(|last| matches!(last, Listed::Held(_)));
                listed.extend((!are_markers).then_some(Listed::Held(at)));
            } else if taken == most || room == 0 {
                return false;
            } else {
                (taken, room) = (taken + 1, room.saturating_sub(cost.into()));
                listed.push(if are_markers { Listed::Mark(at) } else { Listed::Fact(at) });
            }
            true
        })?;
        let (previous, goes_on) =
            (listed.last().filter(|_| !are_markers).map(|last| last.at()), rest.is_some());
        self.waiting.extend(rest.map(|span| (serial, Waiting { span, previous, has_had_turn: true })));
        let plan = RunPlan { listed, groups: taken, unsent: self.newest.positions.clone() };
        Ok(Turn::Run { plan, subtree: address::subtree_around(&span), goes_on })
    }

    /// At most so many subtrees, which hold all that has yet to leave.
    pub fn subtrees(&self, most: usize) -> Vec<Subtree> {
        let waiting = self.waiting.values().map(|waiting| address::subtree_around(&waiting.span));
        let mut all = SubtreeSet::default();
        for subtree in waiting.chain(self.packing.iter().map(|run| run.subtree.clone())).sorted() {
            all.insert(&subtree, most);
        }
        all.to_vec()
    }

    pub fn memory_bytes(&self) -> usize {
        const BYTES_PER_SPAN: usize = 320;
        let packing: usize = self.packing.iter().map(|run| 2 * run.bytes).sum();
        self.sent_otherwise.allocation_size() + self.waiting.len() * BYTES_PER_SPAN + packing
    }
}
