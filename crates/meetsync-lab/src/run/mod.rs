//! Plays a scenario on real nodes, and has the [judge](crate::judge) look at all that they do.
//!
//! A run has one machine or many, with no master. Each makes the world and signs the scenario's facts, unless that was
//! [done once for all](prepare), starts its share of the nodes, and writes a [history]. Only the start of a step is
//! decided in two ways: `in_order` waits for earlier steps to end, which needs one machine, and `by_clock` follows a
//! [`Timetable`], so that no machine ever waits for another.

mod answering;
mod audit;
pub(crate) mod bases;
mod by_clock;
mod control;
mod feed;
mod give;
mod hosts;
mod in_order;
mod journal;
pub(crate) mod layout;
mod machine;
mod meet;
mod node;
mod prepared;
mod provisioning;
mod questions;
mod remote;
pub(crate) mod template;
#[cfg(test)]
mod tests;
mod upgrade;
mod usage;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use meetsync::STORE_FORMAT;
use meetsync_cli::Config;

use crate::history::{
    self, HISTORY_FILE, JsonLines, MACHINE_FILE, MachineEvent, MachineHistory, Record, RunId,
};
use crate::processes::{Program, Sandbox};
use crate::report::Report;
use crate::scenario::Scenario;
use crate::script::{Kind, NodeRef, Script, Shares};
use crate::timetable::{Playback, Timetable};
use crate::world::Cache;
pub use hosts::Hosts;
use journal::{Entry, Journal};
use machine::Machine;
use node::Node;
pub use prepared::{Excerpt, prepare};

/// More than a small machine has cores, since a start after a power cut mostly waits for the disk.
const STARTS_AT_ONCE: usize = 16;

pub struct Options {
    /// Gets the history, the reports and the nodes' logs.
    pub out: PathBuf,
    pub speed: Playback,
    pub hosts: Hosts,
    pub program: Program,
    /// For the nodes that begin on an earlier release.
    pub earlier: Option<Program>,
    pub cache: Cache,
    /// The nodes begin as after a boot, and so wait for an independent witness. Otherwise they have been running.
    pub after_boot: bool,
}

/// Hears of each event as it ends.
pub type Observer<'a> = &'a mut (dyn FnMut(&Record) + Send);

/// Runs all of `scenario` on this machine, and writes the report. What the nodes do wrong is in the report's
/// violations; an error is the lab's own, or the scenario's.
pub fn run(scenario: &Scenario, options: &Options, observer: Observer) -> Result<Report> {
    forget_earlier_run(options)?;
    let part = Part::load(scenario, None, options, None)?;
    part.play(None, observer)?;
    let mut history = MachineHistory::read(&options.out)?;
    // It was written as events ended, so that an interrupted run leaves what it saw.
    history.records = history::in_scenario_order(history.records);
    let (path, sorted) = (options.out.join(HISTORY_FILE), options.out.join("history.sorted"));
    fs::remove_file(&sorted).ok();
    let lines = JsonLines::open(sorted.clone())?;
    history.records.iter().try_for_each(|record| lines.add(record))?;
    fs::rename(sorted, path)?;
    let report = Report::new(scenario, &part.script, vec![history], None)?;
    report.write(&options.out, None)?;
    Ok(report)
}

fn forget_earlier_run(Options { out, .. }: &Options) -> Result<()> {
    let report = ["report.json", "report.html", "spreading.svg", "each-revocation.svg"];
    for name in [HISTORY_FILE, MACHINE_FILE, journal::FILE].into_iter().chain(report) {
        fs::remove_file(out.join(name)).ok();
    }
    fs::create_dir_all(out)
        .with_context(|| format!("cannot write in {}; choose another --out", out.display()))
}

/// One machine's part of a run, with its world made and its facts signed.
pub struct Part<'a> {
    options: &'a Options,
    /// All that is kept of the scenario itself, whose lines take hundreds of megabytes for a large fleet.
    scenario_hash: String,
    config: Config,
    script: Script,
    /// The world as a device's store.
    snapshot: PathBuf,
    pub timetable: Option<Timetable>,
    sandbox: Arc<Sandbox>,
    /// Keeps the nodes' folders and the signed facts, if the machine is to rejoin after a crash.
    kept_in: Option<PathBuf>,
    began: Instant,
}

impl<'a> Part<'a> {
    /// A part that outlives the lab: it takes up what an earlier start left in the cache and in `options.out`.
    /// If `scenario` is only this machine's part of one, `excerpt` has what was worked out from the whole.
    pub fn resumable(scenario: &Scenario, excerpt: Option<Excerpt>, options: &'a Options) -> Result<Self> {
        let Options { out, hosts, cache, .. } = options;
        fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
        let (index, machines, out) = (hosts.index, hosts.addresses.len(), out.canonicalize()?);
        let identity = format!("{} {STORE_FORMAT} {index} {machines} {out:?}", scenario.hash);
        let folder = cache.root().join(format!("part-{:.12}", blake3::hash(identity.as_bytes()).to_hex()));
        fs::create_dir_all(&folder)?;
        if !(folder.join("devices").exists() && Journal::read(&out)?.is_some()) {
            fs::remove_dir_all(folder.join("devices")).ok();
            forget_earlier_run(options)?;
        }
        Self::load(scenario, excerpt, options, Some(folder))
    }

