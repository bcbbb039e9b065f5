//! Gives the spans of a stream their turns in the queue, and sends the runs that come of those.

use std::sync::Arc;

use super::{MAX_GROUPS_PER_MESSAGE, Origin, Outbox, Queued};
use crate::fair_queue::{Flow, Rank};
use crate::meeting::limits::BYTES_PER_ITEM;
use crate::meeting::message::{Message, Step};
use crate::meeting::transfer::Pipeline;
use crate::meeting::transfer::attempt::{Detail, ItemRef, SendAttempt};
use crate::meeting::transfer::stream::{Packing, STREAMED_TIERS, StreamedSpans, Turn};
use crate::meeting::{Host, Result};
use crate::store::address::{self, Span, Tier};
use crate::store::{NewestFacts, Subtree};

/// What a turn counts against its subtree's share at least, for the time that it takes.
const LEAST_TURN_BYTES: u64 = 1 << 10;

impl Outbox {
    pub fn begin_stream(&mut self, newest: NewestFacts, pipeline: Arc<Pipeline>) {
        let sent = self.peer.all_sent().collect();
        self.stream = Some((StreamedSpans::new(newest, sent), pipeline));
        STREAMED_TIERS.into_iter().for_each(|tier| self.queue_span(tier.span()));
    }

    /// The runs that have had their turns still leave.
    pub fn end_stream(&mut self) {
        if let Some((spans, _)) = self.stream.as_mut().filter(|(spans, _)| spans.waiting() > 0) {
            spans.give_up_waiting();
            while self.queue.pop(|queued| queued.origin == Origin::Stream).is_some() {}
        }
    }

    pub fn is_streaming(&self) -> bool {
        self.streamed().is_some()
    }

    /// At most so many subtrees, which hold all that the stream has yet to send.
    pub fn streamed_subtrees(&self, most: usize) -> Vec<Subtree> {
        self.streamed().map(|spans| spans.subtrees(most)).unwrap_or_default()
    }

    pub(super) fn streamed(&self) -> Option<&StreamedSpans> {
        let spans = self.stream.as_ref().map(|(spans, _)| spans);
        spans.filter(|spans| spans.waiting() > 0 || !spans.packing.is_empty())
    }

    pub(super) fn groups_in_runs(&self) -> usize {
        self.streamed().iter().flat_map(|spans| &spans.packing).map(|run| run.groups).sum()
    }

    pub(super) fn note_sent_beside_stream(&mut self, host: &Host, attempts: &[SendAttempt]) {
        if let Some((spans, _)) = &mut self.stream {
            let items = attempts.iter().flat_map(SendAttempt::items).copied();
            spans.note_sent_otherwise(items, 4 * host.caps().remembered_items);
        }
    }

    fn queue_span(&mut self, span: Span) {
        let (serial, tier, subtree) =
            (self.next_serial(), Tier::of(&span.start), address::subtree_around(&span));
        self.stream.as_mut().expect("a stream runs").0.add(serial, span);
        let queued = Queued {
            tier,
            waits_its_turn: true,
            seniority: 0,
            serial,
            main_item: ItemRef::Fact(0),
            step: Step::Rest,
            origin: Origin::Stream,
            is_long: false,
            rank: Rank::History,
        };
        self.queue.push(Step::Rest, &subtree, queued);
    }

    /// A run counts against the window and its subtree's share from now on, so nothing waits behind more than it would
    /// without workers.
    pub(super) fn take_streams_turn(&mut self, host: &Host, flow: Flow, queued: Queued) -> Result<()> {
        let (spans, pipeline) = self.stream.as_mut().expect("its spans are queued only while it runs");
        let most = (MAX_GROUPS_PER_MESSAGE, self.window.message_bytes());
        match spans.take_turn(queued.serial, (&self.peer, host.caps()), most)? {
            Turn::Divided(parts) => {
                parts.into_iter().for_each(|span| self.queue_span(span));
                self.queue.charge(&flow, LEAST_TURN_BYTES);
            }
            Turn::Run { plan, subtree, goes_on } => {
                if goes_on {
                    self.queue.push(Step::Rest, &subtree, queued);
                }
                let (groups, bytes) = (plan.groups, plan.groups * BYTES_PER_ITEM as usize);
                self.queue.charge(&flow, LEAST_TURN_BYTES.max(bytes as u64));
                self.queue.yield_to_better_ranks(&flow, bytes as u64);
                if groups > 0 {
                    self.window.sent(bytes);
                    spans.packing.push_back(Packing { flow, bytes, groups, subtree });
                    pipeline.queue_run(host, plan);
                }
            }
        }
        Ok(())
    }

    /// Returns whether a run has come back from being packed.
    pub(super) fn send_run(&mut self, host: &Host, outgoing: &mut Vec<Message>) -> Result<bool> {
        if !self.is_streaming() {
            // It holds tables that may have been merged since.
            self.stream = None;
        }
        let Some((spans, pipeline)) = &mut self.stream else { return Ok(false) };
        let Some(run) = pipeline.take_run(host)? else { return Ok(false) };
        let Packing { flow, bytes, .. } = spans.packing.pop_front().expect("each run was planned");
        self.window.unsent(bytes);
        self.queue.charge(&flow, run.bytes.len().saturating_sub(bytes) as u64);
        if !run.groups.is_empty() && run.is_live(host)? {
            let attempt = |members: Vec<ItemRef>| {
                let main_item = members[members.len() - 1];
                let mut attempt =
                    SendAttempt::new(self.next_serial(), main_item, Detail::Guess { with_target: false });
                self.peer.note_sent(&mut attempt, members);
                attempt
            };
            let attempts = run.groups.into_iter().map(attempt).collect();
            self.note_sent(host, attempts, run.bytes.len());
            outgoing.push(Message::Facts(run.bytes.into()));
        }
        Ok(true)
    }
}
