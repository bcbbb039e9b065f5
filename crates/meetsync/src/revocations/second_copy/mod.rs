//! The second copy of every revocation, kept outside the store's folder.
//!
//! A store that has lost a revocation trusts the thief again, and so would believe the thief that nothing is
//! missing. So whenever the store may have lost anything, the copy's revocations are restored before the
//! device answers or meets. `journal/keeping.md` has the reasons.

mod checking;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use self::checking::Check;
use super::home::Stake;
use super::{CopyEntry, CopyFile, HomeRecord, Origin};
use crate::fact::{Fact, Key, NetworkId};
use crate::ingest::Ledger;
use crate::platform::Disk;
use crate::store::{Generation, Position, Result, StoreError, View};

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
    /// The last job failed, and trying again at once would only spin.
    stalled: AtomicBool,
    /// The uptime, in seconds, from which a commit ends that stall.
    retry_at: AtomicU64,
    state: Mutex<CopyState>,
}

struct CopyState {
    file: CopyFile,
    check: Check,
    /// What the log holds before this position is left to maintenance.
    unread_before: Position,
    /// The file does not end in a checkpoint of this store, so nothing can be appended.
    needs_rewrite: bool,
    /// A rewrite could not read the store. It looks up every key in the file, so only maintenance tries again.
    rewrite_has_failed: bool,
    /// The keys that the last rewrite kept, while the rest is filled in, so that they are not copied again.
    rewritten: HashSet<Key>,
}

impl SecondCopy {
    pub fn on(disk: Arc<dyn Disk>, network: NetworkId, random: u64) -> Self {
        Self {
            restored: NEVER.into(),
            copied_up_to: 0.into(),
            has_work: false.into(),
            check_at: 0.into(),
            stalled: false.into(),
            retry_at: 0.into(),
            state: CopyState {
                file: CopyFile::on(disk, network),
                check: Check::Sample { random },
                unread_before: 0,
                needs_rewrite: true,
                rewrite_has_failed: false,
                rewritten: HashSet::new(),
            }
            .into(),
        }
    }

    fn note_work(&self, state: &CopyState) {
        let has_work = state.needs_rewrite || state.unread_before > 0;
        self.has_work.store(has_work, Ordering::Relaxed);
    }

    /// `at` is the uptime, or `None` to forget the last failure.
    fn note_failed_rewrite(&self, state: &mut CopyState, at: Option<Duration>) {
        state.rewrite_has_failed = at.is_some();
        self.retry_at.store(at.map_or(0, |at| (at + RETRY_AFTER).as_secs()), Ordering::Relaxed);
    }

    fn is_restored(&self, view: &View) -> bool {
        self.restored.load(Ordering::Acquire) == u64::from(view.generation())
    }
}

impl Ledger {
    /// Fails unless the store is known to hold every revocation that the second copy does.
    pub fn check_restored(&self, view: &View) -> Result<()> {
        let Some(copy) = &self.second_copy else { return Ok(()) };
        let restored = Generation::try_from(copy.restored.load(Ordering::Acquire));
        if restored.is_ok_and(|restored| view.has_revocations_of(restored)) {
            return Ok(());
        }
        let why = "the store has not yet been checked against the second copy of the revocations";
        // That check is the last step of a repair. Blame the disk only if it has been tried and has failed.
        let is_being_repaired = !view.has_revocations_of(0) && !copy.stalled.load(Ordering::Relaxed);
        Err(if is_being_repaired {
            StoreError::Damaged(why.into())
        } else {
            std::io::Error::other(why).into()
        })
    }

    pub fn second_copy_needs_maintenance(&self) -> bool {
        let (Some(copy), Ok(view)) = (&self.second_copy, self.store().view()) else { return false };
        !copy.stalled.load(Ordering::Relaxed) && self.has_work(copy, &view)
    }

    fn has_work(&self, copy: &SecondCopy, view: &View) -> bool {
        copy.has_work.load(Ordering::Relaxed) || !copy.is_restored(view) || self.is_check_due(copy)
    }

    /// The uptime at which the copy is next to be checked.
    pub(crate) fn second_copy_check_at(&self) -> Option<Duration> {
        self.second_copy.as_ref().map(|copy| Duration::from_secs(copy.check_at.load(Ordering::Relaxed)))
    }

    fn is_check_due(&self, copy: &SecondCopy) -> bool {
        self.options.clock.uptime().as_secs() >= copy.check_at.load(Ordering::Relaxed)
    }

