//! The only way into the store: verify, check validity, commit.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use super::memo::Memos;
use super::{Intake, Refusal, Trust, validity};
use crate::fact::{self, Fact, FactId, NetworkId, Verified, VerifyError};
use crate::platform::MIN_ITEMS_PER_THREAD;
use crate::store::{Draft, Result, Store, View};

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub max_pending_facts: usize,
    pub verify_threads: usize,
}

/// A store that holds valid facts only.
pub struct Ledger {
    store: Store,
    charter: Fact,
    options: Options,
    memos: Memos,
}

/// Which valid facts to take. A nearly full disk narrows it to revocations in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Take {
    All,
    RevocationsOfTrustedKeys,
}

/// What became of a group of facts from a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// All of it is held, and this many of its facts were new.
    Held(usize),
    /// It names a fact that is missing, so none of it was stored.
    Incomplete,
    Refused(Refusal),
}

impl Ledger {
    /// `None` unless `charter` is a well-signed charter.
    pub fn new(store: Store, charter: Fact, options: Options) -> Option<Self> {
        charter.as_charter()?;
        fact::verify(charter.id(), std::slice::from_ref(&charter)).pop()?.ok()?;
        Some(Self { store, charter, options, memos: Memos::default() })
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn network(&self) -> NetworkId {
        self.charter.id()
    }

    pub fn trust(&self) -> Result<Trust<'_>> {
        Ok(self.trust_at(self.store.view()?))
    }

    pub fn trust_at(&self, view: View) -> Trust<'_> {
        Trust { view, charter: &self.charter, memos: &self.memos, supposed_revoked: None }
    }

    pub fn verify(&self, facts: &[Fact]) -> Vec<Result<Verified, VerifyError>> {
        fact::verify_on(self.options.verify_threads, self.network(), facts)
    }

    /// Whether a fact, all of whose names are held, would be taken. It is not.
    pub fn check(&self, view: &View, fact: &Fact) -> Result<Result<(), Refusal>> {
        if let Some(Err(error)) = self.verify(std::slice::from_ref(fact)).pop() {
            return Ok(Err(error.into()));
        }
        Ok(validity::check(view, &self.charter, fact)?.map_err(Refusal::from))
    }

    /// Takes facts in any order, in one commit. Those that name a missing one are kept as pending.
    pub fn add<F: AsRef<[u8]>>(&self, raw: &[F]) -> Result<Vec<Intake>> {
        let decoded = raw.iter().map(|bytes| Fact::decode(bytes.as_ref())).collect_vec();
        let mut verified = self.verify(&decoded.iter().flatten().cloned().collect_vec()).into_iter();
        let checked: Vec<Result<Verified, Refusal>> = decoded
            .into_iter()
            .map(|fact| Ok(fact.map(|_| verified.next())?.ok_or(VerifyError::Author)??))
            .collect();

        let mut admission = Admission::begin(self, checked.iter().flatten(), Take::All)?;
        let mut intakes = Vec::with_capacity(checked.len());
        for fact in &checked {
            intakes.push(match fact {
                Ok(fact) => admission.admit_or_park(fact)?,
                Err(refusal) => Intake::Refused(refusal.clone()),
            });
        }
        for (fact, intake) in checked.iter().zip(&mut intakes) {
            if let (Ok(fact), Intake::Pending) = (fact, &intake) {
                *intake = admission.settle(fact)?;
            }
        }
        admission.draft.commit()?;
        Ok(intakes)
    }

    /// Admits the pending facts whose names are all held. Normally the commit that brings the last name does
    /// that, but a repair may keep only the first half of that commit.
    pub fn release_overdue(&self) -> Result<()> {
        let overdue: Vec<Verified> =
            self.store.view()?.overdue()?.into_iter().map(Verified::read_back).collect();
        let mut admission = Admission::begin(self, std::iter::empty(), Take::All)?;
        // They were acknowledged long ago, so a nearly full disk is no reason to refuse them now.
        admission.essential = None;
        overdue.iter().try_for_each(|fact| admission.admit_or_park(fact).map(drop))?;
        admission.draft.commit()
    }

    /// Takes groups of facts from a peer, in one commit. Each is stored whole or not at all, and must bring
    /// or find all that it names, each fact after its names.
    pub fn deliver(&self, groups: &[Vec<Fact>], take: Take) -> Result<Vec<Delivery>> {
        let mut verified = self.verify(&groups.concat()).into_iter();
        let checked: Vec<Result<Vec<Verified>, VerifyError>> = groups
            .iter()
            .map(|group| verified.by_ref().take(group.len()).collect_vec().into_iter().collect())
            .collect();

        let mut admission = Admission::begin(self, checked.iter().flatten().flatten(), take)?;
        let mut deliveries = Vec::with_capacity(groups.len());
        for group in &checked {
            deliveries.push(match group {
                Ok(group) => admission.admit_group(group)?,
                Err(error) => Delivery::Refused((*error).into()),
            });
        }
        admission.draft.commit()?;
        Ok(deliveries)
    }
}

