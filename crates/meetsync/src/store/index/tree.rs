//! A static B-tree: written once, front to back, and read block by block.
//!
//! Leaves hold the entries. In a branch, each entry is a block's handle, under a key that lies between that
//! block and the next. Several trees can be written into one file at the same time.

use std::sync::OnceLock;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::block::{Block, BlockReader, BlockWriter, shared_len};
use super::blocks::{BlockHandle, BlockSink, BlockSource};
use super::point::{self, Found};
use super::probing::HashPrefix;
use crate::store::error::Result;

const BRANCH_BYTES: usize = 960;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Root {
    place: BlockHandle,
    /// Levels above the leaves.
    height: u8,
}

/// Takes entries in ascending order.
pub struct TreeWriter {
    leaf_bytes: usize,
    /// One unfinished block for each level, leaves first.
    levels: Vec<BlockWriter>,
}

impl TreeWriter {
    pub fn new(leaf_bytes: usize) -> Self {
        Self { leaf_bytes, levels: vec![BlockWriter::default()] }
    }

    pub fn push(&mut self, sink: &mut BlockSink, key: &[u8], value: &[u8]) -> Result<()> {
        let leaf = &mut self.levels[0];
        if leaf.bytes.len() >= self.leaf_bytes {
            // Short separators keep branches small. But `key_before` needs whole keys, so trees with values
            // keep those.
            let shortest_above = shared_len(&leaf.last_key, key) + 1;
            if value.is_empty() && shortest_above < key.len() {
                key[..shortest_above].clone_into(&mut leaf.last_key);
            }
            self.flush(0, sink)?;
        }
        self.levels[0].push(key, value);
        Ok(())
    }

    fn flush(&mut self, level: usize, sink: &mut BlockSink) -> Result<()> {
        let next = self.levels[level].successor();
        let block = std::mem::replace(&mut self.levels[level], next);
        let place = sink.push(&block.bytes)?;
        match self.levels.get(level + 1) {
            None => self.levels.push(BlockWriter::default()),
            Some(above) if above.bytes.len() >= BRANCH_BYTES && above.entries >= 4 => {
                self.flush(level + 1, sink)?
            }
            Some(_) => {}
        }
        self.levels[level + 1].push(&block.last_key, &place.to_bytes());
        Ok(())
    }

    pub fn finish(mut self, sink: &mut BlockSink) -> Result<Root> {
        let mut level = 0;
        while level + 1 < self.levels.len() {
            self.flush(level, sink)?;
            level += 1;
        }
        Ok(Root { place: sink.push(&self.levels[level].bytes)?, height: level as u8 })
    }
}

/// A tree, for reading. Its top block stays in memory once it has been used.
pub struct Tree {
    root: Root,
    top: OnceLock<Block>,
    top_fences: OnceLock<Block>,
    /// The leaf that a cursor last read. Searches come in order of address, or go for the latest entries, so the next
    /// often ends there too.
    last_leaf: Mutex<Option<(BlockHandle, Block)>>,
    /// Its leaves are few and often read, so they are cached as branches are.
    is_hot: bool,
}

impl Tree {
    pub fn new(root: Root, is_hot: bool) -> Self {
        Self { root, top: OnceLock::new(), top_fences: OnceLock::new(), last_leaf: Mutex::default(), is_hot }
    }

    fn top(&self, source: &BlockSource) -> Result<Block> {
        kept_in(&self.top, || source.read(self.root.place)).cloned()
    }

    /// The block that the current entry of `branch` points to.
    fn below(&self, source: &BlockSource, branch: &BlockReader, is_leaf: bool) -> Result<BlockReader> {
        let place = BlockHandle::from_bytes(branch.value())?;
        if is_leaf && !self.is_hot { self.leaf(source, place) } else { source.read_and_keep(place) }
            .map(BlockReader::new)
    }

    fn leaf(&self, source: &BlockSource, place: BlockHandle) -> Result<Block> {
        if let Some((_, leaf)) = self.last_leaf.lock().as_ref().filter(|(last, _)| *last == place) {
            return Ok(leaf.clone());
        }
        source.read_leaf(place).inspect(|leaf| *self.last_leaf.lock() = Some((place, leaf.clone())))
    }

