//! Enrolling many keys at once, and handing keys over.

use meetsync::MemberDecision;
use meetsync::fact::{Basis, FactId, Key};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::EnrollRequest;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    /// It is signed when stale only if every one says so.
    pub enrollments: Vec<EnrollRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchEnrolled {
    /// In the same order.
    pub ids: Vec<FactId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SuccessorConsentRequest {
    /// This key's sponsor.
    pub leaver: Key,
    /// The successor's, as a ticket.
    pub invitation: String,
    /// Whether a person has agreed that both can revoke this key for good, and that the keys below it come along.
    #[serde(default)]
    pub owner_agrees: bool,
    // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not measured):
    // use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[serde(default)]
    pub even_if_stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TakeoverRequest {
    pub leaver: Key,
    /// Those of the plan's keys that a person has agreed to.
    pub keys: Vec<Key>,
    /// That of the plan which the person was shown. If the plan has changed, nothing is signed.
    pub basis: Basis,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LateCopyRequest {
    /// Those of the plan's keys that a person has agreed to.
    pub keys: Vec<Key>,
    /// That of the plan which the person was shown. If the plan has changed, nothing is signed.
    pub basis: Basis,
    /// A person's decision about each of the plan's disputed members. If one is missing, nothing is signed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub decisions: Vec<MemberDecision>,
}
