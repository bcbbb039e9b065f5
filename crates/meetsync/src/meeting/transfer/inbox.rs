//! The facts that the peer sends.

use serde_bytes::ByteBuf;

use super::Recent;
use super::unpacking::{Groups, Unpacker};
use crate::fact::{Fact, FactId, Key};
use crate::meeting::list::{List, MAX_LIST};
use crate::meeting::message::Message;
use crate::meeting::{Failure, Host, Result};
use crate::store::{Position, StoreError, View};
use crate::trust::{Delivery, Refusal, Take};

/// What one meeting may bring besides floods. It bounds a peer that sends junk without calling it that.
const MAX_HONEST_FACTS: u64 = 1_000_000;

/// Against every cap, a fact counts once more for each so many of its bytes. Only rosters are so large: the
/// largest can be packed into under a hundred bytes, and take 33 KB of disk.
const BYTES_PER_SURCHARGE: usize = 2048;

const MAX_REBUTTALS: usize = 32;
/// A packed roster can be hundreds of times smaller than the fact, so what has arrived is no measure.
const MAX_BATCH_BYTES: usize = 2 << 20;

/// The groups of one commit.
struct Batch {
    unpacker: Unpacker,
    indices: Vec<u32>,
    groups: Vec<Vec<Fact>>,
    /// How many facts it counts as.
    cost: u64,
}

impl Batch {
    fn new(host: &Host) -> Result<Self> {
        let unpacker = Unpacker::new(host.ledger.store().view()?);
        Ok(Self { unpacker, indices: Vec::new(), groups: Vec::new(), cost: 0 })
    }

    fn push(&mut self, index: u32, group: Vec<Fact>) {
        self.cost += group.iter().map(|fact| 1 + surcharge(fact)).sum::<u64>();
        self.indices.push(index);
        self.groups.push(group);
    }
}

#[derive(Default)]
pub struct Inbox {
    /// How many facts were new, and their size.
    pub facts: u64,
    pub bytes: u64,
    /// How many more will be taken.
    allowance: u64,
    surcharges: u64,
    /// What comes now is taken for floods.
    is_draining: bool,
    /// Some were not taken, so this meeting cannot be complete.
    pub declined: bool,
    /// Revocations of keys whose enrollments the peer sent alone. It cannot know of them, and trusts the keys.
    pub rebuttals: Vec<Position>,
    /// Groups that were asked for again and have not come.
    awaited: usize,
    revocations: Recent<u64>,
    rebutted: usize,
}

impl Inbox {
    /// Takes no more than one meeting may bring and, if floods are to cross now, at most so many more facts.
    pub fn limit_to(&mut self, host: &Host, of_floods: Option<u64>) {
        let in_all = host.limits.max_flood_facts.saturating_add(MAX_HONEST_FACTS);
        let is_first_catch_up = !host.ledger.store().is_caught_up();
        let left = in_all.saturating_sub(self.facts + self.surcharges).min(of_floods.unwrap_or(u64::MAX));
        self.allowance = if is_first_catch_up { u64::MAX } else { left };
        self.is_draining = of_floods.is_some();
    }

    pub fn is_settled(&self) -> bool {
        self.awaited == 0
    }

    /// Whether this revocation came from the peer.
    pub fn brought(&self, id: &FactId) -> bool {
        self.revocations.contains(&id.short())
    }

    /// Commits the groups of some `Facts` messages, and only then makes their acknowledgement.
    pub fn take(&mut self, host: &Host, parcels: &[(ByteBuf, bool)]) -> Result<Message> {
        let mut batch = Batch::new(host)?;
        let (mut index, mut again) = (0, Vec::new());
        for (bytes, retry) in parcels {
            let mut groups = Groups::new(bytes);
            while !groups.is_empty() {
                match batch.unpacker.group(&mut groups)? {
                    None => again.push(index),
                    Some(_) if batch.cost >= self.allowance => self.declined = true,
                    Some(group) => batch.push(index, group),
                }
                self.awaited = self.awaited.saturating_sub((*retry).into());
                index += 1;
                if batch.unpacker.bytes >= MAX_BATCH_BYTES {
                    self.commit(host, &batch, &mut again)?;
                    batch = Batch::new(host)?;
                }
                if again.len() > MAX_LIST {
                    return Err(Failure::Protocol("nothing that it sends is valid"));
                }
            }
        }
        self.commit(host, &batch, &mut again)?;
        again.sort_unstable();
        self.awaited += again.len();
        Ok(Message::Ack { messages: parcels.len() as u32, again: List(again), declined: self.declined })
    }

    fn commit(&mut self, host: &Host, batch: &Batch, again: &mut Vec<u32>) -> Result<()> {
        let deliveries = match host.ledger.deliver(&batch.groups, Take::All) {
            Err(StoreError::Full) => vec![Delivery::Refused(Refusal::DiskFull); batch.groups.len()],
            deliveries => deliveries?,
        };
        let view = host.ledger.store().view()?;
        for ((index, group), delivery) in batch.indices.iter().zip(&batch.groups).zip(deliveries) {
            match delivery {
                Delivery::Held(new) => {
                    self.count(host, group, new);
                    self.rebut(&view, group)?;
                }
                Delivery::Refused(Refusal::DiskFull) => self.declined = true,
                Delivery::Incomplete | Delivery::Refused(_) => again.push(*index),
            }
        }
        Ok(())
    }

    fn rebut(&mut self, view: &View, group: &[Fact]) -> Result<()> {
        let is_told =
            |key: &Key| group.iter().any(|fact| fact.as_revocation().is_some_and(|r| r.key == *key));
        for key in
            group.iter().filter_map(|fact| Some(&fact.as_enrollment()?.key)).filter(|key| !is_told(key))
        {
            // More than a few are a backlog, which has a place of its own in the order.
            if self.rebutted < MAX_REBUTTALS
                && let Some(revocation) = view.revocations(key)?.next().transpose()?
                && !self.brought(&revocation.fact.id())
            {
                // The peer is unlikely to hold what this names, and a retry would wait behind a full window.
                let named = revocation
                    .fact
                    .as_revocation()
                    .map(|body| view.named_link(&body.enrollment))
                    .transpose()?;
                self.rebuttals.extend(named.flatten().map(|link| link.at).into_iter().chain([revocation.at]));
                self.rebutted += 1;
            }
        }
        Ok(())
    }

    /// Notes a group from the peer that is now held, of which `new` facts were not before.
    pub fn count(&mut self, host: &Host, group: &[Fact], new: usize) {
        self.facts += new as u64;
        let surcharges: u64 = group.iter().rev().take(new).map(surcharge).sum();
        self.surcharges += surcharges;
        self.allowance = self.allowance.saturating_sub(new as u64 + surcharges);
        if self.is_draining {
            host.floods.surcharge(surcharges);
        }
        self.bytes += group.iter().rev().take(new).map(|fact| fact.bytes().len() as u64).sum::<u64>();
        for revocation in group.iter().filter(|fact| fact.as_revocation().is_some()) {
            self.revocations.insert(revocation.id().short());
        }
    }
}

fn surcharge(fact: &Fact) -> u64 {
    (fact.bytes().len() / BYTES_PER_SURCHARGE) as u64
}
