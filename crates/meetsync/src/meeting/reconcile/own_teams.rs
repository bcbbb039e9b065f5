//! Finds the spans that answers about the two devices' own teams rest on. They are reconciled separately
//! whenever the rest may not finish.

use std::collections::HashSet;

use super::ExchangeContext;
use crate::meeting::Result;
use crate::meeting::progress::MeetingProgress;
use crate::store::Position;
use crate::store::address::{self, Span, Spans, Tier};
use crate::trust::Trust;

#[derive(Default)]
pub struct OwnTeams {
    /// The tiers that differ too much to be sure of finishing.
    within: Vec<Span>,
    needed: Spans,
    asked: HashSet<Span>,
    /// Until then it may be a new device.
    pub has_peer_vouched: bool,
    has_served_newcomer: bool,
    /// Where the log ended when the spans were last worked out, unless a tier has been added since.
    as_of: Option<Position>,
}

impl OwnTeams {
    pub fn split_from(&mut self, tier: &Span) {
        if !self.within.contains(tier) {
            self.within.push(tier.clone());
            self.as_of = None;
        }
    }

    /// The spans that have not been asked about yet. They are worked out again after each commit: once a team's
    /// highest roster has come, the versions below it no longer matter.
    pub fn new_spans(&mut self, context: &ExchangeContext) -> Result<Vec<Span>> {
        let trust = context.host.ledger.trust()?;
        let is_settled = self.is_settled(context.progress);
        if self.as_of.is_none_or(|end| end != trust.view().end() && !is_settled) && !self.within.is_empty() {
            self.as_of = Some(trust.view().end());
            self.needed.clear();
            for key in [&context.host.link_key.owner()].into_iter().chain(context.parameters.peer.last()) {
                for span in trust.basis_of_own_teams(key)? {
                    self.needed.extend(self.within.iter().filter_map(|tier| address::overlap(&span, tier)));
                }
            }
        }
        let spans = self.unasked(context.caps().own_team_spans);
        let is_done = is_settled && spans.is_empty() && self.needed.iter().any(is_of_subkeys);
        if is_done && !std::mem::replace(&mut self.has_served_newcomer, true) {
            return self.subkeys_for_newcomer(context, &trust);
        }
        Ok(spans)
    }

    /// Whether all is agreed that answers about their admins and devices need.
    pub fn is_settled(&self, progress: &MeetingProgress) -> bool {
        self.needed.iter().all(|span| is_of_subkeys(span) || progress.covers(span))
    }

    /// A new device answers for its team's subkeys as soon as it has them, so they do not wait for the other teams'.
    fn subkeys_for_newcomer(&self, context: &ExchangeContext, trust: &Trust) -> Result<Vec<Span>> {
        let newcomer = match context.parameters.peer.last() {
            _ if !context.host.ledger.store().is_caught_up() => context.host.link_key.owner(),
            Some(peer) if !self.has_peer_vouched => *peer,
            _ => return Ok(Vec::new()),
        };
        let marks = trust.basis_of_own_teams(&newcomer)?.into_iter().filter(is_of_subkeys);
        Ok(marks.map(|span| address::shifted(&span, 1)).collect())
    }

    fn unasked(&mut self, most: usize) -> Vec<Span> {
        let room = most.saturating_sub(self.asked.len());
        self.needed.iter().filter(|&span| self.asked.insert(span.clone())).take(room).cloned().collect()
    }
}

fn is_of_subkeys(span: &Span) -> bool {
    Tier::of(&span.start) == Tier::RevokedSubkeys
}
