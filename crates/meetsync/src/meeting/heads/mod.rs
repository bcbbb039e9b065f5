//! Compares and moves each chain's highest roster for each team, its **head**, ahead of a large backlog.
//!
//! The two directions are independent. Each side sends an index of its heads, which divides them into **pages** by address
//! (`offering`). The other asks for the pages that differ from its own heads, and then for the heads that it lacks
//! (`fetching`). Answers may rest on the pages that it has come to cover (`freshness/heads.rs`).
//!
//! Two whole devices never wait for any of this, since the search finds the same rosters in the end. A meeting with a
//! partial device always compares them, and waits for that (`lean`).

mod common;
mod fetching;
mod lean;
mod offering;
mod wire;

use common::Common;
use fetching::Fetching;
use lean::Lean;
use offering::{Offering, unlisted};
pub use wire::{HeadsMessage, LEAN_NUMBER, LeanMessage, NUMBER, Wanted};

use super::message::Message;
use super::parameters::Parameters;
use super::progress::MeetingProgress;
use super::transfer::Outbox;
use super::{Failure, Host, Result, Side};
use crate::freshness::CoveredHeads;
use crate::store::Subtree;
use crate::store::address::Tier;

/// History waits for the first bytes, and then for so many for each head. A thief's long heads get no more.
const FIRST_BYTES: u64 = 32 << 10;
const BYTES_PER_HEAD: u64 = 256;

#[derive(Default)]
pub struct Heads {
    lean: Lean,
    offering: Option<Offering>,
    fetching: Option<Fetching>,
    /// The bytes of facts that had crossed when it began.
    began_at: Option<u64>,
}

impl Heads {
    /// With what the leader says first.
    pub fn new(host: &Host, parameters: &Parameters) -> Result<(Self, Option<Message>)> {
        let (lean, first) = Lean::open(host, parameters)?;
        Ok((Self { lean, offering: None, fetching: None, began_at: None }, first.map(Message::Lean)))
    }

    /// Whether the leader may begin at all. With a partial device, that takes a peer that compares all heads.
    pub fn may_begin(&self) -> bool {
        matches!(self.lean, Lean::Needless | Lean::Comparing(_))
    }

    /// Whether the peer has said nothing of comparing all heads. One that does says so ahead of its questions and answers.
    pub fn is_peer_silent(&self) -> bool {
        matches!(self.lean, Lean::Unheard(_))
    }

    /// Whether the meeting has to wait for heads.
    pub fn are_owed(&self) -> bool {
        !self.lean.is_over()
    }

    /// Whether the peer may have a head that no other part of the meeting would bring, and that has not come.
    pub fn may_lack_any(&self) -> bool {
        let has_all = |fetching: &Fetching| fetching.had().gaps(&Tier::Rest.span()).next().is_none();
        matches!(&self.lean, Lean::Comparing(it) if it.is_unsound || !self.fetching.as_ref().is_some_and(has_all))
    }

    /// For the leader, once heads are due. It may be called again.
    pub fn begin(&mut self, moved_bytes: u64) -> Option<Message> {
        let is_first = self.began_at.is_none();
        self.began_at.get_or_insert(moved_bytes);
        (is_first && !self.lean.is_comparing()).then_some(Message::Heads(HeadsMessage::Begin))
    }

    /// This side's index or estimate, if it is due.
    pub fn offer(&mut self, host: &Host, parameters: &Parameters) -> Result<Vec<Message>> {
        if !self.have_begun() || self.offering.is_some() {
            return Ok(Vec::new());
        }
        match &mut self.lean {
            Lean::Comparing(it) if it.common.is_some() => Ok(Vec::new()),
            Lean::Comparing(it) => {
                Ok(vec![Message::Lean(it.common.insert(Common::new(host, parameters)?).estimate())])
            }
            _ => self.make_index(host, parameters),
        }
    }

    fn make_index(&mut self, host: &Host, parameters: &Parameters) -> Result<Vec<Message>> {
        let (offering, index) = match &mut self.lean {
            Lean::Comparing(it) => {
                let common = it.common.take().ok_or(Failure::OUT_OF_TURN)?;
                it.is_unsound = common.is_unsound;
                Offering::of(host, parameters, common.others(), unlisted(host, &common.all.list)?)?
            }
            _ => Offering::new(host, parameters)?,
        };
        let offering = self.offering.insert(offering);
        // Every meeting with a partial device has this step, so it is worth saving the round trip.
        let list =
            (self.lean.is_comparing() && index.pages.0.len() == 1).then(|| offering.list(0)).transpose()?;
        Ok([HeadsMessage::Index(index)].into_iter().chain(list).map(Message::Heads).collect())
    }

