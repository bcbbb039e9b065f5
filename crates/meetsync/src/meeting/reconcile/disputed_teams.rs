//! Finds the spans that decide the teams whose highest version is in conflict.
//!
//! No answer about such a team can rest on heads. So once those have crossed, its few highest rosters are reconciled apart,
//! and do not wait for the backlog. They get no more of the link than their signers' subtrees would anyway.

use itertools::Itertools;

use super::ExchangeContext;
use crate::fact::Scope;
use crate::meeting::Result;
use crate::store::address::{self, Span};
use crate::trust::{RIVAL_VERSIONS, Trust};

/// A team takes about this many of `Caps::own_team_spans`, in two rounds.
const SPANS_PER_TEAM: usize = 8;

#[derive(Default)]
pub struct DisputedTeams {
    has_looked: bool,
    /// Each with the spans of its highest versions, until those are agreed.
    waiting: Vec<(Scope, Vec<Span>)>,
}

impl DisputedTeams {
    /// The spans to ask about now. A side that is behind does not know yet which version is in force, and from its own it
    /// would ask for the team's whole history. So the highest few go first.
    pub fn new_spans(&mut self, context: &ExchangeContext) -> Result<Vec<Span>> {
        let mut spans = Vec::new();
        if context.heads.have_paused() && !std::mem::replace(&mut self.has_looked, true) {
            let (trust, most) = (context.host.ledger.trust()?, context.caps().own_team_spans);
            for (team, top) in
                trust.teams_in_conflict(most.div_ceil(SPANS_PER_TEAM), &context.host.pause())?
            {
                let highest = rosters(&trust, &team, top.saturating_sub(RIVAL_VERSIONS as u64))?;
                spans.extend(highest.iter().cloned());
                self.waiting.push((team, highest));
            }
        }
        let is_agreed = |spans: &[Span]| spans.iter().all(|span| context.progress.covers(span));
        for (team, _) in self.waiting.extract_if(.., |(_, highest)| is_agreed(highest)) {
            spans.extend(rosters(&context.host.ledger.trust()?, &team, 0)?);
        }
        Ok(spans)
    }
}

/// The rosters of `team` from version `lowest` up, but none below the one in force. Only a thief gives a team so many
/// admins that it gets none.
fn rosters(trust: &Trust, team: &Scope, lowest: u64) -> Result<Vec<Span>> {
    let few = |signers: &Vec<_>| signers.len() <= trust.view().caps().usual_admins;
    let Some(signers) = trust.signers_of(team)?.filter(few) else { return Ok(Vec::new()) };
    let lowest = lowest.max(trust.version_lower_bound(team)?);
    Ok(signers.iter().map(|signer| address::rosters(signer, team, lowest)).collect_vec())
}
