//! The keys that a device had before this one enrolled it.

use meetsync::fact::Key;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Those whose secrets the device may still hold, since it may not have heard of its new key.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct EarlierKeys {
    /// This device can end them, and no team is known to hang from them.
    pub to_end: Vec<Key>,
    /// They are not revoked, but an admin's, or this device cannot end them.
    pub left: Vec<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EndEarlierKeys {
    /// The device's present key, which must be revoked.
    pub key: Key,
    /// Those of `to_end` that a person has been shown.
    pub keys: Vec<Key>,
}
