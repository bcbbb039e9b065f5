//! Scenario files as they are written. `docs/scenarios.md` describes them.

use std::fmt;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use meetsync::fact::Role;
use meetsync_cli::Config;
use serde::{Deserialize, Serialize};

use crate::link::Shape;
use crate::world::{FloodShape, WorldSpec};

#[derive(Clone, Debug)]
pub struct Scenario {
    pub header: Header,
    pub lines: Vec<Line>,
}

#[derive(Debug, thiserror::Error)]
#[error("line {line} of the scenario: {problem}. See docs/scenarios.md for the format")]
pub struct ScenarioError {
    pub line: usize,
    pub problem: String,
}

impl Scenario {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self::parse(&text)?)
    }

    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let at = |line, error: serde_json::Error| ScenarioError { line, problem: error.to_string() };
        let mut numbered = (1..).zip(text.lines()).filter(|(_, text)| !text.trim().is_empty());
        let (number, header) = numbered.next().unwrap_or((1, ""));
        let header = serde_json::from_str(header).map_err(|error| at(number, error))?;
        let lines = numbered.map(|(number, text)| {
            serde_json::from_str(text).map(|line| Line { number, ..line }).map_err(|error| at(number, error))
        });
        Ok(Self { header, lines: lines.collect::<Result<_, _>>()? })
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Header {
    #[serde(rename = "scenario")]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub world: WorldSpec,
    pub nodes: Nodes,
    pub link: Option<Shape>,
    pub stale_after_s: Option<f64>,
    pub max_flood_facts: Option<u64>,
}

impl Header {
    /// The nodes' settings. They listen on a free port of loopback.
    pub fn config(&self, speed: f64) -> anyhow::Result<Config> {
        anyhow::ensure!(speed.is_finite() && speed > 0.0, "the speed must be above 0");
        let usual = Config::default();
        let stale_after_s = self.stale_after_s.unwrap_or(usual.stale_after.as_secs_f64());
        Ok(Config {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            stale_after: Duration::try_from_secs_f64(stale_after_s / speed)
                .context("`stale_after_s` is no time")?,
            max_flood_facts: self.max_flood_facts.unwrap_or(usual.max_flood_facts),
            ..usual
        })
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub enum Nodes {
    First(u32),
    Named(Vec<String>),
}

impl Nodes {
    pub fn names(&self) -> Vec<String> {
        match self {
            Self::First(count) => (0..*count).map(|number| format!("d{number}")).collect(),
            Self::Named(names) => names.clone(),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Line {
    /// The header is line 1.
    #[serde(skip)]
    pub number: usize,
    pub at: Option<f64>,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, Deserialize, strum::IntoStaticStr)]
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
    Pause { node: String },
    Resume { node: String },
    Backup { node: String },
    Restore { node: String },
    Wipe { node: String },
    Wait { seconds: f64 },
}

/// What the three signing events have in common.
#[derive(Clone, Debug, Deserialize)]
pub struct Signing {
    pub by: String,
    pub name: Option<String>,
    pub via: Option<String>,
    pub to: Option<String>,
    #[serde(default)]
    pub tamper: bool,
}

#[derive(Clone, Debug, Deserialize)]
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

#[derive(Clone, Debug, Deserialize)]
pub struct Revoke {
    #[serde(flatten)]
    pub signing: Signing,
    pub key: String,
    #[serde(default)]
    pub cosigners: Vec<String>,
    pub enrollment: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Roster {
    #[serde(flatten)]
    pub signing: Signing,
    pub team: u32,
    pub version: i64,
    pub members: Vec<String>,
}

#[derive(Clone, Debug, Deserialize)]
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

#[derive(Clone, Debug, Deserialize)]
pub struct Flood {
    pub by: String,
    pub count: u32,
    pub to: OneOrMany<String>,
    pub shape: FloodShape,
    /// Whom a flood of rosters lists, if not the whole team.
    pub members: Option<Vec<String>>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Meet {
    pub a: String,
    pub b: String,
    pub seconds: f64,
    pub link: Option<Shape>,
    pub expect: Option<OneOrMany<Outcome>>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Ask {
    pub node: String,
    pub key: String,
    pub team: Option<u32>,
    pub expect: Option<OneOrMany<Answer>>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct AskRoster {
    pub node: String,
    pub team: u32,
    pub expect: Option<OneOrMany<Version>>,
    pub conflicts: Option<Vec<i64>>,
}

#[derive(Clone, Debug, Deserialize)]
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

/// How a meeting ended.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Outcome {
    Complete,
    Honest,
    Cut,
    Refused,
    Unreachable,
}

impl Outcome {
    /// Whether this is at least what was `expected`.
    pub fn meets(self, expected: Self) -> bool {
        self == expected || (self, expected) == (Self::Complete, Self::Honest)
    }

    /// Whether all but a flood's own facts crossed.
    pub fn is_synced(self) -> bool {
        self.meets(Self::Honest)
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
