//! Moves the rosters just below a conflict in a meeting with a partial device, where the search does not cover them.
//!
//! Each side names those that it holds, and the other asks for those that it lacks. New heads, those rosters themselves and
//! a revocation can each bring further ones into play, so a side names more after each. No answer rests on it.
//!
//! A conflict may also arise later, on a device that this one never meets. So a side that keeps a team, and whose new head
//! there has skipped a version, asks for the version just below it. The peer holds that if it was a head before.
//! `journal/decisions/below-conflicts.md` has the reasons.

use std::sync::Arc;

use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Head, Inbox, ItemRef, Outbox, prefix};
use crate::fact::limits::MAX_FACT_BYTES;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::heads::Heads;
use crate::meeting::limits::BYTES_PER_ITEM;
use crate::meeting::message::Message;
use crate::meeting::parameters::Parameters;
use crate::meeting::{Failure, Host, Result, Side};
use crate::store::{Item, Keep, Position, Topic, View, in_fair_order};
use crate::trust::{BelowConflict, BelowList, MAX_BELOW_CONFLICTS};

pub const NUMBER: u8 = 85;
/// A side sends no more lists of names in a meeting than this.
const MAX_LISTS: usize = 16;
/// Only so many revocations of admins lead to a new list, since a thief can make any number of them.
const LOOKS_AFTER_REVOCATIONS: usize = 3;
/// What a peer that does not know the message gets unasked. It may hold all of that already.
const UNASKED_BYTES: usize = MAX_FACT_BYTES + (2 << 10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BelowMessage {
    /// The first list may be empty, and shows that the sender knows this message.
    Names(List<ShortId>),
    /// Answers one list that is not empty.
    Want(List<ShortId>),
    /// Answers one `Want` that is not empty. What has not come never will.
    Sent,
    /// Answers `Sent`, behind any further names.
    Taken,
    /// The sender holds more of these rosters than it names.
    TooMany,
    /// Asks once for the version just below each of these rosters. It is answered like `Want`.
    Before(List<ShortId>),
}

pub struct BelowContext<'a> {
    pub host: &'a Host<'a>,
    pub parameters: &'a Parameters,
    pub heads: &'a Heads,
    pub peers_keep: Option<&'a Keep>,
    pub has_settled_members: bool,
}

#[derive(Default)]
pub struct BelowConflicts {
    /// Either side is partial.
    is_needed: bool,
    /// Either side has said `TooMany`.
    pub are_too_many: bool,
    /// This side's rosters, and where the log ended when it listed them.
    own: Option<(Arc<BelowList>, Position)>,
    has_looked_after_heads: bool,
    /// Where the log ended at the start, until this side has asked for what its new heads have skipped. One that has yet to
    /// catch up asks for none, since all its heads are new.
    new_from: Option<Position>,
    has_heard_before: bool,
    looks_after_revocations: usize,
    /// How many lists each side has sent.
    lists_said: usize,
    lists_heard: usize,
    /// What either side has named, with this side's items.
    named: HashMap<ShortId, Option<Item>>,
    /// The peer's lists that this side has yet to answer.
    unanswered: Vec<Vec<ShortId>>,
    /// How many messages of each kind are still to come, and how many times this side has yet to say `Sent`.
    awaited_wants: usize,
    awaited_sents: usize,
    awaited_takens: usize,
    owed_sents: usize,
    /// For a peer that does not know the message: whether `own` is yet to be drawn from, and what that has sent so far.
    is_draw_due: bool,
    unasked: HashSet<Position>,
    unasked_bytes: usize,
    outgoing: Vec<BelowMessage>,
}

impl BelowConflicts {
    /// With what the leader says ahead of its first word about heads. Without conflicts it waits until those differ.
    pub fn new(host: &Host, parameters: &Parameters) -> Result<(Self, Vec<Message>)> {
        let is_needed = host.ledger.store().keep().is_some() || parameters.is_peer_partial;
        let new_from = host.ledger.store().is_caught_up().then_some(host.view()?.end());
        let mut this = Self { is_needed, new_from, ..Self::default() };
        if is_needed && parameters.side == Side::Listener && host.ledger.trust()?.may_have_conflicts()? {
            this.look(host, false)?;
            this.name();
        }
        let first = this.take_outgoing();
        Ok((this, first))
    }

