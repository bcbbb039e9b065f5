//! Hands a leaving admin's keys over to a successor, with no new keys. `journal/handover.md` has the reasons.
//!
//! A fact is live only while its whole chain is. So the successor enrolls the keys directly below the leaver,
//! and then each key below signs its own facts again under the new chain. The copies say exactly what the
//! originals say, so they change no verdict until the leaver is revoked.

mod chains;
mod consent;
mod facts_to_copy;
mod given_up;
mod late_copy;
mod late_words;
mod plan;

use std::collections::HashSet;

use itertools::Itertools;

use super::answers::AnswerContext;
use super::{CallerError, ConsentRefusal, Device, Error, Staleness, WhenStale, earlier_keys};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Author, Basis, Body, Enrollment, Fact, Key, Role, Scope};
use crate::ticket::Invitation;
use crate::trust::{Grant, Standing, Trust, readmission};
use chains::Chains;
pub(super) use consent::is_consent;
use facts_to_copy::{Draft, FactsToCopy};
pub(super) use given_up::GivenUp;
pub use plan::{HandedEnrollment, Takeover};

const FACTS_PER_COMMIT: usize = 1024;

impl Device {
    /// Consents to the admin who signed `invitation` as the successor of this key's sponsor `leaver`, under the rules
    /// of [`Device::consent`], and with the guardians that the key has. It returns a fact that holds the consent,
    /// which reaches the successor by meetings or in a bundle.
    ///
    /// `ask_owner` must also say that the leaver can still revoke this key for ever, and that the device will sign
    /// its enrollments and rosters again by itself.
    pub fn consent_to_successor(
        &self,
        leaver: &Key,
        invitation: &Invitation,
        when_stale: WhenStale,
        ask_owner: impl FnOnce() -> bool,
    ) -> Result<Fact, Error> {
        let successor = invitation.sponsor;
        let own = grant_to_hand_over(&self.trust()?, &self.key(), leaver, &successor)?;
        let consent = self.consent(invitation, own.guardians.clone(), when_stale, ask_owner)?;
        // Under the key's other chains too, since this one may be cut off before the successor's has come.
        let chains = Chains::of(&self.trust()?, &own.key)?.live;
        let others = chains.iter().filter_map(|grants| {
            grants.iter().find(|grant| grant.chain != own.chain && grant.guardians == own.guardians)
        });
        // With no date, so that consenting twice makes the same facts.
        let sign = |via: &Grant| {
            self.sign_draft(Draft { via: via.id, date: 0, body: consent::body(successor, &consent) })
        };
        let mut facts: Vec<_> = [&own].into_iter().chain(others).map(sign).try_collect()?;
        // The leaver or the successor may have been revoked while the owner was asked.
        self.keep_if(&facts, |trust| {
            if !trust.is_live(&own.subtree())? {
                return Err(ConsentRefusal::NotEnrolled.into());
            }
            grant_to_hand_over(trust, &own.key, leaver, &successor).map(drop)
        })?;
        Ok(facts.swap_remove(0))
    }

    /// What [`Device::take_over`] would sign for all the keys that have consented. It is refused when stale.
    pub fn plan_takeover(&self, leaver: &Key) -> Result<Takeover, Error> {
        let (drafts, cut_short) = self.draft_takeover(leaver)?;
        self.describe_takeover(leaver, &drafts, cut_short)
    }

    /// Signs the plan that has this `basis`, without the enrollments of keys that are not among `keys`. If the plan
    /// has changed since it was shown, this signs nothing and gives [`CallerError::TakeoverChanged`]. It is refused
    /// when stale, and unless the leaver is trusted. If it is cut short, the next plan lists what is missing.
    ///
    /// This vouches for all that lies below those keys, and the leaver can still revoke them for ever. If people
    /// do not trust the leaver, revoke it and rescue its keys instead.
    pub fn take_over(&self, leaver: &Key, keys: &[Key], basis: Basis) -> Result<Takeover, Error> {
        let as_planned = || {
            let (drafts, cut_short) = self.draft_takeover(leaver)?;
            let is_same = Takeover::of(&drafts).basis == basis;
            if is_same { Ok((drafts, cut_short)) } else { Err(Error::Caller(CallerError::TakeoverChanged)) }
        };
        let (keys, (mut drafts, cut_short)): (HashSet<_>, _) = (keys.iter().collect(), as_planned()?);
        let left_out: HashSet<_> =
            Takeover::of(&drafts).keys.into_iter().filter(|key| !keys.contains(key)).collect();
        drafts.retain(|draft| match &draft.body {
            Body::Enrollment(one) => !left_out.contains(&one.key),
            body => earlier_keys::new_key_in(body).is_none_or(|key| !left_out.contains(&key)),
        });
        let takeover = self.describe_takeover(leaver, &drafts, cut_short)?;
        let facts: Vec<_> = drafts.into_iter().map(|draft| self.sign_draft(draft)).try_collect()?;
        // A key store can take any time, and meetings go on meanwhile.
        as_planned()?;
        for facts in facts.chunks(FACTS_PER_COMMIT) {
            self.keep_if(facts, |trust| {
                let enrolled = facts.iter().filter_map(Fact::as_enrollment).map(|one| one.key);
                for key in [*leaver, self.key()].into_iter().chain(enrolled) {
                    if !trust.looks_trusted(&key)? {
                        return Err(CallerError::TakeoverChanged.into());
                    }
                }
                Ok(())
            })?;
        }
        Ok(takeover)
    }

