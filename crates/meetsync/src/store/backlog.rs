//! Bringing the items up to date after a revocation.
//!
//! A revocation is in force as soon as it is filed. But its key needs a mark in each slot, and all that the key
//! signed must leave the sums, and a thief decides how much that is. So the commit does a bounded part, and
//! maintenance the rest. No answer is read from any of this. `journal/accepted-facts.md` has the reasons.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::address::{self, Span, Spans, Tier};
use super::error::Result;
use super::index::entry::{Entry, ID_BYTES, Posting, State, Table, successor};
use super::log::{Position, Record};
use super::subtree::Subtree;
use super::view::View;
use crate::fact::{Key, Revocation, Role};

/// How many of a key's slots are marked in the commit that revokes it. Honest keys have one or two.
const SLOTS_PER_COMMIT: usize = 8;
/// One step of maintenance holds up commits, so it is kept to a few milliseconds.
const SLOTS_PER_STEP: usize = 64;
const ITEMS_PER_STEP: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    /// Cut off, but still in the index's running totals. Until each item there has an entry that cancels it,
    /// every sum subtracts these spans.
    #[serde(serialize_with = "write_spans", deserialize_with = "read_spans")]
    pub retiring: Spans,
    /// Revoked keys with slots left to mark, and the entry of the next one.
    unmarked: Vec<(Key, Vec<u8>)>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.retiring.is_empty() && self.unmarked.is_empty()
    }
}

fn write_spans<S: Serializer>(spans: &Spans, serializer: S) -> Result<S::Ok, S::Error> {
    spans.iter().collect::<Vec<_>>().serialize(serializer)
}

fn read_spans<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Spans, D::Error> {
    Ok(Vec::<Span>::deserialize(deserializer)?.into_iter().filter(|span| !span.is_empty()).collect())
}

impl View {
    /// Whether every revoked key has all its marks. Until then the sums could agree with a peer's that lacks one.
    pub fn has_all_marks(&self) -> bool {
        self.backlog.unmarked.is_empty()
    }

    /// Follows the first revocation of a key, which lies at `at`. Says whether it ends a root, admin or device.
    pub(super) fn note_revoked(&mut self, revocation: &Revocation, at: Position) -> Result<bool> {
        let (key, is_root) = (&revocation.key, self.roots.contains(&revocation.key));
        let marked = |view: &Self| view.totals[Tier::RevokedMembers as usize].tally.count;
        let before = marked(self);
        if is_root {
            self.mark(&Subtree::default(), Role::Admin, key, at)?;
        }
        // The slot that it names goes first, since a thief can put any number of others ahead in the index.
        let named = self.named_link(&revocation.enrollment)?;
        if let Some(link) = &named {
            self.mark(&link.chain, link.enrollment().role, key, link.at)?;
        }
        self.mark_slots(*key, &[], SLOTS_PER_COMMIT, Some(revocation))?;
        Ok(marked(self) != before)
    }

    /// Marks the slot of a revoked key, unless it is cut off or marked already, and retires what lies below it.
    pub(super) fn mark(&mut self, sponsor: &Subtree, role: Role, key: &Key, at: Position) -> Result<()> {
        let id = address::mark_id(sponsor, role, key);
        let is_marked = self.items_named(&id.short().to_be_bytes())?.iter().any(|item| item.id == id);
        if is_marked || self.first_revoked(sponsor)?.is_some() {
            return Ok(());
        }
        self.post(
            &address::of_mark(sponsor, role, key, &id),
            Posting { id, state: State::Live, cost: 0, at },
        );
        self.index.insert(Entry::of(Table::Ids).bytes(&id.0[..ID_BYTES]), at);
        let tiers = if role == Role::Subkey { &[Tier::Rest][..] } else { &Tier::ALL };
        for span in tiers.iter().map(|tier| tier.subtree(&sponsor.child(*key))) {
            if self.index.scan(&Entry::item(&span.start))?.entry().is_some() {
                Arc::make_mut(&mut self.backlog).retiring.insert(span);
            }
        }
        Ok(())
    }

    /// Does a bounded part of the backlog.
    pub(super) fn work_off_backlog(&mut self) -> Result<()> {
        match Arc::make_mut(&mut self.backlog).unmarked.pop() {
            Some((key, next)) => self.mark_slots(key, &next, SLOTS_PER_STEP, None),
            None => self.retire(),
        }
    }

    fn mark_slots(&mut self, key: Key, from: &[u8], most: usize, done: Option<&Revocation>) -> Result<()> {
        let mut scan = self.index.scan(&Entry::of(Table::Keys).key(&key))?;
        scan.skip_to(from)?;
        let mut slots = Vec::new();
        for _ in 0..most {
            let Some((group, at)) = scan.rest().map(|(group, at)| (group.len(), at)) else { break };
            let record: Record = self.read(at)?;
            if record.fact.subject() != Some(key) {
                scan.advance()?;
                continue;
            }
            scan.skip_group(group)?;
            if done.is_none_or(|done| done.enrollment != record.fact.id()) {
                slots.extend(self.link_from(record)?);
            }
        }
        let next = scan.entry().map(<[u8]>::to_vec);
        drop(scan);
        for link in &slots {
            self.mark(&link.chain, link.enrollment().role, &key, link.at)?;
        }
        if let Some(next) = next {
            Arc::make_mut(&mut self.backlog).unmarked.push((key, next));
        }
        Ok(())
    }

    /// Cancels the first items that are cut off, each by an entry of its own.
    fn retire(&mut self) -> Result<()> {
        let (mut cancelled, mut done, mut left) = (Vec::new(), Vec::new(), ITEMS_PER_STEP);
        for span in self.backlog.retiring.iter() {
            let mut scan = self.index.scan_items(&span.start)?;
            let mut reached = span.end.clone();
            while let Some((address, posting)) = scan.entry().and_then(Posting::parse)
                && *address < *span.end
            {
                let next = successor(address);
                // An entry that cancels another sorts before it, so this one has none yet.
                if posting.state == State::Live {
                    cancelled.push((address.to_vec(), Posting { state: State::Retired, cost: 0, ..posting }));
                }
                left -= 1;
                if left == 0 {
                    reached = reached.min(next);
                    break;
                }
                scan.skip_to(&Entry::item(&next))?;
            }
            done.push(span.start.clone()..reached);
            if left == 0 {
                break;
            }
        }
        for (address, posting) in cancelled {
            self.post(&address, posting);
        }
        let retiring = &mut Arc::make_mut(&mut self.backlog).retiring;
        done.into_iter().for_each(|span| retiring.remove(span));
        Ok(())
    }
}
