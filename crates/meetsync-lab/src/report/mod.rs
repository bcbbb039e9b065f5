//! Merges the histories of a run's machines, holds them against the ideal, and sums them up: as `report.json`, as
//! `report.html`, and in a few lines for the terminal.

mod felt;
mod figures;
mod floods;
mod groups;
mod ideal;
mod load;
mod merged;
mod page;
pub(crate) mod plots;
mod slowest;
mod spread;
#[cfg(test)]
mod tests;
mod time;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use itertools::Itertools;
use maud::Markup;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::history::{FloodBytes, MachineHistory};
use crate::link::Shape;
use crate::scenario::Scenario;
use crate::script::{Kind, Script};
use crate::timetable::WallMs;
use crate::world::WorldSpec;
use felt::Felt;
pub use figures::{Distribution, Figures, LinkCosts, Ratio, median};
use floods::FloodCost;
use groups::Group;
use load::Load;
pub use merged::{Hours, Partition};
use merged::{Loss, Merged};
use slowest::Slowest;
use spread::Spreading;
use time::TimeTable;

/// Of the (device, revocation) pairs that the ideal reaches, the share that must be no later than it.
const ON_TIME_TARGET: f64 = 0.999;
/// The same, if the ideal too brings no news to devices that are cut off.
const ON_TIME_IF_OWED_TARGET: f64 = 0.9999;
/// Of the devices that are due to answer about their own team, the share that must.
const ANSWERING_TARGET: f64 = 0.99;
/// Of those that run this release, the share that must answer about a member of a random other team.
const ANSWERING_ABOUT_OTHERS_TARGET: f64 = 0.995;
/// Of the (device, removal) pairs that the ideal reaches, the share that must be no later than it.
const REMOVALS_ON_TIME_TARGET: f64 = 0.99;
/// For the slowest 1% of revocations, over all meetings.
const ROUND_TRIPS_TARGET: f64 = 4.0;
/// The same, between devices of this release.
const UPGRADED_ROUND_TRIPS_TARGET: f64 = 2.0;
/// Of the meetings that had twice the time they needed, the share that must finish.
const FINISH_TARGET: f64 = 0.99;
const FLOOD_ROWS_IN_SUMMARY: usize = 6;
const VIOLATIONS_IN_SUMMARY: usize = 200;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub speed: f64,
    /// Set if the run followed a timetable. Only then is it held to the [targets](Self::targets).
    pub max_rate: Option<f64>,
    pub world: WorldSpec,
    pub nodes: usize,
    pub machines: usize,
    pub events: usize,
    pub seconds: f64,
    /// Empty when every promise and every `expect` held.
    pub violations: Vec<Violation>,
    /// How many privileged answers were held against the trust rules.
    pub answers_checked: u64,
    pub failures: Failures,
    /// Over all meetings but those that a failed machine or a partition prevented.
    #[serde(flatten)]
    pub figures: Figures,
    /// Over those in which neither side ran an earlier release.
    pub revoked_round_trips_if_upgraded: Distribution,
    /// The same figures for each kind of link, the most used first.
    pub by_link: Vec<LinkFigures>,
    /// Between whole devices, and where a side is partial.
    pub link_costs: Vec<LinkCosts>,
    pub partial_link_costs: Vec<LinkCosts>,
    pub groups: Vec<Group>,
    pub slowest_revocations: Slowest,
    pub spreading: Spreading,
    pub floods: Vec<FloodCost>,
    /// For each flooder and node, the most of its junk from peers that the node held at once. The largest first.
    pub flood_bytes: Vec<FloodBytes>,
    pub load: Load,
    /// Where the time went.
    #[serde(default)]
    pub time: TimeTable,
    /// A report of an earlier release has none.
    pub felt: Option<Felt>,
    #[serde(skip)]
    pictures: Pictures,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub line: usize,
    pub what: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failures {
    pub machines_that_rejoined: usize,
    /// With those that left no history.
    pub machines_that_never_came_back: usize,
    /// The upgrades that a machine's death interrupted, of those and all that were seen to end.
    pub interrupted_upgrades: Ratio,
    pub partition: Option<Partition>,
    pub lost_meetings: BTreeMap<Loss, usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkFigures {
    pub link: Shape,
    #[serde(flatten)]
    pub figures: Figures,
}

/// Those that are drawn from the meetings themselves.
#[derive(Clone, Debug, Default)]
struct Pictures {
    time_to_revocation: Option<String>,
    time_to_sync: Option<String>,
}

/// A table for people.
type Rows = Vec<(String, String)>;

impl Report {
    /// From every machine's history under `folder`.
    pub fn of_machines(
        scenario: &Scenario,
        folder: &Path,
        partition: Option<Partition>,
        hours: Option<Hours>,
    ) -> Result<Self> {
        let histories = MachineHistory::read_all(folder)?;
        let script = Script::outline(scenario, merged::run_of(&histories)?.speed.of_steps())?;
        let mut merged = Merged::new(scenario, &script, histories, partition)?;
        hours.into_iter().for_each(|hours| merged.keep_hours(hours));
        Self::of(scenario, merged)
    }

    pub fn new(
        scenario: &Scenario,
        script: &Script,
        histories: Vec<MachineHistory>,
        partition: Option<Partition>,
    ) -> Result<Self> {
        Self::of(scenario, Merged::new(scenario, script, histories, partition)?)
    }

    fn of(scenario: &Scenario, merged: Merged) -> Result<Self> {
        let (records, machines) = (&merged.records, &merged.machines);
        let counted = || merged.meetings().filter(|&(step, _)| !merged.is_excused(step));
        let meetings = counted().map(|(_, m)| m).collect_vec();
        let upgraded =
            counted().filter(|&(step, _)| !merged.has_earlier_release(step)).map(|(_, m)| m).collect_vec();
        let link_figures = |link| {
            let on_link = meetings.iter().copied().filter(|meeting| meeting.link == link).collect_vec();
            LinkFigures { link, figures: Figures::of(&on_link) }
        };
        let links = meetings.iter().map(|meeting| meeting.link).unique_by(Shape::to_string).collect_vec();
        let costs = |is_partial: bool| {
            let alike = counted().filter(|&(step, _)| {
                merged.has(step, Kind::is_partial) == is_partial
                    && !merged.has(step, |kind| kind == Kind::New)
            });
            let alike = alike.map(|(_, meeting)| meeting).collect_vec();
            links.iter().filter(|_| !alike.is_empty()).map(|&link| LinkCosts::of(link, &alike)).collect()
        };
        let violations = records.iter().flat_map(|record| {
            record.violations.iter().map(|what| Violation { line: record.line, what: what.clone() })
        });
        let flood_bytes = (records.iter().flat_map(|record| &record.flood_bytes))
            .sorted_by_key(|taken| Reverse(taken.bytes))
            .unique_by(|taken| (&taken.flooder, &taken.node))
            .cloned()
            .collect_vec();
        let spreading = Spreading::of(&merged);
        Ok(Self {
            scenario: scenario.header.name.clone(),
            seed: scenario.header.seed,
            speed: merged.run.speed.factor,
            max_rate: merged.run.speed.max_rate,
            world: scenario.header.world,
            nodes: merged.script.nodes.len(),
            machines: machines.len(),
            events: scenario.lines.len(),
            seconds: f64::from(merged.end) / 1e3,
            violations: violations.collect(),
            answers_checked: records.iter().map(|record| record.answers_checked).sum(),
            failures: Failures {
                machines_that_rejoined: machines.iter().filter(|machine| machine.up.len() > 1).count(),
                machines_that_never_came_back: (machines.iter())
                    .filter(|machine| machine.up.last().is_none_or(|up| up.end != WallMs::MAX))
                    .count(),
                interrupted_upgrades: machines.iter().flat_map(|it| &it.upgrades).copied().collect(),
                partition: merged.partition.clone(),
                lost_meetings: merged
                    .meetings()
                    .filter_map(|(step, _)| merged.loss(step))
                    .counts()
                    .into_iter()
                    .collect(),
            },
            figures: Figures::of(&meetings),
            revoked_round_trips_if_upgraded: Distribution::of(figures::revoked_round_trips(&upgraded)),
            by_link: links
                .iter()
                .copied()
                .map(link_figures)
                .sorted_by_key(|link| Reverse(link.figures.meetings))
                .collect(),
            link_costs: costs(false),
            partial_link_costs: costs(true),
            groups: groups::groups(&merged),
            slowest_revocations: Slowest::of(&merged),
            time: TimeTable::of(&merged, &spreading),
            spreading,
            floods: FloodCost::all(&merged, &flood_bytes),
            flood_bytes,
            load: Load::of(&merged),
            felt: Some(Felt::of(&merged)),
            pictures: Pictures {
                time_to_revocation: plots::time_to_revocation(&meetings)?,
                time_to_sync: plots::time_to_sync(&meetings)?,
            },
        })
    }

    /// Writes `report.json`, `report.html` with a `story` before its figures, and the chief plots.
    pub fn write(&self, out: &Path, story: Option<Markup>) -> Result<()> {
        let files = [
            ("report.json", Some(serde_json::to_string_pretty(self)? + "\n")),
            ("report.html", Some(page::render(self, story)?)),
            ("spreading.svg", plots::spreading(&self.spreading, plots::WIDE)?),
            ("each-revocation.svg", plots::each_revocation(&self.spreading)?),
        ];
        let write =
            |(name, text): (_, Option<String>)| text.map_or(Ok(()), |text| fs::write(out.join(name), text));
        let written = fs::create_dir_all(out).and_then(|()| files.into_iter().try_for_each(write));
        written.with_context(|| format!("cannot write the report in {}", out.display()))
    }

    /// What a fleet's run must show besides the promises, each with whether it does. Other runs have their `expect`.
    pub fn targets(&self) -> Vec<(bool, String)> {
        if self.max_rate.is_none() {
            return Vec::new();
        }
        let at_least = |target: f64, ratio: Ratio, what| {
            (ratio.share() >= target, format!("{ratio} {what}; the target is {}%", rounded(target * 100.0)))
        };
        let at_most = |target: f64, revoked: Distribution, what| {
            let [_, slowest, _] = revoked.percentiles(2);
            (
                revoked.p99.is_some_and(|p99| p99 <= target),
                format!("{what}: {slowest}; the target is {target}"),
            )
        };
        vec![
            at_least(
                ON_TIME_TARGET,
                self.spreading.on_time,
                "(device, revocation) pairs were no later than the ideal",
            ),
            at_least(ON_TIME_IF_OWED_TARGET, self.spreading.on_time_if_owed, "were, cut-off devices aside"),
            at_least(FINISH_TARGET, self.figures.finished, "meetings that had twice the floor finished"),
            at_least(
                ANSWERING_TARGET,
                self.load.answering_when_due,
                "times a device that had met a witness answered for its team",
            ),
            at_most(
                UPGRADED_ROUND_TRIPS_TARGET,
                self.revoked_round_trips_if_upgraded,
                "Round trips for the slowest 1% of revocations between upgraded devices",
            ),
            at_most(
                ROUND_TRIPS_TARGET,
                self.figures.revoked_round_trips,
                "The same, whatever their releases",
            ),
            at_least(
                ANSWERING_ABOUT_OTHERS_TARGET,
                self.load.answering_about_others,
                "times an upgraded device that had met a witness answered for another team",
            ),
            at_least(
                REMOVALS_ON_TIME_TARGET,
                self.spreading.removals_on_time,
                "(upgraded device, removal) pairs were no later than the ideal",
            ),
        ]
    }

    pub fn has_passed(&self) -> bool {
        self.violations.is_empty() && self.targets().iter().all(|(is_met, _)| *is_met)
    }

    fn verdict(&self) -> String {
        match self.violations.len() {
            0 => "Every promise and every expectation held.".into(),
            1 => "1 violation.".into(),
            count => format!("{count} violations."),
        }
    }

    fn flood_rows(&self, at_most: usize) -> Rows {
        let row = |FloodBytes { flooder, node, facts, bytes }: &FloodBytes| {
            (format!("by {node}, of {flooder}"), format!("{:.3} MB in {facts} facts", *bytes as f64 / 1e6))
        };
        self.flood_bytes.iter().take(at_most).map(row).collect()
    }

    fn flood_cost_rows(&self, at_most: usize) -> Rows {
        self.floods.iter().take(at_most).flat_map(FloodCost::rows).collect()
    }

    fn felt_rows(&self) -> Rows {
        self.felt.iter().flat_map(Felt::rows).collect()
    }

    fn fleet_rows(&self) -> Rows {
        let lost = self
            .failures
            .lost_meetings
            .iter()
            .map(|(loss, &n)| ("meetings lost".into(), format!("{} {loss}", count(n as u64))));
        let answers = ("privileged answers checked".into(), count(self.answers_checked).to_string());
        let upgrades = Some(self.failures.interrupted_upgrades).filter(|upgrades| upgrades.of > 0);
        let upgrades =
            upgrades.map(|upgrades| ("upgrades that a crash cut short".into(), upgrades.to_string()));
        self.spreading
            .rows()
            .into_iter()
            .chain(lost)
            .chain(upgrades)
            .chain([answers])
            .chain(self.load.rows())
            .collect()
    }

    pub fn summary(&self) -> String {
        let Self { scenario, nodes, events, seconds, .. } = self;
        let mut lines = vec![format!("{scenario}: {events} events on {nodes} nodes in {seconds:.1} s")];
        let mut add = |heading: &dyn std::fmt::Display, rows: Rows| {
            lines.extend((!rows.is_empty()).then(|| format!("{heading}:")));
            lines.extend(rows.into_iter().map(|(label, value)| format!("  {label:30} {value}")));
        };
        self.by_link.iter().for_each(|link| add(&link.link, link.figures.rows()));
        add(&"the most junk taken from peers", self.flood_rows(FLOOD_ROWS_IN_SUMMARY));
        if self.max_rate.is_some() {
            add(&"all links", self.figures.rows());
            let by_group =
                |group: &Group| Some((group.name.clone(), group.figures.revoked_round_trips.describe(2)?));
            add(&"round trips to revocation", self.groups.iter().filter_map(by_group).collect());
            add(&"the slowest 1% of revocations", self.slowest_revocations.rows());
            add(&"the floods", self.flood_cost_rows(FLOOD_ROWS_IN_SUMMARY));
            add(&"the fleet", self.fleet_rows());
            add(&"refusals to answer for one's own team", self.load.refusal_rows());
            add(&"what users feel", self.felt_rows());
        }
        lines.extend(self.max_rate.map(|_| self.time.to_string()));
        let violations = self.violations.iter().take(VIOLATIONS_IN_SUMMARY);
        lines.extend(violations.map(|Violation { line, what }| format!("line {line}: {what}")));
        let targets = self.targets().into_iter();
        lines.extend(
            targets.map(|(is_met, text)| format!("{} {text}.", if is_met { "met:   " } else { "MISSED:" })),
        );
        lines.push(self.verdict());
        lines.join("\n")
    }
}

/// Reads a `report.json`, or as much of one as `T` has fields for.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&text)
        .with_context(|| format!("{} is not this version's report.json", path.display()))
}

fn count(number: u64) -> indicatif::HumanCount {
    indicatif::HumanCount(number)
}

/// Keeps the report's file small.
fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
