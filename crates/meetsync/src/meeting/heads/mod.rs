//! Compares and moves each chain's highest roster for each team, its **head**, ahead of a large backlog.
//!
//! The two directions are independent. Each side sends an index of its heads, which divides them into **pages** by address
//! (`offering`). The other asks for the pages that differ from its own heads, and then for the heads that it lacks
//! (`fetching`). Answers may rest on the pages that it has come to cover (`freshness/heads.rs`).
//!
//! Two whole devices never wait for any of this, since the search finds the same rosters in the end. A meeting with a
//! partial device always compares them, and waits for that (`lean`). Unless very much differs, a sketch first finds the heads
//! that both sides have (`common`). What such a meeting leaves is its `remainder`.

mod behind;
mod common;
mod fetching;
mod lean;
mod offering;
mod order;
mod paging;
mod remainder;
mod wire;

use std::ops::Range;
use std::sync::Arc;

use common::Common;
use fetching::Fetching;
use lean::Lean;
use offering::{Offering, own_unlisted};
pub use remainder::Remainder;
use wire::UNASKED_PAGES;
pub use wire::{CUT_NUMBER, HeadsMessage, LEAN_NUMBER, LeanMessage, NUMBER, Wanted};

use super::codec::List;
use super::message::Message;
use super::parameters::Parameters;
use super::progress::MeetingProgress;
use super::transfer::{Outbox, Pipeline};
use super::{Failure, Host, Result, Side};
use crate::freshness::CoveredHeads;
use crate::store::{Subtree, SubtreeSet};

/// History waits for the first bytes, and then for this many for each head. A thief's long heads get no more.
const FIRST_BYTES: u64 = 32 << 10;
const BYTES_PER_HEAD: u64 = 256;

#[derive(Default)]
pub struct Heads {
    /// Either side is partial.
    is_lean: bool,
    lean: Lean,
    /// Whether the follower cannot answer about all teams, and has said so.
    is_wished: bool,
    /// The same of this side, once that has mattered.
    is_wished_here: Option<bool>,
    pipeline: Arc<Pipeline>,
    /// The pages whose lists have yet to follow this side's index.
    unsent_lists: Range<u8>,
    offering: Option<Offering>,
    fetching: Option<Fetching>,
    /// Where the peer has said that its list is cut, ahead of its index.
    said_cut: Option<Vec<Subtree>>,
    /// Where that is so beyond what this partial device leaves out itself, until the device has been told.
    cut_at_peer: Option<SubtreeSet>,
    /// The bytes of facts that had crossed when it began.
    began_at: Option<u64>,
    /// Whether it has noted where it is behind, after the last head had come.
    has_noted_end: bool,
    /// The disk did not take such a note, so the meeting does not count as finished.
    pub is_note_unsaved: bool,
}

impl Heads {
    /// With what the leader says first.
    pub fn new(
        host: &Host,
        parameters: &Parameters,
        pipeline: Arc<Pipeline>,
    ) -> Result<(Self, Option<Message>)> {
        let is_lean = host.ledger.store().keep().is_some() || parameters.is_peer_partial;
        let (lean, first) = if is_lean { Lean::open(host, parameters)? } else { Default::default() };
        Ok((Self { is_lean, lean, pipeline, ..Self::default() }, first.map(Message::Lean)))
    }

    /// To be called whenever so much differs that the meeting may be cut. A follower may have something to say then.
    pub fn consider(&mut self, host: &Host, parameters: &Parameters) -> Result<Option<Message>> {
        if self.is_lean || self.is_wished_here.is_some() {
            return Ok(None);
        }
        let is_wished = !host.answers_for_all_teams()? && host.agreements.lock().count_try_for_heads();
        self.is_wished_here = Some(is_wished);
        Ok((is_wished && parameters.side == Side::Dialer).then_some(Message::Lean(LeanMessage::Wish)))
    }

    /// Whether both sides are whole, and one of them cannot answer about all teams.
    pub fn are_wished(&self) -> bool {
        self.is_wished || self.is_wished_here == Some(true)
    }

    /// Whether two whole devices have begun to compare them by a sketch.
    pub fn are_sketched_by_wish(&self) -> bool {
        !self.is_lean && !matches!(self.lean, Lean::Needless)
    }

