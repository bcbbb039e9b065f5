//! Gives the WAL the revocations that an earlier release kept waiting outside its store. `store/upgrade/` reads them.
//!
//! The old files stay until all that they hold is durable elsewhere, and every start reads them again until then. So a
//! crash or a full disk only delays the work.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use super::{Loss, Origin, WalRecord};
use crate::ingest::Ledger;
use crate::store::upgrade::{OldFiles, OldLoss, Waiter, Waiting};
use crate::store::{Position, Result, StoreError};

/// How soon a failed attempt is repeated. Nothing announces that a disk has room again, so maintenance has to poll.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// The WAL is emptied between two batches.
const RECORDS_PER_BATCH: usize = 256;

pub(crate) struct Migration {
    files: OldFiles,
    /// Answers must wait, because the earlier release's `spare-` files may have revocations that the WAL has not been
    /// given.
    is_unread: AtomicBool,
    /// The uptime from which the next attempt is due, if any is. The lock is held during an attempt.
    due_at: Mutex<Option<Duration>>,
}

impl Migration {
    pub fn of(files: OldFiles) -> Self {
        let has_any = files.may_be_there();
        Self { files, is_unread: has_any.into(), due_at: has_any.then_some(Duration::ZERO).into() }
    }
}

impl Ledger {
    pub(super) fn check_migrated(&self) -> Result<()> {
        let why = "the `spare-` files of an earlier release, which may hold revocations, cannot be read yet";
        if self.migration.is_unread.load(Ordering::Acquire) {
            Err(std::io::Error::other(why).into())
        } else {
            Ok(())
        }
    }

    /// The uptime from which [`Self::migrate`] has work.
    pub(crate) fn migration_due_at(&self) -> Option<Duration> {
        *self.migration.due_at.try_lock()?
    }

    /// Makes an attempt if one is due, and returns whether that has ended the migration. A failed attempt is repeated
    /// after a while.
    pub(crate) fn migrate(&self) -> bool {
        let now = self.options.clock.uptime();
        let due_at = self.migration.due_at.try_lock();
        let Some(mut due_at) = due_at.filter(|at| at.is_some_and(|at| at <= now)) else { return false };
        let migrated = self.take_over_old_files();
        *due_at = migrated.is_err().then_some(now + RETRY_AFTER);
        migrated
            .inspect_err(|error| tracing::debug!(%error, "the files of an earlier release stay for now"))
            .is_ok()
    }

    fn take_over_old_files(&self) -> Result<()> {
        let Migration { files, is_unread, .. } = &self.migration;
        let spares = files.read_spares()?;
        let (quiet, has_read_all) = files.read_quiet();
        let quiet = Vec::from_iter(quiet.iter().map(|fact| WalRecord::of(Origin::Quiet(0), fact)));
        let take_spares = || {
            let Waiting { revocations, names, loss: OldLoss { is_new, is_alarm, is_uncopied } } = &spares;
            // A loss counts as new only the first time. Otherwise each attempt would undo the device's catching up.
            let is_new = *is_new && is_unread.load(Ordering::Acquire);
            let loss = Loss { is_new, is_alarm: *is_alarm, is_uncopied: *is_uncopied };
            self.wal.take_over(self, revocations.iter().map(record_of).collect(), names, loss)
        };
        let take_quiet = || {
            let batches = quiet.chunks(RECORDS_PER_BATCH);
            batches
                .map(|batch| self.wal.take_over(self, batch.into(), &[], Loss::default()))
                .fold(Ok(()), Result::and)
        };
        let is_empty = spares == Waiting::default();
        // Empty files are removed at once, since on a full disk all else needs their room.
        let taken = if is_empty { files.remove_spares() } else { take_spares() }.and(take_quiet());
        is_unread.store(false, Ordering::Release);
        if taken.is_err() {
            _ = self.store().is_low_on_space() && files.remove_twin(&spares);
            take_spares().and(take_quiet())?;
        }
        if !has_read_all {
            return Err(std::io::Error::other("the file `shelf` or `unpaid` cannot be read").into());
        }
        // An earlier release that can still open the store needs the old files.
        if self.store().has_claimed_format() { files.remove_all() } else { Err(StoreError::Full) }
    }
}

fn record_of(waiter: &Waiter) -> WalRecord {
    match waiter {
        Waiter::Declined(fact) => WalRecord::of(Origin::Judged(0), fact),
        Waiter::Unjudged(fact) => WalRecord::of(Origin::Unjudged, fact),
        // With this position, a store that lacks the revocation counts as having lost its past.
        Waiter::Uncopied(fact) => WalRecord::of(Origin::Judged(Position::MAX), fact),
        Waiter::FromOperator(fact) => WalRecord::of(Origin::Operator, fact),
        Waiter::Announced(bytes) => WalRecord { origin: Origin::Announcement, bytes: bytes[..].into() },
        Waiter::Broadcast(bytes) => WalRecord { origin: Origin::Datagram, bytes: bytes[..].into() },
    }
}
