//! Puts pending facts in force once their `via` is held, in commits of bounded size.
//!
//! Normally the commit that brings the `via` does it all. If too much waited, that commit is **cut short**, and the
//! rest is **overdue**. A marker on disk says so to the next start. Every answer, export and snapshot first
//! finishes the work, so none sees half of it. In a meeting that begins meanwhile the device is no witness.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::fact::Verified;
use crate::store::{Lineage, Result, Store, StoreError};

/// About 2,000 facts, which take 3 MB of memory during their commit.
pub(super) const RELEASED_BYTES_PER_COMMIT: usize = 512 << 10;
const MARKER: &str = "releasing";
/// The store in which a long search has left nothing overdue. Only a repair, or a commit that is cut short, ends that.
const SEARCHED: &str = "released";

/// How far the present pass over the pending facts has got.
#[derive(Clone, Serialize, Deserialize)]
struct Marker {
    lineage: Lineage,
    /// An entry of the index.
    from: Vec<u8>,
    /// A commit was cut short during it.
    needs_another: bool,
}

pub(super) struct Releasing {
    /// How many commits were cut short, and how many of those are made up for. Both change under the commit lock,
    /// but for a release that fails, which counts as cut short and commits nothing.
    cut_short: AtomicU64,
    finished: AtomicU64,
    /// As it is on disk. It too changes under the commit lock.
    marker: Mutex<Option<Marker>>,
    turn: Mutex<()>,
    has_failed: AtomicBool,
    /// Maintenance has failed at that too, and trying again at once would only spin.
    is_stalled: AtomicBool,
}

impl Releasing {
    pub fn read(store: &Store) -> Self {
        let is_marked = store.disk().list().map_or(true, |names| names.iter().any(|name| name == MARKER));
        let (finished, turn, has_failed, is_stalled) = Default::default();
        let marker = is_marked.then(|| store.read_note(MARKER)).flatten().into();
        Self { cut_short: u64::from(is_marked).into(), finished, marker, turn, has_failed, is_stalled }
    }
}

impl Ledger {
    pub(crate) fn is_releasing(&self) -> bool {
        self.releasing.finished.load(Ordering::SeqCst) != self.releasing.cut_short.load(Ordering::SeqCst)
    }

    /// It changes whenever a commit leaves facts overdue.
    pub(crate) fn commits_cut_short(&self) -> u64 {
        self.releasing.cut_short.load(Ordering::SeqCst)
    }

    /// Called under the commit lock, before a commit that leaves facts overdue.
    pub(super) fn note_cut_short(&self) -> Result<()> {
        if !self.is_releasing() {
            // If the marker is lost, the next start must search.
            drop(self.store().disk().remove(SEARCHED));
        }
        let marker = self.marker();
        if !marker.needs_another {
            self.write_marker(Marker { needs_another: true, ..marker })?;
        }
        self.releasing.cut_short.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }

    fn marker(&self) -> Marker {
        let lineage = self.store().lineage();
        let marker = self.releasing.marker.lock().clone().filter(|marker| marker.lineage == lineage);
        marker.unwrap_or(Marker { lineage, from: Vec::new(), needs_another: false })
    }

    fn write_marker(&self, marker: Marker) -> Result<()> {
        // If this fails, either one may be on disk.
        *self.releasing.marker.lock() = None;
        self.store().write_note(MARKER, &marker).map(|()| *self.releasing.marker.lock() = Some(marker))
    }

    /// What `look` sees at a moment when no release is half done.
    pub fn once_released<T>(&self, look: impl Fn() -> T) -> Result<T> {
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
        let (store, Releasing { cut_short, finished, .. }) = (self.store(), &self.releasing);
        // Under the lock, so that each commit that it counts can be seen.
        let no_commit = store.begin_write()?;
        let (mut pass, mut seen) = (self.marker(), cut_short.load(Ordering::SeqCst));
        drop(no_commit);
        if !self.is_releasing() && store.read_note(SEARCHED) == Some(pass.lineage) {
            return Ok(());
        }
        let mut is_long = !pass.from.is_empty();
        pass.needs_another &= is_long;
        loop {
            let next = self.release_some(&pass.from)?;
            let _no_commit = store.begin_write()?;
            let now = cut_short.load(Ordering::SeqCst);
            pass.needs_another |= std::mem::replace(&mut seen, now) != now || pass.lineage != store.lineage();
            if let Some(from) = next {
                (pass.from, is_long) = (from, true);
                // It only saves work.
                drop(self.write_marker(pass.clone()));
            } else if pass.needs_another {
                pass = Marker { lineage: store.lineage(), from: Vec::new(), needs_another: false };
            } else {
                // If either fails, the next start looks again.
                drop(is_long.then(|| store.write_note(SEARCHED, &pass.lineage)));
                if finished.swap(now, Ordering::SeqCst) != now || is_long {
                    *self.releasing.marker.lock() = None;
                    drop(store.disk().remove(MARKER));
                }
                return Ok(());
            }
        }
    }

    /// Makes one commit, and returns the entry of the index at which to go on.
    fn release_some(&self, from: &[u8]) -> Result<Option<Vec<u8>>> {
        let (overdue, next) = self.store().view()?.overdue_from(from, RELEASED_BYTES_PER_COMMIT)?;
        if self.is_releasing() && !overdue.is_empty() && !self.store().is_low_on_space() {
            self.store().make_room_in_memory()?;
        }
        let mut commit_builder = self.readmit(&overdue.into_iter().map(Verified::read_back).collect_vec())?;
        // Invalid facts stay overdue for good, and must hold up nothing.
        let has_released = commit_builder.transaction.len() > self.store().view()?.len();
        if has_released && self.is_releasing() && self.store().is_low_on_space() {
            return Err(StoreError::Full);
        }
        commit_builder.is_cut_short |= has_released && next.is_some() && !self.is_releasing();
        let committed = commit_builder.commit();
        if committed.is_err() && has_released && !self.is_releasing() {
            // No marker has told of these facts, but the answers must wait for them all the same.
            self.releasing.cut_short.fetch_add(1, Ordering::SeqCst);
        }
        committed.map(|()| next)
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
