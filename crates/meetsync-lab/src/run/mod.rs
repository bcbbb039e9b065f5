//! Plays a scenario on real nodes, and holds what they do against the promises.

mod agreement;
pub(crate) mod call;
mod control;
mod give;
mod meet;
pub(crate) mod node;
pub(crate) mod outcome;
pub(crate) mod questions;
mod schedule;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::history::{Learnt, Record, Seen, ms};
use crate::ledger::set_of;
use crate::processes::{Program, Site};
use crate::report::Report;
use crate::scenario::Scenario;
use crate::script::{Action, NodeRef, Script, Step, Strike};
use crate::world::Cache;
use node::Node;

pub struct Options {
    /// Gets the history, the reports and the nodes' logs.
    pub out: PathBuf,
    /// Divides `at`, `wait` and `stale_after_s`.
    pub speed: f64,
    pub program: Program,
    pub cache: Cache,
}

/// Runs `scenario`, and tells `observer` of each event as it ends. What the nodes do wrong is in the report's
/// violations; an error is the lab's own, or the scenario's.
pub fn run(scenario: &Scenario, options: &Options, observer: &mut dyn FnMut(&Record)) -> Result<Report> {
    let Options { out, speed, program, cache } = options;
    let config = scenario.header.config(*speed)?;

    let path = out.join("history.jsonl");
    let unwritable = || format!("cannot write {}; choose another --out", path.display());
    let mut file = fs::create_dir_all(out).and_then(|()| File::create(&path)).with_context(unwritable)?;
    for earlier in ["report.json", "report.html"] {
        fs::remove_file(out.join(earlier)).ok();
    }
    let script = Script::prepare(scenario, *speed, cache)?;
    let site = Site::new(program.clone(), cache, out.join("logs"))?;
    let nodes = Node::launch_all(&script, &site, &config)?;

    let stage = Stage { script: &script, nodes, stale_after: config.stale_after, began: Instant::now() };
    let mut history = Vec::new();
    // Written as events end, so that an interrupted run leaves what it saw, and again in the scenario's order.
    schedule::play(&script.steps, stage.began, &|step| stage.play(step), &mut |records: Vec<Record>| {
        file.write_all(&json_lines(&records)?).with_context(unwritable)?;
        records.iter().for_each(&mut *observer);
        history.extend(records);
        Ok(())
    })?;
    history.sort_by_key(|record| record.line);
    if let Some(last) = history.last_mut() {
        for (number, node) in stage.nodes.iter().enumerate() {
            node.note_junk(&mut node.watch());
            stage.collect_notes(number, last);
        }
    }
    fs::write(&path, json_lines(&history)?).with_context(unwritable)?;
    let report = Report::new(&scenario.header, *speed, &history);
    report.write(&history, out)?;
    Ok(report)
}

fn json_lines(records: &[Record]) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    for record in records {
        serde_json::to_writer(&mut text, record)?;
        text.push(b'\n');
    }
    Ok(text)
}

/// A script and its running nodes. The schedule gives each node to one event at a time.
struct Stage<'a> {
    script: &'a Script,
    nodes: Vec<Node<'a>>,
    stale_after: Duration,
    /// When all nodes were first up.
    began: Instant,
}

impl Stage<'_> {
    /// The records of a step's strikes, and then its own.
    fn play(&self, step: &Step) -> Result<Vec<Record>> {
        let start = Instant::now();
        thread::scope(|scope| {
            let strikes: Vec<_> =
                step.strikes.iter().map(|s| scope.spawn(move || self.strike(s, start))).collect();
            let mut violations = Vec::new();
            let seen = self.act(&step.action, &mut violations)?;
            let mut record = Record { violations, ..self.record(step.line, step.verb, start, seen) };
            let mut records: Vec<Record> = strikes.into_iter().map(crate::join).collect();
            for node in step.nodes() {
                self.collect_notes(node, &mut record);
            }
            records.push(record);
            Ok(records)
        })
    }

    fn act(&self, action: &Action, violations: &mut Vec<String>) -> Result<Seen> {
        Ok(match action {
            Action::Give { facts, to } => self.give(facts, *to)?,
            Action::Churn(shares) => self.give_in_bulk(shares)?,
            Action::Flood { facts, to } => {
                let facts = set_of(facts.clone());
                self.give_in_bulk(&to.iter().map(|&node| (node, facts.clone())).collect::<Vec<_>>())?
            }
            Action::Meet(meeting) => Seen::Meeting(self.meet(meeting, violations)?),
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

    fn strike(&self, strike: &Strike, start: Instant) -> Record {
        thread::sleep(strike.after.saturating_sub(start.elapsed()));
        let (struck, node) = (Instant::now(), &self.nodes[strike.node]);
        node.strike();
        self.record(strike.line, "kill", struck, Seen::Node { node: node.name().into(), up: false })
    }

    fn record(&self, line: usize, verb: &str, start: Instant, seen: Seen) -> Record {
        let (start_ms, ms) = (ms(start - self.began), ms(start.elapsed()));
        let (learnt, flood_bytes, violations) = Default::default();
        Record { line, verb: verb.into(), start_ms, ms, seen, learnt, flood_bytes, violations }
    }

    /// Moves what was noticed about a node during an event into the event's record.
    fn collect_notes(&self, node: NodeRef, record: &mut Record) {
        let node = &self.nodes[node];
        let notes = node.end_event();
        record.violations.extend(notes.violations);
        record.flood_bytes.extend(notes.flood_bytes);
        record.learnt.extend(notes.learnt.into_iter().filter_map(|(fact, at)| {
            Some(Learnt {
                node: node.name().into(),
                line: *self.script.revocations.get(&fact)?,
                key: self.script.ledger.keys.name(self.script.ledger[fact].revoked_key()?).into(),
                at_ms: ms(at - self.began),
            })
        }));
    }
}
