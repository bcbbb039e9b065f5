//! Puts pending facts in force once their `via` is held, in commits of bounded size.
//!
//! Normally the commit that brings the `via` does it all. If too much waited, that commit is **cut short**, and the
//! rest is **overdue**. A marker on disk says so to the next start. Every answer first finishes the work, so none
//! sees half of it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use itertools::Itertools;
use parking_lot::Mutex;

use super::Ledger;
use crate::fact::Verified;
use crate::store::{Result, Store};

/// About 2,000 facts, which take 3 MB of memory during their commit.
pub(super) const RELEASED_BYTES_PER_COMMIT: usize = 512 << 10;
const MARKER: &str = "releasing";

pub(super) struct Releasing {
    /// How many commits were cut short, and how many of those are made up for. Both change under the commit lock.
    cut_short: AtomicU64,
    finished: AtomicU64,
    turn: Mutex<()>,
    has_failed: AtomicBool,
    /// Maintenance has failed at that too, and trying again at once would only spin.
    is_stalled: AtomicBool,
}

impl Releasing {
    pub fn read(store: &Store) -> Self {
        let is_marked = store.disk().list().map_or(true, |names| names.iter().any(|name| name == MARKER));
        let (finished, turn, has_failed, is_stalled) = Default::default();
        Self { cut_short: u64::from(is_marked).into(), finished, turn, has_failed, is_stalled }
    }
}

impl Ledger {
    pub(crate) fn is_releasing(&self) -> bool {
        self.releasing.finished.load(Ordering::SeqCst) != self.releasing.cut_short.load(Ordering::SeqCst)
    }

    /// Called under the commit lock, before a commit that leaves facts overdue.
    pub(super) fn note_cut_short(&self) -> Result<()> {
        if !self.is_releasing() {
            self.store().write_note(MARKER, &())?;
        }
        self.releasing.cut_short.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }

    /// What `look` sees at a moment when no release is half done.
    pub(crate) fn once_released<T>(&self, look: impl Fn() -> T) -> Result<T> {
        loop {
            self.finish_release()?;
            let finished = self.releasing.finished.load(Ordering::SeqCst);
            let seen = look();
            if self.releasing.cut_short.load(Ordering::SeqCst) == finished {
                return Ok(seen);
            }
        }
    }

    pub(super) fn finish_release(&self) -> Result<()> {
        if !self.is_releasing() {
            return Ok(());
        }
        let _turn = self.releasing.turn.lock();
        if self.is_releasing() { self.release_all() } else { Ok(()) }
    }

    /// Admits the pending facts whose `via` is held. A repair leaves such facts too, if it keeps half of a commit.
    pub fn release_overdue(&self) -> Result<()> {
        let _turn = self.releasing.turn.lock();
        self.release_all().inspect_err(|_| self.releasing.has_failed.store(true, Ordering::Relaxed))
    }

    fn release_all(&self) -> Result<()> {
        let Releasing { cut_short, finished, .. } = &self.releasing;
        loop {
            // Under the lock, so that each commit that it counts can be seen.
            let before = self.store().begin_write().map(|_no_commit| cut_short.load(Ordering::SeqCst))?;
            self.release_each_once()?;
            let _no_commit = self.store().begin_write()?;
            if cut_short.load(Ordering::SeqCst) == before {
                if finished.swap(before, Ordering::SeqCst) != before {
                    // One that stays only makes the next start look again.
                    drop(self.store().disk().remove(MARKER));
                }
                return Ok(());
            }
        }
    }

    fn release_each_once(&self) -> Result<()> {
        let mut next = Some(Vec::new());
        while let Some(from) = next {
            let view = self.store().view()?;
            let overdue;
            (overdue, next) = view.overdue_from(&from, RELEASED_BYTES_PER_COMMIT)?;
            if self.is_releasing() && !overdue.is_empty() {
                self.store().make_room_in_memory()?;
            }
            let mut commit_builder =
                self.readmit(&overdue.into_iter().map(Verified::read_back).collect_vec())?;
            // Invalid facts stay overdue for good, and must not ask for one pass after another.
            commit_builder.is_cut_short |=
                next.is_some() && !self.is_releasing() && commit_builder.transaction.len() > view.len();
            commit_builder.commit()?;
        }
        Ok(())
    }

    /// Goes on with a release that has failed or is half done, and returns whether there was one.
    pub fn retry_release(&self) -> Result<bool> {
        let is_due = self.store().view().is_ok()
            && (self.releasing.has_failed.swap(false, Ordering::Relaxed) || self.is_releasing());
        if !is_due {
            return Ok(false);
        }
        let released = self.release_overdue();
        self.releasing.is_stalled.store(released.is_err(), Ordering::Relaxed);
        released.map(|()| true)
    }

    pub(crate) fn release_needs_maintenance(&self) -> bool {
        (self.releasing.has_failed.load(Ordering::Relaxed) || self.is_releasing())
            && !self.releasing.is_stalled.load(Ordering::Relaxed)
            && self.store().view().is_ok()
    }
}
