//! Retries a failed write of a folder stamp. Until the write succeeds, a restart is treated as a reboot.

use std::time::Duration;

use super::FolderStamps;
use super::file::{Broken, FolderStamp};
use crate::store::Store;

/// How soon a failed write is tried again. Nothing announces that a disk works again, so maintenance has to poll.
const RETRY_AFTER: Duration = Duration::from_secs(10);

pub(super) const OF_STORE: usize = 0;
pub(super) const OF_COPY: usize = 1;

impl FolderStamps {
    pub(super) fn note_renewal(&self, stamp: usize, has_worked: bool) {
        let at = (!has_worked).then(|| self.clock.uptime() + RETRY_AFTER);
        let before = std::mem::replace(&mut self.retry_at.lock()[stamp], at);
        if !has_worked && before.is_none() {
            tracing::warn!("could not renew a seal, and will try again");
        }
    }

    pub(crate) fn retry_at(&self) -> Option<Duration> {
        self.retry_at.lock().iter().flatten().min().copied()
    }

    /// Renews the stamps whose last renewal has failed.
    pub(crate) fn retry(&self, store: &Store) {
        let _writing = self.lock();
        let [is_first_owed, is_second_owed] = self.retry_at.lock().map(|at| at.is_some());
        if !(is_first_owed || is_second_owed) {
            return;
        }
        // A broken stamp shows that a backup has been restored meanwhile, and the next start must see that.
        let mut disks = [&self.disk].into_iter().chain(&self.second_disk);
        if disks.any(|disk| matches!(FolderStamp::read(&**disk), Ok(Err(Broken)))) {
            *self.retry_at.lock() = [None; 2];
            return;
        }
        if is_first_owed {
            self.stamp_store();
        }
        self.stamp_second_copy(store);
    }
}
