//! What the index holds. An entry is a byte string: a table, fields to sort by, and a fact's position.
//!
//! Entries say where facts are and how they relate. No verdict is written in one, and none ever changes.
//! A field of 6 or 8 bytes is a prefix, which can be ground to collide: a hit is confirmed against the fact.

use smallvec::SmallVec;

use crate::fact::{FactId, Key, Scope};
use crate::store::address::SLOT_BYTES;
use crate::store::log::Position;
use crate::store::subtree::Subtree;

/// A terabyte.
pub const POSITION_BYTES: usize = 5;
/// Long enough that few ids share it, and that nobody can grind many that do.
pub const ID_BYTES: usize = 6;
pub const SHORT_BYTES: usize = 8;

/// Most entries that are looked up are short, and then take no allocation.
pub type Bytes = SmallVec<[u8; 48]>;

#[derive(Clone, Copy, PartialEq, Eq, strum::EnumCount, strum::EnumIter, strum::FromRepr)]
#[repr(u8)]
pub enum Keyspace {
    /// Every valid fact of the tree and every mark: its address, and a [`Posting`]. The sums are kept over this table.
    Items,
    /// Every valid fact: id (6). Every mark: id (6), and a zero.
    Ids,
    /// Enrollments of admins and devices: id (6). Nearly every fact names one, and they are few.
    Signers,
    /// Enrollments: key (8), role.
    Keys,
    /// The first revocation or notice of each revoked key: the whole key.
    Revocations,
    /// Team, subtree, version (highest first), and what [`Listing::members`](crate::store::Listing) says.
    Rosters,
    /// The first roster of each version: hash of team and version (6).
    Versions,
    /// Rosters that were not the first of their version, and so may be in conflict: team, subtree, version.
    Contested,
    /// Enrollments: the sponsor (8), and whether it is of a subkey.
    Children,
    /// Enrollments of admins: scope, the admin's subtree.
    Admins,
    /// The first revocation of each root, admin and device, newest first.
    Latest,
    /// Pending facts: the missing id, their own id (8), their author. The first is whole, as its signer chooses it.
    Waiting,
    /// Keys that have both a revocation and an enrollment as admin, under whichever came later: the whole key.
    RevokedAdmins,
    /// The facts by which a key came to be both revoked and a root, admin or device, newest first.
    RevokedMembers,
    /// Live enrollments that came after their keys' revocations.
    LateEnrollments,
    /// Enrollments that allow more than a device gets: a hash of the subtree, a kind of figure, and that figure.
    Entitlements,
    /// Enrollments that are cut off: key (4), role. Maintenance adds them, and until then it only takes longer to tell.
    DeadEnrollments,
    /// The facts that subkeys have signed, which few do: the author (8).
    BySubkeys,
    /// The backlog's two queues: a number, and what is to be done.
    ToMark,
    ToRetire,
}

impl Keyspace {
    /// Whether its entries begin with a hash or a key, by which they are looked up.
    pub fn is_hashed(self) -> bool {
        matches!(
            self,
            Self::Ids | Self::Signers | Self::Keys | Self::Revocations | Self::Versions | Self::BySubkeys
        )
    }
}

/// An entry, or the prefix of some, as it is put together.
#[derive(Clone)]
pub struct IndexKey(pub Bytes);

impl IndexKey {
    pub fn of(keyspace: Keyspace) -> Self {
        Self(Bytes::from_slice(&[keyspace as u8]))
    }

    pub fn item(address: &[u8]) -> Self {
        Self::of(Keyspace::Items).bytes(address)
    }

    pub fn revoked(key: &Key) -> Self {
        Self::of(Keyspace::Revocations).bytes(&key.0)
    }

    /// `key` is the first bytes of a key, as many as an address has or more.
    pub fn dead(key: &[u8], role: u8) -> Self {
        Self::of(Keyspace::DeadEnrollments).bytes(&key[..SLOT_BYTES]).byte(role)
    }

    pub fn waiting(missing: &FactId) -> Self {
        Self::of(Keyspace::Waiting).bytes(&missing.0)
    }

    pub fn bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn byte(self, byte: u8) -> Self {
        self.bytes(&[byte])
    }

    pub fn id(self, id: &FactId) -> Self {
        self.bytes(&id.0[..SHORT_BYTES])
    }

    pub fn key(self, key: &Key) -> Self {
        self.bytes(&key.0[..SHORT_BYTES])
    }

    /// No scope holds a zero byte, so teams sort by name.
    pub fn team(self, team: &Scope) -> Self {
        self.bytes(team.as_str().as_bytes()).byte(0)
    }

    pub fn chain(self, chain: &Subtree) -> Self {
        self.bytes(&chain.own_path().0)
    }

    pub fn descending(self, number: u64) -> Self {
        self.bytes(&(!number).to_be_bytes())
    }

    pub fn position(self, at: Position) -> Self {
        self.bytes(&at.to_be_bytes()[8 - POSITION_BYTES..])
    }
}

impl std::ops::Deref for IndexKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// An entry's fields, and the position of its fact.
pub fn split(entry: &[u8]) -> (&[u8], Position) {
    let (fields, position) = entry.split_at(entry.len().saturating_sub(POSITION_BYTES));
    (fields, number(position))
}

pub fn is_id_of_fact(entry: &[u8]) -> bool {
    entry.first() == Some(&(Keyspace::Ids as u8)) && entry.len() == 1 + ID_BYTES + POSITION_BYTES
}

pub fn number(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

/// An entry of [`Keyspace::Items`], but for its address, which ends in `id`.
#[derive(Clone, Copy, Debug)]
pub struct Posting {
    pub id: FactId,
    pub state: ItemState,
    /// What it counts against allowances.
    pub cost: u16,
    pub at: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemState {
    /// Cancels the live entry of the same address, which has been cut off since. It sorts just before that one.
    Tombstone,
    Live,
    /// It was cut off when it came, so it never was an item.
    CutOff,
}

impl Posting {
    pub(in crate::store) fn entry(&self, address: &[u8]) -> IndexKey {
        IndexKey::item(address).byte(self.state as u8).bytes(&self.cost.to_be_bytes())
    }

    /// The address and the rest, if `entry` is of [`Keyspace::Items`].
    pub fn parse(entry: &[u8]) -> Option<(&[u8], Self)> {
        let (fields, at) = split(entry.strip_prefix(&[Keyspace::Items as u8])?);
        let (address, [state, cost @ ..]) = fields.split_last_chunk::<3>()?;
        let state = *[ItemState::Tombstone, ItemState::Live, ItemState::CutOff].get(usize::from(*state))?;
        Some((
            address,
            Self { id: FactId(*address.last_chunk()?), state, cost: u16::from_be_bytes(*cost), at },
        ))
    }
}

/// The least string above all that begin with `prefix`, which begins with a table.
pub fn successor(prefix: &[u8]) -> Vec<u8> {
    let mut bytes = prefix.to_vec();
    while bytes.pop_if(|last| *last == u8::MAX).is_some() {}
    if let Some(last) = bytes.last_mut() {
        *last += 1;
    }
    bytes
}