    /// Returns the replies.
    pub fn hear(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        outbox: &mut Outbox,
        message: HeadsMessage,
    ) -> Result<Vec<Message>> {
        if !self.may_begin() {
            return Ok(Vec::new());
        } else if matches!(message, HeadsMessage::Begin)
            && parameters.side == Side::Dialer
            && !self.have_begun()
        {
            // Only the leader goes by the bytes.
            self.began_at = Some(0);
            return self.make_index(host, parameters);
        }
        let index = self.offer(host, parameters)?;
        let offering = self.offering.as_mut().ok_or(Failure::OUT_OF_TURN)?;
        let reply = match (message, &mut self.fetching) {
            (HeadsMessage::Index(mut theirs), None) => {
                theirs.vouches &= !matches!(&self.lean, Lean::Comparing(it) if it.is_unsound);
                self.fetching = Some(Fetching::new(host, offering, theirs, self.lean.is_comparing())?);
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
        Ok(Vec::from_iter(reply.map(Message::Heads)))
    }

    /// Returns the replies.
    pub fn hear_lean(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        message: LeanMessage,
    ) -> Result<Vec<Message>> {
        let Lean::Comparing(it) = &mut self.lean else {
            return Ok(Vec::from_iter(self.lean.hear_first(host, parameters, message)?.map(Message::Lean)));
        };
        let reply = match (message, parameters.side, &mut it.common) {
            (LeanMessage::Estimate(theirs), Side::Dialer, None) if self.offering.is_none() => {
                Some(it.common.insert(Common::new(host, parameters)?).answer_estimate(&theirs)?)
            }
            (LeanMessage::More, Side::Dialer, Some(common)) => Some(common.answer_more()?),
            (LeanMessage::Common { only_yours, fingerprint }, Side::Dialer, Some(common)) => {
                common.hear_common(&only_yours.0, &fingerprint).map(|()| None)?
            }
            (LeanMessage::Cells(cells), Side::Listener, Some(common)) => match common.hear_cells(&cells)? {
                more @ Some(LeanMessage::More) => more,
                found => {
                    let first =
                        found.map(Message::Lean).into_iter().chain([Message::Heads(HeadsMessage::Begin)]);
                    return Ok(first.chain(self.make_index(host, parameters)?).collect());
                }
            },
            (LeanMessage::Done, ..) if !std::mem::replace(&mut it.has_heard_done, true) => None,
            _ => return Err(Failure::OUT_OF_TURN),
        };
        Ok(Vec::from_iter(reply.map(Message::Lean)))
    }

    /// What is due, now that `moved_bytes` of facts have crossed.
    pub fn poll(
        &mut self,
        progress: &MeetingProgress,
        outbox: &Outbox,
        moved_bytes: u64,
        is_searching: bool,
    ) -> Vec<Message> {
        let (Some(offering), Some(fetching)) = (&mut self.offering, &mut self.fetching) else {
            return Vec::new();
        };
        let mut lean = if let Lean::Comparing(it) = &mut self.lean { Some(it) } else { None };
        // A partial peer stops waiting on that word, so no head may be left that could have to be sent again.
        let may_finish = !(lean.is_some() && offering.is_serving && outbox.has_unsettled_heads());
        let mut due = Vec::from_iter(may_finish.then(|| offering.finish_serving(outbox)).flatten());
        // The side that is ahead learns little from the peer's lists, so they wait while its own heads cross.
        if !(offering.is_serving && fetching.is_ahead()) && lean.as_ref().is_none_or(|it| !it.has_said_done) {
            due.extend(std::iter::from_fn(|| fetching.next_ask(progress, moved_bytes)));
        }
        let done = lean
            .take_if(|it| {
                !it.has_said_done && fetching.is_done(moved_bytes, is_searching || offering.is_serving)
            })
            .map(|it| it.has_said_done = true);
        due.into_iter().map(Message::Heads).chain(done.map(|()| Message::Lean(LeanMessage::Done))).collect()
    }

    pub fn have_begun(&self) -> bool {
        self.began_at.is_some()
    }

    /// A peer that compares all heads is sure to send one, so nothing has to find that out.
    pub fn awaits_index(&self) -> bool {
        self.have_begun() && self.fetching.is_none() && !self.lean.is_comparing()
    }

    /// Whether heads or their lists are on their way in either direction. A further message is then sure to follow.
    pub fn are_moving(&self) -> bool {
        let is_serving = self.offering.as_ref().is_some_and(|offering| offering.is_serving);
        // A peer of an earlier release never sends an index, so nothing waits for that.
        let is_index_due = self.lean.is_comparing() && self.have_begun() && self.fetching.is_none();
        is_serving || is_index_due || self.fetching.as_ref().is_some_and(Fetching::is_waiting)
    }

    /// Whether history should leave most of the link to the heads.
    pub fn have_priority(&self, moved_bytes: u64) -> bool {
        self.are_moving() && self.are_within_share(moved_bytes)
    }

    /// Whether others may still have to wait for them. Heads beyond their subtree's share give no such right.
    pub fn are_within_share(&self, moved_bytes: u64) -> bool {
        let heads = self.offering.as_ref().map_or(0, |offering| offering.served_within_share)
            + self.fetching.as_ref().map_or(0, |fetching| fetching.wanted_within_share);
        self.began_at.is_none_or(|at| moved_bytes - at < FIRST_BYTES + BYTES_PER_HEAD * heads)
    }

    /// To be called whenever facts may have been committed.
    pub fn review(&mut self, host: &Host) -> Result<()> {
        self.fetching.as_mut().map_or(Ok(()), |fetching| fetching.review(host))
    }

    /// Where this side has the peer's heads, outside the subtrees that are `full` there.
    pub fn covered(&self, host: &Host, full: &[Subtree]) -> CoveredHeads {
        match (&self.lean, &self.fetching) {
            (Lean::Same(covered), _) => covered.clone().without(host.caps(), full),
            (_, Some(fetching)) => fetching.covered(host.caps(), full),
            _ => CoveredHeads::default(),
        }
    }

    /// Counts the changes to that.
    pub fn changes(&self) -> u64 {
        self.fetching.as_ref().map_or(0, |fetching| fetching.changes)
            + u64::from(matches!(self.lean, Lean::Same(_)))
    }

    pub fn memory_bytes(&self) -> usize {
        let common = if let Lean::Comparing(it) = &self.lean { it.common.as_ref() } else { None };
        common.map_or(0, Common::memory_bytes)
            + self.offering.as_ref().map_or(0, Offering::memory_bytes)
            + self.fetching.as_ref().map_or(0, Fetching::memory_bytes)
    }
}
