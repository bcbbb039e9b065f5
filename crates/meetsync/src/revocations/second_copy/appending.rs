//! Appends a commit's revocations to the second copy while the log head is synced, so that they need not pass through
//! the WAL.

use std::sync::atomic::Ordering;

use itertools::Itertools;
use parking_lot::MutexGuard;

use super::{CopyEntry, CopyState, SecondCopy, entry_of};
use crate::ingest::Ledger;
use crate::platform::Job;
use crate::revocations::{Stake, WalRecord};
use crate::store::{Checkpoint, View};

/// An append that is under way. It holds the second copy's lock until the commit is visible, since a rewrite from an
/// earlier view would drop what it has added.
pub(crate) struct Copying<'a> {
    copy: &'a SecondCopy,
    state: MutexGuard<'a, CopyState>,
    entries: Vec<CopyEntry>,
    checkpoint: Checkpoint,
    size_before: u64,
    is_copied: bool,
}

impl Ledger {
    /// Looks up the revocations of `view` that the second copy lacks. All of `view` must be durable in the log. Returns
    /// `None` if the copy is busy or needs mending, since no commit should wait for that.
    pub(in crate::revocations) fn try_copying(&self, view: &View) -> Option<Copying<'_>> {
        let copy = self.second_copy.as_ref()?;
        let state = copy.state.try_lock()?;
        let uncopied = copy.copied_up_to.load(Ordering::Acquire)..view.end();
        let needs_mending =
            state.needs_rewrite || state.rewrite_has_failed || copy.stalled.load(Ordering::Relaxed);
        // Nothing behind the log's tail can be read, so the checkpoint would be wrong.
        let has_tail = view.durable_end() < view.end();
        if needs_mending || has_tail || !copy.is_restored(view) || uncopied.is_empty() {
            return None;
        }
        let most = view.caps().copied_per_commit;
        let new = view.revoked_keys(uncopied, most + 1).ok().filter(|new| new.len() <= most)?;
        let entries = new.iter().map(|(_, key)| entry_of(view, key)).flatten_ok().try_collect().ok()?;
        let checkpoint = self.store().checkpoint(view, view.end(), state.unread_before).ok()?;
        Some(Copying { copy, size_before: state.file.size(), state, entries, checkpoint, is_copied: false })
    }

    /// Appends `new` whatever the state of the second copy, unless the copy is busy. Keep the returned guard until the
    /// revocations are visible.
    pub(in crate::revocations) fn try_appending(
        &self,
        new: &[(WalRecord, Stake)],
    ) -> Option<impl Sized + use<'_>> {
        let mut state = self.second_copy.as_ref()?.state.try_lock()?;
        state.append_anyway(new).then_some(state)
    }
}

impl Copying<'_> {
    pub fn job(&mut self) -> Job<'_> {
        let Self { state, entries, checkpoint, is_copied, .. } = self;
        let file = &mut state.file;
        Box::new(|| *is_copied = file.append(entries, checkpoint).is_ok())
    }

    pub fn is_copied(&self) -> bool {
        self.is_copied
    }

    /// Ends the append. If the commit has failed, its revocations are removed again, or a start would conclude that the
    /// store has lost them.
    pub fn end(mut self, is_committed: bool) {
        if self.is_copied && is_committed {
            self.copy.copied_up_to.store(self.checkpoint.end, Ordering::Release);
            return;
        }
        if !self.is_copied || self.state.file.cut_back(self.size_before).is_err() {
            let copied_up_to = self.copy.copied_up_to.load(Ordering::Acquire);
            (self.state.needs_rewrite, self.state.unread_before) = (true, copied_up_to);
        }
        self.copy.note_work(&mut self.state);
    }
}
