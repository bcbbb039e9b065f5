//! Brings revocations home: those of a commit, and those that a commit has failed to take.

use std::sync::atomic::Ordering;

use itertools::Itertools;

use super::State;
use super::contents::{JUDGED_NAMES, STRANGER, Stake, bytes_of, carrier_of, merged_names, records_of};
use super::doubts::revoked_name;
use crate::fact::limits::MAX_REVOCATION_BYTES;
use crate::fact::{Fact, Key, Verified};
use crate::ingest::{FactSource, Ledger};
use crate::revocations::{Carrier, HomeRecord, Loss, NAMES, Name, Origin, REVOCATIONS};
use crate::store::{Result, StoreError, View};
use crate::trust::validity;

/// A full home merges its records of names if that frees this part of its room.
const WORTH_MERGING: u64 = 64;

impl State {
    /// Adds all of them, or none.
    fn insert_all(&mut self, new: &[(HomeRecord, Stake)]) -> bool {
        let before = self.contents.counts();
        let fits = self.contents.insert_all(new);
        self.copies.note_added(before, &self.contents);
        fits
    }
}

impl Ledger {
    /// For a commit that the log has. Returns how many durable copies there are of all of them, or `None` if they have no
    /// room.
    pub(in crate::revocations) fn bring_home(&self, new: &[(HomeRecord, Stake)]) -> Option<usize> {
        let state = &mut *self.home.state.lock();
        self.mend_home_soon();
        state.insert_all(new).then(|| self.save_home(state))
    }

    /// The same for one that it lacks, in the first round of a renewal of the seals. `also` runs in that round.
    pub(in crate::revocations) fn bring_home_first<T>(
        &self,
        new: &[(HomeRecord, Stake)],
        also: impl FnOnce() -> T,
    ) -> Option<(usize, T)> {
        let state = &mut *self.home.state.lock();
        if !state.insert_all(new) {
            self.mend_home_soon();
            return None;
        }
        Some(self.save_home_and_seal(state, also))
    }

    /// A commit has failed after the home took these.
    pub(crate) fn note_failed_commit(&self, new: Vec<(HomeRecord, Stake)>) {
        self.home.fall_ill(&mut self.home.state.lock(), new.into_iter().map(|(record, _)| record));
        self.mend_home_soon();
    }

