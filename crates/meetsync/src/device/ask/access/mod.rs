//! Access control: whether a key may act for a team, and signed requests that prove who is asking.
//!
//! A request has no date. It includes a [`Challenge`] from the verifier, which is valid once and
//! only for a short while, so a replay is of no use to anyone.

mod challenges;
mod envelope;
mod open_connections;

use serde::{Deserialize, Serialize};

use crate::device::{Answer, Device, Error};
use crate::fact::limits::MAX_REQUEST_BYTES;
use crate::fact::{Challenge, Fact, FactId, FormatError, Key, Scope, SignError};
use crate::freshness::AnswerContext;
use crate::ingest::Obstacle;
use crate::trust::{Clearance, Grant, Standing, Trust};
pub(in crate::device) use challenges::Challenges;
use envelope::{Carried, Claims, Envelope};

/// What a key must be to a team.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Need {
    /// The roster in force lets it act, as in [`Device::is_allowed`].
    #[default]
    Member,
    /// It is a trusted admin or root whose scope holds the team, on the roster or not.
    Admin,
    /// Either of the two.
    MemberOrAdmin,
}

/// Why the answer is no.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Denial {
    /// The key is revoked.
    #[error("the key is revoked")]
    Revoked,
    /// A key above it is revoked.
    #[error("the key is cut off, since one above it is revoked")]
    CutOff,
    /// No enrollment of the key is held, and the request carries none.
    #[error("no enrollment of the key is known here; a request can carry it")]
    Unknown,
    /// The key is trusted, but the team's roster does not let it act.
    #[error("the key is trusted, but the team's roster in force does not let it act")]
    NotOnRoster,
    /// The key is trusted, but is no admin of the team.
    #[error("the key is trusted, but is not an admin of the team")]
    NotAdmin,
    /// The signature is wrong, or for another network.
    #[error("the request's signature is wrong, or was made for another network")]
    BadlySigned,
    /// The bytes are no signed request, or too many.
    #[error("that is not a signed request, or it is too large")]
    Malformed,
    /// It was signed for another device or team.
    #[error("the request was signed for another device or another team")]
    Misaddressed,
    /// Its challenge is too old, or was used by another request. This request has not had a yes.
    #[error("the request's challenge is too old, or was used by another request; ask for another")]
    Expired,
    /// An earlier try of this same request has had its yes.
    #[error("the request's challenge has been used, by an earlier try of the same request")]
    Replayed,
    /// The device has no record of its challenge: that is from before the device started, or from a million challenges ago.
    /// An earlier try of this request may have had its yes.
    #[error(
        "this device has no record of the request's challenge, as after a restart, so an earlier try may have counted; if none has, ask for another challenge"
    )]
    Forgotten,
}

/// Anything but a yes, so that a caller who overlooks a case lets nobody in.
#[derive(Debug, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum AccessError {
    /// The answer is no.
    #[error(transparent)]
    Denied(#[from] Denial),
    /// Neither yes nor no. Above all, the device may be [stale](Error::Stale).
    #[error(transparent)]
    NoAnswer(#[from] Error),
}

/// A request that was verified. There is no other way to read one's body.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Accepted {
    /// The key that signed it.
    pub signer: Key,
    /// What it asks for. Only the app gives that a meaning.
    pub body: Vec<u8>,
    /// As in an [`Answer`]: the oldest agreement that the yes rests on.
    pub witness: Option<Key>,
    /// How long ago that meeting began.
    pub age_seconds: u64,
    /// The latest bulletin that clears the signer, if any does.
    pub unrevoked_as_of: Option<Clearance>,
}

impl Accepted {
    /// What a log should record of the request.
    pub fn origin(&self) -> RequestOrigin {
        RequestOrigin::new(self.signer, &self.body)
    }
}

/// Who has signed a request, and what. It is for a log, and is no permission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct RequestOrigin {
    /// The key whose signature it bears.
    pub signer: Key,
    /// The BLAKE3 hash of its body.
    pub body_hash: [u8; 32],
}

impl RequestOrigin {
    fn new(signer: Key, body: &[u8]) -> Self {
        Self { signer, body_hash: blake3::hash(body).into() }
    }
}

impl Device {
    /// The largest body that [`Device::sign_request`] signs. For a larger one, sign its hash.
    pub const MAX_REQUEST_BODY_BYTES: usize = crate::fact::limits::MAX_REQUEST_BODY_BYTES;

