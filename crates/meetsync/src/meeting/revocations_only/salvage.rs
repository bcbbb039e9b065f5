//! Lets a device that cannot read its store hand on all its revocations, from the write-ahead log and the second copy.
//!
//! The device names them a part at a time, as a refused carrier does after its [final revocations](super::final_revocations),
//! and the peer asks for those that it needs. A peer takes only a limited number of names in one call. So the latest
//! come first, and each call goes on from another place among the rest.

use std::collections::{BTreeMap, BTreeSet};

use crate::fact::{Fact, file};
use crate::meeting::Host;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{FURTHER_AT_ONCE, FURTHER_BYTES, FURTHER_IN_ALL, FURTHER_NAMED, FURTHER_WANTED};
use crate::meeting::message::{FinalRevocations, Message};
use crate::meeting::transfer::prefix;

/// This many of the second copy's last parts are named in every call.
const LATEST_PARTS: u64 = 3;
/// A part that brings no new name costs a read all the same.
const MAX_PARTS: usize = 32;

pub struct Salvage {
    /// The parts of the second copy that are left, the next one last.
    parts: Vec<u64>,
    unnamed: Vec<Fact>,
    /// What the last names stood for.
    named: BTreeMap<ShortId, Fact>,
    told: BTreeSet<ShortId>,
}

impl Salvage {
    /// It names the `first` before any from the second copy.
    pub fn new(host: &Host, first: Vec<Fact>, salt: [u8; 32]) -> Self {
        let count = host.ledger.second_copy_parts();
        let (older, drawn) = (count.saturating_sub(LATEST_PARTS), u64::from_le_bytes(prefix(&salt)));
        let in_order = (older..count).rev().chain((0..older).map(|n| (drawn % older + n) % older));
        let mut parts = Vec::from_iter(in_order.take(MAX_PARTS));
        parts.reverse();
        Self { parts, unnamed: first, named: BTreeMap::new(), told: BTreeSet::new() }
    }

    /// Its next turn. `None` if it has no more to say.
    pub fn answer(&mut self, host: &Host, wanted: &[ShortId]) -> Option<Vec<Message>> {
        let (mut facts, mut bytes) = (Vec::new(), 0);
        for key in wanted.iter().take(FURTHER_WANTED) {
            if bytes < FURTHER_BYTES
                && let Some(fact) = self.named.remove(key)
            {
                bytes += file::entry_bytes(&fact);
                facts.push(fact);
            }
        }
        // It keeps only one part, so it names the next once the peer wants no more of this.
        let names = if facts.is_empty() { self.name_more(host)? } else { Vec::new() };
        let served = facts
            .chunks(FURTHER_AT_ONCE)
            .map(|some| FinalRevocations::Revocations(file::encode(some).into()));
        Some(served.chain([FinalRevocations::Names(List(names))]).map(Message::FinalRevocations).collect())
    }

    pub fn memory_bytes(&self) -> usize {
        let facts = self.unnamed.iter().chain(self.named.values());
        facts.map(|fact| 2 * fact.bytes().len()).sum::<usize>() + 2 * size_of::<ShortId>() * self.told.len()
    }

    fn name_more(&mut self, host: &Host) -> Option<Vec<ShortId>> {
        let (most, mut names) = (FURTHER_NAMED.min(FURTHER_IN_ALL - self.told.len()), Vec::new());
        self.named.clear();
        while names.is_empty() && most > 0 {
            if self.unnamed.is_empty() {
                self.unnamed = host.ledger.second_copy_part(self.parts.pop()?);
            }
            for fact in self.unnamed.drain(..most.min(self.unnamed.len())) {
                if let Some(name) =
                    fact.revoked_key().map(|key| prefix(&key.0)).filter(|it| self.told.insert(*it))
                {
                    names.push(name);
                    self.named.insert(name, fact);
                }
            }
        }
        (!names.is_empty()).then_some(names)
    }
}
