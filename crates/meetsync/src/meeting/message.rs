//! All that can be said in a meeting. Messages are encoded with postcard, so the order of variants and of
//! fields is part of the protocol.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::list::{List, Short};
use super::sets::{Gauge, Selection};
use crate::fact::FactId;
use crate::store::{Path, Section};

/// Facts as a fact file, each after those that it names.
pub type Bundle = ByteBuf;

#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum Message {
    /// The sender holds no enrollment that earns the receiver a meeting.
    ShowChain,
    Chain(Bundle),
    /// The sender will say no more. If the receiver is revoked, this has the revocation.
    Refuse {
        revocation: Bundle,
        listening: bool,
    },
    /// From a device that was refused: a revocation that the other may lack.
    LastWords(Bundle),
    Bye,

    /// An attempt to find the urgent revocations that differ, outside some crowded lanes.
    Urgent {
        aside: List<Path>,
        gauge: Gauge,
        cells: ByteBuf,
    },
    /// The last word on that: the ids that the sender lacks, if it could tell.
    UrgentWant(List<Short>),
    /// The sender's latest urgent revocations, packed. They are not acknowledged.
    Rumours(ByteBuf),
    /// Keys whose revocations lie in a flood.
    Offer(List<Short>),
    /// Which of the oldest unanswered offer's keys are news to the sender, and whether to go on offering.
    Accept {
        indices: List<u16>,
        more: bool,
    },

    /// Groups of packed facts, each to be committed whole. A retry holds groups that were asked for again.
    Facts {
        groups: ByteBuf,
        retry: bool,
    },
    /// The oldest unanswered `Facts` messages are durable, but for the groups to send `again` with more.
    Ack {
        messages: u32,
        again: List<u32>,
        declined: bool,
    },
    /// All that the oldest unanswered `Want` or `Swap` asked for has been sent.
    Served,

    /// Starts a round. This and all that ask something below are the listener's.
    Open(Open),
    Opened(Opened),
    /// Asks for the round's cells from one index up to another.
    MoreCells {
        from: u16,
        to: u16,
    },
    /// Asks for the first cells of a selection.
    Slice {
        selection: Selection,
        cells: u16,
    },
    Cells(ByteBuf),
    /// Asks how a selection of one path divides.
    Survey {
        selection: Selection,
        coarse: bool,
        careful: bool,
    },
    Parts {
        parts: List<(ByteBuf, Gauge)>,
        coarse: bool,
    },
    /// Asks for the ids in a selection.
    ListIds(Selection),
    /// Asks for at `most` so many facts of a selection, but for those that the sender has.
    Swap {
        selection: Selection,
        have: List<FactId>,
        most: u16,
    },
    /// After `ListIds`, those that the sender has. After `Swap`, those of `have` that it lacks.
    Ids(List<FactId>),
    Want(List<Short>),
    /// The round's digests agree, and all is durable. It has a gauge for each flood that was set aside.
    Close {
        floods: List<Gauge>,
        last: bool,
    },
    /// Whether the sender has news for another round, and how many facts of floods it will take.
    Closed {
        again: bool,
        allowance: u64,
    },
    /// In place of `Opened`: the dialer holds exactly what the listener does, and the meeting is over.
    Agreed {
        caught_up: bool,
    },
    /// The floods in the round's `Want`. The dialer serves all but these, and a new round can set them aside.
    Withheld(List<Path>),
}

/// The listener's side of a round. The gauge and the imprint are of all that it holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    pub caught_up: bool,
    pub gauge: Gauge,
    pub floods: List<Proposal>,
    pub imprint: [u8; 16],
}

/// A flood that the listener would set aside.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub path: Path,
    pub gauge: Gauge,
    /// It was found in this meeting. Otherwise it is only remembered, and may no longer differ.
    pub insist: bool,
}

/// The dialer's side of a round. All but the floods' own gauges leave the floods out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opened {
    pub caught_up: bool,
    pub floods: List<(Path, Gauge)>,
    pub gauge: Gauge,
    pub sections: [Gauge; Section::ALL.len()],
    pub imprint: [u8; 16],
    pub cells: ByteBuf,
    /// How many more `Cells` messages follow unasked.
    pub pieces: u8,
}

impl Message {
    /// Whether it only leads to more ordinary facts. Those in hand leave first, or the peer would stand idle
    /// while these are looked up.
    pub fn can_wait(&self) -> bool {
        matches!(self, Self::Cells(_) | Self::Want(_))
    }

    /// Its encoded size.
    pub fn size(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default()).unwrap_or(0)
    }

    /// About how much memory it takes. An empty path or gauge is a byte or a few on the air, and far more here.
    pub fn room(&self) -> usize {
        const BYTES_PER_PIECE: usize = 128;
        let pieces = match self {
            Self::Urgent { aside, .. } => aside.0.len(),
            Self::Withheld(floods) => floods.0.len(),
            Self::Open(open) => open.floods.0.len(),
            Self::Opened(opened) => opened.floods.0.len(),
            Self::Close { floods, .. } => floods.0.len(),
            Self::Parts { parts, .. } => parts.0.len(),
            Self::Slice { selection, .. }
            | Self::Survey { selection, .. }
            | Self::Swap { selection, .. }
            | Self::ListIds(selection) => selection.branch_count(),
            _ => 0,
        };
        self.size() + pieces * BYTES_PER_PIECE
    }

    /// Whether it is about who may meet, not part of the exchange.
    pub fn is_about_peer(&self) -> bool {
        matches!(
            self,
            Self::ShowChain | Self::Chain(_) | Self::Refuse { .. } | Self::LastWords(_) | Self::Bye
        )
    }
}

/// Its name and size, for logs.
impl std::fmt::Display for Message {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let name: &str = self.into();
        write!(f, "{name} ({} bytes)", self.size())
    }
}
