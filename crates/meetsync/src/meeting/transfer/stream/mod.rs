//! The **stream**: on a fast link, a side that is far ahead sends its newest history unasked, in order of address.
//! `journal/decisions/stream.md` has the reasons.
//!
//! It is a guess, made of ordinary `Facts`. The search waits where the stream still runs, and then mends what that has
//! missed. So no agreement rests on it. This file has what the two sides say about it, `spans` decides what goes next,
//! and `run` packs that.

mod run;
mod spans;

use serde::{Deserialize, Serialize};

pub(super) use run::{PackedRun, RunPlan};
pub(super) use spans::{Packing, StreamedSpans, Turn};

use super::{Inbox, Outbox};
use crate::meeting::codec::List;
use crate::meeting::message::Message;
use crate::meeting::parameters::Parameters;
use crate::meeting::{Failure, Host, Result, Side};
use crate::store::address::{Spans, Tier};
use crate::store::{Position, Subtree, View};

pub const NUMBER: u8 = 80;
/// The members are agreed before a stream begins.
pub(super) const STREAMED_TIERS: [Tier; 2] = [Tier::RevokedSubkeys, Tier::Rest];
/// The most subtrees in one `Within`.
pub const MAX_WITHIN: usize = 32;
/// The guess counts as wrong once more than one group in this many was held already.
const WASTED_ONE_IN: u64 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StreamMessage {
    /// The sender is far behind, and had so many items in the last tier when the exchange began. It is said once.
    Invite(u64),
    /// Too much of the stream is held already.
    Stop,
    /// From a follower that was invited: the leader should not ask about the last two tiers of these subtrees yet. It replaces
    /// the last such list, and is empty once the stream has ended.
    Within(List<Subtree>),
}

pub struct Stream {
    /// The items of each tier when the exchange began, and where the log ended.
    counts: [u64; Tier::ALL.len()],
    end: Position,
    incoming: Incoming,
    outgoing: Outgoing,
    /// Where the search waits. Only the leader knows that of both directions.
    awaited: Spans,
    within_peers: Vec<Subtree>,
    within_own: Vec<Subtree>,
}

enum Incoming {
    Uninvited,
    /// With the groups that had been received by then, and those of them that were held already.
    Invited(u64, u64),
    Stopped,
}

enum Outgoing {
    Uninvited,
    /// The peer lacks about so many facts.
    Invited(u64),
    /// So many facts had been sent when it last told the search where it runs, and when it last looked at that.
    Running {
        told_at: u64,
        looked_at: u64,
    },
    Over,
}

/// How the rest of the exchange stands.
pub struct StreamContext<'a> {
    pub host: &'a Host<'a>,
    pub parameters: &'a Parameters,
    pub inbox: &'a Inbox,
    pub peer_items: u64,
    /// Both sides keep everything and have room, and the last tier is not agreed yet.
    pub is_of_use: bool,
    /// The members are agreed, and no heads need the link.
    pub is_history_next: bool,
}

impl Stream {
    pub fn new(view: &View) -> Self {
        Self {
            counts: view.rough_counts(),
            end: view.end(),
            incoming: Incoming::Uninvited,
            outgoing: Outgoing::Uninvited,
            awaited: Spans::default(),
            within_peers: Vec::new(),
            within_own: Vec::new(),
        }
    }

    /// The spans about which the leader does not ask yet.
    pub fn awaited(&self) -> &Spans {
        &self.awaited
    }

    pub fn hear(&mut self, side: Side, outbox: &mut Outbox, message: StreamMessage) -> Result<()> {
        match (message, &self.outgoing) {
            (StreamMessage::Invite(theirs), Outgoing::Uninvited) => {
                self.outgoing = Outgoing::Invited(self.counts[Tier::Rest as usize].saturating_sub(theirs))
            }
            (StreamMessage::Stop, Outgoing::Running { .. }) => outbox.end_stream(),
            (StreamMessage::Stop, Outgoing::Invited(_) | Outgoing::Over) => self.outgoing = Outgoing::Over,
            (StreamMessage::Within(List(subtrees)), _)
                if side == Side::Listener && !matches!(self.incoming, Incoming::Uninvited) =>
            {
                self.within_peers = subtrees;
                self.update_awaited();
            }
            _ => return Err(Failure::OUT_OF_TURN),
        }
        Ok(())
    }

