//! Hands a leaving admin's keys over to a successor, with no new keys. `journal/handover.md` has the reasons.
//!
//! A fact is live only while its whole chain is. So the successor enrolls the keys directly below the leaver,
//! and then each key below signs its own facts again under the new chain. The copies say exactly what the
//! originals say, so they change no verdict until the leaver is revoked.

mod consent;
mod facts_to_copy;

use std::collections::HashSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::answers::AnswerContext;
use super::{CallerError, ConsentRefusal, Device, Error, WhenStale};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Author, Body, Enrollment, Fact, Key, Role, Scope};
use crate::ticket::Invitation;
use crate::trust::{Grant, Trust};
use facts_to_copy::{Draft, FactsToCopy};

/// A device signs its facts again under at most this many chains, counting those that are cut off. Two stolen
/// admins can make up any number of chains, and each would have it sign everything once more. Chains as an
/// admin come first, so by promoting a device they can use this number up twice.
const MAX_CHAINS_FOLLOWED: usize = 16;
/// A stolen sponsor can enroll a key any number of times.
const MAX_GRANTS_READ: usize = 256;
const FACTS_PER_COMMIT: usize = 1024;

/// What a successor signs to take keys over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Takeover {
    /// The keys that it enrolls, on the leaver's terms. Those that it has taken over before are left out.
    pub keys: Vec<Key>,
    /// The teams whose current rosters it signs as the leaver did.
    pub teams: Vec<Scope>,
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
        let (trust, successor) = (self.trust()?, invitation.sponsor);
        let mut grants = trust.live_grants(&self.key())?.into_iter();
        let own =
            grants.find(|grant| grant.chain.last() == Some(leaver)).ok_or(ConsentRefusal::NotEnrolled)?;
        let can_take_over = |theirs: &Grant| {
            !theirs.subtree().contains(leaver) && may_enroll(theirs, &own.key, own.role, &own.scope)
        };
        if !trust.live_grants(&successor)?.iter().any(can_take_over) {
            return Err(ConsentRefusal::UnfitSuccessor.into());
        }
        let consent = self.consent(invitation, own.guardians, when_stale, ask_owner)?;
        // With no date, so that consenting twice makes one fact.
        let fact =
            self.sign_draft(Draft { via: own.id, date: 0, body: consent::body(successor, &consent) })?;
        self.keep_all(std::slice::from_ref(&fact)).map(|()| fact)
    }

    /// What [`Device::take_over`] would sign for all the keys that have consented. It is refused when stale.
    pub fn plan_takeover(&self, leaver: &Key) -> Result<Takeover, Error> {
        Ok(self.draft_takeover(leaver, |_| true)?.0)
    }

    /// Enrolls those of `keys` that are trusted, are directly below `leaver` and have consented to this device, on
    /// the terms that they have. It also signs the leaver's current rosters. It is refused when stale, and unless
    /// the leaver is trusted. Called again, it signs only what is missing.
    ///
    /// This vouches for all that lies below those keys, and the leaver can still revoke them for ever. If people
    /// do not trust the leaver, revoke it and rescue its keys instead.
    pub fn take_over(&self, leaver: &Key, keys: &[Key]) -> Result<Takeover, Error> {
        let keys: HashSet<_> = keys.iter().collect();
        let (takeover, drafts) = self.draft_takeover(leaver, |key| keys.contains(key))?;
        self.sign_drafts(drafts).map(|()| takeover)
    }

    /// Signs this device's live enrollments and current rosters under each chain that a handover has given it, and
    /// says how many that were. Call it after the store has changed: see [`Device::on_change`].
    ///
    /// With one chain it costs one look-up. What the device would not answer for yet waits for a later call.
    pub fn follow_handovers(&self) -> Result<usize, Error> {
        let own = self.key();
        if handed_chains(&self.trust()?, &own)?.is_empty() {
            return Ok(0);
        }
        let Some(context) = unless_stale(self.answer_context())? else { return Ok(0) };
        let trust = &context.trust;
        let to_copy = FactsToCopy::own(trust, &own, &live_chains(trust, &own)?.concat())?;
        let mut signed = 0;
        for grants in handed_chains(trust, &own)? {
            let mut drafts = Vec::new();
            for (body, date) in to_copy.bodies() {
                if let Some(grant) = grants.iter().find(|grant| permits(grant, &body))
                    && !to_copy.has(trust, grant, &body)?
                    && unless_stale(is_sure_of(&context, grant, &body))? == Some(true)
                {
                    drafts.push(Draft { via: grant.id, date, body });
                }
            }
            signed += drafts.len();
            self.sign_drafts(drafts)?;
        }
        Ok(signed)
    }

    fn draft_takeover(
        &self,
        leaver: &Key,
        is_chosen: impl Fn(&Key) -> bool,
    ) -> Result<(Takeover, Vec<Draft>), Error> {
        let context = self.answer_context()?;
        let (trust, own) = (&context.trust, self.key());
        let mut grants = live_chains(trust, &own)?.concat();
        grants.retain(|grant| grant.role == Role::Admin && !grant.subtree().contains(leaver));
        if grants.is_empty() || *leaver == own || !context.verdict(leaver, None)?.value {
            return Err(Error::Caller(CallerError::NotEntitled));
        }
        let leavers_grants = trust.live_grants(leaver)?;
        let (theirs, ours) = (
            FactsToCopy::of_leaver(trust, leaver, &leavers_grants)?,
            FactsToCopy::own(trust, &own, &grants)?,
        );
        let mut drafts = Vec::new();
        for (mut body, date) in theirs.bodies() {
            if let Body::Enrollment(enrollment) = &mut body {
                let key = enrollment.key;
                let consents =
                    leavers_grants.iter().map(|grant| consent::find(trust, &grant.subtree().child(key), own));
                match consents.flatten_ok().next().transpose()? {
                    Some(new) if is_chosen(&key) && new.guardians == enrollment.guardians => {
                        enrollment.consent = new.signature
                    }
                    _ => continue,
                }
            }
            if let Some(grant) = grants.iter().find(|grant| permits(grant, &body))
                && !ours.has(trust, grant, &body)?
                && is_sure_of(&context, grant, &body)?
            {
                drafts.push(Draft { via: grant.id, date, body });
            }
        }
        Ok((Takeover::of(&drafts), drafts))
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

impl Takeover {
    fn of(drafts: &[Draft]) -> Self {
        let mut takeover = Self::default();
        for draft in drafts {
            match &draft.body {
                Body::Enrollment(enrollment) => takeover.keys.push(enrollment.key),
                Body::Roster(roster) => takeover.teams.push(roster.team.clone()),
                _ => {}
            }
        }
        takeover.keys.dedup();
        takeover.teams.dedup();
        takeover
    }
}

/// The chains that a handover has given `key`: under a successor to which it has consented, or under a
/// sponsor that has itself been handed over. An ordinary second sponsor does not count, since nobody agreed
/// to move the keys below.
fn handed_chains(trust: &Trust, key: &Key) -> Result<Vec<Vec<Grant>>, Error> {
    let (chains, mut handed) = (live_chains(trust, key)?, Vec::new());
    for (one, other) in chains.iter().cartesian_product(&chains).filter(|(one, other)| one != other) {
        let Some(sponsor) = one[0].chain.last() else { continue };
        if !handed.contains(one)
            && (other[0].chain.last() == Some(sponsor)
                || consent::find(trust, &other[0].subtree(), *sponsor)?.is_some())
        {
            handed.push(one.clone());
        }
    }
    Ok(handed)
}

/// The live grants of a key that is not revoked, by chain. Two enrollments under the same keys are one chain.
/// No inner list is empty.
fn live_chains(trust: &Trust, key: &Key) -> Result<Vec<Vec<Grant>>, Error> {
    let grants: Vec<Grant> = trust.all_grants(key)?.take(MAX_GRANTS_READ).try_collect()?;
    let mut followed = Vec::new();
    for chain in grants.iter().map(|grant| &grant.chain).unique().take(MAX_CHAINS_FOLLOWED) {
        if trust.is_live(&chain.child(*key))? {
            followed.push(grants.iter().filter(|grant| grant.chain == *chain).cloned().collect());
        }
    }
    Ok(followed)
}

fn permits(grant: &Grant, body: &Body) -> bool {
    match body {
        Body::Enrollment(Enrollment { key, role, scope, .. }) => may_enroll(grant, key, *role, scope),
        Body::Roster(roster) => grant.may_sign_roster(&roster.team),
        Body::Notice(_) => true,
        _ => false,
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

fn unless_stale<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Stale(_)) => Ok(None),
        result => result.map(Some),
    }
}
