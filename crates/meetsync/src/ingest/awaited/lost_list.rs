//! Stands in for the revocations that a lost list may have awaited.
//!
//! The gap stops no answer about keys. So a start that finds the list lost awaits the revocation of any key. The first
//! review narrows that to the subtrees that can have been full, since a thief could otherwise stop every key by a flood
//! that meets a failing disk.

use super::{Awaited, Kind, Ledger};
use crate::fact::FactId;
use crate::ingest::gap::Cause;
use crate::store::{Result, Subtree, View};

impl Awaited {
    /// An entry for the revocation of any key below `top`. The entry's id is not that of any fact.
    pub(super) fn for_lost_list(top: Subtree) -> Self {
        let (cause, kind) = (Cause::LostList, Kind::Revocations { since: 0, names: None });
        let id = FactId::of(&postcard::to_stdvec(&(cause, &top)).expect("these always have an encoding"));
        Self { cause, ..Self::new(id, top, kind) }
    }

    /// Whether nothing is lost with `new`, as long as this entry is saved.
    pub(super) fn has_revocations_of(&self, new: &Awaited) -> bool {
        match (&self.kind, &new.kind) {
            (Kind::Revocations { names: Some(names), .. }, Kind::Revocations { names: Some(more), .. }) => {
                self.id == new.id && names.is_superset(more)
            }
            _ => self.id == new.id,
        }
    }
}

impl Ledger {
    /// The entries that replace `fact`, if that is the one which a start has made. A store that has lost its past cannot
    /// tell yet which subtrees are large.
    pub(super) fn narrow_lost_list(&self, view: &View, fact: &Awaited) -> Result<Option<Vec<Awaited>>> {
        if fact.cause != Cause::LostList || !fact.chain.is_empty() || self.has_lost_past() {
            return Ok(None);
        }
        Ok(Some(self.maybe_once_full(view)?.into_iter().map(Awaited::for_lost_list).collect()))
    }
}
