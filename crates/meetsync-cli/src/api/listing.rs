//! Whole lists, for people and their spreadsheets. None is refused when stale, so none is for deciding.

use meetsync::InForce;
use meetsync::fact::{Date, FactId, Key, Scope};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::KeySummary;

/// The most entries that a list has. A whole fleet has a fifth of that, but a thief can add any number.
pub const MAX_LISTED: usize = 200_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    /// Only what lies in this scope.
    pub scope: Option<Scope>,
    /// Only the keys that have this in their labels, or the teams that have it in their names.
    pub text: Option<String>,
    /// The most entries in the page.
    pub limit: Option<usize>,
    /// The `next` of the page before.
    pub from: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SummariesRequest {
    pub keys: Vec<Key>,
    /// Asks which of them have been dropped from this team.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub team: Option<Scope>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeySummaries {
    pub keys: Vec<KeySummary>,
    /// Those that a live roster of `team` lists, or any by this device, and the one in force does not.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropped_from_team: Vec<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeviceList {
    /// Roots, admins and devices, by scope and then by label.
    pub devices: Vec<KeySummary>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `from` for the next page.
    #[serde(default)]
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TeamList {
    pub teams: Vec<ListedTeam>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `from` for the next page.
    #[serde(default)]
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ListedTeam {
    pub team: Scope,
    pub roster: Option<InForce>,
    /// Whether its highest version is in conflict.
    pub in_conflict: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevocationList {
    /// Of roots, admins and devices, the last to arrive first.
    pub revocations: Vec<ListedRevocation>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `from` for the next page.
    #[serde(default)]
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ListedRevocation {
    pub id: FactId,
    pub revoked: KeySummary,
    pub by: KeySummary,
    /// As its signer claims.
    #[schema(value_type = u32)]
    pub date: Date,
}
