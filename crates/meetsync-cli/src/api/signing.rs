//! Signing with the device's key.

use meetsync::RevocationPlan;
use meetsync::fact::{Basis, Consent, Cosignature, Fact, Guardians, Key, Label, Role, Scope};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::FactView;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConsentRequest {
    /// The second sponsor's, as a ticket.
    pub invitation: String,
    #[serde(default)]
    pub guardians: Guardians,
    /// Whether a person has agreed that the sponsor, those above it and the guardians can revoke this key for good.
    #[serde(default)]
    pub owner_agrees: bool,
    // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not measured):
    // use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[serde(default)]
    pub even_if_stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EnrollRequest {
    pub consent: Consent,
    /// The ticket that the consent came in. Without it, nobody is told of earlier keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request: Option<String>,
    pub role: Role,
    /// By default, this device's own.
    pub scope: Option<Scope>,
    /// Up to 64 bytes, for people. Every member can read it.
    pub label: Option<Label>,
    /// How much the key's subtree may hold, in millions of bytes. Zero leaves it at the default.
    #[serde(default)]
    pub allowance_mb: u32,
    // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not measured):
    // use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[serde(default)]
    pub even_if_stale: bool,
    /// A team whose roster may list the key already, though it is a new one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listed_in: Option<Scope>,
    // Off by default, since the key's thief may be the one who asks. It gives a key a second sponsor (gain not
    // measured): use it only with its owner in front of you. See journal/bugs/bug-512-an-app-enrolls-a-known-key.md.
    #[serde(default)]
    pub even_if_known: bool,
    // Off by default, since the thief may be the one who asks. It gives a revoked tablet a new key (gain not
    // measured): use it only with the tablet in your hands. See journal/bugs/bug-1017-the-api-rescues-a-revoked-key.md.
    #[serde(default)]
    pub even_if_revoked: bool,
}

impl EnrollRequest {
    pub fn terms(&self) -> meetsync::Terms {
        let Self { role, scope, label, allowance_mb, listed_in, even_if_known, even_if_revoked, .. } =
            self.clone();
        meetsync::Terms { role, scope, label, allowance_mb, listed_in, even_if_known, even_if_revoked }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Enrolled {
    #[serde(flatten)]
    pub enrollment: FactView,
    /// The charter, then each enrollment down to the new one.
    pub credentials: Vec<Fact>,
    /// The same as a ticket, with the members' secret sealed to the new key.
    pub welcome: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WelcomeTicket {
    pub welcome: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AllowanceRequest {
    pub key: Key,
    /// In millions of bytes.
    pub allowance_mb: u32,
    // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not measured):
    // use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[serde(default)]
    pub even_if_stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RosterRequest {
    pub team: Scope,
    /// For an edit: the `basis` of the team's view that it was made from. If that has changed, nothing is signed.
    /// Without it, `members` replaces whatever is in force.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub basis: Option<Basis>,
    /// By default, one more than the highest live version. One under which `members` would not be in force is refused.
    pub version: Option<u64>,
    pub members: Vec<Key>,
    /// The keys about which a person has decided, that they belong if they are among `members` and otherwise not. That
    /// clears their flags. It needs a `basis`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub confirmed: Vec<Key>,
    // Off by default, since an older roster may come back into force. It withdraws a version (gain not measured): use it
    // once a person has seen the refusal. See journal/bugs/bug-11402-a-named-version-lets-removed-members-in.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub even_if_not_in_force: bool,
    // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not measured):
    // use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[serde(default)]
    pub even_if_stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CosignRequest {
    pub plan: RevocationPlan,
    /// The standing of the plan's author, if a person has been told that it is not trusted, and agrees all the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub even_if: Option<meetsync::Standing>,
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
