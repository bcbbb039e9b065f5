//! Tracks the **unstored revocations**: valid revocations that the device has seen, but that are not in force.
//!
//! Either the WAL had no room for the revocation and kept only the key's name, or the store cannot take it. No yes
//! rests on such a key, the key gets no meeting, and the device is no witness for it. That ends when the revocation is
//! in force, whoever brings it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::RevocationWal;
use super::contents::Contents;
use crate::fact::{Fact, Key};
use crate::revocations::{Name, WalRecord};
use crate::store::{Generation, Position, Record, Result, Store, Subtree, SubtreeSet, View};

#[derive(Clone, Default)]
pub(super) struct UnstoredRevocations(Arc<BTreeSet<Name>>);

pub(in crate::revocations) fn name_of(key: &Key) -> Name {
    key.0.as_chunks().0[0]
}

pub(in crate::revocations) fn revoked_name(revocation: &Fact) -> Option<Name> {
    revocation.revoked_key().as_ref().map(name_of)
}

impl RevocationWal {
    pub(in crate::revocations) fn has_unstored_revocation(&self, name: &Name) -> bool {
        self.unstored_revocations.lock().0.contains(name)
    }

    pub(super) fn note_unstored(&self, names: impl Iterator<Item = Name>) {
        let unstored_revocations = &mut self.unstored_revocations.lock().0;
        for name in names {
            _ = unstored_revocations.contains(&name) || Arc::make_mut(unstored_revocations).insert(name);
        }
    }

    /// Forgets each key of which the WAL has neither the name nor a revocation that the store could not take.
    pub(super) fn review_unstored_revocations(&self, contents: &Contents) {
        let mut names =
            BTreeSet::from_iter(self.unapplied.lock().iter().filter_map(|(it, _)| revoked_name(it)));
        names.extend(contents.records().iter().flat_map(WalRecord::names));
        let unstored_revocations = &mut self.unstored_revocations.lock().0;
        if **unstored_revocations != names {
            *unstored_revocations = names.into();
        }
    }
}

impl UnstoredRevocations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The same set of keys always gives the same bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flatten().copied().collect()
    }

    /// This set, with `keys` added.
    pub fn with(mut self, keys: impl Iterator<Item = Key>) -> Self {
        keys.for_each(|key| _ = Arc::make_mut(&mut self.0).insert(name_of(&key)));
        self
    }

    pub fn is_on(&self, chain: &[Key]) -> bool {
        chain.iter().any(|key| self.0.contains(&name_of(key)))
    }
}

/// The subtrees of the keys with unstored revocations, under all their sponsors. There can be thousands of such keys,
/// so each is looked up only once.
#[derive(Clone)]
pub(super) struct Places {
    of: UnstoredRevocations,
    generation: Generation,
    read_up_to: Position,
    subtrees: SubtreeSet,
    /// How many enrollments `subtrees` stands for, and how many of those have been revoked or cut off since.
    placed: usize,
    revoked: usize,
    /// How many of those enrollments lie below each key.
    below: Arc<BTreeMap<Name, usize>>,
    /// Those of `subtrees` that are not cut off. A meeting asks for them at every step.
    live: SubtreeSet,
}

