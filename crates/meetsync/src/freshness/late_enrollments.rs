//! An agreement speaks only for the enrollments that its meeting has shown.
//!
//! A witness tells of a key's revocation only once one of the two has a live enrollment of that key. So it may have
//! held the revocation all along, if the enrollment came afterwards: in a request, in a file or from another peer.
//! A meeting in which both had the same digest of their revoked keys rules that out, and shows every enrollment.

use super::Agreement;
use super::{AnswerContext, NoAnswer, Staleness, Support};
use crate::fact::{FactId, Role, Scope};
use crate::store::address::{self, Tier};
use crate::store::{EnrollmentLink, Record, Result as StoreResult};
use crate::trust::InForce;

impl AnswerContext<'_> {
    /// Takes `support` away unless each enrollment from `id` up is agreed on with a witness that has spoken for it.
    pub(super) fn with_chain_shown(&self, id: &FactId, support: Support) -> Result<Support, NoAnswer> {
        let Ok(oldest) = support else { return Ok(support) };
        let (mut index, mut next) = (oldest, self.trust.view().named_link(id)?);
        // Whoever held an enrollment held those above it too.
        let mut is_shown = vec![false; self.agreements.len()];
        while let Some(link) = next {
            for (is_shown, agreement) in is_shown.iter_mut().zip(self.agreements.iter()) {
                *is_shown |= agreement.shown.contains(&link.at);
            }
            if is_shown.iter().take(oldest + 1).all(|is| *is) {
                break;
            }
            match self.first_to_speak_for(&link, &is_shown)? {
                Some(speaker) => index = index.max(speaker),
                // Not every witness would do.
                None if self.is_only_briefed => return Ok(Err(Staleness::NotCaughtUp)),
                None => return Ok(Err(Staleness::EnrolledSince { key: link.enrollment().key })),
            }
            next = link.above.clone();
        }
        Ok(Ok(index))
    }

    /// The same for the signer of the roster in force, and for those of the conflicting rosters above it.
    pub(super) fn with_signers_shown(
        &self,
        team: &Scope,
        in_force: Option<&InForce>,
        mut support: Support,
    ) -> Result<Support, NoAnswer> {
        let view = self.trust.view();
        let has_shown_all = |agreement: &Agreement| agreement.shown.gaps(&(0..view.end())).next().is_none();
        let Ok(oldest) = support else { return Ok(support) };
        if self.agreements.iter().take(oldest + 1).all(|agreement| has_shown_all(agreement)) {
            return Ok(support);
        }
        let Some(rosters) = self.deciding_rosters(team, in_force)? else {
            return Ok(self.any_enrolled_since()?.map_or(support, Err));
        };
        for via in rosters.iter().filter_map(|roster| roster.fact.via()) {
            support = self.with_chain_shown(&via, support)?;
        }
        Ok(support)
    }

    /// The roster in force, and the conflicting ones above it. `None` if they are too many to find.
    pub(super) fn deciding_rosters(
        &self,
        team: &Scope,
        in_force: Option<&InForce>,
    ) -> StoreResult<Option<Vec<Record>>> {
        let record = in_force.map(|roster| self.trust.view().get(&roster.id)).transpose()?.flatten();
        let version = in_force.map(|roster| roster.version);
        let above = match self.trust.highest_version(team)? == version {
            true => Some(Vec::new()),
            false => self.rosters_above(team, version)?,
        };
        Ok(above.map(|above| record.into_iter().chain(above).collect()))
    }

    /// The rosters that keep each version above `in_force` from being in force. `None` if they are too many to find.
    fn rosters_above(&self, team: &Scope, in_force: Option<u64>) -> StoreResult<Option<Vec<Record>>> {
        let (view, mut rosters) = (self.trust.view(), Vec::new());
        let most = view.caps().team_admins;
        if let Some(admins) = self.trust.admins_of(team, most)? {
            for admin in admins {
                for item in view.items(&address::rosters(&admin, team, in_force.unwrap_or(0)), 1)? {
                    rosters.push(view.read(item.at)?);
                }
            }
            return Ok(Some(rosters));
        }
        // Revoked admins count towards that cap, so an honest team can pass it. One roster for each list is enough
        // to show that a conflict is real.
        let mut conflicts = self.trust.conflicts(Some(team), None, most + 1)?;
        conflicts.retain(|conflict| Some(conflict.version) > in_force);
        if conflicts.len() > most {
            return Ok(None);
        }
        for document in conflicts.iter().flat_map(|conflict| &conflict.documents) {
            rosters.extend(view.get(&document.id)?);
        }
        Ok(Some(rosters))
    }

    /// Why some enrollment that has come since the last complete meeting gives no yes, if one does not.
    pub(super) fn any_enrolled_since(&self) -> Result<Option<Staleness>, NoAnswer> {
        let (view, mut read) = (self.trust.view(), 0);
        let index = match self.complete_agreement()? {
            Ok(index) => index,
            Err(why) => return Ok(Some(why)),
        };
        for gap in self.agreements[index].shown.gaps(&(0..view.end())) {
            for record in view.records_from(gap.start) {
                let record = record?;
                if record.at >= gap.end {
                    break;
                }
                read += 1;
                if read > view.caps().status_records {
                    return Ok(Some(Staleness::NotAgreed { subtree: None }));
                }
                if record.fact.as_enrollment().is_some()
                    && let Some(link) = view.link(&record.fact.id())?
                    && self.trust.is_live(&link.subtree())?
                    && let Err(why) = self.with_chain_shown(&link.fact.id(), Ok(index))?
                {
                    return Ok(Some(why));
                }
            }
        }
        Ok(None)
    }

    /// The newest valid agreement that speaks for `link`.
    fn first_to_speak_for(&self, link: &EnrollmentLink, is_shown: &[bool]) -> StoreResult<Option<usize>> {
        for (index, agreement) in self.agreements.iter().enumerate() {
            if self.speaks_for(agreement, link, is_shown[index])? && self.is_valid(agreement)? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Whether it covers the slot of `link`, which its meeting has shown. One on the key's first slot does as well, so
    /// that a raise or a handover stops no answer.
    pub(super) fn speaks_for(
        &self,
        agreement: &Agreement,
        link: &EnrollmentLink,
        is_shown: bool,
    ) -> StoreResult<bool> {
        let sponsors_scope = || link.above.as_ref().map_or(Scope::ALL, |it| it.enrollment().scope.clone());
        if link.enrollment().role == Role::Subkey && !agreement.speaks_for(&sponsors_scope()) {
            return Ok(false);
        }
        if is_shown && agreement.covers_slot(link) {
            return Ok(true);
        }
        let view = self.trust.view();
        let Some(first) = view.first_enrollment(&link.enrollment().key)? else { return Ok(false) };
        for key in first.chain.iter() {
            if view.revoking(key)?.is_some_and(|record| record.at < agreement.log_end) {
                return Ok(false);
            }
        }
        Ok(agreement.shown.contains(&first.at) && agreement.covers_slot(&first))
    }
}

impl Agreement {
    /// Whether it covers an enrollment, and the place of its marker.
    fn covers_slot(&self, link: &EnrollmentLink) -> bool {
        let (key, role) = (&link.enrollment().key, link.enrollment().role);
        let slots =
            [Tier::of_marker(role), Tier::of_enrollment(role)].map(|tier| tier.slot(&link.chain, role, key));
        slots.iter().all(|slot| self.spans.gaps(slot).next().is_none())
    }
}
