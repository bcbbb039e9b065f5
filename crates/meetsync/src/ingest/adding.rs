//! Takes facts from the device's own operator, or from a snapshot: all that are valid, and as pending those that may be.

use std::cmp::Reverse;
use std::collections::HashSet;

use itertools::Itertools;

use super::checking::are_urgent;
use super::commit_builder::{AddOutcome, CommitBuilder, FactSource};
use super::{Cause, Intake, Ledger, Refusal};
use crate::fact::{self, Fact, FactId, Verified};
use crate::platform::in_parallel;
use crate::store::{Prefetch, Record, Result, StoreError, Subtree, View};
use crate::trust::Trust;

type Guard<'a> = &'a mut dyn FnMut(&Trust) -> bool;

/// Facts that are ready for `add_checked` of the device that checked them.
#[derive(Default)]
pub struct CheckedFacts {
    facts: Vec<Result<Verified, Refusal>>,
    prefetch: Option<Prefetch>,
    are_of_snapshot: bool,
    /// The store for which the facts were checked. The results of lookups in one store would corrupt another.
    store: u64,
    /// The revocations and notices that another store had flagged as those of members.
    of_members: HashSet<FactId>,
    /// The places in `facts` of the revocations that it had stored as quiet. A later record may list the same one.
    quiet: HashSet<usize>,
    /// Those of them that it had flagged as having come before any enrollment.
    came_unenrolled: HashSet<FactId>,
}

impl CheckedFacts {
    pub(crate) fn merge(mut self, later: Self) -> Self {
        (self.store, self.are_of_snapshot) = (later.store, later.are_of_snapshot);
        self.quiet.extend(later.quiet.iter().map(|place| self.facts.len() + place));
        self.facts.extend(later.facts);
        self.of_members.extend(later.of_members);
        self.came_unenrolled.extend(later.came_unenrolled);
        self.prefetch = self.prefetch.into_iter().chain(later.prefetch).reduce(Prefetch::merge);
        self
    }
}

impl Ledger {
    /// Takes facts in any order, in one commit. Those whose `via` is missing are kept as pending.
    pub fn add<F: AsRef<[u8]>>(&self, raw: &[F]) -> Result<Vec<Intake>> {
        self.add_or_keep(self.check_facts(raw), false, None)
    }

    /// The part of [`Self::add`] that needs no lock. It changes nothing, and may run while earlier facts are committed.
    pub fn check_facts<F: AsRef<[u8]>>(&self, raw: &[F]) -> CheckedFacts {
        let decoded = raw.iter().map(|bytes| Fact::decode(bytes.as_ref())).collect_vec();
        let facts = decoded.iter().flatten().cloned().collect_vec();
        fact::count_work(&facts);
        tracing::trace!(target: "meetsync::verifying", facts = facts.len());
        let shares = in_parallel(self.options.verify_threads, &facts, |share| self.check_share(share));
        let all = shares.into_iter().fold(CheckedFacts::default(), CheckedFacts::merge);
        let mut verified = all.facts.into_iter();
        let mut next = |_| verified.next().expect("each decoded fact has a result");
        CheckedFacts { facts: decoded.into_iter().map(|fact| fact.map(&mut next)?).collect(), ..all }
    }

    /// The same on this thread alone, for another store's records.
    pub(crate) fn check_records(&self, records: &[Record]) -> CheckedFacts {
        let facts = records.iter().map(|record| record.fact.clone()).collect_vec();
        let of_members = records.iter().filter(|record| record.is_of_member).map(|record| record.fact.id());
        let quiet =
            records.iter().positions(|record| record.pending && record.fact.via().is_none()).collect();
        let unenrolled = records.iter().filter(|record| record.pending && record.is_excess);
        CheckedFacts {
            quiet,
            came_unenrolled: unenrolled.map(|record| record.fact.id()).collect(),
            of_members: of_members.collect(),
            are_of_snapshot: true,
            ..self.check_share(&facts)
        }
    }

    fn check_share(&self, facts: &[Fact]) -> CheckedFacts {
        let (verified, prefetch) = self.prepare(facts);
        let facts = verified.into_iter().map(|fact| Ok(fact?)).collect();
        CheckedFacts { facts, prefetch, store: self.store().random_number(), ..CheckedFacts::default() }
    }

