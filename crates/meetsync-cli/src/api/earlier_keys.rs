//! The keys that a device had before, and the requests that prove them.

use meetsync::fact::Key;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReviewRequest {
    /// As tickets.
    pub requests: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reviews {
    /// One for each request, in their order.
    pub reviews: Vec<meetsync::RequestReview>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EndEarlierKeys {
    /// The device's present key.
    pub key: Key,
    /// Those of `to_end` that a person has been shown.
    pub keys: Vec<Key>,
}
