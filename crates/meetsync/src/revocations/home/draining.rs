//! Maintenance of the home: it mends the files, has the log and the second copy follow, and then empties it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::Itertools;

use super::applying::Retry;
use super::contents::{Contents, JUDGED_NAMES, bytes_of, merged_names};
use super::{NEVER, State};
use crate::ingest::Ledger;
use crate::revocations::{HomeRecord, Loss, NAMES, REVOCATIONS};
use crate::store::{Result, View};

/// Nothing announces that a disk works again.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// It is emptied once that frees this part of its room, which bounds what a start reads.
const EMPTIED_AT: u64 = 16;

impl Ledger {
    pub fn is_home_behind(&self) -> bool {
        self.home.is_behind.load(Ordering::Relaxed)
    }

    /// The uptime at which maintenance is to look at the home again, although nothing has changed.
    pub(crate) fn home_check_at(&self) -> Option<Duration> {
        Some(self.home.due_at.load(Ordering::Relaxed)).filter(|at| *at != NEVER).map(Duration::from_secs)
    }

    pub fn home_needs_maintenance(&self) -> bool {
        self.options.clock.uptime().as_secs() >= self.home.due_at.load(Ordering::Relaxed)
    }

    pub(in crate::revocations) fn mend_home_soon(&self) {
        self.home.due_at.store(0, Ordering::Relaxed);
    }

    /// The next maintenance mends what this finds.
    pub(crate) fn scrub_home(&self) {
        self.home.state.lock().copies.scrub();
        // A subtree may stand for keys that have been revoked since.
        *self.home.places.lock() = None;
        self.mend_home_soon();
    }

    /// Returns whether it got anywhere. A disk that still takes nothing is no error: it is tried again.
    pub fn maintain_home(&self) -> bool {
        let is_due = self.home.due_at.swap(NEVER, Ordering::Relaxed) != NEVER;
        // A file that is behind is mended whatever the state of the store.
        let is_mended = !is_due || self.mend_home();
        let has_unapplied = is_due && !self.home.unapplied.lock().is_empty();
        let applied = self.apply_home_and(if has_unapplied { Retry::Unapplied } else { Retry::Nothing });
        self.look_up_doubts();
        let is_drained = match applied {
            Ok(has_applied) => !(is_due || has_applied) || self.drain_home().unwrap_or(false),
            Err(_) => false,
        };
        let is_behind = !(is_mended && is_drained);
        if is_due || is_behind {
            self.home.is_behind.store(is_behind, Ordering::Relaxed);
        }
        // Names are nowhere else, so a file that is removed must not stay so for long.
        if is_behind || (is_due && !(self.doubts().is_empty() && self.home.is_whole.load(Ordering::Acquire)))
        {
            let retry_at = (self.options.clock.uptime() + RETRY_AFTER).as_secs();
            self.home.due_at.fetch_min(retry_at, Ordering::Relaxed);
        }
        applied.unwrap_or(false)
    }

    fn mend_home(&self) -> bool {
        let state = &mut *self.home.state.lock();
        _ = self.read_home(state);
        let is_mended = state.copies.mend(state.contents.records(), self.store());
        self.save_home(state);
        is_mended
    }

    /// For a commit of which the home lacks a copy. Returns whether both have it.
    pub(crate) fn write_log_and_second_copy(&self) -> bool {
        let write = || {
            let view = self.store().view()?;
            self.store().write_tail()?;
            self.copy_new_revocations();
            self.is_copied(&view)
        };
        write().unwrap_or(false)
    }

    /// For a caller that is about to be given a cursor: one into the log's tail does not outlast a restart. On a disk with
    /// no room that stays so.
    pub fn settle_cursors(&self) {
        let settle = || -> Result<()> {
            let (store, view) = (self.store(), self.store().view()?);
            // A start keeps whole commits beyond the head, so that need not be written.
            let has_tail = view.durable_end() < view.end();
            if !has_tail || (store.is_low_on_space() && has_only_orphans(&view)?) {
                Ok(())
            } else {
                store.write_tail()
            }
        };
        _ = settle();
    }