/// One commit's worth of admitting.
struct Admission<'a> {
    ledger: &'a Ledger,
    draft: Draft<'a>,
    /// The only facts that may be taken, if not all may.
    essential: Option<HashSet<FactId>>,
    /// Facts of this batch that wait for another, by the one that they wait for.
    parked: HashMap<FactId, Vec<Verified>>,
    has_pending: bool,
    pending_count: Option<usize>,
}

enum Verdict {
    New,
    Held,
    Missing(FactId),
    Refused(Refusal),
}

impl<'a> Admission<'a> {
    fn begin<'f>(
        ledger: &'a Ledger,
        facts: impl Iterator<Item = &'f Verified> + Clone,
        take: Take,
    ) -> Result<Self> {
        let threads = ledger.options.verify_threads;
        let all = facts.clone().map(|fact| (**fact).clone()).collect_vec();
        let is_large = threads > 1 && all.len() >= 2 * MIN_ITEMS_PER_THREAD;
        let lookahead = is_large.then(|| ledger.store.view()?.look_ahead(&all, threads)).transpose()?;
        let mut draft = ledger.store.draft()?;
        lookahead.into_iter().for_each(|lookahead| draft.consult(lookahead));
        let is_picky = take == Take::RevocationsOfTrustedKeys || ledger.store.is_tight();
        let essential = is_picky.then(|| essential(ledger, &draft, facts)).transpose()?;
        let has_pending = draft.has_waiting()?;
        Ok(Self { ledger, draft, essential, parked: HashMap::new(), has_pending, pending_count: None })
    }

    fn admit_or_park(&mut self, fact: &Verified) -> Result<Intake> {
        Ok(match admit(&mut self.draft, &self.ledger.charter, self.essential.as_ref(), fact)? {
            Verdict::New => self.release_dependents(fact).map(|()| Intake::Stored)?,
            Verdict::Held => Intake::AlreadyHeld,
            Verdict::Refused(refusal) => Intake::Refused(refusal),
            Verdict::Missing(missing) => {
                self.parked.entry(missing).or_default().push(fact.clone());
                Intake::Pending
            }
        })
    }

    /// The last word on a fact that was parked, once the whole batch has been seen.
    fn settle(&mut self, fact: &Verified) -> Result<Intake> {
        let missing = match admit(&mut self.draft, &self.ledger.charter, self.essential.as_ref(), fact)? {
            Verdict::New | Verdict::Held => return Ok(Intake::Stored),
            Verdict::Refused(refusal) => return Ok(Intake::Refused(refusal)),
            Verdict::Missing(missing) => missing,
        };
        if self.draft.is_waiting(fact, &missing)? {
            return Ok(Intake::Pending);
        }
        let count = self.pending_count.map_or_else(|| self.draft.pending_count(), Ok)?;
        self.pending_count = Some(count + 1);
        if count >= self.ledger.options.max_pending_facts {
            return Ok(Intake::Refused(Refusal::TooManyPending));
        }
        self.draft.add_pending(fact).map(|()| Intake::Pending)
    }

    fn admit_group(&mut self, group: &[Verified]) -> Result<Delivery> {
        let (charter, essential) = (&self.ledger.charter, self.essential.as_ref());
        let admit_all = |draft: &mut Draft| {
            let mut new = Vec::new();
            for fact in group {
                match admit(draft, charter, essential, fact)? {
                    Verdict::New => new.push(fact),
                    Verdict::Held => {}
                    Verdict::Missing(_) => return Ok(Err(Delivery::Incomplete)),
                    Verdict::Refused(refusal) => return Ok(Err(Delivery::Refused(refusal))),
                }
            }
            Ok(Ok(new))
        };
        // One fact alone leaves nothing to undo.
        let admitted =
            if group.len() > 1 { self.draft.all_or_none(admit_all) } else { admit_all(&mut self.draft) }?;
        Ok(match admitted {
            Ok(new) => new
                .iter()
                .try_for_each(|fact| self.release_dependents(fact))
                .map(|()| Delivery::Held(new.len()))?,
            Err(delivery) => delivery,
        })
    }

    /// Admits whatever was waiting for a new fact, in this same commit: the set must never have held an
    /// enrollment and the revocation that waited for it without that being in force.
    fn release_dependents(&mut self, new: &Fact) -> Result<()> {
        let mut arrived = vec![new.clone()];
        while let Some(fact) = arrived.pop() {
            let mut dependents = self.parked.remove(&fact.id()).unwrap_or_default();
            if self.has_pending && fact.as_enrollment().is_some() {
                for record in self.draft.waiting_for(&fact.id())? {
                    dependents.push(Verified::read_back(record?.fact));
                }
            }
            for dependent in dependents {
                match admit(&mut self.draft, &self.ledger.charter, None, &dependent)? {
                    Verdict::New => arrived.push((*dependent).clone()),
                    Verdict::Missing(missing) => self.parked.entry(missing).or_default().push(dependent),
                    Verdict::Held | Verdict::Refused(_) => {}
                }
            }
        }
        Ok(())
    }
}

