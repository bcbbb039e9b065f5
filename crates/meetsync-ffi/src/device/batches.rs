//! Revoking many devices at once. All of it works when stale.

use meetsync::fact::Key;
use meetsync::{BatchObstacle, BatchPlan, EarlierKeyOf, LaterKeys, LeftOutKey};
use meetsync_admin::{DeviceExt, KeyPaper};

use super::Device;
use crate::Fact;
use crate::error::Result;

#[uniffi::export]
impl Device {
    /// Sorts `keys` for `revoke_all`, and finds the other keys of their devices. It signs nothing.
    pub fn plan_revocations(&self, keys: Vec<Key>) -> Result<BatchPlan> {
        Ok(self.inner()?.plan_revocations(&keys)?)
    }

    /// Revokes the `to_revoke` of a plan that a person has been shown, for good, and returns the new revocations. If a batch
    /// does not take one of the keys, nothing is signed. After any other error, the same call finishes the work.
    pub fn revoke_all(&self, keys: Vec<Key>) -> Result<Vec<Fact>> {
        Ok(self.inner()?.revoke_all(&keys)?.into_iter().map(Fact::from).collect())
    }

    /// As `paper`, for each of the keys that `revoke_all` would take. Show `plan_revocations` first.
    pub fn papers(&self, keys: Vec<Key>) -> Result<Vec<KeyPaper>> {
        Ok(self.inner()?.papers(&keys)?)
    }
}

/// What revoking a list of keys would do.
#[uniffi::remote(Record)]
struct BatchPlan {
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

/// A key that a device of the batch had before. A backup or a copy of its folder may hold the secret.
#[uniffi::remote(Record)]
struct EarlierKeyOf {
    /// The earlier key.
    pub key: Key,
    /// The key that was given for its device.
    pub of: Key,
}

/// A key that a batch does not take.
#[uniffi::remote(Record)]
struct LeftOutKey {
    /// The key.
    pub key: Key,
    /// The reason.
    pub why: BatchObstacle,
}

/// Why a key needs a revocation of its own, or one from another device.
#[uniffi::remote(Enum)]
enum BatchObstacle {
    /// It is the key of this device.
    OwnKey,
    /// It is or was a root or an admin.
    Admin,
    /// This device cannot revoke it without guardians.
    NeedsCosigners,
    /// This device is not above it, and no guardians can revoke it.
    NotEntitled,
    /// No enrollment of it is held.
    Unknown,
}

/// A revocation that is signed, and in force nowhere yet.
#[uniffi::remote(Record)]
struct KeyPaper {
    /// The key that it revokes, with the earlier keys of its device.
    pub key: Key,
    /// As a ticket. Whoever has it can revoke the key, so it is a secret.
    pub paper: String,
}