    fn load(
        scenario: &Scenario,
        excerpt: Option<Excerpt>,
        options: &'a Options,
        kept_in: Option<PathBuf>,
    ) -> Result<Self> {
        let Options { out, speed, hosts, program, cache, .. } = options;
        let began = Instant::now();
        // A mistake in the scenario should show before the minutes that a new world takes.
        let config = scenario.header.config(speed.factor)?;
        let mut script = Script::outline(scenario, speed.of_steps())?;
        let (timetable, signed) = match excerpt {
            Some(Excerpt { timetable, signed }) => (Some(timetable), Some(signed)),
            None => (
                Timetable::of(&script, hosts.addresses.len(), *speed)?,
                kept_in.as_ref().map(|folder| folder.join("facts")),
            ),
        };
        ensure!(
            options.earlier.is_some() || script.nodes.iter().all(|&key| script.kind_of(key) != Kind::Earlier),
            "some nodes begin on an earlier release; play this with `fleet`, and name that program with --earlier-meetsync"
        );
        let snapshot = script.sign(cache, signed.as_deref())?;
        let sandbox = match &kept_in {
            Some(folder) => Sandbox::lasting(program.clone(), folder.join("devices"), out.join("logs"))?,
            None => Sandbox::new(program.clone(), cache, out.join("logs"))?,
        };
        Ok(Self {
            options,
            scenario_hash: scenario.hash.clone(),
            config,
            script,
            snapshot,
            timetable,
            sandbox,
            kept_in,
            began,
        })
    }

    /// Gives the nodes their folders and their backlog, unless they have them. Returns how many they are.
    pub fn prepare(&self) -> Result<usize> {
        Ok(self.start_nodes(0, &mut |_| {})?.nodes.len())
    }

    /// Plays the run that begins at `start`, in seconds since 1970, or else as soon as the nodes are up.
    pub fn play(&self, start: Option<u64>, observer: Observer) -> Result<()> {
        // Before any node can take the port.
        let listener = self.options.hosts.listen()?;
        let mut machine = self.start_nodes(start.unwrap_or(0), observer)?;
        machine.set_clock();
        match &self.timetable {
            Some(timetable) => machine.play_by_clock(timetable, listener.as_ref())?,
            None => machine.play_in_order()?,
        }
        machine.finish()?;
        Ok(self.kept_in.as_ref().map_or(Ok(()), fs::remove_dir_all)?)
    }

    fn start_nodes<'b>(&'b self, start: u64, observer: Observer<'b>) -> Result<Machine<'b>> {
        let (script, Options { out, hosts, speed, .. }) = (&self.script, self.options);
        let config = &self.config;
        let is_here =
            |&node: &NodeRef| self.timetable.as_ref().is_none_or(|t| t.machine_of(node) == hosts.index);
        let numbers = (0..script.nodes.len()).filter(is_here).collect_vec();
        let past = Journal::read(out)?;
        let journal = self.kept_in.is_some().then(|| Journal::open(out).map(Arc::new)).transpose()?;
        let new_node =
            |&number| Node::new(script, number, &self.sandbox, config.stale_after, journal.clone());
        let nodes = numbers.iter().map(new_node).collect_vec();
        for node in nodes.iter().filter(|node| script.kind(node.number) == Kind::Earlier) {
            self.options.earlier.iter().for_each(|program| node.daemon.install(program.clone()));
        }
        let run = RunId {
            scenario: self.scenario_hash.clone(),
            machines: hosts.addresses.len(),
            speed: *speed,
            start,
        };
        let machine = Machine::new(script, self.options, nodes, run, observer)?;
        let is_set_up = past.is_none();
        if let Some(past) = past {
            // Before any start, since a process that is being spawned would share a lock that is being tried.
            machine.nodes.values().try_for_each(|node| node.daemon.wait_for_folder())?;
            let resume = |node: &Node| {
                let past = past.get(&node.number).context("the journal lacks a node; delete it")?;
                machine.note_interrupted_upgrade(node, past).and_then(|()| node.resume(past))
            };
            let threads = rayon::ThreadPoolBuilder::new().num_threads(STARTS_AT_ONCE).build()?;
            threads.install(|| crate::in_parallel(machine.nodes.values(), resume))?;
        } else if self.timetable.is_some() {
            let shares = machine.starting_shares();
            self.provision(&machine.nodes.values().collect_vec(), &shares)?;
            machine.set_up(shares)?;
            journal.map_or(Ok(()), |journal| journal.add(&Entry::Prepared {}))?;
        } else {
            self.provision(&machine.nodes.values().collect_vec(), &Shares::new())?;
        }
        let after_ms = self.began.elapsed().as_millis() as _;
        machine.events.add(&MachineEvent::Started { after_ms, is_set_up })?;
        Ok(machine)
    }
}
