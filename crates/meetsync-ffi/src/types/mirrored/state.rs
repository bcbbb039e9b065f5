//! How a device and its meetings stand.

use meetsync::device::events::Event;
use meetsync::device::{Staleness, Status};
use meetsync::fact::{FactId, Key, NetworkId, Scope};
use meetsync::meeting::{FloodWarning, Outcome, Report, Side};
use meetsync::store::Position;
use meetsync::trust::Standing;

/// Why a device refuses privileged requests.
#[uniffi::remote(Enum)]
enum Staleness {
    NotCaughtUp,
    JustStarted,
    Expired { seconds: u64 },
    UnfinishedFlood { flooder: Key },
}

/// A look at a device. It works when the device is stale.
#[uniffi::remote(Record)]
struct Status {
    network: NetworkId,
    key: Key,
    /// What this device's own facts say of its key.
    standing: Standing,
    /// Valid facts, the charter among them.
    facts: u64,
    pending_facts: u64,
    /// Where `Device.arrivals` goes on from now.
    cursor: Position,
    caught_up: bool,
    /// Why privileged requests are refused, if they are.
    stale: Option<Staleness>,
    fresh_for_seconds: u64,
    /// Whether the disk is so full that only revocations are taken.
    disk_full: bool,
    /// The damage that this store was last mended from, since the device started.
    mended: Option<String>,
    floods: Vec<FloodWarning>,
}

#[uniffi::remote(Record)]
struct FloodWarning {
    /// The key that is flooding.
    key: Key,
    /// The facts of its lane that are held here, or that a peer has, if that is more.
    facts: u64,
    /// It, or a key above it, is revoked, so the flood spreads no further.
    revoked: bool,
    /// A peer has some of it that this device lacks.
    unfinished: bool,
}

/// Something that a person may want to hear of.
#[uniffi::remote(Enum)]
enum Event {
    /// A revocation is in force. The keys and rosters below `key` fall with it, without events of their own.
    /// A key that is revoked twice may be reported twice.
    KeyRevoked { key: Key, by: Key, id: FactId },
    /// The team has a new live roster, so the one in force may be another now.
    RosterChanged { team: Scope, version: u64, signer: Key, id: FactId },
    /// Live rosters list different members for this version, so none of them is in force.
    RosterConflict { team: Scope, version: u64 },
    /// One author's revocations or rosters came too thickly to report each. Ask again about all that matters.
    Burst { author: Key, unreported: u64 },
    /// A flood was found, finished or revoked.
    Flood { warning: FloodWarning },
    /// The device has stopped answering privileged requests, or has a new reason not to.
    Stale { why: Staleness },
    /// The device answers privileged requests.
    Fresh { for_seconds: u64 },
    /// The disk has become so full that only revocations are taken, or has room again.
    DiskFull { full: bool },
    /// The store answers nothing until it is mended.
    Damaged { what: String },
    /// The store was rewritten, so earlier cursors are void and events may have been missed.
    Mended,
}

/// The two ends of a link must take different sides.
#[uniffi::remote(Enum)]
enum Side {
    Dialer,
    Listener,
}

#[uniffi::remote(Enum)]
enum Outcome {
    /// Each side holds all that the other held, but for the floods of revoked keys.
    Complete,
    /// All but the floods has crossed.
    Honest,
    /// It ended early. What crossed is kept.
    Cut,
    /// One side is revoked, or unknown to the other.
    Refused,
}

#[uniffi::remote(Record)]
struct Report {
    outcome: Outcome,
    /// Why it was cut or refused, where that is known.
    reason: Option<String>,
    /// The key that the peer proved.
    peer: Option<Key>,
    /// Facts that were new here.
    facts_received: u64,
    facts_sent: u64,
    /// How many facts the peer said it held at the start, for showing progress.
    peer_facts: u64,
    bytes_received: u64,
    bytes_sent: u64,
    millis: u64,
}
