//! Looking around, for people: none of it is refused when stale, so none of it is for deciding.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use meetsync::fact::Key;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct SearchQuery {
    /// The start of a key, or part of a label, of a nickname or of a team's name.
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Nicknames {
    pub names: BTreeMap<String, Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConsoleRequest {
    /// How long the console stays open. Zero closes it.
    pub for_seconds: u32,
    /// Opens it for one phone, over TLS, at this address of the device's. The phone can do nothing until it is paired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub phone: Option<Ipv4Addr>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleLink {
    /// It holds the secret that lets a browser in. `None` if the console is closed.
    pub url: Option<String>,
    /// For a phone: the SHA-256 of the certificate, which a person must compare with what the phone shows.
    pub fingerprint: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConsolePairing {
    /// The six digits that the phone shows. Spaces do not count.
    pub digits: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsolePaired {
    /// Always true. A phone that is not let in is an error.
    pub paired: bool,
}
