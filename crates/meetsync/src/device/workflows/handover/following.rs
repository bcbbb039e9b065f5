//! What a key below a leaver signs again under its new chain. The device signs by itself while the old chain is live,
//! and only with a person's approval once that chain is cut off.

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};

use itertools::Itertools;

use super::chains::Chains;
use super::facts_to_copy::{Draft, FactsToCopy};
use super::late_rosters::{LateTeam, require_decided};
use super::{
    Drafted, FACTS_PER_COMMIT, MemberDecision, Takeover, consent, enrollments_last, is_sure_of, permits,
    require_for, team_and_version,
};
use crate::device::{Device, Error, Staleness};
use crate::fact::{Basis, Body, Fact, Key, Role, Scope};
use crate::freshness::AnswerContext;
use crate::ingest::LedgerView;
use crate::trust::{Grant, Trust};

/// Copies of what is cut off, and the grants of the live chain under which they would be signed.
struct LateCopy {
    grants: Vec<Grant>,
    drafts: Vec<Draft>,
    teams: BTreeMap<Scope, LateTeam>,
}

impl Device {
    /// Signs this device's live enrollments and rosters under each chain that a handover has given it, and
    /// says how many facts that were. Call it after the store has changed: see [`Device::on_change`].
    ///
    /// What the leaver's revocation has cut off first stays so: see [`Device::plan_late_copy`].
    ///
    /// With one chain it costs one look-up. What the device would not answer for yet waits for a later call.
    pub fn follow_handovers(&self) -> Result<usize, Error> {
        let (own, first_look) = (self.key(), self.trust()?);
        if Chains::of(&first_look, &own)?.handed(&first_look)?.is_empty() {
            return Ok(0);
        }
        let Some(context) = unless_stale(self.caught_up_context())? else { return Ok(0) };
        let trust = &context.trust;
        let (chains, mut signed) = (Chains::of(trust, &own)?, 0);
        let live = FactsToCopy::of(trust, &own, &chains.live.concat())?;
        for grants in self.chains_to_follow(trust, &chains)? {
            self.renew_consent(trust, &chains, &grants)?;
            let is_roster_put_off = Cell::new(false);
            let mut drafts = copies(trust, &live, &live, &grants, |grant, body| {
                let may_sign = may_follow_with(&context, grant, body)?;
                is_roster_put_off
                    .set(is_roster_put_off.get() || (!may_sign && matches!(body, Body::Roster(_))));
                Ok(may_sign)
            })?;
            // The leaver's revocation would leave a member trusted by its copy, and cut off the roster that removes it.
            drafts.retain(|draft| !(is_roster_put_off.get() && matches!(draft.body, Body::Enrollment(_))));
            signed += drafts.len();
            self.sign_drafts(drafts)?;
        }
        Ok(signed)
    }

    /// What [`Device::copy_late`] would sign: all that this device had signed under a leaver who was revoked before the
    /// device had followed the handover. Where a team has changed meanwhile, a new version has the changes that the
    /// other side cannot have seen, and [`Takeover::disputed`] names the rest. It is refused when stale.
    ///
    /// Show it to a person. Those keys may since have been rescued or stolen, and those rosters replaced.
    pub fn plan_late_copy(&self) -> Result<Takeover, Error> {
        self.describe(&self.key(), &self.checked_late_copy(&self.caught_up_context()?, &[])?)
    }

    /// Signs the plan that has this `basis`, without the enrollments of keys that are not among `keys`. If the plan has
    /// changed since it was shown, this signs nothing and gives
    /// [`CallerError::TakeoverChanged`](crate::CallerError::TakeoverChanged).
    /// If it has disputed members, use [`Device::copy_late_deciding`].
    pub fn copy_late(&self, keys: &[Key], basis: Basis) -> Result<Takeover, Error> {
        self.copy_late_deciding(keys, basis, &[])
    }

    /// As [`Device::copy_late`], with a person's decision about each of the plan's disputed members. If one is missing,
    /// this signs nothing and gives [`CallerError::Undecided`](crate::CallerError::Undecided).
    pub fn copy_late_deciding(
        &self,
        keys: &[Key],
        basis: Basis,
        decisions: &[MemberDecision],
    ) -> Result<Takeover, Error> {
        self.sign_plan(&self.key(), || {
            let context = self.caught_up_context()?;
            let shown = self.checked_late_copy(&context, &[])?;
            let left_out = shown.left_out(keys, basis)?;
            require_decided(&shown.disputed, decisions)?;
            Ok(self.checked_late_copy(&context, decisions)?.without(&left_out))
        })
    }