    /// Whether the leader may begin at all. With a partial device, that takes a peer that compares all heads.
    pub fn may_begin(&self) -> bool {
        matches!(self.lean, Lean::Needless | Lean::Comparing(_))
    }

    /// Whether either side is partial, and the peer has said nothing of comparing all heads. One that does
    /// says so ahead of its questions and answers.
    pub fn is_peer_silent(&self) -> bool {
        self.is_lean && matches!(self.lean, Lean::Unheard(_))
    }

    /// Whether the meeting has to wait for heads.
    pub fn are_owed(&self) -> bool {
        self.is_lean && !self.lean.is_over()
    }

    /// Whether this side has all the heads that a meeting with a partial device will bring.
    pub fn have_come(&self) -> bool {
        matches!(&self.lean, Lean::Same(_)) || matches!(&self.lean, Lean::Comparing(it) if it.has_said_done)
    }

    /// What is left so far. Between whole devices nothing is, since the search accounts for the rosters. A peer that
    /// compares no heads has a rule of its own (`freshness/uncompared.rs`).
    pub fn remainder(&self) -> Remainder {
        match (&self.lean, &self.fetching) {
            _ if !self.is_lean => Remainder::default(),
            _ if self.is_note_unsaved => Remainder::everything(),
            (Lean::Needless | Lean::Unheard(_), _) => Remainder::default(),
            (Lean::Same(same), _) => same.remainder.clone(),
            (Lean::Comparing(it), Some(fetching)) if !it.is_unsound => fetching.remainder(),
            (Lean::Comparing(_), _) => Remainder::everything(),
        }
    }

    /// For the leader, once heads are due. It may be called again.
    pub fn begin(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        moved_bytes: u64,
        is_too_much_for_sketch: bool,
    ) -> Result<Option<Message>> {
        if self.have_begun() {
            return Ok(None);
        }
        self.began_at = Some(moved_bytes);
        if self.is_lean {
            return Ok(None);
        } else if is_too_much_for_sketch {
            return Ok(Some(Message::Heads(HeadsMessage::Begin)));
        }
        let first;
        (self.lean, first) = Lean::open(host, parameters)?;
        Ok(first.map(Message::Lean))
    }

    /// This side's next step that takes time or many bytes, if one is due. Call it when nothing else waits to be sent.
    pub fn offer(&mut self, host: &Host, parameters: &Parameters) -> Result<Vec<Message>> {
        if let Some(offering) = &mut self.offering {
            let list = self.unsent_lists.next().map(|page| offering.list(page)).transpose()?;
            return Ok(Vec::from_iter(list.map(Message::Heads)));
        }
        // Two whole devices list their heads at the same time, from `Open` on.
        let is_due = self.have_begun() || self.are_sketched_by_wish();
        match self.lean {
            Lean::Needless if is_due => self.make_index(host, parameters),
            Lean::Unheard(_) if is_due => self.has_listed(host).map(|_| Vec::new()),
            Lean::Comparing(_) => {
                Ok(Vec::from_iter(self.sketch(host, parameters, is_due)?.map(Message::Lean)))
            }
            _ => Ok(Vec::new()),
        }
    }

    /// The leader's estimate, or the follower's answer to it, once that side has listed its heads.
    fn sketch(&mut self, host: &Host, parameters: &Parameters, is_due: bool) -> Result<Option<LeanMessage>> {
        let may_list = matches!(&self.lean, Lean::Comparing(it) if it.common.is_none() && (is_due || it.estimate.is_some()));
        let has_listed = may_list && self.has_listed(host)?;
        let (Lean::Comparing(it), true) = (&mut self.lean, has_listed) else { return Ok(None) };
        Ok(match (parameters.side, it.estimate.take()) {
            (Side::Listener, _) => Some(it.common.insert(Common::new(host, parameters)?).estimate()),
            (_, Some(theirs)) => {
                Some(it.common.insert(Common::new(host, parameters)?).answer_estimate(host.caps(), &theirs)?)
            }
            (_, None) => None,
        })
    }

    /// A first list takes a fifth of a second. A worker makes it, so that the meeting passes revocations on meanwhile.
    fn has_listed(&self, host: &Host) -> Result<bool> {
        Ok(host.ledger.trust()?.has_earlier_heads() || self.pipeline.list_heads(host))
    }

