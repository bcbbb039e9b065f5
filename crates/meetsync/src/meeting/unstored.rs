//! Passes on the revocations that wait in the spare. They are in no sum, so reconciling would never find them.
//!
//! Any of them may be a thief's junk, and any may be the one that matters. So only a few go ahead of the stored ones.
//! An admitted peer is told the keys of the others, and asks for those that it trusts. What it has no use for, or has
//! taken before, then costs only its name. It asks again after each message, so these fill the link only once
//! the stores agree.

use std::collections::VecDeque;

use super::codec::ShortId;
use super::limits::{MAX_UNSTORED_MESSAGES, UNPACED_BYTES, UNSTORED_MESSAGE_BYTES, UNSTORED_WHOLE_BYTES};
use super::message::Message;
use super::transfer::{Packer, prefix};
use super::{Host, Result};
use crate::fact::Fact;
use crate::fact::limits::MAX_REVOCATION_BYTES;
use crate::store::{View, in_fair_order};

/// Those that wait whole, shared down the tree so that a thief's cannot push out the others, and drawn anew by `salt`.
/// The operator's go first: no subtree is known for those, so they would share their turn with any stranger's.
pub fn in_turns(host: &Host, salt: &[u8; 32]) -> Vec<Fact> {
    let mut waiting = host.ledger.unstored_revocations();
    waiting.sort_by_cached_key(|one| *blake3::keyed_hash(salt, &one.fact.id().0).as_bytes());
    let (acknowledged, others): (Vec<_>, _) = waiting.into_iter().partition(|one| one.is_acknowledged);
    let others = in_fair_order(others, 1, |one| (&one.payer, 1));
    acknowledged.into_iter().chain(others).map(|one| one.fact).collect()
}

/// The same, divided into the few that go first and the others. The few take the room of one longest revocation.
pub fn few_and_others(host: &Host, salt: &[u8; 32]) -> (Vec<Fact>, Vec<Fact>) {
    let (mut few, mut bytes) = (in_turns(host, salt), 0);
    let is_beyond = |fact: &Fact| {
        bytes += fact.bytes().len();
        bytes > MAX_REVOCATION_BYTES
    };
    let others = few.split_off(few.iter().position(is_beyond).unwrap_or(few.len()));
    (few, others)
}

/// What an exchange passes on of the revocations that waited when it began.
pub struct Unstored {
    /// The few that go unasked, until the peer has joined.
    pub unasked: Vec<Message>,
    /// The others, until the peer asks for them.
    offered: Vec<Fact>,
    has_named: bool,
    has_heard_probe: bool,
    wanted: VecDeque<Fact>,
    pub served_bytes: usize,
    /// The peer has said `Paced`. An earlier release never does, and asks only once.
    is_paced: bool,
    has_said_paced: bool,
    has_burst: bool,
    /// How often this side has asked for more from the peer's spare.
    times_asked: usize,
}

impl Unstored {
    pub fn new(host: &Host, view: &View, salt: &[u8; 32]) -> Result<Self> {
        let (few, others) = few_and_others(host, salt);
        // A peer looks a name up among its enrollments, and a root has none.
        let is_of_root = |fact: &Fact| fact.revoked_key().is_some_and(|key| view.roots().contains(&key));
        let (of_roots, offered): (Vec<_>, _) = others.into_iter().partition(is_of_root);
        let (mut first, mut unasked) = (VecDeque::from([few, of_roots].concat()), Vec::new());
        while !first.is_empty() {
            unasked.push(Message::Latest(pack_next(view, &mut first, true)?.into()));
        }
        Ok(Self {
            unasked,
            offered,
            has_named: false,
            has_heard_probe: false,
            wanted: VecDeque::new(),
            served_bytes: 0,
            is_paced: false,
            has_said_paced: false,
            has_burst: false,
            times_asked: 0,
        })
    }

    pub fn has_unnamed(&self) -> bool {
        !self.has_named && !self.offered.is_empty()
    }