    /// Begins and ends the streams. What it returns must go behind the facts that the outbox has given so far.
    pub fn poll(&mut self, context: &StreamContext, outbox: &mut Outbox) -> Result<Vec<Message>> {
        let said = self.poll_incoming(context).into_iter().chain(self.poll_outgoing(context, outbox)?);
        Ok(said.map(Message::Stream).collect())
    }

    fn poll_incoming(&mut self, context: &StreamContext) -> Option<StreamMessage> {
        let StreamContext { host, inbox, peer_items, .. } = context;
        let caps = host.caps();
        match self.incoming {
            Incoming::Uninvited if context.is_of_use && context.is_history_next => {
                let is_behind = peer_items.saturating_sub(self.counts.iter().sum()) >= caps.streamed_from;
                is_behind.then(|| {
                    self.incoming = Incoming::Invited(inbox.groups, inbox.held_groups);
                    StreamMessage::Invite(self.counts[Tier::Rest as usize])
                })
            }
            Incoming::Invited(groups, held) => {
                let (groups, held) = (inbox.groups - groups, inbox.held_groups - held);
                (held > caps.streamed_from / 32 + groups / WASTED_ONE_IN).then(|| {
                    self.incoming = Incoming::Stopped;
                    StreamMessage::Stop
                })
            }
            _ => None,
        }
    }

    fn poll_outgoing(
        &mut self,
        context: &StreamContext,
        outbox: &mut Outbox,
    ) -> Result<Option<StreamMessage>> {
        let caps = context.host.caps();
        let is_fast = outbox.window_bytes() >= caps.streaming_window as u64;
        let may_begin = is_fast && context.is_of_use && context.is_history_next;
        let sent = outbox.facts_sent();
        match &mut self.outgoing {
            &mut Outgoing::Invited(lacking @ 1..) if may_begin => {
                let newest = context.host.view()?.newest_facts(lacking, self.end)?;
                outbox.begin_stream(newest, context.inbox.pipeline());
            }
            Outgoing::Running { told_at, looked_at } => {
                if !context.is_of_use {
                    outbox.end_stream();
                }
                if outbox.is_streaming() {
                    if sent < *looked_at + caps.streamed_from / 2 {
                        return Ok(None);
                    }
                    *looked_at = sent;
                    // Each list costs the search some questions. A flood soon stands alone in one, and even many
                    // floods only double what the others wait.
                    let (within, before) = (outbox.streamed_subtrees(MAX_WITHIN), &self.within_own);
                    let has_narrowed = 2 * within.len() <= before.len() || before.len() == 1;
                    if within == *before || !(has_narrowed || sent >= 2 * *told_at) {
                        return Ok(None);
                    }
                }
            }
            _ => return Ok(None),
        }
        self.outgoing = if outbox.is_streaming() {
            Outgoing::Running { told_at: sent, looked_at: sent }
        } else {
            Outgoing::Over
        };
        self.within_own = outbox.streamed_subtrees(MAX_WITHIN);
        self.update_awaited();
        let is_follower = context.parameters.side == Side::Dialer;
        Ok(is_follower.then(|| StreamMessage::Within(List(self.within_own.clone()))))
    }

    fn update_awaited(&mut self) {
        let subtrees = self.within_own.iter().chain(&self.within_peers);
        self.awaited =
            subtrees.flat_map(|subtree| STREAMED_TIERS.map(|tier| tier.subtree(subtree))).collect();
    }
}
