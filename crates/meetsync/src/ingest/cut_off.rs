//! Takes the revocations of cut-off keys from a peer that is refused, and so may be the thief.
//!
//! A live sponsor can enroll such a key again, so its revocation matters. The enrollment that is held has paid for it,
//! and a thief can add no enrollment once it has fallen.

use super::commit_builder::{AddOutcome, CommitBuilder, FactSource};
use super::orphans::OrphansTaken;
use super::{Ledger, Refusal};
use crate::fact::{Fact, Verified};
use crate::store::{Result, StoreError};

impl Ledger {
    /// Stores the valid ones among some revocations of keys of which an enrollment is held.
    pub(crate) fn take_revocations_of_cut_off(&self, facts: &[Fact]) -> Result<OrphansTaken> {
        let verified: Vec<_> = self.verify(facts).into_iter().flatten().collect();
        if verified.is_empty() {
            return Ok(OrphansTaken::default());
        }
        let taken = self.commit_revocations(&verified);
        // One lot at a time waits in the spare. If a thief could overflow that, the mark would outlast its subtree.
        if !taken.as_ref().is_ok_and(|taken| !taken.is_disk_full) && !self.has_passed_over() {
            self.note_declined_orphans(&verified);
        }
        match taken {
            Err(StoreError::Full) => Ok(OrphansTaken { is_disk_full: true, ..OrphansTaken::default() }),
            taken => taken,
        }
    }

    fn commit_revocations(&self, revocations: &[Verified]) -> Result<OrphansTaken> {
        let mut commit_builder = CommitBuilder::begin(self, revocations.iter(), None)?;
        let mut taken = OrphansTaken::default();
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