    pub fn hear(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        outbox: &mut Outbox,
        message: BelowMessage,
    ) -> Result<()> {
        let count_down = |awaited: &mut usize| {
            awaited.checked_sub(1).map(|left| *awaited = left).ok_or(Failure::OUT_OF_TURN)
        };
        match message {
            BelowMessage::Names(List(names)) if self.is_needed && self.lists_heard < MAX_LISTS => {
                self.lists_heard += 1;
                names.iter().for_each(|name| _ = self.named.entry(*name).or_default());
                self.unanswered.extend((!names.is_empty()).then_some(names));
            }
            _ if self.lists_heard == 0 => return Err(Failure::OUT_OF_TURN),
            BelowMessage::Names(_) => return Err(Failure::OUT_OF_TURN),
            BelowMessage::Want(List(wanted)) => {
                count_down(&mut self.awaited_wants)?;
                self.owed_sents += usize::from(!wanted.is_empty());
                let items = Vec::from_iter(wanted.iter().filter_map(|name| self.named.get_mut(name)?.take()));
                serve(host, parameters, outbox, items)?;
            }
            BelowMessage::Before(List(heads)) => {
                if heads.is_empty() || std::mem::replace(&mut self.has_heard_before, true) {
                    return Err(Failure::OUT_OF_TURN);
                }
                self.owed_sents += 1;
                let (trust, mut items) = (host.ledger.trust()?, Vec::new());
                for name in heads {
                    if let Some(item) = trust.view().items_named(&name)?.first()
                        && let Some(roster) = trust.view().read(item.at)?.fact.as_roster()
                    {
                        items.extend(trust.just_below(roster)?);
                    }
                }
                serve(host, parameters, outbox, items.into_iter().unique_by(|item| item.at).collect())?;
            }
            BelowMessage::Sent => {
                count_down(&mut self.awaited_sents)?;
                self.look(host, true)?;
                self.name();
                self.outgoing.push(BelowMessage::Taken);
            }
            BelowMessage::TooMany => self.are_too_many = true,
            BelowMessage::Taken => count_down(&mut self.awaited_takens)?,
        }
        Ok(())
    }

    /// Takes the steps that are due. Returns whether it has queued any roster.
    pub fn poll(&mut self, context: &BelowContext, inbox: &mut Inbox, outbox: &mut Outbox) -> Result<bool> {
        if !self.is_needed || (self.lists_heard == 0 && context.heads.is_peer_silent()) {
            return Ok(false);
        }
        self.look_if_due(context)?;
        if context.parameters.side == Side::Listener && self.lists_said == 0 && context.heads.are_owed() {
            self.name();
        }
        if self.lists_heard == 0 {
            return self.send_unasked(context, outbox);
        }
        self.name();
        // A partial device takes such a roster only once it holds the conflict.
        let is_whole = context.host.ledger.store().keep().is_none();
        if context.heads.have_come() || (is_whole && context.has_settled_members) {
            self.want(context.host, inbox)?;
        }
        if let Some(from) = self.new_from.take_if(|_| context.heads.have_come()) {
            self.ask_for_skipped(context, inbox, from)?;
        }
        if self.owed_sents > 0 && outbox.queued_news() == 0 && !outbox.has_unsettled_heads() {
            self.awaited_takens += self.owed_sents;
            self.outgoing.extend(vec![BelowMessage::Sent; std::mem::take(&mut self.owed_sents)]);
        }
        Ok(false)
    }

    /// These go ahead of all else, since the peer may hang up on what follows.
    pub fn take_outgoing(&mut self) -> Vec<Message> {
        self.outgoing.drain(..).map(Message::Below).collect()
    }

    /// Whether the meeting has to wait for it.
    pub fn are_owed(&self) -> bool {
        let awaited = self.awaited_wants + self.awaited_sents + self.awaited_takens;
        let unsaid = self.unanswered.len() + self.owed_sents + self.outgoing.len();
        self.lists_heard > 0 && (self.lists_said == 0 || awaited + unsaid > 0)
    }

    pub fn memory_bytes(&self) -> usize {
        let items = self.named.values().flatten().map(|item| item.address.len());
        let unanswered = self.unanswered.iter().map(|names| size_of_val(&names[..]));
        self.named.capacity() * size_of::<(ShortId, Option<Item>)>() + items.chain(unanswered).sum::<usize>()
    }

    fn look_if_due(&mut self, BelowContext { host, heads, .. }: &BelowContext) -> Result<()> {
        match &self.own {
            _ if heads.have_come() && !self.has_looked_after_heads => {
                self.has_looked_after_heads = true;
                self.look(host, true)
            }
            None => self.look(host, false),
            Some((_, end))
                if heads.have_come()
                    && self.looks_after_revocations < LOOKS_AFTER_REVOCATIONS
                    && !host.view()?.has_same(Topic::RevokedAdmins, *end) =>
            {
                self.looks_after_revocations += 1;
                self.look(host, true)
            }
            Some(_) => Ok(()),
        }
    }

    /// Lists this side's rosters. Unless it `may_list_heads`, it does so only if those are at hand.
    fn look(&mut self, host: &Host, may_list_heads: bool) -> Result<()> {
        let trust = host.ledger.trust()?;
        let list = match may_list_heads {
            true => Some(trust.below_conflicts(&host.pause())?),
            false => trust.below_conflicts_at_hand(&host.pause())?,
        };
        if let Some(list) = list {
            (self.own, self.is_draw_due) = (Some((list, trust.view().end())), true);
        }
        Ok(())
    }

