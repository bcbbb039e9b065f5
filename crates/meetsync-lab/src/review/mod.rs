//! Merges the histories that the machines of a run left, and holds them against the promises and the ideal.

mod ideal;
mod load;
mod meetings;
mod merged;
mod page;
mod plots;
mod spread;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::distributed::Pace;
use crate::world::WorldSpec;
use load::Load;
pub use meetings::LinkCosts;
use meetings::Meetings;
use merged::Merged;
pub use merged::Partition;
use spread::Spreading;

/// Of the (device, revocation) pairs that the ideal reaches, the share that must be no later than it.
pub const ON_TIME_TARGET: f64 = 0.999;
/// Of the meetings that had twice the time they needed, the share that must finish.
pub const FINISH_TARGET: f64 = 0.99;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Review {
    pub scenario: String,
    pub world: WorldSpec,
    pub devices: usize,
    pub machines: usize,
    pub pace: Pace,
    pub schedule_hours: f64,
    pub wall_minutes: f64,
    pub failures: Failures,
    pub answers_checked: u64,
    pub violation_count: u64,
    /// The first few of each machine.
    pub violations: Vec<String>,
    pub spreading: Spreading,
    pub meetings: Meetings,
    pub load: Load,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failures {
    pub machines_without_history: usize,
    pub machines_that_rejoined: usize,
    pub machines_that_never_came_back: usize,
    pub partition: Option<Partition>,
}

impl Review {
    /// Reads every history under `folder`.
    pub fn of(scenario: &Path, folder: &Path, partition: Option<Partition>) -> Result<Self> {
        let merged = Merged::read(scenario, folder, partition)?;
        let histories = || merged.histories.iter().flatten();
        let violations = histories().flat_map(|history| {
            history.violations.iter().map(|what| format!("machine {}: {what}", history.machine))
        });
        let end = merged.timetable.end;
        Ok(Self {
            scenario: merged.header.name.clone(),
            world: merged.header.world,
            devices: merged.script.nodes.len(),
            machines: merged.run.machines,
            pace: merged.run.pace,
            schedule_hours: merged.timetable.schedule_s(end) / 3600.0,
            wall_minutes: f64::from(end) / 60_000.0,
            failures: Failures {
                machines_without_history: merged.run.machines - histories().count(),
                machines_that_rejoined: histories().filter(|history| history.up.len() > 1).count(),
                machines_that_never_came_back: histories()
                    .filter(|h| h.up.last().is_none_or(|up| up.end < end))
                    .count(),
                partition: merged.partition.clone(),
            },
            answers_checked: histories().map(|history| history.answers_checked).sum(),
            violation_count: histories().map(|history| history.violation_count).sum(),
            violations: violations.collect(),
            spreading: Spreading::of(&merged),
            meetings: Meetings::of(&merged),
            load: Load::of(&merged),
        })
    }

    /// Reads a `report.json`.
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&text)
            .with_context(|| format!("{} is not a fleet's report.json", path.display()))
    }

    /// What the run must show, each with whether it does.
    pub fn verdicts(&self) -> [(bool, String); 3] {
        let (pairs, ample) = (self.spreading.on_time, self.meetings.finished_with_twice_the_time);
        let promises = match self.violation_count {
            0 => format!(
                "No promise was broken; {} privileged answers were checked",
                count(self.answers_checked)
            ),
            broken => format!("Promises were broken {broken} times"),
        };
        [
            (self.violation_count == 0, promises),
            (
                pairs.reaches(ON_TIME_TARGET),
                format!("{pairs} (device, revocation) pairs were no later than the ideal"),
            ),
            (ample.reaches(FINISH_TARGET), format!("{ample} meetings that had twice the floor finished")),
        ]
    }

    pub fn has_passed(&self) -> bool {
        self.verdicts().iter().all(|(held, _)| *held)
    }

    pub fn summary(&self) -> String {
        let verdicts = self
            .verdicts()
            .map(|(held, text)| format!("{} {text}.", if held { "held:  " } else { "MISSED:" }));
        let tables = [self.spreading.rows(), self.meetings.rows(), self.load.rows()];
        let rows = tables.into_iter().flatten().map(|(label, value)| format!("  {label:38} {value}"));
        let lines = rows.chain(self.violations.iter().take(20).cloned()).chain(verdicts);
        lines.collect::<Vec<_>>().join("\n")
    }

    /// Writes `report.json`, `report.html` and the chief plot, `spreading.svg`.
    pub fn write(&self, out: &Path) -> Result<()> {
        let files = [
            ("report.json", serde_json::to_string(self)? + "\n"),
            ("report.html", page::render(self)?),
            ("spreading.svg", plots::spreading(&self.spreading)?),
        ];
        let write = |(name, text)| fs::write(out.join(name), text);
        let written = fs::create_dir_all(out).and_then(|()| files.into_iter().try_for_each(write));
        written.with_context(|| format!("cannot write the report in {}", out.display()))
    }
}

/// A table for people.
type Rows = Vec<(String, String)>;

/// So many of so many.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub hits: u64,
    pub of: u64,
}

impl Tally {
    pub fn share(self) -> f64 {
        self.hits as f64 / self.of.max(1) as f64
    }

    /// None of none reaches nothing.
    fn reaches(self, target: f64) -> bool {
        self.share() >= target
    }
}

impl FromIterator<bool> for Tally {
    fn from_iter<I: IntoIterator<Item = bool>>(all: I) -> Self {
        all.into_iter()
            .fold(Self::default(), |sum, hit| Self { hits: sum.hits + u64::from(hit), of: sum.of + 1 })
    }
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        // Rounded down, so that 100% means all.
        write!(f, "{} of {} ({:.3}%)", count(self.hits), count(self.of), (self.share() * 1e5).floor() / 1e3)
    }
}

fn count(number: u64) -> indicatif::HumanCount {
    indicatif::HumanCount(number)
}

/// Keeps the report's file small.
fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
