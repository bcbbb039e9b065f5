//! The second copy of every revocation, kept outside the store's folder.
//!
//! A store that has lost a revocation trusts the thief again, and so would believe the thief that nothing is
//! missing. So whenever the store may have lost anything, the copy's revocations are restored before the
//! device answers or meets. `journal/decisions/keeping.md` has the reasons.

pub(super) mod appending;
mod checking;
pub(super) mod file;
mod ledger;
mod rewritten;
#[cfg(feature = "internals")]
mod sharing;
pub(super) mod skipping;
mod tags;
mod uncopied;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use self::rewritten::Rewritten;
use self::tags::Members;
use super::wal::Stake;
use super::{Circumstances, CopyEntry, CopyFile, Origin, WalRecord};
use crate::fact::{Key, NetworkId};
use crate::platform::{Clock, Disk};
use crate::store::{Generation, Position, Record, Result, Store, StoreError, View, unless_rewritten};

/// How many revocations are copied at once. It bounds the memory, and what a start reads.
const KEYS_PER_BATCH: usize = 512;
/// After a rewrite has failed to read the store, commits do not wake maintenance to retry for this long.
const RETRY_AFTER: Duration = Duration::from_secs(60);
const NEVER: u64 = u64::MAX;

pub(crate) struct SecondCopy {
    /// The generation of the store that is known to hold all that the copy does.
    restored: AtomicU64,
    /// The log is copied up to this position, except for the part that is left to maintenance.
    copied_up_to: AtomicU64,
    has_work: AtomicBool,
    /// The uptime, in seconds, at which the file is next to be checked.
    check_at: AtomicU64,
    /// The check that follows a start was put off, and has not ended.
    is_check_put_off: AtomicBool,
    /// The last job failed, and trying again at once would only spin.
    stalled: AtomicBool,
    /// The uptime, in seconds, from which a commit ends that stall.
    retry_at: AtomicU64,
    state: Mutex<CopyState>,
    clock: Arc<dyn Clock>,
}

/// What the copy's maintenance needs besides the store.
pub(crate) trait CopyOwner {
    /// Called before a store is checked against the copy. `is_whole` tells whether the file shows no sign of a loss.
    fn check_stamps(&self, view: &View, is_whole: &mut dyn FnMut() -> Result<bool>) -> Result<()>;

    /// Stores those of `facts` whose keys the store does not know to be revoked, however full the disk is.
    fn restore(
        &self,
        view: &View,
        facts: Vec<CopyEntry>,
        members: &mut Members,
        has_lost: &mut bool,
    ) -> Result<()>;

    /// Keeps elsewhere the revocations in these records of the log, which the copy lacks and cannot take.
    fn keep_uncopied(&self, view: &View, records: Vec<Record>) -> Result<()>;

    /// Whether the owner already keeps at least the name of this revoked key, so that a start need not read the
    /// revocation.
    fn keeps_name_of(&self, key: &Key) -> bool;

    /// A search for damage has ended.
    fn note_checked(&self);
}

struct CopyState {
    file: CopyFile,
    /// The check that is under way has read the batches from this offset on. It reads backwards, since a batch ends in
    /// its length.
    checked_from: Option<u64>,
    /// The revocations in the log before this position are left for maintenance to copy.
    unread_before: Position,
    /// The file does not end in a checkpoint of this store, so nothing can be appended.
    needs_rewrite: bool,
    /// A rewrite could not read the store. A rewrite looks up every key in the file, so only maintenance tries again.
    rewrite_has_failed: bool,
    /// The keys that the last rewrite kept, while the rest is filled in, so that they are not copied again.
    rewritten: Rewritten,
    /// The owner keeps all the revocations that the copy lacks. Finding those reads the whole file, so it is not
    /// repeated at each failure.
    is_handed_over: bool,
    /// The WAL has been given the names of all the copy's keys, since the store was last restored.
    is_named: bool,
}

impl CopyState {
    fn append_anyway(&mut self, new: &[(WalRecord, Stake)]) -> bool {
        let entries = new
            .iter()
            .filter_map(|(record, _)| Some((record.revocation()?, Circumstances::in_wal(record.origin))));
        self.file.append_anyway(&entries.collect_vec()).is_ok()
    }

    fn is_incomplete(&self) -> bool {
        self.needs_rewrite || self.unread_before > 0
    }