    /// The rest of [`Self::add`].
    pub fn add_checked(&self, checked: CheckedFacts) -> Result<Vec<Intake>> {
        assert_eq!(checked.store, self.store().random_number(), "another device has checked these facts");
        self.add_or_keep(checked, false, None)
    }

    /// As [`Self::add`], for facts that this device has just signed. No peer could bring those back after damage, so
    /// they are stored unpacked.
    pub fn add_own<F: AsRef<[u8]>>(&self, facts: &[F]) -> Result<Vec<Intake>> {
        self.add_or_keep(self.check_facts(facts), true, None)
    }

    /// As [`Self::add_own`], if `guard` agrees once no other commit can come between. If not, the list is empty.
    pub(crate) fn add_own_if(&self, facts: &[Fact], guard: Guard) -> Result<Vec<Intake>> {
        self.add_or_keep(self.check_facts(facts), true, Some(guard))
    }

    fn add_or_keep(&self, checked: CheckedFacts, are_own: bool, guard: Option<Guard>) -> Result<Vec<Intake>> {
        let facts = checked.facts.iter().flatten().map(|fact| &**fact);
        let _claim = are_urgent(facts).then(|| self.store().right_of_way().claim());
        self.without_note(|| self.commit_or_keep(checked, are_own, guard))
    }

    /// Commits the facts. If the commit does not take them, the write-ahead log keeps their revocations, and their
    /// rosters and admins are awaited.
    fn commit_or_keep(
        &self,
        checked: CheckedFacts,
        are_own: bool,
        guard: Option<Guard>,
    ) -> Result<Vec<Intake>> {
        // A fact that this device has failed to sign has reached nobody. And a device with half a snapshot has to catch
        // up anyway.
        let are_awaited = !are_own && !checked.are_of_snapshot;
        let (intakes, checked) = (self.commit_added(&checked, are_own, guard), checked.facts);
        let is_declined = |place: usize| match &intakes {
            Ok(intakes) => intakes.get(place) == Some(&Intake::Refused(Refusal::DiskFull)),
            Err(_) => true,
        };
        let declined = checked.iter().enumerate().filter(|(place, _)| is_declined(*place));
        let declined = declined.filter_map(|(_, fact)| fact.as_deref().ok());
        let is_kept = self.keep(FactSource::Operator, declined.clone());
        // Once a disk has failed, an import leaves out other kinds of fact, which a repeated import then includes.
        let deciding = checked.iter().flatten().filter(|fact| fact.can_change_a_roster());
        let hash = || FactId::of(&deciding.clone().flat_map(|fact| fact.id().0).collect_vec());
        if declined.clone().next().is_none() {
            self.note_imported(hash);
        } else if are_awaited {
            let (anywhere, cause) = (Subtree::default(), Cause::Import(hash()));
            self.note_dropped(declined.clone().map(|fact| (fact, &anywhere)).collect(), cause);
            self.list_missed(cause, declined);
        }
        if let Ok(intakes) = &intakes {
            let outcomes = checked.iter().zip(intakes);
            self.review_missed(outcomes.filter_map(|(fact, intake)| Some((fact.as_deref().ok()?, intake))));
        }
        let is_acknowledged = is_kept && !are_own && checked.iter().all(|fact| fact.is_ok());
        intakes.or_else(
            |error| if is_acknowledged { Ok(vec![Intake::Stored; checked.len()]) } else { Err(error) },
        )
    }

