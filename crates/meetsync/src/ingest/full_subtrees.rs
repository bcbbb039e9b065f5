//! Remembers the subtrees that are full or nearly full. This saves work and feeds the warnings. It never
//! declines a fact.

use itertools::Itertools;

use super::Ledger;
use super::allowance::{AllowanceUse, Overflow};
use crate::store::{Generation, Result, Subtree, View, Watched, busiest_subtree};

/// In a large store an allowance grows with every fact elsewhere. A full subtree counts as having room again
/// only once `1 / SLACK_PART` of it is free.
const SLACK_PART: u64 = 1024;

/// The subtrees in which a peer's fact has not fitted.
#[derive(Default)]
pub(super) struct KnownFull {
    /// A compaction frees room.
    generation: Generation,
    overflows: Vec<Overflow>,
}

impl Ledger {
    /// The subtrees that have declined a fact, and are still full.
    pub(crate) fn known_full(&self, view: &View) -> Result<Vec<Overflow>> {
        let known = self.known_full.lock();
        let overflows =
            if known.generation == view.generation() { known.overflows.clone() } else { Vec::new() };
        drop(known);
        let mut full = Vec::new();
        for overflow in overflows {
            if self.is_still_full(view, &overflow)? {
                full.push(overflow);
            } else {
                self.known_full.lock().overflows.retain(|known| known.subtree != overflow.subtree);
            }
        }
        Ok(full)
    }

    /// Whether it is live, and it has not gained enough room to be worth another try.
    pub(crate) fn is_still_full(&self, view: &View, Overflow { subtree, cost }: &Overflow) -> Result<bool> {
        let AllowanceUse { used, allowance } = self.options.allowances.level(view, subtree)?;
        Ok(used + cost > allowance - allowance / SLACK_PART && view.first_revoked(subtree)?.is_none())
    }

    pub(super) fn note_overflow(&self, view: &View, overflow: Overflow) {
        let known = &mut *self.known_full.lock();
        if std::mem::replace(&mut known.generation, view.generation()) != view.generation() {
            known.overflows.clear();
        }
        known.overflows.retain(|known| known.subtree != overflow.subtree);
        known.overflows.push(overflow);
        if known.overflows.len() > view.caps().known_full {
            let busiest_subtree = busiest_subtree(known.overflows.iter().map(|known| &known.subtree));
            let inside =
                known.overflows.iter().enumerate().filter(|(_, known)| busiest_subtree.holds(&known.subtree));
            let (narrowest, _) = inside
                .max_by_key(|(_, known)| known.subtree.len())
                .expect("the busiest subtree has an entry");
            known.overflows.remove(narrowest);
        }
    }

    /// Records subtrees that near their allowances, for the warnings. A failure loses no fact, so it is only
    /// logged.
    ///
    /// Growth counts from the `earlier` view, or a subtree that filled in one commit would seem not to have
    /// grown.
    pub(super) fn watch(&self, earlier: &View, mut new: Vec<Subtree>) {
        let watched = self.store().watched();
        new.retain(|subtree| watched.iter().all(|old| old.subtree != *subtree));
        if !new.is_empty()
            && let Err(error) = self.add_watched(earlier, watched, new)
        {
            tracing::warn!(%error, "could not note a subtree that nears its allowance");
        }
    }

    fn add_watched(&self, earlier: &View, before: Vec<Watched>, new: Vec<Subtree>) -> Result<()> {
        let (view, since) = (self.store().view()?, self.options.clock.date());
        let mut all = before.clone();
        for subtree in new {
            all.push(Watched {
                cost: self.options.allowances.level(earlier, &subtree)?.used,
                subtree,
                since,
            });
        }
        let (mut kept, mut former) = (Vec::new(), Vec::new());
        for one in all.into_iter().sorted_by_key(|one| (one.subtree.len(), one.since, one.subtree.clone())) {
            if kept.len() < view.caps().watched_subtrees && view.first_revoked(&one.subtree)?.is_none() {
                let is_nearly_full = self.options.allowances.level(&view, &one.subtree)?.is_nearly_full();
                if is_nearly_full { kept.push(one) } else { former.push(one) }
            }
        }
        // Those that have got room since may still lack revocations.
        kept.extend(former);
        kept.truncate(view.caps().watched_subtrees);
        let is_same = kept.iter().map(|one| &one.subtree).eq(before.iter().map(|one| &one.subtree));
        if is_same { Ok(()) } else { self.store().set_watched(kept) }
    }
}
