//! What a meeting came to.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fact::Key;
use crate::store::Generation;

/// The two ends of a link must take different sides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Dialer,
    Listener,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Each side holds all that the other held, but for the floods of revoked keys.
    Complete,
    /// All but the floods has crossed.
    Honest,
    /// It ended early. What crossed is kept.
    #[default]
    Cut,
    /// One side is revoked, or unknown to the other.
    Refused,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Report {
    pub outcome: Outcome,
    /// Why it was cut or refused, where that is known.
    pub reason: Option<String>,
    /// The key that the peer proved.
    pub peer: Option<Key>,
    /// Facts that were new here.
    pub facts_received: u64,
    pub facts_sent: u64,
    /// How many facts the peer said it held at the start, for showing progress.
    pub peer_facts: u64,
    pub bytes_received: u64,
    pub bytes_sent: u64,
    pub millis: u64,
}

/// A round whose digests agreed.
pub struct Conclusion {
    pub outcome: Outcome,
    pub peer_caught_up: bool,
    pub generation: Generation,
}

/// Evidence that this device holds what a trusted, caught-up peer held.
#[derive(Clone, Copy, Debug)]
pub struct Proof {
    /// Complete or honest.
    pub outcome: Outcome,
    pub as_of: Duration,
    pub generation: Generation,
}
