//! How a device and its meetings stand.

use meetsync::fact::{Date, FactId, Key, NetworkId, Scope};
use meetsync::transport::Hint;
use meetsync::{
    AllowanceWarning, Event, Fault, Obstacle, Outcome, Report, Side, Staleness, Standing, Status,
};

/// Why a device refuses a privileged request. `NotCaughtUp`, `JustStarted`, `Expired` and `Excluded` refuse all of them.
#[uniffi::remote(Enum)]
enum Staleness {
    NotCaughtUp,
    JustStarted,
    Expired {
        seconds: u64,
    },
    /// The device's own key is revoked or cut off, so no meeting can make it fresh.
    Excluded,
    /// No recent meeting has settled all that the answer rests on. `subtree` holds the first thing missing.
    NotAgreed {
        subtree: Option<Key>,
    },
    /// What the answer rests on was agreed only with a peer that is no longer trusted.
    WitnessUntrusted {
        witness: Key,
    },
    /// The answer rests on this key, and only that key or keys below it have vouched for it.
    Unconfirmed {
        branch: Key,
    },
    /// The disk was too full for a revocation, which may be that of `key`, and the answer rests on that key.
    RevocationDeclined {
        key: Key,
    },
    /// The subtree of this admin, or without one the disk, has no room for a fact that could change the answer.
    NoRoom {
        subtree: Option<Key>,
    },
    /// The device had no room for a roster or an enrollment that `signer` signed, or for revocations below that key, and
    /// may still lack it. If it is a roster that the disk has lost or declined, `team` and `version` name it.
    FactAwaited {
        signer: Key,
        team: Option<Scope>,
        version: Option<u64>,
    },
    /// The disk was full, failed or was damaged, and the device may lack rosters that it cannot name. It answers nothing
    /// about teams until it has finished a meeting with `peer`, which held facts back, or has had room for one period.
    FactsMissed {
        peer: Option<Key>,
    },
    /// The enrollment of `key` came after the meetings that the answer rests on. The next meeting settles it.
    EnrolledSince {
        key: Key,
    },
    /// The device lacks the members' secret. Its welcome has that, and so has the device that enrolled it.
    NoMembersSecret,
    /// It keeps only some scopes, and the answer could depend on another. Ask a whole device, or keep that scope too.
    NotKept,
    /// An age was demanded, and no bulletin that recent clears the key. `seconds` is the age of the latest that does.
    NoRecentNews {
        seconds: Option<u64>,
    },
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
    cursor: u64,
    caught_up: bool,
    /// Whether it has caught up and needs no confirming, and so can be a witness for others.
    confirmed: bool,
    /// Why all privileged requests are refused, if they are.
    stale: Option<Staleness>,
    /// Why some are refused, if only some are. Without either reason, every question is answered.
    partly_stale: Option<Staleness>,
    /// Whether it answers about its own key, and about the roster of its own scope.
    answers_own_team: bool,
    /// Without it, the device meets only peers that already know its key.
    has_members_secret: bool,
    /// The only scopes that it keeps, beside all admins and devices. Empty if it keeps everything.
    keep: Vec<meetsync::fact::Scope>,
    fresh_for_seconds: u64,
    /// Whether the disk is so full that only revocations are taken.
    disk_full: bool,
    /// The damage that this store was last mended from, since the device started.
    mended: Option<String>,
    /// The subtrees that are near their allowances.
    allowances: Vec<AllowanceWarning>,
    /// The build of the bindings that it runs, as its peers' reports show it.
    #[uniffi(default = None)]
    build: Option<String>,
}

/// A subtree holds three quarters of its allowance or more. That accuses nobody. Its sponsor can call
/// `Device.raise_allowance`.
#[uniffi::remote(Record)]
struct AllowanceWarning {
    key: Key,
    used_bytes: u64,
    allowance_bytes: u64,
    /// How much it has grown since just before this device first warned of it.
    grown_bytes: u64,
    /// When that was, in seconds since 1970 by this device's clock.
    since: Date,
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
    /// A subtree has come near its allowance.
    Allowance { warning: AllowanceWarning },
    /// The device has stopped answering privileged requests, or has a new reason not to.
    Stale { why: Staleness },
    /// The device answers the privileged requests whose grounds it has agreed on.
    Fresh { for_seconds: u64 },
    /// The disk has become so full that only revocations are taken, or has room again.
    DiskFull { full: bool },
    /// The store answers nothing until it is repaired.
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
    /// Both sides hold the same accepted facts, and know the same keys to be revoked.
    Complete,
    /// Reconciled, except for the subtrees that the report names.
    Partial,
    /// It ended early. What crossed is kept, and what was agreed stands.
    Cut,
    /// One side is revoked, cut off or unknown to the other, or they have no version in common.
    Refused,
}

#[uniffi::remote(Enum)]
enum Fault {
    /// The peer broke the protocol, or is of another network.
    Peer,
    /// The link went down, or nothing moved on it for too long.
    Link,
    /// This device's disk failed, its store was damaged or rewritten meanwhile, or either side's disk is full.
    Disk,
    /// This device reached a limit of its own, such as the memory for meetings.
    Limit,
}

/// Why a meeting that ran to its end is not complete.
#[uniffi::remote(Enum)]
enum Obstacle {
    /// Only that one side keeps less than everything. The peer keeps each scope that this device keeps.
    KeepsLess,
    /// Only that the peer does not keep a scope that this device keeps.
    PeerKeepsLess,
    /// Some of the peer's latest rosters in other scopes have not come. A further meeting goes on with them.
    RostersLeft,
    /// A disk on either side is full or fails.
    Disk,
    /// A subtree has used up its allowance.
    Allowance,
    /// Too much changed during the meeting.
    Changes,
    /// Some facts could not be reconciled, for none of those reasons.
    Other,
}

#[uniffi::remote(Record)]
struct Report {
    outcome: Outcome,
    /// Why it was not complete, where that is known.
    reason: Option<String>,
    /// Who or what is at fault, if it ended early and that is known.
    fault: Option<Fault>,
    /// The key that the peer proved. Without one this was no meeting: the caller may have been a recording.
    peer: Option<Key>,
    /// Whether anything that was agreed counts for this device's answers.
    witnessed: bool,
    /// In a partial meeting, the keys whose subtrees are not reconciled.
    unsettled: Vec<Key>,
    /// Facts that were new here.
    facts_received: u64,
    facts_sent: u64,
    /// About how many facts the peer said it held at the start, for showing progress.
    peer_facts: u64,
    bytes_received: u64,
    bytes_sent: u64,
    millis: u64,
    /// The build that the peer says it runs. Release 0.1.0 does not say.
    #[uniffi(default = None)]
    peer_build: Option<String>,
    /// The reason for programs, if it ran to its end. The schedule goes by it.
    #[uniffi(default = None)]
    obstacle: Option<Obstacle>,
}

/// How a neighbour's revocations of admins and devices compare with this device's. It is no proof: a beacon can be
/// replayed, or forged by a thief.
#[uniffi::remote(Enum)]
enum Hint {
    Same,
    /// It has more, so some that this device lacks.
    Ahead,
    /// It has fewer, so it lacks some.
    Behind,
    /// It has as many, but not the same ones.
    Different,
    /// It sends no beacon, or this device cannot read any yet.
    Unknown,
}
