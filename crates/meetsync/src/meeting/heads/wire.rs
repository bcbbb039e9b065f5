//! The messages about heads, and the salted hashes in them.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::fact::{FactId, Scope};
use crate::meeting::codec::{Bound, List, ShortId};
use crate::meeting::reconcile::estimator::Estimator;
use crate::meeting::transfer::prefix;
use crate::meeting::{Failure, Result};
use crate::store::{RosterHead, Subtree};

pub const NUMBER: u8 = 76;
pub const LEAN_NUMBER: u8 = 77;
pub const CUT_NUMBER: u8 = 90;
/// A page's number is one byte, and so is a head's place in its page.
pub const MAX_PAGES: usize = 256;
pub const MAX_PAGE_HEADS: usize = 256;
/// After `Common`, an index of this many pages is followed by their lists. They hold about all that a sketch can find.
pub const UNASKED_PAGES: usize = 6;

pub const MALFORMED: Failure = Failure::Protocol("its list of heads is malformed");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HeadsMessage {
    /// From the leader, once. It goes ahead of the leader's index, so that both sides work theirs out at the same time.
    Begin,
    /// Each side says it once after that, and before any of the others.
    Index(Index),
    /// Asks once for the page with this number.
    Ask(u8),
    Listed(u8, List<Entry>),
    /// Asks once for some heads of a page that was listed.
    Want(u8, List<Wanted>),
    /// No head of the receiver's first so many `Want`s waits to be sent any more. Those that have not come never will.
    Sent(u16),
}

/// What a comparison by a sketch says besides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeanMessage {
    /// From the leader. With a partial device it goes ahead of its questions.
    Open(Option<Summary>),
    /// The follower answers with one of these two, ahead of its other answers.
    Same {
        vouches: bool,
    },
    Differs,
    /// From the leader, once heads are due: of the ids of its heads.
    Estimate(Estimator),
    /// The answer to that and to `More`: the next cells of the sketch of the follower's, or none.
    Cells(ByteBuf),
    More,
    /// From the leader, ahead of `Begin`. Its pages leave out the heads that have this fingerprint, and the follower's may too.
    Common {
        only_yours: List<ShortId>,
        fingerprint: [u8; 16],
    },
    /// The sender asks for nothing more, and waits for no head. Two whole devices do not say it.
    Done,
    /// From a whole follower, once: it cannot answer about all teams yet, and would like the leader to say `Open`.
    Wish,
}

/// Of all that the sender's index would say.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub fingerprint: [u8; 16],
    pub vouches: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Index {
    /// Whether the sender is a witness for it.
    pub vouches: bool,
    /// The subtrees about which the pages say nothing.
    pub unlisted: List<Subtree>,
    /// They divide the last tier, from its start.
    pub pages: List<Page>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub end: Bound,
    /// Pages with a lower turn should be asked for first. A flood's have high ones.
    pub turn: u8,
    pub fingerprint: [u8; 16],
}

/// A head. Its team's name begins with `shared` bytes of the name before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    shared: u8,
    rest: ByteBuf,
    pub head: NamedHead,
}

/// Its hashes are short, since they are compared only among the signers of one team. Any of those could put a list of its
/// own in force anyway.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NamedHead {
    pub signer: [u8; 6],
    pub version: u64,
    /// `None` if the chain has signed several lists under that version.
    pub members: Option<[u8; 4]>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub place: u8,
    /// The version of the sender's own head by that chain, against which the roster can be packed.
    pub held: Option<u64>,
}

impl HeadsMessage {
    /// How many of its parts take an allocation each.
    pub fn pieces(&self) -> usize {
        match self {
            Self::Index(index) => index.unlisted.0.len() + index.pages.0.len(),
            Self::Listed(_, entries) => entries.0.len(),
            Self::Want(_, wanted) => wanted.0.len() / 2,
            Self::Begin | Self::Ask(_) | Self::Sent(_) => 0,
        }
    }
}

impl Entry {
    pub fn after(before: &Scope, team: &Scope, head: NamedHead) -> Self {
        let (before, team) = (before.as_str().as_bytes(), team.as_str().as_bytes());
        let shared = before.iter().zip(team).take_while(|(a, b)| a == b).count();
        Self { shared: shared as u8, rest: team[shared..].to_vec().into(), head }
    }

    pub fn team(&self, before: &Scope) -> Result<Scope> {
        let shared = before.as_str().as_bytes().get(..self.shared.into()).ok_or(MALFORMED)?;
        let name = String::from_utf8([shared, &self.rest].concat()).map_err(|_| MALFORMED)?;
        name.try_into().map_err(|_| MALFORMED)
    }

    /// About its size on the link.
    pub fn bytes(&self) -> u64 {
        15 + self.rest.len() as u64
    }
}

impl NamedHead {
    /// Whether whoever holds this head needs nothing of `other`, which is by the same chain.
    pub fn covers(&self, other: &Self) -> bool {
        let has_its_lists = self.members.is_none() || self.members == other.members;
        self.version > other.version || (self.version == other.version && has_its_lists)
    }
}

/// The hashes of one meeting.
#[derive(Clone, Copy)]
pub struct Names([u8; 32]);

impl Names {
    pub fn new(salt: &[u8; 32]) -> Self {
        Self(blake3::derive_key("meetsync 3 heads", salt))
    }

    pub fn signer(&self, chain: &Subtree) -> [u8; 6] {
        prefix(blake3::keyed_hash(&self.0, &chain.own_path().0).as_bytes())
    }

    pub fn head(&self, head: &RosterHead) -> NamedHead {
        let members = head.members.map(|hash| prefix(blake3::keyed_hash(&self.0, &hash).as_bytes()));
        NamedHead { signer: self.signer(&head.chain), version: head.version, members }
    }

    /// A number that differs from meeting to meeting.
    pub fn draw(&self) -> u64 {
        u32::from_le_bytes(prefix(&self.0)).into()
    }

    pub fn id(&self, head: &RosterHead) -> FactId {
        FactId(blake3::keyed_hash(&self.0, &RosterHead::bytes_of([head].into_iter())).into())
    }

    /// Of the ids of heads, in order of address.
    pub fn of_ids<'a>(&self, ids: impl Iterator<Item = &'a FactId>) -> [u8; 16] {
        prefix(blake3::keyed_hash(&self.0, Vec::from_iter(ids.map(|id| id.0)).as_flattened()).as_bytes())
    }

    pub fn summary(&self, digest: &[u8; 32], unlisted: &[Subtree]) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(digest);
        unlisted.iter().sorted().for_each(|subtree| _ = hasher.update(&subtree.own_path().0));
        prefix(hasher.finalize().as_bytes())
    }

    /// Of heads in order of address.
    pub fn fingerprint<'a>(&self, heads: impl Iterator<Item = &'a RosterHead>) -> [u8; 16] {
        prefix(blake3::keyed_hash(&self.0, &RosterHead::bytes_of(heads)).as_bytes())
    }
}
