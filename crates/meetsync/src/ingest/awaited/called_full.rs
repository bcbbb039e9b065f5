//! Remembers that a key has reported its own subtree as full, or one below it.
//!
//! A device that holds only a part of that subtree cannot measure it, and neither can its teammates. So the report
//! overrules them for one period, also after a restart. It ends sooner if the key takes it back, or if a key on the
//! chain is revoked. Meanwhile the device is no witness for the subtree's teams (`lacks.rs`).

use std::time::Duration;

use itertools::Itertools;

use super::{Awaited, Class, Kind, Ledger, LedgerView, List, SAVES_PER_PERIOD, least_time_since};
use crate::fact::FactId;
use crate::store::{Result, Subtree, busiest_subtree};

impl Awaited {
    /// An entry for such a report. The entry's id is not that of any fact.
    fn called_full(witness: &Subtree, full: &Subtree, lasts: Duration) -> Self {
        let id = FactId::of(&postcard::to_stdvec(&(witness, full)).expect("these always have an encoding"));
        Self::new(id, full.clone(), Kind::CalledFull { witness_depth: witness.len(), lasts })
    }

    fn is_word_of(&self, witness: &Subtree) -> bool {
        matches!(self.kind, Kind::CalledFull { witness_depth, .. } if witness_depth == witness.len())
            && witness.holds(&self.chain)
    }

    /// How long it is waited for.
    pub(super) fn lasts(&self, period: Duration) -> Duration {
        if let Kind::CalledFull { lasts, .. } = self.kind { lasts } else { period }
    }
}

impl Ledger {
    /// Replaces the earlier reports of `witness` by what it has said in a meeting that began at `as_of`.
    pub(crate) fn note_called_full(
        &self,
        witness: &Subtree,
        full: &[Subtree],
        as_of: Duration,
        period: Duration,
    ) {
        let (started, now) = (*self.awaited.started.lock(), self.options.clock.uptime());
        let needed = period.saturating_sub(now.saturating_sub(as_of));
        self.awaited.change(|list| {
            let passed = least_time_since(list.as_of, started, now);
            list.facts.retain(|old| !old.is_word_of(witness) || full.contains(&old.chain));
            for full in full.iter().filter(|full| witness.holds(full)) {
                match list.facts.iter_mut().find(|old| old.is_word_of(witness) && old.chain == *full) {
                    None => list.facts.push(Awaited::called_full(witness, full, period)),
                    Some(old) => {
                        let waited =
                            old.waited.map_or(Duration::ZERO, |so_far| so_far.saturating_add(passed));
                        // A repeated report gets some time to spare, so that not every meeting writes the list.
                        if old.lasts(period).saturating_sub(waited) < needed {
                            let lasts = period.saturating_add(period / SAVES_PER_PERIOD);
                            *old = Awaited::called_full(witness, full, lasts);
                        }
                    }
                }
            }
            list.limit_called_full(self.store().caps().awaited_facts);
        });
    }
}

impl LedgerView<'_> {
    /// The first live subtree that has been called full and passes `test`.
    pub(crate) fn find_called_full(
        &self,
        test: impl Fn(&Subtree) -> Result<bool>,
    ) -> Result<Option<Subtree>> {
        for word in self.awaited.0.facts.iter().filter(|fact| fact.class() == Class::CalledFull) {
            if test(&word.chain)? && self.ledger.is_missing(self.view(), word)? {
                return Ok(Some(word.chain.clone()));
            }
        }
        Ok(None)
    }
}

impl List {
    /// Over the limit, the busiest subtree loses its narrowest report. So a thief pushes out only reports about her own
    /// subtree.
    fn limit_called_full(&mut self, most: usize) {
        let mut words = self.facts.iter().positions(|fact| fact.class() == Class::CalledFull).collect_vec();
        let mut dropped = Vec::new();
        while words.len() > most {
            let chain = |at: &usize| &self.facts[*at].chain;
            let busiest = busiest_subtree(words.iter().map(chain));
            let narrowest =
                words.iter().position_max_by_key(|at| (busiest.holds(chain(at)), chain(at).len()));
            dropped.push(self.facts[words.remove(narrowest.expect("there are too many"))].id);
        }
        self.facts.retain(|fact| !dropped.contains(&fact.id));
    }
}
