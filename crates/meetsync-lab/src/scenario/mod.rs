//! Scenario files as they are written. `docs/scenarios.md` describes them.

mod answers;
mod events;

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use meetsync_cli::Config;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::link::Shape;
use crate::world::WorldSpec;
pub use answers::{Answer, Outcome, Version};
pub use events::{Ask, AskRoster, Churn, Enroll, Event, Flood, Meet, OneOrMany, Revoke, Roster, Signing};

#[derive(Clone, Debug)]
pub struct Scenario {
    /// Of its text.
    pub hash: String,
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
        Self::of_lines(numbered(text), format!("{:.16}", blake3::hash(text.as_bytes()).to_hex()))
    }

    /// From some of the lines, with their numbers, of the scenario that has this `hash`. The header is the first.
    pub fn of_lines<'a>(
        mut numbered: impl Iterator<Item = (usize, &'a str)>,
        hash: String,
    ) -> Result<Self, ScenarioError> {
        let at = |line, error: serde_json::Error| ScenarioError { line, problem: error.to_string() };
        let (number, header) = numbered.next().unwrap_or((1, ""));
        let header = serde_json::from_str(header).map_err(|error| at(number, error))?;
        let lines = numbered.map(|(number, text)| {
            serde_json::from_str(text).map(|line| Line { number, ..line }).map_err(|error| at(number, error))
        });
        Ok(Self { hash, header, lines: lines.collect::<Result<_, _>>()? })
    }

    /// The fields of `text`, from which this was parsed, that mean nothing here, each with its line. A later
    /// version may have added them, so they are no error; but a misspelt `expect` would check nothing.
    pub fn unknown_fields(&self, text: &str) -> Vec<(usize, String)> {
        let understood = [json!(self.header)].into_iter().chain(self.lines.iter().map(|line| json!(line)));
        let unknown = |((number, text), understood): ((usize, &str), Value)| {
            let written = serde_json::from_str(text).unwrap_or_default();
            left_out(&written, &understood).into_iter().map(move |field| (number, field))
        };
        numbered(text).zip(understood).flat_map(unknown).collect()
    }
}

fn numbered(text: &str) -> impl Iterator<Item = (usize, &str)> {
    (1..).zip(text.lines()).filter(|(_, text)| !text.trim().is_empty())
}

fn left_out(written: &Value, understood: &Value) -> Vec<String> {
    let fields = written.as_object().into_iter().flatten();
    fields
        .flat_map(|(name, value)| {
            understood.get(name).map_or_else(|| vec![name.clone()], |inner| left_out(value, inner))
        })
        .collect()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    #[serde(rename = "scenario")]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub world: WorldSpec,
    pub nodes: Nodes,
    /// The nodes that begin on an earlier release.
    #[serde(default)]
    pub earlier: Vec<String>,
    /// Those that have just joined.
    #[serde(default)]
    pub new: Vec<String>,
    /// For a scope, the partial nodes that keep it.
    #[serde(default)]
    pub keep: BTreeMap<String, Vec<String>>,
    pub link: Option<Shape>,
    pub stale_after_s: Option<f64>,
}

impl Header {
    /// The nodes' settings. They listen on a free port of loopback.
    pub fn config(&self, speed: f64) -> anyhow::Result<Config> {
        anyhow::ensure!(speed.is_finite() && speed > 0.0, "the speed must be above 0");
        let usual = Config::default();
        let stale_after_s = self.stale_after_s.unwrap_or(usual.stale_after.as_secs_f64());
        Ok(Config {
            listen: std::net::SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into(),
            stale_after: Duration::try_from_secs_f64(stale_after_s / speed)
                .context("`stale_after_s` is no time")?,
            // The judges expect only the facts that the scenario signs.
            bulletin_every: None,
            // Thousands of nodes share one disk.
            disk_ballast_bytes: Some(0),
            ..usual
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    /// The header is line 1.
    #[serde(skip)]
    pub number: usize,
    pub at: Option<f64>,
    #[serde(flatten)]
    pub event: Event,
}

#[cfg(test)]
#[test]
fn a_misspelt_field_is_found_and_the_shipped_scenarios_have_none() {
    let unknown = |text: &str| Scenario::parse(text).unwrap().unknown_fields(text);
    let misspelt = r#"{"scenario": "t", "world": {"regions": 1, "teams": 1, "team_size": 4, "facts": 0}, "nodes": 2}

{"do": "meet", "a": "d0", "b": "d1", "seconds": 1, "expct": "refused", "link": {"rtt": 50}}"#;
    assert_eq!(unknown(misspelt), [(3, "expct".into()), (3, "rtt".into())]);
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/scenarios")).unwrap() {
        assert_eq!(unknown(&std::fs::read_to_string(entry.unwrap().path()).unwrap()), []);
    }
}
