//! What may be sent, and what may be taken: accepted facts and evidence.

use std::collections::BTreeSet;

use itertools::Itertools;
use meetsync::fact::{Fact, Key};

use super::{Checked, Model, Observer, demand};

impl Observer {
    /// Judges what a call into a meeting brought, in the order in which it was stored. `peer_held` is what an honest
    /// peer held when the meeting began.
    pub fn check_taken(&self, arrived: &[Fact], peer_held: Option<&Model>) -> Checked {
        let (model, is_own) = (&self.model, |fact: &Fact| self.handed_in.contains(&fact.id()));
        let (mut revoked, mut worthy) = (self.before.revoked.clone(), Vec::new());
        for fact in arrived {
            let is_live = model.chain(fact).all(|key| !revoked.contains(&key));
            let is_enrolled = |key| model.grants_of(key).any(|grant| self.before.spares(&grant.above));
            let is_evidence =
                fact.as_revocation().is_some_and(|r| revoked.insert(r.key) && is_enrolled(r.key));
            worthy.extend((is_live || is_evidence).then_some(fact));
        }
        let taken = arrived.iter().filter(|fact| !is_own(fact)).collect_vec();
        let worthy = model.with_names(worthy);
        let junk = taken.iter().find(|fact| !worthy.contains(&fact.id()));
        demand!(CutOffTaken, junk.is_none(), "it took {junk:?}, which is neither accepted nor evidence");

        for (fact, enrollment) in taken.iter().filter_map(|fact| Some((fact, fact.as_enrollment()?))) {
            let keys = model.chain(fact).chain([enrollment.key]).collect_vec();
            let is_alone = model.spares(&keys) && peer_held.is_some_and(|peer| !peer.spares(&keys));
            demand!(RevokedOnArrival, !is_alone, "it got {fact:?} without the revocation on {keys:?}");
        }
        self.check_allowances(&taken)
    }

    /// Judges the facts of one message in a full meeting, by what was `known` when it began to leave. Evidence may
    /// be chosen a little before that, so it is judged by what was held `at_start`.
    pub fn check_sent(&self, sent: &[Fact], known: &Model, at_start: &Model) -> Checked {
        let model = &self.model;
        let has_live_revocation = |key: Key| {
            let revokes = |fact: &&Fact| fact.as_revocation().is_some_and(|r| r.key == key);
            at_start.valid.values().filter(revokes).any(|fact| model.is_live(fact))
        };
        let is_worthy = |fact: &&Fact| {
            let chain = model.chain(fact).collect_vec();
            let Some(revocation) = fact.as_revocation() else { return known.spares(&chain) };
            let is_enrolled = model.grants_of(revocation.key).any(|grant| at_start.spares(&grant.above));
            at_start.spares(&chain) || (is_enrolled && !has_live_revocation(revocation.key))
        };
        let worthy = model.with_names(sent.iter().filter(|fact| model.holds(fact)).filter(is_worthy));
        let junk = sent.iter().find(|fact| !worthy.contains(&fact.id()));
        demand!(CutOffSent, junk.is_none(), "it sent {junk:?}, which is neither accepted nor evidence");
        Ok(())
    }

    /// Outside a full meeting a device sends only revocations and its own enrollments, with what they name.
    pub fn check_shown(&self, shown: &[Fact]) -> Checked {
        let is_fit = |fact: &&Fact| fact.as_revocation().is_some() || fact.subject() == Some(self.key);
        let fit: BTreeSet<_> = self.model.with_names(shown.iter().filter(is_fit));
        let more = shown.iter().find(|fact| !fit.contains(&fact.id()));
        demand!(Admission, more.is_none(), "it showed {more:?} outside a full meeting");
        Ok(())
    }
}