    /// Signs this device's live enrollments and rosters under each chain that a handover has given it, and
    /// says how many that were. Call it after the store has changed: see [`Device::on_change`].
    ///
    /// That includes what the leaver's revocation has cut off, if it came first, unless this store was
    /// converted or provisioned, and has not been fresh without that revocation since.
    ///
    /// With one chain it costs one look-up. What the device would not answer for yet waits for a later call.
    pub fn follow_handovers(&self) -> Result<usize, Error> {
        let own = self.key();
        let first_look = self.trust()?;
        let Some(given_up) = self.leavers_given_up()? else { return Ok(0) };
        if Chains::of(&first_look, &own)?.handed(&first_look)?.is_empty() {
            return Ok(0);
        }
        let Some(context) = unless_stale(self.answer_context())? else { return Ok(0) };
        let trust = &context.trust;
        let (chains, mut signed) = (Chains::of(trust, &own)?, 0);
        for grants in chains.handed(trust)? {
            self.renew_consent(trust, &chains, &grants)?;
            let mut cut_off = chains.cut_off_before(trust, &grants[0])?;
            cut_off.retain(|grant| !given_up.iter().any(|leaver| grant.chain.contains(leaver)));
            let to_copy = FactsToCopy::own(trust, &own, &chains.live.concat(), &cut_off)?;
            let (mut drafts, mut moved) = (Vec::new(), HashSet::new());
            for (body, date) in to_copy.bodies() {
                let Some(grant) = grants.iter().find(|grant| permits(grant, &body)) else { continue };
                if let Body::Enrollment(one) = &body
                    && let Some(word) = to_copy.word_on_move(trust, one.key, grant, &to_copy)
                    && moved.insert(one.key)
                    && may_follow_with(&context, grant, &word.body)?
                {
                    drafts.push(word);
                }
                if !to_copy.has(trust, grant, &body)? && may_follow_with(&context, grant, &body)? {
                    drafts.push(Draft { via: grant.id, date, body });
                }
            }
            signed += drafts.len();
            self.sign_drafts(drafts)?;
        }
        Ok(signed)
    }

    /// A new roster of this device's under its other chains, if it has been handed over. A later call of
    /// [`Device::follow_handovers`] may come after the leaver's revocation, which would then undo a removal.
    pub(super) fn copies_of_roster(&self, roster: &Fact, via: &Grant) -> Result<Vec<Fact>, Error> {
        let trust = self.trust()?;
        let (chains, body) = (Chains::of(&trust, &via.key)?, roster.body());
        if chains.handed(&trust)?.is_empty() {
            return Ok(Vec::new());
        }
        let others = chains.live.iter().filter(|grants| grants[0].chain != via.chain);
        others
            .filter_map(|grants| grants.iter().find(|grant| permits(grant, body)))
            .map(|grant| self.sign_draft(Draft { via: grant.id, date: roster.date(), body: body.clone() }))
            .collect()
    }

