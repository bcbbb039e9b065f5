//! Deciding, within one commit, which verified facts are stored, wait or are refused.

use std::collections::HashMap;

use itertools::Itertools;

use super::accepted;
use super::allowance::Meter;
use super::essential::{Chosen, Essentials};
use super::shares::{Debts, Shares};
use super::waiting::Queues;
use super::{Delivery, Intake, Ledger, Refusal, Take};
use crate::fact::{Fact, FactId, Verified};
use crate::platform::MIN_ITEMS_PER_THREAD;
use crate::store::{Draft, Result, Subtree, View};
use crate::trust::validity;

/// One commit's worth of admitting.
pub(super) struct Admission<'a> {
    ledger: &'a Ledger,
    draft: Draft<'a>,
    /// The only facts that may be taken, if not all may.
    essential: Option<Chosen>,
    /// Facts of this batch that wait for another, by the one that they wait for.
    parked: HashMap<FactId, Vec<Verified>>,
    has_pending: bool,
    meter: Meter,
    /// Counted when the first fact has to wait.
    queues: Option<Queues<'a>>,
}

/// What came of trying to add one fact.
enum Attempt {
    New,
    Held,
    Missing(FactId),
    Refused(Refusal),
}

/// What came of checking one fact, short of adding it.
enum Check {
    Valid,
    Settled(Attempt),
}

