//! Subtrees, and their encoding in addresses and index keys, which makes every subtree one range.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Key;

/// A chain of keys, root first. It stands for all that the last key signed under the others, and all that is
/// below that. Facts with the same chain are live or cut off together.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subtree(Arc<[Key]>);

/// In a path, the byte before each key.
const BELOW: u8 = 1;
/// In a path, the byte after the last key. It is lower than `BELOW`, so a subtree's own facts precede those below it.
const OWN: u8 = 0;
pub(crate) const STEP_BYTES: usize = 1 + size_of::<Key>();

impl Subtree {
    pub fn child(&self, key: Key) -> Self {
        self.iter().copied().chain([key]).collect()
    }

    /// The subtree of the key at `depth` on its chain, a root's being 1.
    pub fn up_to(&self, depth: usize) -> Self {
        self[..depth].iter().copied().collect()
    }

    pub fn holds(&self, other: &Subtree) -> bool {
        other.starts_with(self)
    }

    /// The narrowest subtree that holds both.
    pub(crate) fn shared_with(&self, other: &Subtree) -> Self {
        self.up_to(self.iter().zip(other.iter()).take_while(|(a, b)| a == b).count())
    }

    /// The prefix of everything in this subtree.
    pub fn path(&self) -> Path {
        let mut bytes = Vec::with_capacity(self.len() * STEP_BYTES);
        self.write_path(&mut bytes);
        Path(bytes)
    }

    /// The prefix of the facts that the last key signed itself.
    pub fn own_path(&self) -> Path {
        let mut bytes = Vec::with_capacity(self.len() * STEP_BYTES + 1);
        self.write_own_path(&mut bytes);
        Path(bytes)
    }

    pub(crate) fn write_own_path(&self, bytes: &mut Vec<u8>) {
        self.write_path(bytes);
        bytes.push(OWN);
    }

    fn write_path(&self, bytes: &mut Vec<u8>) {
        for key in self.iter() {
            bytes.push(BELOW);
            bytes.extend(&key.0);
        }
    }
}

impl Deref for Subtree {
    type Target = [Key];

    fn deref(&self) -> &[Key] {
        &self.0
    }
}

impl FromIterator<Key> for Subtree {
    fn from_iter<I: IntoIterator<Item = Key>>(keys: I) -> Self {
        Self(keys.into_iter().collect())
    }
}

impl fmt::Debug for Subtree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A chain as it is encoded in an index key.
pub struct Path(pub Vec<u8>);

/// Parses an [own path](Subtree::own_path) at the start of `bytes`. Returns the subtree and the path's bytes.
pub(crate) fn own_chain(bytes: &[u8]) -> Option<(Subtree, &[u8])> {
    let (chain, rest) = split_chain(bytes);
    (rest.first() == Some(&OWN)).then(|| (chain, &bytes[..=bytes.len() - rest.len()]))
}

/// The chain with which `bytes` begin, and the bytes that follow it.
pub(crate) fn split_chain(bytes: &[u8]) -> (Subtree, &[u8]) {
    let chain: Subtree = keys_of(bytes).collect();
    let rest = &bytes[chain.len() * STEP_BYTES..];
    (chain, rest)
}

pub(crate) fn keys_of(bytes: &[u8]) -> impl Iterator<Item = Key> {
    let steps = bytes.as_chunks::<STEP_BYTES>().0.iter();
    steps.map_while(|[marker, key @ ..]| (*marker == BELOW).then_some(Key(*key)))
}
