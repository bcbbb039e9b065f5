//! One machine's running nodes, which play one step after another and leave a record of each.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use parking_lot::Mutex;

use super::node::Node;
use super::remote::RemoteLab;
use super::{Hosts, Observer, Options};
use crate::history::{
    DiskUse, HISTORY_FILE, JsonLines, Learnt, MACHINE_FILE, MachineEvent, Record, RunId, Seen, Visit, ms,
};
use crate::script::{Action, Kind, NodeRef, Script, Step, TimedKill};

pub struct Machine<'a> {
    pub script: &'a Script,
    pub hosts: &'a Hosts,
    pub nodes: BTreeMap<NodeRef, Node<'a>>,
    /// Whether steps start by a timetable. Its scenarios ask no questions, so the lab asks its own.
    pub is_by_clock: bool,
    pub run: RunId,
    fsync_ms: Option<u16>,
    /// When the run begins.
    pub start: Instant,
    pub events: JsonLines<MachineEvent>,
    history: JsonLines<Record>,
    observer: Mutex<Observer<'a>>,
}

impl<'a> Machine<'a> {
    pub fn new(
        script: &'a Script,
        options: &'a Options,
        nodes: Vec<Node<'a>>,
        run: RunId,
        observer: Observer<'a>,
    ) -> Result<Self> {
        Ok(Self {
            script,
            hosts: &options.hosts,
            nodes: nodes.into_iter().map(|node| (node.number, node)).collect(),
            is_by_clock: run.speed.max_rate.is_some(),
            start: Instant::now(),
            run,
            fsync_ms: options.program.fsync_ms(),
            events: JsonLines::open(options.out.join(MACHINE_FILE))?,
            history: JsonLines::open(options.out.join(HISTORY_FILE))?,
            observer: Mutex::new(observer),
        })
    }

    /// Turns the run's start into this machine's monotonic time. A start of 0 is now.
    pub fn set_clock(&mut self) {
        let (now, start, since_1970) = (Instant::now(), Duration::from_secs(self.run.start), unix_time());
        let start = match start.checked_sub(since_1970) {
            _ if start.is_zero() => None,
            Some(ahead) => now.checked_add(ahead),
            None => now.checked_sub(since_1970 - start),
        };
        self.start = start.unwrap_or(now);
    }

    /// Records that the machine plays from now on.
    pub fn announce(&self) -> Result<()> {
        let (run, machine, at) = (self.run.clone(), self.hosts.index, self.ms_at(Instant::now()) as _);
        self.events.add(&MachineEvent::Joined { run, machine, at, fsync_ms: self.fsync_ms })?;
        self.write_notes(self.nodes.keys().copied(), None, Vec::new())
    }

    /// Plays a step now. A meeting with a node of another machine needs a connection to that.
    pub fn play(&self, step: &Step, remote: Option<RemoteLab>) -> Result<()> {
        let start = Instant::now();
        thread::scope(|scope| {
            let kills: Vec<_> =
                step.kills.iter().map(|kill| scope.spawn(move || self.kill(kill, start))).collect();
            let mut violations = Vec::new();
            let seen = self.act(step, remote, &mut violations)?;
            let mut record = Record { violations, ..self.record(step.line, step.verb, start, seen) };
            let kills: Vec<_> = kills.into_iter().map(crate::join).collect();
            self.collect_notes(step.nodes(), &mut record);
            kills.iter().chain([&record]).try_for_each(|record| {
                self.observer.lock()(record);
                self.history.add(record)
            })
        })
    }

    fn act(&self, step: &Step, remote: Option<RemoteLab>, violations: &mut Vec<String>) -> Result<Seen> {
        Ok(match &step.action {
            Action::Give { facts, to } => self.give(facts, *to)?,
            Action::Churn(_) | Action::Flood { .. } => self.give_in_bulk(self.shares(&step.action))?,
            Action::Meet(meeting) => Seen::Meeting(self.meet(meeting, remote, violations)?),
            Action::Ask(question) => self.ask(question, violations),
            Action::AskRoster(question) => self.ask_roster(question, violations),
            Action::Same(nodes) => self.same(nodes, violations),
            Action::Control(node, control) => self.control(*node, *control)?,
            Action::Wait(time) => {
                thread::sleep(*time);
                Seen::Nothing {}
            }
        })
    }

    fn kill(&self, kill: &TimedKill, start: Instant) -> Record {
        thread::sleep(kill.after.saturating_sub(start.elapsed()));
        let (struck, node) = (Instant::now(), &self.nodes[&kill.node]);
        node.kill_midway();
        self.record(kill.line, "kill", struck, Seen::Node { node: node.name().into(), up: false })
    }

    /// Takes a last look at every node, and stops it.
    pub fn finish(self) -> Result<()> {
        let disks = crate::in_parallel(self.nodes.values(), |node| {
            if self.is_by_clock {
                node.probe(&self.script.named_facts);
            }
            node.note_junk(&mut node.state());
            node.note_death();
            node.daemon.kill();
            Ok(DiskUse {
                unshared_kib: node.daemon.unshared_bytes() >> 10,
                has_junk: node.glance.lock().junk > 0,
                began_earlier: self.script.kind(node.number) == Kind::Earlier,
            })
        })?;
        self.events.add(&MachineEvent::Disks(disks))?;
        self.write_notes(self.nodes.keys().copied(), self.script.steps.last(), Vec::new())?;
        self.events.add(&MachineEvent::Finished)
    }

    /// Records what was noticed about `nodes` outside an event of this machine's own, as a part of `step`.
    pub fn write_notes(
        &self,
        nodes: impl IntoIterator<Item = NodeRef>,
        step: Option<&Step>,
        violations: Vec<String>,
    ) -> Result<()> {
        let (line, verb) = step.map_or((1, "start"), |step| (step.line, step.verb));
        let mut record = Record { violations, ..self.record(line, verb, Instant::now(), Seen::Nothing {}) };
        self.collect_notes(nodes, &mut record);
        if record.has_notes() { self.history.add(&record) } else { Ok(()) }
    }

    /// Since the run's start.
    pub fn ms_at(&self, at: Instant) -> f64 {
        ms(at.saturating_duration_since(self.start))
    }

    fn record(&self, line: usize, verb: &str, start: Instant, seen: Seen) -> Record {
        let (start_ms, ms) = (self.ms_at(start), ms(start.elapsed()));
        let (learnt, visits, flood_bytes, violations) = Default::default();
        Record {
            line,
            verb: verb.into(),
            start_ms,
            ms,
            seen,
            learnt,
            visits,
            flood_bytes,
            answers_checked: 0,
            violations,
        }
    }

    /// Moves what was noticed about those of `nodes` that are here into an event's record.
    fn collect_notes(&self, nodes: impl IntoIterator<Item = NodeRef>, record: &mut Record) {
        for node in nodes.into_iter().filter_map(|node| self.nodes.get(&node)) {
            let notes = node.end_event();
            record.violations.extend(notes.violations);
            record.flood_bytes.extend(notes.flood_bytes);
            let visit = |(line, at, answer)| Visit { node: node.number, line, at_ms: self.ms_at(at), answer };
            record.visits.extend(notes.visits.into_iter().map(visit));
            record.answers_checked += notes.answers_checked;
            record.learnt.extend(notes.learnt.into_iter().filter_map(|(fact, at)| {
                let (line, key) = self.script.news(fact)?;
                let key = self.script.catalog.keys.name(key).into();
                Some(Learnt { node: node.name().into(), line, key, at_ms: self.ms_at(at) })
            }));
        }
    }
}

fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