impl Places {
    fn updated(known: Option<Self>, unstored_revocations: UnstoredRevocations, view: &View) -> Result<Self> {
        let is_same = |known: &Self| Arc::ptr_eq(&known.of.0, &unstored_revocations.0);
        let holds = |known: &Self| {
            // A later view has no place for a key whose revocation it holds.
            known.generation == view.generation()
                && known.read_up_to <= view.end()
                && (is_same(known) || known.of.0.is_subset(&unstored_revocations.0))
        };
        let known = known.filter(holds).unwrap_or_else(|| Self {
            of: UnstoredRevocations::default(),
            generation: view.generation(),
            read_up_to: view.end(),
            subtrees: SubtreeSet::default(),
            placed: 0,
            revoked: 0,
            below: Arc::default(),
            live: SubtreeSet::default(),
        });
        if is_same(&known) && known.read_up_to == view.end() {
            return Ok(known);
        }
        let (mut subtrees, cap) = (known.subtrees.clone(), view.caps().left_out);
        let (mut placed, mut revoked, mut below) = (known.placed, known.revoked, known.below.clone());
        let mut add = |record: Result<Record>| -> Result<()> {
            let record = record?;
            if let Some(key) = record.fact.revoked_key()
                && let (has_unstored_revocation, cut_off) =
                    (unstored_revocations.is_on(&[key]), below.get(&name_of(&key)))
                && (has_unstored_revocation || cut_off.is_some())
                && view.is_first_to_revoke(&record)?
            {
                revoked += cut_off.unwrap_or(&0);
                revoked += if has_unstored_revocation {
                    view.enrollments_with_prefix(&name_of(&key))?.count()
                } else {
                    0
                };
            }
            if let Some(key) = record.fact.as_enrollment().map(|enrollment| enrollment.key)
                && unstored_revocations.is_on(&[key])
                && !view.is_revoked(&key)?
                && view.missing(&record.fact)?.is_none()
                && let Some(link) = view.link_from(record)?
                && view.first_revoked(&link.subtree())?.is_none()
            {
                subtrees.insert(&link.subtree(), cap);
                placed += 1;
                link.chain
                    .iter()
                    .for_each(|key| *Arc::make_mut(&mut below).entry(name_of(key)).or_default() += 1);
            }
            Ok(())
        };
        if !is_same(&known) {
            for name in unstored_revocations.0.difference(&known.of.0) {
                view.enrollments_with_prefix(name)?.try_for_each(&mut add)?;
            }
        }
        view.records_from(known.read_up_to).try_for_each(add)?;
        // A widened subtree stays even after the keys that it stands for are revoked, so the set is built anew. Waiting
        // until half of them are revoked bounds that work.
        if placed > cap && 2 * revoked >= placed {
            return Self::updated(None, unstored_revocations, view);
        }
        for root in view.roots().iter().filter(|root| unstored_revocations.is_on(&[**root])) {
            subtrees.insert(&Subtree::from_iter([*root]), cap);
        }
        let mut live = SubtreeSet::default();
        for subtree in subtrees.iter() {
            if view.first_revoked(subtree)?.is_none() {
                live.insert(subtree, cap);
            }
        }
        Ok(Self {
            of: unstored_revocations,
            read_up_to: view.end(),
            subtrees,
            placed,
            revoked,
            below,
            live,
            ..known
        })
    }
}

impl RevocationWal {
    /// Whether the WAL can drop this name. A name that was never checked against the store (`is_judged` is false) may
    /// be that of a key that nobody has enrolled.
    pub(super) fn is_settled(
        &self,
        store: &Store,
        view: &View,
        name: &Name,
        is_judged: bool,
    ) -> Result<bool> {
        let roots = view.roots().iter().filter(|root| name_of(root) == *name).map(|root| Ok(Some(*root)));
        for key in view.enrollments_with_prefix(name)?.map(|it| it.map(|it| it.fact.subject())).chain(roots) {
            if !key?.map_or(Ok(true), |key| view.is_revoked(&key))? {
                return Ok(false);
            }
        }
        Ok((!is_judged && store.is_confirmed()) || view.revoking_any(name)?.next().transpose()?.is_some())
    }

    /// The keys with unstored revocations. A key leaves this set once a later view has its revocation.
    pub(super) fn unstored_revocations(&self) -> UnstoredRevocations {
        self.unstored_revocations.lock().clone()
    }

    /// Looks up the subtrees of the keys with unstored revocations in advance, so that no meeting has to.
    pub(super) fn look_up_unstored_revocations(&self, store: &Store) {
        let unstored_revocations = self.unstored_revocations();
        _ = store.view().map(|view| self.subtrees_of(unstored_revocations, false, &view));
    }

    /// The live subtrees of the keys with `unstored_revocations`, or else the whole network.
    pub(super) fn subtrees_of(
        &self,
        unstored_revocations: UnstoredRevocations,
        is_alarm: bool,
        view: &View,
    ) -> SubtreeSet {
        let mut live = SubtreeSet::default();
        if unstored_revocations.is_empty() && !is_alarm {
            return live;
        }
        // The log is read without the lock.
        let known = self.places.lock().clone();
        match Places::updated(known, unstored_revocations, view) {
            Ok(places) if !is_alarm => {
                live = places.live.clone();
                *self.places.lock() = Some(places);
            }
            _ => _ = live.insert(&Subtree::default(), 1),
        }
        live
    }
}
