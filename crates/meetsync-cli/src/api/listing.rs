//! Whole lists, for people and their spreadsheets. None is refused when stale, so none is for deciding.

use meetsync::fact::{Key, Scope};
use meetsync_admin::Gap;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::KeySummary;

/// What the facts that this device holds show.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Held<T> {
    #[serde(flatten)]
    pub shown: T,
    /// Set if another device may show more. What is missing here, or unknown, may then exist all the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gap: Option<Gap>,
}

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

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct HistoryQuery {
    pub team: Scope,
    /// The highest version to list, such as the `next` of the page before.
    pub from: Option<u64>,
    /// The most versions in the page: from 1 to 1,000, which is the default.
    pub limit: Option<usize>,
}
