//! Hands a leaving admin's keys over to a successor, with no new keys. `journal/decisions/handover.md` has the reasons.
//!
//! A fact is live only while its whole chain is. So the successor enrolls the keys directly below the leaver,
//! and then each key below signs its own facts again under the new chain. The copies say exactly what the
//! originals say, so they change no verdict until the leaver is revoked.

mod chains;
mod consent;
mod facts_to_copy;
mod following;
mod late_key_histories;
mod late_rosters;
mod plan;

use std::collections::{BTreeSet, HashSet};

use itertools::Itertools;

use super::earlier_keys;
use crate::device::{CallerError, ConsentRefusal, Device, Error, Staleness, WhenStale};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Author, Basis, Body, Enrollment, Fact, Key, Role, Roster, RosterEdit, Scope};
use crate::freshness::AnswerContext;
use crate::ingest::AllowanceUse;
use crate::store::Subtree;
use crate::ticket::Invitation;
use crate::trust::{Grant, Trust};
use chains::Chains;
pub(in crate::device) use consent::{is_consent, may_be_taken_over};
use facts_to_copy::{Draft, FactsToCopy};
pub use plan::{DisputedMember, HandedEdit, HandedEnrollment, MemberDecision, Takeover};

const FACTS_PER_COMMIT: usize = 1024;
/// A leaver may have signed this many notices, further enrollments of a key and further lists of a version. Nobody
/// would read more, and the thief of a leaver's key could otherwise have a flood copied, which would then outlast the
/// revocation.
const MAX_UNUSUAL: usize = 4096;

/// What a plan would sign, with the [`Takeover`]'s fields that do not follow from that.
#[derive(Default)]
struct Drafted {
    drafts: Vec<Draft>,
    taken_before: Vec<Key>,
    cut_short: Vec<Scope>,
    disputed: Vec<DisputedMember>,
}

impl Drafted {
    /// Its keys that are not among `keys`, if it is still the plan that was shown with this `basis`.
    fn left_out(&self, keys: &[Key], basis: Basis) -> Result<HashSet<Key>, Error> {
        let (mut plan, keys) = (Takeover::of(self), HashSet::<&Key>::from_iter(keys));
        let left_out = plan.keys.iter().copied().filter(|key| !keys.contains(key)).collect_vec();
        let whole = plan.basis;
        plan.leave_out(&left_out);
        if basis != whole && basis != plan.basis {
            return Err(CallerError::TakeoverChanged.into());
        }
        Ok(HashSet::from_iter(left_out))
    }