    /// The file, set up for reading. Bad sectors are skipped only if the store is caught up, since it can then fill the
    /// copy again. Any other store may need what a bad sector holds, and waits for it.
    fn file_to_read(&mut self, store: &Store) -> &mut CopyFile {
        self.file.skips_bad_sectors = store.is_caught_up();
        &mut self.file
    }
}

impl SecondCopy {
    pub fn on(disk: Arc<dyn Disk>, network: NetworkId, clock: Arc<dyn Clock>) -> Self {
        Self {
            clock,
            restored: NEVER.into(),
            copied_up_to: 0.into(),
            has_work: false.into(),
            check_at: 0.into(),
            is_check_put_off: false.into(),
            stalled: false.into(),
            retry_at: 0.into(),
            state: CopyState {
                file: CopyFile::on(disk, network),
                checked_from: None,
                unread_before: 0,
                needs_rewrite: true,
                rewrite_has_failed: false,
                rewritten: Rewritten::default(),
                is_handed_over: false,
                is_named: false,
            }
            .into(),
        }
    }

    fn note_work(&self, state: &mut CopyState) {
        state.is_handed_over &= state.is_incomplete();
        self.has_work.store(state.is_incomplete(), Ordering::Relaxed);
    }

    /// Records a failed rewrite at the uptime `at`. `None` forgets the last failure.
    fn note_failed_rewrite(&self, state: &mut CopyState, at: Option<Duration>) {
        state.rewrite_has_failed = at.is_some();
        self.retry_at.store(at.map_or(0, |at| (at + RETRY_AFTER).as_secs()), Ordering::Relaxed);
    }

    fn is_restored(&self, view: &View) -> bool {
        self.restored.load(Ordering::Acquire) == u64::from(view.generation())
    }

    /// Fails unless the store is known to hold every revocation that the second copy does.
    pub fn check_restored(&self, view: &View) -> Result<()> {
        let restored = Generation::try_from(self.restored.load(Ordering::Acquire));
        if restored.is_ok_and(|restored| view.has_revocations_of(restored)) {
            return Ok(());
        }
        let why = "the store has not yet been checked against the second copy of the revocations";
        // That check is the last step of a repair. Blame the disk only if it has been tried and has failed.
        let is_being_repaired = !view.has_revocations_of(0) && !self.stalled.load(Ordering::Relaxed);
        Err(if is_being_repaired {
            StoreError::Damaged(why.into())
        } else {
            std::io::Error::other(why).into()
        })
    }

    pub fn needs_maintenance(&self, store: &Store) -> bool {
        let Ok(view) = store.view() else { return false };
        !self.stalled.load(Ordering::Relaxed) && self.has_work(&view)
    }

    fn has_work(&self, view: &View) -> bool {
        self.has_work.load(Ordering::Relaxed) || !self.is_restored(view) || self.is_check_due()
    }

    /// Does one job: restores the store from the copy, checks the copy, or fills a part of it from
    /// the store. Returns whether there was one.
    pub fn maintain(&self, store: &Store, owner: &dyn CopyOwner) -> Result<bool> {
        let Ok(view) = store.view() else { return Ok(false) };
        // Every revocation wakes maintenance for the WAL's sake, and that must not make it read the whole copy again.
        let is_resting = self.stalled.load(Ordering::Relaxed)
            && self.is_restored(&view)
            && self.clock.uptime().as_secs() < self.retry_at.load(Ordering::Relaxed);
        if is_resting || !self.has_work(&view) {
            return Ok(false);
        }
        let state = &mut self.state.lock();
        let result = store.view().and_then(|view| {
            if !self.is_restored(&view) {
                self.restore(store, owner, state, &view)
            } else if self.is_check_due() {
                self.check(store, owner, state)
            } else {
                self.fill(store, state, &view).inspect_err(|_| _ = state.hand_over_uncopied(store, owner))
            }
        });
        self.note_work(state);
        // Damage to the store is no failure of the disk, and its repair is what comes next.
        self.stalled.store(result.is_err() && view.check().is_ok(), Ordering::Relaxed);
        store.notify();
        unless_rewritten(result).map(|_| true)
    }

    /// Copies all that the store holds and the copy may lack, such as the revocations of a call that died. Otherwise
    /// the device would show them, and a wipe before maintenance would take them back.
    pub fn fill_from(&self, store: &Store) -> Result<()> {
        let state = &mut *self.state.lock();
        // The repair of a damaged store comes here again.
        let Some(view) = store.view().ok().filter(|view| self.is_restored(view)) else {
            return Ok(());
        };
        let filled = self.fill_all(store, state, &view);
        self.note_work(state);
        unless_rewritten(filled).map(drop)
    }

