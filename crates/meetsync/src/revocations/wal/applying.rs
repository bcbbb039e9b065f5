//! Puts the write-ahead log's revocations in force. That needs no room on the disk, unless the store has lost facts.

use std::collections::HashSet;
use std::sync::atomic::Ordering;

use itertools::Itertools;

use super::draining::is_worth_emptying;
use super::markers::NAMES_IN_MARKER;
use super::unstored_revocations::{name_of, revoked_name};
use super::{RevocationWal, WalHost};
use crate::fact::Fact;
use crate::platform::work;
use crate::revocations::{REVOCATIONS, WalRecord};
use crate::store::{Record, Result, Store, StoreError, Subtree, SubtreeSet, View};

/// Revocations, each with the record that has it.
type Found = Vec<(Fact, WalRecord)>;

/// What to try again, besides the records that are new.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Retry {
    Nothing,
    Unapplied,
    /// The same, unless the last of them fails again. Any caller can cause this, so it must then be cheap.
    UnappliedIfLastWorks,
    Unjudged,
}

impl RevocationWal {
    /// Makes the device well, and returns whether the store got anything.
    pub(crate) fn apply(&self, host: &impl WalHost) -> Result<bool> {
        self.apply_and(host, Retry::Nothing)
    }

    /// For a question that has found the device not well. Returns whether it should look again, or the store's error if
    /// that is why the device stays so. It waits for no repair, and for another call's sync only until that `hangs`.
    pub(crate) fn try_to_get_well(&self, host: &impl WalHost, view: &View, hangs: bool) -> Result<bool> {
        if work::check_may_read().is_err() || !view.has_revocations_of(0) {
            return Ok(false);
        }
        if self.state.is_locked() {
            std::thread::sleep(std::time::Duration::from_millis(1));
            return Ok(!hangs);
        }
        match self.apply(host) {
            Ok(_) | Err(StoreError::Rewritten) => Ok(host.check_migrated().is_ok()),
            Err(error @ (StoreError::Io(_) | StoreError::Damaged(_))) => Err(error),
            Err(_) => Ok(false),
        }
    }

    /// For a meeting that is about to take its sums: the disk may work again.
    pub(crate) fn retry_unapplied(&self, host: &impl WalHost) {
        let has_any = !self.unapplied.lock().is_empty();
        if has_any {
            _ = self.apply_and(host, Retry::UnappliedIfLastWorks);
        }
    }

    /// A meeting may have brought back an enrollment that an unjudged record needs.
    pub(crate) fn unpack_again(&self, host: &impl WalHost) -> Result<()> {
        let has_any = || self.state.lock().contents.records().iter().any(WalRecord::is_unjudged);
        if !host.store().is_confirmed() && has_any() {
            self.apply_and(host, Retry::Unjudged)?;
        }
        Ok(())
    }

    pub(super) fn apply_and(&self, host: &impl WalHost, retry: Retry) -> Result<bool> {
        let applied = self.give_records(host, retry);
        self.mark_subtrees_if_short(host.store());
        applied
    }

    /// If not even the markers have room for every name, one marker names the subtrees in which the revoked keys lie. A
    /// flood widens only its thief's own entry. After a restart, a key that stands for its subtree counts as one whose
    /// revocation is unstored, until it is revoked or the operator has handed the revocations in again.
    fn mark_subtrees_if_short(&self, store: &Store) {
        let is_short = self.state.lock().copies.has_unmarked();
        let unstored_revocations = self.unstored_revocations();
        let Some(view) = is_short.then(|| store.view().ok()).flatten() else { return };
        let (mut few, all) =
            (SubtreeSet::default(), self.subtrees_of(unstored_revocations, self.is_alarm(), &view));
        // A store that cannot be read is no reason for the alarm. The next call tries again.
        for subtree in all.iter().filter(|subtree| self.is_alarm() || !subtree.is_empty()) {
            few.insert(subtree, NAMES_IN_MARKER);
        }
        let names = few.iter().map(|subtree| subtree.last().map(name_of)).collect::<Option<Vec<_>>>();
        let copies = &mut self.state.lock().copies;
        if !few.is_empty() && copies.has_unmarked() {
            copies.mark_stand_in(names.as_deref());
        }
    }

