//! What the cosigners of a revocation are shown.

use serde::{Deserialize, Serialize};

use crate::fact::{FactId, Guardians, Key};

/// A revocation that is yet to be signed: what its cosigners agree to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct RevocationPlan {
    /// The key that is to sign it.
    pub author: Key,
    /// The key that is to be revoked.
    pub key: Key,
    /// The enrollment of `key` whose consent it is to carry: the network's id for a root.
    pub enrollment: FactId,
    /// Those that the key named in that enrollment.
    pub guardians: Guardians,
    /// How many guardians besides the author must cosign.
    pub cosignatures_needed: u8,
}
