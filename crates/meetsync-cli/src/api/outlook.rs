//! What this device has seen of the others: whom revocations have reached, and which teams it can answer for.

use meetsync::Staleness;
use meetsync::fact::{Key, Scope};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Agreed;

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

/// Whom one revocation has reached, by this device's own meetings since it started.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reach {
    pub key: Key,
    /// The peers that a meeting has shown to hold it, the latest first.
    pub reached: Vec<Reached>,
    /// The trusted admins and devices of this device's team and the key's team or region, of which no meeting has shown that.
    /// They may have it from someone else.
    pub yet_to_meet: Vec<Key>,
    /// Those of the same teams that it has cut off, and that are not rescued yet. They get no meeting, so nothing shows whether they have heard.
    pub cut_off: Vec<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reached {
    pub key: Key,
    /// How long ago that meeting began.
    pub age_seconds: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    /// Set if the device answers for every team. What it knows of each is then no older than this.
    pub all_teams: Option<Agreed>,
    /// Its own team, then those below it, then the others.
    pub teams: Vec<TeamCoverage>,
    /// Whether there may be more teams than are listed.
    pub more_teams: bool,
}

/// Whether the device would say which roster of a team is in force. Exactly one of `agreed` and `stale` is set.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TeamCoverage {
    pub team: Scope,
    pub agreed: Option<Agreed>,
    pub stale: Option<Staleness>,
    /// Set if the roster is agreed, and a question about one of its members would be refused all the same.
    #[serde(default)]
    pub member_stale: Option<Staleness>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CutOff {
    pub keys: Vec<Key>,
}
