//! Samples of the machine while it plays. Processor time and memory come from Linux's `/proc`, and are 0 elsewhere.

use std::collections::{BTreeMap, HashMap};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, sleep};
use std::time::Instant;

use anyhow::Result;
use meetsync_cli::ClientError;
use serde_json::json;

use super::machine::Machine;
use super::node::{Glance, Node};
use crate::history::{MachineEvent, Refusals, SAMPLE_EVERY, Sample};
use system::{cpu_ms, machine_ticks, own_kib};

impl Machine<'_> {
    /// Samples from the run's start until `play` returns. The samples also show until when a machine was up.
    pub fn while_sampling(&self, play: impl FnOnce() -> Result<()>) -> Result<()> {
        let (is_playing, has_ended) = mpsc::channel::<()>();
        thread::scope(|scope| {
            let sampler = scope.spawn(move || {
                let (mut meter, mut next) = (Meter::default(), self.start.max(Instant::now()));
                sleep(next.saturating_duration_since(Instant::now()));
                meter.read(self.pids());
                loop {
                    next += SAMPLE_EVERY;
                    let woken = has_ended.recv_timeout(next.saturating_duration_since(Instant::now()));
                    self.sample(&mut meter)?;
                    if woken != Err(RecvTimeoutError::Timeout) {
                        return Ok(());
                    }
                }
            });
            let played = play();
            drop(is_playing);
            played.and(crate::join(sampler))
        })
    }

    fn sample(&self, meter: &mut Meter) -> Result<()> {
        let mut sample = Sample { at: self.ms_at(Instant::now()) as _, ..meter.read(self.pids()) };
        for Glance { facts, junk, .. } in self.nodes.values().map(|node| *node.glance.lock()) {
            sample.facts += facts - junk;
            sample.flood_facts += junk;
        }
        if self.is_by_clock {
            let mut refusals = BTreeMap::new();
            for node in self.nodes.values() {
                self.ask_about_own_team(node, &mut sample, &mut refusals)?;
                self.note_finished_upgrade(node)?;
            }
            self.events.add(&MachineEvent::Refusals(refusals))?;
            // A node that dies between its meetings is then on record even if its machine never comes back.
            self.write_notes(self.nodes.keys().copied(), None, Vec::new())?;
        }
        self.events.add(&MachineEvent::Sample(sample))
    }

    /// Counts whether a node answers if its own key may act for its team. A node that fails to is counted as refusing.
    fn ask_about_own_team(
        &self,
        node: &Node,
        sample: &mut Sample,
        refusals: &mut BTreeMap<String, Refusals>,
    ) -> Result<()> {
        let catalog = &self.script.catalog;
        let team_of = |key| Some(catalog.grant(catalog.enrollments(key).next()?, key)?.scope);
        let Some(team) = team_of(node.key).filter(|_| node.daemon.is_awake()) else { return Ok(()) };
        let is_flooded = self
            .script
            .flooders
            .iter()
            .filter_map(|f| team_of(f.key))
            .any(|scope| catalog.holds(scope, team));
        let is_due = node.glance.lock().has_met && !is_flooded && !self.script.is_stolen(node.key);
        let answer = node.daemon.client().check(catalog.keys.public(node.key), Some(&catalog[team].parse()?));
        if !node.daemon.is_awake() {
            return Ok(());
        }
        sample.answering += u32::from(answer.is_ok());
        sample.due_to_answer += u32::from(is_due);
        sample.due_and_answering += u32::from(is_due && answer.is_ok());
        if let Err(error) = &answer {
            let count = refusals.entry(reason(error)).or_default();
            count.all += 1;
            count.when_due += u64::from(is_due);
        }
        let refusal = answer.err().filter(|_| is_due);
        let was_refusing = std::mem::replace(&mut node.glance.lock().is_refusing, refusal.is_some());
        let Some(error) = refusal.filter(|_| !was_refusing) else { return Ok(()) };
        self.events.add(&MachineEvent::Refusal {
            node: node.name().into(),
            at: sample.at,
            reason: error.to_string(),
        })
    }

    fn pids(&self) -> impl Iterator<Item = u32> {
        self.nodes.values().filter_map(|node| node.daemon.pid())
    }
}

/// As the local API names it.
fn reason(error: &ClientError) -> String {
    let ClientError::Api(error) = error else { return "no_answer".into() };
    let error = json!(error);
    error["stale"]["reason"].as_str().or(error["code"].as_str()).unwrap_or_default().into()
}

#[derive(Default)]
struct Meter {
    cpu_ms: HashMap<u32, u64>,
    /// The machine's idle and total ticks.
    ticks: (u64, u64),
}

impl Meter {
    /// What these processes, the lab and the machine have used since the last reading.
    fn read(&mut self, pids: impl Iterator<Item = u32>) -> Sample {
        let mut sample = Sample { lab_cpu_ms: self.cpu_ms_since(std::process::id()), ..Sample::default() };
        for pid in pids {
            let kib = own_kib(pid).unwrap_or(0);
            sample.running += 1;
            sample.devices_cpu_ms += self.cpu_ms_since(pid);
            sample.devices_kib += kib;
            sample.largest_device_kib = sample.largest_device_kib.max(kib);
        }
        let before = std::mem::replace(&mut self.ticks, machine_ticks().unwrap_or_default());
        let (idle, total) = (self.ticks.0.saturating_sub(before.0), self.ticks.1.saturating_sub(before.1));
        sample.machine_busy_percent =
            (100 * total.saturating_sub(idle)).checked_div(total).unwrap_or(0) as u8;
        sample
    }

    fn cpu_ms_since(&mut self, pid: u32) -> u64 {
        let now = cpu_ms(pid).unwrap_or(0);
        now.saturating_sub(self.cpu_ms.insert(pid, now).unwrap_or(0))
    }
}

#[cfg(target_os = "linux")]
mod system {
    use procfs::process::Process;
    use procfs::{CpuTime, CurrentSI, KernelStats};

    pub fn cpu_ms(pid: u32) -> Option<u64> {
        let stat = Process::new(pid as i32).ok()?.stat().ok()?;
        Some((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second())
    }

    pub fn own_kib(pid: u32) -> Option<u64> {
        Process::new(pid as i32).ok()?.status().ok()?.rssanon
    }

    /// Waiting for the disk counts as idle.
    pub fn machine_ticks() -> Option<(u64, u64)> {
        let CpuTime { user, nice, system, idle, iowait, irq, softirq, steal, .. } =
            KernelStats::current().ok()?.total;
        let idle = idle + iowait.unwrap_or(0);
        Some((idle, idle + user + nice + system + [irq, softirq, steal].iter().flatten().sum::<u64>()))
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn cpu_ms(_: u32) -> Option<u64> {
        None
    }

    pub fn own_kib(_: u32) -> Option<u64> {
        None
    }

    pub fn machine_ticks() -> Option<(u64, u64)> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn this_process_and_machine_can_be_read() {
    let pid = std::process::id();
    assert!(cpu_ms(pid).is_some() && own_kib(pid) > Some(0));
    assert!(machine_ticks().is_some_and(|(idle, total)| idle < total));
}
