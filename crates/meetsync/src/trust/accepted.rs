//! What must still travel from a revoked key's flood.

use itertools::Itertools;

use super::Trust;
use crate::fact::Key;
use crate::store::{Lane, Record, Result};

impl Trust<'_> {
    /// The accepted revocations that lie in `lanes`, which are all cut off. With what they name, and what
    /// facts outside name, these are all the accepted facts there.
    ///
    /// Such a revocation is of a root or of a key with a live enrollment, which must lie outside. So only
    /// keys that the lanes share with the outside need a look, however much junk there is.
    pub(crate) fn accepted_within(&self, lanes: &[Lane]) -> Result<Vec<Record>> {
        if lanes.is_empty() {
            return Ok(Vec::new());
        }
        let mut keys = self.roots().to_vec();
        for lane in lanes {
            keys.extend(self.view.keys_shared_by(lane)?);
        }
        let mut accepted = Vec::new();
        for key in keys.into_iter().sorted().dedup() {
            if let Some((record, lane)) = self.lowest_cut_off_revocation(&key)?
                && lanes.iter().any(|left| left.holds(&lane))
                && self.live_grants(&key)?.next().transpose()?.is_some()
            {
                accepted.push(record);
            }
        }
        Ok(accepted)
    }

    fn lowest_cut_off_revocation(&self, key: &Key) -> Result<Option<(Record, Lane)>> {
        let mut lowest: Option<(Record, Lane)> = None;
        for record in self.view.revocations(key)? {
            let record = record?;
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
