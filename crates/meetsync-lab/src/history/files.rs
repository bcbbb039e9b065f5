//! The files that a machine writes while it plays, and from which the report is made.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{MachineTime, Record};
use crate::timetable::{Playback, WallMs};

/// Holds [`Record`]s.
pub const HISTORY_FILE: &str = "history.jsonl";
/// Holds [`MachineEvent`]s.
pub const MACHINE_FILE: &str = "machine.jsonl";

pub const SAMPLE_EVERY: Duration = Duration::from_secs(5);

/// What all the machines of one run must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunId {
    /// The hash of the scenario's file.
    pub scenario: String,
    pub machines: usize,
    pub speed: Playback,
    /// In seconds since 1970, or 0 if the only machine began as soon as its nodes were up.
    pub start: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MachineEvent {
    /// It began to play, or came back after a crash.
    Joined {
        run: RunId,
        machine: usize,
        at: WallMs,
        /// Set if its nodes have a slow flash.
        #[serde(default)]
        fsync_ms: Option<u16>,
    },
    /// Its nodes are up, so long after the lab started. They were set up just now, or else taken up again.
    Started {
        after_ms: WallMs,
        is_set_up: bool,
    },
    Sample(Sample),
    /// Of the nodes that a sample asked about their own team, by reason.
    Refusals(BTreeMap<String, Refusals>),
    /// Of those that it asked about a member of any other team.
    RefusalsAboutOthers(BTreeMap<String, u64>),
    /// A node's store has been migrated, or its machine died before that was seen to be over.
    Upgrade {
        node: String,
        interrupted: bool,
    },
    /// One for each node, at the end.
    Disks(Vec<DiskUse>),
    /// A node that was due to answer about its own team began to refuse.
    Refusal {
        node: String,
        at: WallMs,
        reason: String,
    },
    /// Such a node refused about a member of another team.
    RefusalAboutOthers {
        node: String,
        at: WallMs,
        reason: String,
    },
    /// It played to the end.
    Finished,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Refusals {
    pub all: u64,
    /// By nodes that were due to answer.
    pub when_due: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskUse {
    pub unshared_kib: u64,
    pub has_junk: bool,
    /// An upgrade may have rewritten files that it shared.
    pub began_earlier: bool,
}

/// A look at a whole machine. Times and facts are sums over its nodes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at: WallMs,
    /// Of the whole devices: beyond the world's, and not counting floods.
    pub facts: u64,
    pub flood_facts: u64,
    pub running: u32,
    /// Those that answer about their own team, in a run by the clock.
    pub answering: u32,
    /// Those that have had a meeting of 3 s with a witness since their start, stolen ones and the flooders'
    /// teams aside, and how many of them answer.
    pub due_to_answer: u32,
    pub due_and_answering: u32,
    /// Those of them that run this release and were asked about a member of another team, and how many answered.
    #[serde(default)]
    pub asked_about_others: u32,
    #[serde(default)]
    pub answering_about_others: u32,
    /// Those that were asked about a member of any other team, whether or not they were due to answer or keep it.
    #[serde(default)]
    pub asked_about_any_team: u32,
    /// Since the sample before.
    pub devices_cpu_ms: u64,
    pub lab_cpu_ms: u64,
    pub machine_busy_percent: u8,
    #[serde(default)]
    pub machine: MachineTime,
    /// Memory that is the process's own, as opposed to the page cache that all share.
    pub devices_kib: u64,
    pub largest_device_kib: u64,
}

/// All that one machine wrote.
pub struct MachineHistory {
    pub records: Vec<Record>,
    pub events: Vec<MachineEvent>,
}

impl MachineHistory {
    pub fn read(folder: &Path) -> Result<Self> {
        Ok(Self { records: read(&folder.join(HISTORY_FILE))?, events: read(&folder.join(MACHINE_FILE))? })
    }

    /// Every machine's in `folder`, at any depth.
    pub fn read_all(folder: &Path) -> Result<Vec<Self>> {
        let mut histories = Vec::new();
        for entry in fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))? {
            let path = entry?.path();
            if path.is_dir() {
                histories.extend(Self::read_all(&path)?);
            } else if path.ends_with(MACHINE_FILE) {
                histories.push(Self::read(folder)?);
            }
        }
        Ok(histories)
    }
}

/// A file of JSON lines, to which any thread may append.
pub struct JsonLines<T> {
    path: PathBuf,
    file: File,
    item: PhantomData<fn(T)>,
}

impl<T: Serialize> JsonLines<T> {
    pub fn open(path: PathBuf) -> Result<Self> {
        let open = || {
            let mut file = File::options().create(true).append(true).open(&path)?;
            if file.metadata()?.len() > 0 {
                // Ends a line that a crash tore.
                writeln!(file)?;
            }
            std::io::Result::Ok(file)
        };
        Ok(Self { file: open().with_context(|| unwritable(&path))?, path, item: PhantomData })
    }

    pub fn add(&self, item: &T) -> Result<()> {
        let mut line = serde_json::to_vec(item)?;
        line.push(b'\n');
        // One write to a file opened for appending, so that lines never mix.
        (&self.file).write_all(&line).with_context(|| unwritable(&self.path))
    }
}

/// Skips the lines that a crash tore. Any other that cannot be read is an error, since it may hold a violation.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut items = Vec::new();
    for (number, line) in (1..).zip(BufReader::new(file).split(b'\n')) {
        match serde_json::from_slice(&line?) {
            Err(error) if error.is_eof() => {}
            item => {
                items.push(item.with_context(|| format!("line {number} of {} is damaged", path.display()))?)
            }
        }
    }
    Ok(items)
}

fn unwritable(path: &Path) -> String {
    format!("cannot write {}; choose another --out", path.display())
}