    /// Does one job: restores the store from the copy, checks the copy, or fills a part of it from
    /// the store. Returns whether there was one.
    pub fn maintain_second_copy(&self) -> Result<bool> {
        let (Some(copy), Ok(view)) = (&self.second_copy, self.store().view()) else { return Ok(false) };
        // Every revocation wakes maintenance for the home, and must not have the whole copy read again.
        let is_resting = copy.stalled.load(Ordering::Relaxed)
            && copy.is_restored(&view)
            && self.options.clock.uptime().as_secs() < copy.retry_at.load(Ordering::Relaxed);
        if is_resting || !self.has_work(copy, &view) {
            return Ok(false);
        }
        let state = &mut copy.state.lock();
        let result = self.store().view().and_then(|view| {
            if !copy.is_restored(&view) {
                self.restore(copy, state, &view)
            } else if self.is_check_due(copy) {
                self.check_copy(copy, state)
            } else {
                self.fill(copy, state, &view)
            }
        });
        copy.note_work(state);
        // Damage to the store is no failure of the disk, and its repair is what comes next.
        copy.stalled.store(result.is_err() && view.check().is_ok(), Ordering::Relaxed);
        self.store().notify();
        result.map(|()| true)
    }

    /// Copies all that the store holds and the copy may lack, such as the revocations of a call that died. Otherwise
    /// the device would show them, and a wipe before maintenance would take them back.
    pub fn fill_second_copy(&self) -> Result<()> {
        let Some(copy) = &self.second_copy else { return Ok(()) };
        let state = &mut *copy.state.lock();
        // The repair of a damaged store comes here again.
        let Some(view) = self.store().view().ok().filter(|view| copy.is_restored(view)) else {
            return Ok(());
        };
        let filled = self.fill_all(copy, state, &view);
        copy.note_work(state);
        filled
    }

    fn fill_all(&self, copy: &SecondCopy, state: &mut CopyState, view: &View) -> Result<()> {
        while view.end() > 0 && (state.needs_rewrite || state.unread_before > 0) {
            self.fill(copy, state, view)?;
            if state.needs_rewrite {
                break;
            }
        }
        Ok(())
    }

    /// For a device that cannot read its store. This takes no lock, which a restore may hold for long.
    pub(crate) fn second_copy_parts(&self) -> u64 {
        self.copy_file().and_then(|file| file.parts().ok()).unwrap_or(0)
    }

    /// The revocations in one of those, the last to be copied first. A part that cannot be read is empty.
    pub(crate) fn second_copy_part(&self, number: u64) -> Vec<Fact> {
        let entries = self.copy_file().and_then(|file| file.part(number).ok()).unwrap_or_default();
        entries.into_iter().rev().map(|(fact, _)| fact).collect()
    }

    fn copy_file(&self) -> Option<CopyFile> {
        let mut file = CopyFile::on(self.options.second_disk.clone()?, self.network());
        file.skips_bad_sectors = true;
        Some(file)
    }

