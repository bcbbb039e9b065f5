//! Revoking many devices at once, such as those of a lost crate.
//!
//! A person cannot weigh hundreds of keys one by one. So a batch takes only those whose revocation cuts off nothing but
//! their own subkeys.

use std::collections::HashSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::later_keys::LaterKeys;
use crate::device::{CallerError, Device, Error, RevocationPlan};
use crate::fact::{Fact, Key};
use crate::history::earlier_keys::KeyHistoryIndex;
use crate::history::{Findings, Holdings};
use crate::trust::Trust;

/// One commit takes about as long for this many keys as for one, and a power cut loses no more work than this.
const KEYS_PER_COMMIT: usize = 64;

/// Why a key needs a revocation of its own, or one from another device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum BatchObstacle {
    /// It is the key of this device.
    #[error("it is this device's own key; revoke it by itself")]
    OwnKey,
    /// It is or was a root or an admin.
    #[error("it is a root's or an admin's, so others would be cut off with it; revoke it by itself")]
    Admin,
    /// This device cannot revoke it without guardians.
    #[error("guardians must cosign its revocation; revoke it by itself")]
    NeedsCosigners,
    /// This device is not above it, and no guardians can revoke it.
    #[error("this device is not above it, and it has no guardians; revoke it on its sponsor's device")]
    NotEntitled,
    /// No enrollment of it is held.
    #[error("no enrollment of it is held here; check its digits, or meet a device that knows it")]
    Unknown,
}

/// A key that a batch does not take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct LeftOutKey {
    /// The key.
    pub key: Key,
    /// The reason.
    pub why: BatchObstacle,
}

/// A key that a device of the batch had before. A backup or a copy of its folder may hold the secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct EarlierKeyOf {
    /// The earlier key.
    pub key: Key,
    /// The key that was given for its device.
    pub of: Key,
}

/// What revoking a list of keys would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct BatchPlan {
    /// The keys to show to a person, and then to revoke: those that were given, in their order, and then their earlier keys.
    pub to_revoke: Vec<Key>,
    /// Those of `to_revoke` that are earlier keys of a given one.
    pub earlier_keys: Vec<EarlierKeyOf>,
    /// The given keys that are revoked already.
    pub already_revoked: Vec<Key>,
    /// The given keys, and earlier keys of theirs, that would stay unrevoked.
    pub left_out: Vec<LeftOutKey>,
    /// False if there may be more earlier keys: the device is partial, has not caught up, or could not read them.
    pub has_all_earlier_keys: bool,
    /// The keys that these devices are said to have taken since. No batch revokes them, since a thief can name anyone's.
    pub later_keys: LaterKeys,
}

impl Device {
    /// Sorts `keys` for [`Device::revoke_all`], and finds the other keys of their devices. It signs nothing, and works
    /// when stale.
    pub fn plan_revocations(&self, keys: &[Key]) -> Result<BatchPlan, Error> {
        let (held, trust) = (Holdings::of(self.store()), self.trust()?);
        let (mut plan, mut devices) =
            (BatchPlan { has_all_earlier_keys: true, ..BatchPlan::default() }, Vec::new());
        for &key in keys.iter().unique() {
            if trust.is_revoked(&key)? {
                plan.already_revoked.push(key);
            } else if let Err(why) = self.plan_in_batch(&trust, key)? {
                plan.left_out.push(LeftOutKey { key, why });
                continue;
            } else {
                plan.to_revoke.push(key);
            }
            devices.push(key);
        }

        let (mut seen, mut index) =
            (HashSet::<Key>::from_iter(keys.iter().copied()), KeyHistoryIndex::default());
        let mut all_keys = devices.clone();
        for of in devices {
            // A search that fails must hold up no revocation.
            let Ok(Findings { found, others }) = trust.earlier_keys(&held, &mut index, &of) else {
                plan.has_all_earlier_keys = false;
                continue;
            };
            plan.has_all_earlier_keys &= others.is_ok();
            for old in found {
                let (key, is_new) = (old.key, seen.insert(old.key));
                all_keys.extend(is_new.then_some(key));
                if trust.is_revoked(&key)? {
                    continue;
                }
                match if old.was_admin { Err(BatchObstacle::Admin) } else { self.plan_in_batch(&trust, key)? }
                {
                    Ok(_) => {
                        plan.earlier_keys.push(EarlierKeyOf { key, of });
                        plan.to_revoke.extend(is_new.then_some(key));
                    }
                    Err(why) => plan.left_out.extend(is_new.then_some(LeftOutKey { key, why })),
                }
            }
        }
        drop(trust);
        plan.later_keys = self.unrevoked_keys_after(all_keys, plan.has_all_earlier_keys).unwrap_or_default();
        Ok(plan)
    }

    /// Revokes the [`BatchPlan::to_revoke`] that a person has been shown, and returns the new revocations. It signs no
    /// roster, and works when stale. If a batch does not take one of the keys, nothing is signed.
    ///
    /// After any other error some may be revoked. Those are passed over, so the same call finishes the work.
    pub fn revoke_all(&self, keys: &[Key]) -> Result<Vec<Fact>, Error> {
        let trust = self.trust()?;
        let mut unrevoked = Vec::new();
        for key in keys.iter().unique() {
            unrevoked.extend((!trust.is_revoked(key)?).then_some(*key));
        }
        drop(trust);
        let (plans, mut revocations) = (self.checked_batch(&unrevoked)?, Vec::new());
        let stored = plans.chunks(KEYS_PER_COMMIT).try_for_each(|plans| {
            let (signed, notices): (Vec<_>, Vec<_>) = self.sign_revocations(plans)?.into_iter().unzip();
            self.keep_with_notices(&signed, &Vec::from_iter(notices.into_iter().flatten()))?;
            revocations.extend(signed);
            Ok(())
        });
        self.follow_up_revocations(&unrevoked[..revocations.len()]);
        stored.map(|()| revocations)
    }

    /// What [`Device::revoke_later`] gives, for each of `keys`. It takes the same keys as [`Device::revoke_all`].
    pub fn revoke_all_later(&self, keys: &[Key]) -> Result<Vec<Vec<Fact>>, Error> {
        let signed = self.sign_revocations(&self.checked_batch(keys)?)?;
        Ok(signed
            .into_iter()
            .map(|(revocation, notice)| notice.into_iter().chain([revocation]).collect())
            .collect())
    }

    fn checked_batch(&self, keys: &[Key]) -> Result<Vec<RevocationPlan>, Error> {
        let trust = self.trust()?;
        let checked = |&key| {
            self.plan_in_batch(&trust, key)?.map_err(|why| CallerError::NotInBatch { key, why }.into())
        };
        keys.iter().map(checked).collect()
    }

    fn plan_in_batch(&self, trust: &Trust, key: Key) -> Result<Result<RevocationPlan, BatchObstacle>, Error> {
        if key == self.key() {
            return Ok(Err(BatchObstacle::OwnKey));
        }
        if trust.view().roots().contains(&key) || trust.is_known_as_admin(&key)? {
            return Ok(Err(BatchObstacle::Admin));
        }
        match self.plan_revocation(key) {
            Ok(plan) if plan.cosignatures_needed == 0 => Ok(Ok(plan)),
            Ok(_) => Ok(Err(BatchObstacle::NeedsCosigners)),
            Err(Error::Caller(CallerError::NotEntitled)) => Ok(Err(BatchObstacle::NotEntitled)),
            Err(Error::Caller(CallerError::UnknownKey(_))) => Ok(Err(BatchObstacle::Unknown)),
            Err(error) => Err(error),
        }
    }
}
