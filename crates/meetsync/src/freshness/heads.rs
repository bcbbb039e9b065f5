//! Lets an answer about a team rest on heads, where the team's rosters are not agreed (`docs/trust.md` has the rule).
//!
//! If the device covers the witness's head for each admin, the witness has no version above the device's highest, and no other
//! list under that. So the highest version is in force on both sides' facts together, unless it is in conflict here.

use super::Agreement;
use super::support::HasSay;
use super::{AnswerContext, NoAnswer};
use crate::fact::Scope;
use crate::store::address::{self, Span, Spans, Tier};

/// What an answer about a team's rosters may rest on.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RestsOn {
    AgreedRosters,
    AgreedRostersOrHeads,
}

impl Agreement {
    /// The part of it that answers by heads need, if it has any. The rest of a cut meeting's can be many small spans.
    pub(crate) fn reduced_to_heads(&self) -> Option<Self> {
        let mut reduced = Some(self).filter(|it| !it.heads.is_empty())?.clone();
        reduced.spans.remove(address::beyond_members());
        Some(Self { is_exhaustive: false, ..reduced })
    }
}

impl AnswerContext<'_> {
    /// Below a conflict the device may lack any version. A revocation can uncover one at any time. And a partial device
    /// gets no heads that its own list has no steps for.
    pub(super) fn can_rest_on_heads(&self, team: &Scope) -> Result<bool, NoAnswer> {
        let trust = &self.trust;
        Ok(trust.highest_version(team)? == trust.apparent_roster(team)?.map(|it| it.version)
            && !(trust.view().keep().is_some() && trust.is_too_large_to_list(team)?)
            && trust.admins_of(team, trust.view().caps().team_admins)?.is_some())
    }

    /// The newest agreement whose heads stand in for the rosters of `team` from version `lowest` up.
    pub(super) fn support_by_heads(
        &self,
        team: &Scope,
        lowest: u64,
        has_say: HasSay,
    ) -> Result<Option<usize>, NoAnswer> {
        let trust = &self.trust;
        let may_do = |it: &Agreement| it.heads.may_cover(team) && has_say(it);
        if !self.agreements.iter().any(|it| may_do(it)) || !self.can_rest_on_heads(team)? {
            return Ok(None);
        }
        let basis = trust.basis_of_team(team, lowest, |_| Ok(false), || Ok(Vec::new()))?;
        let (slots, rosters): (Spans, Spans) =
            basis.into_iter().partition(|span| Tier::of(&span.start) <= Tier::Members);
        for (index, it) in self.agreements.iter().enumerate() {
            let has_rosters = |span: &Span| it.heads.covers(span) || it.spans.gaps(span).next().is_none();
            // A witness lists no heads of a signer that it knows to be revoked, so the slots must be of the same meeting.
            if may_do(it) && it.covers(&slots) && rosters.iter().all(has_rosters) && self.is_valid(it)? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }
}
