//! What keeps news from reaching or leaving a running device.

use serde::{Deserialize, Serialize};
use strum::{EnumIter, IntoStaticStr};
use utoipa::ToSchema;

/// Something that stops news or answers now. It leaves the status once it has passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub kind: ProblemKind,
    /// For people: what does not work, and why.
    pub cause: String,
    /// For people: what to do.
    pub cure: String,
}

/// Later releases may add kinds.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    EnumIter,
    IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ProblemKind {
    /// No meeting can begin, on any link.
    Meetings,
    /// Peers cannot call this device.
    Listening,
    /// One call after another stalls, as on a path that drops large packets.
    StalledCalls,
    /// A peer in the settings was not met at the last try.
    ListedPeer,
    /// The device cannot announce itself, or hear others, on a local network.
    Discovery,
    /// Peers are found on the local network, but none can be met.
    FoundPeers,
    /// Bluetooth was asked for, and cannot be used.
    Bluetooth,
    /// Peers are heard over Bluetooth, but none can be met.
    BluetoothPeers,
    /// The packet radio sends nothing.
    Radio,
    /// The cap of the metered link holds back ordinary facts.
    MeteredCap,
    /// The store's flushes, merges or repairs fail.
    Maintenance,
    /// A bulletin is due, and cannot be signed.
    Bulletins,
    /// What a handover asks of this device cannot be signed.
    Handover,
    /// The date is too early for bulletins to work.
    Clock,
    /// A setting defeats its own purpose, or another's.
    Settings,
    /// A kind that only a later release knows.
    #[serde(other)]
    #[strum(disabled)]
    Other,
}

impl ProblemKind {
    pub fn with(self, cause: impl Into<String>, cure: impl Into<String>) -> Problem {
        Problem { kind: self, cause: cause.into(), cure: cure.into() }
    }
}
