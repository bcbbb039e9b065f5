//! What must still travel from a revoked key's flood.
//!
//! An accepted revocation in a dead lane is of a root or of a key with a live enrollment, which must lie
//! outside. So only keys that the lane shares with the outside need a look, however much junk there is.
//! Two thieves can share any number, and their floods are set aside in every round for ever. So a long
//! search is kept, in memory only, and brought up to date from the log. Enrollments do not come back to life, and
//! a key's lowest revocation only gets lower, so no key joins those found without a new fact about it.

use std::collections::BTreeSet;

use super::Trust;
use super::memo::{Accepted, Moment, WORTH_KEEPING};
use crate::fact::Key;
use crate::store::{Lane, Record, Result};

impl Trust<'_> {
    /// The accepted revocations in the lanes of the first revoked keys of `lanes`. With what they name, and
    /// what facts outside name, these are all the accepted facts there. A live lane has to cross whole anyway.
    pub(crate) fn accepted_within(&self, lanes: &[Lane]) -> Result<Vec<Record>> {
        let mut dead = BTreeSet::<Lane>::new();
        for lane in lanes {
            dead.extend(self.first_revoked(lane)?.map(|cut| lane[..=cut].iter().copied().collect()));
        }
        let mut accepted = Vec::new();
        for lane in &dead {
            self.add_accepted(lane, &mut accepted)?;
        }
        Ok(accepted)
    }

    fn add_accepted(&self, lane: &Lane, accepted: &mut Vec<Record>) -> Result<()> {
        let kept = self.memos.accepted.get(lane).filter(|kept| kept.as_of.is_shortly_before(&self.view));
        let mut suspects = match &kept {
            Some(kept) => &self.keys_spoken_of_since(kept.as_of)? | &kept.keys,
            None => self.view.keys_shared_by(lane)?,
        };
        suspects.extend(self.roots());
        let (mut keys, mut steps) = (BTreeSet::new(), suspects.len());
        for key in suspects {
            if let Some((record, signed_in)) = self.lowest_cut_off_revocation(&key, &mut steps)?
                && lane.holds(&signed_in)
                && self.has_live_grant(&key, &mut steps)?
            {
                keys.insert(key);
                accepted.push(record);
            }
        }
        if kept.is_some() || steps >= WORTH_KEEPING {
            self.memos.accepted.insert(lane.clone(), Accepted { as_of: Moment::of(&self.view), keys });
        }
        Ok(())
    }

    fn keys_spoken_of_since(&self, then: Moment) -> Result<BTreeSet<Key>> {
        let mut keys = BTreeSet::new();
        for record in self.view.records_from(then.end) {
            keys.extend(record?.fact.subject());
        }
        Ok(keys)
    }

    fn has_live_grant(&self, key: &Key, steps: &mut usize) -> Result<bool> {
        for grant in self.distinct_grants(key)? {
            *steps += 1;
            if self.is_live(&grant?.lane)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn lowest_cut_off_revocation(&self, key: &Key, steps: &mut usize) -> Result<Option<(Record, Lane)>> {
        let mut lowest: Option<(Record, Lane)> = None;
        for record in self.view.revocations(key)? {
            let record = record?;
            *steps += 1;
            let lowest_id = lowest.as_ref().map(|(lowest, _)| lowest.fact.id());
            // They come in the order of their short ids, so only a tie can still be lower.
            if lowest_id.is_some_and(|id| id.short() < record.fact.id().short()) {
                break;
            }
            let lane = self.view.lane_of(&record.fact)?;
            if lowest_id.is_none_or(|id| record.fact.id() < id) && !self.is_live(&lane)? {
                lowest = Some((record, lane));
            }
        }
        Ok(lowest)
    }
}
