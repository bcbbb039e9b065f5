//! What an event can come to, and so what it can `expect`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How a meeting ended.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Outcome {
    Complete,
    /// All crossed but a flood's own facts. The format keeps the word that its first version used.
    #[serde(rename = "honest", alias = "partial")]
    Partial,
    Cut,
    Refused,
    Unreachable,
}

impl Outcome {
    /// Whether this is at least what was `expected`.
    pub fn meets(self, expected: Self) -> bool {
        self == expected || (self, expected) == (Self::Complete, Self::Partial)
    }

    /// Whether all but a flood's own facts crossed.
    pub fn is_synced(self) -> bool {
        self.meets(Self::Partial)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Answer {
    Trusted,
    Untrusted,
    Allowed,
    Denied,
    Stale,
    /// The node was down or paused, or died before it answered.
    Unreachable,
}

/// The answer to `ask_roster`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Version {
    None,
    Stale,
    Unreachable,
    /// Counted from the team's last version in the world.
    #[serde(untagged)]
    InForce(i64),
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::None => f.write_str("none"),
            Self::Stale => f.write_str("stale"),
            Self::Unreachable => f.write_str("unreachable"),
            Self::InForce(version) => write!(f, "version {version}"),
        }
    }
}
