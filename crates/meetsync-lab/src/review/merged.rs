//! A scenario, its timetable and all the machines' histories, side by side.

use std::ops::Range;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::distributed::history::{Attempt, Held};
use crate::distributed::{History, Run, Timetable, WallMs, hash_of};
use crate::ledger::Ledger;
use crate::scenario::{Header, Scenario};
use crate::script::{Action, Compiled, Meeting, Script};

/// The network was split in two. A machine cannot tell that from a fault of the lab, so whoever split it says so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partition {
    /// The machines from this one on were cut off from those before it.
    pub boundary: usize,
    /// In seconds since the start.
    pub during_s: Range<u32>,
}

impl FromStr for Partition {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (boundary, during) = text.split_once('@')?;
            let (from, to) = during.split_once('-')?;
            Some(Self { boundary: boundary.parse().ok()?, during_s: from.parse().ok()?..to.parse().ok()? })
        };
        parse().ok_or("write it as MACHINE@FROM-TO, such as 50@300-480")
    }
}

/// What became of a meeting of the schedule.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Held(Held),
    Lost(Loss),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    #[strum(to_string = "with a machine down")]
    MachineDown,
    #[strum(to_string = "across the partition")]
    Partition,
    /// It stays in the ideal, and counts against every figure.
    #[strum(to_string = "for no known reason")]
    Unexplained,
}

pub struct Merged {
    pub header: Header,
    pub ledger: Ledger,
    pub script: Compiled,
    pub run: Run,
    pub timetable: Timetable,
    /// By machine.
    pub histories: Vec<Option<History>>,
    pub partition: Option<Partition>,
    /// By step.
    attempts: Vec<Option<Attempt>>,
}

impl Merged {
    pub fn read(path: &Path, folder: &Path, partition: Option<Partition>) -> Result<Self> {
        let found = History::read_all(folder)?;
        let run = found.iter().map(|history| &history.run).all_equal_value().ok().cloned();
        let run = run.with_context(|| format!("{} must hold the histories of one run", folder.display()))?;
        ensure!(run.scenario == hash_of(path)?, "these histories are not of {}", path.display());
        let scenario = Scenario::read(path)?;
        let (ledger, script) = Script::outline(&scenario)?;
        let timetable = Timetable::new(&script.steps, script.nodes.len(), run.machines, run.pace)?;
        let (mut histories, mut attempts) = (vec![None; run.machines], vec![None; script.steps.len()]);
        for history in found {
            for &(step, attempt) in &history.meetings {
                *attempts
                    .get_mut(step as usize)
                    .context("a history tells of a meeting that is not scheduled")? = Some(attempt);
            }
            let place = histories.get_mut(history.machine).filter(|place| place.is_none());
            *place.context("two histories are of one machine; keep the later")? = Some(history);
        }
        Ok(Self { header: scenario.header, ledger, script, run, timetable, histories, partition, attempts })
    }

    /// Every meeting of the schedule, in order, with its step.
    pub fn meetings(&self) -> impl Iterator<Item = (usize, &Meeting, Fate)> {
        self.script.steps.iter().enumerate().filter_map(|(number, step)| match &step.action {
            Action::Meet(meeting) => Some((number, meeting, self.fate(number, meeting))),
            _ => None,
        })
    }

    pub fn fate(&self, step: usize, meeting: &Meeting) -> Fate {
        let during = self.during(step, meeting);
        let machines = meeting.sides.map(|device| self.timetable.machine_of(device));
        let is_split = |Partition { boundary, during_s }: &Partition| {
            (machines[0] < *boundary) != (machines[1] < *boundary)
                && during.end / 1000 >= during_s.start
                && during.start / 1000 < during_s.end
        };
        match self.attempts[step] {
            Some(Attempt::Held(held)) => Fate::Held(held),
            _ if !machines.iter().all(|&machine| self.was_up(machine, &during)) => {
                Fate::Lost(Loss::MachineDown)
            }
            _ if self.partition.as_ref().is_some_and(is_split) => Fate::Lost(Loss::Partition),
            _ => Fate::Lost(Loss::Unexplained),
        }
    }

    /// From link-up until its time is up.
    pub fn during(&self, step: usize, meeting: &Meeting) -> Range<WallMs> {
        let late_ms = if let Some(Attempt::Held(held)) = self.attempts[step] { held.late_ms } else { 0 };
        let up = self.timetable.starts[step] + late_ms;
        up..up + meeting.limit.as_millis() as WallMs
    }

    /// When a step is in the schedule.
    pub fn hours(&self, step: usize) -> f64 {
        self.script.steps[step].at.unwrap_or_default().as_secs_f64() / 3600.0
    }

    pub fn was_up(&self, machine: usize, during: &Range<WallMs>) -> bool {
        let mut spans = self.histories[machine].iter().flat_map(|history| &history.up);
        spans.any(|up| up.start <= during.start && during.end <= up.end)
    }
}
