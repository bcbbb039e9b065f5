//! Tracks which peers a revocation has reached, as far as this device's own meetings prove.
//!
//! Nothing is recorded per revocation. Each meeting leaves one [`SharedRevocations`], which covers all that
//! were held when it began. They are kept in memory only, so after a restart the device can only claim less.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;

use crate::device::{Device, Error};
use crate::fact::{Key, Role};
use crate::meeting::{SharedRevocations, cap_spans};
use crate::store::address::{Span, Tier};
use crate::store::busiest_subtree;

const MAX_MEETINGS: usize = 512;
const MAX_SPANS: usize = 8;
const MAX_SPAN_BYTES: usize = 2 << 10;

/// Oldest first.
#[derive(Default)]
pub(in crate::device) struct ReachLog(VecDeque<SharedRevocations>);

impl ReachLog {
    pub fn record(&mut self, mut new: SharedRevocations) {
        cap_spans(&mut new.marks, MAX_SPANS, MAX_SPAN_BYTES);
        self.0.retain(|old| old.generation >= new.generation && !new.replaces(old));
        self.0.push_back(new);
        if self.0.len() > MAX_MEETINGS {
            // So that a thief's many keys push out only each other.
            let branch = busiest_subtree(self.0.iter().map(|shared| &shared.peer));
            let oldest = self.0.iter().position(|shared| branch.holds(&shared.peer));
            self.0.remove(oldest.expect("the busiest subtree has an entry"));
        }
    }
}

impl SharedRevocations {
    fn covers(&self, span: &Span) -> bool {
        self.marks.gaps(span).next().is_none()
    }

    fn replaces(&self, old: &Self) -> bool {
        self.peer == old.peer && self.log_end >= old.log_end && old.marks.iter().all(|span| self.covers(span))
    }
}

impl Device {
    /// The peers that a meeting has shown to hold the revocation of `key`, each with the age of the last such meeting,
    /// the latest first. Others may have it too: only meetings that began after it was in force here count, and only
    /// those since the device was opened. It works when stale.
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
        // The key has no mark until both facts are held.
        let marked_at = view.get(&grant.id)?.map_or(0, |enrollment| enrollment.at).max(revocation.at);
        let mark = Tier::of_mark(grant.role).slot(&grant.chain, grant.role, key);
        let (reach, now) = (self.0.reach.lock(), self.0.platform.clock.uptime());
        let proofs = reach.0.iter().filter(|shared| {
            shared.generation == view.generation() && marked_at < shared.log_end && shared.covers(&mark)
        });
        let peers =
            proofs.filter_map(|shared| Some((*shared.peer.last()?, now.saturating_sub(shared.as_of))));
        Ok(Some(peers.sorted_by_key(|(_, age)| *age).unique_by(|(peer, _)| *peer).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::FactId;

    fn met(sponsor: u8, number: usize) -> SharedRevocations {
        SharedRevocations {
            peer: [Key([sponsor; 32]), Key(FactId::of(&number.to_le_bytes()).0)].into_iter().collect(),
            as_of: Duration::ZERO,
            generation: 1,
            log_end: 1,
            marks: [Tier::of_mark(Role::Device).span()].into_iter().collect(),
        }
    }

    #[test]
    fn a_thiefs_many_keys_push_out_only_each_other() {
        let mut reach = ReachLog::default();
        [met(1, 0), met(1, 0), met(1, 1)].into_iter().for_each(|shared| reach.record(shared));
        (0..2 * MAX_MEETINGS).for_each(|number| reach.record(met(2, number)));
        assert_eq!(reach.0.len(), MAX_MEETINGS);
        assert_eq!(reach.0.iter().filter(|shared| shared.peer[0] == Key([1; 32])).count(), 2);
    }
}
