//! The backlog, who can answer, memory and processor time, over the run.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::merged::Merged;
use super::{Distribution, Ratio, Rows, count, rounded};
use crate::catalog::FactSet;
use crate::history::{DiskUse, Refusals, SAMPLE_EVERY, Sample};
use crate::script::Action;
use crate::timetable::WallMs;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    pub most_devices_running: u64,
    /// All that the devices spent, and all that the links carried, over the meetings held.
    pub device_cpu_ms_per_side: f64,
    pub lab_cpu_ms_per_meeting: f64,
    pub bytes_per_meeting: f64,
    pub facts_per_meeting: f64,
    /// A device's own memory: the mean at the end, and the most that any had at any look.
    pub device_mib: f64,
    pub largest_device_mib: f64,
    pub machine_busy_percent: Distribution,
    /// How long after its step was due a link came up.
    pub late_ms: Distribution,
    /// Over all samples: of the running devices that had had a meeting of 3 s with a witness since their start, stolen
    /// ones and the flooders' teams aside, how many answered about their own team.
    pub answering_when_due: Ratio,
    /// The same for those of this release, about a member of a random other team.
    #[serde(default)]
    pub answering_about_others: Ratio,
    /// Over the same samples, and all running devices.
    pub refusals: BTreeMap<String, Refusals>,
    pub unshared_mb: UnsharedDisk,
    pub over_time: Vec<Moment>,
}

/// What a device's folder takes at the end, less the files that it shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnsharedDisk {
    pub without_junk: Distribution,
    pub with_junk: Distribution,
    /// These are in neither of the above.
    pub begun_on_earlier_release: Distribution,
}

/// Means over the machines that were up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub schedule_s: f64,
    pub devices_running: u64,
    /// The facts that exist and that a whole device lacks, floods aside.
    pub backlog: f64,
    pub flood_facts: f64,
    /// Of the running devices, and of those that were due to answer if there were any.
    pub percent_answering: f64,
    pub percent_answering_when_due: Option<f64>,
    pub device_mib: f64,
    pub machine_busy_percent: f64,
}

impl Load {
    pub fn of(merged: &Merged) -> Self {
        let samples = || merged.machines.iter().flat_map(|machine| &machine.samples);
        let held =
            merged.meetings().map(|(_, meeting)| meeting).filter(|meeting| meeting.was_held()).collect_vec();
        let per_meeting = |total: u64| rounded(total as f64 / held.len().max(1) as f64);
        let over_time = over_time(merged);
        let disks = |is_in: fn(&&DiskUse) -> bool| {
            let disks = merged.machines.iter().flat_map(|machine| &machine.disks).filter(is_in);
            Distribution::of(disks.map(|disk| Some(rounded(disk.unshared_kib as f64 * 1024e-6))))
        };
        Self {
            refusals: merged.refusals.clone(),
            unshared_mb: UnsharedDisk {
                without_junk: disks(|disk| !disk.began_earlier && !disk.has_junk),
                with_junk: disks(|disk| !disk.began_earlier && disk.has_junk),
                begun_on_earlier_release: disks(|disk| disk.began_earlier),
            },
            most_devices_running: over_time.iter().map(|moment| moment.devices_running).max().unwrap_or(0),
            device_cpu_ms_per_side: per_meeting(
                samples().map(|sample| sample.devices_cpu_ms).sum::<u64>() / 2,
            ),
            lab_cpu_ms_per_meeting: per_meeting(samples().map(|sample| sample.lab_cpu_ms).sum()),
            bytes_per_meeting: per_meeting(held.iter().map(|held| held.bytes).sum()),
            facts_per_meeting: per_meeting(held.iter().map(|held| held.facts).sum()),
            device_mib: over_time.last().map_or(0.0, |moment| moment.device_mib),
            largest_device_mib: rounded(
                samples().map(|sample| sample.largest_device_kib).max().unwrap_or(0) as f64 / 1024.0,
            ),
            answering_when_due: Ratio {
                hits: samples().map(|sample| u64::from(sample.due_and_answering)).sum(),
                of: samples().map(|sample| u64::from(sample.due_to_answer)).sum(),
            },
            answering_about_others: Ratio {
                hits: samples().map(|sample| u64::from(sample.answering_about_others)).sum(),
                of: samples().map(|sample| u64::from(sample.asked_about_others)).sum(),
            },
            late_ms: Distribution::of(merged.meetings().filter_map(|(step, meeting)| {
                Some(Some(rounded(meeting.up_ms? - f64::from(merged.starts[step]))))
            })),
            machine_busy_percent: Distribution::of(
                samples().map(|sample| Some(sample.machine_busy_percent.into())),
            ),
            over_time,
        }
    }

