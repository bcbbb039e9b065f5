//! Looking around, for people: none of it is refused when stale, so none of it is for deciding.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use meetsync::fact::{Basis, Key, Label, Role, Scope};
use meetsync::{InForce, Staleness, Standing};
use meetsync_admin::Conflict;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Agreed;
use crate::labels::LabelWarning;

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct SearchQuery {
    /// The start of a key, or part of a label, of a nickname or of a team's name.
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Found {
    pub keys: Vec<KeySummary>,
    pub teams: Vec<Scope>,
    /// Whether there may be more than is listed.
    pub more: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeySummary {
    pub key: Key,
    pub standing: Standing,
    /// From its best enrollment, if it has one.
    pub role: Option<Role>,
    pub scope: Option<Scope>,
    pub sponsor: Option<Key>,
    /// Just as it was signed. Anyone can copy a label, so show it only with the scope and the key.
    pub label: Option<Label>,
    pub label_warning: Option<LabelWarning>,
    /// The label made safe to show, with its scope and any warning. Put it after the key's digits.
    pub caption: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Nicknames {
    pub names: BTreeMap<String, Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TeamView {
    pub team: Scope,
    /// Set if the device would refuse to say which roster is in force. All the rest may then be out of date.
    pub stale: Option<Staleness>,
    /// Set if the roster is agreed, and a question about one of its members would be refused all the same.
    #[serde(default)]
    pub member_stale: Option<Staleness>,
    /// Otherwise, what its answer would rest on.
    pub agreed: Option<Agreed>,
    pub roster: Option<InForce>,
    /// One for each member of the roster.
    pub members: Vec<KeySummary>,
    /// The first few, highest version first.
    pub conflicts: Vec<Conflict>,
    /// Names the roster and the conflicts above it. Give it back with an edit.
    pub basis: Basis,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConsoleRequest {
    /// How long the console stays open. Zero closes it.
    pub for_seconds: u32,
    /// Opens it for one phone, over TLS, at this address of the device's.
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
