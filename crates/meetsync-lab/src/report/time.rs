//! Where the time went: in a carried revocation, in a whole meeting, in the fleet and on its machines.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::groups::has_steal;
use super::merged::{MachineLife, Merged};
use super::spread::Spreading;
use super::{Ratio, median, rounded};
use crate::history::{MeetingRecord, RevocationPhases, Sample, ThreadTime};
use crate::link::Shape;
use crate::scenario::Outcome;
use crate::timetable::WallMs;

/// The signature of a packed revocation, and the start of its key.
const REVOCATION_BYTES: u64 = 72;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeTable(pub Vec<Section>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Section {
    pub title: String,
    pub columns: Vec<String>,
    pub rows: Vec<(String, Vec<Option<f64>>)>,
}

type Held<'a> = (usize, &'a MeetingRecord);

impl TimeTable {
    pub fn of(merged: &Merged, spreading: &Spreading) -> Self {
        let held = merged.meetings().filter(|(_, m)| m.was_held() && m.outcome != Outcome::Refused);
        let held = held.collect_vec();
        let mut sections = vec![revocations(merged, &held), meetings(&held)];
        let undisturbed = held.iter().copied().filter(|&(step, _)| !has_steal(merged, step)).collect_vec();
        if undisturbed.len() < held.len() {
            let again = |section| Section { title: "  the same, with under 10% steal".into(), ..section };
            sections.insert(1, again(revocations(merged, &undisturbed)));
            sections.push(again(meetings(&undisturbed)));
        }
        sections.extend([phases(merged, spreading), machines(merged)]);
        Self(sections)
    }
}

impl Section {
    fn new(title: &str, columns: &[&str]) -> Self {
        Self { title: title.into(), columns: columns.iter().map(|&it| it.into()).collect(), rows: Vec::new() }
    }

    fn add(&mut self, name: &str, values: impl IntoIterator<Item = Option<f64>>) {
        self.rows.push((name.into(), values.into_iter().map(|value| value.map(rounded)).collect()));
    }

    /// The mean in each of the `groups`, over the meetings that have a `value`. Means add up, as medians do not.
    fn add_means(&mut self, name: &str, groups: &[Vec<Held>], value: impl Fn(&Held) -> Option<f64>) {
        self.add(name, groups.iter().map(|group| mean(group.iter().filter_map(&value))));
    }
}

