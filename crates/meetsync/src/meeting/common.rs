//! The data of a meeting that outlives each of its [states](super::states).

use std::collections::VecDeque;
use std::sync::Arc;

use super::conclusions::Conclusions;
use super::limits::MEETING_BYTES;
use super::message::{FactFile, Message};
use super::opening::announcements::Announcements;
use super::opening::channel::Channel;
use super::opening::eager::Announced;
use super::opening::own_standing::OwnStanding;
use super::timeouts::Timeouts;
use super::transfer::own_revocations::UncomparedDigests;
use super::{MeetingFindings, Pipeline, Report, Side};
use crate::store::Generation;

pub struct Common {
    pub channel: Channel,
    pub side: Side,
    /// No meeting outlasts a repair: positions mean nothing across one, and it may have lost the peer's revocation.
    pub generation: Generation,
    pub timeouts: Timeouts,
    pub pipeline: Arc<Pipeline>,
    /// Received messages. They are handled only when the link can take an answer, so that urgent answers
    /// leave before slow work starts.
    pub waiting: VecDeque<Message>,
    pub outgoing: VecDeque<Message>,
    /// How many more bytes the peer may send. `None` once it has been admitted.
    pub strangers_bytes: Option<usize>,
    /// The size of the useful revocations that a refused peer has handed over in the present call.
    pub handed_bytes: u64,
    pub announcements: Announcements,
    pub own: OwnStanding,
    /// The chains that the peer has shown, in case the one that admitted it is cut off.
    pub peers_chains: Option<FactFile>,
    pub report: Report,
    /// New facts that came outside the exchange: in an announcement, with a refusal, or as final revocations.
    pub taken_outside: u64,
    pub conclusions: Conclusions,
    pub findings: MeetingFindings,
    pub uncompared_digests: Option<UncomparedDigests>,
}

impl Common {
    /// Lets a peer that has not been admitted send so many more bytes.
    pub fn allow_stranger(&mut self, bytes: usize) {
        self.strangers_bytes = self.strangers_bytes.map(|left| left + bytes);
    }

    pub fn memory_bytes(&self) -> usize {
        let messages: usize = self.waiting.iter().chain(&self.outgoing).map(Message::memory_bytes).sum();
        let shown = self.peers_chains.as_ref().map_or(0, |shown| shown.len());
        MEETING_BYTES
            + self.channel.memory_bytes()
            + self.pipeline.memory_bytes()
            + shown
            + self.announcements.announced.as_ref().map_or(0, Announced::memory_bytes)
            + messages
    }

    pub fn give_up_memory(&mut self) {
        (self.peers_chains, self.announcements.announced) = (None, None);
        self.pipeline.keep_revocations_in(std::mem::take(&mut self.waiting));
        self.pipeline.give_up_memory();
        self.channel.close();
    }
}
