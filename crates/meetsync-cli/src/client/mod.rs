//! A blocking client for the local API. It keeps its connection open, and makes a new one when that is gone.

mod access;
mod admin;
mod datagrams;
mod fleet;
mod http;
mod in_parts;
mod listing;

use std::io;
use std::net::Ipv4Addr;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Cosignature, Fact, FactId, Key, Scope};
use meetsync::{Report, RevocationPlan};
use meetsync_admin::{Audit, Explanation};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::api::{self, ApiError, ErrorBody, ErrorCode};
use crate::folder::DeviceFolder;
use http::{HttpConnection, HttpRequest};
pub use in_parts::InParts;

/// A large load goes in requests of about this size, so that the daemon's memory stays small.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The request was not sent.
    #[error("no daemon answers ({0}); start `meetsync serve`")]
    NoDaemon(#[source] io::Error),
    /// The request may or may not have taken effect.
    #[error("the daemon did not finish its answer ({0}); see that it is running, and try again")]
    NoAnswer(#[source] io::Error),
    /// The request may or may not have taken effect.
    #[error(
        "the daemon's answer cannot be read ({0}); if it is of another release, stop it and start `meetsync serve` with this one"
    )]
    Unreadable(#[source] serde_json::Error),
    #[error(transparent)]
    Api(#[from] ApiError),
}

impl ClientError {
    /// The daemon's own code, if it answered.
    pub fn code(&self) -> Option<ErrorCode> {
        if let Self::Api(error) = self { Some(error.code) } else { None }
    }
}

type Result<T> = std::result::Result<T, ClientError>;

/// One request at a time. A clone has a connection of its own, and so has a forked process.
pub struct Client {
    dial: Arc<dyn Fn() -> io::Result<UnixStream> + Send + Sync>,
    timeout: Option<Duration>,
    connection: Option<HttpConnection>,
}

impl Clone for Client {
    fn clone(&self) -> Self {
        Self { dial: self.dial.clone(), timeout: self.timeout, connection: None }
    }
}

impl Client {
    /// A client of the daemon that serves this folder. It connects at the first request.
    pub fn new(folder: impl AsRef<Path>) -> Self {
        let folder = DeviceFolder::at(folder.as_ref());
        Self::over(move || folder.connect())
    }

    /// A client that gets its connections from `dial`.
    pub fn over(dial: impl Fn() -> io::Result<UnixStream> + Send + Sync + 'static) -> Self {
        Self { dial: Arc::new(dial), timeout: None, connection: None }
    }

    /// Gives up on a daemon that is silent for this long. By default a request waits for ever.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), connection: None, ..self }
    }

    pub fn status(&mut self) -> Result<api::Status> {
        self.get("/v1/status", ())
    }

    pub fn past_meetings(&mut self) -> Result<api::PastMeetings> {
        self.get("/v1/meetings", ())
    }

    pub fn peers(&mut self) -> Result<api::Peers> {
        self.get("/v1/peers", ())
    }

    pub fn search(&mut self, text: &str) -> Result<api::Found> {
        self.get("/v1/search", api::SearchQuery { text: text.to_owned() })
    }

    /// Opens the console for that long, or closes it if the time is zero.
    pub fn console(&mut self, time: Duration, phone: Option<Ipv4Addr>) -> Result<api::ConsoleLink> {
        let for_seconds = millis(time).div_ceil(1000).try_into().unwrap_or(u32::MAX);
        self.post("/v1/console", api::ConsoleRequest { for_seconds, phone })
    }

    /// Lets in the phone that shows these digits. Wrong ones close its link.
    pub fn pair_console(&mut self, digits: &str) -> Result<api::ConsolePaired> {
        self.post("/v1/console-pairing", api::ConsolePairing { digits: digits.to_owned() })
    }

    pub fn reach(&mut self, key: Option<Key>) -> Result<Vec<api::Reach>> {
        self.get("/v1/reach", api::ReachQuery { key }).map(|api::Reaches { revocations }| revocations)
    }

    /// The regions and teams, as this device has heard of them. Facts of the last `within`, or week, are recent.
    pub fn fleet(&mut self, within: Option<Duration>) -> Result<api::Held<meetsync_admin::Fleet>> {
        self.get("/v1/fleet", api::FleetQuery { within })
    }

    pub fn coverage(&mut self) -> Result<api::Coverage> {
        self.get("/v1/coverage", ())
    }

    /// The API's OpenAPI description.
    pub fn openapi(&mut self) -> Result<serde_json::Value> {
        self.get("/v1/openapi.json", ())
    }

    pub fn activity(&mut self) -> Result<api::Activity> {
        self.get("/v1/activity", ())
    }

    /// Is the key trusted or, with a team, allowed to act for it? A privileged request.
    pub fn check(&mut self, key: Key, team: Option<&Scope>) -> Result<api::Answer> {
        Ok(self.verdict(key, team)?.answer)
    }

    /// As [`Client::check`], saying how old the agreement behind the answer is, and with whom.
    pub fn verdict(&mut self, key: Key, team: Option<&Scope>) -> Result<api::Verdict> {
        self.verdict_within(key, team, None)
    }

    /// As [`Client::verdict`]. With `news_within`, a yes needs a bulletin of at most that age.
    pub fn verdict_within(
        &mut self,
        key: Key,
        team: Option<&Scope>,
        news_within: Option<Duration>,
    ) -> Result<api::Verdict> {
        match team.cloned() {
            None => self.get("/v1/trusted", api::TrustedQuery { key, news_within }),
            Some(team) => self.get("/v1/allowed", api::AllowedQuery { key, team, news_within }),
        }
    }

    /// Which roster is in force? A privileged request.
    pub fn roster(&mut self, team: &Scope) -> Result<api::RosterAnswer> {
        self.get("/v1/roster", api::TeamQuery { team: team.clone() })
    }

    /// The roster with each member's standing. It works when stale, so never decide by it.
    pub fn team(&mut self, team: &Scope) -> Result<api::TeamView> {
        self.get("/v1/team", api::TeamQuery { team: team.clone() })
    }

    pub fn conflicts(&mut self, query: &api::ConflictsQuery) -> Result<api::Held<api::Conflicts>> {
        self.get("/v1/conflicts", query)
    }

    pub fn explain(&mut self, key: Key, team: Option<&Scope>) -> Result<Explanation> {
        self.get("/v1/explain", api::ExplainQuery { key, team: team.cloned() })
    }

    /// The charter, then the enrollments down to `key`.
    pub fn credentials(&mut self, key: Key) -> Result<Vec<Fact>> {
        Ok(self.get::<api::FactList>("/v1/credentials", api::KeyQuery { key })?.facts)
    }

    /// Adds any number of raw facts, in as many requests as it takes, and returns a result for each.
    pub fn add_facts<F: AsRef<[u8]>>(&mut self, facts: &[F]) -> Result<Vec<api::FactResult>> {
        let mut parts = InParts::default();
        let results = parts.add_facts(self, facts)?;
        parts.finish().map(|()| results)
    }

    /// Adds a fact file in one request, and so in one commit.
    pub fn add_file(&mut self, file: &[u8]) -> Result<Vec<api::FactResult>> {
        let request = HttpRequest::post("/v1/facts", "application/octet-stream", file);
        Ok(self.send::<api::Added>(&request)?.results)
    }

    /// Has a fact file checked while another connection adds the one before it. Nothing is stored.
    pub fn check_file_ahead(&mut self, file: &[u8]) -> Result<()> {
        let request = HttpRequest::post("/v1/facts-ahead", "application/octet-stream", file);
        self.send::<serde::de::IgnoredAny>(&request).map(drop)
    }

    /// A valid fact, if the device holds it.
    pub fn fact(&mut self, id: FactId) -> Result<Option<api::FactView>> {
        match self.get(&format!("/v1/facts/{id}"), ()) {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(None),
            result => result.map(Some),
        }
    }

    /// The next page of facts that arrived since `after`. If there are none yet, it waits up to `wait`.
    pub fn arrivals(&mut self, after: u64, wait: Duration) -> Result<api::Arrivals> {
        self.get("/v1/arrivals", api::ArrivalsQuery { after, wait_ms: millis(wait), limit: None })
    }

    /// Dials `address` and returns when the meeting has ended, or has been cut at `limit`.
    pub fn meet(&mut self, address: impl ToString, limit: Option<Duration>) -> Result<Report> {
        self.post(
            "/v1/meetings",
            api::MeetRequest { address: address.to_string(), limit_ms: limit.map(millis) },
        )
    }

    pub fn audit(&mut self) -> Result<Audit> {
        self.post("/v1/audit", ())
    }

    /// `path` must be absolute.
    pub fn snapshot(&mut self, path: &Path) -> Result<api::Snapshot> {
        self.post("/v1/snapshots", api::Snapshot { path: path.to_owned() })
    }

    pub fn enroll(&mut self, request: &api::EnrollRequest) -> Result<api::Enrolled> {
        self.post("/v1/enrollments", request)
    }

    pub fn raise_allowance(&mut self, request: &api::AllowanceRequest) -> Result<api::FactView> {
        self.post("/v1/allowances", request)
    }

    pub fn welcome(&mut self, key: Key) -> Result<String> {
        Ok(self.get::<api::WelcomeTicket>("/v1/welcome", api::KeyQuery { key })?.welcome)
    }

    /// Hands the device a welcome that is for its own key.
    pub fn accept(&mut self, welcome: String) -> Result<api::FactList> {
        self.post("/v1/welcome", &api::WelcomeTicket { welcome })
    }

    pub fn sign_roster(&mut self, request: &api::RosterRequest) -> Result<api::FactView> {
        self.post("/v1/rosters", request)
    }

    pub fn plan_revocation(&mut self, key: Key) -> Result<RevocationPlan> {
        self.get("/v1/revocation-plan", api::KeyQuery { key })
    }

    pub fn cosign(
        &mut self,
        plan: &RevocationPlan,
        even_if: Option<meetsync::Standing>,
    ) -> Result<Cosignature> {
        self.post("/v1/cosignatures", api::CosignRequest { plan: plan.clone(), even_if })
    }

    pub fn revoke(&mut self, request: &api::RevokeRequest) -> Result<api::FactView> {
        self.post("/v1/revocations", request)
    }

    fn get<T: DeserializeOwned>(&mut self, path: &str, query: impl Serialize) -> Result<T> {
        let query =
            serde_urlencoded::to_string(query).map_err(|error| ErrorCode::BadRequest.because(error))?;
        self.send(&HttpRequest::get(&format!("{path}?{query}")))
    }

    fn post<T: DeserializeOwned>(&mut self, path: &str, body: impl Serialize) -> Result<T> {
        let body = serde_json::to_vec(&body).map_err(|error| ErrorCode::BadRequest.because(error))?;
        self.send(&HttpRequest::post(path, "application/json", &body))
    }

    fn send<T: DeserializeOwned>(&mut self, request: &HttpRequest) -> Result<T> {
        serde_json::from_slice(&self.exchange(request)?).map_err(ClientError::Unreadable)
    }

    /// The body of the answer.
    fn exchange(&mut self, request: &HttpRequest) -> Result<Vec<u8>> {
        let mut connection = match self.connection.take().filter(HttpConnection::is_usable) {
            Some(connection) => connection,
            None => (self.dial)()
                .and_then(|stream| HttpConnection::new(stream, self.timeout))
                .map_err(ClientError::NoDaemon)?,
        };
        let response = connection.exchange(request).map_err(ClientError::NoAnswer)?;
        if response.status != 200 {
            // The connection is dropped, since the daemon may not have read all of the request.
            let ErrorBody { mut error } =
                serde_json::from_slice(&response.body).map_err(ClientError::Unreadable)?;
            // This client asks only for what the daemon of its own release has.
            if error.code == ErrorCode::NoSuchEndpoint {
                error.message = "the daemon is of an earlier release; stop it, and restart `meetsync serve` with this one".into();
            }
            return Err(error.into());
        }
        self.connection = Some(connection);
        Ok(response.body)
    }
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
