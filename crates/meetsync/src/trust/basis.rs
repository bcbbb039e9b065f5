//! What an answer rests on: the items that must be the same as a peer's, for the peer's facts to change nothing.

use super::{Grant, Trust};
use crate::fact::limits::MAX_ROOTS;
use crate::fact::{Key, Role, Scope};
use crate::store::address::{self, Span, Tier};
use crate::store::{Onward, Result, Subtree};

/// Only a thief gives a team more admins than this. Its subtree must then be agreed on as a whole.
const MAX_ADMINS: usize = 256;
const USUAL_ADMINS: usize = 12;

impl Trust<'_> {
    /// The slots down the chain of a grant, the root's included.
    pub(crate) fn basis_of_grant(&self, grant: &Grant) -> Result<Vec<Span>> {
        let root = grant.chain.first().unwrap_or(&grant.key);
        let mut spans = vec![Tier::RevokedMembers.slot(&Subtree::default(), Role::Admin, root)];
        let mut next = grant.id;
        while let Some(link) = self.view.named_link(&next)? {
            let (key, role) = (&link.enrollment().key, link.enrollment().role);
            let tiers = [Tier::of_mark(role), Tier::of_enrollment(role)];
            spans.extend(tiers.map(|tier| tier.slot(&link.chain, role, key)));
            next = link.fact.via();
        }
        Ok(spans)
    }

    /// A team's rosters from version `lowest` up, and the slots of every admin who could sign one.
    ///
    /// Only such an admin can enroll another, so their slots for admins also show that there are no more of them.
    /// Where there are many, a subtree that `is_settled` is listed whole instead of being searched for admins.
    pub(crate) fn basis_of_team(
        &self,
        team: &Scope,
        lowest: u64,
        mut is_settled: impl FnMut(&Subtree) -> Result<bool>,
    ) -> Result<Vec<Span>> {
        let of_admin = |admin: &Subtree| {
            let [marks, slots] =
                [Tier::RevokedMembers, Tier::Members].map(|tier| tier.slots(admin, Role::Admin));
            [marks, slots, address::rosters(admin, team, lowest)]
        };
        let mut spans = vec![Tier::RevokedMembers.slots(&Subtree::default(), Role::Admin)];
        for root in self.roots() {
            if !self.is_revoked(root)? {
                spans.extend(of_admin(&Subtree::from_iter([*root])));
            }
        }
        let mut admins = 0;
        for scope in team.and_above() {
            self.view.visit_admins(&scope, |admin| {
                if let Some(cut) = self.first_revoked(admin)? {
                    return Ok(Onward::Past(cut + 1));
                }
                admins += 1;
                if admins > MAX_ADMINS {
                    spans.push(address::everything());
                    return Ok(Onward::Stop);
                }
                for above in
                    (1..=admin.len()).filter(|_| admins > USUAL_ADMINS).map(|depth| admin.up_to(depth))
                {
                    if is_settled(&above)? {
                        spans.extend(Tier::ALL.map(|tier| tier.subtree(&above)));
                        return Ok(Onward::Past(above.len()));
                    }
                }
                spans.extend(of_admin(admin));
                Ok(Onward::Next)
            })?;
        }
        Ok(spans)
    }

    /// What the answers about a key's own teams rest on, and the marks of those teams' subkeys.
    pub(crate) fn basis_of_own_teams(&self, key: &Key) -> Result<Vec<Span>> {
        const MAX_TEAMS: usize = 2;
        // Three for each root and each admin. A team with more is a thief's to silence anyway.
        const MAX_SPANS: usize = 3 * (MAX_ROOTS + USUAL_ADMINS);
        let mut spans = Vec::new();
        for grant in self.live_grants(key)?.take(MAX_TEAMS) {
            let grant = grant?;
            let in_force = self.apparent_roster(&grant.scope)?.map_or(0, |roster| roster.version);
            let team = self.basis_of_team(&grant.scope, in_force, |_| Ok(false))?;
            spans.extend(team.into_iter().take(MAX_SPANS));
            let admin = if grant.role == Role::Admin { grant.subtree() } else { grant.chain.clone() };
            spans.extend([Tier::RevokedMembers, Tier::Members].map(|tier| tier.slots(&admin, Role::Device)));
            spans.push(Tier::RevokedSubkeys.subtree(&admin));
        }
        Ok(spans)
    }
}
