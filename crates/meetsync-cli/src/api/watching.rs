//! What the device has been doing: events, past meetings, and the peers that it meets by itself.

pub use meetsync::transport::{Attempt, Peer};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::OpenMeeting;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct EventsQuery {
    /// The `id` of the last event that was dealt with. By default the stream starts at the present.
    pub after: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PastMeetings {
    /// The latest first.
    pub meetings: Vec<PastMeeting>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PastMeeting {
    /// When it ended, in seconds since 1970 by this device's clock.
    pub ended: u64,
    #[serde(flatten)]
    pub meeting: OpenMeeting,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Peers {
    /// Whether the device announces itself on the local network, and looks for others there.
    pub finding: bool,
    pub peers: Vec<Peer>,
    /// Whether it has been told that the battery is low.
    #[serde(default)]
    pub low_battery: bool,
    /// How much of the daily cap can be spent now. `None` without `metered_peers`.
    pub metered_bytes_left: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Battery {
    pub low: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnmetPeer {
    /// As it is written in the settings.
    pub address: String,
    /// Whether it has been met since the daemon started.
    pub met_before: bool,
    /// For people.
    pub reason: String,
}
