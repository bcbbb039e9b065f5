//! Who may ask the console what. Unlike the API's socket, a port on loopback is open to every user of the
//! machine, and to every web page that one of them visits.

use std::net::SocketAddr;

use axum::http::header::{self, HeaderName};
use axum::http::{HeaderMap, HeaderValue, Method};
use meetsync_cli::api::{ApiError, ErrorCode};
use subtle::ConstantTimeEq;

/// All of the API that the page needs. A leaked link cannot enroll, sign rosters, dial out or write files.
const READS: &[&str] = &[
    "activity",
    "conflicts",
    "events",
    "explain",
    "facts",
    "meetings",
    "names",
    "peers",
    "revocation-plan",
    "revocation-preview",
    "search",
    "status",
    "team",
];
const WRITE: &str = "/v1/revocations";

/// The page may load only its own files, call only its own origin, and never turn text into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";

const PROTECTIONS: [(HeaderName, &str); 7] = [
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::X_FRAME_OPTIONS, "DENY"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "same-origin"),
    (header::CACHE_CONTROL, "no-store"),
    (HeaderName::from_static("cross-origin-opener-policy"), "same-origin"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

pub struct Gate {
    host: String,
    token: String,
}

impl Gate {
    pub fn new(address: SocketAddr) -> Result<Self, getrandom::Error> {
        let mut secret = [0; 16];
        getrandom::fill(&mut secret)?;
        Ok(Self { host: address.to_string(), token: hex::encode(secret) })
    }

    /// A browser sends a fragment to nobody. A cookie would go to every other port on loopback.
    pub fn link(&self) -> String {
        format!("http://{}/#token={}", self.host, self.token)
    }

    /// For every request. `Host` gives away a page that has pointed its own name at loopback.
    pub fn check_origin(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let is_own_host = headers.get(header::HOST).is_some_and(|host| *host == self.host);
        let is_own_origin =
            headers.get(header::ORIGIN).is_none_or(|origin| *origin == format!("http://{}", self.host));
        require(
            is_own_host && is_own_origin,
            "the console answers only its own page; open the link that `meetsync console` prints",
        )
    }

    /// For every request but those for the page's files, which hold nothing of this device.
    pub fn check_token(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let given =
            headers.get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        let is_right = given.is_some_and(|given| given.ct_eq(self.token.as_bytes()).into());
        require(is_right, "the console's secret is missing or wrong; run `meetsync console` for a new link")
    }
}

pub fn check_endpoint(method: &Method, path: &str) -> Result<(), ApiError> {
    let name = path.strip_prefix("/v1/").and_then(|rest| rest.split('/').next());
    let is_read = method == Method::GET && name.is_some_and(|name| READS.contains(&name));
    require(
        is_read || (method == Method::POST && path == WRITE),
        "the console can only look and revoke; use the API's socket",
    )
}

pub fn protect(headers: &mut HeaderMap) {
    headers.extend(PROTECTIONS.map(|(name, value)| (name, HeaderValue::from_static(value))));
}

fn require(holds: bool, otherwise: &str) -> Result<(), ApiError> {
    if holds { Ok(()) } else { Err(ErrorCode::Forbidden.because(otherwise)) }
}