    fn commit_added(
        &self,
        checked: &CheckedFacts,
        are_own: bool,
        guard: Option<Guard>,
    ) -> Result<Vec<Intake>> {
        let CheckedFacts {
            facts: checked,
            prefetch,
            of_members,
            quiet,
            came_unenrolled,
            are_of_snapshot,
            ..
        } = checked;
        let mut commit_builder = CommitBuilder::begin(self, checked.iter().flatten(), prefetch.as_ref())?;
        commit_builder.of_members = of_members.clone();
        commit_builder.came_unenrolled = came_unenrolled.clone();
        if !are_of_snapshot && self.store().keep().is_some() {
            commit_builder.lone = lone_enrollments(&commit_builder.transaction, checked)?;
        }
        if guard.is_some_and(|guard| !guard(&self.trust_at(View::clone(&commit_builder.transaction)))) {
            return Ok(Vec::new());
        }
        if are_own {
            commit_builder.transaction.leave_unpacked();
        }
        let is_kept_twice = match are_of_snapshot {
            true => Ok(()),
            false => self.check_held_twice(&commit_builder.transaction, checked.iter().flatten()),
        };
        let mut intakes = Vec::with_capacity(checked.len());
        for (place, fact) in checked.iter().enumerate() {
            commit_builder.quiet.clear();
            commit_builder.quiet.extend(fact.iter().filter(|_| quiet.contains(&place)).map(|fact| fact.id()));
            intakes.push(match fact {
                Ok(fact) => commit_builder.admit_or_park(fact, FactSource::Operator)?,
                Err(refusal) => Intake::Refused(refusal.clone()),
            });
        }
        if are_own {
            commit_builder.transaction.claim_decisions();
        }
        for (fact, intake) in checked.iter().zip(&mut intakes) {
            if let (Ok(fact), Intake::Pending) = (fact, &intake) {
                *intake = commit_builder.settle(fact)?;
            }
        }
        // A partial store answers from the heads of other scopes, so it takes them as if a peer had brought them. It does
        // not acknowledge them, since it passes one on only until a higher one comes.
        let is_unkept = |(_, intake): &(_, &Intake)| **intake == Intake::Refused(Refusal::NotKept);
        let unkept =
            checked.iter().zip(&intakes).filter(is_unkept).filter_map(|(fact, _)| fact.as_ref().ok());
        let rosters = unkept.filter_map(|fact| Some((Reverse(fact.as_roster()?.version), fact)));
        for (_, roster) in rosters.sorted_by_key(|(version, _)| *version) {
            // No allowance keeps out an operator's fact.
            if let AddOutcome::OverAllowance(_) = commit_builder.admit(roster, FactSource::Peer)? {
                commit_builder.admit_or_park(roster, FactSource::Store)?;
            }
        }
        let is_cut_short = commit_builder.is_cut_short;
        if *are_of_snapshot && self.second_copy.is_none() {
            // With no copy to wait for, the write-ahead log would drop them as soon as the store's log has them.
            commit_builder.commit_with(0)?;
        } else {
            commit_builder.commit()?;
        }
        if checked.iter().flatten().any(|fact| fact.revoked_key().is_some()) {
            // This also applies to a revocation that was held already.
            self.check_kept()?;
        }
        // These facts are durable whatever becomes of those that waited for them.
        if is_cut_short && let Err(error) = self.finish_release() {
            tracing::warn!(%error, "could not release the pending facts that are due");
        }
        match is_kept_twice {
            // A repair is about to do the same, as its last step.
            Err(StoreError::Damaged(_)) => self.finish_second_copy()?,
            is_kept_twice => is_kept_twice?,
        }
        Ok(intakes)
    }

    fn finish_second_copy(&self) -> Result<()> {
        self.maintain_second_copy()?;
        self.check_restored(&self.store().view()?)?;
        self.fill_second_copy()
    }

    /// A commit writes only a key's first revocation to the second copy. Older revocations, such as a snapshot's, reach
    /// the second copy only once the store has taken back all that the second copy has.
    fn check_held_twice<'f>(&self, view: &View, facts: impl Iterator<Item = &'f Verified>) -> Result<()> {
        let Err(error) = self.check_restored(view) else { return Ok(()) };
        for key in facts.filter_map(|fact| fact.revoked_key()) {
            if view.is_revoked(&key)? {
                return Err(error);
            }
        }
        Ok(())
    }
}

/// The enrollments among `facts` that are the `via` of none of them, and of no pending fact.
fn lone_enrollments(view: &View, facts: &[Result<Verified, Refusal>]) -> Result<HashSet<FactId>> {
    let vias: HashSet<FactId> = facts.iter().flatten().filter_map(|fact| fact.via()).collect();
    let (has_waiting, mut lone) = (view.has_waiting()?, HashSet::new());
    for id in facts.iter().flatten().filter(|fact| fact.as_enrollment().is_some()).map(|fact| fact.id()) {
        if !(vias.contains(&id) || (has_waiting && view.waiting_for(&id)?.next().is_some())) {
            lone.insert(id);
        }
    }
    Ok(lone)
}