    pub fn rows(&self) -> Rows {
        let Self {
            device_cpu_ms_per_side: side,
            lab_cpu_ms_per_meeting: lab,
            device_mib,
            largest_device_mib,
            ..
        } = self;
        let busy = self.machine_busy_percent;
        let [p50, p99, max] = [busy.p50, busy.p99, busy.max].map(|percent| percent.unwrap_or(0.0));
        let rows = [
            ("most device processes at once", count(self.most_devices_running).to_string()),
            (
                "a meeting, on average",
                format!("{:.0} facts in {:.0} bytes", self.facts_per_meeting, self.bytes_per_meeting),
            ),
            ("processor time a meeting", format!("{side:.1} ms on each device, {lab:.1} ms in the lab")),
            (
                "a device's own memory",
                format!("{device_mib:.1} MiB on average at the end, {largest_device_mib:.1} at most"),
            ),
            ("a machine's processor, over 5 s", format!("p50 {p50}%, p99 {p99}%, max {max}% busy")),
            ("link-up late by, in ms", self.late_ms.describe(0).unwrap_or_default()),
        ];
        let disks = [
            ("unshared MB, without junk", self.unshared_mb.without_junk),
            ("  with junk", self.unshared_mb.with_junk),
            ("  begun on an earlier release", self.unshared_mb.begun_on_earlier_release),
        ];
        let disks = disks.into_iter().filter(|(_, disk)| disk.samples > 0).map(|(label, disk)| {
            let [p50, p99, max] = disk.percentiles(1);
            (label, format!("p50 {p50}, p99 {p99}, max {max} ({} devices)", disk.samples))
        });
        rows.into_iter().chain(disks).map(|(label, value)| (label.into(), value)).collect()
    }

    pub fn refusal_rows(&self) -> Rows {
        let row = |(reason, Refusals { all, when_due }): (&String, &Refusals)| {
            (reason.clone(), format!("{}, of which {} when due to answer", count(*all), count(*when_due)))
        };
        self.refusals.iter().map(row).collect()
    }
}

fn over_time(merged: &Merged) -> Vec<Moment> {
    let period = SAMPLE_EVERY.as_millis() as WallMs;
    let whole = (0..merged.script.nodes.len()).filter(|&device| merged.script.kind(device).is_whole());
    let shares = whole.counts_by(|device| merged.machine_of(device));
    // One look at each machine in each period.
    let mut periods = BTreeMap::<WallMs, BTreeMap<usize, Sample>>::new();
    for (machine, life) in merged.machines.iter().enumerate() {
        for sample in &life.samples {
            periods.entry(sample.at / period).or_default().insert(machine, *sample);
        }
    }
    let mut steps = merged.script.steps.iter().zip(&merged.starts).peekable();
    let mut made = FactSet::new();
    let moment = |(number, looks): (WallMs, BTreeMap<usize, Sample>)| {
        while let Some((step, _)) = steps
            .next_if(|(step, start)| **start <= number * period || !matches!(step.action, Action::Churn(_)))
        {
            if let Action::Churn(shares) = &step.action {
                shares.iter().for_each(|(_, facts)| made |= facts);
            }
        }
        let sum = |value: fn(&Sample) -> u64| looks.values().map(value).sum::<u64>() as f64;
        let devices =
            looks.keys().map(|machine| shares.get(machine).unwrap_or(&0)).sum::<usize>().max(1) as f64;
        let running = sum(|sample| sample.running.into());
        let due = sum(|sample| sample.due_to_answer.into());
        Moment {
            schedule_s: rounded(merged.schedule_s(number * period)),
            devices_running: running as u64,
            backlog: rounded((made.len() as f64 - sum(|sample| sample.facts) / devices).max(0.0)),
            flood_facts: rounded(sum(|sample| sample.flood_facts) / devices),
            percent_answering: rounded(100.0 * sum(|sample| sample.answering.into()) / running.max(1.0)),
            percent_answering_when_due: (due > 0.0)
                .then(|| rounded(100.0 * sum(|sample| sample.due_and_answering.into()) / due)),
            device_mib: rounded(sum(|sample| sample.devices_kib) / 1024.0 / running.max(1.0)),
            machine_busy_percent: rounded(
                sum(|sample| sample.machine_busy_percent.into()) / looks.len() as f64,
            ),
        }
    };
    periods.into_iter().map(moment).collect()
}