    fn make_index(&mut self, host: &Host, parameters: &Parameters) -> Result<Vec<Message>> {
        let mut cut = None;
        let (offering, index) = match &mut self.lean {
            Lean::Comparing(it) => {
                let common = it.common.take().ok_or(Failure::OUT_OF_TURN)?;
                self.is_note_unsaved = !behind::note(host, Some(&common.all.list))?;
                it.is_unsound = common.is_unsound;
                it.unasked_pages = if common.is_found() { UNASKED_PAGES } else { 1 };
                let (mut heads, unlisted) = (common.others(), own_unlisted(host, Some(&common.all.list))?);
                heads.retain(|it| self.is_lean || !unlisted.holds(&it.head.chain));
                cut = parameters.is_peer_partial.then(|| common.all.list.unlisted.to_vec());
                Offering::of(host, parameters, heads, unlisted)?
            }
            _ => Offering::new(host, parameters)?,
        };
        if offering.pages() <= self.lean.unasked_pages() {
            self.unsent_lists = 0..offering.pages() as u8;
        }
        let offering = self.offering.insert(offering);
        // The others go one by one, so that a revocation waits for one at most.
        let list = self.unsent_lists.next().map(|page| offering.list(page)).transpose()?;
        // Otherwise one device's refusals would spread to each partial device that it meets.
        let cut = cut.filter(|cut| *cut != index.unlisted.0).map(|cut| Message::Cut(List(cut)));
        let heads = [HeadsMessage::Index(index)].into_iter().chain(list).map(Message::Heads);
        Ok(cut.into_iter().chain(heads).collect())
    }

    pub fn hear_cut(&mut self, subtrees: Vec<Subtree>) -> Result<()> {
        let is_in_turn = self.fetching.is_none() && self.said_cut.replace(subtrees).is_none();
        if is_in_turn { Ok(()) } else { Err(Failure::OUT_OF_TURN) }
    }

