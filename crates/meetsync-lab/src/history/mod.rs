//! What happened, as seen from outside the nodes. A report is made from this alone.

mod files;
mod phases;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::link::Shape;
use crate::scenario::{Answer, Outcome, Version};
use crate::script::{Meeting, NodeRef, Script};
pub use files::{
    DiskUse, HISTORY_FILE, JsonLines, MACHINE_FILE, MachineEvent, MachineHistory, Refusals, RunId,
    SAMPLE_EVERY, Sample, read,
};
pub use phases::{MachineTime, RevocationPhases, Tenths, ThreadTime};

/// The new keys and signatures of an average fact, which nothing can compress.
const FLOOR_BYTES_PER_FACT: u64 = 122;
const FLOOR_ROUND_TRIPS: f64 = 2.0;

/// One line of `history.jsonl`. An event that concerns several machines has one on each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub line: usize,
    #[serde(rename = "do")]
    pub verb: String,
    /// Since all nodes were first up.
    pub start_ms: f64,
    pub ms: f64,
    #[serde(flatten)]
    pub seen: Seen,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub learnt: Vec<Learnt>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub visits: Vec<Visit>,
    /// Taken before a disk is wiped or restored, and at the end of the run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flood_bytes: Vec<FloodBytes>,
    /// How many privileged answers were held against the trust rules.
    #[serde(default, skip_serializing_if = "is_default")]
    pub answers_checked: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub violations: Vec<String>,
}

impl Record {
    pub fn has_notes(&self) -> bool {
        self.answers_checked > 0
            || !self.visits.is_empty()
            || !(self.learnt.is_empty() && self.flood_bytes.is_empty() && self.violations.is_empty())
    }
}

/// One machine's records, one for each event. What was noticed after an event is added to its record.
pub fn in_scenario_order(mut records: Vec<Record>) -> Vec<Record> {
    records.sort_by_key(|record| (record.line, matches!(record.seen, Seen::Nothing {})));
    records.dedup_by(|next, first| {
        if first.line != next.line {
            return false;
        }
        first.learnt.append(&mut next.learnt);
        first.visits.append(&mut next.visits);
        first.flood_bytes.append(&mut next.flood_bytes);
        first.answers_checked += next.answers_checked;
        first.violations.append(&mut next.violations);
        true
    });
    records
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "nearly every record is of a meeting")]
pub enum Seen {
    Meeting(MeetingRecord),
    Answer {
        node: String,
        key: String,
        answer: Answer,
    },
    Roster {
        node: String,
        version: Version,
        conflicts: Vec<i64>,
    },
    Same {
        nodes: Vec<String>,
        equal: bool,
    },
    Given {
        acknowledged: Vec<String>,
        to: Option<String>,
    },
    /// Counted once for each node that got a fact.
    Bulk {
        handed: u64,
        taken: u64,
    },
    Node {
        node: String,
        up: bool,
    },
    Nothing {},
}

/// A node came to hold the fact of a `revoke` event, or a roster that `removes` a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Learnt {
    pub node: String,
    /// Of that event.
    pub line: usize,
    pub key: String,
    pub at_ms: f64,
}

/// A node was about to meet a member that a `roster` event `removes`, and was asked whether that may act for its team.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Visit {
    pub node: NodeRef,
    /// Of that event, which may be still to come.
    pub line: usize,
    pub at_ms: f64,
    pub answer: Answer,
}

/// How much of a flooder's junk a node holds that it took from peers, in the facts' own bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloodBytes {
    pub flooder: String,
    pub node: String,
    pub facts: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MeetingRecord {
    pub a: String,
    pub b: String,
    pub link: Shape,
    /// After how long the link was to be cut.
    pub seconds: f64,
    pub outcome: Outcome,
    /// What the dialer said, which decides nothing.
    pub claimed: Option<String>,
    /// When the link came up, on the clock of `start_ms`.
    pub up_ms: Option<f64>,
    /// How long the link was up.
    pub link_ms: f64,
    pub bytes: u64,
    pub facts: u64,
    pub fact_bytes: u64,
    /// The accepted facts, other than a flood's, that only one side held at link-up.
    pub differing: u64,
    pub carried: u64,
    pub revoked_ms: Option<f64>,
    /// What the link had carried by then, in both directions.
    pub revoked_after_bytes: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub revoked_phases: Option<RevocationPhases>,
    /// The mean of the sides that told it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub spent: Option<ThreadTime>,
    pub synced_ms: Option<f64>,
    /// For each flooder of whose live junk the two held different parts, how many of its facts crossed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub floods: BTreeMap<String, u64>,
    /// Whether either side was in another meeting too, or was handed facts meanwhile.
    #[serde(default, skip_serializing_if = "is_default")]
    pub overlapped: bool,
    /// Whether a side could not be looked at afterwards.
    #[serde(default, skip_serializing_if = "is_default")]
    pub interrupted: bool,
}

impl MeetingRecord {
    /// A meeting of which nothing could be seen.
    pub fn lost(script: &Script, meeting: &Meeting) -> Self {
        let [a, b] = meeting.sides.map(|side| script.name(side).into());
        Self {
            a,
            b,
            link: meeting.link,
            seconds: meeting.limit.as_secs_f64(),
            outcome: Outcome::Unreachable,
            claimed: None,
            up_ms: None,
            link_ms: 0.0,
            bytes: 0,
            facts: 0,
            fact_bytes: 0,
            differing: 0,
            carried: 0,
            revoked_ms: None,
            revoked_after_bytes: None,
            revoked_phases: None,
            spent: None,
            synced_ms: None,
            floods: BTreeMap::new(),
            overlapped: false,
            interrupted: false,
        }
    }

    /// Whether the link came up, and both sides could be looked at afterwards.
    pub fn was_held(&self) -> bool {
        self.outcome != Outcome::Unreachable && !self.interrupted
    }

    /// Whether it owed somebody a revocation. One that is refused owes none: a revoked key gets no news.
    pub fn is_carrier(&self) -> bool {
        self.carried > 0 && self.outcome != Outcome::Refused
    }

    /// Whether the link was to last for twice the floor.
    pub fn had_twice_the_floor(&self) -> bool {
        self.seconds * 1e3 >= 2.0 * self.floor_ms().unwrap_or(0.0)
    }

    /// An unshaped link has none.
    pub fn floor_ms(&self) -> Option<f64> {
        Some(floor_ms(self.link, self.differing)).filter(|&floor| floor > 0.0)
    }

    pub fn round_trip_ms(&self) -> Option<f64> {
        self.link.rtt_ms.filter(|&rtt| rtt > 0.0)
    }
}

/// The least time in which any protocol could sync two devices.
pub fn floor_ms(link: Shape, differing: u64) -> f64 {
    FLOOR_ROUND_TRIPS * link.rtt_ms.unwrap_or(0.0) + link.airtime_ms(FLOOR_BYTES_PER_FACT * differing)
}

/// To the microsecond.
pub fn ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
