//! Renews both folder stamps within the two rounds of syncs that a commit makes anyway.
//!
//! One round would not do. If both stamps were replaced before either old one was invalidated, a kill would leave a
//! backup of hard links intact. If a stamp were invalidated before its successor's name is durable, a power loss would
//! make its folder look like a copy.

use std::sync::Arc;

use super::FolderStamps;
use super::file::Replacement;
use super::retrying::{OF_COPY, OF_STORE};
use crate::platform::{File, Job, RankedGuard, beside};
use crate::store::Store;

/// The state that is locked while a stamp is written.
pub(super) struct Writing {
    /// A stamp was broken at the start, and the store does not yet say that it has lost its past. Until it does, no
    /// stamp is written.
    pub is_copy: bool,
    /// The second folder's new stamp, between the two rounds.
    pub second: Option<Replacement>,
    /// The store's invalidated stamp, which is kept open between the rounds. Closing it frees its block, which can wait
    /// for the disk.
    pub spoilt: Option<Arc<dyn File>>,
}

impl FolderStamps {
    /// Runs `main` and `jobs` beside the syncs that renew the store's stamp. They may write a revocation, since by then
    /// every backup that lacks the revocation holds an outdated stamp.
    pub(in crate::revocations) fn first_round<T>(
        &self,
        store: &Store,
        jobs: Vec<Job>,
        main: impl FnOnce() -> T,
    ) -> T {
        let mut writing = self.lock();
        if writing.is_copy || !self.need_renewing() {
            return beside(self.may_spawn, jobs, main);
        }
        let first = Replacement::begin(self.stamp_of_store(), self.disk.clone());
        first.rename();
        let second = self.second_disk.clone().map(|disk| Replacement::begin(self.second_stamp(store), disk));
        let mut jobs: Vec<Job> = jobs;
        jobs.push(Box::new(|| first.sync_name()));
        // Usually the stamp's bytes need no sync. After a power loss its mount means nothing, and the second stamp
        // reveals a copy.
        let must_last = self.is_never_restored || first.stamp.has_sources();
        if must_last || second.as_ref().is_some_and(Replacement::has_failed) {
            jobs.push(Box::new(|| first.sync_bytes()));
        }
        jobs.extend(second.as_ref().map(|second| Box::new(|| second.sync_bytes()) as Job));
        let result = beside(self.may_spawn, jobs, main);
        writing.spoilt = first.old_file();
        self.note_renewal(OF_STORE, first.retire_old());
        writing.second = second;
        result
    }

    /// Runs `main` and `jobs` beside the sync that renews the second stamp. This must happen before the revocation is
    /// acknowledged.
    pub(in crate::revocations) fn second_round<T>(&self, jobs: Vec<Job>, main: impl FnOnce() -> T) -> T {
        self.finish_with(&mut self.writing.lock(), self.may_spawn, jobs, main)
    }

    /// Runs a second round with no other work in it.
    pub(in crate::revocations) fn finish(&self) {
        drop(self.lock());
    }

    /// Takes the lock, and first runs the second round if that is still due. No lock is held between the rounds, since
    /// listeners are called there.
    pub(super) fn lock(&self) -> RankedGuard<'_, Writing> {
        let mut writing = self.writing.lock();
        self.finish_with(&mut writing, false, Vec::new(), || ());
        writing
    }

    fn finish_with<T>(
        &self,
        writing: &mut Writing,
        may_spawn: bool,
        jobs: Vec<Job>,
        main: impl FnOnce() -> T,
    ) -> T {
        writing.spoilt = None;
        let Some(second) = writing.second.take() else { return beside(may_spawn, jobs, main) };
        second.rename();
        let mut jobs: Vec<Job> = jobs;
        jobs.push(Box::new(|| second.sync_name()));
        let result = beside(may_spawn, jobs, main);
        self.note_renewal(OF_COPY, second.retire_old());
        result
    }
}
