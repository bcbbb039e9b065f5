//! Takes the revocations of cut-off keys from a peer that is refused, and so may be the thief.
//!
//! A live sponsor can enroll such a key again, so its revocation matters. But a thief may have enrolled thousands, so
//! each fallen subtree has a small room for them, and none in the disk's reserve.

use itertools::Itertools;

use super::commit_builder::{AddOutcome, CommitBuilder, FactSource};
use super::orphans::OrphansTaken;
use super::{Ledger, Refusal};
use crate::fact::{Fact, Verified};
use crate::store::{Result, StoreError};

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

    /// What the disk does not take waits in the spare. It holds its place in the room, so no thief overflows that.
    fn commit_or_keep(&self, revocations: &[Verified]) -> Result<OrphansTaken> {
        let taken = match self.commit_revocations(revocations) {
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
