//! Lanes, and the order in which the store files facts so that every lane is one range.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fact::{FactId, Key};

/// A chain of keys, root first. It names the facts that the last key signed under the others, with all that
/// is below them. Facts of one chain are live or cut off together.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(Arc<[Key]>);

/// In a path, the byte before each key.
const BELOW: u8 = 1;
/// In a path, the byte after the last key. It is the lower, so a lane's own facts precede those below it.
const OWN: u8 = 0;
pub(super) const STEP_BYTES: usize = 1 + size_of::<Key>();

impl Lane {
    pub fn child(&self, key: Key) -> Self {
        self.iter().copied().chain([key]).collect()
    }

    pub fn holds(&self, other: &Lane) -> bool {
        other.starts_with(self)
    }

    /// All that is in this lane.
    pub fn path(&self) -> Path {
        let mut bytes = Vec::with_capacity(self.len() * STEP_BYTES);
        for key in self.iter() {
            bytes.push(BELOW);
            bytes.extend(key.0);
        }
        Path(bytes)
    }

    /// What the last key signed itself.
    pub fn own_path(&self) -> Path {
        self.path().join(&[OWN])
    }
}

impl Deref for Lane {
    type Target = [Key];

    fn deref(&self) -> &[Key] {
        &self.0
    }
}

impl FromIterator<Key> for Lane {
    fn from_iter<I: IntoIterator<Item = Key>>(keys: I) -> Self {
        Self(keys.into_iter().collect())
    }
}

impl fmt::Debug for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A fact's full path is its chain and then its id. Any prefix names a set of facts, the same way on every
/// device: a lane, the lanes whose keys begin alike, or some of one key's own facts.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Path(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl Path {
    pub fn of(lane: &Lane, id: &FactId) -> Self {
        lane.own_path().join(&id.0)
    }

    pub fn join(&self, more: &[u8]) -> Self {
        Self([&self.0, more].concat())
    }

    pub fn holds(&self, other: &Path) -> bool {
        other.0.starts_with(&self.0)
    }

    /// The lane that this path spells out in full, and the bytes that follow it.
    pub fn split(&self) -> (Lane, &[u8]) {
        split_lane(&self.0)
    }

    /// Whether it lies among one key's own facts.
    pub fn is_own(&self) -> bool {
        self.split().1.first() == Some(&OWN)
    }

    /// The lane that this path is, if it is exactly one.
    pub fn as_lane(&self) -> Option<Lane> {
        let (lane, rest) = self.split();
        rest.is_empty().then_some(lane)
    }

    /// How many more bytes complete the key that this path ends in, or begins if it is a lane.
    pub fn bytes_to_next_lane(&self) -> usize {
        STEP_BYTES.saturating_sub(self.split().1.len())
    }
}

/// The lane among whose own facts `bytes` lie, and the part of them that says so.
pub(super) fn own_lane(bytes: &[u8]) -> Option<(Lane, &[u8])> {
    let (lane, rest) = split_lane(bytes);
    (rest.first() == Some(&OWN)).then(|| (lane, &bytes[..=bytes.len() - rest.len()]))
}

fn split_lane(mut bytes: &[u8]) -> (Lane, &[u8]) {
    let mut keys = Vec::with_capacity(bytes.len() / STEP_BYTES);
    while let Some(([BELOW, key @ ..], rest)) = bytes.split_first_chunk::<STEP_BYTES>() {
        keys.push(Key(*key));
        bytes = rest;
    }
    (Lane(keys.into()), bytes)
}

/// Facts are filed by section first, most urgent first, and by path within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    /// Revocations that name the enrollment of a root, an admin or a device.
    Urgent = 0,
    SubkeyRevocations = 1,
    /// Enrollments and rosters.
    Rest = 2,
}

impl Section {
    pub const ALL: [Self; 3] = [Self::Urgent, Self::SubkeyRevocations, Self::Rest];
}
