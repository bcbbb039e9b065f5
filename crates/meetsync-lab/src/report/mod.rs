//! Sums a history up: as `report.json`, as `report.html`, and in a few lines for the terminal.

mod figures;
pub(crate) mod page;
pub(crate) mod plots;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use itertools::Itertools;
use maud::Markup;
use serde::{Deserialize, Serialize};

use crate::history::{FloodBytes, MeetingRecord, Record, Seen};
use crate::link::Shape;
use crate::scenario::Header;
use crate::world::WorldSpec;

pub use figures::{Distribution, Figures, LARGE_DIFFERENCE, median};

const FLOOD_ROWS_IN_SUMMARY: usize = 6;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub speed: f64,
    pub world: WorldSpec,
    pub nodes: usize,
    pub events: usize,
    pub seconds: f64,
    /// Empty when every promise and every `expect` held.
    pub violations: Vec<Violation>,
    #[serde(flatten)]
    pub figures: Figures,
    /// The same figures for each kind of link, the most used first.
    pub by_link: Vec<LinkFigures>,
    pub revocations: Vec<Spread>,
    /// For each flooder and node, the most of its junk from peers that the node held at once. The largest first.
    pub flood_bytes: Vec<FloodBytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub line: usize,
    pub what: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkFigures {
    pub link: Shape,
    #[serde(flatten)]
    pub figures: Figures,
}

/// How the fact of a `revoke` event went round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spread {
    pub line: usize,
    pub key: String,
    /// When each node that came to hold it first did, earliest first.
    pub reached_ms: Vec<f64>,
}

impl Report {
    pub fn new(header: &Header, speed: f64, history: &[Record]) -> Self {
        let meetings = meetings(history);
        let mut by_link: Vec<LinkFigures> = (meetings.iter().map(|meeting| meeting.link))
            .unique_by(Shape::to_string)
            .map(|link| {
                let on_link = meetings.iter().copied().filter(|meeting| meeting.link == link).collect_vec();
                LinkFigures { link, figures: Figures::of(&on_link) }
            })
            .collect();
        by_link.sort_by_key(|link| Reverse(link.figures.meetings));
        let violations = history.iter().flat_map(|record| {
            record.violations.iter().map(|what| Violation { line: record.line, what: what.clone() })
        });
        Self {
            scenario: header.name.clone(),
            seed: header.seed,
            speed,
            world: header.world,
            nodes: header.nodes.names().len(),
            events: history.len(),
            seconds: history.iter().map(|record| record.start_ms + record.ms).fold(0.0, f64::max).round()
                / 1000.0,
            violations: violations.collect(),
            figures: Figures::of(&meetings),
            by_link,
            revocations: spreads(history),
            flood_bytes: (history.iter().flat_map(|record| &record.flood_bytes))
                .sorted_by_key(|taken| Reverse(taken.bytes))
                .unique_by(|taken| (&taken.flooder, &taken.node))
                .cloned()
                .collect(),
        }
    }

    pub fn write(&self, history: &[Record], folder: &Path) -> Result<()> {
        let json = serde_json::to_string_pretty(self)? + "\n";
        write(&folder.join("report.json"), &json)?;
        self.write_page(history, None, folder)
    }

    /// A `story` comes before all the figures.
    pub fn write_page(&self, history: &[Record], story: Option<Markup>, folder: &Path) -> Result<()> {
        write(&folder.join("report.html"), &page::render(self, &meetings(history), story)?)
    }

    pub fn verdict(&self) -> String {
        match self.violations.len() {
            0 => "Every promise and every expectation held.".into(),
            1 => "1 violation.".into(),
            count => format!("{count} violations."),
        }
    }

    fn flood_rows(&self) -> Vec<(String, String)> {
        let row = |FloodBytes { flooder, node, facts, bytes }: &FloodBytes| {
            (format!("by {node}, of {flooder}"), format!("{:.3} MB in {facts} facts", *bytes as f64 / 1e6))
        };
        self.flood_bytes.iter().map(row).collect()
    }

    pub fn summary(&self) -> String {
        let Self { scenario, nodes, events, seconds, .. } = self;
        let mut lines = vec![format!("{scenario}: {events} events on {nodes} nodes in {seconds:.1} s")];
        for LinkFigures { link, figures } in &self.by_link {
            lines.push(format!("{link}:"));
            lines.extend(figures.rows().into_iter().map(|(label, value)| format!("  {label:31}{value}")));
        }
        if !self.flood_bytes.is_empty() {
            lines.push("the most junk taken from peers:".into());
            let rows = self.flood_rows().into_iter().take(FLOOD_ROWS_IN_SUMMARY);
            lines.extend(rows.map(|(label, value)| format!("  {label:31}{value}")));
        }
        lines.extend(self.violations.iter().map(|Violation { line, what }| format!("line {line}: {what}")));
        lines.push(self.verdict());
        lines.join("\n")
    }
}

fn write(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

fn meetings(history: &[Record]) -> Vec<&MeetingRecord> {
    history
        .iter()
        .filter_map(|record| if let Seen::Meeting(m) = &record.seen { Some(m) } else { None })
        .collect()
}

fn spreads(history: &[Record]) -> Vec<Spread> {
    let mut spreads = BTreeMap::new();
    let mut counted = HashSet::new();
    let in_order =
        history.iter().flat_map(|record| &record.learnt).sorted_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    for learnt in in_order.filter(|learnt| counted.insert((learnt.line, &learnt.node))) {
        let new = || Spread { line: learnt.line, key: learnt.key.clone(), reached_ms: Vec::new() };
        spreads.entry(learnt.line).or_insert_with(new).reached_ms.push(learnt.at_ms);
    }
    spreads.into_values().collect()
}
