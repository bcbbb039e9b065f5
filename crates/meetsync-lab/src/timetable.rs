//! When, on the wall clock, each step of a scenario is played, and on which machine each device lives.
//!
//! Every machine works out the same timetable, so none ever waits for another, and one that dies holds up nobody.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::schedule::ENOUGH_ROUND_TRIPS;
use crate::script::{Action, Control, NodeRef, Script, Step};

/// Milliseconds of wall time since the start.
pub type WallMs = u32;

/// Neighbours are dealt out over this many machines: nearly every meeting crosses the network, and yet a range
/// of machines is a part of the map. It is odd, or some machines would get all the drivers and admins.
const MACHINES_PER_DISTRICT: usize = 25;
/// A meeting has its devices to itself for this long, or for 10 round trips if that is more, unless it is shorter.
const HEAD_START_MS: f64 = 1000.0;
/// Covers the differences between the machines' clocks.
const GAP_MS: f64 = 200.0;
const START_TAKES_MS: f64 = 2000.0;
const UPGRADE_TAKES_MS: f64 = 10_000.0;
const MINUTE_MS: f64 = 60_000.0;

/// How fast the schedule is played. A meeting's own length and link are never sped up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Playback {
    /// How many times as fast as it is written.
    pub factor: f64,
    /// How many meetings a second a machine may dial. With it, steps start by a [`Timetable`], which slows down
    /// wherever there would be more. Without, each waits for the earlier ones, as `docs/scenarios.md` says.
    pub max_rate: Option<f64>,
}

impl Playback {
    pub const AS_WRITTEN: Self = Self { factor: 1.0, max_rate: None };

