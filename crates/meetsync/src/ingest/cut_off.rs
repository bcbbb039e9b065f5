//! Takes the revocations of cut-off keys from a peer that is refused, and so may be the thief.
//!
//! A live sponsor can enroll such a key again, so its revocation matters. But a thief may have enrolled thousands, so
//! each fallen subtree has a small room for them, and none in the disk's reserve. The others go on the `shelf`.

use std::sync::Arc;

use itertools::Itertools;

use super::commit_builder::{AddOutcome, CommitBuilder, FactSource};
use super::orphans::OrphansTaken;
use super::{Ledger, Refusal};
use crate::fact::{Fact, Key, Verified};
use crate::store::{EnrollmentFilter, Result, StoreError, View};
use crate::trust::validity;

/// What came of some revocations that had no room in the store.
#[derive(PartialEq)]
pub(crate) enum Shelving {
    Kept,
    /// The valid ones are kept, if the disk has room.
    SomeForged,
    /// The disk is down to its reserve, or has failed.
    Declined,
}

/// Whether `key` has a live enrollment, so that its revocation belongs in the store.
fn is_due(view: &View, key: &Key) -> Result<bool> {
    Ok(!view.is_revoked(key)? && !view.live_enrollments(key, EnrollmentFilter::ANY, 0)?.is_empty())
}

impl Ledger {
    /// Stores the valid ones among some revocations of keys of which an enrollment is held, if they have room.
    pub(crate) fn take_revocations_of_cut_off(
        &self,
        facts: &[Fact],
        pause: &dyn Fn(),
    ) -> Result<OrphansTaken> {
        let verified: Vec<_> = self.verify(facts).into_iter().flatten().collect();
        if verified.is_empty() {
            return Ok(OrphansTaken::default());
        }
        let keys = verified.iter().filter_map(|fact| fact.revoked_key()).collect_vec();
        let taken = self.with_fallen_room(&keys, pause, |fitting| {
            let fits = |fact: &&Verified| fact.revoked_key().is_some_and(|key| fitting.contains(&key));
            self.commit_or_keep(&verified.iter().filter(fits).cloned().collect_vec())
        });
        taken.inspect_err(|_| self.note_declined_orphans(&verified))
    }

    /// A record that cannot be read does not count, so it is taken again from the next carrier.
    pub(crate) fn is_shelved(&self, key: &Key) -> bool {
        matches!(self.shelf.revocation_of(key), Ok(Some(_)))
    }

    /// Whether the shelf has the revocation of a key on `chain`, readable or not.
    pub(crate) fn has_shelved_any(&self, chain: &[Key]) -> bool {
        chain.iter().any(|key| self.shelf.has(key))
    }

    /// The revocation of `key` on the shelf. No standing shows it.
    pub fn shelved_revocation(&self, key: &Key) -> Result<Option<Fact>> {
        Ok(self.shelf.revocation_of(key)?.map(|fact| (*fact).clone()))
    }

    /// For a key that has a live enrollment, or is about to. If its revocation cannot be read, it counts as declined:
    /// to fail the commit would let one bad sector stop every meeting that brings that enrollment.
    pub(super) fn take_from_shelf(&self, key: &Key) -> Option<Verified> {
        let revocation = self.shelf.revocation_of(key).ok().flatten();
        if revocation.is_none() && self.shelf.has(key) {
            Arc::make_mut(&mut self.declined.lock()).note_unreadable(*key);
            self.shelf.review_soon();
        }
        revocation
    }

    pub(super) fn due_from_shelf(&self) -> Result<Vec<Verified>> {
        self.shelf.review(self.options.clock.uptime(), || {
            self.shelf.read_rest(self.store().disk());
            // A commit under way may have missed a key on the shelf, so this waits for it.
            let keys = self.shelf.keys();
            if !keys.is_empty() {
                drop(self.store().begin_write());
            }
            let (view, mut due) = (self.store().view()?, Vec::new());
            for key in keys {
                if is_due(&view, &key)? {
                    due.extend(self.take_from_shelf(&key));
                }
            }
            Ok(due)
        })
    }

    pub(crate) fn is_shelf_behind(&self) -> bool {
        self.shelf.review_at().is_some()
    }

    pub(crate) fn shelf_needs_maintenance(&self) -> bool {
        self.shelf.review_at().is_some_and(|at| at <= self.options.clock.uptime())
    }

    /// Keeps the valid ones among some revocations of keys of which an enrollment is held.
    pub(crate) fn shelve(&self, facts: &[Fact]) -> Result<Shelving> {
        if facts.is_empty() {
            return Ok(Shelving::Kept);
        }
        let verified: Vec<_> = self.verify(facts).into_iter().flatten().collect();
        let (mut valid, mut due, mut new) = (0, Vec::new(), Vec::new());
        // It holds the commit lock, so no key is enrolled between the check and the write.
        let commit_builder = match CommitBuilder::begin(self, verified.iter(), None) {
            Ok(commit_builder) if !commit_builder.is_in_reserve() => commit_builder,
            Ok(_) | Err(StoreError::Full) if verified.len() < facts.len() => return Ok(Shelving::SomeForged),
            Ok(_) | Err(StoreError::Full) => return Ok(Shelving::Declined),
            Err(error) => return Err(error),
        };
        for fact in verified {
            if let Some(key) = fact.revoked_key()
                && validity::check(&commit_builder.transaction, &self.charter, &fact)?.is_ok()
            {
                valid += 1;
                due.extend(is_due(&commit_builder.transaction, &key)?.then(|| fact.clone()));
                new.extend((!self.is_shelved(&key)).then_some((key, fact)));
            }
        }
        let written = self.shelf.add(self.store().disk(), new.into_iter());
        drop(commit_builder);
        if !due.is_empty() {
            self.commit_or_keep(&due).inspect_err(|_| self.note_declined_orphans(&due))?;
        }
        Ok(match written {
            Err(error) => {
                tracing::warn!(%error, "could not keep the revocations of cut-off keys");
                Shelving::Declined
            }
            Ok(()) if valid < facts.len() => Shelving::SomeForged,
            Ok(()) => Shelving::Kept,
        })
    }

    /// What the disk does not take waits in the spare. It holds its place in the room, so no thief overflows that.
    fn commit_or_keep(&self, revocations: &[Verified]) -> Result<OrphansTaken> {
        let taken = match super::delivery::full_if_failed(self.commit_revocations(revocations)) {
            Err(StoreError::Full) => OrphansTaken { is_disk_full: true, ..OrphansTaken::default() },
            taken => taken?,
        };
        if taken.is_disk_full {
            self.note_declined_orphans(revocations);
        }
        Ok(taken)
    }

    fn commit_revocations(&self, revocations: &[Verified]) -> Result<OrphansTaken> {
        let mut commit_builder = CommitBuilder::begin(self, revocations.iter(), None)?;
        let mut taken = OrphansTaken::default();
        if commit_builder.is_in_reserve() {
            return Ok(OrphansTaken { is_disk_full: true, ..taken });
        }
        for (fact, key) in revocations.iter().filter_map(|fact| Some((fact, fact.revoked_key()?))) {
            if !commit_builder.transaction.is_revoked(&key)? {
                match commit_builder.admit(fact, FactSource::Peer)? {
                    AddOutcome::New => {
                        taken.new += 1;
                        taken.new_bytes += fact.bytes().len() as u64;
                    }
                    AddOutcome::Refused(Refusal::DiskFull) => taken.is_disk_full = true,
                    _ => {}
                }
            }
        }
        commit_builder.commit().map(|()| taken)
    }
}
