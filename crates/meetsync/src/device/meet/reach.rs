//! Tracks which peers a revocation has reached, as far as this device's own meetings prove.
//!
//! Nothing is recorded per revocation. Each meeting leaves one [`Proof`], which covers all that were held when it began,
//! and those that the peer brought.
//!
//! Each proof also has a slot in a file, which is never synced. One that is lost, torn or of another log only makes
//! the device claim less, and an old one is still true. A compaction moves the proofs to its new log.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::device::{Device, Error};
use crate::fact::{Date, FactId, Key, Role};
use crate::fair_queue::cap_spans;
use crate::meeting::SharedRevocations;
use crate::platform::{Clock, Disk};
use crate::store::address::{Span, Tier};
use crate::store::{Generation, Position, Result, Subtree, View, busiest_subtree, files};

const FILE: &str = "reach";
const SLOTS: usize = 512;
const SLOT_BYTES: usize = 1024;
const MAX_SPANS: usize = 8;
/// What a slot has left beside the longest chain.
const MAX_SPAN_BYTES: usize = 640;

/// What a meeting has shown a peer to hold: the revocation markers in these spans that were in the log up to `log_end`,
/// and what the peer `brought`.
#[derive(Clone, Serialize, Deserialize)]
struct Proof {
    peer: Subtree,
    marks: Vec<Span>,
    log_end: Position,
    /// The cursor at [`Self::end`]. It shows whether the log is still the same.
    cursor: u64,
    date: Date,
    /// The parts of the log that the peer filled. It comes last, where the slot of an earlier release has zeros.
    brought: Vec<Range<Position>>,
    /// The uptime at which the meeting began, if that was since the start.
    #[serde(skip)]
    as_of: Option<Duration>,
    /// Checked when it is first needed, since that takes reads.
    #[serde(skip)]
    is_of_this_log: OnceLock<bool>,
}

impl Proof {
    /// How far into the log the proof reaches.
    fn end(&self) -> Position {
        self.brought.iter().map(|part| part.end).fold(self.log_end, Position::max)
    }

    fn covers(&self, span: &Span) -> bool {
        self.marks.iter().any(|marks| marks.start <= span.start && span.end <= marks.end)
    }

    fn replaces(&self, old: &Self) -> bool {
        self.peer == old.peer && self.log_end >= old.end() && old.marks.iter().all(|span| self.covers(span))
    }

    fn is_of(&self, view: &View) -> Result<bool> {
        if let Some(known) = self.is_of_this_log.get() {
            return Ok(*known);
        }
        let is_same = view.position_of(self.cursor)? == Some(self.end());
        Ok(*self.is_of_this_log.get_or_init(|| is_same))
    }

    fn age(&self, clock: &dyn Clock) -> Duration {
        match self.as_of {
            Some(as_of) => clock.uptime().saturating_sub(as_of),
            None => Duration::from_secs(clock.date().saturating_sub(self.date).into()),
        }
    }
}

/// The file is read when it is first needed, and again after the store has been rewritten.
#[derive(Default)]
pub(in crate::device) struct ReachLog {
    generation: Option<Generation>,
    slots: Vec<Option<Proof>>,
}

impl ReachLog {
    fn record(
        &mut self,
        mut shared: SharedRevocations,
        brought: Vec<Range<Position>>,
        view: &View,
        disk: &dyn Disk,
        clock: &dyn Clock,
    ) -> Result<()> {
        if shared.generation != view.generation() {
            return Ok(());
        }
        self.load(view, disk);
        cap_spans(&mut shared.marks, MAX_SPANS, MAX_SPAN_BYTES);
        let lasted = clock.uptime().saturating_sub(shared.as_of).as_secs();
        let new = Proof {
            peer: shared.peer,
            marks: shared.marks.into_iter().collect(),
            log_end: shared.log_end,
            cursor: 0,
            brought,
            date: clock.date().saturating_sub(lasted as Date),
            as_of: Some(shared.as_of),
            is_of_this_log: true.into(),
        };
        let slot = self.slot_for(&new);
        let old = self.slots[slot].take().filter(|old| (&old.peer, &old.marks) == (&new.peer, &new.marks));
        let new = self.slots[slot].insert(new);
        let saved_up_to = match old {
            Some(old) if old.is_of(view)? => old.log_end,
            _ => 0,
        };
        // Most meetings prove nothing new, and write nothing.
        if saved_up_to >= new.end() || view.revoked_keys(saved_up_to..new.end(), 1)?.is_empty() {
            return Ok(());
        }
        new.cursor = view.cursor_at(new.end())?;
        write_slot(disk, slot, new)
    }

