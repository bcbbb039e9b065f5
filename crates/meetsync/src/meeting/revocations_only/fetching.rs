//! Lets a device that cannot read its store fetch revocations that are older than those it was handed.
//!
//! The peer names its revoked keys, as a refused carrier does after its [final revocations](super::final_revocations). The
//! device asks for those that neither its write-ahead log nor its second copy has, in as many turns as that takes. It
//! checks each revocation, and keeps only the key's name, which is enough to give no yes. So the write-ahead log's room
//! for whole revocations stays free for news.
//!
//! The device ends each turn with an empty list of names. Every release answers that, so a peer that names nothing
//! holds nothing up.

use std::collections::HashSet;

use crate::fact::limits::MAX_REVOCATION_BYTES;
use crate::fact::{Fact, Key, file};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{FURTHER_BYTES, FURTHER_IN_ALL, FURTHER_NAMED, FURTHER_WANTED};
use crate::meeting::message::{FinalRevocations, Message};
use crate::meeting::transfer::prefix;
use crate::meeting::{Host, Result};

/// What the peer may send beyond a stranger's limit once the fetching has begun: its names, and one turn's revocations.
/// The bytes of each revocation that proves true are then credited back, which makes room for the next turn.
pub const ADVANCE_BYTES: usize = FURTHER_IN_ALL * size_of::<ShortId>() + FURTHER_BYTES + MAX_REVOCATION_BYTES;

#[derive(Default)]
pub struct Fetching {
    /// The keys that the peer has named. Once it is asking, only those that are still to be asked for.
    named: Vec<ShortId>,
    has_all_names: bool,
    is_asking: bool,
    /// The keys that were asked for in this turn, and whose revocations have not come.
    asked: Vec<ShortId>,
    is_answered: bool,
}

impl Fetching {
    pub fn hear(&mut self, names: &[ShortId]) {
        if self.is_asking {
            return;
        }
        self.named.extend(names.iter().take(FURTHER_IN_ALL - self.named.len()));
        // The first list is a little short if a key was listed twice.
        self.has_all_names = names.len() < FURTHER_NAMED / 2 || self.named.len() == FURTHER_IN_ALL;
    }

    /// Whether it has heard all the names, so that any revocations now are answers to its requests.
    pub fn is_asking(&self) -> bool {
        self.is_asking
    }

    /// Keeps the keys' names of those `revocations` that were asked for, and returns the bytes of those that were true.
    /// Each key is taken once, so a thief can have only as many verified as it may name.
    pub fn take(&mut self, host: &Host, mut revocations: Vec<Fact>, carrier: &[Key]) -> usize {
        let name = |fact: &Fact| fact.revoked_key().map(|key| prefix::<8, _>(&key.0));
        revocations.retain(|fact| {
            let place = self.asked.iter().position(|asked| Some(*asked) == name(fact));
            place.map(|place| self.asked.remove(place)).is_some()
        });
        if revocations.is_empty() {
            return 0;
        }
        self.is_answered = true;
        host.ledger.keep_names_of_fetched(&revocations, carrier);
        let kept =
            revocations.iter().filter(|fact| name(fact).is_some_and(|name| host.ledger.has_kept_name(&name)));
        // The size of its name makes up for the framing.
        kept.map(|fact| file::entry_bytes(fact) + size_of::<ShortId>()).sum()
    }

    /// Its next turn. `None` once it has asked for all that it lacks.
    pub fn next_turn(&mut self, host: &Host) -> Result<Option<Vec<Message>>> {
        let turn = |wanted| {
            [FinalRevocations::Want(List(wanted)), FinalRevocations::Names(List(Vec::new()))]
                .map(Message::FinalRevocations)
                .into()
        };
        if !self.is_asking {
            if !std::mem::replace(&mut self.has_all_names, true) {
                return Ok(Some(turn(Vec::new())));
            }
            (self.named, self.is_asking) = (self.lacking(host)?, true);
        }
        // The peer ends a turn at a size, so the rest is asked for again. If it has sent none, it has none of them.
        if !std::mem::take(&mut self.is_answered) {
            self.asked.clear();
        }
        let more = self.named.len().min(FURTHER_WANTED - self.asked.len());
        self.asked.extend(self.named.drain(..more));
        Ok((!self.asked.is_empty()).then(|| turn(self.asked.clone())))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<ShortId>() * (self.named.capacity() + self.asked.capacity())
    }

    fn lacking(&self, host: &Host) -> Result<Vec<ShortId>> {
        let mut lacking = HashSet::<ShortId>::from_iter(
            self.named.iter().copied().filter(|it| !host.ledger.has_kept_name(it)),
        );
        let copied =
            (0..host.ledger.second_copy_parts()).rev().map(|part| host.ledger.second_copy_part(part));
        for held in [host.ledger.wal.latest_revocations(usize::MAX)].into_iter().chain(copied) {
            held.iter()
                .filter_map(Fact::revoked_key)
                .for_each(|key| _ = lacking.remove(&prefix::<8, _>(&key.0)));
            if lacking.is_empty() {
                break;
            }
            host.yield_turn()?;
        }
        Ok(self.named.iter().copied().filter(|name| lacking.remove(name)).collect())
    }
}
