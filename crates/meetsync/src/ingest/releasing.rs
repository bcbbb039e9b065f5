//! Puts pending facts in force once their `via` is held, in commits of bounded size.
//!
//! Normally the commit that brings the `via` does it all. If too much waited, that commit is **cut short**, and the
//! rest is **overdue**. A marker on disk says so to the next start. Every answer, export and snapshot first
//! finishes the work, so none sees half of it. In a meeting that begins meanwhile the device is no witness.
//!
//! Each note says what was true at one point of the log, and what follows that point is looked at. So an old copy of a
//! note only makes more work.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::fact::Verified;
use crate::platform::work;
use crate::store::{Lineage, Result, Store, StoreError, View};

/// About 2,000 facts, which take 3 MB of memory during their commit.
pub(super) const RELEASED_BYTES_PER_COMMIT: usize = 512 << 10;
const MARKER: &str = "releasing";
/// The store in which a long search has left nothing overdue, and the cursor at which its log ended then.
const SEARCHED: &str = "released";
/// If more of the log than this follows a note, the note is not used. Each commit of a release renews it.
const MAX_BYTES_AFTER_NOTE: u64 = 4 << 20;

/// How far the present pass over the pending facts has got.
#[derive(Clone, Serialize, Deserialize)]
struct Marker {
    lineage: Lineage,
    /// An entry of the index.
    from: Vec<u8>,
    /// The cursor at which the log ended when nothing before that entry was overdue.
    as_of: u64,
    /// A commit was cut short during it.
    needs_another: bool,
}

impl Marker {
    fn start(lineage: Lineage) -> Self {
        Self { lineage, from: Vec::new(), as_of: 0, needs_another: false }
    }
}

pub(super) struct Releasing {
    /// How many commits were cut short, and for how many of those the work has been finished. Both counts change under
    /// the commit lock, except after a failed search, which counts as cut short and commits nothing.
    cut_short: AtomicU64,
    finished: AtomicU64,
    /// The marker as it is on disk. It too changes under the commit lock.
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
        marker.unwrap_or(Marker::start(lineage))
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
        work::check_may_read()?;
        let _turn = self.releasing.turn.lock();
        if self.is_releasing() { self.release_all() } else { Ok(()) }
    }

    /// Admits the pending facts whose `via` is held. A repair leaves such facts too, if it keeps half of a commit.
    pub fn release_overdue(&self) -> Result<()> {
        let _turn = self.releasing.turn.lock();
        // A damaged store gives no answer, and is searched after its repair.
        let is_readable = self.store().view().is_ok();
        self.release_all().inspect_err(|_| {
            self.releasing.has_failed.store(true, Ordering::Relaxed);
            // Nothing says that no fact is overdue, so the answers must wait as if a marker had told of some.
            self.releasing
                .cut_short
                .fetch_add(u64::from(is_readable && !self.is_releasing()), Ordering::SeqCst);
        })
    }

    fn release_all(&self) -> Result<()> {
        let (store, Releasing { cut_short, finished, .. }) = (self.store(), &self.releasing);
        // Under the lock, so that each commit that it counts can be seen.
        let no_commit = store.begin_write()?;
        let (mut pass, mut seen) = (self.marker(), cut_short.load(Ordering::SeqCst));
        let view = View::clone(&no_commit);
        drop(no_commit);
        let searched = store.read_note::<(Lineage, u64)>(SEARCHED).filter(|(of, _)| *of == pass.lineage);
        if let Some((_, as_of)) = searched.filter(|_| !self.is_releasing())
            && !view.may_have_overdue_since(as_of, MAX_BYTES_AFTER_NOTE)?
        {
            let now = view.cursor_at(view.end())?;
            // So that the next start has little to read.
            drop((now != as_of).then(|| store.write_note(SEARCHED, &(pass.lineage, now))));
            return Ok(());
        }
        let mut is_long = !pass.from.is_empty();
        pass.needs_another = is_long
            && (pass.needs_another || view.may_have_overdue_since(pass.as_of, MAX_BYTES_AFTER_NOTE)?);
        drop(view);
        loop {
            let next = self.release_some(&pass.from)?;
            let no_commit = store.begin_write()?;
            let now = cut_short.load(Ordering::SeqCst);
            pass.needs_another |= std::mem::replace(&mut seen, now) != now || pass.lineage != store.lineage();
            if let Some(from) = next {
                (pass.from, pass.as_of, is_long) = (from, no_commit.cursor_at(no_commit.end())?, true);
                // It only saves work.
                drop(self.write_marker(pass.clone()));
            } else if pass.needs_another {
                pass = Marker::start(store.lineage());
            } else {
                let as_of = is_long.then(|| no_commit.cursor_at(no_commit.end())).transpose()?;
                // If either fails, the next start looks again.
                drop(as_of.map(|as_of| store.write_note(SEARCHED, &(pass.lineage, as_of))));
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
        // The other half is for what waits for these in turn.
        let (overdue, next) = self.store().view()?.overdue_from(from, RELEASED_BYTES_PER_COMMIT / 2)?;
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
        commit_builder.commit().map(|()| next)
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
