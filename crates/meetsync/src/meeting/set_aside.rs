//! Answers with the revocations that wait outside the store for an enrollment: the unpaid ones, and those on the shelf.
//!
//! A thief can fill both lists, so nothing in them is offered. One is sent only if the peer has probed for its key or has
//! sent an enrollment of it, and then once in a meeting.

use std::collections::{BTreeSet, VecDeque};

use super::codec::ShortId;
use super::limits::UNSTORED_MESSAGE_BYTES;
use super::message::Message;
use super::transfer::Packer;
use super::{Host, Result};

#[derive(Default)]
pub struct SetAside {
    /// The keys that have been answered for, or are `due`.
    asked: BTreeSet<ShortId>,
    due: VecDeque<ShortId>,
    pub served_bytes: usize,
}

impl SetAside {
    /// Notes some keys that the peer trusts, and returns whether a further answer is due.
    pub fn note(&mut self, host: &Host, names: impl Iterator<Item = ShortId>) -> Result<bool> {
        let before = self.due.len();
        for name in names {
            if !self.asked.contains(&name)
                && let Some(key) = host.ledger.revocation_set_aside(&name).and_then(|fact| fact.revoked_key())
            {
                self.asked.insert(name);
                // The store answers for its own.
                self.due.extend((!host.view()?.is_revoked(&key)?).then_some(name));
            }
        }
        Ok(self.due.len() > before)
    }

    pub fn is_done(&self) -> bool {
        self.due.is_empty()
    }

    /// One message of those that are due. They go whole, since the store has no live enrollment to pack them against.
    pub fn next(&mut self, host: &Host) -> Result<Message> {
        let view = host.view()?;
        let mut packer = Packer::new(&view);
        while packer.bytes.len() < UNSTORED_MESSAGE_BYTES
            && let Some(name) = self.due.pop_front()
        {
            if let Some(revocation) = host.ledger.revocation_set_aside(&name) {
                packer.whole_within(&revocation, usize::MAX)?;
            }
        }
        self.served_bytes += packer.bytes.len();
        Ok(Message::Latest(packer.bytes.into()))
    }

    pub fn memory_bytes(&self) -> usize {
        (2 * self.asked.len() + self.due.len()) * size_of::<ShortId>()
    }
}
