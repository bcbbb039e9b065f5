//! Revocations with no connection.

use meetsync::fact::Key;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct DatagramQuery {
    /// A revoked key.
    pub key: Key,
    /// The most that the radio carries.
    pub max_bytes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Datagram {
    /// In hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub datagram: Vec<u8>,
}
