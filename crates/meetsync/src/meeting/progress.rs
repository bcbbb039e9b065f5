//! What a meeting has agreed on so far, and what it has given up as full.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::limits::{MAX_AGREED_SPANS, MAX_FULL_SUBTREES, MAX_STRANDED_SINGLY, MAX_UNSETTLED_NAMED};
use crate::fact::{Enrollment, Fact, Key};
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
    /// For each chain, how many of its enrollments have been stranded, and how many of its other facts.
    stranded: BTreeMap<(Subtree, bool), usize>,
    /// Where a revocation was declined. The digests there may have matched before it was known of.
    declined: Spans,
    /// Either side takes nothing but revocations.
    pub is_disk_full: bool,
    /// This side has, which unlike the peer's word can undo an agreement.
    pub has_declined_revocation: bool,
    /// Counts every change.
    pub changes: u64,
}

impl Progress {
    pub fn agree(&mut self, span: Span, peer_vouches: bool) {
        if self.agreed.len().max(self.vouched.len()) < MAX_AGREED_SPANS {
            for span in self.declined.gaps(&span) {
                self.changes += u64::from(
                    !self.covers(&span) || (peer_vouches && self.vouched.gaps(&span).next().is_some()),
                );
                if peer_vouches {
                    self.vouched.insert(span.clone());
                }
                self.agreed.insert(span);
            }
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
    /// names an enrollment in there, and the slots of the key that it revokes. The sender's other slots of that
    /// key stay open, since the peer knows nothing of those.
    pub fn note_stranded(&mut self, view: &View, group: &[Fact], was_declined_here: bool) -> Result<()> {
        let mut revoked = Vec::new();
        for (fact, key) in group.iter().filter_map(|fact| Some((fact, fact.as_revocation()?.key))) {
            let is_held_anyway = was_declined_here && view.get(&fact.id())?.is_some();
            if !is_held_anyway && !revoked.contains(&key) {
                revoked.push(key);
            }
        }
        if was_declined_here && !revoked.is_empty() && !self.has_declined_revocation {
            self.has_declined_revocation = true;
            self.changes += 1;
        }
        for fact in group.iter().filter(|fact| fact.subject().is_some_and(|key| revoked.contains(&key))) {
            if !view.missing(fact)?.contains(&fact.via()) {
                self.strand(&view.chain_of(fact)?, fact);
            }
        }
        for key in &revoked {
            for link in view.distinct_enrollments(key)? {
                let link = link?;
                if was_declined_here {
                    self.strand(&link.chain, &link.fact);
                } else {
                    let [mark, ..] = spans_of_slot(&link.chain, link.enrollment());
                    self.withdraw(&link.chain, mark);
                }
            }
        }
        Ok(())
    }

    fn strand(&mut self, chain: &Subtree, fact: &Fact) {
        let spans_if = |are_many| match (fact.as_enrollment(), are_many) {
            (Some(_), true) => Tier::ALL.map(|tier| tier.subtree(chain)).into(),
            (Some(enrollment), false) => spans_of_slot(chain, enrollment).into(),
            (None, true) => vec![address::others(chain)],
            (None, false) => vec![address::exactly(chain, fact)],
        };
        if spans_if(false).iter().all(|span| self.outside_full(span).is_empty()) {
            return;
        }
        let count = self.stranded.entry((chain.clone(), fact.as_enrollment().is_some())).or_default();
        *count += 1;
        for span in spans_if(*count > MAX_STRANDED_SINGLY) {
            let span = self.withdraw(chain, span);
            self.give_up(span);
        }
    }

    /// Takes back any agreement on a span below `chain`, and returns that span. Once there is no room to note more
    /// of them singly, it is widened to all that a root gave to one key.
    fn withdraw(&mut self, chain: &Subtree, mut span: Span) -> Span {
        if self.declined.len() >= MAX_AGREED_SPANS {
            span = Tier::of(&span.start).subtree(&chain.up_to(chain.len().min(2)));
        }
        if self.declined.gaps(&span).next().is_some() {
            self.changes += 1;
            self.agreed.remove(span.clone());
            self.vouched.remove(span.clone());
            self.declined.insert(span.clone());
        }
        span
    }

    fn give_up(&mut self, span: Span) {
        self.vouched.remove(span.clone());
        self.full_spans.insert(span);
    }

    /// Allowances grow with the store, so what was full may have room by now.
    pub fn forget_full(&mut self) {
        self.full.clear();
        self.stranded.clear();
        self.declined.clear();
        self.full_spans.clear();
    }

    pub fn room(&self) -> usize {
        let spans =
            [&self.agreed, &self.vouched, &self.full_spans, &self.declined].into_iter().flat_map(Spans::iter);
        let chains =
            self.stranded.keys().map(|(chain, _)| 4 * size_of::<Subtree>() + size_of_val(&chain[..]));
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

    /// Whether the peer has vouched for all that is not full. A full disk can have the whole network given up on,
    /// so then nothing may be left out.
    pub fn is_exhaustive(&self) -> bool {
        let may_be_left = |gap| !self.is_disk_full && self.outside_full(&gap).is_empty();
        self.vouched.gaps(&address::everything()).all(may_be_left)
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

/// Its mark, its enrollment, and what lies below it in each tier.
fn spans_of_slot(chain: &Subtree, enrollment: &Enrollment) -> [Span; 6] {
    let (role, key) = (enrollment.role, enrollment.key);
    let [mark, slot] =
        [Tier::of_mark(role), Tier::of_enrollment(role)].map(|tier| tier.slot(chain, role, &key));
    let [a, b, c, d] = Tier::ALL.map(|tier| tier.subtree(&chain.child(key)));
    [mark, slot, a, b, c, d]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The subtree of one of the first root's admins.
    fn admin(number: usize) -> Subtree {
        [Key([0; 32]), Key(crate::fact::FactId::of(&number.to_le_bytes()).0)].into_iter().collect()
    }

    fn agreed_except(left: impl IntoIterator<Item = Span>) -> Progress {
        let (mut progress, left) = (Progress::default(), Spans::from_iter(left));
        left.gaps(&address::everything()).for_each(|span| progress.agree(span, true));
        progress
    }

    #[test]
    fn a_peer_cannot_leave_any_number_of_agreed_stretches() {
        for vouches in [true, false] {
            let mut progress = Progress::default();
            (0..2 * MAX_AGREED_SPANS).for_each(|n| progress.agree(Tier::Rest.subtree(&admin(n)), vouches));
            assert_eq!(progress.agreed.len(), MAX_AGREED_SPANS);
            let addresses: usize = progress.agreed.iter().map(|span| span.start.len() + span.end.len()).sum();
            assert!((addresses..4 * addresses).contains(&progress.room()));
        }
    }

    #[test]
    fn a_peer_cannot_name_any_number_of_full_subtrees() {
        let mut progress = Progress::default();
        (0..4 * MAX_FULL_SUBTREES).for_each(|number| progress.note_full(&admin(number / 2)));
        assert_eq!(progress.full, (0..MAX_FULL_SUBTREES).map(admin).collect_vec());
    }

    #[test]
    fn a_full_subtree_is_neither_vouched_for_nor_asked_about_until_it_is_forgotten() {
        let (span, beside) = (Tier::Rest.subtree(&admin(1)), Tier::Members.subtree(&admin(1)));
        let mut progress = agreed_except([span.clone()]);
        let changes = progress.changes;
        assert!(!progress.is_exhaustive() && progress.vouched().overlaps(&beside));

        progress.note_full(&admin(1));
        assert!(progress.changes > changes && !progress.vouched().overlaps(&beside));
        assert!(progress.is_exhaustive() && progress.open_spans().is_empty());
        assert!(progress.has_given_up(&(span.start.clone()..span.start.clone())));
        assert!(!progress.has_given_up(&span));

        progress.forget_full();
        assert_eq!(progress.open_spans(), [span]);
    }

    #[test]
    fn a_few_narrow_subtrees_are_named_as_unsettled() {
        let unsettled = |subtrees: Vec<Subtree>| {
            agreed_except(subtrees.iter().map(|subtree| Tier::Rest.subtree(subtree))).unsettled()
        };
        let admins = |count| (0..count).map(admin).collect_vec();
        assert_eq!(unsettled(admins(MAX_UNSETTLED_NAMED)).map(|keys| keys.len()), Some(MAX_UNSETTLED_NAMED));
        assert_eq!(unsettled(admins(MAX_UNSETTLED_NAMED + 1)), None);
        assert_eq!(unsettled(vec![admin(0).up_to(1)]), None);
    }
}