/// The middle tenth and the slowest 1%, on the standard link and then on all. A miss is among the slowest.
fn typical_and_slowest<'a>(
    meetings: impl Iterator<Item = Held<'a>>,
    slowness: impl Fn(&MeetingRecord) -> Option<f64>,
) -> [Vec<Held<'a>>; 4] {
    let rank = |held: &Held| slowness(held.1).unwrap_or(f64::INFINITY);
    let all = meetings.sorted_by(|a, b| rank(a).total_cmp(&rank(b))).collect_vec();
    let standard = all.iter().copied().filter(|(_, m)| m.link == Shape::STANDARD).collect_vec();
    let typical = |all: &[Held<'a>]| all[all.len() * 45 / 100..(all.len() * 55).div_ceil(100)].to_vec();
    let slowest = |all: &[Held<'a>]| all[all.len() * 99 / 100..].to_vec();
    [typical(&standard), slowest(&standard), typical(&all), slowest(&all)]
}

const GROUPS: [&str; 4] = ["standard link: typical", "slowest 1%", "all links: typical", "slowest 1%"];

fn revocations(merged: &Merged, held: &[Held]) -> Section {
    let round_trips = |m: &MeetingRecord| Some(m.revoked_ms? / m.round_trip_ms()?);
    let groups = typical_and_slowest(held.iter().copied().filter(|(_, m)| m.is_carrier()), round_trips);
    let mut section = Section::new("a carried revocation, mean ms from link-up", &GROUPS);
    section.add("meetings", groups.iter().map(|group| Some(group.len() as f64)));
    section.add_means("  % that missed", &groups, |(_, m)| Some(percent_if(m.revoked_ms.is_none())));
    section
        .add_means("  % that could be split", &groups, |(_, m)| Some(percent_if(m.revoked_phases.is_some())));
    section.add_means("round trips", &groups, |(_, m)| round_trips(m));
    section.add_means("the limit: half a round trip, airtime, a sync", &groups, |&(step, m)| {
        let taker = merged.script.steps[step].nodes().into_iter().nth(m.revoked_phases?.taker)?;
        let sync_ms = merged.machines[merged.machine_of(taker)].fsync_ms.map_or(0.0, f64::from);
        Some(m.round_trip_ms()? / 2.0 + m.link.airtime_ms(REVOCATION_BYTES * m.carried) + sync_ms)
    });
    section.add_means("measured", &groups, |(_, m)| m.revoked_phases.and(m.revoked_ms));
    for (place, name) in RevocationPhases::NAMES.into_iter().enumerate() {
        let phase = |(_, m): &Held| Some(f64::from(m.revoked_phases?.tenths[place]) / 10.0);
        section.add_means(&format!("  {name}"), &groups, phase);
    }
    section
}

/// The slowest are those furthest above their floor.
fn meetings(held: &[Held]) -> Section {
    let timed = held.iter().copied().filter(|(_, m)| m.spent.is_some() && m.floor_ms().is_some());
    let groups = typical_and_slowest(timed, |m| Some(m.link_ms / m.floor_ms()?));
    let mut section = Section::new("a whole meeting, mean ms; threads are one side's", &GROUPS);
    section.add_means("% beside a flood", &groups, |(_, m)| Some(percent_if(!m.floods.is_empty())));
    section.add_means("facts moved", &groups, |(_, m)| Some(m.facts as f64));
    section.add_means("the limit: the floor for the honest facts", &groups, |(_, m)| m.floor_ms());
    section.add_means("until both had hung up, or the cut", &groups, |(_, m)| Some(m.link_ms));
    section.add_means("  on the air", &groups, |(_, m)| Some(m.link.airtime_ms(m.bytes)));
    for (place, name) in ThreadTime::NAMES.into_iter().enumerate() {
        let spent = |(_, m): &Held| Some(f64::from(m.spent?.0[place]) / 10.0);
        section.add_means(&format!("threads: {name}"), &groups, spent);
    }
    section
}

fn phases(merged: &Merged, spreading: &Spreading) -> Section {
    let mut section = Section::new("until so many were done", &["half", "90%", "the last"]);
    let mut add_seconds = |name, times: &dyn Fn(&MachineLife) -> Vec<WallMs>| {
        let times = merged.machines.iter().flat_map(times).sorted().map(|ms| f64::from(ms) / 1e3);
        section.add(name, shares(&times.collect_vec()));
    };
    add_seconds("machines set up, s", &|life| Vec::from_iter(life.set_up_ms));
    add_seconds("machines that played to the end, s", &|life| {
        let has_finished = life.up.last().is_some_and(|up| up.end == WallMs::MAX);
        Vec::from_iter(life.samples.last().filter(|_| has_finished).map(|sample| sample.at))
    });
    add_seconds("machines that rejoined, s", &|life| life.rejoins_ms.clone());
    for (side, name) in ["devices with the median revocation, min", "  in the ideal"].into_iter().enumerate()
    {
        let minutes = |share: usize| {
            let seconds = spreading.revocations.iter().map(|it| it.seconds_to_shares[side][share]);
            super::Distribution::of(seconds).p50.map(|seconds| seconds / 60.0)
        };
        section.add(name, (0..3).map(minutes));
    }
    let last = spreading.revocations.iter().map(|it| it.last_tenth_on_time);
    let last = last.fold(Ratio::default(), |sum, it| Ratio { hits: sum.hits + it.hits, of: sum.of + it.of });
    section
        .add("  % of the last tenth that only awaited a meeting", [None, None, Some(100.0 * last.share())]);
    section
}

fn machines(merged: &Merged) -> Section {
    let columns = ["median machine", "90% are under", "the highest"];
    let mut section = Section::new("% of a machine's cores, over the run", &columns);
    let mut add = |name, part: fn(&Sample) -> u64| {
        let percents = merged.machines.iter().filter_map(|life| {
            let sum = |part: fn(&Sample) -> u64| life.samples.iter().map(part).sum::<u64>() as f64;
            Some(100.0 * sum(part) / sum(|it| it.machine.total())).filter(|percent| percent.is_finite())
        });
        section.add(name, shares(&percents.sorted_by(f64::total_cmp).collect_vec()));
    };
    add("busy", |it| it.machine.busy());
    add("  computing: the devices", |it| it.devices_cpu_ms);
    add("  the lab, with its radios", |it| it.lab_cpu_ms);
    add("  tunnels, the kernel's workers and other programs", |it| {
        (it.machine.busy() - it.machine.stolen).saturating_sub(it.devices_cpu_ms + it.lab_cpu_ms)
    });
    add("  steal: kept by the host", |it| it.machine.stolen);
    add("  of all those, sending: the network's interrupts", |it| it.machine.interrupts);
    add("idle, waiting for the disk", |it| it.machine.disk);
    add("idle, waiting for a meeting or its link", |it| it.machine.idle);
    let busy = |life: &MachineLife| median(life.samples.iter().map(|it| it.machine_busy_percent.into()));
    let medians = merged.machines.iter().filter_map(busy).sorted_by(f64::total_cmp).collect_vec();
    section.add("busy in its median 5 s", shares(&medians));
    section
}

/// The values at half, at 90% and at the end of a sorted list.
pub fn shares(sorted: &[f64]) -> [Option<f64>; 3] {
    [50, 90, 100].map(|percent| sorted.get((sorted.len() * percent).div_ceil(100).checked_sub(1)?).copied())
}

fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    (count > 0.0).then(|| sum / count)
}

fn percent_if(is_so: bool) -> f64 {
    100.0 * f64::from(is_so)
}

impl fmt::Display for TimeTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = Vec::new();
        for Section { title, columns, rows } in &self.0 {
            lines.push(format!("{:56}{}", format!("{title}:"), columns.join(" | ")));
            for (name, values) in rows {
                let cell = |(value, column): (&Option<f64>, &String)| {
                    format!("{:>1$}", value.map_or("-".into(), |value| format!("{value:.1}")), column.len())
                };
                lines.push(format!("  {name:54}{}", values.iter().zip(columns).map(cell).join(" | ")));
            }
        }
        f.write_str(&lines.join("\n"))
    }
}