    /// Whether a handover has given `key` a chain without `leaver`, so that it signs its facts again by itself.
    #[doc(hidden)]
    pub fn is_handed_over(&self, key: &Key, leaver: &Key) -> Result<bool, Error> {
        let trust = self.trust()?;
        Ok(Chains::of(&trust, key)?.handed(&trust)?.iter().any(|grants| !grants[0].chain.contains(leaver)))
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

    /// Also names the teams whose history is cut short.
    fn draft_takeover(&self, leaver: &Key) -> Result<(Vec<Draft>, Vec<Scope>), Error> {
        let context = self.answer_context()?;
        let (trust, own) = (&context.trust, self.key());
        let mut grants = Chains::of(trust, &own)?.live.concat();
        grants.retain(|grant| grant.role == Role::Admin && !grant.subtree().contains(leaver));
        if grants.is_empty() || *leaver == own || !context.verdict(leaver, None)?.value {
            return Err(Error::Caller(CallerError::NotEntitled));
        }
        let leavers_grants = trust.live_grants(leaver)?;
        let (mut theirs, ours) = (
            FactsToCopy::of_leaver(trust, leaver, &leavers_grants)?,
            FactsToCopy::own(trust, &own, &grants, &[])?,
        );
        theirs.fit_to(trust, leaver, &ours, &own, self.highest_to_follow())?;
        let (mut drafts, mut keys_with_news, mut moved) = (Vec::new(), HashSet::new(), HashSet::new());
        for (mut body, date) in theirs.bodies() {
            if let Body::Enrollment(enrollment) = &mut body {
                // A subkey acts as its sponsor, so a copy would let it into every team that lists this device.
                if enrollment.role == Role::Subkey {
                    continue;
                }
                let key = enrollment.key;
                let consents =
                    leavers_grants.iter().map(|grant| consent::find(trust, &grant.subtree().child(key), own));
                match consents.flatten_ok().next().transpose()? {
                    Some(new) if new.guardians == enrollment.guardians => enrollment.consent = new.signature,
                    _ => continue,
                }
            }
            let Some(grant) = grants.iter().find(|grant| permits(grant, &body)) else { continue };
            let is_held = ours.has(trust, grant, &body)?;
            let is_new = !is_held && is_sure_of(&context, grant, &body)?;
            match &body {
                Body::Enrollment(one) => {
                    keys_with_news.extend(is_new.then_some(one.key));
                    // The word may have come only after the enrollment was copied.
                    if (is_new || is_held)
                        && moved.insert(one.key)
                        && let Some(word) = theirs.word_on_move(trust, one.key, grant, &ours)
                        && is_sure_of(&context, grant, &word.body)?
                    {
                        drafts.push(word);
                    }
                }
                _ if !is_new => continue,
                _ => {}
            }
            drafts.push(Draft { via: grant.id, date, body });
        }
        // A key's new terms are listed beside those that were taken over before, or a raise would not look like one.
        drafts.retain(
            |draft| !matches!(&draft.body, Body::Enrollment(one) if !keys_with_news.contains(&one.key)),
        );
        Ok((drafts, Vec::from_iter(theirs.cut_short)))
    }

    fn describe_takeover(
        &self,
        leaver: &Key,
        drafts: &[Draft],
        cut_short: Vec<Scope>,
    ) -> Result<Takeover, Error> {
        let (trust, mut plan) = (self.trust()?, Takeover { cut_short, ..Takeover::of(drafts) });
        for roster in &plan.rosters {
            // A conflict takes a list out of force, now or after a later one, and so can undo the removal in it.
            if plan.widened.last() != Some(&roster.team)
                && (trust.is_in_conflict(&roster.team, roster.version)?
                    || trust.adds_to_anothers_roster(roster, leaver)?)
            {
                plan.widened.push(roster.team.clone());
            }
        }
        Ok(plan)
    }

    fn sign_drafts(&self, drafts: Vec<Draft>) -> Result<(), Error> {
        for drafts in &drafts.into_iter().chunks(FACTS_PER_COMMIT) {
            self.keep_all(&drafts.map(|draft| self.sign_draft(draft)).collect::<Result<Vec<_>, _>>()?)?;
        }
        Ok(())
    }

    fn sign_draft(&self, Draft { via, date, body }: Draft) -> Result<Fact, Error> {
        Ok(Author { signer: &*self.0.identity.signer, network: self.network(), via }.sign(date, body)?)
    }
}

/// The enrollment of `key` by `leaver`, if `successor` could take that over.
fn grant_to_hand_over(trust: &Trust, key: &Key, leaver: &Key, successor: &Key) -> Result<Grant, Error> {
    let mut grants = trust.live_grants(key)?.into_iter();
    let own = grants.find(|grant| grant.chain.last() == Some(leaver)).ok_or(ConsentRefusal::NotEnrolled)?;
    let can_take_over =
        |theirs: &Grant| !theirs.subtree().contains(leaver) && may_enroll(theirs, key, own.role, &own.scope);
    if !trust.live_grants(successor)?.iter().any(can_take_over) {
        return Err(ConsentRefusal::UnfitSuccessor.into());
    }
    if trust.is_revoked(successor)? {
        return Err(ConsentRefusal::UntrustedSponsor.into());
    }
    Ok(own)
}

fn permits(grant: &Grant, body: &Body) -> bool {
    match body {
        Body::Enrollment(Enrollment { key, role, scope, .. }) => may_enroll(grant, key, *role, scope),
        Body::Roster(roster) => grant.may_sign_roster(&roster.team),
        Body::Notice(_) => true,
        _ => readmission::team_of_word(body).is_some_and(|team| grant.may_sign_roster(&team)),
    }
}

fn may_enroll(grant: &Grant, key: &Key, role: Role, scope: &Scope) -> bool {
    grant.may_enroll(role, scope) && grant.chain.len() < MAX_CHAIN && !grant.subtree().contains(key)
}

/// Whether the device would sign this by hand, and would answer that the key which it enrolls is trusted.
fn is_sure_of(context: &AnswerContext, grant: &Grant, body: &Body) -> Result<bool, Error> {
    match body {
        Body::Enrollment(enrollment) => {
            context.require(grant, None)?;
            Ok(context.verdict(&enrollment.key, None)?.value)
        }
        Body::Roster(roster) => context.require(grant, Some(&roster.team)).map(|()| true),
        _ => context.require(grant, None).map(|()| true),
    }
}

/// The same for this device's own facts. A key that it has just enrolled does not wait for a meeting, which may bring
/// the leaver's revocation and cut that key off. The copy gives no yes before such a meeting either. Nor
/// does that of a key which is cut off already, and of whose revocation no witness would have told.
fn may_follow_with(context: &AnswerContext, grant: &Grant, body: &Body) -> Result<bool, Error> {
    if let Body::Enrollment(one) = body
        && context.trust.standing(&one.key)? == Standing::CutOff
    {
        return Ok(unless_stale(context.require(grant, None))?.is_some());
    }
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
