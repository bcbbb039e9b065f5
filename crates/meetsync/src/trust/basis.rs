//! The basis of an answer: the spans in which a device must agree with a peer, so that none of the peer's
//! facts could change the answer.

use super::{Grant, Trust};

use crate::fact::{Key, Role, Scope};
use crate::store::address::{self, Span, Spans, Tier};
use crate::store::{Result, ScanControl, Subtree};

impl Trust<'_> {
    /// The slots down the chain of a grant, the root's included.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn basis_of_grant(&self, grant: &Grant) -> Result<Vec<Span>> {
        let root = grant.chain.first().unwrap_or(&grant.key);
        let mut spans = vec![Tier::RevokedMembers.slot(&Subtree::default(), Role::Admin, root)];
        let mut next = self.view.named_link(&grant.id)?;
        while let Some(link) = next {
            let (key, role) = (&link.enrollment().key, link.enrollment().role);
            let tiers = [Tier::of_marker(role), Tier::of_enrollment(role)];
            spans.extend(tiers.map(|tier| tier.slot(&link.chain, role, key)));
            next = self.view.link_above(&link.fact)?;
        }
        Ok(spans)
    }

    /// A team's rosters from version `lowest` up, and the slots of every admin who could sign one.
    ///
    /// Only such an admin can enroll another, so the slots below them also show that there are no more. If
    /// the admins are many, a subtree that `is_settled` is listed whole instead of being searched. If they
    /// are still too many, the basis is everything except those `unsettled` subtrees that have no such admin.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn basis_of_team(
        &self,
        team: &Scope,
        lowest: u64,
        mut is_settled: impl FnMut(&Subtree) -> Result<bool>,
        unsettled: impl FnOnce() -> Result<Vec<Subtree>>,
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
                admins += 1;
                if admins > self.view.caps().team_admins {
                    return Ok(ScanControl::Stop);
                }
                if let Some(cut) = self.first_revoked(admin)? {
                    return Ok(ScanControl::Past(cut + 1));
                }
                for above in (1..=admin.len())
                    .filter(|_| admins > self.view.caps().usual_admins)
                    .map(|depth| admin.up_to(depth))
                {
                    if is_settled(&above)? {
                        spans.extend(address::below(&above));
                        return Ok(ScanControl::Past(above.len()));
                    }
                }
                spans.extend(of_admin(admin));
                Ok(ScanControl::Next)
            })?;
        }
        if admins > self.view.caps().team_admins {
            spans.extend(self.all_that_may_sign_for(team, unsettled()?)?);
        }
        Ok(spans)
    }

    /// Everything except those `subtrees` that have no admin of `team`. A key's slot lies outside its
    /// subtree, so the rest also shows that no such admin is missing there. What a partial store leaves out has no
    /// admin or roster of a kept team either.
    fn all_that_may_sign_for(&self, team: &Scope, subtrees: Vec<Subtree>) -> Result<Vec<Span>> {
        let mut idle = Spans::default();
        for subtree in subtrees.iter().filter(|subtree| subtree.len() > 1) {
            let mut has_admin = team.and_above().map(|scope| self.view.has_admin_in(subtree, &scope));
            if !has_admin.try_fold(false, |any, has| has.map(|has| any || has))? {
                address::below(subtree).into_iter().for_each(|span| idle.insert(span));
            }
        }
        Ok(match self.view.keep() {
            Some(keep) if keep.holds(team) => {
                self.kept_spans(keep)?.iter().flat_map(|span| idle.gaps(span)).collect()
            }
            _ => idle.gaps(&address::everything()).collect(),
        })
    }

    /// The subtrees of the live admins whose scopes hold `team`, roots aside. `None` if it takes more than `most` steps.
    pub(crate) fn admins_of(&self, team: &Scope, most: usize) -> Result<Option<Vec<Subtree>>> {
        let (mut admins, mut steps) = (Vec::new(), 0);
        for scope in team.and_above() {
            self.view.visit_admins(&scope, |admin| {
                steps += 1;
                Ok(match self.first_revoked(admin)? {
                    _ if steps > most => ScanControl::Stop,
                    Some(cut) => ScanControl::Past(cut + 1),
                    None => {
                        admins.push(admin.clone());
                        ScanControl::Next
                    }
                })
            })?;
        }
        Ok((steps <= most).then_some(admins))
    }

    /// The enrollments of `key` whose scopes count as its own teams.
    pub(crate) fn own_teams(&self, key: &Key) -> Result<Vec<Grant>> {
        const MAX_TEAMS: usize = 2;
        Ok(self.live_grants(key)?.into_iter().take(MAX_TEAMS).collect())
    }

    /// What the answers about a key's own teams rest on, and the markers of those teams' subkeys.
    pub(crate) fn basis_of_own_teams(&self, key: &Key) -> Result<Vec<Span>> {
        let mut spans = Vec::new();
        for grant in self.own_teams(key)? {
            // Skip a team with more admins: only a thief makes that many, and a peer could trigger the long
            // search at will.
            if self.admins_of(&grant.scope, 2 * self.view.caps().usual_admins)?.is_some() {
                let in_force = self.version_lower_bound(&grant.scope)?;
                spans.extend(self.basis_of_team(&grant.scope, in_force, |_| Ok(false), || Ok(Vec::new()))?);
            }
            let admin = if grant.role == Role::Admin { grant.subtree() } else { grant.chain.clone() };
            spans.extend([Tier::RevokedMembers, Tier::Members].map(|tier| tier.slots(&admin, Role::Device)));
            spans.push(Tier::RevokedSubkeys.subtree(&admin));
        }
        Ok(spans)
    }
}
