//! The second copy of the revocations of roots, admins and devices, kept outside the store's folder.
//!
//! A store that has lost a revocation trusts the thief, and so takes the thief's word that nothing is missing. So
//! whenever the store may have lost anything, it gets the copy's revocations back before the device answers or
//! meets. `journal/keeping.md` has the reasons.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use itertools::Itertools;
use parking_lot::Mutex;

use super::Ledger;
use super::admission::Admission;
use crate::fact::{Fact, Key, NetworkId};
use crate::platform::Disk;
use crate::store::{CopyFile, Generation, Position, Result, StoreError, Subtree, View};

/// How much is copied in one go, which bounds the memory, the overshoot of the file's size and what a start reads.
const KEYS_PER_BATCH: usize = 512;
/// Of a key's slots, so many are looked at to choose the one under which it competes for room.
const SLOTS_TRIED: usize = 8;
const NEVER: u64 = u64::MAX;

pub(super) struct SecondCopy {
    /// The file is cut to three quarters of this when it outgrows it.
    max_bytes: u64,
    /// The generation of the store that is known to hold all that the copy does.
    restored: AtomicU64,
    /// The copy has all from the log before this position, but for what is left to maintenance.
    copied_up_to: AtomicU64,
    has_work: AtomicBool,
    /// The last job failed, and trying again at once would only spin.
    stalled: AtomicBool,
    state: Mutex<State>,
}

struct State {
    file: CopyFile,
    /// What the log holds before this position is left to maintenance.
    unread_before: Position,
    /// The file does not end in a checkpoint of this store, so nothing can be appended.
    needs_rewrite: bool,
}

/// A revoked key, with the facts that make it so.
struct Entry {
    /// Its slot's chain, if that is live.
    sponsor: Option<Subtree>,
    /// Where this store has that slot's enrollment.
    enrolled_at: Position,
    facts: Vec<Fact>,
}

impl SecondCopy {
    pub fn on(disk: Arc<dyn Disk>, network: NetworkId, max_bytes: u64) -> Self {
        Self {
            max_bytes,
            restored: NEVER.into(),
            copied_up_to: 0.into(),
            has_work: false.into(),
            stalled: false.into(),
            state: State { file: CopyFile::on(disk, network), unread_before: 0, needs_rewrite: true }.into(),
        }
    }

    fn is_restored(&self, view: &View) -> bool {
        self.restored.load(Ordering::Acquire) == u64::from(view.generation())
    }
}

impl Ledger {
    /// Fails unless the store is known to hold every revocation that the second copy does.
    pub fn check_restored(&self, view: &View) -> Result<()> {
        let is_held = |copy: &SecondCopy| {
            Generation::try_from(copy.restored.load(Ordering::Acquire))
                .is_ok_and(|restored| view.has_revocations_of(restored))
        };
        if !self.second_copy.as_ref().is_none_or(is_held) {
            return Err(StoreError::Damaged(
                "it is yet to be checked against the second copy of the revocations".into(),
            ));
        }
        Ok(())
    }

    pub fn second_copy_needs_maintenance(&self) -> bool {
        let (Some(copy), Ok(view)) = (&self.second_copy, self.store().view()) else { return false };
        !copy.stalled.load(Ordering::Relaxed)
            && (copy.has_work.load(Ordering::Relaxed) || !copy.is_restored(&view))
    }

    /// Restores the store from the copy if that is due, or else fills a part of the copy from the store. Says
    /// whether there was anything to do.
    pub fn maintain_second_copy(&self) -> Result<bool> {
        let (Some(copy), Ok(view)) = (&self.second_copy, self.store().view()) else { return Ok(false) };
        if copy.is_restored(&view) && !copy.has_work.load(Ordering::Relaxed) {
            return Ok(false);
        }
        let state = &mut *copy.state.lock();
        let result = self.store().view().and_then(|view| {
            if copy.is_restored(&view) {
                self.fill(copy, state, &view)
            } else {
                self.restore(copy, state, &view)
            }
        });
        copy.has_work.store(state.needs_rewrite || state.unread_before > 0, Ordering::Relaxed);
        copy.stalled.store(result.is_err(), Ordering::Relaxed);
        self.store().notify();
        result.map(|()| true)
    }

    /// Has maintenance write the copy afresh, which mends damage that no start would see.
    pub fn renew_second_copy(&self) -> Result<()> {
        if let Some(copy) = &self.second_copy {
            let mut state = copy.state.lock();
            (state.needs_rewrite, state.unread_before) = (true, self.store().view()?.end());
            copy.has_work.store(true, Ordering::Relaxed);
            self.store().notify();
        }
        Ok(())
    }

