//! What a partial device answers about other scopes after it has met a peer that has left heads uncompared.
//!
//! A peer of release 0.2.0 compares none, and any peer's list may be cut. Such a peer may hold a removal that a whole device
//! would have got from it. So the answers there need a later witness that keeps the team. Another partial device will not
//! do, since it may lack the same heads. `docs/trust.md` has the rule.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use super::Agreement;
use crate::Caps;
use crate::fact::Scope;
use crate::store::address::Tier;
use crate::store::{Result, Subtree, SubtreeSet, UncomparedHeads};
use crate::trust::Trust;

#[derive(Clone, Default)]
pub(crate) struct Uncompared {
    /// When a peer last compared no heads at all, or when the device started if that is not known.
    last_silence: Option<Duration>,
    /// The store has a copy, without the times.
    waits: Arc<Vec<Wait>>,
}

/// A wait for a whole witness.
#[derive(Clone)]
pub(crate) struct Wait {
    pub heads: UncomparedHeads,
    since: Duration,
}

/// What a start on the same boot takes over from the run before.
pub(crate) type UncomparedTimes = (Option<Duration>, Vec<Duration>);

impl Uncompared {
    pub fn add(&mut self, caps: &Caps, heads: UncomparedHeads, now: Duration) {
        self.last_silence = self.last_silence.max(heads.are_all().then_some(now));
        let waits = Arc::make_mut(&mut self.waits);
        let is_same = |wait: &&mut Wait| wait.heads.includes(&heads) && heads.includes(&wait.heads);
        if let Some(wait) = waits.iter_mut().find(is_same) {
            wait.since = wait.since.max(now);
            return;
        }
        waits.retain(|wait| !heads.includes(&wait.heads));
        waits.push(Wait { heads, since: now });
        let closeness = |&[a, b]: &[usize; 2]| closeness(&waits[a].heads, &waits[b].heads);
        let pairs = (0..waits.len()).array_combinations();
        if let Some([a, b]) = pairs.max_by_key(closeness).filter(|_| waits.len() > caps.uncompared_peers) {
            let Wait { heads, since } = waits.remove(b);
            let wait = &mut waits[a];
            (wait.since, wait.heads.peers) =
                (wait.since.max(since), wait.heads.peers.shared_with(&heads.peers));
            heads.subtrees.iter().for_each(|it| _ = wait.heads.subtrees.insert(it, caps.unlisted_subtrees));
        }
    }

    /// The device has recorded that it is behind in these subtrees, since it leaves them out itself. That rule takes over.
    pub fn leave_out(&mut self, own: &SubtreeSet) {
        Arc::make_mut(&mut self.waits).retain_mut(|wait| {
            wait.heads.subtrees.retain(|subtree| subtree.is_empty() || !own.holds(subtree));
            !wait.heads.subtrees.is_empty()
        });
    }

    pub fn heads(&self) -> Vec<UncomparedHeads> {
        self.waits.iter().map(|wait| wait.heads.clone()).collect()
    }

    pub fn is_waiting(&self) -> bool {
        !self.waits.is_empty()
    }

    pub fn times(&self) -> UncomparedTimes {
        (self.last_silence, self.waits.iter().map(|wait| wait.since).collect())
    }

    pub fn resume(&mut self, (last_silence, times): UncomparedTimes) {
        self.last_silence = last_silence;
        Arc::make_mut(&mut self.waits).iter_mut().zip(times).for_each(|(wait, since)| wait.since = since);
    }

    /// The waits whose peers are not cut off. The others are kept, since a handover may come after the revocation.
    pub fn in_force(&self, trust: &Trust) -> Result<Vec<&Wait>> {
        let mut waits = Vec::new();
        for wait in self.waits.iter() {
            let peers = &wait.heads.peers;
            if trust.is_live(peers)? || peers.last().map_or(Ok(false), |key| trust.looks_trusted(key))? {
                waits.push(wait);
            }
        }
        Ok(waits)
    }

    /// Those of them whose peers may hold a head of `team`.
    pub(super) fn about(&self, trust: &Trust, team: &Scope) -> Result<Vec<&Wait>> {
        let mut waits = self.in_force(trust)?;
        if !waits.is_empty()
            && let Some(signers) = trust.signers_of(team)?
        {
            waits.retain(|wait| signers.iter().any(|signer| wait.heads.subtrees.holds(signer)));
        }
        Ok(waits)
    }

    /// Whether the heads of `agreement` count for a `team` that this device does not keep, given the `waits` about it.
    pub(super) fn admits(&self, waits: &[&Wait], agreement: &Agreement, team: &Scope) -> bool {
        self.last_silence.is_none_or(|at| at < agreement.as_of)
            && waits.iter().all(|wait| wait.since < agreement.as_of && agreement.speaks_for(team))
    }

    /// Ends each wait where `agreement` has brought the heads of a later whole witness, or if it comes a `period` later.
    pub fn end_by(&mut self, agreement: &Agreement, period: Duration) {
        let had = &agreement.heads.had;
        // What the witness leaves out within a subtree begins a wait of its own. Otherwise one flood would keep this up.
        let is_had = |subtree: &Subtree| {
            let span = Tier::Rest.subtree(subtree);
            if had.is_all_in_reach {
                had.spans.overlaps(&span)
            } else {
                had.spans.gaps(&span).next().is_none()
            }
        };
        Arc::make_mut(&mut self.waits).retain_mut(|wait| {
            if agreement.witness_keep.is_none() && wait.since < agreement.as_of {
                wait.heads.subtrees.retain(|subtree| !is_had(subtree));
            }
            !wait.heads.subtrees.is_empty() && agreement.as_of.saturating_sub(wait.since) < period
        });
    }
}

/// The closest two waits merge when there are too many. A thief's subtrees must not pass to honest peers, or her revocation
/// would not end them. So those go first that are about the same subtrees, and then those whose peers, or whose subtrees,
/// lie deepest below one key: she can fill the list in either way.
fn closeness(a: &UncomparedHeads, b: &UncomparedHeads) -> (bool, usize) {
    let around = a.subtrees.iter().chain(b.subtrees.iter()).cloned().reduce(|a, b| a.shared_with(&b));
    let depth = a.peers.shared_with(&b.peers).len().max(around.map_or(0, |it| it.len()));
    (a.has_subtrees_of(b) && b.has_subtrees_of(a), depth)
}
