//! One machine's part of a run, played by the clock.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use rayon::prelude::*;

use super::device::Device;
use super::history::Sample;
use super::journal::{Entry, Journal};
use super::timetable::is_setup;
use super::usage::Meter;
use super::{Clock, Run, Timetable};
use crate::ledger::{FactSet, set_of};
use crate::script::{Action, Control, NodeRef, Script, Step};

/// A first packet between two machines can take seconds, which must not come out of the meeting.
pub const CONNECT_AHEAD: Duration = Duration::from_secs(12);
/// A meeting that cannot begin this soon after its time is given up.
pub const GRACE: Duration = Duration::from_secs(3);
pub const SAMPLE_EVERY: Duration = Duration::from_secs(5);

pub struct Machine<'a> {
    pub script: &'a Script,
    pub timetable: &'a Timetable,
    pub run: &'a Run,
    pub hosts: Vec<SocketAddr>,
    pub clock: Clock,
    pub journal: &'a Journal,
    pub devices: BTreeMap<NodeRef, Device<'a>>,
    /// The facts of the signing events, about which devices are questioned.
    pub scripted: FactSet,
}

impl Machine<'_> {
    pub fn time_of(&self, step: usize) -> Instant {
        self.clock.instant(self.timetable.starts[step])
    }

    /// Hands the devices the state that the run starts from.
    pub fn set_up(&self) -> Result<()> {
        let mut shares = BTreeMap::<NodeRef, FactSet>::new();
        for step in self.script.steps.iter().filter(|step| is_setup(step)) {
            self.shares(&step.action).for_each(|(device, facts)| *shares.entry(device).or_default() |= facts);
        }
        crate::in_parallel(shares, |(device, facts)| self.devices[&device].hand(&facts))?;
        // Merging a flood's index would otherwise take the processor from the first meetings.
        for device in self.devices.values() {
            while device.node.daemon.client().status()?.maintaining {
                sleep(Duration::from_millis(100));
            }
            device.report_violations();
        }
        Ok(())
    }

    /// Plays from now to the end of the timetable. The meetings that are past are lost; all else is made up for.
    pub fn play(&self, listener: &TcpListener, out: &Path) -> Result<()> {
        let is_over = &AtomicBool::new(false);
        let agenda = self.make_up();
        self.journal.add(Entry::Joined(self.clock.at(Instant::now())));
        thread::scope(|scope| {
            for device in self.devices.values() {
                scope.spawn(move || device.follow(is_over));
            }
            scope.spawn(move || {
                for line in listener.incoming().take_while(|_| !is_over.load(Ordering::Relaxed)).flatten() {
                    scope.spawn(move || self.answer(line).ok());
                }
            });
            let sampled = thread::scope(|scope| {
                scope.spawn(move || {
                    for (time, step) in agenda {
                        sleep(time.saturating_duration_since(Instant::now()));
                        scope.spawn(move || self.perform(step));
                    }
                });
                self.sample(out)
            });
            self.devices.par_iter().for_each(|(_, device)| device.examine(&self.scripted, true));
            is_over.store(true, Ordering::Relaxed);
            self.devices.par_iter().for_each(|(_, device)| device.kill());
            self.devices.values().for_each(Device::report_violations);
            // Wakes the thread that accepts.
            TcpStream::connect(listener.local_addr()?)?;
            sampled
        })?;
        self.journal.history().write(out)
    }

    /// The steps that concern this machine and still can be played, each with when its thread must start.
    fn agenda(&self) -> Vec<(Instant, usize)> {
        let is_here = |device: &NodeRef| self.devices.contains_key(device);
        let due = |(number, step): (usize, &Step)| {
            let time = self.time_of(number);
            match &step.action {
                Action::Meet(meeting) => (is_here(&meeting.sides[0]) && time > Instant::now())
                    .then(|| (time.checked_sub(CONNECT_AHEAD).unwrap_or(time), number)),
                _ => (!is_setup(step) && step.nodes().iter().any(is_here)).then_some((time, number)),
            }
        };
        self.script.steps.iter().enumerate().filter_map(due).sorted().collect()
    }

    /// Plays, in order, the steps other than meetings whose time is past. Returns those that are to come.
    fn make_up(&self) -> Vec<(Instant, usize)> {
        let now = Instant::now();
        let (past, to_come): (Vec<_>, _) =
            self.agenda().into_iter().partition(|&(_, step)| self.time_of(step) < now);
        past.into_iter().for_each(|(_, step)| self.perform(step));
        to_come
    }

    fn perform(&self, step: usize) {
        if let Err(error) = self.try_perform(step) {
            let line = self.script.steps[step].line;
            self.journal.add(Entry::Violation(format!("line {line}: the lab failed: {error:#}")));
        }
    }

    fn try_perform(&self, step: usize) -> Result<()> {
        match &self.script.steps[step].action {
            Action::Meet(meeting) => {
                self.journal.add(Entry::Met { step: step as u32, attempt: self.call(step, meeting)? });
            }
            Action::Control(device, Control::Kill) => self.devices[device].kill(),
            Action::Control(device, _) => {
                self.devices[device].start()?;
                self.devices[device].hand(&FactSet::new())?;
            }
            action => {
                self.shares(action).try_for_each(|(device, facts)| self.devices[&device].hand(&facts))?
            }
        }
        Ok(())
    }

    /// What an action hands to this machine's devices.
    fn shares(&self, action: &Action) -> impl Iterator<Item = (NodeRef, FactSet)> {
        let is_here = |device: &NodeRef| self.devices.contains_key(device);
        let to_each = |to: &[NodeRef], facts: FactSet| -> Vec<_> {
            to.iter().copied().filter(is_here).map(|device| (device, facts.clone())).collect()
        };
        match action {
            Action::Give { facts, to } => to_each(
                to.as_slice(),
                facts.iter().flat_map(|&(_, fact)| self.script.ledger.with_notice(fact)).collect(),
            ),
            Action::Flood { facts, to } => to_each(to, set_of(facts.clone())),
            Action::Churn(shares) => shares.iter().filter(|(device, _)| is_here(device)).cloned().collect(),
            _ => Vec::new(),
        }
        .into_iter()
    }

    /// Looks at the machine until the end, and keeps its history up to date in case it never comes back.
    fn sample(&self, out: &Path) -> Result<()> {
        let (mut meter, end) = (Meter::default(), self.clock.instant(self.timetable.end) + GRACE);
        let pids = || self.devices.values().filter_map(|device| device.node.daemon.pid());
        let mut next = self.clock.instant(0).max(Instant::now());
        sleep(next.saturating_duration_since(Instant::now()));
        meter.read(pids());
        loop {
            let mut sample = Sample { at: self.clock.at(Instant::now()), ..meter.read(pids()) };
            for device in self.devices.values() {
                let news = device.news();
                let flood: u64 = news.intersection_len(&self.script.junk);
                sample.facts += news.len() - flood;
                sample.flood_facts += flood;
                device.report_violations();
            }
            self.journal.add(Entry::Sample(sample));
            self.journal.history().write(out)?;
            if next >= end {
                return Ok(());
            }
            next = (next + SAMPLE_EVERY).min(end);
            sleep(next.saturating_duration_since(Instant::now()));
        }
    }
}
