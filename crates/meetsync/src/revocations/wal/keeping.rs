//! Writes revocations to the write-ahead log: those of a commit, and those that a commit has failed to take.

use std::collections::HashSet;
use std::sync::atomic::Ordering;

use itertools::Itertools;

use super::contents::{JUDGED_NAMES, Stake, bytes_of, merged_names, records_of};
use super::draining::is_worth_emptying;
use super::unstored_revocations::revoked_name;
use super::{RevocationWal, State, WalHost};
use crate::fact::Fact;
use crate::revocations::{Carrier, Loss, NAMES, Name, REVOCATIONS, WalRecord};
use crate::store::{Result, StoreError};

/// A full write-ahead log merges its records of names if that frees this part of its room.
const WORTH_MERGING: u64 = 64;

impl State {
    /// Adds all of them, or none.
    pub(super) fn insert_all(&mut self, new: &[(WalRecord, Stake)]) -> bool {
        let before = self.contents.counts();
        let fits = self.contents.insert_all(new);
        self.copies.note_added(before, &self.contents);
        fits
    }
}

impl RevocationWal {
    /// For a commit that the log has. Returns how many durable copies there are of all of them, or `None` if they have no
    /// room.
    pub(in crate::revocations) fn bring(&self, new: &[(WalRecord, Stake)]) -> Option<usize> {
        let state = &mut *self.state.lock();
        self.mend_soon();
        state.insert_all(new).then(|| self.save(state))
    }

    /// The same for one that it lacks, in the first round of a renewal of the folder stamps. `also` runs in that round.
    pub(in crate::revocations) fn bring_first<T>(
        &self,
        host: &impl WalHost,
        new: &[(WalRecord, Stake)],
        also: impl FnOnce() -> T,
    ) -> Option<(usize, T)> {
        let state = &mut *self.state.lock();
        if !state.insert_all(new) {
            self.mend_soon();
            return None;
        }
        Some(self.save_and_stamp(host, state, also))
    }

    /// A commit has failed after the write-ahead log took these.
    pub(crate) fn note_failed_commit(&self, new: Vec<(WalRecord, Stake)>) {
        self.fall_ill(&mut self.state.lock(), new.into_iter().map(|(record, _)| record));
        self.mend_soon();
    }

    /// For old revocations that the log alone has. Most of the room stays free for new ones, which a full disk needs.
    pub(in crate::revocations) fn stand_in_for_copy(&self, stored: &[(WalRecord, Stake)]) {
        let mut state = self.state.lock();
        _ = self.read(&mut state);
        let lacking = stored.iter().filter(|(it, _)| !state.contents.covers(it)).cloned().collect_vec();
        // They are not counted as needed: the log has them, so harm to the write-ahead log alone must raise no alarm.
        if is_worth_emptying(&state.contents) || !state.contents.insert_all(&lacking) {
            drop(state);
            return self.keep_names_of_stored(&lacking);
        }
        self.mend_soon();
        self.save(&mut state);
    }

    /// For revocations that the log has, and neither the write-ahead log nor the second copy could take. Their names stand in for
    /// them if the store is lost.
    pub(crate) fn keep_names_of_stored(&self, stored: &[(WalRecord, Stake)]) {
        let state = &mut *self.state.lock();
        let names = stored.iter().filter_map(|(record, _)| revoked_name(&record.revocation()?));
        let names = names.filter(|name| !self.has_unstored_revocation(name)).unique().collect_vec();
        self.mend_soon();
        if self.insert_names(state, &names, &Stake::CutOff) < names.len() {
            let was_noted = std::mem::replace(&mut state.copies.label.loss.is_uncopied, true);
            state.has_noted_uncopied |= !was_noted && state.copies.unread() == 0;
        }
        self.save(state);
    }