    /// Proofs that a compaction has moved get the slots that no meeting has taken since the compaction.
    fn take_moved(&mut self, mut proofs: Vec<Proof>, view: &View, disk: &dyn Disk) -> Result<()> {
        for slot in 0..SLOTS {
            if self.slots.get(slot).and_then(Option::as_ref).map_or(Ok(false), |held| held.is_of(view))? {
                continue;
            }
            let Some(proof) = proofs.pop() else { break };
            write_slot(disk, slot, &proof)?;
            match self.slots.get_mut(slot) {
                Some(held) => *held = Some(proof),
                None => self.slots.push(Some(proof)),
            }
        }
        Ok(())
    }

    fn slot_for(&mut self, new: &Proof) -> usize {
        let replaced = self.slots.iter().position(|old| old.as_ref().is_some_and(|old| new.replaces(old)));
        if let Some(slot) = replaced.or_else(|| self.slots.iter().position(Option::is_none)) {
            return slot;
        }
        if self.slots.len() < SLOTS {
            self.slots.push(None);
            return self.slots.len() - 1;
        }
        // So that a thief's many keys push out only each other.
        let proofs = || self.slots.iter().flatten();
        let branch = busiest_subtree(proofs().map(|proof| &proof.peer));
        let in_branch = proofs().enumerate().filter(|(_, proof)| branch.holds(&proof.peer));
        in_branch
            .min_by_key(|(_, proof)| (proof.as_of, proof.date))
            .expect("the busiest subtree has an entry")
            .0
    }

    fn load(&mut self, view: &View, disk: &dyn Disk) {
        if self.generation.replace(view.generation()) == Some(view.generation()) {
            return;
        }
        let read = || {
            let file = disk.open(FILE)?;
            files::read(&*file, 0, file.size()?.min((SLOTS * SLOT_BYTES) as u64) as usize)
        };
        let parse = |slot| postcard::from_bytes(files::strip_checksum(0, slot)?).ok();
        let bytes = read().unwrap_or_default();
        self.slots = bytes.chunks(SLOT_BYTES).map(parse).collect();
    }
}

/// The proofs, and where the revocations that they speak of were in the log before a compaction.
struct BeforeCompaction {
    proofs: Vec<Proof>,
    positions: HashMap<Mark, Position>,
}

/// A revoked key, and the enrollment that has made it a member since, if the record is that.
type Mark = (Key, Option<FactId>);

/// Each record that revokes a member or makes a revoked key a member, and where it lies. The oldest comes first. The far more
/// numerous subkeys are left out, since nobody is told whom their revocations have reached.
fn marks(view: &View) -> Result<Vec<(Mark, Range<Position>)>> {
    let mut marks = Vec::new();
    for record in view.latest_revocations()? {
        let record = record?;
        let enrollment = record.fact.as_enrollment().map(|_| record.fact.id());
        if let Some(key) = record.fact.subject()
            && (view.is_revoked_member(&key)? || view.roots().contains(&key))
        {
            marks.push(((key, enrollment), record.at..record.end()));
        }
    }
    marks.reverse();
    Ok(marks)
}

