//! A script, when its steps began, and all the machines' histories, side by side.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::history::{
    DiskUse, MachineEvent, MachineHistory, MeetingRecord, Record, Refusals, RunId, Sample, Seen,
};
use crate::scenario::Scenario;
use crate::script::{Action, Control, Kind, NodeRef, Script};
use crate::timetable::{Timetable, WallMs};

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

/// A stretch of the schedule.
#[derive(Clone, Debug)]
pub struct Hours(Range<f64>);

impl FromStr for Hours {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(from, to): (&str, &str)| Some(Self(from.parse().ok()?..to.parse().ok()?));
        text.split_once('-').and_then(parse).ok_or("write it as FROM-TO, such as 4-5")
    }
}

/// Why a meeting was not held.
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
    #[strum(to_string = "with no machine at fault")]
    Unexplained,
}

/// What one machine told of itself.
#[derive(Clone, Default)]
pub struct MachineLife {
    /// When it was playing: more than one span if it died and rejoined, and none if it left no history.
    pub up: Vec<Range<WallMs>>,
    pub samples: Vec<Sample>,
    pub fsync_ms: Option<u16>,
    pub disks: Vec<DiskUse>,
    /// For each upgrade, whether the machine died during it.
    pub upgrades: Vec<bool>,
    pub set_up_ms: Option<WallMs>,
    /// How long the lab took to bring its nodes back, for each rejoin.
    pub rejoins_ms: Vec<WallMs>,
}

pub struct Merged<'a> {
    pub script: &'a Script,
    pub run: RunId,
    pub machines: Vec<MachineLife>,
    pub partition: Option<Partition>,
    /// Of all machines, by line. Their meetings have been moved to `meetings`.
    pub records: Vec<Record>,
    /// When each step was due, or else when it began.
    pub starts: Vec<WallMs>,
    /// The steps that handed a node a fact which it did not acknowledge, and that were not made up for.
    pub failed_gives: HashSet<usize>,
    pub end: WallMs,
    pub refusals: BTreeMap<String, Refusals>,
    pub refusals_about_others: BTreeMap<String, u64>,
    /// The seconds of the schedule whose meetings are reported.
    window: Range<f64>,
    timetable: Option<Timetable>,
    /// The step at which each node is upgraded.
    upgrades: HashMap<NodeRef, usize>,
    /// By step. Every meeting of the script has one.
    meetings: Vec<Option<MeetingRecord>>,
}

impl<'a> Merged<'a> {
    pub fn new(
        scenario: &Scenario,
        script: &'a Script,
        histories: Vec<MachineHistory>,
        partition: Option<Partition>,
    ) -> Result<Self> {
        let run = run_of(&histories)?;
        ensure!(run.scenario == scenario.hash, "these histories are of another scenario");
        let timetable = Timetable::of(script, run.machines, run.speed)?;
        let lost = |action: &Action| match action {
            Action::Meet(meeting) => Some(MeetingRecord::lost(script, meeting)),
            _ => None,
        };
        let upgrades = script.steps.iter().enumerate().filter_map(|(number, step)| match step.action {
            Action::Control(node, Control::Upgrade) => Some((node, number)),
            _ => None,
        });
        let mut merged = Self {
            refusals: BTreeMap::new(),
            refusals_about_others: BTreeMap::new(),
            upgrades: upgrades.collect(),
            script,
            machines: vec![MachineLife::default(); run.machines],
            run,
            partition,
            records: Vec::new(),
            starts: timetable.as_ref().map_or(vec![0; script.steps.len()], |table| table.starts.clone()),
            failed_gives: HashSet::new(),
            end: timetable.as_ref().map_or(0, |table| table.end),
            window: 0.0..f64::INFINITY,
            timetable,
            meetings: script.steps.iter().map(|step| lost(&step.action)).collect(),
        };
        for MachineHistory { records, events } in histories {
            merged.add_machine(events)?;
            records.into_iter().try_for_each(|record| merged.add_record(record))?;
        }
        merged.records.sort_by_key(|record| record.line);
        Ok(merged)
    }

    fn add_machine(&mut self, events: Vec<MachineEvent>) -> Result<()> {
        let (mut life, mut number) = (MachineLife::default(), None);
        for event in events {
            match (event, life.up.last_mut()) {
                (MachineEvent::Joined { machine, at, fsync_ms, .. }, _) => {
                    life.fsync_ms = fsync_ms;
                    number = Some(machine);
                    life.up.push(at..at);
                }
                (MachineEvent::Sample(sample), Some(up)) => {
                    up.end = sample.at;
                    life.samples.push(sample);
                }
                (MachineEvent::Refusals(refusals), _) => {
                    for (reason, more) in refusals {
                        let count = self.refusals.entry(reason).or_default();
                        count.all += more.all;
                        count.when_due += more.when_due;
                    }
                }
                (MachineEvent::RefusalsAboutOthers(refusals), _) => {
                    for (reason, more) in refusals {
                        *self.refusals_about_others.entry(reason).or_default() += more;
                    }
                }
                (MachineEvent::Upgrade { interrupted, .. }, _) => life.upgrades.push(interrupted),
                (MachineEvent::Started { after_ms, is_set_up: true }, _) => life.set_up_ms = Some(after_ms),
                (MachineEvent::Started { after_ms, .. }, Some(_)) => life.rejoins_ms.push(after_ms),
                (MachineEvent::Disks(disks), _) => life.disks = disks,
                (MachineEvent::Finished, Some(up)) => up.end = WallMs::MAX,
                _ => {}
            }
        }
        // It was prepared, and never played.
        let Some(number) = number else { return Ok(()) };
        let place = self.machines.get_mut(number).filter(|place| place.up.is_empty());
        *place.context("two histories are of one machine; keep the later")? = life;
        Ok(())
    }