    /// What the steps' times are divided by. A timetable starts from them as they are written.
    pub fn of_steps(self) -> f64 {
        if self.max_rate.is_some() { 1.0 } else { self.factor }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Timetable {
    /// For each step.
    pub starts: Vec<WallMs>,
    /// When the last meeting must be over.
    pub end: WallMs,
    /// The middle of the busiest minutes: the peak of a surge, if there is one.
    pub peak: WallMs,
    /// Wall times, each with the time that the typical device has then reached in the schedule.
    progress: Vec<(WallMs, f64)>,
    machines: usize,
    devices: usize,
    /// When each minute of the schedule begins, for a device that is not behind.
    minutes: Vec<f64>,
}

impl Timetable {
    /// Each device does its steps in the scenario's order, so news can take the same paths at any speed.
    /// `None` if `speed` asks for no timetable.
    pub fn of(script: &Script, machines: usize, speed: Playback) -> Result<Option<Self>> {
        let Some(max_rate) = speed.max_rate else {
            ensure!(machines == 1, "several machines need a --max-rate");
            return Ok(None);
        };
        let (steps, devices) = (&script.steps, script.nodes.len());
        ensure!(speed.factor > 0.0 && max_rate > 0.0, "--speed and --max-rate must be above 0");
        ensure!((1..=devices).contains(&machines), "there must be from 1 to {devices} machines");
        let mut table = Self {
            starts: Vec::new(),
            end: 0,
            peak: 0,
            progress: vec![(0, 0.0)],
            machines,
            devices,
            minutes: minutes(steps, speed.factor, max_rate * machines as f64),
        };
        // For each device: when its next step may begin, and when all its meetings are over.
        let (mut free, mut idle) = (vec![0.0_f64; devices], vec![0.0_f64; devices]);
        for step in steps {
            let (Some(at), []) = (step.at, &step.kills[..]) else {
                bail!(
                    "line {}: on many machines every event needs `at`, and none may have `after_ms`",
                    step.line
                )
            };
            let mut start = table.wall_ms(at);
            let (nodes, claim_ms, length_ms): (&[NodeRef], f64, f64) = match &step.action {
                Action::Churn(_) | Action::Flood { .. } => (&[], 0.0, 0.0),
                Action::Give { to, .. } => (to.as_slice(), GAP_MS, 0.0),
                Action::Meet(meeting) => {
                    let limit_ms = meeting.limit.as_secs_f64() * 1e3;
                    let enough_ms = ENOUGH_ROUND_TRIPS * meeting.link.rtt_ms.unwrap_or(0.0);
                    (&meeting.sides, limit_ms.min(enough_ms.max(HEAD_START_MS)), limit_ms)
                }
                Action::Control(node, Control::Kill) => {
                    start = start.max(idle[*node]);
                    (std::slice::from_ref(node), 0.0, 0.0)
                }
                Action::Control(node, Control::Start) => (std::slice::from_ref(node), START_TAKES_MS, 0.0),
                Action::Control(node, Control::Upgrade) => {
                    start = start.max(idle[*node]);
                    (std::slice::from_ref(node), UPGRADE_TAKES_MS, 0.0)
                }
                _ => {
                    bail!("line {}: `{}` cannot be played on many machines; use `run`", step.line, step.verb)
                }
            };
            start = nodes.iter().map(|&node| free[node]).fold(start, f64::max);
            for &node in nodes {
                free[node] = start + claim_ms + GAP_MS;
                idle[node] = idle[node].max(start + length_ms + GAP_MS);
            }
            table.starts.push(start as WallMs);
            table.end = table.end.max((start + length_ms + GAP_MS) as WallMs);
        }
        table.trace_progress(steps);
        Ok(Some(table))
    }

    /// The same times, for a script that has only these steps.
    pub fn only(&self, steps: &[usize]) -> Self {
        Self { starts: steps.iter().map(|&step| self.starts[step]).collect(), ..self.clone() }
    }

    pub fn machine_of(&self, device: NodeRef) -> usize {
        let share = self.devices.div_ceil(self.machines);
        let first = device / (share * MACHINES_PER_DISTRICT) * MACHINES_PER_DISTRICT;
        first + device % MACHINES_PER_DISTRICT.min(self.machines - first)
    }

    /// How far the typical device has got in the schedule, in seconds.
    pub fn schedule_s(&self, wall: WallMs) -> f64 {
        let next = self.progress.partition_point(|&(at, _)| at <= wall);
        let (from, from_s) = self.progress[next - 1];
        let Some(&(to, to_s)) = self.progress.get(next) else { return from_s };
        from_s + (to_s - from_s) * f64::from(wall - from) / f64::from(to - from)
    }

    /// Finds out from the meetings' starts how the fleet gets on, and when it is busiest.
    fn trace_progress(&mut self, steps: &[Step]) {
        let meetings =
            steps.iter().zip(&self.starts).filter(|(step, _)| matches!(step.action, Action::Meet(_)));
        let by_minute = meetings.map(|(step, &start)| (minute_of(step), start)).into_group_map();
        let most = by_minute.values().map(Vec::len).max().unwrap_or(0);
        let mut busiest = Vec::new();
        for (minute, mut starts) in by_minute.into_iter().sorted() {
            starts.sort_unstable();
            let typical = starts[starts.len() / 2].max(self.progress[self.progress.len() - 1].0);
            self.progress.push((typical, (minute as f64 + 0.5) * 60.0));
            busiest.extend((starts.len() * 3 >= most * 2).then_some(typical));
        }
        self.progress.push((self.end, (self.minutes.len() - 1) as f64 * 60.0));
        self.peak = busiest.get(busiest.len() / 2).copied().unwrap_or(0);
    }

    fn wall_ms(&self, at: Duration) -> f64 {
        let minutes = at.as_secs_f64() / 60.0;
        let (begins, ends) = (self.minutes[minutes as usize], self.minutes[minutes as usize + 1]);
        begins + (ends - begins) * minutes.fract()
    }
}

impl fmt::Display for Timetable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "the run lasts {} s, and is busiest {} s after its start",
            self.end / 1000,
            self.peak / 1000
        )
    }
}

/// Facts handed over in bulk at time 0 are the state that the run starts from.
pub fn is_setup(step: &Step) -> bool {
    step.at == Some(Duration::ZERO) && matches!(step.action, Action::Churn(_) | Action::Flood { .. })
}

fn minute_of(step: &Step) -> usize {
    step.at.unwrap_or_default().as_secs() as usize / 60
}

fn minutes(steps: &[Step], speed: f64, meetings_a_second: f64) -> Vec<f64> {
    let mut meetings = vec![0_u32; steps.iter().map(minute_of).max().unwrap_or(0) + 1];
    steps
        .iter()
        .filter(|step| matches!(step.action, Action::Meet(_)))
        .for_each(|step| meetings[minute_of(step)] += 1);
    let mut begins = vec![0.0];
    for count in meetings {
        let length = (MINUTE_MS / speed).max(1e3 * f64::from(count) / meetings_a_second);
        begins.push(begins[begins.len() - 1] + length);
    }
    begins
}