    /// Keeps the valid revocations among verified `facts` that a commit has failed to take, and returns whether all
    /// the facts are such revocations, and are durable twice. From a peer, those of keys unknown here do not count.
    pub(crate) fn keep<'f>(&self, source: FactSource, facts: impl Iterator<Item = &'f Fact>) -> bool {
        self.keep_from(source, STRANGER, facts)
    }

    fn keep_from<'f>(
        &self,
        source: FactSource,
        carrier: Carrier,
        facts: impl Iterator<Item = &'f Fact>,
    ) -> bool {
        let (view, mut new, mut is_all) = (self.store().view(), Vec::new(), true);
        for fact in facts {
            is_all &= self.is_proved(fact);
            let Some(revocation) = fact.revocation().filter(|it| self.is_proved(it)) else { continue };
            let key = revocation.revoked_key().expect("a revocation names a key");
            let judge = |view: &View| -> Result<_> { Ok((view.is_revoked(&key)?, Stake::of(view, &key)?)) };
            let (origin, stake) = match (source, view.as_ref().ok().and_then(|view| judge(view).ok())) {
                (_, Some((true, _))) | (FactSource::Peer, Some((_, Stake::Unpaid))) => {
                    is_all = false;
                    continue;
                }
                (FactSource::Peer, Some((_, stake))) => (Origin::Committed(0), stake),
                (FactSource::Peer, None) => (Origin::Carried(carrier), Stake::Unjudged(carrier)),
                (_, Some((_, stake @ Stake::Trusted(_)))) => (Origin::Operator, stake),
                _ => (Origin::Operator, Stake::Operator),
            };
            new.push((HomeRecord::of(origin, revocation), stake));
        }
        self.keep_records(&new, Vec::new()) && is_all
    }

    /// As [`Self::keep`], for a peer's facts whose signatures have not been checked. The peer may have shown its `chain`.
    pub(crate) fn keep_unchecked(&self, facts: &[Fact], chain: Option<&[Key]>) {
        let revocations = facts.iter().filter_map(Fact::revocation).cloned().collect_vec();
        let verified = self.verify(&revocations).into_iter().flatten().collect_vec();
        self.keep_from(
            FactSource::Peer,
            chain.map_or(STRANGER, carrier_of),
            verified.iter().map(|fact| &**fact),
        );
    }

    /// For revocations whose commit has failed, and whose keys the store may not know.
    pub(crate) fn keep_as<'f>(
        &self,
        origin: Origin,
        stake: Stake,
        revocations: impl Iterator<Item = &'f Verified>,
    ) {
        let valid = revocations.filter(|it| self.is_proved(it));
        self.keep_records(
            &valid.map(|it| (HomeRecord::of(origin, it), stake.clone())).collect_vec(),
            Vec::new(),
        );
    }

    /// For revocations that are to get no room on a disk that is short of it. Their keys are doubted.
    pub(crate) fn keep_names_of<'f>(&self, revocations: impl Iterator<Item = &'f Verified>) {
        let names = revocations.filter(|it| self.is_proved(it)).filter_map(|it| revoked_name(it));
        self.keep_records(&[], names.map(|name| (name, Stake::Unpaid)).collect());
    }

    /// For an announcement or a datagram that the store could not unpack.
    pub(crate) fn keep_packed(&self, origin: Origin, bytes: &[u8]) {
        if (1..=MAX_REVOCATION_BYTES).contains(&bytes.len()) {
            self.keep_records(
                &[(HomeRecord { origin, bytes: bytes.into() }, Stake::Unjudged(STRANGER))],
                Vec::new(),
            );
        }
    }

    /// For revocations that the log has, and neither the home nor the second copy could take. Their names stand in for
    /// them if the store is lost.
    pub(crate) fn keep_names_of_stored(&self, stored: &[(HomeRecord, Stake)]) {
        let state = &mut *self.home.state.lock();
        let names = stored.iter().filter_map(|(record, _)| revoked_name(&record.revocation()?)).collect_vec();
        state.copies.label.loss.is_uncopied |= self.insert_names(state, &names, &Stake::CutOff) < names.len();
        self.save_home(state);
    }

    /// Takes what an earlier release had set aside, whatever the room: `records`, the `names` of the keys whose revocations
    /// it had dropped, and the `loss` of others. They are durable in both folders if it succeeds.
    pub(in crate::revocations) fn take_over(
        &self,
        records: Vec<HomeRecord>,
        names: &[Name],
        loss: Loss,
    ) -> Result<()> {
        let mut state = self.home.state.lock();
        _ = self.read_home(&mut state);
        let State { copies, contents, .. } = &mut *state;
        let (before, new) = (contents.counts(), names.iter().copied().filter(|it| !self.home.is_doubted(it)));
        records
            .iter()
            .cloned()
            .chain(records_of(&new.collect_vec(), JUDGED_NAMES))
            .for_each(|it| contents.push(it));
        copies.note_added(before, contents);
        copies.label.loss.is_alarm |= loss.is_alarm;
        copies.label.loss.is_new |= loss.is_new;
        copies.label.loss.is_uncopied |= loss.is_uncopied;
        self.home.doubt(names.iter().copied());
        let needs_home = loss.is_alarm || !names.is_empty() || records.iter().any(HomeRecord::is_unjudged);
        self.home.fall_ill(&mut state, records);
        let is_saved = self.save_home(&mut state) == state.copies.len();
        drop(state);
        self.mend_home_soon();
        self.maintain_home();
        let is_stored = || -> Result<bool> {
            let view = self.store().view()?;
            self.check_home(&view).and_then(|()| self.store().write_tail())?;
            Ok(self.home.unapplied.lock().is_empty() && self.is_copied(&view)?)
        };
        if is_saved || (!needs_home && is_stored()?) { Ok(()) } else { Err(StoreError::Full) }
    }

    pub(crate) fn is_proved(&self, fact: &Fact) -> bool {
        self.charter.as_charter().is_some_and(|charter| validity::is_proved(charter, fact))
    }

    /// Returns whether all are durable twice, and in force as far as the store can be read.
    fn keep_records(&self, new: &[(HomeRecord, Stake)], mut dropped: Vec<(Name, Stake)>) -> bool {
        if new.is_empty() && dropped.is_empty() {
            return false;
        }
        let (mut state, mut placed) = (self.home.state.lock(), Vec::new());
        _ = self.read_home(&mut state);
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
        let has_named = self.keep_names(&mut state, dropped);
        // Every peer brings the same flood.
        if placed.is_empty() && !has_named && state.copies.label == label {
            return false;
        }
        let is_all = placed.len() == new.len();
        if !placed.is_empty() || state.copies.label.loss.is_new {
            self.home.fall_ill(&mut state, placed);
        }
        let (copies, ()) = self.save_home_and_seal(&mut state, || ());
        self.seals().finish();
        drop(state);
        _ = self.apply_home();
        self.look_up_doubts();
        self.mend_home_soon();
        self.store().notify();
        is_all && copies >= 2 && self.home.unapplied.lock().is_empty()
    }

    /// Returns whether any was new, and had room.
    fn keep_names(&self, state: &mut State, dropped: Vec<(Name, Stake)>) -> bool {
        let mut has_named = false;
        // All that an enrollment or the operator has paid for fare alike.
        let class = |stake: Stake| {
            if matches!(stake, Stake::Unpaid | Stake::Unjudged(_)) { stake } else { Stake::CutOff }
        };
        let dropped = dropped.into_iter().map(|(name, stake)| (name, class(stake))).collect_vec();
        for stake in dropped.iter().map(|(_, stake)| stake).unique().cloned() {
            let alike = dropped.iter().filter(|(_, its)| *its == stake).map(|(name, _)| *name);
            let names = alike.filter(|name| !self.home.is_doubted(name)).unique().collect_vec();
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
        self.home.doubt(names[..placed].iter().copied());
        placed
    }

    /// Or a thief would fill the home twice as fast by sending one at a time. Returns whether it has made room.
    fn merge_names(&self, state: &mut State) -> bool {
        let has_twin = state.copies.len() > 1 && self.home.is_whole.load(Ordering::Acquire);
        if !has_twin || state.copies.label.loss.is_alarm {
            return false;
        }
        let contents = &state.contents;
        let names = merged_names(contents.records(), |_, _| true);
        let is_worth_it = bytes_of(&names) + contents.room(NAMES) / WORTH_MERGING <= contents.used(NAMES);
        if is_worth_it {
            let all = contents.of_kind(REVOCATIONS).cloned().chain(names).collect();
            _ = self.rewrite_home(state, all);
        }
        is_worth_it
    }
}
