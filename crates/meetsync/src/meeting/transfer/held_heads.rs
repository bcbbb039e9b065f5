//! Finds out whether a peer holds rosters that have stayed behind in a full subtree, where no search takes place.
//!
//! The side without room would not believe a mere report, or any stolen tablet could stop a whole region. So the two
//! compare their heads there, and the first and the last of those that it lacks cross. It verifies and declines them.
//! Their signers' common subtree holds all the others, and it waits there (`ingest/awaited/held_back.rs`).

use std::collections::VecDeque;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::highest::Highest;
use super::{Outbox, prefix};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::message::{Message, Step};
use crate::meeting::parameters::Parameters;
use crate::meeting::progress::MeetingProgress;
use crate::meeting::{Failure, Host, Result};
use crate::store::address::Tier;
use crate::store::{Item, Subtree, View, in_fair_order};

pub const NUMBER: u8 = 93;
/// The most subtrees that a side asks about.
pub const SUBTREES: usize = 8;
/// The most heads that are named for one of them.
pub const NAMES: usize = 1024;

/// A subtree, and the fingerprint of the sender's heads there.
type Question = (Subtree, [u8; 16]);

/// A subtree is referred to by its place in `Ask`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HeldMessage {
    /// Subtrees that are left out, and in which the sender has no room.
    Ask(List<Question>),
    /// The sender's heads in order of address, if they differ.
    Names { place: u8, names: List<ShortId>, is_whole: bool },
    /// The answer to each `Names`: at most two of them.
    Want(List<ShortId>),
    /// All that was wanted is acknowledged.
    Sent,
}

#[derive(Default)]
pub struct HeldHeads {
    /// The subtrees that this side has asked about, each until its names have come.
    asked: Vec<Option<Subtree>>,
    /// Where it lacks more heads than these, which it has asked for.
    beyond: Vec<(Subtree, Vec<ShortId>)>,
    /// What the peer has asked about and is not answered yet, once it has asked.
    to_answer: Option<VecDeque<(u8, Question)>>,
    unanswered_names: usize,
    owes_sent: bool,
}

impl HeldHeads {
    /// To be said just before `Finished`.
    pub fn ask(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        progress: &MeetingProgress,
    ) -> Result<Option<Message>> {
        let (Some(peer), false) = (parameters.peer.last(), progress.full().is_empty()) else {
            return Ok(None);
        };
        let (view, mut subtrees) = (host.view()?, Vec::new());
        for (full, left) in host.ledger.without_room(&view)?.iter().cartesian_product(progress.full().iter())
        {
            let both = if full.holds(left) { left } else { full };
            if left.holds(both)
                && view.entitlement(both)?.admin_of.is_some()
                && !progress.is_unkept(&Tier::Rest.subtree(both))
                && !host.ledger.awaits_held_back(*peer, both)
            {
                subtrees.push(both.clone());
            }
        }
        let mut asks = Vec::new();
        for subtree in in_fair_order(subtrees, 1, |it| (it, 1)).into_iter().take(SUBTREES) {
            let fingerprint = fingerprint(parameters, &heads(&view, progress, &subtree)?.0);
            self.asked.push(Some(subtree.clone()));
            asks.push((subtree, fingerprint));
        }
        Ok((!asks.is_empty()).then_some(Message::Held(HeldMessage::Ask(List(asks)))))
    }

    /// Returns the reply.
    pub fn hear(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        outbox: &mut Outbox,
        message: HeldMessage,
    ) -> Result<Option<Message>> {
        match message {
            HeldMessage::Ask(List(asks)) if self.to_answer.is_none() => {
                self.to_answer = Some((0..).zip(asks).collect());
            }
            HeldMessage::Names { place, names: List(names), is_whole } => {
                let asked = self.asked.get_mut(usize::from(place)).and_then(Option::take);
                let subtree = asked.ok_or(Failure::OUT_OF_TURN)?;
                let lacked = host.ledger.neither_held_nor_awaited(names)?;
                let ends = lacked.first().into_iter().chain(lacked.last()).copied().dedup().collect_vec();
                if lacked.len() > ends.len() || !(is_whole || ends.is_empty()) {
                    self.beyond.push((subtree, ends.clone()));
                }
                return Ok(Some(Message::Held(HeldMessage::Want(List(ends)))));
            }
            HeldMessage::Want(List(wanted)) if self.unanswered_names > 0 => {
                self.unanswered_names -= 1;
                self.owes_sent |= !wanted.is_empty();
                let view = host.view()?;
                let heads = wanted.iter().map(|it| view.items_named(it)).flatten_ok().try_collect()?;
                // Like the answers to a probe, these are sent although the subtree is full.
                outbox.push(None, Step::OwnTeams, heads);
            }
            HeldMessage::Sent => {
                let peer = parameters.peer.last().ok_or(Failure::OUT_OF_TURN)?;
                for (subtree, ends) in std::mem::take(&mut self.beyond) {
                    host.ledger.await_between(*peer, &subtree, &ends)?;
                }
            }
            _ => return Err(Failure::OUT_OF_TURN),
        }
        Ok(None)
    }

    /// This side's next answer. To be called only when all else has left, since a thief's subtree is full in every meeting.
    pub fn answer(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        progress: &MeetingProgress,
        outbox: &Outbox,
    ) -> Result<Option<Message>> {
        while let Some((place, (subtree, theirs))) = self.to_answer.as_mut().and_then(VecDeque::pop_front) {
            let (heads, is_whole) = heads(&host.view()?, progress, &subtree)?;
            let names = heads.iter().map(|it| prefix(&it.id.0)).collect_vec();
            if !names.is_empty() && fingerprint(parameters, &heads) != theirs {
                self.unanswered_names += 1;
                return Ok(Some(Message::Held(HeldMessage::Names { place, names: List(names), is_whole })));
            }
        }
        let is_through = self.unanswered_names == 0 && outbox.is_empty();
        Ok((is_through && std::mem::take(&mut self.owes_sent)).then_some(Message::Held(HeldMessage::Sent)))
    }

    pub fn is_all_answered(&self) -> bool {
        self.to_answer.as_ref().is_none_or(VecDeque::is_empty)
            && self.unanswered_names == 0
            && !self.owes_sent
    }
}

/// The heads in `subtree` that both sides keep, in order of address. Also whether those are all.
fn heads(view: &View, progress: &MeetingProgress, subtree: &Subtree) -> Result<(Vec<Item>, bool)> {
    let highest = Highest::below(view, subtree, NAMES.min(4 * view.caps().sampled_admins))?;
    let mut heads = highest.heads().filter(|it| !progress.is_unkept_at(&it.address)).cloned().collect_vec();
    let is_whole = highest.is_whole && heads.len() <= NAMES;
    heads.truncate(NAMES);
    heads.sort_by(|a, b| a.address.cmp(&b.address));
    Ok((heads, is_whole))
}

fn fingerprint(parameters: &Parameters, heads: &[Item]) -> [u8; 16] {
    let ids = heads.iter().flat_map(|it| it.id.0).collect_vec();
    prefix(blake3::keyed_hash(&parameters.salt, &ids).as_bytes())
}
