//! The room for the revocations of cut-off keys that a refused peer hands over. That peer may be the thief.
//!
//! Each revoked subtree has its own room. A key belongs to the subtree of the highest revoked key above its first
//! enrollment, so a thief gets no new room by revoking its deputies. The use of the room is worked out from the store.
//! So no restart or further call renews it, and what the thief has left on other devices counts too once it has come.
//!
//! A revocation that finds no room is [quiet](View::is_quiet). A disk that is down to its reserve keeps only the name
//! of its key.
//!
//! A key of which no enrollment is held takes a place in the room of its revocation's signer, and without one is
//! dropped. No enrollment has prepaid its revocation, and a thief can make any number of revoked subtrees. So it also
//! needs a place in the [`Room`] for unattached revocations.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use super::list::Known;
use super::{Room, UnattachedTaken};
use crate::fact::{Fact, Key, Verified};
use crate::ingest::Ledger;
use crate::ingest::commit_builder::{AddOutcome, CommitBuilder, FactSource};
use crate::ingest::delivery::full_if_failed;
use crate::store::{Position, Result, StoreError, View};

struct FallenRoom {
    fell_at: Position,
    /// The first keys that the revoked key enrolled. These always have a place.
    oldest: HashSet<Key>,
    /// As many other keys can be revoked after the subtree's top was. Both sets together cross the poorest link in
    /// about two meetings.
    others: HashSet<Key>,
    most_others: usize,
}

impl FallenRoom {
    fn new(view: &View, fallen: &Key) -> Result<Self> {
        let oldest = view.enrollments_by(fallen)?.take(view.caps().keys_of_fallen);
        Ok(Self {
            fell_at: view.revoking(fallen)?.map_or(0, |record| record.at),
            oldest: oldest.filter_map_ok(|record| record.fact.subject()).try_collect()?,
            others: HashSet::new(),
            most_others: view.caps().keys_of_fallen,
        })
    }

    fn take(&mut self, key: &Key) -> bool {
        self.oldest.contains(key)
            || self.others.contains(key)
            || (self.others.len() < self.most_others && self.others.insert(*key))
    }
}

/// The highest revoked key above the first enrollment of `key`, or without one, on the chain of its revocation's `signer`.
fn fallen_above(view: &View, key: &Key, signer: &Key) -> Result<Option<Key>> {
    let chain = match view.first_enrollment(key)? {
        Some(link) => link.chain.clone(),
        None => view.first_subtree(signer)?.unwrap_or_default(),
    };
    Ok(view.first_revoked(&chain)?.map(|depth| chain[depth]))
}

impl Ledger {
    /// Stores the valid ones among some revocations of keys of which no enrollment is held, if their signers are revoked or
    /// cut off, and have room. A trusted signer can pass its own on, and anyone can make up an unknown one.
    pub(crate) fn take_revocations_of_unknown(
        &self,
        facts: &[Fact],
        pause: &dyn Fn(),
    ) -> Result<UnattachedTaken> {
        let (view, mut by_fallen) = (self.store().view()?, Vec::new());
        for fact in facts {
            if let Some(key) = fact.revoked_key()
                && fallen_above(&view, &key, &fact.author())?.is_some()
            {
                by_fallen.push(fact.clone());
            }
        }
        if by_fallen.is_empty() {
            return Ok(UnattachedTaken::default());
        }
        self.take_revocations_of_cut_off(&by_fallen, pause)
    }