impl BeforeCompaction {
    /// The same proofs about the log of `view`.
    fn moved_to(self, view: &View) -> Result<Vec<Proof>> {
        let old_position = |mark| self.positions.get(&mark).copied().unwrap_or(Position::MAX);
        let marks = marks(view)?.into_iter().map(|(mark, new)| (old_position(mark), new)).collect_vec();
        // A compaction keeps their order, but a repair may have come in between.
        if !marks.is_sorted_by_key(|(old, _)| *old) {
            return Ok(Vec::new());
        }
        let moved = |part: Range<Position>| {
            let before = |at| marks.partition_point(|(old, _)| *old < at);
            let within = &marks[before(part.start)..before(part.end)];
            Some(within.first()?.1.start..within.last()?.1.end)
        };
        let mut proofs = self.proofs;
        for proof in &mut proofs {
            proof.log_end = moved(0..proof.log_end).map_or(0, |part| part.end);
            proof.brought = proof.brought.drain(..).filter_map(moved).collect();
            proof.cursor = view.cursor_at(proof.end())?;
        }
        Ok(proofs)
    }
}

fn write_slot(disk: &dyn Disk, slot: usize, proof: &Proof) -> Result<()> {
    let mut bytes = vec![0; SLOT_BYTES - files::CHECKSUM_BYTES];
    postcard::to_slice(proof, &mut bytes).map_err(std::io::Error::other)?;
    files::append_checksum(0, &mut bytes, 0);
    let file = match disk.open(FILE) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => disk.create(FILE),
        opened => opened,
    };
    Ok(file?.write_at(&bytes, (slot * SLOT_BYTES) as u64)?)
}

impl Device {
    pub(super) fn note_reach(&self, shared: SharedRevocations, brought: Vec<Range<Position>>) {
        let (store, clock) = (self.store(), &**self.clock());
        if let Err(error) = store
            .view()
            .and_then(|view| self.0.reach.lock().record(shared, brought, &view, store.disk(), clock))
        {
            tracing::debug!(%error, "could not note whom the revocations have reached");
        }
    }

    /// Runs a compaction, and moves the proofs to its new log. If that fails, the device only claims less.
    pub(in crate::device) fn keeping_reach<T>(&self, compact: impl FnOnce() -> T) -> T {
        let before =
            self.store().view().and_then(|view| Ok((view.generation(), self.before_compaction(&view)?)));
        let outcome = compact();
        let moved = before.and_then(|(generation, before)| match self.store().view()? {
            view if view.generation() == generation => Ok(()),
            view => {
                let proofs = before.moved_to(&view)?;
                self.with_reach(&view, |reach| reach.take_moved(proofs, &view, self.store().disk()))
            }
        });
        if let Err(error) = moved {
            tracing::warn!(%error, "could not keep the record of whom the revocations have reached");
        }
        outcome
    }

    /// A compaction does not wait for a meeting that is at the proofs, and works on their file instead.
    fn with_reach<T>(&self, view: &View, work: impl FnOnce(&mut ReachLog) -> T) -> T {
        let (mut held, mut from_file) = (self.0.reach.try_lock(), ReachLog::default());
        let reach = held.as_deref_mut().unwrap_or(&mut from_file);
        reach.load(view, self.store().disk());
        work(reach)
    }

    fn before_compaction(&self, view: &View) -> Result<BeforeCompaction> {
        let mut proofs = Vec::new();
        for proof in self.with_reach(view, |reach| reach.slots.clone()).into_iter().flatten() {
            proofs.extend(proof.is_of(view)?.then_some(proof));
        }
        Ok(BeforeCompaction {
            proofs,
            positions: marks(view)?.into_iter().map(|(mark, at)| (mark, at.start)).collect(),
        })
    }

