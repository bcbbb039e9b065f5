//! Agreements with partial witnesses that have lost their place among the usual agreements, listed by scope.
//!
//! Such a witness speaks only for the scopes that it keeps. So a depot that has met nobody else since its start needs
//! an agreement for each of thousands of teams. A question takes only the few agreements of its own scopes, and only if
//! it is refused without them. These agreements are not among those that an idle device saves.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use super::Agreement;
use super::agreements::least_needed;
use crate::fact::Scope;
use crate::store::address::Span;

/// This many agreements stay for one scope, so that a cut meeting or a thief who claims that scope does not leave it
/// with none.
const MOST_FOR_A_SCOPE: usize = 4;
/// What an agreement takes in memory beside its lists, and an entry of those beside its addresses.
const AGREEMENT_BYTES: usize = 1024;
const ENTRY_BYTES: usize = 128;

/// Clones are cheap, and never change.
#[derive(Clone, Default)]
pub(crate) struct TeamAgreements {
    /// In the order of their scopes. An agreement is listed, and counted, for each that its witness keeps.
    entries: Arc<Vec<TeamAgreement>>,
}

#[derive(Clone)]
struct TeamAgreement {
    scope: Scope,
    bytes: usize,
    agreement: Arc<Agreement>,
}

impl TeamAgreements {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Arc<Agreement>> {
        self.entries.iter().map(|entry| &entry.agreement)
    }

    /// Those whose witnesses speak for `scope`.
    pub fn about(&self, scope: &Scope) -> Vec<Arc<Agreement>> {
        let places = scope.and_above().flat_map(|kept| self.places_of(&kept));
        places.map(|at| self.entries[at].agreement.clone()).collect()
    }

    /// Takes an agreement if its witness is partial. Beyond `most_bytes`, the branch that has the most loses its oldest.
    pub(super) fn add(&mut self, new: &Arc<Agreement>, period: Duration, most_bytes: usize) {
        let Some(keep) = &new.witness_keep else { return };
        self.retain(|old| {
            let is_outdated =
                old.generation < new.generation || new.as_of.saturating_sub(old.as_of) >= period;
            !(is_outdated || (old.meeting == new.meeting && new.replaces(old)))
        });
        for scope in keep.scopes() {
            let entry =
                TeamAgreement { scope: scope.clone(), bytes: memory_bytes(new), agreement: new.clone() };
            let at = self.places_of(scope).start;
            Arc::make_mut(&mut self.entries).insert(at, entry);
            if self.places_of(scope).len() > MOST_FOR_A_SCOPE {
                self.evict_among(self.places_of(scope));
            }
        }
        while self.entries.iter().map(|entry| entry.bytes).sum::<usize>() > most_bytes {
            self.evict_among(0..self.entries.len());
        }
    }

    pub(super) fn retain(&mut self, stays: impl Fn(&Agreement) -> bool) {
        if !self.entries.iter().all(|entry| stays(&entry.agreement)) {
            Arc::make_mut(&mut self.entries).retain(|entry| stays(&entry.agreement));
        }
    }

    /// Has `narrow` take `spans` out of those that are affected, and have any of them.
    pub(super) fn withdraw(
        &mut self,
        spans: &[Span],
        is_affected: impl Fn(&Agreement) -> bool,
        narrow: impl Fn(&mut Agreement),
    ) {
        let has_any = |it: &Agreement| is_affected(it) && spans.iter().any(|span| it.spans.overlaps(span));
        for at in self.entries.iter().positions(|entry| has_any(&entry.agreement)).collect_vec() {
            let entry = &mut Arc::make_mut(&mut self.entries)[at];
            narrow(Arc::make_mut(&mut entry.agreement));
            entry.bytes = memory_bytes(&entry.agreement);
        }
    }

    fn places_of(&self, scope: &Scope) -> std::ops::Range<usize> {
        self.entries.partition_point(|entry| entry.scope < *scope)
            ..self.entries.partition_point(|entry| entry.scope <= *scope)
    }

    fn evict_among(&mut self, places: std::ops::Range<usize>) {
        let newest_first =
            places.sorted_by_key(|at| std::cmp::Reverse(self.entries[*at].agreement.as_of)).collect_vec();
        let agreements = Vec::from_iter(newest_first.iter().map(|at| self.entries[*at].agreement.clone()));
        Arc::make_mut(&mut self.entries).remove(newest_first[least_needed(&agreements, Duration::MAX)]);
    }
}

fn memory_bytes(agreement: &Agreement) -> usize {
    let Agreement { spans, shown, skipped, only_unvouched, full_at_witness, lacked_by_witness, .. } =
        agreement;
    let entries = [
        spans.len(),
        shown.len(),
        skipped.len(),
        only_unvouched.len(),
        full_at_witness.len(),
        lacked_by_witness.len(),
    ];
    let addresses: usize = spans.iter().map(|span| span.start.len() + span.end.len()).sum();
    AGREEMENT_BYTES + ENTRY_BYTES * entries.iter().sum::<usize>() + addresses + agreement.heads.memory_bytes()
}