    fn fill_all(&self, store: &Store, state: &mut CopyState, view: &View) -> Result<()> {
        while view.end() > 0 && state.is_incomplete() {
            self.fill(store, state, view)?;
            if state.needs_rewrite {
                break;
            }
        }
        Ok(())
    }

    /// Copies the store's new revocations. A failure is not an error, since the WAL keeps them meanwhile.
    pub fn copy_new(&self, store: &Store) {
        if self.clock.uptime().as_secs() >= self.retry_at.load(Ordering::Relaxed) {
            self.stalled.store(false, Ordering::Relaxed);
        }
        let state = &mut *self.state.lock();
        if let Ok(view) = store.view()
            && self.is_restored(&view)
            && !state.rewrite_has_failed
        {
            self.copy_up_to(store, state, &view);
        }
        self.note_work(state);
    }

    /// Whether the copy holds every revocation that `view` does.
    pub fn is_copied(&self, view: &View) -> Result<bool> {
        self.is_copied_from(view, 0)
    }

    fn is_copied_from(&self, view: &View, from: Position) -> Result<bool> {
        let state = self.state.lock();
        let uncopied = self.copied_up_to.load(Ordering::Acquire)..view.end();
        Ok(self.is_restored(view)
            && !state.needs_rewrite
            && state.unread_before <= from
            && view.revoked_keys(uncopied, 1)?.is_empty())
    }

    /// Copies the revocations of a commit that the log has, but of which the WAL lacks two copies. The usual copying
    /// reads the store, and may wait for a rewrite. If it has not worked, the revocations are appended as they are.
    pub fn copy_now(&self, store: &Store, new: &[(WalRecord, Stake)]) {
        self.copy_new(store);
        let from = new.iter().map(|(record, _)| record.log_end()).min().unwrap_or(0);
        if !store.view().and_then(|view| self.is_copied_from(&view, from)).unwrap_or(false) {
            self.state.lock().append_anyway(new);
        }
    }

    /// Copies the revocations that are new in `view`. What fails is left to maintenance.
    fn copy_up_to(&self, store: &Store, state: &mut CopyState, view: &View) {
        // A tail that the disk does not take is left out. The WAL has it, and a start that found the second copy ahead
        // of the log would conclude that the store has lost facts. The revocations before the tail are still copied.
        _ = store.write_tail();
        let durable_end = view.durable_end();
        let start = self.copied_up_to.fetch_max(durable_end, Ordering::AcqRel);
        let end = start.max(durable_end);
        let attempt = |state: &mut CopyState| self.copy_between(store, state, view, start..end);
        let copied = attempt(state).or_else(|_| {
            // The file may be gone. The next attempt makes a new one, and maintenance fills that.
            state.unread_before = end;
            attempt(state)
        });
        if let Err(error) = unless_rewritten(copied) {
            tracing::error!(%error, "could not write the second copy of the revocations");
        }
    }

    fn copy_between(
        &self,
        store: &Store,
        state: &mut CopyState,
        view: &View,
        within: Range<Position>,
    ) -> Result<()> {
        let new = view.revoked_keys(within.clone(), usize::MAX)?;
        for (n, batch) in new.chunks(KEYS_PER_BATCH).enumerate() {
            // A crash between two batches must leave the rest to be read.
            let is_last = (n + 1) * KEYS_PER_BATCH >= new.len();
            self.write(store, state, view, batch, if is_last { state.unread_before } else { within.end })?;
        }
        Ok(())
    }

