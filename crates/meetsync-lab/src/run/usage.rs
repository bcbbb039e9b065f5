//! Samples of the machine while it plays. Processor time and memory come from Linux's `/proc`, and are 0 elsewhere.

use std::collections::HashMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::machine::Machine;
use super::node::Glance;
use crate::history::{MachineEvent, MachineTime, SAMPLE_EVERY, Sample};
use system::{cpu_ms, machine_time, own_kib};

/// It leaves a little of each sample's time for a slow answer.
const ASKING_TAKES: Duration = SAMPLE_EVERY.saturating_sub(Duration::from_millis(250));

impl Machine<'_> {
    /// Samples from the run's start until `play` returns. The samples also show until when a machine was up.
    pub fn while_sampling(&self, play: impl FnOnce() -> Result<()>) -> Result<()> {
        let (is_playing, has_ended) = mpsc::channel::<()>();
        thread::scope(|scope| {
            let sampler = scope.spawn(move || {
                let (mut meter, mut next) = (Meter::default(), self.start.max(Instant::now()));
                sleep(next.saturating_duration_since(Instant::now()));
                meter.read(self.pids(), Sample::default());
                loop {
                    let mut asked = Sample::default();
                    if self.is_by_clock {
                        self.ask_all(next..next + ASKING_TAKES, &mut asked)?;
                    }
                    next += SAMPLE_EVERY;
                    let woken = has_ended.recv_timeout(next.saturating_duration_since(Instant::now()));
                    self.sample(&mut meter, asked)?;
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

    fn sample(&self, meter: &mut Meter, asked: Sample) -> Result<()> {
        let mut sample = Sample { at: self.ms_at(Instant::now()) as _, ..meter.read(self.pids(), asked) };
        let whole = self.nodes.values().filter(|node| self.script.kind(node.number).is_whole());
        for Glance { facts, junk, .. } in whole.map(|node| *node.glance.lock()) {
            sample.facts += facts - junk;
            sample.flood_facts += junk;
        }
        if self.is_by_clock {
            // A node that dies between its meetings is then on record even if its machine never comes back.
            self.write_notes(self.nodes.keys().copied(), None, Vec::new())?;
        }
        self.events.add(&MachineEvent::Sample(sample))
    }

    fn pids(&self) -> impl Iterator<Item = u32> {
        self.nodes.values().filter_map(|node| node.daemon.pid())
    }
}

#[derive(Default)]
struct Meter {
    cpu_ms: HashMap<u32, u64>,
    machine: MachineTime,
}

impl Meter {
    /// What these processes, the lab and the machine have used since the last reading, beside what they were `asked`.
    fn read(&mut self, pids: impl Iterator<Item = u32>, asked: Sample) -> Sample {
        let mut sample = Sample { lab_cpu_ms: self.cpu_ms_since(std::process::id()), ..asked };
        for pid in pids {
            let kib = own_kib(pid).unwrap_or(0);
            sample.running += 1;
            sample.devices_cpu_ms += self.cpu_ms_since(pid);
            sample.devices_kib += kib;
            sample.largest_device_kib = sample.largest_device_kib.max(kib);
        }
        let before = std::mem::replace(&mut self.machine, machine_time().unwrap_or_default());
        sample.machine = self.machine.zip(before, u64::saturating_sub);
        sample.machine_busy_percent =
            (100 * sample.machine.busy()).checked_div(sample.machine.total()).unwrap_or(0) as u8;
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

    use super::MachineTime;

    pub fn cpu_ms(pid: u32) -> Option<u64> {
        let stat = Process::new(pid as i32).ok()?.stat().ok()?;
        Some((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second())
    }

    pub fn own_kib(pid: u32) -> Option<u64> {
        Process::new(pid as i32).ok()?.status().ok()?.rssanon
    }

    /// Since the boot, of the cores that the lab may use.
    pub fn machine_time() -> Option<MachineTime> {
        let allowed = rustix::thread::sched_getaffinity(None).ok()?;
        let cores = KernelStats::current().ok()?.cpu_time.into_iter().enumerate();
        let mut ticks = MachineTime::default();
        for (_, time) in cores.filter(|(core, _)| allowed.is_set(*core)) {
            let CpuTime { user, nice, system, idle, iowait, irq, softirq, steal, .. } = time;
            ticks.user += user + nice;
            ticks.kernel += system;
            ticks.interrupts += irq.unwrap_or(0) + softirq.unwrap_or(0);
            ticks.stolen += steal.unwrap_or(0);
            ticks.disk += iowait.unwrap_or(0);
            ticks.idle += idle;
        }
        Some(ticks.zip(ticks, |ticks, _| ticks * 1000 / procfs::ticks_per_second()))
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

    pub fn machine_time() -> Option<super::MachineTime> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn this_process_and_machine_can_be_read() {
    let pid = std::process::id();
    assert!(cpu_ms(pid).is_some() && own_kib(pid) > Some(0));
    assert!(machine_time().is_some_and(|time| time.busy() > 0));
}