    /// A [point lookup](point), in a tree whose keys all begin with the same byte and then a hash.
    pub fn find(&self, source: &BlockSource, prefix: HashPrefix) -> Result<Found> {
        if self.root.height == 0 {
            return point::find_in_leaf(&self.top(source)?, prefix);
        }
        let top = kept_in(&self.top_fences, || point::fences_of(self.top(source)?))?;
        let mut below = point::block_for(top, prefix)?;
        for _ in 1..self.root.height {
            let Ok(branch) = below else { break };
            below = point::block_for(&source.fences(branch)?, prefix)?;
        }
        match below {
            Ok(leaf) if self.is_hot => point::find_in_leaf(&source.read_and_keep(leaf)?, prefix),
            Ok(leaf) => source.lend(leaf, |leaf| point::find_in_leaf(leaf, prefix)),
            Err(found) => Ok(found),
        }
    }

    /// The greatest key that is below `target`, in a tree whose entries all have values.
    pub fn key_before(&self, source: &BlockSource, target: &[u8]) -> Result<Option<Vec<u8>>> {
        let (mut block, mut before) = (BlockReader::new(self.top(source)?), None);
        // A branch has the last key of each block below it, so every level can only come closer.
        for height in (0..=self.root.height).rev() {
            loop {
                if !block.advance()? {
                    return Ok(before);
                }
                if block.key() >= target {
                    break;
                }
                block.key().clone_into(before.get_or_insert_default());
            }
            if height > 0 {
                block = self.below(source, &block, height == 1)?;
            }
        }
        Ok(before)
    }
}

fn kept_in(cell: &OnceLock<Block>, make: impl FnOnce() -> Result<Block>) -> Result<&Block> {
    cell.get().map_or_else(|| make().map(|block| cell.get_or_init(|| block)), Ok)
}

/// Moves forward through a tree.
pub struct Cursor<'a> {
    source: &'a BlockSource,
    tree: &'a Tree,
    /// From the root down to the current leaf. Empty at the end.
    path: Vec<BlockReader>,
}

impl<'a> Cursor<'a> {
    /// Starts at the first entry whose key is at least `target`.
    pub fn seek(source: &'a BlockSource, tree: &'a Tree, target: &[u8]) -> Result<Self> {
        let mut path = Vec::with_capacity(usize::from(tree.root.height) + 1);
        path.push(BlockReader::new(source.context.health.watch(tree.top(source))?));
        let mut cursor = Self { source, tree, path };
        cursor.advance_to(target)?;
        Ok(cursor)
    }

    pub fn entry(&self) -> Option<(&[u8], &[u8])> {
        self.path.last().map(|leaf| (leaf.key(), leaf.value()))
    }

    pub fn key(&self) -> Option<&[u8]> {
        self.path.last().map(BlockReader::key)
    }

    pub fn advance(&mut self) -> Result<()> {
        self.move_by(BlockReader::advance)
    }

    /// Moves on by at least one entry, to the first whose key is at least `target`.
    pub fn advance_to(&mut self, target: &[u8]) -> Result<()> {
        self.move_by(|block| block.advance_to(target))
    }

    /// Takes `step` in each block on the way to the next leaf entry.
    fn move_by(&mut self, step: impl Fn(&mut BlockReader) -> Result<bool>) -> Result<()> {
        let moved = self.walk(step);
        self.source.context.health.watch(moved)
    }

    fn walk(&mut self, step: impl Fn(&mut BlockReader) -> Result<bool>) -> Result<()> {
        let height = usize::from(self.tree.root.height);
        while let Some(block) = self.path.last_mut() {
            if !step(block)? {
                self.path.pop();
            } else if self.path.len() > height {
                break;
            } else {
                let depth = self.path.len();
                self.path.push(self.tree.below(self.source, &self.path[depth - 1], depth == height)?);
            }
        }
        Ok(())
    }
}