    /// The same for those that the second copy alone may have. A quarter of the room stays free for new ones, which would
    /// otherwise raise the alarm.
    pub(in crate::revocations) fn keep_names_of_copied<'f>(&self, copied: impl Iterator<Item = &'f Fact>) {
        let state = &mut *self.state.lock();
        _ = self.read(state);
        let left = (state.contents.room(NAMES) / 4 * 3).saturating_sub(state.contents.used(NAMES));
        let names =
            copied.filter_map(revoked_name).filter(|name| !self.has_unstored_revocation(name)).unique();
        self.insert_names(
            state,
            &names.take(left as usize / size_of::<Name>()).collect_vec(),
            &Stake::CutOff,
        );
        self.mend_soon();
        self.save(state);
    }

    /// Takes what an earlier release had set aside, whatever the room: `records`, the `names` of the keys whose revocations
    /// it had dropped, and the `loss` of others. They are durable in both folders if it succeeds.
    pub(in crate::revocations) fn take_over(
        &self,
        host: &impl WalHost,
        records: Vec<WalRecord>,
        names: &[Name],
        loss: Loss,
    ) -> Result<()> {
        let mut state = self.state.lock();
        _ = self.read(&mut state);
        let State { copies, contents, .. } = &mut *state;
        let (before, new) =
            (contents.counts(), names.iter().copied().filter(|it| !self.has_unstored_revocation(it)));
        records
            .iter()
            .cloned()
            .chain(records_of(&new.collect_vec(), JUDGED_NAMES))
            .for_each(|it| contents.push(it));
        copies.note_added(before, contents);
        copies.label.loss |= loss;
        self.note_unstored(names.iter().copied());
        let needs_wal = loss.is_alarm || !names.is_empty() || records.iter().any(WalRecord::is_unjudged);
        self.fall_ill(&mut state, records);
        let is_saved = self.save(&mut state) == state.copies.len();
        drop(state);
        self.mend_soon();
        self.maintain(host);
        let is_stored = || -> Result<bool> {
            let view = host.store().view()?;
            self.check(host, &view).and_then(|()| host.store().write_tail())?;
            Ok(self.unapplied.lock().is_empty() && host.is_copied(&view)?)
        };
        if is_saved || (!needs_wal && is_stored()?) { Ok(()) } else { Err(StoreError::Full) }
    }

    /// Returns whether all are durable twice, and in force as far as the store can be read.
    pub(in crate::revocations) fn keep_records(
        &self,
        host: &impl WalHost,
        new: &[(WalRecord, Stake)],
        mut dropped: Vec<(Name, Stake)>,
    ) -> bool {
        if new.is_empty() && dropped.is_empty() {
            return false;
        }
        let (mut state, mut placed) = (self.state.lock(), Vec::new());
        _ = self.read(&mut state);
        let (label, counts) = (state.copies.label, state.contents.counts());
        for (record, stake) in new {
            if state.contents.insert(record, stake) {
                placed.push(record.clone());
            } else if let Some(name) = record.revocation().as_ref().and_then(revoked_name) {
                dropped.push((name, stake.clone()));
            } else {
                state.copies.label.loss.is_new = true;
            }
        }
        let State { copies, contents, .. } = &mut *state;
        copies.note_added(counts, contents);
        if !dropped.is_empty() {
            // One revocation of a key is enough.
            let judged = placed.iter().filter(|record| !record.is_unjudged());
            let kept: HashSet<Name> = judged.filter_map(|it| revoked_name(&it.revocation()?)).collect();
            dropped.retain(|(name, _)| !kept.contains(name));
        }
        let has_named = self.keep_names(&mut state, dropped);
        // Every peer brings the same flood.
        if placed.is_empty() && !has_named && state.copies.label == label {
            return false;
        }
        let is_all = placed.len() == new.len();
        if !placed.is_empty() || state.copies.label.loss.is_new {
            self.fall_ill(&mut state, placed);
        }
        let (copies, ()) = self.save_and_stamp(host, &mut state, || ());
        host.stamps().finish();
        drop(state);
        _ = self.apply(host);
        self.look_up_unstored_revocations(host.store());
        self.mend_soon();
        host.store().notify();
        is_all && copies >= 2 && self.unapplied.lock().is_empty()
    }

    /// Further revocations of revoked keys change no verdict, so they leave most of the room to those that do.
    pub(crate) fn has_room_for_repeats(&self, bytes: u64) -> bool {
        let contents = &self.state.lock().contents;
        contents.used(REVOCATIONS) + bytes <= contents.room(REVOCATIONS) / 8
    }

    pub(in crate::revocations) fn room_for_fetched(&self, carrier: &Carrier) -> usize {
        self.state.lock().contents.room_for_fetched(carrier)
    }

    /// Whether keeping so many more revocations could raise the alarm.
    pub(crate) fn is_near_alarm(&self, revocations: usize) -> bool {
        revocations > 0 && !self.state.lock().contents.has_room_for_names(revocations)
    }

    /// Returns whether any was new, and had room.
    fn keep_names(&self, state: &mut State, dropped: Vec<(Name, Stake)>) -> bool {
        let mut has_named = false;
        // The revocations that are prepaid by an enrollment, and the operator's, are treated alike.
        let class = |stake: Stake| {
            if matches!(stake, Stake::Unpaid | Stake::Unjudged(_)) { stake } else { Stake::CutOff }
        };
        let dropped = dropped.into_iter().map(|(name, stake)| (name, class(stake))).collect_vec();
        for stake in dropped.iter().map(|(_, stake)| stake).unique().cloned() {
            let alike = dropped.iter().filter(|(_, its)| *its == stake).map(|(name, _)| *name);
            let names = alike.filter(|name| !self.has_unstored_revocation(name)).unique().collect_vec();
            let mut placed = self.insert_names(state, &names, &stake);
            if placed < names.len() && stake == Stake::CutOff && self.merge_names(state) {
                placed += self.insert_names(state, &names[placed..], &stake);
            }
            has_named |= placed > 0;
            let (loss, has_dropped) = (&mut state.copies.label.loss, placed < names.len());
            loss.is_alarm |= has_dropped && stake == Stake::CutOff;
            loss.is_new |= has_dropped && matches!(stake, Stake::Unjudged(_));
        }
        has_named
    }

    fn insert_names(&self, state: &mut State, names: &[Name], stake: &Stake) -> usize {
        let before = state.contents.counts();
        let placed = state.contents.insert_names(names, stake);
        state.copies.note_added(before, &state.contents);
        self.note_unstored(names[..placed].iter().copied());
        placed
    }

    /// Or a thief would fill the write-ahead log twice as fast by sending one at a time. Returns whether it has made room.
    fn merge_names(&self, state: &mut State) -> bool {
        let has_twin = state.copies.len() > 1 && self.is_whole.load(Ordering::Acquire);
        if !has_twin || state.copies.label.loss.is_alarm {
            return false;
        }
        let contents = &state.contents;
        let names = merged_names(contents.records(), |_, _| true);
        let is_worth_it = bytes_of(&names) + contents.room(NAMES) / WORTH_MERGING <= contents.used(NAMES);
        if is_worth_it {
            let all = contents.of_kind(REVOCATIONS).cloned().chain(names).collect();
            _ = self.rewrite(state, all);
        }
        is_worth_it
    }
}