    /// May this key act for this team? A privileged request, for when the key has been proved in some other way,
    /// such as by TLS or SSH.
    pub fn check_access(&self, key: &Key, team: &Scope, need: Need) -> Result<Answer<()>, AccessError> {
        self.ask(Some(key), Some(team), |context| Self::access_in(context, key, team, need))?
            .map_err(AccessError::Denied)
    }

    fn access_in(
        context: &AnswerContext,
        key: &Key,
        team: &Scope,
        need: Need,
    ) -> Result<Result<Answer<()>, Denial>, Error> {
        let (answer, otherwise) = match need {
            Need::Member => (context.verdict(key, Some(team)), Denial::NotOnRoster),
            Need::Admin => (context.is_admin(key, team), Denial::NotAdmin),
            // One yes is enough, but a denial needs a no to both questions.
            Need::MemberOrAdmin => match (context.verdict(key, Some(team)), context.is_admin(key, team)) {
                (Ok(yes), _) | (_, Ok(yes)) if yes.value => (Ok(yes), Denial::NotOnRoster),
                (member, admin) => (admin.and(member), Denial::NotOnRoster),
            },
        };
        let Answer { value, witness, age_seconds, unrevoked_as_of } = answer?;
        if value {
            return Ok(Ok(Answer { value: (), witness, age_seconds, unrevoked_as_of }));
        }
        Ok(Err(match context.trust.standing(key)? {
            Standing::Revoked => Denial::Revoked,
            Standing::CutOff => Denial::CutOff,
            Standing::Unknown => Denial::Unknown,
            Standing::Trusted => otherwise,
        }))
    }

    /// A challenge for whoever wants to send this device a request. It is no secret, and is good for one yes
    /// within two minutes.
    pub fn challenge(&self) -> Result<Challenge, Error> {
        self.check_process()?;
        self.0.challenges.lock().issue(self.0.platform.clock.uptime(), || self.seed())
    }

    /// Signs `body`, of up to 8 KiB, as a request on behalf of `team`. It works when stale.
    ///
    /// `verifier` is the key of the device that the request is meant for. Take it from a source that you trust, and
    /// not from whoever hands over the challenge: that one could be passing on another device's.
    ///
    /// With `carry`, the request holds this key's chain and the team's roster, for a verifier that may lack them.
    pub fn sign_request(
        &self,
        verifier: Key,
        challenge: Challenge,
        team: &Scope,
        body: &[u8],
        carry: bool,
    ) -> Result<Vec<u8>, Error> {
        self.check_process()?;
        let claims = Claims { signer: self.key(), verifier, team: team.clone(), challenge };
        let carried = if carry { to_carry(&self.trust()?, &self.key(), team)? } else { Carried::default() };
        Ok(Envelope::sign(&*self.0.identity.signer, self.network(), claims, body, carried)?.encode())
    }

    /// Adds to a signed `request` the latest bulletin that clears its signer, for a verifier that demands a recent one
    /// and may lack it. Without such a bulletin, the request stays as it is. It works when stale.
    ///
    /// Release 0.1.0 calls a request with a bulletin malformed.
    pub fn attach_bulletin(&self, request: &[u8]) -> Result<Vec<u8>, Error> {
        let not_one = SignError::from(FormatError::Malformed("that is not a signed request"));
        let (mut envelope, trust) = (Envelope::decode(request).ok_or(not_one)?, self.trust()?);
        let grants = grants_in_team(&trust, &envelope.claims.signer, &envelope.claims.team)?;
        if let Some(cleared) = trust.clearance(&grants, self.clock().date())? {
            envelope.carried.bulletin = with_ancestry(&trust, &cleared.bulletin)?;
        }
        let request = envelope.encode();
        if request.len() > MAX_REQUEST_BYTES {
            return Err(SignError::from(FormatError::Oversized("request")).into());
        }
        Ok(request)
    }

