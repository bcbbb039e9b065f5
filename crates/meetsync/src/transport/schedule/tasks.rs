//! What a schedule tells its transport, and shows to people.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Meter;

/// What a transport is to do next.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Next {
    /// Meet this peer. Call [`Schedule::admitted`](super::Schedule::admitted) once it is admitted, and
    /// [`Schedule::ended`](super::Schedule::ended) at the end. `psm` is that of its beacon.
    Dial {
        /// As the transport gave it.
        address: String,
        /// The L2CAP channel that it listens on, if it has one.
        psm: Option<u8>,
    },
    /// Cut the meeting of the try at this address, and call [`Schedule::ended`](super::Schedule::ended) with its report
    /// as usual. The peer is then dialed again.
    HangUp {
        /// As the transport gave it.
        address: String,
    },
    /// Stop advertising, and start again from a new address with this beacon, or with none.
    Advertise {
        /// The bytes to advertise.
        beacon: Option<Vec<u8>>,
    },
    /// Give this to [`Device::save_meter`](crate::Device::save_meter). Only a schedule with a meter asks for it.
    SaveMeter {
        /// As it stands now.
        meter: Meter,
    },
    /// Nothing to do for `time`, or until the schedule is told something.
    Wait {
        /// `None` if nothing is planned.
        time: Option<Duration>,
    },
}

impl Next {
    /// For the report of a meeting that was cut for a [`Next::HangUp`].
    pub const HANG_UP_REASON: &str =
        "this side ended it to make way for newer facts or another peer; the next meeting goes on from there";
}

/// An address that the device dials by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Peer {
    /// As the transport gave it.
    pub address: String,
    /// Whether it comes from the config, rather than from the local network.
    pub listed: bool,
    /// How the last try went. `None` before the first has ended.
    pub last: Option<Attempt>,
    /// How long until the next try at least, unless there is news. `None` while one is under way.
    pub next_in_ms: Option<u64>,
}

/// How a try to meet a peer went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Attempt {
    /// Facts crossed.
    News,
    /// The two devices met, and neither took anything new.
    NothingNew,
    /// One side does not admit the other.
    Refused,
    /// There was no connection, or it broke before anything crossed.
    Unreachable,
}