    /// `Paced`, unless this side has said it.
    pub fn say_paced(&mut self) -> Option<Message> {
        (!std::mem::replace(&mut self.has_said_paced, true)).then_some(Message::Paced)
    }

    /// Returns the answer.
    pub fn hear_paced(&mut self) -> Option<Message> {
        self.is_paced = true;
        self.say_paced()
    }

    /// The names for `Revoked`. A meeting may have only one such message, so they are given once.
    pub fn take_names(&mut self) -> Vec<ShortId> {
        if std::mem::replace(&mut self.has_named, true) {
            return Vec::new();
        }
        self.offered.iter().filter_map(name_of).collect()
    }

    /// Whether the peer has yet to say which it wants.
    pub fn awaits_probe(&self) -> bool {
        !self.offered.is_empty() && !self.has_heard_probe
    }

    pub fn is_done(&self) -> bool {
        !self.awaits_probe() && self.wanted.is_empty()
    }

    pub fn is_serving(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// The next of those that the peer has asked for, in this probe or an earlier one.
    pub fn answer_probe(&mut self, host: &Host, keys: &[ShortId]) -> Result<Vec<Message>> {
        self.has_heard_probe = self.has_named;
        let is_wanted = |fact: &mut Fact| name_of(fact).is_some_and(|name| keys.contains(&name));
        self.wanted.extend(self.offered.extract_if(.., is_wanted));
        let mut messages = Vec::new();
        while !self.wanted.is_empty()
            && if self.is_paced { messages.is_empty() } else { self.served_bytes < UNPACED_BYTES }
        {
            messages.push(self.serve_next(host)?);
        }
        if !self.is_paced {
            self.wanted.clear();
        }
        Ok(messages)
    }

    /// Many of those at once, and only once. The peer answers each message with a probe, so as many stay under way.
    pub fn burst(&mut self, host: &Host) -> Result<Vec<Message>> {
        let (mut messages, end) = (Vec::new(), self.served_bytes + UNPACED_BYTES);
        if !self.wanted.is_empty() && !std::mem::replace(&mut self.has_burst, true) {
            while !self.wanted.is_empty() && self.served_bytes < end {
                messages.push(self.serve_next(host)?);
            }
        }
        Ok(messages)
    }

    fn serve_next(&mut self, host: &Host) -> Result<Message> {
        let packed = pack_next(&host.view()?, &mut self.wanted, self.served_bytes < UNSTORED_WHOLE_BYTES)?;
        self.served_bytes += packed.len();
        Ok(Message::Latest(packed.into()))
    }

    /// Whether to ask for more, now that a message has come which may be from the peer's spare.
    pub fn may_ask_for_more(&mut self) -> bool {
        self.times_asked += 1;
        self.is_paced && self.times_asked <= MAX_UNSTORED_MESSAGES
    }

    pub fn memory_bytes(&self) -> usize {
        // A fact is held both as bytes and decoded.
        let facts = self.offered.iter().chain(&self.wanted).map(|fact| 3 * fact.bytes().len());
        facts.chain(self.unasked.iter().map(Message::memory_bytes)).sum()
    }
}

fn name_of(revocation: &Fact) -> Option<ShortId> {
    revocation.revoked_key().map(|key| prefix(&key.0))
}

/// Takes one message's worth. Only a whole one is of use to a peer that knows the key by another sponsor.
fn pack_next(view: &View, revocations: &mut VecDeque<Fact>, is_whole: bool) -> Result<Vec<u8>> {
    let mut packer = Packer::new(view);
    while packer.bytes.len() < UNSTORED_MESSAGE_BYTES
        && let Some(revocation) = revocations.pop_front()
    {
        match is_whole {
            true => packer.whole_within(&revocation, usize::MAX)?,
            false => packer.revocation_within(&revocation, usize::MAX)?,
        }
    }
    Ok(packer.bytes)
}
