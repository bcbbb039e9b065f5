//! What a partial device answers about other scopes after it has met a peer that compares no heads, as in release 0.2.0.
//!
//! Such a peer may hold a removal that a whole device would have got from it. So the answers need a later witness that
//! keeps the team. Another partial device will not do, since it may have met the same peer. `docs/trust.md` has the rule.

use std::time::Duration;

use super::Agreement;
use crate::fact::Scope;
use crate::store::Subtree;

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Uncompared {
    /// When such a peer last asked or answered, or when the device started if that is not known.
    pub last_heard: Option<Duration>,
    /// The narrowest subtree that holds all such peers, until the wait for a whole witness ends. The store has a copy.
    pub peers: Option<Subtree>,
}

impl Uncompared {
    pub fn add(&mut self, peer: &Subtree, now: Duration) {
        let known = self.peers.as_ref().unwrap_or(peer);
        let shared = known.iter().zip(peer.iter()).take_while(|(a, b)| a == b).count();
        *self = Self { last_heard: self.last_heard.max(Some(now)), peers: Some(peer.up_to(shared)) };
    }

    /// Whether the heads of `agreement` count for a `team` that this device does not keep.
    pub(super) fn admits(&self, agreement: &Agreement, team: &Scope) -> bool {
        self.is_before(agreement) && (self.peers.is_none() || agreement.speaks_for(team))
    }

    /// Whether `agreement` has brought all the heads of a later whole witness, or comes a `period` later.
    pub fn is_ended_by(&self, agreement: &Agreement, period: Duration) -> bool {
        let has_all_heads = agreement.heads.had.is_all_in_reach;
        let is_from_whole = agreement.witness_keep.is_none() && has_all_heads && self.is_before(agreement);
        is_from_whole || self.last_heard.is_some_and(|at| agreement.as_of.saturating_sub(at) >= period)
    }

    fn is_before(&self, agreement: &Agreement) -> bool {
        self.last_heard.is_none_or(|at| at < agreement.as_of)
    }
}
