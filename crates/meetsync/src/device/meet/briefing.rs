//! Lets a new device answer for admins, devices and its own teams before it has caught up.
//!
//! A new device has forgotten nothing. But it also knows no revocations by which to judge a witness, so a revoked
//! tablet could tell it anything. At first, therefore, only a key above the device is a witness, and only in a meeting
//! that agrees on the device's teams.
//!
//! Such a meeting is the device's **briefing** if it also agrees on all revoked admins and devices, and that key's
//! unattached revocations cross. A thief can make that take long. After the briefing, the device knows as much about
//! those revocations as a device that has been away since then, and other witnesses count too.

use crate::device::{Device, Error};
use crate::fact::FactId;
use crate::freshness::Agreements;
use crate::meeting::Agreement;
use crate::store::Briefing;
use crate::store::address::{self, Spans, Tier};
use crate::trust::Trust;

impl Device {
    /// Whether the device answers before it has caught up. Without a briefing, all its `agreements` are with keys above
    /// it.
    pub(in crate::device) fn answers_early(
        &self,
        agreements: &Agreements,
        trust: &Trust,
    ) -> Result<bool, Error> {
        if self.store().briefing().is_some() {
            return Ok(self.briefing(trust)?.is_some());
        }
        let age = agreements.age(trust.view().generation(), self.clock().uptime());
        Ok(age.is_some_and(|age| age < self.0.settings.stale_after) && self.store().is_made_with(&self.key()))
    }

    /// The device's briefing, if that is still valid. A briefing lapses once the device has lost facts or has another
    /// team, or if a roster has come into force that is older than those which were agreed.
    fn briefing(&self, trust: &Trust) -> Result<Option<Briefing>, Error> {
        let Some(briefing) = self.store().briefing().filter(|_| self.store().is_made_with(&self.key()))
        else {
            return Ok(None);
        };
        for team in trust.own_teams(&self.key())? {
            let was_agreed =
                |version| briefing.teams.iter().any(|(id, lowest)| *id == team.id && *lowest <= version);
            // The bound is zero wherever the search is long.
            if !was_agreed(trust.version_lower_bound(&team.scope)?)
                && !trust.apparent_roster(&team.scope)?.is_some_and(|roster| was_agreed(roster.version))
            {
                return Ok(None);
            }
        }
        Ok(Some(briefing))
    }

    /// For a new device that has not caught up. Records `agreement` as the briefing if it qualifies, and narrows the
    /// agreement to what the device has been briefed on.
    pub(super) fn limit_to_briefed(&self, trust: &Trust, agreement: &mut Agreement) -> Result<(), Error> {
        let _turn = self.0.catching_up.lock();
        let basis = trust.basis_of_own_teams(&self.key())?.into_iter();
        // The revoked subkeys can be thousands, and the other answers do not wait for them.
        let (of_subkeys, of_members): (Spans, Spans) =
            basis.partition(|span| Tier::of(&span.start) == Tier::RevokedSubkeys);
        let is_above =
            self.own_chain(trust)?.iter().rev().skip(1).any(|key| Some(key) == agreement.witness.last());
        let briefs_on = |spans: &Spans| {
            is_above && spans.iter().all(|span| agreement.leaves_open(span, spans).is_empty())
        };

        let before = self.briefing(trust)?;
        // A revoked device whose sponsor is revoked or cut off has no marker, so its revocation must cross as an
        // unattached one. A briefing that has lapsed has brought those already.
        let has_unattached = agreement.has_unattached || self.store().briefing().is_some();
        let mut briefed = of_members.clone();
        briefed.insert(Tier::RevokedMembers.span());
        let is_briefed = before.is_some() || (has_unattached && briefs_on(&briefed));
        let mut briefing = match before.clone() {
            Some(briefing) => briefing,
            None if briefs_on(&of_members) => {
                Briefing { teams: self.teams_to_brief(trust)?, has_subkeys: false }
            }
            None => {
                agreement.spans.clear();
                return Ok(());
            }
        };
        briefing.has_subkeys |= briefs_on(&of_subkeys);
        briefed.insert(Tier::Members.span());
        for marks in of_subkeys.iter().filter(|_| briefing.has_subkeys) {
            briefed.extend([marks.clone(), address::shifted(marks, 1)]);
        }
        if is_briefed && before.as_ref() != Some(&briefing) {
            self.store().set_briefing(trust.view(), briefing)?;
        }
        briefed.gaps(&address::everything()).for_each(|gap| agreement.spans.remove(gap));
        // Any key may have been revoked as a subkey, in a scope of which neither side has heard.
        if agreement.witness_keep.is_some() && self.store().keep().is_none() {
            agreement.shown.clear();
        }
        Ok(())
    }

    fn teams_to_brief(&self, trust: &Trust) -> Result<Vec<(FactId, u64)>, Error> {
        let teams = trust.own_teams(&self.key())?.into_iter();
        teams.map(|grant| Ok((grant.id, trust.version_lower_bound(&grant.scope)?))).collect()
    }
}