    /// Whether [`Device::plan_late_copy`] has anything to show, as far as this device has heard. It works when stale.
    pub fn has_late_copy(&self) -> Result<bool, Error> {
        Ok(self.draft_late_copy(&self.read()?)?.is_some())
    }

    /// Tells a compaction which cut-off facts a late copy may yet need: this device's own, and the rosters and edits of
    /// its teams. None are needed unless a late copy is due, or the device has no live chain, or it loses one
    /// meanwhile, or the chain of a successor may yet arrive. The consents on its chains show the last case to the next
    /// compaction.
    pub(in crate::device) fn needed_for_late_copy(&self) -> Result<impl Fn(&Fact) -> bool + Sync, Error> {
        let trust = self.trust()?;
        let chains = Chains::of(&trust, &self.key())?;
        let may_be_due = self.has_late_copy()?
            || (chains.live.is_empty() && !trust.is_revoked(&self.key())?)
            || chains.awaits_successor(&trust)?;
        Ok(move |fact: &Fact| {
            let is_hers = |(team, _)| chains.grants().any(|grant| grant.may_sign_roster(&team));
            let has_fallen = |grants: &Vec<Grant>| {
                !self.trust().is_ok_and(|now| now.is_live(&grants[0].subtree()).is_ok_and(|is_live| is_live))
            };
            let is_consent_above = || {
                consent::is_consent(fact)
                    && chains.all().any(|grant| grant.chain.contains(&fact.author()))
                    && !trust.is_revoked(&fact.author()).unwrap_or(false)
            };
            (fact.author() == self.key()
                || team_and_version(fact.body()).is_some_and(is_hers)
                || is_consent_above())
                && (may_be_due || chains.live.iter().any(has_fallen))
        })
    }

    fn chains_to_follow(&self, trust: &Trust, chains: &Chains) -> Result<Vec<Vec<Grant>>, Error> {
        let mut handed = chains.handed(trust)?;
        handed.iter_mut().for_each(|grants| grants.retain(|grant| self.keeps(grant)));
        handed.retain(|grants| !grants.is_empty());
        Ok(handed)
    }

    fn checked_late_copy(
        &self,
        context: &AnswerContext,
        decisions: &[MemberDecision],
    ) -> Result<Drafted, Error> {
        let Some(LateCopy { grants, drafts, mut teams }) = self.draft_late_copy(&context.trust)? else {
            return Ok(Drafted::default());
        };
        self.add_teams_of_recovered_keys(&context.trust, &grants, &drafts, &mut teams)?;
        let drafted = self.settle(&context.trust, &teams, drafts, decisions)?;
        for grant in &grants {
            let mut under_it = drafted.drafts.iter().filter(|draft| draft.via == grant.id);
            under_it.try_for_each(|draft| require_for(context, grant, &draft.body))?;
            self.require_room(&context.trust, grant, &drafted.drafts)?;
        }
        Ok(drafted)
    }

    /// Drafts a late copy under one chain only, since the device then follows the other chains by itself.
    fn draft_late_copy(&self, trust: &LedgerView) -> Result<Option<LateCopy>, Error> {
        let (own, chains) = (self.key(), Chains::of(trust, &self.key())?);
        for grants in self.chains_to_follow(trust, &chains)? {
            let cut_off = chains.cut_off_before(trust, &grants[0])?;
            if !cut_off.is_empty() {
                let [old, new] = [&cut_off, &grants].map(|grants| FactsToCopy::of(trust, &own, grants));
                let old = old?;
                let mut drafts = copies(trust, &old, &new?, &grants, |_, _| Ok(true))?;
                let teams = self.late_teams(trust, &old, &grants, &mut drafts)?;
                if !(drafts.is_empty() && teams.is_empty()) {
                    return Ok(Some(LateCopy { grants, drafts, teams }));
                }
            }
        }
        Ok(None)
    }

