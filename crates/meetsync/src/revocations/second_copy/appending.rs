//! Copies a commit's revocations while the head is synced, so that they need not pass through the home.

use std::sync::atomic::Ordering;

use parking_lot::MutexGuard;

use super::{CopyState, SecondCopy};
use crate::ingest::Ledger;
use crate::platform::Job;
use crate::store::{Position, View};

/// It holds the copy's lock until the commit is visible. A rewrite from an earlier view would drop what it has added.
pub(crate) struct Copying<'a> {
    ledger: &'a Ledger,
    copy: &'a SecondCopy,
    state: MutexGuard<'a, CopyState>,
    /// How far the log was copied before, and how long the file was.
    start: Position,
    size: u64,
    is_copied: bool,
}

impl Ledger {
    /// `None` if the copy is busy or needs mending. No commit waits for that.
    pub(in crate::revocations) fn try_copying(&self) -> Option<Copying<'_>> {
        let copy = self.second_copy.as_ref()?;
        let state = copy.state.try_lock()?;
        let is_sound = copy.is_restored(&self.store().view().ok()?)
            && !(state.needs_rewrite || state.rewrite_has_failed || copy.stalled.load(Ordering::Relaxed));
        let (start, size) = (copy.copied_up_to.load(Ordering::Acquire), state.file.size());
        is_sound.then_some(Copying { ledger: self, copy, state, start, size, is_copied: false })
    }
}

impl Copying<'_> {
    /// The log's file must have all of `view`.
    pub fn job<'j>(&'j mut self, view: &'j View) -> Job<'j> {
        let Self { ledger, copy, state, start, is_copied, .. } = self;
        let state = &mut **state;
        Box::new(move || {
            copy.copied_up_to.store(view.end(), Ordering::Release);
            *is_copied = ledger.copy_between(copy, state, view, *start..view.end()).is_ok();
        })
    }

    /// Returns whether the copy has the revocations. They are taken back if their commit has failed, or a start would
    /// conclude that the store has lost them.
    pub fn end(mut self, is_committed: bool) -> bool {
        if self.is_copied && is_committed {
            return true;
        }
        self.copy.copied_up_to.store(self.start, Ordering::Release);
        if !self.is_copied || self.state.file.cut_back(self.size).is_err() {
            (self.state.needs_rewrite, self.state.unread_before) = (true, self.start);
        }
        self.copy.note_work(&self.state);
        false
    }
}
