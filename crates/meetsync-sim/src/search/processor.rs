//! What a device's work costs in time. It follows from counts alone, so a trial replays exactly.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What one call into a device has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    pub reads: u64,
    pub signatures: u64,
    pub syncs: u64,
    pub bytes_written: u64,
    /// Taken from the link, or given to it.
    pub link_bytes: u64,
}

// In nanoseconds on one server core. `journal/decisions/flood-search.md` says how they were measured.
const CALL: u64 = 2_000;
const READ: u64 = 750;
const SIGNATURE: u64 = 12_000;
/// A commit has two. Each is 115 µs of work that no other count shows, and 315 µs of waiting for the disk.
const SYNC: u64 = 430_000;
const BYTE_WRITTEN: u64 = 12;
const LINK_BYTE: u64 = 18;

/// Each device has one core, and does one thing at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Processor {
    /// How many times as long it takes as the server that was measured.
    pub slowness: u16,
}

impl Processor {
    pub const INSTANT: Self = Self { slowness: 0 };
    pub const SERVER: Self = Self { slowness: 1 };

    pub fn time_for(self, effort: Effort) -> Duration {
        let nanos = CALL
            + READ * effort.reads
            + SIGNATURE * effort.signatures
            + SYNC * effort.syncs
            + BYTE_WRITTEN * effort.bytes_written
            + LINK_BYTE * effort.link_bytes;
        Duration::from_nanos(nanos) * self.slowness.into()
    }
}
