//! The facts that the peer sends.

use serde_bytes::ByteBuf;

use super::Recent;
use crate::fact::{Fact, FactId};
use crate::meeting::message::{List, MAX_LIST, Message};
use crate::meeting::{Failure, Host, Result, peer};
use crate::store::StoreError;
use crate::trust::{Delivery, Refusal, Take};

/// What one meeting may bring besides floods. It bounds a peer that sends junk without calling it that.
const MAX_HONEST_FACTS: u64 = 1_000_000;

#[derive(Default)]
pub struct Inbox {
    /// How many facts were new, and their size.
    pub facts: u64,
    pub bytes: u64,
    /// How many more will be taken.
    allowance: u64,
    /// Some were not taken, so this meeting cannot be complete.
    pub declined: bool,
    /// Groups that were asked for again and have not come.
    awaited: usize,
    revocations: Recent<u64>,
}

impl Inbox {
    /// Takes at most so many more facts, and never more than one meeting may bring.
    pub fn limit_to(&mut self, host: &Host, more: u64) {
        let in_all = host.limits.max_flood_facts.saturating_add(MAX_HONEST_FACTS);
        let is_first_catch_up = !host.ledger.store().is_caught_up();
        self.allowance =
            if is_first_catch_up { u64::MAX } else { more.min(in_all.saturating_sub(self.facts)) };
    }

    pub fn is_settled(&self) -> bool {
        self.awaited == 0
    }

    /// Whether this revocation came from the peer.
    pub fn brought(&self, id: &FactId) -> bool {
        self.revocations.contains(&id.short())
    }

    /// Commits the groups of some `Facts` messages, and only then makes their acknowledgement.
    pub fn take(&mut self, host: &Host, parcels: Vec<(Vec<ByteBuf>, bool)>) -> Result<Message> {
        let messages = parcels.len() as u32;
        let (mut indices, mut groups, mut again) = (Vec::new(), Vec::new(), Vec::new());
        let mut room = self.allowance;
        let retried: usize = parcels.iter().filter(|(_, retry)| *retry).map(|(groups, _)| groups.len()).sum();
        self.awaited = self.awaited.saturating_sub(retried);
        for (index, packed) in (0..).zip(parcels.into_iter().flat_map(|(groups, _)| groups)) {
            match peer::unbundle(&packed) {
                None => again.push(index),
                Some(_) if room == 0 => self.declined = true,
                Some(group) => {
                    room = room.saturating_sub(group.len() as u64);
                    indices.push(index);
                    groups.push(group);
                }
            }
        }
        let deliveries = match host.ledger.deliver(&groups, Take::All) {
            Err(StoreError::Full) => vec![Delivery::Refused(Refusal::DiskFull); groups.len()],
            deliveries => deliveries?,
        };
        for ((index, group), delivery) in indices.into_iter().zip(&groups).zip(deliveries) {
            match delivery {
                Delivery::Held(new) => self.count(group, new),
                Delivery::Refused(Refusal::DiskFull) => self.declined = true,
                Delivery::Incomplete | Delivery::Refused(_) => again.push(index),
            }
        }
        if again.len() > MAX_LIST {
            return Err(Failure::Protocol("nothing that it sends is valid"));
        }
        again.sort_unstable();
        self.awaited += again.len();
        Ok(Message::Ack { messages, again: List(again), declined: self.declined })
    }

    fn count(&mut self, group: &[Fact], new: usize) {
        self.facts += new as u64;
        self.allowance = self.allowance.saturating_sub(new as u64);
        self.bytes += group.iter().rev().take(new).map(|fact| fact.bytes().len() as u64).sum::<u64>();
        for revocation in group.iter().filter(|fact| fact.as_revocation().is_some()) {
            self.revocations.insert(revocation.id().short());
        }
    }
}
