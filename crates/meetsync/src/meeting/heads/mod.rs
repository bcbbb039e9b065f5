//! Compares and moves each chain's highest roster for each team, its **head**, ahead of a large backlog.
//!
//! The two directions are independent. Each side sends an index of its heads, which divides them into **pages** by address
//! (`offering`). The other asks for the pages that differ from its own heads, and then for the heads that it lacks
//! (`fetching`). Answers may rest on the pages that it has come to cover (`freshness/heads.rs`).
//!
//! A meeting never waits for any of this, since the search finds the same rosters in the end.

mod fetching;
mod offering;
mod wire;

use fetching::Fetching;
use offering::Offering;
pub use wire::{HeadsMessage, NUMBER, Wanted};

use super::message::Message;
use super::parameters::Parameters;
use super::progress::MeetingProgress;
use super::transfer::Outbox;
use super::{Failure, Host, Result, Side};
use crate::freshness::CoveredHeads;
use crate::store::{Keep, Subtree};

/// History waits for the first bytes, and then for so many for each head. A thief's long heads get no more.
const FIRST_BYTES: u64 = 32 << 10;
const BYTES_PER_HEAD: u64 = 256;

#[derive(Default)]
pub struct Heads {
    offering: Option<Offering>,
    fetching: Option<Fetching>,
    /// The bytes of facts that had crossed when it began.
    began_at: Option<u64>,
}

impl Heads {
    /// For the leader, once heads are due. It may be called again.
    pub fn begin(&mut self, moved_bytes: u64) -> Option<Message> {
        let is_first = self.began_at.is_none();
        self.began_at.get_or_insert(moved_bytes);
        is_first.then_some(Message::Heads(HeadsMessage::Begin))
    }

    /// This side's index, if it is due. It has only the teams that both sides keep.
    pub fn offer(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        peers_keep: Option<&Keep>,
    ) -> Result<Option<Message>> {
        if !self.have_begun() || self.offering.is_some() {
            return Ok(None);
        }
        let (offering, index) = Offering::new(host, parameters, peers_keep)?;
        self.offering = Some(offering);
        Ok(Some(Message::Heads(HeadsMessage::Index(index))))
    }

    /// Returns the reply.
    pub fn hear(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        peers_keep: Option<&Keep>,
        outbox: &mut Outbox,
        message: HeadsMessage,
    ) -> Result<Option<Message>> {
        if matches!(message, HeadsMessage::Begin) && parameters.side == Side::Dialer && !self.have_begun() {
            // Only the leader goes by the bytes.
            self.began_at = Some(0);
            return self.offer(host, parameters, peers_keep);
        }
        let index = self.offer(host, parameters, peers_keep)?;
        let offering = self.offering.as_mut().ok_or(Failure::OUT_OF_TURN)?;
        let reply = match (message, &mut self.fetching) {
            (HeadsMessage::Index(theirs), None) => {
                self.fetching = Some(Fetching::new(host, offering, theirs)?);
                return Ok(index);
            }
            (HeadsMessage::Begin | HeadsMessage::Index(_), _) | (_, None) => {
                return Err(Failure::OUT_OF_TURN);
            }
            (HeadsMessage::Ask(page), _) => Some(offering.list(page)?),
            (HeadsMessage::Listed(page, entries), Some(fetching)) => fetching.hear(host, page, entries.0)?,
            (HeadsMessage::Want(page, wanted), _) => {
                let view = host.view()?;
                outbox.push_heads(&view, offering.serve(&view, page, &wanted.0)?)?;
                None
            }
            (HeadsMessage::Sent(wants), Some(fetching)) => fetching.hear_sent(wants.into()).map(|()| None)?,
        };
        Ok(reply.map(Message::Heads))
    }

    /// What is due, now that `moved_bytes` of facts have crossed.
    pub fn poll(&mut self, progress: &MeetingProgress, outbox: &Outbox, moved_bytes: u64) -> Vec<Message> {
        let (Some(offering), Some(fetching)) = (&mut self.offering, &mut self.fetching) else {
            return Vec::new();
        };
        let mut due = Vec::from_iter(offering.finish_serving(outbox));
        // The side that is ahead learns little from the peer's lists, so they wait while its own heads cross.
        if !(offering.is_serving && fetching.is_ahead()) {
            due.extend(std::iter::from_fn(|| fetching.next_ask(progress, moved_bytes)));
        }
        due.into_iter().map(Message::Heads).collect()
    }

    pub fn have_begun(&self) -> bool {
        self.began_at.is_some()
    }

    pub fn awaits_index(&self) -> bool {
        self.have_begun() && self.fetching.is_none()
    }

    /// Whether heads or their lists are on their way in either direction. A further message is then sure to follow.
    pub fn are_moving(&self) -> bool {
        let is_serving = self.offering.as_ref().is_some_and(|offering| offering.is_serving);
        // A peer of an earlier release never sends an index, so nothing waits for that.
        is_serving || self.fetching.as_ref().is_some_and(Fetching::is_waiting)
    }

    /// Whether history should leave most of the link to the heads. Those beyond their subtree's share give no such right.
    pub fn have_priority(&self, moved_bytes: u64) -> bool {
        let heads = self.offering.as_ref().map_or(0, |offering| offering.served_within_share)
            + self.fetching.as_ref().map_or(0, |fetching| fetching.wanted_within_share);
        self.are_moving()
            && self.began_at.is_none_or(|at| moved_bytes - at < FIRST_BYTES + BYTES_PER_HEAD * heads)
    }

    /// To be called whenever facts may have been committed.
    pub fn review(&mut self, host: &Host) -> Result<()> {
        self.fetching.as_mut().map_or(Ok(()), |fetching| fetching.review(host))
    }

    /// Where this side has the peer's heads, outside the subtrees that are `full` there.
    pub fn covered(&self, host: &Host, full: &[Subtree]) -> CoveredHeads {
        self.fetching.as_ref().map(|fetching| fetching.covered(host.caps(), full)).unwrap_or_default()
    }

    /// Counts the changes to that.
    pub fn changes(&self) -> u64 {
        self.fetching.as_ref().map_or(0, |fetching| fetching.changes)
    }

    pub fn memory_bytes(&self) -> usize {
        self.offering.as_ref().map_or(0, Offering::memory_bytes)
            + self.fetching.as_ref().map_or(0, Fetching::memory_bytes)
    }
}
