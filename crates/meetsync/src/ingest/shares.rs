//! Sharing out the disk's reserve, so that a thief cannot use it up by revoking keys of its own.
//!
//! What a fact takes of the reserve is a debt of every key on its chain, or for a revocation, of the revoked key
//! and its chain. A fact fits while more room is left than those debts add up to. So a subtree at depth `d` stops at
//! `1 / (d + 1)` of the reserve however many keys it makes, and as much again is left for the subtrees beside it.
//!
//! The debts are worked out from the end of the log, so a restart forgives none.

use std::collections::HashMap;

use crate::fact::{Fact, Key};
use crate::store::{Record, Reserve, Result, Subtree, View};
use crate::trust::Moment;

/// The bytes of the reserve that each key owes.
pub(super) struct Debts {
    as_of: Moment,
    /// The room that is left, if nothing but this store has taken any.
    left: u64,
    by_key: HashMap<Key, u64>,
}

/// What one fact would take, and who would owe it.
pub(super) struct Cost {
    pub payers: Subtree,
    pub bytes: u64,
}

/// The reserve, during one commit.
pub(super) struct Shares<'a> {
    debts: &'a Debts,
    /// What this commit adds to them.
    promised: HashMap<Key, u64>,
    left: u64,
}

impl Debts {
    /// Brings those that were kept up to date. The caller holds the commit lock.
    pub fn update<'a>(kept: &'a mut Option<Self>, view: &View, reserve: &Reserve) -> Result<&'a Self> {
        let mut debts =
            kept.take().filter(|kept| kept.as_of.generation == view.generation()).unwrap_or_else(|| {
                // Nothing is sealed while the disk is tight, so all that lies in the reserve is unsealed.
                let left = reserve.left.saturating_add(reserve.used);
                Self {
                    as_of: Moment { end: view.unsealed_from(), ..Moment::of(view) },
                    left,
                    by_key: HashMap::new(),
                }
            });
        let start = debts.as_of.end.max(view.end().saturating_sub(reserve.used));
        for record in view.records_from(debts.as_of.end) {
            let Record { fact, at, pending, .. } = record?;
            if fact.as_roster().is_some() {
                // The reserve takes no roster, so there was still room then.
                debts.by_key.clear();
            } else if at >= start && !pending && view.missing(&fact)?.is_empty() {
                let cost = Cost { payers: payers(view, &fact)?, bytes: fact.bytes().len() as u64 };
                charge(&mut debts.by_key, &cost);
            }
        }
        debts.as_of.end = view.end();
        debts.left = debts.left.saturating_sub(view.end() - start);
        debts.scale_to(reserve.left);
        Ok(kept.insert(debts))
    }

    /// Other programs take room and give it back. That is no subtree's doing, so each keeps its proportion.
    fn scale_to(&mut self, left: u64) {
        if left.abs_diff(self.left) > left / 32 {
            let ratio = left as f64 / self.left.max(1) as f64;
            self.by_key.values_mut().for_each(|debt| *debt = ((*debt as f64 * ratio) as u64).min(left));
            self.left = left;
        }
    }
}

impl<'a> Shares<'a> {
    /// A revocation with two long chains is smaller.
    const MAX_FORGIVEN_BYTES: u64 = 16 << 10;

    pub fn new(debts: &'a Debts, left: u64) -> Self {
        Self { debts, promised: HashMap::new(), left }
    }

    /// Sets room aside for all of `costs`, or for none, and says which.
    ///
    /// If they put an end to a key, what that key owes is not held against them: a thief must not be able to
    /// spend the room for its own revocation. Those that are not urgent stop sooner, and leave room for those that are.
    pub fn take(&mut self, costs: &[&Cost], ends: Option<&Key>, is_urgent: bool) -> bool {
        let bytes: u64 = costs.iter().map(|cost| cost.bytes).sum();
        let forgiven = ends.filter(|_| bytes <= Self::MAX_FORGIVEN_BYTES).map_or(0, |key| self.debt(key));
        let owed =
            |cost: &&Cost| cost.payers.iter().map(|key| self.debt(key).saturating_sub(forgiven)).sum::<u64>();
        let owed = costs.iter().map(owed).max().unwrap_or(0) * if is_urgent { 1 } else { 2 };
        let fits = owed + bytes <= self.left;
        if fits {
            self.left -= bytes;
            costs.iter().for_each(|cost| charge(&mut self.promised, cost));
        }
        fits
    }

    fn debt(&self, key: &Key) -> u64 {
        [&self.debts.by_key, &self.promised].iter().filter_map(|debts| debts.get(key)).sum()
    }
}

fn payers(view: &View, fact: &Fact) -> Result<Subtree> {
    let Some(revocation) = fact.as_revocation() else { return view.chain_of(fact) };
    let target = view.named_link(&revocation.enrollment)?;
    Ok(target.map(|link| link.chain.clone()).unwrap_or_default().child(revocation.key))
}

fn charge(debts: &mut HashMap<Key, u64>, cost: &Cost) {
    cost.payers.iter().for_each(|key| *debts.entry(*key).or_default() += cost.bytes);
}