    /// Returns whether nothing is left to do.
    fn drain_home(&self) -> Result<bool> {
        let (store, home) = (self.store(), &self.home);
        let _turn = home.applying.lock();
        let (is_low, state) = (store.is_low_on_space(), home.state.lock());
        let contents = &state.contents;
        // The home's shares are those of the disk's reserve too, and emptying renews them. So there it takes more than
        // the third that is one region's share.
        let is_fair = !is_low || contents.charged() > contents.room(REVOCATIONS) / 8 * 3;
        let (records, is_due) = (contents.records().to_vec(), is_worth_emptying(contents) && is_fair);
        let least = contents.room(REVOCATIONS) / EMPTIED_AT / 2;
        drop(state);
        // It waits for a commit that has brought some home, and has yet to put them in force.
        let view = store.settled_view()?;
        let may_wait = !is_due && home.is_whole.load(Ordering::Acquire) && is_low;
        if may_wait && has_only_orphans(&view)? {
            return Ok(false);
        }
        store.write_tail()?;
        self.copy_new_revocations();
        if !self.is_copied(&view)? {
            return Ok(false);
        }
        let has_all = self.check_home(&view).is_ok() && home.unapplied.lock().is_empty();
        let staying = self.what_must_stay(&view, &records, is_due.then_some(least));
        let is_all_copied = self.is_copied(&store.view()?)?;

        let state = &mut *home.state.lock();
        // Names may have been merged meanwhile.
        let Some(later) = state.contents.records().strip_prefix(&records[..]) else { return Ok(false) };
        let later = later.to_vec();
        if has_all && later.is_empty() {
            state.copies.label.needed[REVOCATIONS] = 0;
        }
        state.copies.label.loss.is_uncopied &= !is_all_copied;
        if let Some(staying) = staying.filter(|_| state.copies.unread() == 0) {
            self.rewrite_home(state, [staying, later].concat())?;
            home.review_doubts(&state.contents);
        }
        Ok(self.save_home(state) + state.copies.unread() == state.copies.len() && has_all)
    }

    /// `None` if it is not worth a rewrite: that frees less than `least` bytes of revocations, and some names are needed.
    fn what_must_stay(&self, view: &View, all: &[HomeRecord], least: Option<u64>) -> Option<Vec<HomeRecord>> {
        let name_stays =
            |name: &_, origin| !self.is_settled(view, name, origin == JUDGED_NAMES).unwrap_or(false);
        let has_needed_name =
            |record: &HomeRecord| record.names().iter().any(|name| name_stays(name, record.origin));
        let (revocations, names): (Vec<_>, Vec<_>) =
            all.iter().cloned().partition(|it| it.kind() == REVOCATIONS);
        let are_settled = !names.is_empty() && !names.iter().rev().any(has_needed_name);
        if least.is_none() && !are_settled {
            return None;
        }
        let stays = |record: &&HomeRecord| {
            least.is_none()
                || (record.is_unjudged() && !self.store().is_confirmed())
                || !self.lacking_in(view, record).is_ok_and(|lacking| lacking.is_empty())
        };
        let staying = revocations.iter().filter(stays).cloned().collect_vec();
        let frees_enough = least.is_some_and(|least| bytes_of(&staying) + least <= bytes_of(&revocations));
        (are_settled || frees_enough).then(|| [staying, merged_names(&names, name_stays)].concat())
    }

    /// Leaves the home only `records`.
    pub(super) fn rewrite_home(&self, state: &mut State, records: Vec<HomeRecord>) -> Result<()> {
        let are_whole = self.save_home(state) == state.copies.len();
        state.contents.replace(records);
        let (needed, counts) = (&mut state.copies.label.needed, state.contents.counts());
        *needed = [needed[REVOCATIONS].min(counts[REVOCATIONS]), counts[NAMES]];
        let rewritten = state.copies.rewrite(state.contents.records(), are_whole);
        self.home.is_whole.store(rewritten.is_ok(), Ordering::Release);
        rewritten
    }

    /// The operator has handed in again all that the names, the alarm and an unreadable file stand for.
    pub(crate) fn clear_alarm(&self) -> Result<()> {
        let (_turn, state) = (self.home.applying.lock(), &mut *self.home.state.lock());
        let is_unreadable = self.read_home(state).is_err();
        if is_unreadable || state.copies.label.loss.is_alarm || state.contents.counts()[NAMES] > 0 {
            state.copies.give_up_unread();
            state.copies.label.loss = Loss { is_new: state.copies.label.loss.is_new, ..Loss::default() };
            let revocations = state.contents.of_kind(REVOCATIONS).cloned().collect();
            let rewritten = self.rewrite_home(state, revocations);
            self.home.review_doubts(&state.contents);
            self.mend_home_soon();
            rewritten?;
        }
        Ok(())
    }
}

pub(super) fn is_worth_emptying(contents: &Contents) -> bool {
    contents.used(REVOCATIONS) > contents.room(REVOCATIONS) / EMPTIED_AT
}

/// Whether the log's tail has only revocations of keys with no live enrollment. Those may be a revoked thief's, and are no
/// reason to use the disk's reserve.
fn has_only_orphans(view: &View) -> Result<bool> {
    let durable_end = view.durable_end();
    for record in view.records_from(durable_end) {
        let Some(key) = record?.fact.revoked_key() else { return Ok(false) };
        if view.roots().contains(&key) || view.is_enrolled(&key)? {
            return Ok(false);
        }
    }
    Ok(durable_end < view.end())
}