    fn give_records(&self, host: &impl WalHost, retry: Retry) -> Result<bool> {
        let store = host.store();
        let _turn = self.applying.lock();
        let (view, mut state) = (store.view()?, self.state.lock());
        self.read(&mut state)?;
        if self.check(host, &view).is_ok() && retry == Retry::Nothing {
            return Ok(false);
        }
        let has_unapplied = matches!(retry, Retry::Unapplied | Retry::UnappliedIfLastWorks);
        let is_anew = state.given_to.is_none_or(|generation| !view.has_revocations_of(generation));
        let has_uncopied = store.is_caught_up() || store.has_uncopied() || state.has_noted_uncopied_in(&view);
        let loss = &mut state.copies.label.loss;
        loss.is_alarm |= loss.is_uncopied && is_anew && !has_uncopied;
        let copies = self.save(&mut state);
        let all = state.contents.of_kind(REVOCATIONS);
        let mut records =
            all.filter(|it| is_anew || (retry == Retry::Unjudged && it.is_unjudged())).cloned().collect_vec();
        if !is_anew {
            let unapplied = self.unapplied.lock();
            records.extend(unapplied.iter().filter(|_| has_unapplied).map(|(_, it)| it.clone()));
            records.extend(state.new.iter().filter(|it| it.kind() == REVOCATIONS).cloned());
        }
        let (given, has_lost) = (state.new.len(), state.copies.label.loss.is_new);
        let is_crowded = is_anew && is_worth_emptying(&state.contents);
        drop(state);

        // A record may have been written since `view` was taken, and then rightly knows of a longer log.
        let log_end = store.view()?.end();
        let (lacking, mut failed) = self.find_lacking(host, &view, &records)?;
        if has_lost || lacking.iter().any(|(_, record)| record.log_end() > log_end) {
            store.mark_lost_facts(&view)?;
        }
        let (count, charges) = (lacking.len(), is_crowded.then(|| charges_of(&view, &records)));
        let refused =
            self.commit_lacking(host, lacking, copies, retry == Retry::UnappliedIfLastWorks && !is_anew);
        let has_applied = refused.len() < count;
        failed.extend(refused);
        view.check()?;

        let state = &mut *self.state.lock();
        charges.into_iter().for_each(|charges| state.contents.set_charges(charges));
        if has_lost {
            state.copies.label.loss.is_new = false;
            self.save(state);
        }
        if self.note_unapplied(failed, is_anew || has_unapplied) {
            self.review_unstored_revocations(&state.contents);
        }
        state.new.drain(..given);
        state.given_to = Some(view.generation());
        if state.new.is_empty() && !state.copies.label.loss.is_new {
            self.times_well.fetch_add(self.check(host, &view).is_err().into(), Ordering::Release);
            self.applied_in.store(view.generation().into(), Ordering::Release);
        }
        Ok(has_applied)
    }

    /// Returns whether some that were unapplied may no longer be.
    fn note_unapplied(&self, failed: Found, are_all: bool) -> bool {
        self.note_unstored(failed.iter().filter_map(|(fact, _)| revoked_name(fact)));
        let unapplied = &mut *self.unapplied.lock();
        let has_dropped = are_all && !std::mem::take(unapplied).is_empty();
        if !failed.is_empty() {
            *unapplied = unapplied.drain(..).chain(failed).unique_by(|(fact, _)| fact.id()).collect();
        }
        has_dropped
    }

    /// The revocations in `records` that the store lacks, and those of which it cannot be read whether it does.
    fn find_lacking(
        &self,
        host: &impl WalHost,
        view: &View,
        records: &[WalRecord],
    ) -> Result<(Found, Found)> {
        let (mut lacking, mut unreadable, mut keys) = (Found::new(), Found::new(), HashSet::new());
        for record in records.iter().unique() {
            match self.lacking_in(host, view, record) {
                Ok(facts) => {
                    let is_needed = |fact: &Fact| keys.insert(fact.revoked_key()) || record.is_exact();
                    lacking.extend(facts.into_iter().filter(is_needed).map(|fact| (fact, record.clone())));
                }
                Err(error) => unreadable.push((record.revocation().ok_or(error)?, record.clone())),
            }
        }
        Ok((lacking, unreadable))
    }

    /// One that came unjudged needs an enrollment of its key.
    pub(super) fn lacking_in(
        &self,
        host: &impl WalHost,
        view: &View,
        record: &WalRecord,
    ) -> Result<Vec<Fact>> {
        let mut lacking = Vec::new();
        for fact in host.unpack(view, record)? {
            let key = fact.revoked_key();
            // Every start asks this of each record. Revoked keys have Bloom filters, and ids have none.
            let is_first = |first: Record| first.fact == fact && !first.pending;
            let is_held = match key {
                Some(key) if !record.is_exact() => view.is_revoked(&key)?,
                Some(key) if view.revoking(&key)?.is_some_and(is_first) => true,
                _ => view.get(&fact.id())?.is_some(),
            };
            match key {
                _ if is_held || !host.is_proved(&fact) => {}
                Some(key) if record.is_unjudged() && view.first_subtree(&key)?.is_none() => {}
                _ => lacking.push(fact),
            }
        }
        // The others were verified before they were kept.
        if record.is_packed() && !lacking.is_empty() {
            lacking = host.verify(&lacking).iter().flatten().map(|fact| Fact::clone(fact)).collect();
        }
        Ok(lacking)
    }

    /// Returns those that the store did not take. The write-ahead log has so many durable `copies` of them.
    fn commit_lacking(
        &self,
        host: &impl WalHost,
        mut lacking: Found,
        copies: usize,
        has_failed: bool,
    ) -> Found {
        let commit = |some: &[(Fact, WalRecord)]| host.commit_records(some, copies);
        // One is enough to find that the disk still takes nothing. The others are not verified again and again.
        let is_dead = (copies == 0 || has_failed)
            && lacking.len() > 1
            && commit(&lacking[lacking.len() - 1..]).is_err();
        if is_dead {
            return lacking;
        }
        if lacking.is_empty() || commit(&lacking).is_ok() {
            return Found::new();
        }
        // A bad sector under one key must not hold up the others.
        lacking.retain(|one| copies == 0 || commit(std::slice::from_ref(one)).is_err());
        lacking
    }
}

fn charges_of(view: &View, records: &[WalRecord]) -> Vec<(Subtree, u64)> {
    let payers = |record: &WalRecord| view.first_subtree(&record.revocation()?.revoked_key()?).ok()?;
    records.iter().filter_map(|record| Some((payers(record)?, record.size()))).collect()
}
