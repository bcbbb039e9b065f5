//! The requests and responses of the local API. `docs/api.md` says what each promises.

mod access;
mod batches;
mod browsing;
mod bundles;
mod datagrams;
mod earlier_keys;
mod error;
mod facts;
mod fleet;
mod listing;
mod outlook;
mod problems;
mod signing;
mod watching;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use meetsync::fact::{Key, NetworkId, Scope};
use meetsync::{Clearance, InForce, Report};
use meetsync_admin::Conflict;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub use access::{
    AccessQuery, Decision, Hex, MustDisconnect, NewChallenge, Recipients, RecipientsQuery, SignedRequest,
    ToSign, ToVerify,
};
pub use batches::{BatchRevoked, Papers};
pub use browsing::{ConsoleLink, ConsolePaired, ConsolePairing, ConsoleRequest, Nicknames, SearchQuery};
pub use bundles::{BundleEnd, CaughtUp, CheckpointQuery, Vouched, VoucherBytes};
pub use datagrams::{Datagram, DatagramQuery};
pub use earlier_keys::{EndEarlierKeys, ReviewRequest, Reviews};
pub use error::{ApiError, ErrorBody, ErrorCode};
pub use facts::{Added, Arrivals, ArrivalsQuery, ExportQuery, FactList, FactResult, FactView, Fate};
pub use fleet::{BatchEnrolled, BatchRequest, LateCopyRequest, SuccessorConsentRequest, TakeoverRequest};
pub use listing::{Held, HistoryQuery, KeySummaries, ListQuery, SummariesRequest};
pub use meetsync::EarlierKeys;
pub use meetsync_admin::{
    Agreed, Coverage, DeviceList, Found, KeySummary, ListedRevocation, ListedTeam,
    MAX_LIST_ENTRIES as MAX_LISTED, Reach, Reached, RevocationList, TeamCoverage, TeamList, TeamView,
};
pub use outlook::{CutOff, FleetQuery, ReachQuery, Reaches};
pub use problems::{Problem, ProblemKind};
pub use signing::{
    AllowanceRequest, ConsentRequest, CosignRequest, EnrollRequest, Enrolled, RevokeRequest, RosterRequest,
    SuccessorQuery, WelcomeTicket,
};
pub use watching::{Attempt, Battery, EventsQuery, PastMeeting, PastMeetings, Peer, Peers, UnmetPeer};

/// The largest request body.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// The most facts in one request, and the most ids in one page of arrivals.
pub const MAX_FACTS: usize = 65_536;
/// The most conflicts in one page.
pub const MAX_CONFLICTS: usize = 1000;

/// The line that `meetsync serve --json` prints once it takes requests and meetings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ready {
    pub listen: SocketAddr,
    #[serde(serialize_with = "as_shown")]
    pub socket: PathBuf,
    pub network: NetworkId,
    pub key: Key,
    pub pid: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    #[serde(flatten)]
    pub device: meetsync::Status,
    /// Where peers can dial this device. `None` if a command opened the folder and no daemon runs.
    #[schema(value_type = Option<String>)]
    pub listen: Option<SocketAddr>,
    /// The listed peers that the daemon has never met, or did not meet at its last try.
    #[serde(default)]
    pub unmet_peers: Vec<UnmetPeer>,
    /// What stops news or answers now, each with its cause and cure. Only a daemon has any.
    #[serde(default)]
    pub problems: Vec<Problem>,
    /// Whether a flush, a merge or a repair is under way or waiting.
    pub maintaining: bool,
    /// Whether the key is encrypted, and this process has no file or terminal to get the passphrase from. A daemon could
    /// then not go on with a new key.
    #[serde(default)]
    pub lacks_passphrase: bool,
    /// The first few roster conflicts that are not settled.
    #[serde(flatten)]
    pub conflicts: Conflicts,
}

/// The long work that is under way.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    pub meetings: Vec<OpenMeeting>,
    pub audit: Option<Progress>,
    pub compaction: Option<Progress>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenMeeting {
    /// As it was asked for if this device dialed, and otherwise the peer's own.
    pub address: String,
    pub dialed: bool,
    /// How it stands so far.
    pub report: Report,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub done: u64,
    pub total: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct KeyQuery {
    pub key: Key,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TeamQuery {
    pub team: Scope,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TrustedQuery {
    pub key: Key,
    /// A time such as `72h`. A yes then needs a bulletin of at most that age, and is otherwise refused as stale.
    #[serde(default, with = "crate::duration::or_off", skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub news_within: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AllowedQuery {
    pub key: Key,
    pub team: Scope,
    /// A time such as `72h`. A yes then needs a bulletin of at most that age, and is otherwise refused as stale.
    #[serde(default, with = "crate::duration::or_off", skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub news_within: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ExplainQuery {
    pub key: Key,
    pub team: Option<Scope>,
}

/// A yes or a no. Stale is an error, so that no caller can take it for either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Trusted,
    Untrusted,
    Allowed,
    Denied,
}

impl Answer {
    pub fn is_yes(self) -> bool {
        matches!(self, Self::Trusted | Self::Allowed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    pub answer: Answer,
    #[serde(flatten)]
    pub agreed: Agreed,
    /// In a yes, the latest bulletin that clears the key. It is left out if none does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unrevoked_as_of: Option<Clearance>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RosterAnswer {
    pub roster: Option<InForce>,
    #[serde(flatten)]
    pub agreed: Agreed,
    /// The first page of the team's conflicts.
    #[serde(flatten)]
    pub conflicts: Conflicts,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ConflictsQuery {
    pub team: Option<Scope>,
    /// Leaves out the settled conflicts: those below the version in force.
    #[serde(default)]
    pub unsettled: bool,
    /// The `more_conflicts` of the page before.
    pub from: Option<String>,
    pub limit: Option<usize>,
}

/// A page of roster conflicts: by team, then highest version first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Conflicts {
    pub conflicts: Vec<Conflict>,
    /// Where the next page starts, if there is one.
    pub more_conflicts: Option<String>,
}

impl Conflicts {
    /// A place in the list, as `more_conflicts` gives it and `from` takes it.
    pub fn cursor_text(cursor: meetsync_admin::ConflictCursor) -> String {
        format!("{}:{}", cursor.team, cursor.version)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MeetRequest {
    /// `host` or `host:port`.
    pub address: String,
    /// Cuts the meeting this long after link-up.
    pub limit_ms: Option<u64>,
}

/// Both the request and its response.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Snapshot {
    /// An absolute path, where there is nothing yet or an empty folder.
    #[schema(value_type = String)]
    pub path: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct PrefixQuery {
    /// Hex digits.
    pub prefix: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyList {
    pub keys: Vec<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeysRequest {
    pub keys: Vec<Key>,
}

/// A folder's name need not be UTF-8, which JSON must be.
fn as_shown<S: serde::Serializer>(path: &std::path::Path, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&path.display())
}
