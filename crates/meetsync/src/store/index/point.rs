//! Point lookups in a keyspace that is looked up by hash. A hash nearly always has one entry in a table, or none.
//!
//! Such a lookup needs no cursor. It goes down the tree by a binary search of each branch's **fences**, and the entry that
//! it finds is cached, since a meeting asks about one fact several times and a depot's callers ask about the same facts.

use smallvec::SmallVec;

use super::block::{Block, BlockReader};
use super::blocks::BlockHandle;
use super::probing::HashPrefix;
use super::tree::Cursor;
use crate::store::error::{Result, damaged};

/// An entry, with inline room for the longest kind, which is that of a revocation.
pub type SoleEntry = SmallVec<[u8; 38]>;

/// What a table has of one hash.
pub enum Found {
    Nothing,
    Sole(SoleEntry),
    /// Only a cursor can tell.
    Unsure,
}

/// A table's entries from some key on. They may end with the hash that was sought.
pub enum Entries<'a> {
    Sole(Option<SoleEntry>),
    Many(Cursor<'a>),
}

impl Entries<'_> {
    pub fn key(&self) -> Option<&[u8]> {
        match self {
            Self::Sole(entry) => entry.as_deref(),
            Self::Many(cursor) => cursor.key(),
        }
    }

    pub fn advance(&mut self) -> Result<()> {
        match self {
            Self::Sole(entry) => *entry = None,
            Self::Many(cursor) => cursor.advance()?,
        }
        Ok(())
    }

    /// Moves on by at least one entry, to the first whose key is at least `target`.
    pub fn advance_to(&mut self, target: &[u8]) -> Result<()> {
        match self {
            Self::Sole(entry) => *entry = None,
            Self::Many(cursor) => cursor.advance_to(target)?,
        }
        Ok(())
    }
}

const HASH_BYTES: usize = size_of::<HashPrefix>() - 1;
/// The hash with which a branch's key begins, filled up with zeros, and the handle of the block below.
const FENCE_BYTES: usize = HASH_BYTES + BlockHandle::BYTES;

/// Turns a branch into its fences.
pub fn fences_of(branch: Block) -> Result<Block> {
    let (mut reader, mut fences) = (BlockReader::new(branch), Vec::new());
    while reader.advance()? {
        let hash: [u8; HASH_BYTES] = std::array::from_fn(|i| reader.key().get(1 + i).copied().unwrap_or(0));
        fences.extend(hash);
        fences.extend(BlockHandle::from_bytes(reader.value())?.to_bytes());
    }
    if fences.is_empty() { Err(damaged("an index block is malformed")) } else { Ok(fences.into()) }
}

/// The one block below a branch that can have entries with this hash, or else what is known without it.
pub fn block_for(fences: &[u8], [_, hash @ ..]: HashPrefix) -> Result<Result<BlockHandle, Found>> {
    let (fences, hash) = (fences.as_chunks::<FENCE_BYTES>().0, u32::from_be_bytes(hash));
    let hash_of = |&[a, b, c, d, ..]: &[u8; FENCE_BYTES]| u32::from_be_bytes([a, b, c, d]);
    Ok(match fences.get(fences.partition_point(|fence| hash_of(fence) < hash)) {
        None => Err(Found::Nothing),
        // Its entries may lie on both sides of this fence.
        Some(fence) if hash_of(fence) == hash => Err(Found::Unsure),
        Some(fence) => Ok(BlockHandle::from_bytes(&fence[HASH_BYTES..])?),
    })
}

/// Searches the only leaf that can have entries with this hash.
pub fn find_in_leaf(leaf: &[u8], prefix: HashPrefix) -> Result<Found> {
    let mut leaf = BlockReader::new(leaf);
    if !(leaf.advance_to(&prefix)? && leaf.key().starts_with(&prefix)) {
        return Ok(Found::Nothing);
    }
    let first = SoleEntry::from_slice(leaf.key());
    Ok(if leaf.advance()? && leaf.key().starts_with(&prefix) { Found::Unsure } else { Found::Sole(first) })
}