    /// Was this signed by a key that may act for this team, for this device, just now? A privileged request.
    ///
    /// The facts that the request carries are stored first, by the rules for a peer's facts. That does not count as a
    /// meeting, and makes no agreement. So the answer is that of [`Device::check_access`], and needs the same
    /// agreement.
    pub fn verify_request(&self, request: &[u8], team: &Scope, need: Need) -> Result<Accepted, AccessError> {
        self.answer_context()?;
        let envelope = Envelope::decode(request).ok_or(Denial::Malformed)?;
        let Claims { signer, verifier, team: signed_for, challenge } = &envelope.claims;
        if !envelope.is_well_signed(self.network()) {
            return Err(Denial::BadlySigned.into());
        }
        if (*verifier, signed_for) != (self.key(), team) {
            return Err(Denial::Misaddressed.into());
        }
        let (asked, now) = ((signer, team.as_str(), envelope.body), || self.0.platform.clock.uptime());
        self.0.challenges.lock().check(challenge, asked, now())?;

        let shows_cut_off = self.take_carried(&envelope.carried)?;
        let Answer { witness, age_seconds, unrevoked_as_of, .. } = match self.check_access(signer, team, need)
        {
            Err(AccessError::Denied(Denial::Unknown)) if shows_cut_off => Err(Denial::CutOff.into()),
            answer => answer,
        }?;
        // Only a yes uses the challenge up. Otherwise anyone who had overheard the challenge could use it up.
        self.0.challenges.lock().spend(challenge, asked, now())?;
        Ok(Accepted { signer: *signer, body: envelope.body.to_vec(), witness, age_seconds, unrevoked_as_of })
    }

    /// For the log of a request that got no yes. `None` if it is malformed or badly signed.
    pub fn origin_of_request(&self, request: &[u8]) -> Option<RequestOrigin> {
        let envelope =
            Envelope::decode(request).filter(|envelope| envelope.is_well_signed(self.network()))?;
        Some(RequestOrigin::new(envelope.claims.signer, envelope.body))
    }

    /// Stores the facts that a request carries. Returns whether the signer's chain is valid but cut off. The store
    /// cannot tell that, since it takes no cut-off facts from a peer.
    fn take_carried(&self, Carried { chain, roster, bulletin }: &Carried) -> Result<bool, Error> {
        let mut chain_is_valid = true;
        for (is_chain, group) in [(true, chain), (false, roster), (false, bulletin)] {
            let Some(last) = group.last() else { continue };
            if self.fact(&last.id())?.is_some() {
                continue;
            }
            self.0.ledger.without_note(|| -> Result<(), Error> {
                for delivery in self.0.ledger.deliver(std::slice::from_ref(group), || ())? {
                    // As in a meeting: the device now knows that it lacks facts there.
                    if let Some(Obstacle::OverAllowance(subtree)) = &delivery.obstacle {
                        self.0.agreements.lock().note_full(subtree, None);
                    }
                    chain_is_valid &= !is_chain || delivery.obstacle.is_none();
                }
                Ok(())
            })?;
        }
        let trust = self.trust()?;
        match trust.shown_grant(chain).filter(|_| chain_is_valid) {
            Some(grant) => Ok(!trust.is_live(&grant.chain)?),
            None => Ok(false),
        }
    }
}

/// The facts that a request should carry: the roster in force, and the chain that gives `key` the most rights in that
/// team.
fn to_carry(trust: &Trust, key: &Key, team: &Scope) -> Result<Carried, Error> {
    let chain = match grants_in_team(trust, key, team)?.into_iter().next().or(trust.best_grant(key)?) {
        Some(grant) => trust.ancestry(&grant.id)?,
        None => Vec::new(),
    };
    let roster = match trust.apparent_roster(team)? {
        Some(in_force) => with_ancestry(trust, &in_force.id)?,
        None => Vec::new(),
    };
    Ok(Carried { chain, roster, bulletin: Vec::new() })
}

/// The grants by which `key` is an admin of `team`, and then those by which it is a member.
fn grants_in_team(trust: &Trust, key: &Key, team: &Scope) -> Result<Vec<Grant>, Error> {
    let mut grants = trust.grants_as_admin(key, team)?;
    if let Some(roster) = trust.apparent_roster(team)? {
        grants.extend(trust.grants_letting_in(key, &roster)?);
    }
    Ok(grants)
}

/// The enrollments down to the author of the fact `id`, and then that fact.
fn with_ancestry(trust: &Trust, id: &FactId) -> Result<Vec<Fact>, Error> {
    let Some(fact) = trust.fact(id)? else { return Ok(Vec::new()) };
    let mut facts = fact.via().map(|via| trust.ancestry(&via)).transpose()?.unwrap_or_default();
    facts.push(fact);
    Ok(facts)
}
