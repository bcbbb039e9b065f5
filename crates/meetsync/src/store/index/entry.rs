//! What the index holds. An entry is a byte string: a table, fields to sort by, and a fact's position.
//!
//! Entries say where facts are and how they relate. None says who is trusted, and none ever changes.
//! A field of 6 or 8 bytes is a prefix, which can be ground to collide: a hit is confirmed against the fact.

use crate::fact::{FactId, Key, Scope};
use crate::store::lane::{Lane, Path, Section};
use crate::store::log::Position;

/// A terabyte.
pub const POSITION_BYTES: usize = 5;
/// Enough of an id that few others share it, and too few for anyone to make many that do.
pub const ID_BYTES: usize = 6;
pub const SHORT_BYTES: usize = 8;

#[derive(Clone, Copy)]
pub enum Table {
    /// Every valid fact: section, path. The sums are kept over this table.
    Paths,
    /// Every valid fact: id (6).
    Ids,
    /// Key (8), then for a revocation 0 and its id (8), or for an enrollment 1 + role and its `via`.
    Keys,
    /// Team, lane, version (highest first), hash of the members.
    Rosters,
    /// Rosters: hash of team and version (6).
    Versions,
    /// Rosters that were not the first of their version, and so may be in conflict: team, lane, version.
    Contested,
    /// Revocations, once for each key on their chain: that key (8), section, whether it is the author, and
    /// the seniority of what is revoked: 0 for the charter, else one more than the enrollment's position.
    Targets,
    /// Urgent revocations, newest first.
    Latest,
    /// Keys that facts in different lanes speak of: the depth at which the lanes part, one of them, the key.
    Bridges,
    /// Pending facts: the missing id, their own id (8), their author. The first is whole, as its signer chooses it.
    Waiting,
    /// Keys that have both a revocation and an enrollment as admin, under whichever came later: the whole key.
    RevokedAdmins,
}

/// An entry, or the prefix of some, as it is put together.
#[derive(Clone)]
pub struct Entry(pub Vec<u8>);

impl Entry {
    pub fn of(table: Table) -> Self {
        let mut bytes = Vec::with_capacity(160);
        bytes.push(table as u8);
        Self(bytes)
    }

    pub fn filed(section: Section, path: &Path) -> Self {
        Self::of(Table::Paths).byte(section as u8).bytes(&path.0)
    }

    pub fn targets(key: &Key, section: Section, own: bool) -> Self {
        Self::of(Table::Targets).key(key).byte(section as u8).byte(own.into())
    }

    pub fn waiting(missing: &FactId) -> Self {
        Self::of(Table::Waiting).bytes(&missing.0)
    }

    pub fn bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend(bytes);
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

    pub fn lane(self, lane: &Lane) -> Self {
        self.bytes(&lane.own_path().0)
    }

    pub fn descending(self, number: u64) -> Self {
        self.bytes(&(!number).to_be_bytes())
    }

    pub fn position(self, at: Position) -> Self {
        self.bytes(&at.to_be_bytes()[8 - POSITION_BYTES..])
    }
}

impl std::ops::Deref for Entry {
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

pub fn number(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

/// The id in an entry of [`Table::Paths`].
pub fn filed_id(entry: &[u8]) -> Option<FactId> {
    let id = split(entry).0.last_chunk().copied().map(FactId);
    id.filter(|_| entry[0] == Table::Paths as u8)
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
