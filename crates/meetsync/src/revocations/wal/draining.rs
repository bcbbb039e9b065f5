//! Maintains the WAL: mends its files, copies its revocations to the log and the second copy, and then empties it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::Itertools;

use super::applying::Retry;
use super::contents::{Contents, JUDGED_NAMES, bytes_of, merged_names};
use super::{NEVER, RevocationWal, State, WalHost};
use crate::revocations::{Loss, NAMES, REVOCATIONS, WalRecord};
use crate::store::{Result, Store, View};

/// How soon failed work is tried again. Nothing announces that a disk works again, so maintenance has to poll.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// The WAL is emptied once that would free one part in so many of its room. This bounds what a start reads.
const EMPTIED_AT: u64 = 16;

impl RevocationWal {
    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Ordering::Relaxed)
    }

    /// The uptime at which maintenance is to look at the WAL again, even if nothing has changed.
    pub(crate) fn check_at(&self) -> Option<Duration> {
        Some(self.due_at.load(Ordering::Relaxed)).filter(|at| *at != NEVER).map(Duration::from_secs)
    }

    pub fn needs_maintenance(&self) -> bool {
        self.clock.uptime().as_secs() >= self.due_at.load(Ordering::Relaxed)
    }

    pub(in crate::revocations) fn mend_soon(&self) {
        self.due_at.store(0, Ordering::Relaxed);
    }

    /// Reads the WAL's files in search of damage. The next maintenance mends what this finds.
    pub(crate) fn scrub(&self) {
        self.state.lock().copies.scrub();
        // A cached subtree may stand for keys that have been revoked since.
        *self.places.lock() = None;
        self.mend_soon();
    }

    /// Returns whether it made progress. A disk that still takes no write is not an error, and is tried again later.
    pub fn maintain(&self, host: &impl WalHost) -> bool {
        let is_due = self.due_at.swap(NEVER, Ordering::Relaxed) != NEVER;
        let applied_in = self.applied_in.load(Ordering::Acquire);
        // A file that lacks records is mended whatever the state of the store.
        let is_mended = !is_due || self.mend(host.store());
        let has_unapplied = is_due && !self.unapplied.lock().is_empty();
        let applied = self.apply_and(host, if has_unapplied { Retry::Unapplied } else { Retry::Nothing });
        self.look_up_unstored_revocations(host.store());
        if let Err(error) = self.mark_store_with_uncopied(host.store()) {
            tracing::debug!(%error, "could not note that this store has the revocations that have no copy");
        }
        let is_drained = match applied {
            Ok(has_applied) => !(is_due || has_applied) || self.drain(host).unwrap_or(false),
            Err(_) => false,
        };
        let is_behind = !(is_mended && is_drained);
        if is_due || is_behind {
            self.is_behind.store(is_behind, Ordering::Relaxed);
        }
        // The names exist nowhere else, so a WAL file that somebody removes must be written again soon.
        if is_behind
            || (is_due && !(self.unstored_revocations().is_empty() && self.is_whole.load(Ordering::Acquire)))
        {
            let retry_at = (self.clock.uptime() + RETRY_AFTER).as_secs();
            self.due_at.fetch_min(retry_at, Ordering::Relaxed);
        }
        applied.is_ok_and(|has_applied| has_applied || self.applied_in.load(Ordering::Acquire) != applied_in)
    }

    /// Lets the next start tell a store that has not caught up from one that has lost the revocations which only its
    /// log had. Without this mark, that start raises the alarm.
    fn mark_store_with_uncopied(&self, store: &Store) -> Result<()> {
        if store.is_caught_up() || store.has_uncopied() {
            return Ok(());
        }
        let view = store.view()?;
        let has_noted = self.state.lock().has_noted_uncopied_in(&view);
        if has_noted { store.mark_uncopied(&view) } else { Ok(()) }
    }

    fn mend(&self, store: &Store) -> bool {
        let state = &mut *self.state.lock();
        _ = self.read(state);
        let is_mended = state.copies.mend(state.contents.records(), store);
        self.save(state);
        is_mended
    }

    /// Copies the WAL's revocations to the log and the second copy, and empties the WAL if that is due. Returns whether
    /// nothing is left to do.
    fn drain(&self, host: &impl WalHost) -> Result<bool> {
        let store = host.store();
        let _turn = self.applying.lock();
        let (is_low, state) = (store.is_low_on_space(), self.state.lock());
        let contents = &state.contents;
        // The WAL's shares also ration the disk's reserve, and emptying the WAL renews them. So on a nearly full disk,
        // emptying takes more than a third of the room, which is one region's share.
        let is_fair = !is_low || contents.charged() > contents.room(REVOCATIONS) / 8 * 3;
        let (records, is_due) = (contents.records().to_vec(), is_worth_emptying(contents) && is_fair);
        let least = contents.room(REVOCATIONS) / EMPTIED_AT / 2;
        let is_any_ahead = !self.ahead().is_empty();
        drop(state);
        // This waits for any commit that has put revocations in the WAL, and has yet to put them in force.
        let view = store.settled_view()?;
        let may_wait = !is_due && self.is_whole.load(Ordering::Acquire) && is_low;
        if may_wait && has_only_unattached(&view)? {
            return Ok(false);
        }
        store.write_tail()?;
        host.copy_new_revocations();
        if !host.is_copied(&view)? {
            return Ok(false);
        }
        let has_all = !is_any_ahead && self.check(host, &view).is_ok() && self.unapplied.lock().is_empty();
        let staying = self.what_must_stay(host, &view, &records, is_due.then_some(least));
        let is_all_copied = host.is_copied(&store.view()?)?;

        let state = &mut *self.state.lock();
        // Names may have been merged meanwhile.
        let Some(later) = state.contents.records().strip_prefix(&records[..]) else { return Ok(false) };
        let later = later.to_vec();
        if has_all && later.is_empty() {
            state.copies.note_stored(&state.contents);
        }
        state.copies.label.loss.is_uncopied &= !is_all_copied;
        if let Some(staying) = staying.filter(|_| state.copies.unread() == 0) {
            self.rewrite(state, [staying, later].concat())?;
            self.review_unstored_revocations(&state.contents);
        }
        Ok(self.save(state) + state.copies.unread() == state.copies.len() && has_all)
    }

    /// The records that must stay when the WAL is emptied. `None` if a rewrite is not worth it, because it would free
    /// less than `least` bytes of revocations, and some names are still needed.
    fn what_must_stay(
        &self,
        host: &impl WalHost,
        view: &View,
        all: &[WalRecord],
        least: Option<u64>,
    ) -> Option<Vec<WalRecord>> {
        let name_stays = |name: &_, origin| {
            !self.is_settled(host.store(), view, name, origin == JUDGED_NAMES).unwrap_or(false)
        };
        let has_needed_name =
            |record: &WalRecord| record.names().iter().any(|name| name_stays(name, record.origin));
        let (revocations, names): (Vec<_>, Vec<_>) =
            all.iter().cloned().partition(|it| it.kind() == REVOCATIONS);
        let are_settled = !names.is_empty() && !names.iter().rev().any(has_needed_name);
        if least.is_none() && !are_settled {
            return None;
        }
        let stays = |record: &&WalRecord| {
            least.is_none()
                || (record.is_unjudged() && !host.store().is_confirmed())
                || !self.lacking_in(host, view, record).is_ok_and(|lacking| lacking.is_empty())
        };
        let staying = revocations.iter().filter(stays).cloned().collect_vec();
        let frees_enough = least.is_some_and(|least| bytes_of(&staying) + least <= bytes_of(&revocations));
        (are_settled || frees_enough).then(|| [staying, merged_names(&names, name_stays)].concat())
    }

    /// Rewrites the WAL so that it holds only `records`.
    pub(super) fn rewrite(&self, state: &mut State, records: Vec<WalRecord>) -> Result<()> {
        let are_whole = self.save(state) == state.copies.len();
        state.contents.replace(records);
        let (needed, counts) = (&mut state.copies.label.needed, state.contents.counts());
        *needed = [needed[REVOCATIONS].min(counts[REVOCATIONS]), counts[NAMES]];
        let rewritten = state.copies.rewrite(state.contents.records(), are_whole);
        self.is_whole.store(rewritten.is_ok(), Ordering::Release);
        rewritten
    }

    /// Ends the alarm. The operator has handed in again all the revocations that the names, the alarm and any
    /// unreadable file stand for.
    pub(crate) fn clear_alarm(&self) -> Result<()> {
        let (_turn, state) = (self.applying.lock(), &mut *self.state.lock());
        let is_unreadable = self.read(state).is_err();
        if is_unreadable || state.copies.label.loss.is_alarm || state.contents.counts()[NAMES] > 0 {
            state.copies.give_up_unread();
            state.copies.label.loss = Loss { is_new: state.copies.label.loss.is_new, ..Loss::default() };
            let revocations = state.contents.of_kind(REVOCATIONS).cloned().collect();
            let rewritten = self.rewrite(state, revocations);
            self.review_unstored_revocations(&state.contents);
            self.mend_soon();
            rewritten?;
        }
        Ok(())
    }
}

pub(super) fn is_worth_emptying(contents: &Contents) -> bool {
    contents.used(REVOCATIONS) > contents.room(REVOCATIONS) / EMPTIED_AT
}

/// Whether the log's tail has only unattached revocations. Those may be a revoked thief's, and are no reason to use the
/// disk's reserve.
pub(in crate::revocations) fn has_only_unattached(view: &View) -> Result<bool> {
    let durable_end = view.durable_end();
    for record in view.records_from(durable_end) {
        let Some(key) = record?.fact.revoked_key() else { return Ok(false) };
        if view.roots().contains(&key) || view.is_enrolled(&key)? {
            return Ok(false);
        }
    }
    Ok(durable_end < view.end())
}