    fn without(mut self, left_out: &HashSet<Key>) -> Self {
        self.drafts.retain(|draft| match &draft.body {
            Body::Enrollment(one) => !left_out.contains(&one.key),
            body => earlier_keys::new_key_in(body).is_none_or(|key| !left_out.contains(&key)),
        });
        self
    }
}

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
        if !self.keeps(&own) {
            return Err(CallerError::OwnScopeNotKept(own.scope).into());
        }
        let consent = self.consent(invitation, own.guardians.clone(), when_stale, ask_owner)?;
        // Under the key's other chains too, since this one may be cut off before the successor's has come.
        let chains = Chains::of(&self.trust()?, &own.key)?.live;
        let others = chains.iter().filter_map(|grants| {
            grants.iter().find(|grant| {
                grant.chain != own.chain && grant.guardians == own.guardians && self.keeps(grant)
            })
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

    /// What [`Device::take_over`] would sign: the enrollments of the keys that have consented, and every roster and edit
    /// of the leaver's in this admin's scope. If it cannot sign them all, or is stale, it refuses.
    pub fn plan_takeover(&self, leaver: &Key) -> Result<Takeover, Error> {
        self.describe(leaver, &self.draft_takeover(leaver)?)
    }

    /// Signs the plan that has this `basis`, without the enrollments of keys that are not among `keys`. If the plan
    /// has changed since it was shown, this signs nothing and gives [`CallerError::TakeoverChanged`]. It is refused
    /// when stale, and unless the leaver is trusted. If it is cut short, the next plan lists what is missing.
    ///
    /// This vouches for all that lies below those keys, and the leaver can still revoke them for ever. If people
    /// do not trust the leaver, revoke it and rescue its keys instead.
    pub fn take_over(&self, leaver: &Key, keys: &[Key], basis: Basis) -> Result<Takeover, Error> {
        self.sign_plan(leaver, || {
            let drafted = self.draft_takeover(leaver)?;
            let left_out = drafted.left_out(keys, basis)?;
            Ok(drafted.without(&left_out))
        })
    }

    /// Signs the copies of the facts of `author`. `as_planned` fails if they are no longer those that were shown.
    fn sign_plan(
        &self,
        author: &Key,
        as_planned: impl Fn() -> Result<Drafted, Error>,
    ) -> Result<Takeover, Error> {
        let drafted = as_planned()?;
        let takeover = self.describe(author, &drafted)?;
        let facts: Vec<_> =
            enrollments_last(drafted.drafts).map(|draft| self.sign_draft(draft)).try_collect()?;
        // A key store can take any time, and meetings go on meanwhile.
        as_planned()?;
        for facts in facts.chunks(FACTS_PER_COMMIT) {
            self.keep_if(facts, |trust| {
                let mut stands = trust.looks_trusted(author)?;
                for fact in facts {
                    stands &= trust.is_live(&trust.view().chain_of(fact)?)?;
                    stands &= !fact.as_enrollment().map_or(Ok(false), |one| trust.is_revoked(&one.key))?;
                }
                if stands { Ok(()) } else { Err(CallerError::TakeoverChanged.into()) }
            })?;
        }
        Ok(takeover)
    }

    fn draft_takeover(&self, leaver: &Key) -> Result<Drafted, Error> {
        let context = self.caught_up_context()?;
        let (trust, own) = (&context.trust, self.key());
        let mut grants = Chains::of(trust, &own)?.live.concat();
        grants.retain(|grant| grant.role == Role::Admin && !grant.subtree().contains(leaver));
        if grants.is_empty() || *leaver == own || !context.verdict(leaver, None)?.value {
            return Err(Error::Caller(CallerError::NotEntitled));
        }
        // The facts that this device does not keep would be missing from the plan, and be lost with the leaver.
        if context.staleness_below(leaver)? == Some(Staleness::NotKept) {
            return Err(Error::Stale(Staleness::NotKept));
        }
        self.kept_grant(trust, |own| grants.iter().any(|grant| grant.id == own.id))?;
        grants.retain(|grant| self.keeps(grant));
        let leavers_grants = trust.live_grants(leaver)?;
        let (theirs, ours) =
            (FactsToCopy::of(trust, leaver, &leavers_grants)?, FactsToCopy::of(trust, &own, &grants)?);
        if theirs.unusual > MAX_UNUSUAL {
            return Err(CallerError::TooMuchToTakeOver.into());
        }
        let (mut drafts, mut keys_with_news, mut moved) = (Vec::new(), HashSet::new(), HashSet::new());
        let (mut out_of_scope, mut taken) = (BTreeSet::new(), BTreeSet::new());
        for original in theirs.bodies(trust) {
            let (mut body, date) = original?;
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
            let version = team_and_version(&body);
            let Some(grant) = grants.iter().find(|grant| permits(grant, &body)) else {
                out_of_scope.extend(version.map(|(team, _)| team));
                continue;
            };
            if let Some((team, version)) = version.filter(|(_, version)| *version > self.highest_to_follow())
            {
                // A version for which the leaver signed two lists can never be in force, so nothing is lost with it.
                if theirs.rosters[&team].iter().filter(|one| one.version == version).count() > 1 {
                    continue;
                }
                return Err(CallerError::TooHighToTakeOver(team).into());
            }
            let is_held = ours.has(trust, grant, &body)?;
            let is_new = !is_held && is_sure_of(&context, grant, &body)?;
            match &body {
                Body::Enrollment(one) => {
                    keys_with_news.extend(is_new.then_some(one.key));
                    taken.extend((is_new && ours.has_enrolled(&one.key)).then_some(one.key));
                    // The key history may have come only after the enrollment was copied.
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
        grants.iter().try_for_each(|grant| self.require_room(trust, grant, &drafts))?;
        Ok(Drafted {
            drafts,
            taken_before: Vec::from_iter(taken),
            cut_short: Vec::from_iter(out_of_scope),
            disputed: Vec::new(),
        })
    }

    /// A device stores whatever it signs, but its peers take only what the allowances above it let through.
    fn require_room(&self, trust: &Trust, grant: &Grant, drafts: &[Draft]) -> Result<(), Error> {
        let (chain, drafts) = (grant.subtree(), drafts.iter().filter(|draft| draft.via == grant.id));
        let needs =
            drafts.clone().map(Draft::cost_at_most).sum::<u64>() + cost_of_following(trust, &chain, drafts)?;
        for depth in (2..=chain.len()).filter(|_| needs > 0) {
            let level = self.0.settings.allowances.level_at_peers(trust.view(), &chain.up_to(depth))?;
            let after = AllowanceUse { used: level.used + needs, ..level };
            if after.is_nearly_full() {
                let needs_mb = (2 * after.used).div_ceil(1_000_000);
                return Err(CallerError::NoRoomToTakeOver { key: chain[depth - 1], needs_mb }.into());
            }
        }
        Ok(())
    }

    /// What a person is shown of these copies of the facts of `author`.
    fn describe(&self, author: &Key, drafted: &Drafted) -> Result<Takeover, Error> {
        let (trust, mut plan) = (self.trust()?, Takeover::of(drafted));
        for rosters in plan.rosters.chunk_by(|one, next| one.team == next.team) {
            let (latest, team) = (&rosters[0], &rosters[0].team);
            for roster in rosters {
                // A conflict takes a list out of force, now or after a later one, and so can undo the removal in it.
                if trust.has_rival(roster)? || trust.adds_to_anothers_roster(roster, author)? {
                    plan.widened.push(team.clone());
                    break;
                }
            }
            let (removals, mut keys) = (trust.removals(team, author)?, latest.members.clone());
            keys.retain(|key| removals.is_undone_by(key, latest.version));
            plan.dropped_since
                .extend((!keys.is_empty()).then(|| Roster::new(team.clone(), latest.version, keys)));
        }
        Ok(plan)
    }

    fn sign_draft(&self, Draft { via, date, body }: Draft) -> Result<Fact, Error> {
        Ok(Author { signer: &*self.0.identity.signer, network: self.network(), via }.sign(date, body)?)
    }
}

/// The order in which to commit copies. If a kill leaves only some, no key is trusted by its copy while the copy of the
/// roster that removes it is missing.
fn enrollments_last(drafts: Vec<Draft>) -> impl Iterator<Item = Draft> {
    drafts.into_iter().sorted_by_key(|draft| matches!(draft.body, Body::Enrollment(_)))
}

/// What the keys that `drafts` enroll below `chain`, and all keys below those, will go on to sign again by themselves.
fn cost_of_following<'d>(
    trust: &Trust,
    chain: &Subtree,
    drafts: impl Iterator<Item = &'d Draft>,
) -> Result<u64, Error> {
    let (view, mut cost) = (trust.view(), 0);
    let live_cost = |it: &Subtree| -> Result<u64, Error> {
        Ok(view.cost_of_subtree(it)?.saturating_sub(view.cut_off_cost_of_subtree(it)?))
    };
    let keys =
        drafts.filter_map(|draft| if let Body::Enrollment(one) = &draft.body { Some(one.key) } else { None });
    for key in keys.unique() {
        let costs = trust.live_grants(&key)?.into_iter().map(|grant| live_cost(&grant.subtree()));
        let most = costs.process_results(|costs| costs.max())?.unwrap_or(0);
        cost += most.saturating_sub(live_cost(&chain.child(key))?);
    }
    Ok(cost)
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
        _ => team_and_version(body).is_none_or(|(team, _)| grant.may_sign_roster(&team)),
    }
}

/// The team and the version of a roster or of an edit.
fn team_and_version(body: &Body) -> Option<(Scope, u64)> {
    match body {
        Body::Roster(roster) => Some((roster.team.clone(), roster.version)),
        _ => RosterEdit::parse(body).map(|edit| (edit.team, edit.version)),
    }
}

fn may_enroll(grant: &Grant, key: &Key, role: Role, scope: &Scope) -> bool {
    grant.may_enroll(role, scope) && grant.chain.len() < MAX_CHAIN && !grant.subtree().contains(key)
}

/// Whether the device would sign this by hand, and would answer that the key which it enrolls is trusted.
fn is_sure_of(context: &AnswerContext, grant: &Grant, body: &Body) -> Result<bool, Error> {
    require_for(context, grant, body)?;
    match body {
        Body::Enrollment(enrollment) => Ok(context.verdict(&enrollment.key, None)?.value),
        _ => Ok(true),
    }
}

/// Refuses as stale unless the device would sign this by hand.
fn require_for(context: &AnswerContext, grant: &Grant, body: &Body) -> Result<(), Error> {
    Ok(context.require(grant, if let Body::Roster(roster) = body { Some(&roster.team) } else { None })?)
}
