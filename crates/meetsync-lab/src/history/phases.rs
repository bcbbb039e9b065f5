//! Where the time of a meeting and of a machine went. These figures decide no check.

use meetsync_cli::timing::Spent;
use serde::{Deserialize, Serialize};

/// Of a millisecond, which keeps a history short.
pub type Tenths = u32;

/// From link-up until the lab heard that the last carried revocation was in force.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RevocationPhases {
    /// Which side took it.
    pub taker: usize,
    /// By [`Self::NAMES`]. They add up to the whole.
    pub tenths: [Tenths; 12],
}

impl RevocationPhases {
    pub const NAMES: [&str; 12] = [
        "until the giver has spoken",
        "until the taker has the connection",
        "on the link: half a round trip and airtime",
        "late in the lab's radio or network",
        "further round trips, and the peer's work",
        "waiting for a processor",
        "verifying",
        "other computing",
        "waiting for the commit lock or a turn",
        "on disk",
        "asleep otherwise",
        "until the lab has heard",
    ];
}

/// What one side's threads spent in a whole meeting, by [`Self::NAMES`]. Its workers run beside its own thread.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ThreadTime(pub [Tenths; 7]);

impl ThreadTime {
    pub const NAMES: [&str; 7] = [
        "waiting for the link or the peer",
        "waiting for a processor",
        "verifying",
        "other computing",
        "waiting for the commit lock or a turn",
        "on disk",
        "asleep otherwise",
    ];

    pub fn mean(sum: Spent, sides: u64) -> Self {
        let Spent { link, processor, verifying, computing, lock, disk, other } = sum;
        Self(
            [link, processor, verifying, computing, lock, disk, other]
                .map(|us| ((us / sides + 50) / 100) as _),
        )
    }
}

/// Milliseconds of a machine's cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineTime {
    pub user: u64,
    pub kernel: u64,
    /// Mostly the network.
    pub interrupts: u64,
    /// Kept by the host of a virtual machine.
    pub stolen: u64,
    /// Idle, while a thread waits for the disk.
    pub disk: u64,
    pub idle: u64,
}

impl MachineTime {
    pub fn busy(self) -> u64 {
        self.user + self.kernel + self.interrupts + self.stolen
    }

    pub fn total(self) -> u64 {
        self.busy() + self.disk + self.idle
    }

    #[must_use]
    pub fn zip(self, other: Self, join: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            user: join(self.user, other.user),
            kernel: join(self.kernel, other.kernel),
            interrupts: join(self.interrupts, other.interrupts),
            stolen: join(self.stolen, other.stolen),
            disk: join(self.disk, other.disk),
            idle: join(self.idle, other.idle),
        }
    }
}