    /// Where the peer may hold heads that it has not offered. `freshness/uncompared.rs` has what follows from that.
    pub fn take_cut_at_peer(&mut self) -> Option<SubtreeSet> {
        self.cut_at_peer.take()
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
        let index = if self.offering.is_none() { self.offer(host, parameters)? } else { Vec::new() };
        let offering = self.offering.as_mut().ok_or(Failure::OUT_OF_TURN)?;
        let reply = match (message, &mut self.fetching) {
            (HeadsMessage::Index(mut theirs), None) => {
                theirs.vouches &= !matches!(&self.lean, Lean::Comparing(it) if it.is_unsound);
                let cut = self.said_cut.take().unwrap_or_else(|| theirs.unlisted.0.clone());
                self.fetching =
                    Some(Fetching::new(host, offering, theirs, self.is_lean, self.lean.unasked_pages())?);
                self.cut_at_peer = behind::cut_beyond(host, &cut, &offering.unlisted);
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
            (HeadsMessage::Sent(wants), Some(fetching)) => {
                fetching.hear_sent(wants.into())?;
                if self.is_lean {
                    fetching.locate_unstored(host)?;
                }
                None
            }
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
        let may_open = matches!(self.lean, Lean::Needless) && !self.have_begun();
        match (&message, parameters.side) {
            (LeanMessage::Wish, Side::Listener) if !self.is_lean && !self.is_wished => {
                self.is_wished = true;
                return Ok(Vec::new());
            }
            (LeanMessage::Open(_), Side::Dialer) if may_open => self.lean = Lean::Unheard(None),
            _ => {}
        }
        let Lean::Comparing(it) = &mut self.lean else {
            let reply = self.lean.hear_first(host, parameters, message)?;
            if let Lean::Same(same) = &self.lean {
                self.is_note_unsaved = !behind::note(host, Some(&same.all.list))?;
            }
            return Ok(Vec::from_iter(reply.map(Message::Lean)));
        };
        let reply = match (message, parameters.side, &mut it.common) {
            (LeanMessage::Estimate(theirs), Side::Dialer, None)
                if self.offering.is_none() && it.estimate.is_none() =>
            {
                it.estimate = Some(theirs);
                self.sketch(host, parameters, true)?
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
        let mut lean =
            if let (Lean::Comparing(it), true) = (&mut self.lean, self.is_lean) { Some(it) } else { None };
        // A partial peer stops waiting on that message, so no head may be left that could have to be sent again.
        let may_finish = !(lean.is_some() && offering.is_serving && outbox.has_unsettled_heads());
        let mut due = Vec::from_iter(may_finish.then(|| offering.finish_serving(outbox)).flatten());
        let may_cross = is_searching || offering.is_serving;
        // The side that is ahead learns little from the peer's lists, so they wait while its own heads cross.
        if !(offering.is_serving && fetching.is_ahead()) && lean.as_ref().is_none_or(|it| !it.has_said_done) {
            due.extend(std::iter::from_fn(|| fetching.next_ask(progress, moved_bytes, may_cross)));
        }
        let done = lean
            .take_if(|it| !it.has_said_done && fetching.is_done(moved_bytes, may_cross))
            .map(|it| it.has_said_done = true);
        due.into_iter().map(Message::Heads).chain(done.map(|()| Message::Lean(LeanMessage::Done))).collect()
    }

    /// To be called after [`Self::poll`]. The heads that have come may have filled a subtree, or be too many to list.
    pub fn note_end(&mut self, host: &Host) -> Result<()> {
        let (Lean::Comparing(it), Some(offering), Some(fetching)) =
            (&self.lean, &self.offering, &self.fetching)
        else {
            return Ok(());
        };
        if !it.has_said_done
            || host.ledger.store().keep().is_none()
            || std::mem::replace(&mut self.has_noted_end, true)
        {
            return Ok(());
        }
        // A walk takes time, and no head has passed this device by unless the peer has left it out.
        let is_due = fetching.is_any_unlisted_beyond(&offering.unlisted);
        let all = is_due.then(|| host.ledger.trust()?.all_heads(&host.pause())).transpose()?;
        let list = all.as_ref().map(|all| &all.list);
        self.is_note_unsaved = !behind::note(host, list)?;
        if is_due {
            // Pages that were given up have crossed no more than those that were never offered.
            let missed = [self.cut_at_peer.as_deref().unwrap_or_default(), &fetching.given_up()].concat();
            self.cut_at_peer = behind::cut_beyond(host, &missed, &own_unlisted(host, list)?);
        }
        Ok(())
    }

    pub fn have_begun(&self) -> bool {
        self.began_at.is_some()
    }

    /// A peer that compares all heads is sure to send one, so nothing has to find that out.
    pub fn awaits_index(&self) -> bool {
        self.have_begun() && self.fetching.is_none() && matches!(self.lean, Lean::Needless | Lean::Unheard(_))
    }

    /// Whether heads or their lists are on their way in either direction. A further message is then sure to follow.
    pub fn are_moving(&self) -> bool {
        let is_serving = self.offering.as_ref().is_some_and(|offering| offering.is_serving);
        // A peer of an earlier release never sends an index, so nothing waits for that.
        let is_index_due = self.lean.is_comparing() && self.have_begun() && self.fetching.is_none();
        is_serving || is_index_due || self.fetching.as_ref().is_some_and(Fetching::is_waiting)
    }

    /// Whether they have been compared, and none is on its way.
    pub fn have_paused(&self) -> bool {
        (self.fetching.is_some() || matches!(self.lean, Lean::Same(_))) && !self.are_moving()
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
            (Lean::Same(same), _) => same.covered.clone().without(host.caps(), full),
            (_, Some(fetching)) => fetching.covered(host.caps(), full),
            _ => CoveredHeads::default(),
        }
    }

    /// Counts the changes to that.
    pub fn changes(&self) -> u64 {
        self.fetching.as_ref().map_or(0, |fetching| fetching.changes)
            + u64::from(matches!(self.lean, Lean::Same(_)))
            + u64::from(self.has_noted_end)
    }

    pub fn memory_bytes(&self) -> usize {
        let common = if let Lean::Comparing(it) = &self.lean { it.common.as_ref() } else { None };
        common.map_or(0, Common::memory_bytes)
            + self.offering.as_ref().map_or(0, Offering::memory_bytes)
            + self.fetching.as_ref().map_or(0, Fetching::memory_bytes)
    }
}