    /// Stores the valid ones among some revocations of cut-off keys, or by cut-off signers.
    pub(crate) fn take_revocations_of_cut_off(
        &self,
        facts: &[Fact],
        pause: &dyn Fn(),
    ) -> Result<UnattachedTaken> {
        let verified = self.verify(facts).into_iter().flatten().collect_vec();
        // Counting the room takes long, and a forgery must cost no more than its signatures.
        if verified.is_empty() {
            return Ok(UnattachedTaken::default());
        }
        let keys =
            verified.iter().filter_map(|fact| Some((fact.revoked_key()?, fact.author()))).collect_vec();
        let (view, mut taken, mut enrolled) =
            (self.store().view()?, UnattachedTaken::default(), HashSet::new());
        let dropped = self.store().dropped_keys()?;
        for (key, _) in &keys {
            enrolled.extend(dropped.is_prepaid(&view, key)?.then_some(*key));
        }
        let mut commit = |facts: &[&Verified], are_quiet: bool| {
            let (mut builder, mut new, mut new_bytes) =
                (CommitBuilder::begin(self, facts.iter().copied(), None)?, 0, 0);
            if are_quiet && builder.is_in_reserve && !facts.is_empty() {
                return Err(StoreError::Full);
            }
            builder.quiet = facts.iter().filter(|_| are_quiet).map(|fact| fact.id()).collect();
            for (fact, key) in facts.iter().filter_map(|fact| Some((fact, fact.revoked_key()?))) {
                if !builder.transaction.is_revoked(&key)?
                    && matches!(builder.admit(fact, FactSource::Peer)?, AddOutcome::New)
                {
                    (new, new_bytes) = (new + 1, new_bytes + fact.bytes().len() as u64);
                }
            }
            builder.commit()?;
            taken.new += if are_quiet { 0 } else { new };
            taken.new_bytes += new_bytes;
            Ok(())
        };
        let committed = self.with_fallen_room(&keys, pause, |fitting| {
            let fits = |fact: &&Verified| fact.revoked_key().is_some_and(|key| fitting.contains(&key));
            let (offered, mut quiet): (Vec<_>, Vec<_>) = verified.iter().partition(fits);
            quiet.retain(|fact| fact.revoked_key().is_some_and(|key| enrolled.contains(&key)));
            let committed = commit(&offered, false)
                .inspect_err(|_| _ = self.keep(FactSource::Peer, offered.iter().map(|it| &***it)));
            committed
                .and_then(|()| commit(&quiet, true))
                .inspect_err(|_| self.keep_names_of(quiet.iter().copied()))
        });
        match full_if_failed(committed) {
            Err(StoreError::Full) => Ok(UnattachedTaken { is_disk_full: true, ..taken }),
            committed => committed.map(|()| taken),
        }
    }

    /// Calls `work` with those `keys` that have room. Each comes with its revocation's signer. No other meeting counts
    /// on it meanwhile.
    pub(crate) fn with_fallen_room<T>(
        &self,
        keys: &[(Key, Key)],
        pause: &dyn Fn(),
        mut work: impl FnMut(HashSet<Key>) -> Result<T>,
    ) -> Result<T> {
        self.unattached_list.with(self.store(), pause, |view, unattached| {
            let (mut rooms, mut placed) = (HashMap::new(), Vec::new());
            for (key, signer) in keys.iter().unique() {
                let fallen = fallen_above(view, key, signer)?;
                if let Some(fallen) = fallen
                    && let Entry::Vacant(room) = rooms.entry(fallen)
                {
                    room.insert(FallenRoom::new(view, &fallen)?);
                }
                placed.push((*key, *signer, fallen));
            }
            // Other meetings may have used some room while this one waited.
            let later = unattached.revoked_since(view)?;
            let mut signers = HashMap::new();
            for (key, unattached_revocation) in unattached.by_key.iter().chain(&later) {
                let chain = match &unattached_revocation.known {
                    Known::Enrollment(enrolled) => &enrolled.sponsor,
                    Known::Signer(signer, ..) | Known::SignerOfQuiet(signer) => {
                        match signers.entry(*signer) {
                            Entry::Occupied(known) => known.into_mut(),
                            Entry::Vacant(new) => new.insert(view.first_subtree(signer)?.unwrap_or_default()),
                        }
                    }
                };
                for above in chain.iter() {
                    if let Some(room) =
                        rooms.get_mut(above).filter(|room| room.fell_at < unattached_revocation.revoked_at)
                    {
                        room.take(key);
                    }
                }
            }
            let (mut unpaid, mut fitting) = (Room::new(view, unattached), HashSet::new());
            for (key, signer, fallen) in placed {
                if fallen.and_then(|fallen| rooms.get_mut(&fallen)).is_none_or(|room| room.take(&key))
                    && (unattached.dropped.is_prepaid(view, &key)? || unpaid.take(Some(signer))?)
                {
                    fitting.insert(key);
                }
            }
            work(fitting)
        })
    }
}
