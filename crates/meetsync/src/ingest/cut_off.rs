//! Takes the revocations of cut-off keys from a peer that is refused, and so may be the thief.
//!
//! A live sponsor can enroll such a key again, so its revocation matters. But a thief may have enrolled thousands, so
//! each fallen subtree has a small room for them, and none in the disk's reserve.

use itertools::Itertools;

use super::commit_builder::{AddOutcome, CommitBuilder, FactSource};
use super::orphans::{OrphansTaken, fallen_above};
use super::{Ledger, Refusal};
use crate::fact::{Fact, Key, Verified};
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
            self.commit_revocations(&verified.iter().filter(fits).cloned().collect_vec())
        });
        if !taken.as_ref().is_ok_and(|taken| !taken.is_disk_full) {
            self.keep_one_lot(verified)?;
        }
        match taken {
            Err(StoreError::Full) => Ok(OrphansTaken { is_disk_full: true, ..OrphansTaken::default() }),
            taken => taken,
        }
    }

    /// One lot of each fallen subtree waits in the spare. If a thief could overflow that, the mark would outlast its subtree.
    fn keep_one_lot(&self, mut declined: Vec<Verified>) -> Result<()> {
        let (view, Some(waiting)) = (self.store().view()?, self.passed_over_if_few()) else { return Ok(()) };
        let fallen = |key: &Key| fallen_above(&view, key).ok().flatten();
        let served = waiting.iter().map(fallen).collect_vec();
        declined.retain(|fact| fact.revoked_key().is_some_and(|key| !served.contains(&fallen(&key))));
        self.note_declined_orphans(&declined);
        Ok(())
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
