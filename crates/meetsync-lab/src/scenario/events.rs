//! What a line of a scenario can do.

use meetsync::fact::Role;
use serde::{Deserialize, Serialize};

use super::answers::{Answer, Outcome, Version};
use crate::link::Shape;
use crate::world::FloodShape;

#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(tag = "do", rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    Enroll(Enroll),
    Revoke(Revoke),
    Roster(Roster),
    Give { facts: Vec<String>, to: String },
    Churn(Churn),
    Flood(Flood),
    Meet(Meet),
    Ask(Ask),
    AskRoster(AskRoster),
    Same { nodes: Vec<String> },
    Kill { node: String, after_ms: Option<f64> },
    Start { node: String },
    Upgrade { node: String },
    Pause { node: String },
    Resume { node: String },
    Backup { node: String },
    Restore { node: String },
    Wipe { node: String },
    Wait { seconds: f64 },
}

/// What the three signing events have in common.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signing {
    pub by: String,
    pub name: Option<String>,
    pub via: Option<String>,
    pub to: Option<String>,
    #[serde(default)]
    pub tamper: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enroll {
    #[serde(flatten)]
    pub signing: Signing,
    pub key: String,
    pub role: Role,
    pub scope: Option<String>,
    #[serde(default)]
    pub guardians: Vec<String>,
    pub quorum: Option<u8>,
    pub consent: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoke {
    #[serde(flatten)]
    pub signing: Signing,
    pub key: String,
    #[serde(default)]
    pub cosigners: Vec<String>,
    pub enrollment: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    #[serde(flatten)]
    pub signing: Signing,
    pub team: u32,
    pub version: i64,
    pub members: Vec<String>,
    /// The member whom it leaves out. The lab then follows its way through a fleet, as it does a revocation's.
    pub removes: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Churn {
    pub count: u32,
    pub to: Option<OneOrMany<String>>,
    #[serde(default)]
    pub age_days: f64,
    pub share: Option<f64>,
    /// How many members each roster replaces.
    #[serde(default)]
    pub roster_changes: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flood {
    pub by: String,
    pub count: u32,
    pub to: OneOrMany<String>,
    pub shape: FloodShape,
    /// Whom a flood of rosters lists, if not the whole team.
    pub members: Option<Vec<String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Meet {
    pub a: String,
    pub b: String,
    pub seconds: f64,
    pub link: Option<Shape>,
    pub expect: Option<OneOrMany<Outcome>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub node: String,
    pub key: String,
    pub team: Option<u32>,
    pub expect: Option<OneOrMany<Answer>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskRoster {
    pub node: String,
    pub team: u32,
    pub expect: Option<OneOrMany<Version>>,
    pub conflicts: Option<Vec<i64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum OneOrMany<T> {
    One(T),
    Many(Vec<T>),
}

impl<T> OneOrMany<T> {
    /// The items of a field that may also be left out.
    pub fn all(field: &Option<Self>) -> &[T] {
        field.as_ref().map_or(&[], Self::as_slice)
    }

    pub fn as_slice(&self) -> &[T] {
        match self {
            Self::One(item) => std::slice::from_ref(item),
            Self::Many(items) => items,
        }
    }
}