    /// Called after each commit is in force, and before it is acknowledged. A copy that cannot be written must not
    /// keep revocations out of the store, so that is left to maintenance, and is no error.
    pub(super) fn copy_new_revocations(&self) {
        let (Some(copy), Ok(view)) = (&self.second_copy, self.store().view()) else { return };
        copy.stalled.store(false, Ordering::Relaxed);
        let new = view.revoked_members(copy.copied_up_to.load(Ordering::Acquire)..view.end(), 1);
        if new.is_ok_and(|new| new.is_empty()) {
            return;
        }
        let state = &mut *copy.state.lock();
        if let Some(view) = self.store().view().ok().filter(|view| copy.is_restored(view)) {
            self.copy_up_to(copy, state, &view);
            copy.has_work.store(state.needs_rewrite || state.unread_before > 0, Ordering::Relaxed);
        }
    }

    fn copy_up_to(&self, copy: &SecondCopy, state: &mut State, view: &View) {
        let attempt = |state: &mut State| {
            let new =
                view.revoked_members(copy.copied_up_to.load(Ordering::Acquire)..view.end(), usize::MAX)?;
            for (n, batch) in new.chunks(KEYS_PER_BATCH).enumerate() {
                // A crash between two batches must leave the rest to be read.
                let is_last = (n + 1) * KEYS_PER_BATCH >= new.len();
                self.write(copy, state, view, batch, if is_last { state.unread_before } else { view.end() })?;
            }
            Ok::<_, StoreError>(())
        };
        if attempt(state).is_err() {
            // The file may be gone. The next attempt makes a new one, and maintenance fills that.
            state.unread_before = view.end();
            if let Err(error) = attempt(state) {
                tracing::error!(%error, "could not write the second copy of the revocations");
            }
        }
        copy.copied_up_to.store(view.end(), Ordering::Release);
    }

    fn restore(&self, copy: &SecondCopy, state: &mut State, view: &View) -> Result<()> {
        let store = self.store();
        match state.file.read_checkpoint()? {
            Some(checkpoint) if store.has_passed(view, &checkpoint)? => {
                (state.needs_rewrite, state.unread_before) = (false, checkpoint.unread_before);
                copy.copied_up_to.store(checkpoint.end, Ordering::Release);
            }
            _ => {
                self.take_back(view, state.file.salvage()?)?;
                (state.needs_rewrite, state.unread_before) = (true, store.view()?.end());
                copy.copied_up_to.store(state.unread_before, Ordering::Release);
            }
        }
        copy.restored.store(view.generation().into(), Ordering::Release);
        let now = store.view()?;
        view.check().map(|()| self.copy_up_to(copy, state, &now))
    }

    /// Stores those of the copy's facts that the store lacks, however full the disk or their subtrees are.
    fn take_back(&self, view: &View, facts: Vec<Fact>) -> Result<()> {
        let mut lacking = Vec::new();
        for fact in facts.into_iter().unique_by(Fact::id) {
            if view.get(&fact.id())?.is_none() {
                lacking.push(fact);
            }
        }
        let lacking = self.verify(&lacking).into_iter().flatten().collect_vec();
        let keys = lacking.iter().filter_map(|fact| Some(fact.as_revocation()?.key));
        let forgotten =
            keys.map(|key| view.is_revoked(&key)).filter_ok(|is| !is).process_results(|keys| keys.count())?;
        if forgotten > 0 {
            tracing::warn!(forgotten, "the store had lost revocations, and takes them from the second copy");
            // It has probably lost more than those.
            self.store().mark_lost_facts(view)?;
        }
        // One commit, so that no enrollment comes back without its key's revocation.
        let mut admission = Admission::begin(self, std::iter::empty(), super::Take::All)?;
        admission.take_all();
        lacking.iter().try_for_each(|fact| admission.admit_or_park(fact).map(drop))?;
        admission.commit_to_store()
    }

    /// Copies one batch of what the store held before the copy was begun.
    fn fill(&self, copy: &SecondCopy, state: &mut State, view: &View) -> Result<()> {
        // The checkpoint that is written claims all that is newer.
        self.copy_up_to(copy, state, view);
        let batch = view.revoked_members(0..state.unread_before, KEYS_PER_BATCH)?;
        let unread_before = batch.last().filter(|_| batch.len() == KEYS_PER_BATCH).map_or(0, |(at, _)| *at);
        self.write(copy, state, view, &batch, unread_before)
            .inspect_err(|_| state.unread_before = view.end())?;
        state.unread_before = unread_before;
        Ok(())
    }

