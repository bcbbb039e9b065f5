//! What a meeting has agreed on so far, and what it has given up as full.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::limits::{MAX_AGREED_SPANS, MAX_FULL_SUBTREES, MAX_STRANDED_SINGLY, MAX_UNSETTLED_NAMED};
use crate::fact::{Fact, Key};
use crate::store::address::{self, Span, Spans, Tier};
use crate::store::{Result, Subtree, View};

#[derive(Default)]
pub struct Progress {
    agreed: Spans,
    /// The part of that for which the peer vouched.
    vouched: Spans,
    /// The subtrees that either side takes no more of.
    full: Vec<Subtree>,
    full_spans: Spans,
    /// For each chain, how many of its facts have been stranded.
    stranded: BTreeMap<Subtree, usize>,
    /// Either side takes nothing but revocations.
    pub is_disk_full: bool,
    /// Counts every change.
    pub changes: u64,
}

impl Progress {
    pub fn agree(&mut self, span: Span, peer_vouches: bool) {
        if self.agreed.len().max(self.vouched.len()) < MAX_AGREED_SPANS {
            self.changes += 1;
            if peer_vouches {
                self.vouched.insert(span.clone());
            }
            self.agreed.insert(span);
        }
    }

    pub fn note_full(&mut self, subtree: &Subtree) {
        if subtree.is_empty() {
            self.is_disk_full = true;
        } else if self.full.len() < MAX_FULL_SUBTREES && !self.full.contains(subtree) {
            self.changes += 1;
            self.full.push(subtree.clone());
            Tier::ALL.iter().for_each(|tier| self.give_up(tier.subtree(subtree)));
        }
    }

    /// Gives up on what a declined group has outside the full subtree, and no more. That is a revocation which
    /// names an enrollment in there, and the slots of the key that it revokes.
    pub fn note_stranded(&mut self, view: &View, group: &[Fact]) -> Result<()> {
        let revoked = group.iter().filter_map(|fact| Some(fact.as_revocation()?.key)).collect_vec();
        for fact in group.iter().filter(|fact| fact.subject().is_some_and(|key| revoked.contains(&key))) {
            if self.is_disk_full || view.missing(fact)?.contains(&fact.via()) {
                continue;
            }
            let chain = view.chain_of(fact)?;
            if self.full.iter().any(|full| full.holds(&chain)) || self.full_spans.len() >= MAX_AGREED_SPANS {
                continue;
            }
            let count = self.stranded.entry(chain.clone()).or_default();
            *count += 1;
            let are_many = *count > MAX_STRANDED_SINGLY;
            let spans = match fact.as_enrollment() {
                Some(body) => {
                    let tiers = [Tier::of_mark(body.role), Tier::of_enrollment(body.role)];
                    let slots = tiers.map(|tier| match are_many {
                        true => tier.slots(&chain, body.role),
                        false => tier.slot(&chain, body.role, &body.key),
                    });
                    [&slots[..], &Tier::ALL.map(|tier| tier.subtree(&chain.child(body.key)))].concat()
                }
                None if are_many => vec![address::others(&chain)],
                None => vec![address::exactly(&chain, fact)],
            };
            self.changes += 1;
            spans.into_iter().for_each(|span| self.give_up(span));
        }
        Ok(())
    }

    fn give_up(&mut self, span: Span) {
        self.vouched.remove(span.clone());
        self.full_spans.insert(span);
    }

    /// Allowances grow with the store, so what was full may have room by now.
    pub fn forget_full(&mut self) {
        self.full.clear();
        self.stranded.clear();
        self.full_spans.clear();
    }

    pub fn room(&self) -> usize {
        let spans = [&self.agreed, &self.vouched, &self.full_spans].into_iter().flat_map(Spans::iter);
        let chains = self.stranded.keys().map(|chain| 4 * size_of::<Subtree>() + size_of_val(&chain[..]));
        spans.map(|span| 2 * size_of::<Span>() + span.start.len() + span.end.len()).chain(chains).sum()
    }

    pub fn vouched(&self) -> &Spans {
        &self.vouched
    }

    pub fn is_complete(&self) -> bool {
        self.covers(&address::everything())
    }

    pub fn covers(&self, span: &Span) -> bool {
        self.agreed.gaps(span).next().is_none()
    }

    /// Why a meeting that ran to its end is not complete.
    pub fn obstacle(&self) -> Option<&'static str> {
        match (self.is_complete(), self.is_disk_full, self.full.is_empty()) {
            (true, ..) => None,
            (_, true, _) => Some("facts were declined, since a disk is full"),
            (_, _, false) => Some("facts were declined, since a subtree has used up its allowance"),
            _ => Some("some facts could not be reconciled"),
        }
    }

    /// Whether all from the start of `extent` to its end, that included, has been given up on.
    pub fn has_given_up(&self, extent: &Span) -> bool {
        self.full_spans.get(&extent.start).is_some_and(|span| span.contains(&extent.end))
    }

    /// The parts of `span` that lie in no full subtree.
    pub fn outside_full(&self, span: &Span) -> Vec<Span> {
        self.full_spans.gaps(span).collect()
    }

    /// What is neither agreed nor full.
    pub fn open_spans(&self) -> Vec<Span> {
        self.agreed.gaps(&address::everything()).flat_map(|gap| self.outside_full(&gap)).collect()
    }

    /// Whether the peer has vouched for all that is not full.
    pub fn is_exhaustive(&self) -> bool {
        self.vouched.gaps(&address::everything()).all(|gap| self.outside_full(&gap).is_empty())
    }

    /// The keys whose subtrees hold all that is not agreed, if they are few and narrower than a root's.
    pub fn unsettled(&self) -> Option<Vec<Key>> {
        let everything = address::everything();
        let subtrees = self.agreed.gaps(&everything).map(|gap| address::subtree_around(&gap));
        let mut widest: Vec<Subtree> = Vec::new();
        for subtree in subtrees.sorted() {
            if !widest.last().is_some_and(|last| last.holds(&subtree)) {
                widest.push(subtree);
            }
        }
        let is_narrow = widest.len() <= MAX_UNSETTLED_NAMED && widest.iter().all(|subtree| subtree.len() > 1);
        is_narrow.then(|| widest.iter().filter_map(|subtree| subtree.last().copied()).collect())
    }
}