    /// A store that is caught up can fill the copy again. Any other may need what a bad sector holds, and waits for it.
    fn file_of<'a>(&self, state: &'a mut CopyState) -> &'a mut CopyFile {
        state.file.skips_bad_sectors = self.store().is_caught_up();
        &mut state.file
    }

    /// Has maintenance check all of the copy now.
    pub fn check_second_copy_soon(&self) {
        if let Some(copy) = &self.second_copy {
            let mut state = copy.state.lock();
            state.check = Check::FromEnd;
            copy.check_at.store(0, Ordering::Relaxed);
        }
        self.store().notify();
    }

    /// If any of the file is damaged, it is written afresh.
    fn check_copy(&self, copy: &SecondCopy, state: &mut CopyState) -> Result<()> {
        let (file, store) = (self.file_of(state).clone(), self.store());
        let checked = match state.needs_rewrite {
            true => state.check.skip(),
            false => state.check.step(
                &file,
                store.lineage().store,
                store.view()?.caps().copy_check_bytes as u64,
            )?,
        };
        if checked.is_damaged {
            tracing::warn!("the second copy of the revocations is damaged, and is written again");
            (state.needs_rewrite, state.unread_before) = (true, copy.copied_up_to.load(Ordering::Acquire));
        }
        if !checked.next_in.is_zero() {
            self.home.mend_soon();
        }
        copy.check_at.store((self.options.clock.uptime() + checked.next_in).as_secs(), Ordering::Relaxed);
        Ok(())
    }

    /// A failure is no error: the home keeps them meanwhile.
    pub(super) fn copy_new_revocations(&self) {
        let Some(copy) = &self.second_copy else { return };
        if self.options.clock.uptime().as_secs() >= copy.retry_at.load(Ordering::Relaxed) {
            copy.stalled.store(false, Ordering::Relaxed);
        }
        let state = &mut *copy.state.lock();
        if let Ok(view) = self.store().view()
            && copy.is_restored(&view)
            && !state.rewrite_has_failed
        {
            self.copy_up_to(copy, state, &view);
        }
        copy.note_work(state);
    }

    /// Whether the copy, if there is one, holds every revocation that `view` does.
    pub(super) fn is_copied(&self, view: &View) -> Result<bool> {
        self.is_copied_from(view, 0)
    }

    fn is_copied_from(&self, view: &View, from: Position) -> Result<bool> {
        let Some(copy) = &self.second_copy else { return Ok(true) };
        let state = copy.state.lock();
        let uncopied = copy.copied_up_to.load(Ordering::Acquire)..view.end();
        Ok(copy.is_restored(view)
            && !state.needs_rewrite
            && state.unread_before <= from
            && view.revoked_keys(uncopied, 1)?.is_empty())
    }

    /// For the revocations of a commit that the log has, and the home has not twice. Returns whether the copy has them.
    /// Copying reads the store, and may wait for a rewrite. If it has not worked, they are appended as they are.
    pub(crate) fn copy_now(&self, new: &[(HomeRecord, Stake)]) -> bool {
        let Some(copy) = &self.second_copy else { return true };
        self.copy_new_revocations();
        let from = new.iter().map(|(record, _)| record.log_end()).min().unwrap_or(0);
        let entries = new.iter().filter_map(|(record, _)| {
            Some((record.revocation()?, matches!(record.origin, Origin::Quiet(_))))
        });
        self.store().view().and_then(|view| self.is_copied_from(&view, from)).unwrap_or(false)
            || copy.state.lock().file.append_anyway(&entries.collect_vec()).is_ok()
    }

    /// Copies the revocations that are new in `view`. What fails is left to maintenance.
    fn copy_up_to(&self, copy: &SecondCopy, state: &mut CopyState, view: &View) {
        // A tail that the disk does not take is left out: the home has it, and a start that found the copy ahead of
        // the log would conclude that the store has lost facts. It holds up nothing before it.
        _ = self.store().write_tail();
        let durable_end = view.durable_end();
        let start = copy.copied_up_to.fetch_max(durable_end, Ordering::AcqRel);
        let end = start.max(durable_end);
        let attempt = |state: &mut CopyState| self.copy_between(copy, state, view, start..end);
        let copied = attempt(state).or_else(|_| {
            // The file may be gone. The next attempt makes a new one, and maintenance fills that.
            state.unread_before = end;
            attempt(state)
        });
        if let Err(error) = copied {
            tracing::error!(%error, "could not write the second copy of the revocations");
        }
    }

    fn copy_between(
        &self,
        copy: &SecondCopy,
        state: &mut CopyState,
        view: &View,
        within: Range<Position>,
    ) -> Result<()> {
        let new = view.revoked_keys(within.clone(), usize::MAX)?;
        for (n, batch) in new.chunks(KEYS_PER_BATCH).enumerate() {
            // A crash between two batches must leave the rest to be read.
            let is_last = (n + 1) * KEYS_PER_BATCH >= new.len();
            self.write(copy, state, view, batch, if is_last { state.unread_before } else { within.end })?;
        }
        Ok(())
    }

    fn restore(&self, copy: &SecondCopy, state: &mut CopyState, view: &View) -> Result<()> {
        let store = self.store();
        // A repair or a compaction has replaced what could not be read.
        copy.note_failed_rewrite(state, None);
        let has_home = self.home.was_in_second_folder();
        self.seals().check(store, view, || {
            let file = self.file_of(state);
            let Some(last) = file.read_checkpoint()? else { return Ok(false) };
            // Damage has cost nothing while the store holds all that the copy ever did.
            Ok(last.unread_before == 0
                && has_home
                && !file.was_put_back()
                && (store.has_passed(view, &last)? || file.is_intact()?))
        })?;
        match self.file_of(state).read_checkpoint()? {
            Some(checkpoint) if store.has_passed(view, &checkpoint)? => {
                (state.needs_rewrite, state.unread_before) = (false, checkpoint.unread_before);
                copy.copied_up_to.store(checkpoint.end, Ordering::Release);
            }
            _ => {
                let mut has_lost = false;
                for facts in state.file.salvage()? {
                    // Otherwise the index of all that is restored would be in memory at once.
                    while has_lost && store.maintain().is_ok_and(|worked| worked) {}
                    view.check()?;
                    self.restore_facts(view, facts?, &mut has_lost)?;
                }
                (state.needs_rewrite, state.unread_before) = (true, store.view()?.end());
                copy.copied_up_to.store(state.unread_before, Ordering::Release);
            }
        }
        // The device lists nothing until the mark below, so a wipe cannot take back what it has listed. A second disk that
        // takes nothing must not stop all answers, though.
        let copied = store.view().and_then(|now| {
            view.check()?;
            self.copy_up_to(copy, state, &now);
            _ = self.fill_all(copy, state, &now);
            Ok(())
        });
        copy.restored.store(view.generation().into(), Ordering::Release);
        copied
    }

    /// Stores the copy's revocations of keys that the store does not know to be revoked, however full the disk is.
    fn restore_facts(&self, view: &View, facts: Vec<CopyEntry>, has_lost: &mut bool) -> Result<()> {
        let (now, mut lacking) = (self.store().view()?, Vec::new());
        let quiet = facts.iter().filter(|(_, is_quiet)| *is_quiet).map(|(fact, _)| fact.id()).collect();
        for fact in facts.into_iter().map(|(fact, _)| fact).unique_by(Fact::id) {
            if let Some(key) = fact.revoked_key()
                && !now.is_revoked(&key)?
            {
                lacking.push(fact);
            }
        }
        let lacking = self.verify(&lacking).into_iter().flatten().collect_vec();
        if !lacking.is_empty() && !std::mem::replace(has_lost, true) {
            tracing::warn!("the store had lost revocations, and takes them from the second copy");
            // It has probably lost more than those.
            self.store().mark_lost_facts(view)?;
        }
        self.readmit_with(&lacking, quiet)?.commit_with(0)
    }

    /// Copies one batch of what the store held before the copy was begun.
    fn fill(&self, copy: &SecondCopy, state: &mut CopyState, view: &View) -> Result<()> {
        // The checkpoint that is written claims that everything newer has been copied, so copy that first.
        self.copy_up_to(copy, state, view);
        let batch = view.revoked_keys(0..state.unread_before, KEYS_PER_BATCH)?;
        let unread_before = batch.last().filter(|_| batch.len() == KEYS_PER_BATCH).map_or(0, |(at, _)| *at);
        let written = self.write(copy, state, view, &batch, unread_before);
        if unread_before == 0 {
            state.rewritten = HashSet::new();
        }
        state.unread_before =
            if written.is_ok() { unread_before } else { copy.copied_up_to.load(Ordering::Acquire) };
        match written {
            // Unless the store reports damage too, it is the copy that is damaged. The next job rewrites it.
            Err(StoreError::Damaged(_)) => view.check(),
            written => written,
        }
    }

    fn write(
        &self,
        copy: &SecondCopy,
        state: &mut CopyState,
        view: &View,
        new: &[(Position, Key)],
        unread_before: Position,
    ) -> Result<()> {
        let new = new.iter().map(|(_, key)| *key);
        let end = copy.copied_up_to.load(Ordering::Acquire);
        if !std::mem::replace(&mut state.needs_rewrite, true) {
            let new = new.filter(|key| !state.rewritten.contains(key));
            let facts: Vec<_> = new.map(|key| entry_of(view, &key)).flatten_ok().try_collect()?;
            state.file.append(&facts, &self.store().checkpoint(view, end, unread_before)?)?;
        } else {
            state.rewritten = HashSet::new();
            state.check.forget_place();
            state.file.check_room()?;
            let keys = keys_in(self.file_of(state))?.into_iter().chain(new).unique().collect_vec();
            let checkpoint = self.store().checkpoint(view, end, unread_before)?;
            let mut has_failed_to_read = false;
            let mut rewrite = || {
                let mut rewritten = HashSet::new();
                let read = |key: &Key| {
                    let revocation = entry_of(view, key).inspect_err(|_| has_failed_to_read = true)?;
                    Ok(revocation.inspect(|_| _ = rewritten.insert(*key)))
                };
                state.file.replace(keys.iter().map(read).flatten_ok(), &checkpoint).map(|()| rewritten)
            };
            let rewritten = rewrite();
            copy.note_failed_rewrite(state, has_failed_to_read.then(|| self.options.clock.uptime()));
            state.rewritten = rewritten.map(|keys| if unread_before > 0 { keys } else { HashSet::new() })?;
        }
        state.needs_rewrite = false;
        Ok(())
    }
}

fn entry_of(view: &View, key: &Key) -> Result<Option<CopyEntry>> {
    let Some(record) = view.revoking(key)? else { return Ok(None) };
    let is_quiet = view.is_quiet(&record)?;
    Ok(record.fact.revocation().map(|fact| (fact.clone(), is_quiet)))
}

fn keys_in(file: &CopyFile) -> Result<Vec<Key>> {
    file.salvage()?.flatten_ok().filter_map_ok(|(fact, _)| fact.revoked_key()).collect()
}
pub(super) mod appending;
pub(super) mod file;
pub(super) mod skipping;
