//! Joins the second copy to the ledger. A device may have none.

use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::Itertools;

use super::{Circumstances, CopyEntry, CopyFile, CopyOwner, Members, Origin, SecondCopy, Stake, WalRecord};
use crate::fact::{Fact, Key};
use crate::ingest::Ledger;
use crate::store::{Record, Result, StoreError, View};

impl CopyOwner for Ledger {
    fn check_stamps(&self, view: &View, is_whole: &mut dyn FnMut() -> Result<bool>) -> Result<()> {
        let has_wal = self.wal.was_in_second_folder();
        self.stamps().check(self.store(), view, || Ok(has_wal && is_whole()?))?;
        self.check_loaded_store(view)
    }

    fn restore(
        &self,
        view: &View,
        facts: Vec<CopyEntry>,
        members: &mut Members,
        has_lost: &mut bool,
    ) -> Result<()> {
        let (now, mut lacking, mut known) = (self.store().view()?, Vec::new(), Vec::new());
        for (fact, mut circumstances) in facts {
            if let Some(key) = fact.revoked_key()
                && !now.is_revoked(&key)?
            {
                circumstances.is_of_member = circumstances.is_of_member || members.contains(&key)?;
                known.push((fact.id(), circumstances));
                lacking.push(fact);
            }
        }
        let lacking = lacking.into_iter().unique_by(Fact::id).collect_vec();
        let lacking = self.verify(&lacking).into_iter().flatten().collect_vec();
        if !lacking.is_empty() && !std::mem::replace(has_lost, true) {
            tracing::warn!("the store had lost revocations, and takes them from the second copy");
            // The store has probably lost more than those revocations.
            self.store().mark_lost_facts(view)?;
        }
        self.readmit_with(&lacking, known)?.commit_with(0)
    }

    fn keep_uncopied(&self, view: &View, records: Vec<Record>) -> Result<()> {
        let mut uncopied = Vec::new();
        for record in records {
            let (Some(key), end) = (record.fact.revoked_key(), view.durable_end()) else { continue };
            let origin = Circumstances::in_store(view, &key, &record)?.quiet_origin(end);
            let in_wal =
                record.fact.revocation().map(|it| WalRecord::of(origin.unwrap_or(Origin::Judged(end)), it));
            uncopied.extend(in_wal.map(|it| (it, Stake::CutOff)));
        }
        self.wal.stand_in_for_copy(&uncopied);
        Ok(())
    }

    fn keeps_name_of(&self, key: &Key) -> bool {
        self.has_kept_name(&crate::revocations::wal::name_of(key))
    }

    fn note_checked(&self) {
        self.wal.mend_soon();
    }
}

impl Ledger {
    pub fn check_restored(&self, view: &View) -> Result<()> {
        self.second_copy.as_ref().map_or(Ok(()), |copy| copy.check_restored(view))
    }

    pub fn second_copy_needs_maintenance(&self) -> bool {
        self.second_copy.as_ref().is_some_and(|copy| copy.needs_maintenance(self.store()))
    }

    pub(crate) fn second_copy_check_at(&self) -> Option<Duration> {
        self.second_copy.as_ref().map(SecondCopy::check_at)
    }

    pub fn maintain_second_copy(&self) -> Result<bool> {
        let maintained =
            self.second_copy.as_ref().map_or(Ok(false), |copy| copy.maintain(self.store(), self));
        maintained.inspect_err(|error| self.stand_in_for_store(error))
    }

    /// Has the WAL keep the names of the second copy's keys, if the store has no room to be repaired or to take back
    /// what it has lost. The second copy may otherwise be the only record of those revocations for weeks.
    pub(crate) fn stand_in_for_store(&self, error: &StoreError) {
        let (Some(copy), StoreError::Full) = (&self.second_copy, error) else { return };
        if self.store().view().is_ok_and(|view| copy.is_restored(&view)) {
            return;
        }
        let state = &mut *copy.state.lock();
        let name_all = || -> Result<()> {
            for entries in state.file.salvage()? {
                self.wal.keep_names_of_copied(entries?.iter().map(|(fact, _)| fact));
            }
            Ok(())
        };
        state.is_named = state.is_named || name_all().is_ok();
    }

    pub fn fill_second_copy(&self) -> Result<()> {
        self.second_copy.as_ref().map_or(Ok(()), |copy| copy.fill_from(self.store()))
    }

    pub fn check_second_copy_soon(&self) {
        self.second_copy.iter().for_each(SecondCopy::check_soon);
        self.store().notify();
    }

    /// Puts off the check of a large second copy, so that the first meeting after a start does not share the disk with
    /// it. The app must run maintenance after the time that this returns, or else call [`Self::finish_copy_check`].
    pub fn put_off_copy_check(&self) -> Option<Duration> {
        self.second_copy.as_ref()?.put_off_check(self.store().view().ok()?.caps().copy_check_bytes)
    }

    /// Does the rest of a check that was put off, and mends what it finds.
    pub fn finish_copy_check(&self) {
        if self.second_copy.as_ref().is_some_and(SecondCopy::resume_check) {
            let warn =
                |error: &_| tracing::warn!(%error, "could not check the second copy of the revocations");
            while let Ok(true) = self.maintain_second_copy().inspect_err(warn) {}
        }
    }

    pub(in crate::revocations) fn copy_new_revocations(&self) {
        self.second_copy.iter().for_each(|copy| copy.copy_new(self.store()));
    }

    /// Has maintenance bring the copy up to date. A revocation is copied again once its key is known as a member.
    pub(in crate::revocations) fn copy_soon(&self) {
        self.second_copy.iter().for_each(|copy| copy.has_work.store(true, Ordering::Relaxed));
        self.store().notify();
    }

    pub(in crate::revocations) fn is_copied(&self, view: &View) -> Result<bool> {
        self.second_copy.as_ref().map_or(Ok(true), |copy| copy.is_copied(view))
    }

    pub(crate) fn copy_now(&self, new: &[(WalRecord, Stake)]) {
        self.second_copy.iter().for_each(|copy| copy.copy_now(self.store(), new));
    }

    /// Into how many parts the second copy is divided, for a device that cannot read its store. This takes no lock,
    /// since a restore may hold the lock for long.
    pub(crate) fn second_copy_parts(&self) -> u64 {
        self.copy_file().and_then(|file| file.parts().ok()).unwrap_or(0)
    }

    /// The revocations in one part of the second copy, the last to be copied first. A part that cannot be read is
    /// empty.
    pub(crate) fn second_copy_part(&self, number: u64) -> Vec<Fact> {
        let entries = self.copy_file().and_then(|file| file.part(number).ok()).unwrap_or_default();
        entries.into_iter().rev().map(|(fact, _)| fact).collect()
    }

    fn copy_file(&self) -> Option<CopyFile> {
        let mut file = CopyFile::on(self.options.second_disk.clone()?, self.network());
        file.skips_bad_sectors = true;
        Some(file)
    }
}