    fn restore(
        &self,
        store: &Store,
        owner: &dyn CopyOwner,
        state: &mut CopyState,
        view: &View,
    ) -> Result<()> {
        // A repair or a compaction has replaced what could not be read.
        self.note_failed_rewrite(state, None);
        (state.rewritten, state.is_handed_over) = Default::default();
        owner.check_stamps(view, &mut || {
            let file = state.file_to_read(store);
            let Some(last) = file.read_checkpoint()? else { return Ok(false) };
            // Damage has cost nothing while the store holds all that the copy ever did.
            Ok(last.unread_before == 0
                && matches!(file.was_put_back(), Ok(false))
                && (store.has_passed(view, &last)? || file.is_intact()?))
        })?;
        match state.file_to_read(store).read_checkpoint()? {
            Some(checkpoint) if store.has_passed(view, &checkpoint)? => {
                (state.needs_rewrite, state.unread_before) = (false, checkpoint.unread_before);
                self.copied_up_to.store(checkpoint.end, Ordering::Release);
            }
            _ => {
                let (mut members, mut has_lost) = (Members::of(&state.file), false);
                for facts in state.file.salvage()? {
                    // Otherwise the index of all that is restored would be in memory at once.
                    while has_lost && store.maintain().is_ok_and(|worked| worked) {}
                    view.check()?;
                    owner.restore(view, facts?, &mut members, &mut has_lost)?;
                }
                (state.needs_rewrite, state.unread_before) = (true, store.view()?.durable_end());
                self.copied_up_to.store(state.unread_before, Ordering::Release);
            }
        }
        // The device lists no facts until `restored` is set below, so a wipe cannot take back what it has listed. But a
        // second disk that takes no write must not stop all answers.
        let now = store.view()?;
        view.check()?;
        self.copy_up_to(store, state, &now);
        _ = self.fill_all(store, state, &now);
        state.hand_over_uncopied(store, owner)?;
        state.is_named = false;
        self.restored.store(view.generation().into(), Ordering::Release);
        Ok(())
    }

    /// Copies one batch of what the store held before the copy was begun.
    fn fill(&self, store: &Store, state: &mut CopyState, view: &View) -> Result<()> {
        // The checkpoint that is written claims that everything newer has been copied, so copy that first.
        self.copy_up_to(store, state, view);
        let batch = view.revoked_keys(0..state.unread_before, KEYS_PER_BATCH)?;
        let unread_before = batch.last().filter(|_| batch.len() == KEYS_PER_BATCH).map_or(0, |(at, _)| *at);
        let written = self.write(store, state, view, &batch, unread_before);
        if unread_before == 0 {
            state.rewritten = Rewritten::default();
        }
        state.unread_before =
            if written.is_ok() { unread_before } else { self.copied_up_to.load(Ordering::Acquire) };
        match written {
            // Unless the store reports damage too, it is the copy that is damaged. The next job rewrites it.
            Err(StoreError::Damaged(_)) => view.check(),
            written => written,
        }
    }

    fn write(
        &self,
        store: &Store,
        state: &mut CopyState,
        view: &View,
        new: &[(Position, Key)],
        unread_before: Position,
    ) -> Result<()> {
        let new = new.iter().map(|(_, key)| *key);
        let end = self.copied_up_to.load(Ordering::Acquire);
        if !std::mem::replace(&mut state.needs_rewrite, true) {
            let read =
                |key| if state.rewritten.contains(view, &key)? { Ok(None) } else { entry_of(view, &key) };
            let facts: Vec<_> = new.map(read).flatten_ok().try_collect()?;
            state.file.append(&facts, &store.checkpoint(view, end, unread_before)?)?;
        } else {
            state.rewritten = Rewritten::default();
            state.checked_from = None;
            state.file.check_room()?;
            let keys = keys_in(state.file_to_read(store))?.chain(new.map(Ok));
            let checkpoint = store.checkpoint(view, end, unread_before)?;
            let (mut rewritten, mut has_failed_to_read) = (Rewritten::default(), false);
            let mut read = |key| if rewritten.insert(view, &key)? { entry_of(view, &key) } else { Ok(None) };
            let entries = keys.map(|key| read(key?).inspect_err(|_| has_failed_to_read = true));
            let replaced = state.file.replace(entries.flatten_ok(), &checkpoint);
            self.note_failed_rewrite(state, has_failed_to_read.then(|| self.clock.uptime()));
            replaced?;
            if unread_before > 0 {
                state.rewritten = rewritten;
            }
        }
        state.needs_rewrite = false;
        Ok(())
    }
}

fn entry_of(view: &View, key: &Key) -> Result<Option<CopyEntry>> {
    let Some(record) = view.revoking(key)? else { return Ok(None) };
    let circumstances = Circumstances::in_store(view, key, &record)?;
    Ok(record.fact.revocation().map(|fact| (fact.clone(), circumstances)))
}

fn keys_in(file: &CopyFile) -> Result<impl Iterator<Item = Result<Key>> + use<>> {
    Ok(file.salvage()?.flatten_ok().filter_map_ok(|(fact, _)| fact.revoked_key()))
}