    /// Names those of this side's rosters that neither side has named.
    fn name(&mut self) {
        let mut names = Vec::new();
        let mut is_any_left = self.own.as_ref().is_some_and(|(list, _)| list.is_cut_short);
        for BelowConflict { item, .. } in self.own.iter().flat_map(|(list, _)| &list.rosters) {
            match self.named.entry(prefix(&item.id.0)) {
                Entry::Occupied(_) => {}
                Entry::Vacant(_) if self.lists_said == MAX_LISTS => is_any_left = true,
                Entry::Vacant(place) => {
                    names.push(*place.key());
                    place.insert(Some(item.clone()));
                }
            }
        }
        if self.lists_said == 0 || !names.is_empty() {
            self.lists_said += 1;
            self.awaited_wants += usize::from(!names.is_empty());
            self.outgoing.push(BelowMessage::Names(List(names)));
        }
        if is_any_left && !std::mem::replace(&mut self.are_too_many, true) {
            self.outgoing.push(BelowMessage::TooMany);
        }
    }

    fn want(&mut self, host: &Host, inbox: &mut Inbox) -> Result<()> {
        for names in std::mem::take(&mut self.unanswered) {
            let (view, mut lacked) = (host.view()?, Vec::new());
            for name in names {
                lacked.extend(view.items_named(&name)?.is_empty().then_some(name));
            }
            inbox.expect_news(lacked.len() as u64 * BYTES_PER_ITEM);
            self.awaited_sents += usize::from(!lacked.is_empty());
            self.outgoing.push(BelowMessage::Want(List(lacked)));
        }
        Ok(())
    }

    /// Looks at the rosters that have come `from` there on. The search brings the history of the teams that both keep.
    fn ask_for_skipped(&mut self, context: &BelowContext, inbox: &mut Inbox, from: Position) -> Result<()> {
        let (trust, mut heads) = (context.host.ledger.trust()?, Vec::new());
        let (view, Some(peers_keep)) = (trust.view(), context.peers_keep) else { return Ok(()) };
        for at in view.rosters_since(from).into_iter().flatten() {
            let (roster, fact) = view.roster_at(at)?;
            let is_kept = view.keep().is_none_or(|keep| keep.holds(&roster.team));
            if is_kept && !peers_keep.holds(&roster.team) && trust.has_skipped_a_version(&roster)? {
                heads.push((view.chain_of(&fact)?, prefix(&fact.id().0)));
            }
        }
        let heads = in_fair_order(heads, 1, |(chain, _)| (chain, 1)).into_iter().take(MAX_BELOW_CONFLICTS);
        let names = Vec::from_iter(heads.map(|(_, name)| name));
        if !names.is_empty() {
            inbox.expect_news(names.len() as u64 * BYTES_PER_ITEM);
            self.awaited_sents += 1;
            self.outgoing.push(BelowMessage::Before(List(names)));
        }
        Ok(())
    }

    /// A peer that keeps a team takes its roster in force without knowing the message. It gets the first of the list, one
    /// of the next two, one of the next four, and so on, so that a flood further down leaves the first places their chance.
    fn send_unasked(&mut self, context: &BelowContext, outbox: &mut Outbox) -> Result<bool> {
        let BelowContext { host, parameters, peers_keep, .. } = context;
        let (Some(keep), Some((list, _))) = (host.ledger.store().keep(), &self.own) else { return Ok(false) };
        if !context.has_settled_members || !std::mem::take(&mut self.is_draw_due) {
            return Ok(false);
        }
        let is_of_use = |it: &&BelowConflict| {
            it.is_in_force && !keep.holds(&it.team) && peers_keep.is_none_or(|keep| keep.holds(&it.team))
        };
        let (view, useful) = (host.view()?, Vec::from_iter(list.rosters.iter().filter(is_of_use)));
        let (mut rest, mut size, mut items) = (&useful[..], 1, Vec::new());
        while !rest.is_empty() {
            let next;
            (next, rest) = rest.split_at(size.min(rest.len()));
            let item = &next[usize::from(parameters.salt[0]) % next.len()].item;
            let bytes = self.unasked_bytes + view.read(item.at)?.fact.bytes().len();
            if bytes <= UNASKED_BYTES && self.unasked.insert(item.at) {
                self.unasked_bytes = bytes;
                items.push(item.clone());
            }
            size *= 2;
        }
        let has_any = !items.is_empty();
        push(&view, outbox, items).map(|()| has_any)
    }
}

/// Queues what the peer has asked for. A partial one has dropped any of it that came before the conflict did.
fn serve(host: &Host, parameters: &Parameters, outbox: &mut Outbox, items: Vec<Item>) -> Result<()> {
    if parameters.is_peer_partial {
        outbox.forget_sent(&Vec::from_iter(items.iter().map(|item| ItemRef::Fact(item.at))));
    }
    push(&host.view()?, outbox, items)
}

fn push(view: &View, outbox: &mut Outbox, items: Vec<Item>) -> Result<()> {
    outbox.push_heads(view, items.into_iter().map(|item| Head { item, base: None }).collect())
}
