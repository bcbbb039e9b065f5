//! Remembers the revocations that a full or failing disk has declined. Until the device restarts, it gives no
//! yes that rests on their keys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Ledger;
use super::commit_builder::FactSource;
use crate::fact::{Fact, Key};
use crate::store::{Generation, Position, Result, Subtree, SubtreeSet, View, busiest_subtree};
use crate::trust::{Trust, validity};

/// If the declined keys have more enrollments than this in all, the device is no witness for anything.
const MAX_SLOTS: usize = 512;
/// To have one key's slots listed again, a thief must send the revocations of this many other keys.
const MAX_LISTED: usize = 1024;

/// Each key is recorded with its [first subtree](View::first_subtree), which a thief cannot change.
#[derive(Clone, Default)]
pub(crate) struct Declined {
    first_subtrees: BTreeMap<Key, Subtree>,
    /// Subtrees that stand for many keys, after the list has overflowed. Any key whose first subtree lies in
    /// one may have been declined.
    merged_subtrees: SubtreeSet,
    /// The generation in which keys were first merged. In a later one, a key's first enrollment may be gone,
    /// and its first subtree another.
    merged_in: Option<Generation>,
    /// The subtrees of the merged keys under all their sponsors, as far as the log has been read.
    merged_slots: SubtreeSet,
    read_up_to: Position,
    /// Some of the merged keys whose slots are already in `merged_slots`, so that a repeated revocation costs
    /// little.
    listed: BTreeSet<Key>,
}

impl Declined {
    pub fn is_empty(&self) -> bool {
        self.first_subtrees.is_empty() && self.merged_subtrees.is_empty()
    }

    /// The first key of `chain` that may be revoked.
    pub fn first_on(&self, view: &View, chain: &[Key]) -> Result<Option<Key>> {
        for key in chain {
            if self.first_subtrees.contains_key(key) || self.may_be_merged(view, key)? {
                return Ok(Some(*key));
            }
        }
        Ok(None)
    }

    fn may_be_merged(&self, view: &View, key: &Key) -> Result<bool> {
        let Some(generation) = self.merged_in else { return Ok(false) };
        Ok(generation != view.generation()
            || view
                .first_subtree(key)?
                .is_some_and(|first_subtree| self.merged_subtrees.holds(&first_subtree)))
    }

    /// For the status: one key on which no yes may rest, or else the top key of a subtree in which none may.
    pub fn any(&self, trust: &Trust) -> Result<Option<Key>> {
        for key in self.first_subtrees.keys() {
            if trust.looks_trusted(key)? {
                return Ok(Some(*key));
            }
        }
        if self.merged_in.is_some_and(|generation| generation != trust.view().generation()) {
            return Ok(trust.view().roots().first().copied());
        }
        // Even if a merged subtree is cut off, one of its keys may be trusted under another sponsor.
        Ok(self
            .merged_subtrees
            .iter()
            .next()
            .and_then(|subtree| subtree.last().or(trust.view().roots().first()).copied()))
    }

    /// Whether the revocation of a key on `chain` was certainly declined.
    pub fn is_surely_on(&self, chain: &[Key]) -> bool {
        chain.iter().any(|key| self.first_subtrees.contains_key(key))
    }

    fn insert(&mut self, key: Key, first_subtree: Subtree, view: &View) -> Result<()> {
        if self.listed.contains(&key) && self.merged_subtrees.holds(&first_subtree) {
            return Ok(());
        }
        let cap = view.caps().declined_revocations;
        self.first_subtrees.insert(key, first_subtree.clone());
        if self.first_subtrees.len() > cap && !self.merged_subtrees.holds(&first_subtree) {
            if self.merged_in.is_none() {
                (self.merged_in, self.read_up_to) = (Some(view.generation()), view.end());
            }
            self.merged_subtrees.insert(&busiest_subtree(self.first_subtrees.values()), cap);
        }
        let merged = self
            .first_subtrees
            .iter()
            .filter(|(_, first_subtree)| self.merged_subtrees.holds(first_subtree))
            .map(|(key, _)| key);
        add_slots(view, merged.clone(), &mut self.merged_slots)?;
        if self.listed.len() >= MAX_LISTED {
            self.listed.clear();
        }
        self.listed.extend(merged);
        self.first_subtrees.retain(|_, first_subtree| !self.merged_subtrees.holds(first_subtree));
        Ok(())
    }

    /// Adds the slots that the merged keys have gained since the log was last read.
    fn catch_up_with_log(&mut self, view: &View) -> Result<()> {
        for record in view.records_from(self.read_up_to) {
            let record = record?;
            if view.missing(&record.fact)?.is_none()
                && let Some(link) = view.link_from(record)?
                && self.may_be_merged(view, &link.enrollment().key)?
            {
                self.merged_slots.insert(&link.subtree(), view.caps().left_out);
            }
        }
        self.read_up_to = view.end();
        Ok(())
    }
}

/// Adds the live subtrees of those `keys` that are not revoked.
fn add_slots<'k>(view: &View, keys: impl Iterator<Item = &'k Key>, subtrees: &mut SubtreeSet) -> Result<()> {
    let (cap, mut seen) = (view.caps().left_out, 0);
    for key in keys {
        if view.is_revoked(key)? {
            continue;
        }
        if view.roots().contains(key) {
            subtrees.insert(&Subtree::from_iter([*key]), cap);
        }
        for link in view.enrollments(key)? {
            let link = link?;
            seen += 1;
            if seen > MAX_SLOTS {
                subtrees.insert(&Subtree::default(), cap);
                return Ok(());
            }
            if view.first_revoked(&link.chain)?.is_none() {
                subtrees.insert(&link.subtree(), cap);
            }
        }
    }
    Ok(())
}

impl Ledger {
    pub(crate) fn declined(&self) -> Arc<Declined> {
        self.declined.lock().clone()
    }

    /// The subtrees for which this device is no witness, because it may still trust a key there whose
    /// revocation it has declined.
    pub fn unvouched_subtrees(&self, view: &View) -> Result<SubtreeSet> {
        let mut declined = self.declined();
        if declined.merged_in == Some(view.generation()) && declined.read_up_to < view.end() {
            // Read the log without the lock, which questions need.
            let before = declined.clone();
            Arc::make_mut(&mut declined).catch_up_with_log(view)?;
            let mut kept = self.declined.lock();
            if Arc::ptr_eq(&kept, &before) {
                *kept = declined.clone();
            }
        }
        let mut subtrees = declined.merged_slots.clone();
        if declined.merged_in.is_some_and(|generation| generation != view.generation()) {
            subtrees.insert(&Subtree::default(), 1);
        }
        add_slots(view, declined.first_subtrees.keys(), &mut subtrees).map(|()| subtrees)
    }

    /// Remembers the valid revocations among `facts` whose keys are not revoked yet. From a peer, only those
    /// of keys that are known here count. The signatures must have been verified.
    pub(super) fn note_declined<'f>(
        &self,
        source: FactSource,
        facts: impl Iterator<Item = &'f Fact>,
    ) -> Result<()> {
        let view = self.store().view()?;
        for revocation in facts.filter_map(Fact::revocation) {
            if let Some(key) = revocation.revoked_key()
                && validity::check(&view, &self.charter, revocation)?.is_ok()
                && !view.is_revoked(&key)?
                && let Some(first_subtree) =
                    view.first_subtree(&key)?
                        .or(matches!(source, FactSource::Operator).then(Subtree::default))
            {
                Arc::make_mut(&mut self.declined.lock()).insert(key, first_subtree, &view)?;
            }
        }
        Ok(())
    }
}
