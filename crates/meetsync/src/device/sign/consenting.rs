//! Inviting other keys, and letting this device's own key take a second sponsor.
//!
//! A consent gives the sponsor, everyone above it and the guardians the right to revoke the key, for good,
//! even if it is never used. So a device joins, moves and is promoted with a fresh key, which has nothing to
//! lose. The key of an open device has already consented once, and does so again only under the rules here.

use std::collections::HashSet;

use crate::device::{CallerError, Device, Error, WhenStale};
use crate::fact::{Consent, Guardians, Key, Role};
use crate::ticket::Invitation;
use crate::trust::{Grant, Standing, Trust};

/// Why a device's key does not consent to another sponsor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum ConsentRefusal {
    /// The invitation is forged, or from another network.
    #[error("the invitation is forged, or from another network; get another from the sponsor")]
    BadInvitation,
    /// This device's key is a root, or is not trusted.
    #[error(
        "this device's key is a root or is not trusted, so it takes no second sponsor; join with a fresh key"
    )]
    NotEnrolled,
    /// The sponsor is not known here as a trusted admin.
    #[error(
        "this device does not know the sponsor as a trusted admin; meet a device that does, or join with a fresh key"
    )]
    UntrustedSponsor,
    /// The sponsor is this key, or below it.
    #[error("the sponsor is this key or is below it, and could then revoke it; ask an admin elsewhere")]
    SponsorBelow,
    /// The device's owner has not agreed.
    #[error(
        "the sponsor could revoke this key for good, and its owner has not agreed to that; ask the owner"
    )]
    NotAgreed,
    /// In a handover, the successor is no trusted admin over this key's scope, or is below the leaver.
    #[error(
        "the successor must be known here as a trusted admin whose scope holds this key's, and who is not below the leaver; have it enrolled from above, and meet a device that knows of that"
    )]
    UnfitSuccessor,
}

impl Standing {
    /// Refuses a guardian that is revoked or cut off, since guardians can never be changed. A revoked guardian's vote
    /// is its thief's, and a rescue erases a cut-off guardian's key. A guardian may be unknown, since a team is named
    /// before it joins.
    #[doc(hidden)]
    pub fn check_may_guard(self, guardian: Key) -> Result<(), Error> {
        match self {
            Self::Revoked | Self::CutOff => Err(CallerError::FallenGuardian(guardian).into()),
            Self::Trusted | Self::Unknown => Ok(()),
        }
    }
}

impl Device {
    /// An invitation to join under this key, good for any number of devices. It proposes `guardians`, of which none may
    /// be revoked, cut off or replaced.
    pub fn invite(&self, guardians: Guardians) -> Result<Invitation, Error> {
        self.check_process()?;
        self.check_guardians(&guardians.keys)?;
        Ok(Invitation::new(self.charter(), &*self.0.identity.signer, guardians)?)
    }

    fn check_guardians(&self, keys: &[Key]) -> Result<(), Error> {
        self.fallen_guardians(keys)?
            .into_iter()
            .min()
            .map_or(Ok(()), |key| Err(CallerError::FallenGuardian(key).into()))
    }

    /// Those of `keys` that may not become guardians. That includes a key whose device has moved to a new key, since a
    /// move erases the old secret.
    pub(in crate::device) fn fallen_guardians(&self, keys: &[Key]) -> Result<HashSet<Key>, Error> {
        let (mut fallen, trust) = (self.given_up(keys)?, self.read()?);
        for key in keys {
            if trust.lacks_revocation_on(&[*key]) || trust.standing(key)?.check_may_guard(*key).is_err() {
                fallen.insert(*key);
            }
        }
        Ok(fallen)
    }

    /// Agrees to a second sponsor: the admin who signed `invitation`, who must be trusted here and not be below this
    /// key. A privileged request. None of `guardians` may be revoked, cut off or replaced, unless the key already has
    /// exactly these guardians.
    ///
    /// `ask_owner` is called last, if all else is in order. It must tell a person that the sponsor, those above it and
    /// `guardians` will be able to revoke this key for good, and return that person's answer. Everything is then
    /// checked again.
    pub fn consent(
        &self,
        invitation: &Invitation,
        guardians: Guardians,
        when_stale: WhenStale,
        ask_owner: impl FnOnce() -> bool,
    ) -> Result<Consent, Error> {
        if invitation.charter().as_ref() != Ok(self.charter()) {
            return Err(ConsentRefusal::BadInvitation.into());
        }
        let check_sponsor = || {
            if when_stale == WhenStale::SignAnyway {
                return self.second_sponsor(&self.trust()?, &invitation.sponsor).map(drop);
            }
            let context = self.caught_up_context()?;
            Ok(context.require(&self.second_sponsor(&context.trust, &invitation.sponsor)?, None)?)
        };
        let check = || {
            check_sponsor()?;
            let new = new_guardians(&self.trust()?, &self.key(), &guardians)?;
            self.check_guardians(new)
        };
        check()?;
        if !ask_owner() {
            return Err(ConsentRefusal::NotAgreed.into());
        }
        // The owner and the key store can each take any time, and meetings go on meanwhile.
        check()?;
        let consent =
            Consent::sign(&*self.0.identity.signer, self.network(), invitation.sponsor, guardians.clone())?;
        check().map(|()| consent)
    }

    /// The enrollment by which `sponsor` is a trusted admin, if this key may consent to it.
    fn second_sponsor(&self, trust: &Trust, sponsor: &Key) -> Result<Grant, Error> {
        let own = self.key();
        let is_root = self.charter().as_charter().is_some_and(|charter| charter.roots.contains(&own));
        if is_root || !trust.looks_trusted(&own)? {
            return Err(ConsentRefusal::NotEnrolled.into());
        }
        let grants = trust.live_grants(sponsor)?;
        if grants.iter().any(|grant| grant.subtree().contains(&own)) {
            return Err(ConsentRefusal::SponsorBelow.into());
        }
        match grants.into_iter().find(|grant| grant.role == Role::Admin) {
            Some(grant) if !trust.is_revoked(sponsor)? => Ok(grant),
            _ => Err(ConsentRefusal::UntrustedSponsor.into()),
        }
    }
}

/// The keys of `guardians`, unless an enrollment of `key` gives them that very right already, as in a handover.
pub(in crate::device) fn new_guardians<'a>(
    trust: &Trust,
    key: &Key,
    guardians: &'a Guardians,
) -> Result<&'a [Key], Error> {
    if !guardians.keys.is_empty() {
        for grant in trust.all_grants(key)? {
            if grant?.guardians == *guardians {
                return Ok(&[]);
            }
        }
    }
    Ok(&guardians.keys)
}
