//! All that a machine has seen, written as it happens. It outlives the lab, so that a machine which rejoins
//! can hold its devices to what they had before.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use meetsync::store::Position;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::history::{Attempt, History, Sample};
use super::{Run, WallMs};
use crate::ledger::{FactRef, FactSet};
use crate::script::NodeRef;

/// More would not fit a small history, and would say nothing new.
const VIOLATIONS_KEPT: usize = 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The devices have their folders and their backlog.
    Prepared {
        world_ends: Position,
    },
    Joined(WallMs),
    /// A device's feed showed these facts as durable.
    Holds {
        device: NodeRef,
        facts: Vec<FactRef>,
    },
    Learnt {
        device: NodeRef,
        revocation: FactRef,
        at: WallMs,
    },
    Met {
        step: u32,
        attempt: Attempt,
    },
    Sample(Sample),
    Answers(u64),
    Violation(String),
}

pub struct Journal(Mutex<Book>);

struct Book {
    file: File,
    history: History,
    world_ends: Option<Position>,
}

impl Journal {
    /// Also returns what each device is known to have held.
    pub fn open(path: &Path, run: Run, machine: usize) -> Result<(Self, HashMap<NodeRef, FactSet>)> {
        let file = File::options().create(true).append(true).open(path);
        let mut file =
            file.with_context(|| format!("cannot write {}; choose another --out", path.display()))?;
        // Ends a line that a crash tore.
        writeln!(file)?;
        let history = History {
            run,
            machine,
            up: Vec::new(),
            meetings: Vec::new(),
            learnt: Vec::new(),
            samples: Vec::new(),
            answers_checked: 0,
            violations: Vec::new(),
            violation_count: 0,
        };
        let (mut book, mut held) = (Book { file, history, world_ends: None }, HashMap::<_, FactSet>::new());
        for line in fs::read(path)?.split(|&byte| byte == b'\n') {
            match serde_json::from_slice(line) {
                Ok(Entry::Holds { device, facts }) => held.entry(device).or_default().extend(facts),
                Ok(entry) => book.apply(entry),
                Err(_) => {}
            }
        }
        Ok((Self(Mutex::new(book)), held))
    }

    pub fn add(&self, entry: Entry) {
        let mut line = serde_json::to_vec(&entry).expect("entries are plain data");
        line.push(b'\n');
        let mut book = self.0.lock();
        if let Err(error) = book.file.write_all(&line) {
            book.apply(Entry::Violation(format!("the lab could not write its journal: {error}")));
        }
        book.apply(entry);
    }

    /// Where the world ends in a device's feed, once the machine is prepared.
    pub fn world_ends(&self) -> Option<Position> {
        self.0.lock().world_ends
    }

    pub fn history(&self) -> History {
        self.0.lock().history.clone()
    }
}

impl Book {
    fn apply(&mut self, entry: Entry) {
        let history = &mut self.history;
        match entry {
            Entry::Prepared { world_ends } => self.world_ends = Some(world_ends),
            Entry::Joined(at) => history.up.push(at..at),
            Entry::Holds { .. } => {}
            Entry::Learnt { device, revocation, at } => history.learnt.push((device, revocation, at)),
            Entry::Met { step, attempt } => history.meetings.push((step, attempt)),
            Entry::Sample(sample) => {
                history.up.last_mut().into_iter().for_each(|up| up.end = sample.at);
                history.samples.push(sample);
            }
            Entry::Answers(count) => history.answers_checked += count,
            Entry::Violation(what) => {
                history.violation_count += 1;
                if history.violations.len() < VIOLATIONS_KEPT {
                    history.violations.push(what);
                }
            }
        }
    }
}
