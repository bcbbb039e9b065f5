//! The store acknowledges only into files that are its own, and that its next start will read.
//!
//! A file that is replaced under it counts as damage, and the repair goes on with what is there now. Nothing mends a
//! replaced folder but opening the store again, since another process may have the new one.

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
            // If they cannot be looked at, the next commit fails.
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

    /// For a start. One that lacks the room goes on, and the next tries again.
    pub(super) fn unshare_files(&self, manifest: &Manifest, lacks_home: bool) {
        // The two files of the home have yet to be made then.
        let homes = if lacks_home { 2 * self.home_room().iter().sum::<u64>() } else { 0 };
        let leave_free = self.room_left_by_copies().saturating_add(homes);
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