    fn write(
        &self,
        copy: &SecondCopy,
        state: &mut State,
        view: &View,
        new: &[(Position, Key)],
        unread_before: Position,
    ) -> Result<()> {
        let new = new.iter().map(|(_, key)| *key);
        if !std::mem::replace(&mut state.needs_rewrite, true) && state.file.size() < copy.max_bytes {
            let groups = new.map(|key| revocation_with_names(view, &key));
            let facts: Vec<Fact> =
                groups.flatten_ok().process_results(|facts| facts.unique_by(Fact::id).collect())?;
            state.file.append(&facts, &self.store().checkpoint(view, unread_before)?)?;
        } else {
            let held = state.file.salvage()?.into_iter().filter_map(|fact| Some(fact.as_revocation()?.key));
            let entries = held.chain(new).unique().map(|key| self.entry(view, &key)).try_collect()?;
            let facts = choose(entries, copy.max_bytes / 4 * 3);
            state.file.replace(&facts, &self.store().checkpoint(view, unread_before)?)?;
        }
        state.needs_rewrite = false;
        Ok(())
    }

    fn entry(&self, view: &View, key: &Key) -> Result<Entry> {
        let trust = self.trust_at(view.clone());
        let grants: Vec<_> = trust.live_grants(key)?.take(SLOTS_TRIED).try_collect()?;
        let mut slots = Vec::new();
        for grant in grants {
            slots.push((view.named_link(&grant.id)?.map_or(0, |link| link.at), grant.chain));
        }
        let (enrolled_at, sponsor) = slots.into_iter().min().unzip();
        Ok(Entry {
            sponsor,
            enrolled_at: enrolled_at.unwrap_or_default(),
            facts: revocation_with_names(view, key)?,
        })
    }
}

/// The first revocation of `key`, after all that it names.
fn revocation_with_names(view: &View, key: &Key) -> Result<Vec<Fact>> {
    let mut next = Vec::from_iter(view.revocations(key)?.next().transpose()?);
    let mut group = BTreeMap::new();
    while let Some(record) = next.pop() {
        if group.insert(record.at, record.fact.clone()).is_none() {
            for id in record.fact.names() {
                next.extend(view.named_link(&id)?.map(|link| link.record()));
            }
        }
    }
    Ok(group.into_values().collect())
}

/// The facts of as many entries as fit. Keys that are cut off anyway come last.
fn choose(entries: Vec<Entry>, mut room: u64) -> Vec<Fact> {
    let (live, cut_off): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.sponsor.is_some());
    let (mut facts, mut chosen) = (Vec::new(), HashSet::new());
    for mut entry in in_fair_order(live, 0).into_iter().chain(cut_off) {
        entry.facts.retain(|fact| !chosen.contains(&fact.id()));
        let Some(left) = room.checked_sub(entry.bytes()) else { break };
        room = left;
        chosen.extend(entry.facts.iter().map(Fact::id));
        facts.extend(entry.facts);
    }
    facts
}

/// Orders the entries below one key so that every prefix gives equal bytes to that key's own slots and to each of
/// its children, and so on down. Among a key's own slots, those that the store has known longest go first.
fn in_fair_order(entries: Vec<Entry>, depth: usize) -> Vec<Entry> {
    let mut shares: BTreeMap<Option<Key>, Vec<Entry>> = BTreeMap::new();
    for entry in entries {
        shares
            .entry(entry.sponsor.as_ref().and_then(|chain| chain.get(depth).copied()))
            .or_default()
            .push(entry);
    }
    let mut turns = Vec::new();
    for (child, mut share) in shares {
        match child {
            Some(_) => share = in_fair_order(share, depth + 1),
            None => share.sort_by_key(|entry| entry.enrolled_at),
        }
        let mut bytes = 0;
        for entry in share {
            bytes += entry.bytes();
            turns.push((bytes, entry));
        }
    }
    turns.into_iter().sorted_by_key(|(bytes, _)| *bytes).map(|(_, entry)| entry).collect()
}

impl Entry {
    fn bytes(&self) -> u64 {
        self.facts.iter().map(|fact| fact.bytes().len() as u64).sum()
    }
}
