//! Letting a key act for a team, and signed requests.

use std::time::Duration;

use meetsync::fact::{Challenge, Key, Scope};
use meetsync::{Clearance, Denial, Need};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Agreed;

/// Any bytes, in hex.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^([0-9a-fA-F]{2})*$")]
pub struct Hex(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AccessQuery {
    pub key: Key,
    pub team: Scope,
    #[serde(default)]
    #[param(inline)]
    pub need: Need,
    /// A time such as `72h`. A yes then needs a bulletin of at most that age, and is otherwise refused as stale.
    #[serde(default, with = "crate::duration::or_off", skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub news_within: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct MustDisconnect {
    /// False is no permission, and lets nobody in.
    pub must_disconnect: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewChallenge {
    pub challenge: Challenge,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ToSign {
    /// The device that the request is meant for. Do not take its key from whoever hands over the challenge.
    pub verifier: Key,
    pub challenge: Challenge,
    pub team: Scope,
    /// Up to 8 KiB.
    pub body: Hex,
    /// Adds this key's chain and the team's roster, for a verifier that may lack them.
    // Off by default, since most verifiers hold those facts and the request grows. It saves a verifier that lacks
    // them from waiting for them (gain not measured): use it for a key or a roster that is new. See
    // journal/decisions/signed-requests.md.
    #[serde(default)]
    pub carry: bool,
    /// Adds the latest bulletin that clears this key, for a verifier that demands a recent one.
    // Off by default, since release 0.1.0 calls such a request malformed. It spares a verifier that is behind the
    // meetings to catch up: use it after a refusal for `no_recent_news`. See journal/decisions/bulletins.md.
    #[serde(default)]
    pub carry_bulletin: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedRequest {
    pub request: Hex,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ToVerify {
    pub request: Hex,
    pub team: Scope,
    #[serde(default)]
    pub need: Need,
    /// A time such as `72h`. A yes then needs a bulletin of at most that age, and is otherwise refused as stale.
    #[serde(default, with = "crate::duration::or_off", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub news_within: Option<Duration>,
}

/// A yes or a no. Stale is an error, so that no caller can take it for either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "answer", rename_all = "snake_case")]
pub enum Decision {
    Allowed {
        key: Key,
        /// That of a signed request.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        body: Option<Hex>,
        #[serde(flatten)]
        agreed: Agreed,
        /// The latest bulletin that clears the key. It is left out if none does.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        unrevoked_as_of: Option<Clearance>,
    },
    Denied {
        why: Denial,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RecipientsQuery {
    pub team: Scope,
    /// A time such as `72h`. Each key then needs a bulletin of at most that age, or all are refused as stale.
    #[serde(default, with = "crate::duration::or_off", skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub news_within: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Recipients {
    /// The keys on the roster in force that may act for the team.
    pub keys: Vec<Key>,
    /// The same keys in OpenSSH's form, as `age` takes them.
    pub recipients: Vec<String>,
}
