//! What the answers about the two devices' own teams rest on. It is agreed apart where the rest may not be.

use std::collections::HashSet;

use crate::meeting::limits::MAX_OWN_TEAM_SPANS;
use crate::meeting::{Host, Result};
use crate::store::address::{self, Span, Spans};
use crate::store::{Position, Subtree};

#[derive(Default)]
pub struct OwnTeams {
    /// The tiers that differ too much to be sure of.
    within: Vec<Span>,
    asked: HashSet<Span>,
    /// Where the log ended when the spans were last worked out, unless a tier has been added since.
    as_of: Option<Position>,
}

impl OwnTeams {
    pub fn split_from(&mut self, tier: &Span) {
        self.within.push(tier.clone());
        self.as_of = None;
    }

    /// The spans that have not been asked about yet. While some are under way they are worked out again after each
    /// commit: once a team's highest roster has come, the versions below it no longer matter.
    pub fn new_spans(&mut self, host: &Host, peer: &Subtree, is_under_way: bool) -> Result<Vec<Span>> {
        let trust = host.ledger.trust()?;
        let is_current = self.as_of.is_some_and(|end| end == trust.view().end() || !is_under_way);
        if is_current || self.within.is_empty() {
            return Ok(Vec::new());
        }
        self.as_of = Some(trust.view().end());
        let mut needed = Spans::new();
        for key in [&host.link_key.owner()].into_iter().chain(peer.last()) {
            for span in trust.basis_of_own_teams(key)? {
                needed.extend(self.within.iter().filter_map(|tier| address::overlap(&span, tier)));
            }
        }
        let room = MAX_OWN_TEAM_SPANS.saturating_sub(self.asked.len());
        Ok(needed.into_iter().filter(|span| self.asked.insert(span.clone())).take(room).collect())
    }
}
