//! What happened, as seen from outside the nodes. A report is made from this alone.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::link::Shape;
use crate::scenario::{Answer, Outcome, Version};

/// The new keys and signatures of an average fact, which nothing can compress.
const FLOOR_BYTES_PER_FACT: u64 = 122;
const FLOOR_ROUND_TRIPS: f64 = 2.0;

/// One line of `history.jsonl`.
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
    /// Taken before a disk is wiped or restored, and at the end of the run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flood_bytes: Vec<FloodBytes>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub violations: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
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

/// A node came to hold the fact of a `revoke` event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Learnt {
    pub node: String,
    /// Of the `revoke` event.
    pub line: usize,
    pub key: String,
    pub at_ms: f64,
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
    pub outcome: Outcome,
    /// What the dialer said, which decides nothing.
    pub claimed: Option<String>,
    /// How long the link was up.
    pub link_ms: f64,
    pub bytes: u64,
    pub facts: u64,
    pub fact_bytes: u64,
    /// The accepted facts, other than a flood's, that only one side held at link-up.
    pub differing: u64,
    pub carried: u64,
    pub revoked_ms: Option<f64>,
    pub synced_ms: Option<f64>,
}

impl MeetingRecord {
    /// The least time in which any protocol could sync these two. An unshaped link has none.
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
