//! The revocations that a full or failing disk has declined. Until the device restarts, no yes rests on their keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Ledger;
use crate::fact::{Fact, Key};
use crate::store::{Generation, Result, Subtree, Subtrees, View, Wanted, crowded};
use crate::trust::{Trust, validity};

/// If a declined key has more enrollments than this, the device is no witness at all while any of them is live.
const MAX_SLOTS: usize = 64;

/// A key is filed under its [home](View::home), which a thief cannot move into or out of its own subtree.
#[derive(Clone, Default)]
pub(crate) struct Declined {
    homes: BTreeMap<Key, Subtree>,
    /// Where they were too many to remember singly. Any key whose home is in there may be among them.
    crowds: Subtrees,
    /// The log in which the first crowd was noted. In another, a key's first enrollment may be gone and its home elsewhere.
    crowded_in: Option<Generation>,
}

impl Declined {
    pub fn is_empty(&self) -> bool {
        self.homes.is_empty() && self.crowds.is_empty()
    }

    /// The first key of `chain` that may be revoked.
    pub fn first_on(&self, view: &View, chain: &[Key]) -> Result<Option<Key>> {
        for key in chain {
            if self.homes.contains_key(key) || self.may_be_in_crowd(view, key)? {
                return Ok(Some(*key));
            }
        }
        Ok(None)
    }

    fn may_be_in_crowd(&self, view: &View, key: &Key) -> Result<bool> {
        let Some(generation) = self.crowded_in else { return Ok(false) };
        Ok(generation != view.generation() || view.home(key)?.is_some_and(|home| self.crowds.holds(&home)))
    }

    /// One key on which no yes may rest, or else the top of a subtree in which none may.
    pub fn any(&self, trust: &Trust) -> Result<Option<Key>> {
        for key in self.homes.keys() {
            if trust.looks_trusted(key)? {
                return Ok(Some(*key));
            }
        }
        if self.crowded_in.is_some_and(|generation| generation != trust.view().generation()) {
            return Ok(trust.view().roots().first().copied());
        }
        for crowd in self.crowds.iter() {
            if trust.is_live(crowd)? {
                return Ok(crowd.last().or(trust.view().roots().first()).copied());
            }
        }
        Ok(None)
    }

    /// Whether a key on `chain` is among them for certain.
    pub fn is_surely_on(&self, chain: &[Key]) -> bool {
        chain.iter().any(|key| self.homes.contains_key(key))
    }

    fn insert(&mut self, key: Key, home: Subtree, view: &View) {
        let cap = view.caps().declined_revocations;
        if !self.crowds.holds(&home) {
            self.homes.insert(key, home);
        }
        if self.homes.len() > cap {
            self.crowded_in.get_or_insert(view.generation());
            self.crowds.insert(&crowded(self.homes.values()), cap);
            self.homes.retain(|_, home| !self.crowds.holds(home));
        }
    }
}

impl Ledger {
    pub(crate) fn declined(&self) -> Arc<Declined> {
        self.declined.lock().clone()
    }

    /// The subtrees for which it is no witness, since it may still trust a key there whose revocation it has declined.
    pub(crate) fn in_doubt(&self, view: &View) -> Result<Subtrees> {
        let declined = self.declined();
        let mut subtrees = declined.crowds.clone();
        for (key, home) in &declined.homes {
            if !view.is_revoked(key)? {
                // To list a thief's many slots at every meeting would cost too much.
                let slots = match view.has_more_enrollments_than(key, MAX_SLOTS)? {
                    true => view.is_enrolled(key)?.then(Subtree::default).into_iter().collect(),
                    false => view
                        .live_enrollments(key, Wanted::ANY, MAX_SLOTS)?
                        .iter()
                        .map(|link| link.subtree())
                        .collect::<Vec<_>>(),
                };
                for subtree in slots.into_iter().chain(view.roots().contains(key).then(|| home.clone())) {
                    subtrees.insert(&subtree, view.caps().left_out);
                }
            }
        }
        Ok(subtrees)
    }

    /// Remembers the valid revocations among `facts` whose keys are known here and not revoked.
    /// Their signatures must be good.
    pub(super) fn note_declined<'f>(&self, facts: impl Iterator<Item = &'f Fact>) -> Result<()> {
        let view = self.store().view()?;
        for revocation in facts.filter_map(Fact::revocation) {
            if let Some(key) = revocation.revoked_key()
                && validity::check(&view, &self.charter, revocation)?.is_ok()
                && !view.is_revoked(&key)?
                && let Some(home) = view.home(&key)?
            {
                Arc::make_mut(&mut self.declined.lock()).insert(key, home, &view);
            }
        }
        Ok(())
    }
}
