//! What one machine saw, in some 25 bytes a meeting.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Pace, WallMs};
use crate::history::MeetingRecord;
use crate::ledger::FactRef;
use crate::scenario::Outcome;
use crate::script::NodeRef;

pub const HISTORY_FILE: &str = "history.bin";

/// What all the machines of one run must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The hash of the scenario's file.
    pub scenario: String,
    pub machines: usize,
    pub pace: Pace,
    /// In seconds since 1970.
    pub start: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub run: Run,
    pub machine: usize,
    /// When it was playing: more than one span if it died and rejoined.
    pub up: Vec<Range<WallMs>>,
    /// Those that it dialed, by step.
    pub meetings: Vec<(u32, Attempt)>,
    /// When each of its devices first had each scripted revocation durable and in force.
    pub learnt: Vec<(NodeRef, FactRef, WallMs)>,
    pub samples: Vec<Sample>,
    /// How many privileged answers were held against the trust rules.
    pub answers_checked: u64,
    /// The first few, and how many there were.
    pub violations: Vec<String>,
    pub violation_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Attempt {
    /// One of the two devices was not running.
    DeviceDown,
    /// The other machine could not be reached in time.
    NoLink,
    /// The link came up, but one side could not be looked at afterwards.
    Interrupted,
    Held(Held),
}

/// A [`MeetingRecord`], less what the scenario says, in whole milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Held {
    pub outcome: Outcome,
    /// How long after its time in the timetable the link came up.
    pub late_ms: u32,
    pub link_ms: u32,
    pub bytes: u64,
    pub facts: u64,
    pub differing: u64,
    pub carried: u64,
    pub revoked_ms: Option<u32>,
    pub synced_ms: Option<u32>,
    /// Whether either side held any of a flood.
    pub is_flooded: bool,
}

impl Held {
    pub fn new(record: &MeetingRecord, late_ms: u32, is_flooded: bool) -> Self {
        let MeetingRecord { outcome, bytes, facts, differing, carried, .. } = *record;
        let whole = |ms: f64| ms.ceil() as u32;
        let (revoked_ms, synced_ms) = (record.revoked_ms.map(whole), record.synced_ms.map(whole));
        let link_ms = whole(record.link_ms);
        Self {
            outcome,
            late_ms,
            link_ms,
            bytes,
            facts,
            differing,
            carried,
            revoked_ms,
            synced_ms,
            is_flooded,
        }
    }
}

/// A look at a whole machine. Times and facts are sums over its devices.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at: WallMs,
    /// Beyond the world's, and not counting floods.
    pub facts: u64,
    pub flood_facts: u64,
    pub running: u32,
    /// Since the sample before.
    pub devices_cpu_ms: u64,
    pub lab_cpu_ms: u64,
    pub machine_busy_percent: u8,
    /// Memory that is the process's own, as opposed to the page cache that all share.
    pub devices_kib: u64,
    pub largest_device_kib: u64,
}

impl History {
    pub fn write(&self, folder: &Path) -> Result<()> {
        let path = folder.join(HISTORY_FILE);
        let unfinished = path.with_extension("unfinished");
        let written =
            fs::write(&unfinished, postcard::to_stdvec(self)?).and_then(|()| fs::rename(unfinished, &path));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Every history in `folder`, at any depth.
    pub fn read_all(folder: &Path) -> Result<Vec<Self>> {
        let mut histories = Vec::new();
        for entry in fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))? {
            let path = entry?.path();
            if path.is_dir() {
                histories.extend(Self::read_all(&path)?);
            } else if path.ends_with(HISTORY_FILE) {
                let damaged = || format!("{} is damaged or of another version; leave it out", path.display());
                histories.push(postcard::from_bytes(&fs::read(&path)?).with_context(damaged)?);
            }
        }
        Ok(histories)
    }
}