    fn add_record(&mut self, mut record: Record) -> Result<()> {
        let step = self.script.step_of(record.line);
        if self.timetable.is_none() {
            self.end = self.end.max((record.start_ms + record.ms).round() as WallMs);
            step.inspect(|&step| self.starts[step] = record.start_ms as WallMs);
            if matches!(&record.seen, Seen::Given { acknowledged, .. } if acknowledged.is_empty()) {
                self.failed_gives.extend(step);
            }
        }
        if let Seen::Meeting(meeting) = std::mem::replace(&mut record.seen, Seen::Nothing {}) {
            let place = step.and_then(|step| self.meetings[step].as_mut());
            *place.context("a history tells of a meeting that is not scheduled")? = meeting;
        }
        self.records.push(record);
        Ok(())
    }

    /// Leaves out the meetings and samples of the schedule's other hours.
    pub fn keep_hours(&mut self, Hours(hours): Hours) {
        self.window = hours.start * 3600.0..hours.end * 3600.0;
        let mut machines = std::mem::take(&mut self.machines);
        for life in &mut machines {
            life.samples.retain(|sample| self.window.contains(&self.schedule_s(sample.at)));
        }
        self.machines = machines;
    }

    pub fn is_reported(&self, step: usize) -> bool {
        self.window.contains(&self.step_s(step))
    }

    /// Every meeting that is reported, in order, with its step.
    pub fn meetings(&self) -> impl Iterator<Item = (usize, &MeetingRecord)> {
        let reported = self.meetings.iter().enumerate().filter(|&(step, _)| self.is_reported(step));
        reported.filter_map(|(step, meeting)| Some((step, meeting.as_ref()?)))
    }

    pub fn meeting(&self, step: usize) -> Option<&MeetingRecord> {
        self.meetings[step].as_ref()
    }

    /// `None` for a meeting that was held, and for any other step.
    pub fn loss(&self, step: usize) -> Option<Loss> {
        self.meeting(step).filter(|meeting| !meeting.was_held())?;
        let during = self.during(step);
        let machines =
            self.script.steps[step].nodes().into_iter().map(|node| self.machine_of(node)).collect_vec();
        let is_split = |Partition { boundary, during_s }: &Partition| {
            !machines.iter().map(|machine| machine < boundary).all_equal()
                && during.end / 1000 >= during_s.start
                && during.start / 1000 < during_s.end
        };
        Some(if !machines.iter().all(|&machine| self.was_up(machine, &during)) {
            Loss::MachineDown
        } else if self.partition.as_ref().is_some_and(is_split) {
            Loss::Partition
        } else {
            Loss::Unexplained
        })
    }

    /// Whether a failure of the machines or the network prevented a meeting.
    pub fn is_excused(&self, step: usize) -> bool {
        self.loss(step).is_some_and(|loss| loss != Loss::Unexplained)
    }

    /// Whether a node of this step then ran an earlier release.
    pub fn has_earlier_release(&self, step: usize) -> bool {
        self.script.steps[step].nodes().into_iter().any(|node| self.runs_earlier_release(node, step))
    }

    pub fn runs_earlier_release(&self, node: NodeRef, step: usize) -> bool {
        self.script.kind(node) == Kind::Earlier && self.upgrades.get(&node).is_none_or(|&at| at > step)
    }

    /// Whether a node of this step is of such a kind.
    pub fn has(&self, step: usize, is_such: impl Fn(Kind) -> bool) -> bool {
        self.script.steps[step].nodes().into_iter().any(|node| is_such(self.script.kind(node)))
    }

    /// From a meeting's link-up until its time is up.
    pub fn during(&self, step: usize) -> Range<WallMs> {
        let meeting = self.meeting(step);
        let up = meeting.and_then(|meeting| meeting.up_ms).map_or(self.starts[step], |ms| ms as WallMs);
        up..up.saturating_add(meeting.map_or(0, |meeting| (meeting.seconds * 1e3).round() as WallMs))
    }

    pub fn was_up(&self, machine: usize, during: &Range<WallMs>) -> bool {
        self.machines[machine].up.iter().any(|up| up.start <= during.start && during.end <= up.end)
    }

    pub fn machine_of(&self, node: NodeRef) -> usize {
        self.timetable.as_ref().map_or(0, |table| table.machine_of(node))
    }

    /// How far the typical node had got in the schedule.
    pub fn schedule_s(&self, wall: WallMs) -> f64 {
        let in_order = || f64::from(wall) / 1e3 * self.run.speed.factor;
        self.timetable.as_ref().map_or_else(in_order, |table| table.schedule_s(wall))
    }

    /// When a step is in the schedule.
    pub fn step_s(&self, step: usize) -> f64 {
        let written = self.script.steps[step].at.filter(|_| self.timetable.is_some());
        written.map_or_else(|| self.schedule_s(self.starts[step]), |at| at.as_secs_f64())
    }
}

pub fn run_of(histories: &[MachineHistory]) -> Result<RunId> {
    let events = histories.iter().flat_map(|history| &history.events);
    let mut runs = events
        .filter_map(|event| if let MachineEvent::Joined { run, .. } = event { Some(run) } else { None });
    runs.all_equal_value().ok().cloned().context("there must be histories, and all of one run")
}
