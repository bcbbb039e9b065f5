//! Where a meeting's time went. A daemon appends one JSON line for each meeting to the file that [`VARIABLE`] names.

use serde::{Deserialize, Serialize};

/// The environment variable that turns the timing on.
pub const VARIABLE: &str = "MEETSYNC_TIMING";

/// Times are in microseconds, and moments count from 1970.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MeetingTiming {
    /// When the meeting's thread was started.
    pub began: u64,
    /// Summed over that thread and its workers. A worker that waits for a job is not counted.
    pub spent: Spent,
    /// The first commits that put a revocation in force.
    pub in_force: Vec<InForce>,
}

/// The way from the link to a revocation that is in force.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InForce {
    /// When the meeting's thread had last stopped waiting for the link. It is `None` if it had never waited.
    pub woken: Option<u64>,
    pub at: u64,
    /// Since then, or since the meeting began.
    pub spent: Spent,
}

/// Microseconds, by what they were spent on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    /// Waiting for the link or the peer.
    pub link: u64,
    /// Ready to run, and waiting for a core. Only Linux tells that.
    pub processor: u64,
    /// Checking signatures, and the lookups that go with that.
    pub verifying: u64,
    /// All other work.
    pub computing: u64,
    /// Waiting for a turn, the commit lock or another commit.
    pub lock: u64,
    /// Waiting for syncs.
    pub disk: u64,
    /// Asleep for any other reason, such as a read from the disk.
    pub other: u64,
}

impl std::ops::AddAssign for Spent {
    fn add_assign(&mut self, more: Self) {
        self.link += more.link;
        self.processor += more.processor;
        self.verifying += more.verifying;
        self.computing += more.computing;
        self.lock += more.lock;
        self.disk += more.disk;
        self.other += more.other;
    }
}
