//! What a device gives up when it takes a new key. It keeps one secret, so that cannot be taken back.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::handover;
use crate::device::{CallerError, Device, Error};
use crate::fact::{Key, KeyUse, Role};
use crate::ticket::WholeRequest;
use crate::trust::{Standing, Trust};

/// More revocations than a request has room for.
const MAX_REVOKED_SUBKEYS: usize = 16;

/// What ends when this device answers an invitation with a new key. Show it first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct MovePlan {
    /// That of the present key, whose secret is to be erased.
    pub standing: Standing,
    /// What the request is to say of that key.
    pub used_as: KeyUse,
    /// Its subkeys, the newest first. Revoke them before the secret goes, since nothing else would end them.
    pub subkeys: Vec<Key>,
    /// The subkeys that it has revoked last, as in a move that failed. The request is to carry those revocations too.
    #[serde(default)]
    pub revoked_subkeys: Vec<Key>,
    /// If there are any, only a person who has seen them may go on.
    pub risks: Vec<MoveRisk>,
}

/// Why giving up a key needs more than the usual yes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
#[serde(rename_all = "snake_case")]
pub enum MoveRisk {
    /// The key is a trusted admin's, or may be by a handover of which this device has yet to hear.
    #[error(
        "its key is a trusted admin's, or may be by a handover that it has yet to hear of, and the new one cannot \
         revoke those whom it enrolled until they are handed over"
    )]
    AdminKey,
    /// The device has lost its past, so it cannot tell.
    #[error("it has lost its past, so its key may be an admin's, or a root's")]
    ForgottenKey,
    /// The key is trusted, and the invitation's sponsor is not known to be able to replace it.
    #[error("its key is trusted, and it does not know the invitation's sponsor as a trusted admin")]
    UnknownSponsor,
    /// So many requests have come to nothing that the next cannot name the key before them.
    #[error(
        "it has made so many requests that the next cannot name its oldest key, which a revoker would then miss"
    )]
    UnnamedKey,
}

impl Device {
    /// What would end if this device took a new key for `sponsor`. `last` is the request that its present key has made.
    /// Take `sponsor` from [`Invitation::sponsor_in`](crate::ticket::Invitation::sponsor_in).
    ///
    /// It refuses a move that is known to be for nothing. So call it again just before the first subkey is revoked.
    pub fn plan_move(&self, sponsor: &Key, last: Option<&WholeRequest>) -> Result<MovePlan, Error> {
        let (trust, key) = (self.trust()?, self.key());
        let (standing, role) = (trust.standing(&key)?, trust.best_grant(&key)?.map(|own| own.role));
        if *sponsor == key || matches!(trust.standing(sponsor)?, Standing::Revoked | Standing::CutOff) {
            return Err(CallerError::UnfitSponsor(*sponsor).into());
        }
        if standing == Standing::Trusted && trust.view().roots().contains(&key) {
            return Err(CallerError::RootCannotMove.into());
        }
        let is_admin = trust.is_known_as_admin(&key)?;
        let has_recovered = self.store().is_confirmed() && self.0.ledger.stamps().provided_by().is_empty();
        let may_have_forgotten = !(self.store().is_made_with(&key) || has_recovered);
        let used_as = match standing {
            _ if is_admin || may_have_forgotten => KeyUse::Admin,
            Standing::Unknown => KeyUse::Unused,
            _ => KeyUse::Member,
        };
        let can_enroll = trust
            .member_grant(sponsor)?
            .is_some_and(|grant| grant.role == Role::Admin || role == Some(Role::Subkey));
        let (is_trusted, has_fallen) =
            (standing == Standing::Trusted, matches!(standing, Standing::Revoked | Standing::CutOff));
        // It may have lost the consents that would show a handover.
        let may_not_have_fallen = self.is_cut_off_by_old_chain(&trust)?;
        let risks = [
            (MoveRisk::AdminKey, is_admin && (is_trusted || handover::may_be_taken_over(&trust, &key)?)),
            (MoveRisk::ForgottenKey, may_not_have_fallen || (may_have_forgotten && !is_admin && !has_fallen)),
            (MoveRisk::UnknownSponsor, is_trusted && !can_enroll),
            (MoveRisk::UnnamedKey, last.map_or(Ok(false), |last| would_lose_a_key(self, last))?),
        ];
        let risks = risks.into_iter().filter_map(|(risk, holds)| holds.then_some(risk)).collect();
        let (subkeys, revoked_subkeys) = own_subkeys(&trust, key)?;
        Ok(MovePlan { standing, used_as, subkeys, revoked_subkeys, risks })
    }
}

/// The sponsor of any later key has passed the oldest one on already.
fn would_lose_a_key(device: &Device, last: &WholeRequest) -> Result<bool, Error> {
    let Some(oldest) = last.key_about_to_drop() else { return Ok(false) };
    let earlier = last.chained_steps().into_iter().map(|step| step.proof.old);
    for later in earlier.chain([last.request.consent.key]) {
        if device.earlier_keys(later)?.iter().any(|old| old.key == oldest) {
            return Ok(false);
        }
    }
    Ok(!device.trust()?.is_revoked(&oldest)?)
}

/// Those to revoke, and those that `key` has revoked last.
///
/// A key that another has enrolled too does not end with this one. Nor need any, once `key` is revoked.
fn own_subkeys(trust: &Trust, key: Key) -> Result<(Vec<Key>, Vec<Key>), Error> {
    let (mut subkeys, mut revoked) = (Vec::new(), Vec::new());
    if trust.is_revoked(&key)? {
        return Ok((Vec::new(), Vec::new()));
    }
    for record in trust.view().enrollments_by(&key)? {
        let fact = record?.fact;
        let Some(subkey) = fact.as_enrollment().filter(|one| one.role == Role::Subkey) else { continue };
        // An old revocation that cannot be read must not hold up a rescue.
        let ended = trust.revocation(&subkey.key).ok().flatten().filter(|ended| ended.author() == key);
        revoked.extend(ended.map(|ended| (ended.date(), subkey.key)));
        if fact.author() == key
            && !trust.is_revoked(&subkey.key)?
            && trust
                .grants(&subkey.key)?
                .iter()
                .all(|one| one.role == Role::Subkey && one.chain.last() == Some(&key))
        {
            subkeys.push(subkey.key);
        }
    }
    revoked.sort_by_key(|(date, _)| *date);
    let revoked = revoked.into_iter().rev().map(|(_, subkey)| subkey).unique().take(MAX_REVOKED_SUBKEYS);
    Ok((subkeys.into_iter().rev().unique().collect(), revoked.collect()))
}