    /// The peers that a meeting has shown to hold the revocation of `key`, each with the age of the last such meeting,
    /// the latest first. Others may have it too: only the meeting that brought it and those that began later count, and only
    /// those since the store was last repaired. It works when stale.
    ///
    /// `None` unless `key` is a revoked root, admin or device whose sponsors are all trusted. Meetings compare no others.
    pub fn reached_by_revocation(&self, key: &Key) -> Result<Option<Vec<(Key, Duration)>>, Error> {
        let trust = self.trust()?;
        let view = trust.view();
        let Some((revocation, grant)) = view.revoking(key)?.zip(trust.best_grant(key)?) else {
            return Ok(None);
        };
        if grant.role == Role::Subkey || !trust.is_live(&grant.chain)? {
            return Ok(None);
        }
        // The key has no marker until both facts are held.
        let marked_at = view.get(&grant.id)?.map_or(0, |enrollment| enrollment.at).max(revocation.at);
        let mark = Tier::of_marker(grant.role).slot(&grant.chain, grant.role, key);
        let (mut reach, mut peers) = (self.0.reach.lock(), Vec::new());
        reach.load(view, self.store().disk());
        for proof in reach.slots.iter().flatten() {
            let has_brought_it = proof.brought.iter().any(|part| part.contains(&revocation.at));
            if (has_brought_it || (marked_at < proof.log_end && proof.covers(&mark))) && proof.is_of(view)? {
                peers.extend(proof.peer.last().map(|peer| (*peer, proof.age(&**self.clock()))));
            }
        }
        Ok(Some(peers.into_iter().sorted_by_key(|(_, age)| *age).unique_by(|(peer, _)| *peer).collect()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::fact::{Charter, Consent, Guardians, MembersSecret, SecretKey, Signer};
    use crate::platform::MemoryDisk;
    use crate::{Identity, Platform, Settings, WhenStale};

    fn met(sponsor: u8, number: usize) -> Proof {
        Proof {
            peer: [Key([sponsor; 32]), Key(FactId::of(&number.to_le_bytes()).0)].into_iter().collect(),
            marks: vec![Tier::of_marker(Role::Device).span()],
            log_end: 1,
            cursor: 0,
            date: 0,
            brought: Vec::new(),
            as_of: Some(Duration::ZERO),
            is_of_this_log: true.into(),
        }
    }

    #[test]
    fn a_compaction_holds_no_subkeys_revocation_in_memory() {
        let (root, secret) = (Arc::new(SecretKey::from_seed([1; 32])), MembersSecret::from_bytes([2; 32]));
        let charter = Charter::new([root.key()], 0, &secret).sign(&*root, 0).unwrap();
        let identity = Identity { signer: root, charter, chain: Vec::new(), members_secret: Some(secret) };
        let platform = Platform::on(Arc::<MemoryDisk>::default());
        let device = Device::found(platform, identity, Settings::default()).unwrap();
        let [_, member] = [(3, Role::Subkey), (4, Role::Device)].map(|(seed, role)| {
            let key = SecretKey::from_seed([seed; 32]);
            let consent = Consent::sign(&key, device.network(), device.key(), Guardians::default()).unwrap();
            device.enroll(consent, role, None, WhenStale::SignAnyway).unwrap();
            device.revoke(&device.plan_revocation(key.key()).unwrap(), Vec::new()).unwrap();
            key.key()
        });
        let held = device.before_compaction(&device.store().view().unwrap()).unwrap().positions;
        assert_eq!(held.into_keys().collect_vec(), [(member, None)]);
    }

    #[test]
    fn a_thiefs_many_keys_push_out_only_each_other() {
        let mut reach = ReachLog::default();
        let thiefs = (0..2 * SLOTS).map(|number| met(2, number));
        for proof in [met(1, 0), met(1, 0), met(1, 1)].into_iter().chain(thiefs) {
            let slot = reach.slot_for(&proof);
            reach.slots[slot] = Some(proof);
        }
        assert_eq!(reach.slots.len(), SLOTS);
        assert_eq!(reach.slots.iter().flatten().filter(|proof| proof.peer[0] == Key([1; 32])).count(), 2);
    }
}
