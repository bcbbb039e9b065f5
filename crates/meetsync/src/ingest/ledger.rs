//! The only way into the store: verify, check validity, commit.

use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;

use super::admission::Admission;
use super::loans::Loans;
use super::second_copy::SecondCopy;
use super::shares::Debts;
use super::{Allowances, Intake, Refusal};
use crate::fact::{self, Fact, NetworkId, Verified, VerifyError};
use crate::platform::{Clock, Disk};
use crate::store::{Result, Store, Subtree, View, Watched};
use crate::trust::{Memos, Trust, validity};

/// A thief can fill any number of subtrees of its own. The widest are the ones to tell of.
const MAX_WATCHED: usize = 32;

#[derive(Clone)]
pub struct Options {
    pub allowances: Allowances,
    /// Dates the warnings about them.
    pub clock: Arc<dyn Clock>,
    /// Where the second copy of the revocations is kept, if anywhere.
    pub second_disk: Option<Arc<dyn Disk>>,
    pub max_second_copy_bytes: u64,
    pub max_pending_facts: usize,
    pub verify_threads: usize,
}

/// A store that holds valid facts only.
pub struct Ledger {
    store: Store,
    pub(super) charter: Fact,
    pub(super) options: Options,
    pub(super) debts: Mutex<Option<Debts>>,
    pub(super) loans: Mutex<Loans>,
    pub(super) second_copy: Option<SecondCopy>,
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
    /// All of it that may travel is held. So many of its facts were `new`, and made some pending ones valid.
    Held {
        new: usize,
        released: Vec<Fact>,
    },
    /// It names a fact that is missing, so none of it was stored.
    Incomplete,
    /// It would overfill this subtree, so none of it was stored.
    OverAllowance(Subtree),
    Refused(Refusal),
}

impl Ledger {
    pub(crate) fn new(store: Store, charter: Verified, options: Options) -> Self {
        let on = |disk| SecondCopy::on(disk, charter.id(), options.max_second_copy_bytes);
        let second_copy = options.second_disk.clone().map(on);
        Self {
            second_copy,
            store,
            charter: (*charter).clone(),
            options,
            debts: Mutex::default(),
            loans: Mutex::default(),
            memos: Memos::default(),
        }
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
        Trust::new(view, &self.charter, &self.memos)
    }

    pub fn verify(&self, facts: &[Fact]) -> Vec<Result<Verified, VerifyError>> {
        tracing::trace!(target: "meetsync::verifying", facts = facts.len());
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
        admission.commit()?;
        Ok(intakes)
    }

    /// Admits the pending facts whose names are all held. Normally the commit that brings the last name does
    /// that, but a repair may keep only the first half of that commit.
    pub fn release_overdue(&self) -> Result<()> {
        let overdue: Vec<Verified> =
            self.store.view()?.overdue()?.into_iter().map(Verified::read_back).collect();
        let mut admission = Admission::begin(self, std::iter::empty(), Take::All)?;
        // They were acknowledged long ago, so a nearly full disk is no reason to refuse them now.
        admission.take_all();
        overdue.iter().try_for_each(|fact| admission.admit_or_park(fact).map(drop))?;
        admission.commit()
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
        admission.commit()?;
        Ok(deliveries)
    }

    /// Notes subtrees that near their allowances, for the warnings. Failing to loses no fact, so it is no error.
    ///
    /// Growth counts from the `earlier` view, or a subtree that filled in one commit would seem not to have grown.
    pub(super) fn watch(&self, earlier: &View, subtrees: impl Iterator<Item = Subtree>) {
        let mut watched = self.store.watched();
        let new = subtrees.filter(|subtree| watched.iter().all(|old| old.subtree != *subtree)).collect_vec();
        let mut note = || -> Result<()> {
            let (view, since) = (self.store.view()?, self.options.clock.date());
            let before = watched.iter().map(|old| old.subtree.clone()).collect_vec();
            for subtree in new.iter().cloned() {
                watched.push(Watched { cost: earlier.cost_of_subtree(&subtree)?, subtree, since });
            }
            let mut kept = Vec::new();
            for old in watched.iter().sorted_by_key(|old| (old.subtree.len(), old.since, &old.subtree)) {
                let is_live = view.first_revoked(&old.subtree)?.is_none();
                let level = self.options.allowances.level(&view, &old.subtree, &watched)?;
                let matters = level
                    .is_some_and(|level| level.used > level.allowance || (is_live && level.is_nearly_full()));
                if matters && kept.len() < MAX_WATCHED {
                    kept.push(old.clone());
                }
            }
            if kept.iter().map(|kept| &kept.subtree).eq(&before) {
                Ok(())
            } else {
                self.store.set_watched(kept)
            }
        };
        if !new.is_empty()
            && let Err(error) = note()
        {
            tracing::warn!(%error, "could not note a subtree that nears its allowance");
        }
    }
}
