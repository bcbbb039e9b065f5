//! Makes sure that the store acknowledges facts only into files that are its own, and that its next start will read.
//!
//! A file that is replaced while the store is open counts as damage, and the repair goes on with what is there now. A
//! replaced folder is mended only by opening the store again, since another process may have the new folder.

use std::io::ErrorKind;

use super::Store;
use super::error::{Result, StoreError, damaged};
use super::manifest::Manifest;

pub(crate) const FOLDER_REPLACED: &str =
    "the store's folder was removed, moved or replaced while the device ran";

impl Store {
    /// Makes the store damaged if its folder or its log has been replaced. Every commit finds that out too.
    pub fn notice_replaced_files(&self) {
        // A compaction or a repair replaces files itself.
        if let Some(_no_other_job) = self.exclusive_job.try_lock()
            && let Ok(view) = self.view()
        {
            // If the files cannot be examined, the next commit fails.
            drop(self.watch_files(self.check_folder().and_then(|()| view.log.check_in_place())));
        }
    }

    pub(super) fn check_folder(&self) -> Result<()> {
        if self.disk.is_in_place()? { Ok(()) } else { Err(damaged(FOLDER_REPLACED)) }
    }

    /// A replaced folder explains any other `error`.
    pub(super) fn blame_folder(&self, error: StoreError) -> StoreError {
        match self.check_folder() {
            Err(replaced @ StoreError::Damaged(_)) => replaced,
            _ => error,
        }
    }

    /// Returns `result`, and records the damage if it reports any.
    pub(super) fn watch_files<T>(&self, result: Result<T>) -> Result<T> {
        result.or_else(|error| self.health().watch(Err(self.blame_folder(error))))
    }

    /// At a start, replaces the files that have a second hard link by copies. If there is no room for that, the start
    /// goes on, and the next one tries again.
    pub(super) fn unshare_files(&self, manifest: &Manifest, lacks_wal: bool) {
        // Without a WAL, room must be left for its two files, which have yet to be made.
        let wals = if lacks_wal { 2 * self.wal_room().iter().sum::<u64>() } else { 0 };
        let leave_free = self.room_left_by_copies().saturating_add(wals);
        for name in manifest.finished_files() {
            match crate::platform::unshare(&*self.disk, &name, leave_free) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    tracing::warn!(%error, name, "could not copy a file that a snapshot shares; delete that snapshot")
                }
                _ => {}
            }
        }
    }
}
