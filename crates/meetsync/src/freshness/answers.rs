//! The answers to the privileged questions.

use serde::{Deserialize, Serialize};

use super::Agreement;
use super::gaps::Subject;
use super::heads::RestsOn;
use super::{AnswerContext, NoAnswer, Staleness, Support};
use crate::fact::{Key, Role, Scope};
use crate::store::address;
use crate::trust::{Clearance, Grant, InForce, Standing};

/// An answer, with the oldest agreement that it rests on. It says nothing of what has been signed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Answer<T> {
    /// The answer itself.
    pub value: T,
    /// `None` in a no for a key that is revoked or cut off, which rests on the revocation alone.
    pub witness: Option<Key>,
    /// How long ago that meeting began. Without a witness, the last meeting that counted.
    pub age_seconds: u64,
    /// In a yes for a key, the latest bulletin that clears it, if any does.
    pub unrevoked_as_of: Option<Clearance>,
}

impl AnswerContext<'_> {
    pub fn verdict(&self, key: &Key, team: Option<&Scope>) -> Result<Answer<bool>, NoAnswer> {
        let trust = &self.trust;
        let standing = trust.standing(key)?;
        let (grants, support) = match (standing, team) {
            // It may be a subkey somewhere else, which a device that holds everything would know.
            (Standing::CutOff, _) if self.holds_only_part() => (Vec::new(), self.support_for_everything()?),
            // No further fact can undo a revocation. But a key that is only cut off can be enrolled again.
            (Standing::Revoked | Standing::CutOff, _) => {
                self.awaited(|fact| Ok(fact.key() == Some(*key)))?
                    .map_or(Ok(()), |why| Err(NoAnswer::Stale(why)))?;
                let age_seconds = self.age.as_secs();
                return Ok(Answer { value: false, witness: None, age_seconds, unrevoked_as_of: None });
            }
            (Standing::Unknown, _) => (Vec::new(), self.support_for_everything()?),
            (Standing::Trusted, None) => {
                let grants = trust.live_grants(key)?;
                let support = self.support_for_any_grant(&grants)?.unwrap_or(Ok(0));
                (grants, support)
            }
            (Standing::Trusted, Some(team)) => {
                let roster = trust.apparent_roster(team)?;
                let grants =
                    roster.as_ref().map(|roster| trust.grants_letting_in(key, roster)).transpose()?;
                let grants = grants.unwrap_or_default();
                // A listed member may have enrolled a subkey again, somewhere in the backlog that heads leave behind.
                let rests_on = match grants.is_empty() && trust.member_grant(key)?.is_none() {
                    true => RestsOn::AgreedRosters,
                    false => RestsOn::AgreedRostersOrHeads,
                };
                let of_team = self.support_for_roster(team, roster.as_ref(), rests_on)?;
                match self.support_for_any_grant(&grants)? {
                    Some(of_key) => (grants, of_team.and_then(|of_team| Ok(of_key?.max(of_team)))),
                    None => (grants, self.with_no_subkey_of_members(key, roster.as_ref(), of_team)?),
                }
            }
        };
        if !grants.is_empty() {
            return self.dated(self.answer(true, support)?, &grants);
        }
        self.denial(key, support)
    }

    /// Whether `key`, which the roster of `team` lists, may act for it. A partial device cannot say whether a cut-off or
    /// unknown key is a subkey somewhere else. But only a subkey of a listed member could act here, and it may keep all those.
    pub fn listed_may_act(&self, key: &Key, team: &Scope) -> Result<bool, NoAnswer> {
        let standing = self.trust.standing(key)?;
        let is_undecided = self.holds_only_part() && matches!(standing, Standing::CutOff | Standing::Unknown);
        if !is_undecided || self.is_only_briefed {
            return Ok(self.verdict(key, Some(team))?.value);
        }
        let roster = self.trust.apparent_roster(team)?;
        let mut of_team = self.support_for_roster(team, roster.as_ref(), RestsOn::AgreedRosters)?;
        if standing == Standing::Unknown {
            // Any admin could have enrolled it as a member.
            let of_members = self.support_for_all_kept()?;
            of_team = of_team.and_then(|of_team| Ok(of_members?.max(of_team)));
        }
        Ok(self.denial(key, self.with_no_subkey_of_members(key, roster.as_ref(), of_team)?)?.value)
    }

    /// A no for `key`, unless an enrollment of it is awaited.
    fn denial(&self, key: &Key, support: Support) -> Result<Answer<bool>, NoAnswer> {
        let awaited = self.awaited(|fact| Ok(fact.key() == Some(*key)))?;
        self.answer(false, support.and_then(|index| awaited.map_or(Ok(index), Err)))
    }

    /// Whether `key` is a trusted admin of `team`. A yes rests on that enrollment's chain alone.
    pub fn is_admin(&self, key: &Key, team: &Scope) -> Result<Answer<bool>, NoAnswer> {
        if !self.trust.looks_trusted(key)? {
            return self.verdict(key, None);
        }
        let grants = self.trust.grants_as_admin(key, team)?;
        match self.support_for_any_grant(&grants)? {
            Some(support) => self.dated(self.answer(true, support)?, &grants),
            // With this version, the basis has the slots of all the team's admins and almost none of its
            // rosters.
            None => self.answer(false, self.support_for_team(team, u64::MAX, RestsOn::AgreedRostersOrHeads)?),
        }
    }

    pub fn roster(&self, team: &Scope) -> Result<Answer<Option<InForce>>, NoAnswer> {
        let roster = self.trust.apparent_roster(team)?;
        let support = self.support_for_roster(team, roster.as_ref(), RestsOn::AgreedRostersOrHeads)?;
        self.answer(roster, support)
    }

    /// Why a peer may hold more below `key` than the verdicts show.
    pub fn staleness_below(&self, key: &Key) -> Result<Option<Staleness>, NoAnswer> {
        let grants = self.trust.live_grants(key)?;
        if !grants.iter().all(|grant| self.answers_for(&grant.scope)) {
            return Ok(Some(Staleness::NotKept));
        }
        if grants.is_empty() {
            return Ok(None);
        }
        let tops = Vec::from_iter(grants.iter().map(Grant::subtree));
        let basis = || Ok(tops.iter().flat_map(address::below).collect());
        let has_say = |it: &Agreement| grants.iter().all(|grant| it.speaks_for(&grant.scope));
        let support = self.support_for_all_of(Subject::Below(&tops), |may_count| {
            self.support_for_basis(basis, &|it| has_say(it) && may_count(it))
        });
        Ok(support?.err())
    }

    /// Why some questions would be refused. `None` if all are answered.
    pub fn partial_staleness(&self) -> Result<Option<Staleness>, NoAnswer> {
        let (view, unvouched) = (self.trust.view(), self.trust.unvouched_subtrees()?);
        let top = unvouched.first().and_then(|subtree| subtree.last().or(view.roots().first()));
        let declined = top.map(|key| Staleness::RevocationDeclined { key: *key });
        let unconfirmed = |key: &Key| Staleness::Unconfirmed { branch: *key };
        Ok(declined
            .or(self.news_held_up())
            .or(self.unconfirmed_keys.first().map(unconfirmed))
            .or(self.support_for_all_kept()?.err())
            .or(self.awaited(|fact| Ok(!fact.is_lasting() && !fact.is_outdated(&self.trust)?))?)
            .or(self.facts_missed())
            .or(self.any_enrolled_since()?)
            .or(self.suspects.first().map(unconfirmed))
            .or(self.any_warning_by_peer()?)
            .or(self.any_scope_without_witness()?)
            // It may stay for good, and must not hide a reason that has a cure.
            .or(self.awaited(|fact| Ok(fact.is_lasting()))?)
            .or(view.keep().map(|_| Staleness::NotKept)))
    }

    /// Fails unless the chain of `grant` is agreed on, and with a team, its rosters from the one in force up.
    pub fn require(&self, grant: &Grant, team: Option<&Scope>) -> Result<(), NoAnswer> {
        // An admin acts on more than that: on who is below it, and on the rosters before the one in force.
        if self.is_only_briefed && grant.role == Role::Admin {
            return Err(NoAnswer::Stale(Staleness::NotCaughtUp));
        }
        self.support_for_grant(grant)?.map_err(NoAnswer::Stale)?;
        if let Some(team) = team {
            // An edit signs the list in force again, also above a conflict. It is worked out from earlier edits too, which
            // heads leave behind.
            let in_force = self.trust.apparent_roster(team)?;
            self.support_for_roster(team, in_force.as_ref(), RestsOn::AgreedRosters)?
                .map_err(NoAnswer::Stale)?;
        }
        Ok(())
    }

    fn news_held_up(&self) -> Option<Staleness> {
        self.is_news_held_up.then_some(Staleness::NoRoom { subtree: None })
    }

    /// The one function that says yes. Only a no that rests on a revocation is given without it.
    fn answer<T>(&self, value: T, support: Support) -> Result<Answer<T>, NoAnswer> {
        let support = self.news_held_up().map_or(support, Err);
        let agreement = self.agreements.get(support.map_err(NoAnswer::Stale)?);
        let rests_on = agreement.and_then(|agreement| Some((*agreement.witness.last()?, agreement.as_of)));
        let (witness, as_of) = rests_on.ok_or(NoAnswer::Stale(Staleness::JustStarted))?;
        let age_seconds = self.now.saturating_sub(as_of).as_secs();
        Ok(Answer { value, witness: Some(witness), age_seconds, unrevoked_as_of: None })
    }
}
