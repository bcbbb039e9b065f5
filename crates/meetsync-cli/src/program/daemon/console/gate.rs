//! Access control for the console. Unlike the API's socket, its port is open to every user of the machine, to
//! every web page that one of them visits, and for a phone, to everyone on the hotspot.

use std::net::SocketAddr;

use axum::http::header::{self, HeaderName};
use axum::http::{HeaderMap, HeaderValue, Method};
use meetsync_cli::api::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

/// All of the API that the page needs. A leaked link cannot dial out, write files or export the store.
const READS: &[&str] = &[
    "activity",
    "conflicts",
    "coverage",
    "cut-off",
    "devices",
    "earlier-keys",
    "events",
    "explain",
    "facts",
    "fleet",
    "later-keys",
    "meetings",
    "move-plan",
    "names",
    "peers",
    "reach",
    "replaced-keys",
    "revocation-plan",
    "revocation-preview",
    "roster-history",
    "search",
    "status",
    "successor-roster",
    "team",
];
const POSTS: &[&str] =
    &["/v1/earlier-keys", "/v1/revocations", "/v1/rosters", "/v1/summaries", "/v1/urgent-export"];

pub const DIGITS: usize = 6;

const WRONG_SECRET: &str = "the console's secret is missing or wrong; run `meetsync console` for a new link";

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

#[derive(Clone, Serialize, Deserialize)]
pub struct Gate {
    host: String,
    origin: String,
    token: String,
    /// Only for a phone. Its link is on a screen that others can photograph, so it holds no token, but a code
    /// that gives the token once.
    code: Option<String>,
    is_code_used: bool,
    /// Only for a phone, until it is paired. The phone that has used the code shows these, and its token is void until
    /// they are typed on the device. Whoever has only photographed the code cannot type there.
    digits: Option<String>,
}

/// Why a phone was not paired.
pub enum NotPaired {
    /// No link is waiting for digits.
    NotWaiting,
    /// The token is now void for good.
    WrongDigits,
}

impl Gate {
    pub fn for_this_machine(address: SocketAddr) -> Result<Self, getrandom::Error> {
        let (host, origin) = (address.to_string(), format!("http://{address}"));
        Ok(Self { host, origin, token: secret()?, code: None, is_code_used: false, digits: None })
    }

    pub fn for_phone(address: SocketAddr) -> Result<Self, getrandom::Error> {
        Ok(Self {
            origin: format!("https://{address}"),
            code: Some(secret()?),
            digits: Some(format!("{:0DIGITS$}", getrandom::u64()? % 10_u64.pow(DIGITS as u32))),
            ..Self::for_this_machine(address)?
        })
    }

    /// The secret goes in the URL's fragment, which a browser never sends. A cookie would be sent to every
    /// other port of the address.
    pub fn link(&self) -> String {
        match &self.code {
            Some(code) => format!("{}/#code={code}", self.origin),
            None => format!("{}/#token={}", self.origin, self.token),
        }
    }

    /// Run for every request. Checking `Host` stops DNS rebinding, where a page points its own name at this
    /// address.
    pub fn check_origin(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let is_own_host = headers.get(header::HOST).is_some_and(|host| *host == self.host);
        let is_own_origin = headers.get(header::ORIGIN).is_none_or(|origin| *origin == self.origin);
        require(
            is_own_host && is_own_origin,
            "the console answers only its own page; open the link that `meetsync console` prints",
        )
    }

    /// For every request but those for the page's files, which hold nothing of this device.
    pub fn check_token(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        require(
            self.digits_for(headers)?.is_none(),
            "this phone is not paired yet; type its six digits on the device",
        )
    }

    /// What the bearer of the token has yet to get typed on the device, if anything.
    pub fn digits_for(&self, headers: &HeaderMap) -> Result<Option<&str>, ApiError> {
        require(!self.token.is_empty(), "this link has been closed; make a new code on the device")?;
        require(bears(headers, &self.token), WRONG_SECRET).map(|()| self.digits.as_deref())
    }

    /// There is one try, so a stranger's phone gets in by chance once in a million.
    pub fn pair(&mut self, typed: &str) -> Result<(), NotPaired> {
        let digits = self.digits.take().filter(|_| !self.token.is_empty()).ok_or(NotPaired::NotWaiting)?;
        if !(self.is_code_used && digits == typed) {
            (self.token, self.is_code_used) = (String::new(), true);
            return Err(NotPaired::WrongDigits);
        }
        Ok(())
    }

    /// Trades the code for the token. If the code has been used already, one of the two users is a stranger
    /// and nothing says which, so this voids the token and returns `None`.
    pub fn trade_code(&mut self, headers: &HeaderMap) -> Result<Option<String>, ApiError> {
        require(self.code.as_ref().is_some_and(|code| bears(headers, code)), WRONG_SECRET)?;
        if std::mem::replace(&mut self.is_code_used, true) {
            self.token.clear();
            return Ok(None);
        }
        Ok(Some(self.token.clone()))
    }
}

fn secret() -> Result<String, getrandom::Error> {
    let mut secret = [0; 16];
    getrandom::fill(&mut secret).map(|()| hex::encode(secret))
}

fn bears(headers: &HeaderMap, secret: &str) -> bool {
    let given =
        headers.get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    !secret.is_empty() && given.is_some_and(|given| given.ct_eq(secret.as_bytes()).into())
}

pub fn check_endpoint(method: &Method, path: &str) -> Result<(), ApiError> {
    let name = path.strip_prefix("/v1/").and_then(|rest| rest.split('/').next());
    let is_read = method == Method::GET && name.is_some_and(|name| READS.contains(&name));
    require(
        is_read || (method == Method::POST && POSTS.contains(&path)) || path.starts_with("/console/"),
        "the console has no use for this; use the API's socket",
    )
}

pub fn protect(headers: &mut HeaderMap) {
    headers.extend(PROTECTIONS.map(|(name, value)| (name, HeaderValue::from_static(value))));
}

fn require(holds: bool, otherwise: &str) -> Result<(), ApiError> {
    if holds { Ok(()) } else { Err(ErrorCode::Forbidden.because(otherwise)) }
}
