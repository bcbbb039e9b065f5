//! The story of a stolen tablet, told while `bench/scenarios/demo.jsonl` runs.

mod story;

use std::collections::HashSet;

use anyhow::Result;

use crate::history::{MeetingRecord, Record, Seen};
use crate::report::Report;
use crate::run::Options;
use crate::scenario::{Outcome, Scenario};

const SCENARIO: &str = include_str!("../../../../bench/scenarios/demo.jsonl");
/// The key that the scenario revokes.
const STOLEN: &str = "d13";

pub fn run(options: &Options) -> Result<Report> {
    let scenario = Scenario::parse(SCENARIO)?;
    let nodes = scenario.header.nodes.names().len();
    println!("{nodes} devices start, each a real process with {} signed facts.", scenario.header.world.facts);
    println!(
        "There is no server. They meet in pairs, over links of {}.\n",
        scenario.header.link.unwrap_or_default()
    );
    let (mut commentary, mut history) =
        (Commentary { honest: nodes - 1, informed: HashSet::new() }, Vec::new());
    let report = crate::run::run(&scenario, options, &mut |record| {
        history.push(record.clone());
        if let Some(line) = commentary.tell(record) {
            println!("{:5.1} s  {line}", (record.start_ms + record.ms) / 1000.0);
        }
    })?;
    report.write(&options.out, Some(story::tell(&history, nodes - 1)))?;
    println!();
    Ok(report)
}

struct Commentary {
    honest: usize,
    /// The honest devices that hold the revocation.
    informed: HashSet<String>,
}

impl Commentary {
    fn tell(&mut self, record: &Record) -> Option<String> {
        let learner = record.learnt.iter().map(|learnt| &learnt.node).find(|node| *node != STOLEN);
        self.informed.extend(learner.cloned());
        let what = match (&record.seen, learner) {
            (Seen::Given { .. }, Some(admin)) => {
                format!("tablet {STOLEN} is stolen, and {admin} revokes its key")
            }
            (Seen::Meeting(MeetingRecord { a, b, outcome: Outcome::Refused, .. }), _) => {
                format!("the thief, as {a}, dials {b} and is refused")
            }
            (Seen::Meeting(MeetingRecord { a, b, revoked_ms: Some(ms), .. }), Some(learner)) => {
                format!("{learner} meets {}: in force after {ms:.0} ms", if learner == a { b } else { a })
            }
            (Seen::Answer { node, key, answer }, _) => format!("{node} is asked about {key}: {answer}"),
            (Seen::Same { nodes, equal: true }, _) => format!("audits of {} stores agree", nodes.len()),
            _ => return None,
        };
        let count = self.informed.len();
        Some(format!("{}{} {count:2} know  {what}", "#".repeat(count), ".".repeat(self.honest - count)))
    }
}