    /// The same new `facts` of this device's under its other chains, if it has been handed over. A later call of
    /// [`Device::follow_handovers`] may come after the leaver's revocation, which would have cut them off.
    pub(in crate::device) fn copies_under_other_chains(&self, facts: &[Fact]) -> Result<Vec<Fact>, Error> {
        let trust = self.trust()?;
        let (chains, mut copies) = (Chains::of(&trust, &self.key())?, Vec::new());
        if chains.handed(&trust)?.is_empty() {
            return Ok(copies);
        }
        for fact in facts {
            let (chain, body) = (trust.view().chain_of(fact)?, fact.body());
            let others = chains.live.iter().filter(|grants| grants[0].subtree() != chain);
            let fits = |grant: &&Grant| permits(grant, body) && self.keeps(grant);
            for grant in others.filter_map(|grants| grants.iter().find(fits)) {
                copies.push(self.sign_draft(Draft {
                    via: grant.id,
                    date: fact.date(),
                    body: body.clone(),
                })?);
            }
        }
        Ok(copies)
    }

    /// Whether a handover has given `key` a chain without `leaver`, so that it signs its facts again by itself.
    #[doc(hidden)]
    pub fn is_handed_over(&self, key: &Key, leaver: &Key) -> Result<bool, Error> {
        let trust = self.trust()?;
        let chains = Chains::of(&trust, key)?;
        let mut lasting = chains.handed(&trust)?.concat();
        lasting.retain(|new| !new.chain.contains(leaver));
        // The handover of another sponsor may have given it a lesser role or another scope.
        let is_replaced = |old: &Grant| {
            lasting
                .iter()
                .any(|new| new.role <= old.role && (old.role != Role::Admin || new.scope.holds(&old.scope)))
        };
        let mut falling = chains.live.iter().flatten().filter(|old| old.chain.contains(leaver));
        Ok(!lasting.is_empty() && falling.all(is_replaced))
    }

    /// Publishes the consent to a successor under the chain that it led to. The first one is cut off with the leaver,
    /// and is then lost in a wipe.
    fn renew_consent(&self, trust: &Trust, chains: &Chains, grants: &[Grant]) -> Result<(), Error> {
        if let Some(&successor) = grants[0].chain.last()
            && consent::is_missing(trust, &grants[0].subtree(), successor)?
            && let Some(consent) = chains.consent_to(trust, successor)?
            && let Some(grant) = grants.iter().find(|grant| grant.guardians == consent.guardians)
        {
            self.sign_drafts(vec![Draft {
                via: grant.id,
                date: 0,
                body: consent::body(successor, &consent),
            }])?;
        }
        Ok(())
    }

    fn sign_drafts(&self, drafts: Vec<Draft>) -> Result<(), Error> {
        for drafts in &enrollments_last(drafts).chunks(FACTS_PER_COMMIT) {
            self.keep_all(&drafts.map(|draft| self.sign_draft(draft)).collect::<Result<Vec<_>, _>>()?)?;
        }
        Ok(())
    }
}

/// Those of a device's `originals` that are not `held` under the chain of `grants`, and that it `may_sign` there.
fn copies(
    trust: &Trust,
    originals: &FactsToCopy,
    held: &FactsToCopy,
    grants: &[Grant],
    may_sign: impl Fn(&Grant, &Body) -> Result<bool, Error>,
) -> Result<Vec<Draft>, Error> {
    let (mut drafts, mut moved) = (Vec::new(), HashSet::new());
    for original in originals.bodies(trust) {
        let (body, date) = original?;
        let Some(grant) = grants.iter().find(|grant| permits(grant, &body)) else { continue };
        if let Body::Enrollment(one) = &body
            && let Some(word) = originals.word_on_move(trust, one.key, grant, held)
            && moved.insert(one.key)
            && may_sign(grant, &word.body)?
        {
            drafts.push(word);
        }
        if !held.has(trust, grant, &body)? && may_sign(grant, &body)? {
            drafts.push(Draft { via: grant.id, date, body });
        }
    }
    Ok(drafts)
}

/// As [`is_sure_of`], but a key that the device has just enrolled does not wait for a meeting, which may bring the
/// leaver's revocation and cut that key off. The copy gives no yes before such a meeting either.
fn may_follow_with(context: &AnswerContext, grant: &Grant, body: &Body) -> Result<bool, Error> {
    match (is_sure_of(context, grant, body), body) {
        (Err(Error::Stale(Staleness::EnrolledSince { key })), Body::Enrollment(one)) => Ok(key == one.key),
        (is_sure, _) => Ok(unless_stale(is_sure)? == Some(true)),
    }
}

fn unless_stale<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Stale(_)) => Ok(None),
        result => result.map(Some),
    }
}