impl<'a> Admission<'a> {
    pub fn begin<'f>(
        ledger: &'a Ledger,
        facts: impl Iterator<Item = &'f Verified>,
        take: Take,
    ) -> Result<Self> {
        let threads = ledger.options.verify_threads;
        let all = facts.map(|fact| (**fact).clone()).collect_vec();
        let is_large = threads > 1 && all.len() >= 2 * MIN_ITEMS_PER_THREAD;
        let lookahead = is_large.then(|| ledger.store().view()?.look_ahead(&all, threads)).transpose()?;
        let (mut draft, essential) = draft_for(ledger, &all, take)?;
        lookahead.into_iter().for_each(|lookahead| draft.consult(lookahead));
        let has_pending = draft.has_waiting()?;
        Ok(Self {
            ledger,
            draft,
            essential,
            parked: HashMap::new(),
            has_pending,
            meter: Meter::new(ledger.options.allowances, ledger.store().watched()),
            queues: None,
        })
    }

    pub fn admit_or_park(&mut self, fact: &Verified) -> Result<Intake> {
        Ok(match self.admit(fact, true)? {
            Attempt::New => self.release_dependents(fact).map(|_| Intake::Stored)?,
            Attempt::Held => Intake::AlreadyHeld,
            Attempt::Refused(refusal) => Intake::Refused(refusal),
            Attempt::Missing(missing) => {
                self.parked.entry(missing).or_default().push(fact.clone());
                Intake::Pending
            }
        })
    }

    /// The last word on a fact that was parked, once the whole batch has been seen.
    pub fn settle(&mut self, fact: &Verified) -> Result<Intake> {
        let missing = match self.admit(fact, true)? {
            Attempt::New | Attempt::Held => return Ok(Intake::Stored),
            Attempt::Refused(refusal) => return Ok(Intake::Refused(refusal)),
            Attempt::Missing(missing) => missing,
        };
        if self.draft.is_waiting(fact, &missing)? {
            return Ok(Intake::Pending);
        }
        let queues = match &mut self.queues {
            Some(queues) => queues,
            uncounted => {
                let trust = self.ledger.trust_at(View::clone(&self.draft));
                uncounted.insert(Queues::count(trust, self.ledger.options.max_pending_facts)?)
            }
        };
        if !queues.take_place(fact.author())? {
            return Ok(Intake::Refused(Refusal::TooManyPending));
        }
        self.draft.add_pending(fact).map(|()| Intake::Pending)
    }

    pub fn admit_group(&mut self, group: &[Verified]) -> Result<Delivery> {
        let Some(accepted) = accepted::among(&self.draft, group)? else { return Ok(Delivery::Incomplete) };
        let facts = &accepted.facts;
        if self.lacks_its_revocation(facts)? {
            return Ok(Delivery::Incomplete);
        }
        let (charter, essential, meter) = (&self.ledger.charter, self.essential.as_ref(), &mut self.meter);
        let (ledger, mut lenders) = (self.ledger, Vec::new());
        let mut admit_all = |draft: &mut Draft| {
            let mut new = Vec::new();
            for fact in facts {
                match check(draft, charter, essential, fact)? {
                    Check::Valid => {}
                    Check::Settled(Attempt::Missing(_)) => return Ok(Err(Delivery::Incomplete)),
                    // Only the enrollment that it names can tell whether a full disk has room for it.
                    Check::Settled(Attempt::Refused(Refusal::DiskFull))
                        if fact.as_revocation().is_some() && !draft.missing(fact)?.is_empty() =>
                    {
                        return Ok(Err(Delivery::Incomplete));
                    }
                    Check::Settled(Attempt::Refused(refusal)) => return Ok(Err(Delivery::Refused(refusal))),
                    Check::Settled(Attempt::New | Attempt::Held) => continue,
                }
                let may_use_reserve = || accepted::ends_trust_by(&ledger.store().view()?, &accepted, fact);
                if let Some(full) = meter.charge(draft, fact, accepted.exempt(fact), may_use_reserve)? {
                    let may_lend =
                        |chain: &Subtree| !full.holds(chain) && ledger.loans.lock().are_left(chain);
                    match accepted::sponsor_of_ended(draft, group, &accepted, fact, may_lend)? {
                        Some(lender) => lenders.push(lender),
                        None => return Ok(Err(Delivery::OverAllowance(full))),
                    }
                }
                draft.add(fact)?;
                new.push(fact);
            }
            Ok(Ok(new))
        };
        // One fact alone leaves nothing to undo.
        let admitted =
            if facts.len() > 1 { self.draft.all_or_none(admit_all) } else { admit_all(&mut self.draft) }?;
        self.meter.settle(admitted.is_ok());
        Ok(match admitted {
            Ok(new) => {
                lenders.iter().unique().for_each(|lender| ledger.loans.lock().note(lender));
                let released =
                    new.iter().map(|fact| self.release_dependents(fact)).flatten_ok().try_collect()?;
                Delivery::Held { new: new.len(), released }
            }
            Err(delivery) => delivery,
        })
    }

    /// Takes every valid fact from now on, however full the disk is.
    pub fn take_all(&mut self) {
        self.essential = None;
    }

    pub fn commit(self) -> Result<()> {
        let ledger = self.ledger;
        self.commit_to_store().map(|()| ledger.copy_new_revocations())
    }

    /// For facts that come from the second copy.
    pub fn commit_to_store(self) -> Result<()> {
        let earlier = self.ledger.store().view()?;
        self.draft.commit()?;
        self.ledger.watch(&earlier, self.meter.nearly_full());
        Ok(())
    }

    /// Adds a fact of the operator's, which passes any allowance. A full disk stops it if it `needs_room`.
    fn admit(&mut self, fact: &Verified, needs_room: bool) -> Result<Attempt> {
        let essential = self.essential.as_ref().filter(|_| needs_room);
        match check(&self.draft, &self.ledger.charter, essential, fact)? {
            Check::Settled(attempt) => Ok(attempt),
            Check::Valid => {
                self.meter.charge(&self.draft, fact, &[], || Ok(false))?;
                self.meter.settle(true);
                self.draft.add(fact).map(|()| Attempt::New)
            }
        }
    }

    /// Whether a new fact of `group` was chosen for a revocation outside it. That one may prove invalid, and a
    /// thief would then have spent the room that is kept for its own revocation, and stayed trusted.
    fn lacks_its_revocation(&self, group: &[&Verified]) -> Result<bool> {
        let Some(chosen) = &self.essential else { return Ok(false) };
        let is_outside = |revocation: &FactId| group.iter().all(|fact| fact.id() != *revocation);
        for fact in group.iter().filter(|fact| chosen.get(&fact.id()).is_some_and(is_outside)) {
            if self.draft.get(&fact.id())?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Admits whatever was waiting for a new fact, in this same commit: the set must never have held an
    /// enrollment and the revocation that waited for it without that being in force.
    fn release_dependents(&mut self, new: &Fact) -> Result<Vec<Fact>> {
        let (mut arrived, mut released) = (vec![new.clone()], Vec::new());
        while let Some(fact) = arrived.pop() {
            let mut dependents = self.parked.remove(&fact.id()).unwrap_or_default();
            if self.has_pending && fact.as_enrollment().is_some() {
                for record in self.draft.waiting_for(&fact.id())? {
                    dependents.push(Verified::read_back(record?.fact));
                }
            }
            for dependent in dependents {
                match self.admit(&dependent, false)? {
                    Attempt::New => {
                        arrived.push((*dependent).clone());
                        released.push((*dependent).clone());
                    }
                    Attempt::Missing(missing) => self.parked.entry(missing).or_default().push(dependent),
                    Attempt::Held | Attempt::Refused(_) => {}
                }
            }
        }
        Ok(released)
    }
}

/// Starts a commit, and says which of `facts` it may take, if not all.
fn draft_for<'a>(ledger: &'a Ledger, facts: &[Fact], take: Take) -> Result<(Draft<'a>, Option<Chosen>)> {
    let store = ledger.store();
    // Room is judged under the lock, or many meetings at once would all find the same room.
    let needs_reserve = || store.needs_reserve_for(facts.iter().map(|fact| fact.bytes().len() as u64).sum());
    if take == Take::All {
        let draft = store.draft()?;
        if !needs_reserve() {
            *ledger.debts.lock() = None;
            return Ok((draft, None));
        }
    }
    // Without the lock: a thief can give one key any number of dead enrollments, and then ask about it.
    let essentials = Essentials::among(&ledger.trust()?, facts, take)?;
    let draft = store.draft()?;
    let mut kept = ledger.debts.lock();
    let mut shares = None;
    if needs_reserve() {
        let reserve = store.reserve();
        shares = Some(Shares::new(Debts::update(&mut kept, &draft, &reserve)?, reserve.left));
    }
    let chosen = essentials.choose(shares);
    Ok((draft, Some(chosen)))
}

fn check(view: &View, charter: &Fact, essential: Option<&Chosen>, fact: &Verified) -> Result<Check> {
    let settled = if fact.id() == charter.id() || view.get(&fact.id())?.is_some() {
        Attempt::Held
    } else if essential.is_some_and(|essential| !essential.contains_key(&fact.id())) {
        Attempt::Refused(Refusal::DiskFull)
    } else if let Some(missing) = view.missing(fact)?.pop() {
        Attempt::Missing(missing)
    } else if let Err(unauthorised) = validity::check(view, charter, fact)? {
        Attempt::Refused(unauthorised.into())
    } else {
        return Ok(Check::Valid);
    };
    Ok(Check::Settled(settled))
}