fn admit(
    draft: &mut Draft,
    charter: &Fact,
    essential: Option<&HashSet<FactId>>,
    fact: &Verified,
) -> Result<Verdict> {
    if fact.id() == charter.id() || draft.get(&fact.id())?.is_some() {
        return Ok(Verdict::Held);
    }
    if essential.is_some_and(|essential| !essential.contains(&fact.id())) {
        return Ok(Verdict::Refused(Refusal::DiskFull));
    }
    if let Some(missing) = draft.missing(fact)?.pop() {
        return Ok(Verdict::Missing(missing));
    }
    match validity::check(draft, charter, fact)? {
        Ok(()) => draft.add(fact).map(|()| Verdict::New),
        Err(unauthorised) => Ok(Verdict::Refused(unauthorised.into())),
    }
}

/// Among `facts`, the revocations of keys that are trusted here, with all that they need.
fn essential<'f>(
    ledger: &Ledger,
    view: &View,
    facts: impl Iterator<Item = &'f Verified>,
) -> Result<HashSet<FactId>> {
    let trust = ledger.trust_at(view.clone());
    let facts: HashMap<FactId, &Verified> = facts.map(|fact| (fact.id(), fact)).collect();
    let revocations =
        facts.values().filter_map(|fact| Some((fact.as_revocation()?.key, fact.id()))).into_group_map();
    let mut needed = Vec::new();
    for (key, ids) in &revocations {
        if trust.is_trusted(key)? {
            needed.extend(ids);
        }
    }
    let mut essential = HashSet::new();
    while let Some(id) = needed.pop() {
        if let Some(fact) = facts.get(&id).filter(|_| essential.insert(id)) {
            needed.extend(fact.names());
            needed.extend(fact.as_enrollment().and_then(|e| revocations.get(&e.key)).into_iter().flatten());
        }
    }
    Ok(essential)
}
