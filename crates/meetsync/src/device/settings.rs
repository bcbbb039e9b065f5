use std::time::Duration;

use crate::{meeting, store, trust};

/// What an app may choose. No setting changes a verdict.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How long a meeting with a trusted peer keeps the device fresh.
    pub stale_after: Duration,
    /// A meeting in which nothing has moved for this long is given up.
    pub meeting_patience: Duration,
    /// The most facts of floods that the device takes from peers, over all floods. A roster counts once more
    /// for each 2 KiB of it.
    pub max_flood_facts: u64,
    /// The most time that one meeting spends on floods.
    pub max_flood_airtime: Duration,
    /// The most facts of one root, admin or device that may wait for others that they name. Unknown keys share
    /// one such cap, as do the subkeys of one key, and the keys that one revocation cut off.
    pub max_pending_facts: usize,
    /// With less free space than this, only revocations are taken.
    pub disk_reserve_bytes: u64,
    /// How many threads may check one large batch of signatures.
    pub verify_threads: usize,
    /// How many facts are indexed in memory before that index is written out. Each start reads them again.
    pub seal_after_facts: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            stale_after: Duration::from_secs(24 * 60 * 60),
            meeting_patience: Duration::from_secs(30),
            max_flood_facts: 2_000_000,
            max_flood_airtime: Duration::from_secs(5 * 60),
            max_pending_facts: 10_000,
            disk_reserve_bytes: 16 << 20,
            verify_threads: std::thread::available_parallelism().map_or(1, usize::from),
            seal_after_facts: 1024,
        }
    }
}

impl Settings {
    pub(super) fn store(&self) -> store::Options {
        store::Options {
            seal_after_facts: self.seal_after_facts.max(1),
            reserve_bytes: self.disk_reserve_bytes,
        }
    }

    pub(super) fn ledger(&self) -> trust::Options {
        trust::Options { max_pending_facts: self.max_pending_facts, verify_threads: self.verify_threads }
    }

    pub(super) fn meeting(&self) -> meeting::Limits {
        meeting::Limits {
            patience: self.meeting_patience,
            max_flood_facts: self.max_flood_facts,
            max_flood_airtime: self.max_flood_airtime,
        }
    }
}
