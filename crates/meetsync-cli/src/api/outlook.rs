//! What this device has seen of the others: whom revocations have reached, and which teams it can answer for.

use std::time::Duration;

use meetsync::fact::Key;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Reach;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ReachQuery {
    /// A revoked key. By default, the last few that this device revoked, or that were in, above or below its team.
    pub key: Option<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reaches {
    pub revocations: Vec<Reach>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CutOff {
    pub keys: Vec<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FleetQuery {
    /// How long a fact counts as recent, such as `3days`. By default, a week.
    #[serde(default, with = "crate::duration::or_off", skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub within: Option<Duration>,
}
