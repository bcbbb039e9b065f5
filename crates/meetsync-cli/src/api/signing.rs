//! Signing with the device's key.

use meetsync::device::RevocationPlan;
use meetsync::fact::{Consent, Cosignature, Fact, Key, Role, Scope};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::FactView;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EnrollRequest {
    pub consent: Consent,
    pub role: Role,
    /// By default, this device's own.
    pub scope: Option<Scope>,
    #[serde(default)]
    pub even_if_stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Enrolled {
    #[serde(flatten)]
    pub enrollment: FactView,
    /// What the new device needs: the charter, then each enrollment down to its own.
    pub credentials: Vec<Fact>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RosterRequest {
    pub team: Scope,
    /// By default, one more than the highest live version.
    pub version: Option<u64>,
    pub members: Vec<Key>,
    #[serde(default)]
    pub even_if_stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CosignRequest {
    pub plan: RevocationPlan,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeRequest {
    pub key: Key,
    /// The plan that the cosigners agreed to. By default, the one that needs the fewest.
    pub plan: Option<RevocationPlan>,
    #[serde(default)]
    pub cosignatures: Vec<Cosignature>,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct SuccessorQuery {
    pub team: Scope,
    pub old: Key,
    pub new: Key,
}
