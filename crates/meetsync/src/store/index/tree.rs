//! A sorted map that is written once, front to back, and read without being loaded.
//!
//! Leaves hold the entries. Above them, each entry is a block's last key and its place. Several trees can
//! be written into one file at the same time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use super::block::{BlockReader, BlockWriter};
use crate::platform::File;
use crate::store::error::{Result, damaged};
use crate::store::health::Health;
use crate::store::{cache, files};

const LEAF_BYTES: usize = 2048;
const BRANCH_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Place {
    pub offset: u64,
    pub len: u16,
}

impl Place {
    pub fn to_bytes(self) -> [u8; 8] {
        (self.offset << 16 | u64::from(self.len)).to_le_bytes()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let word = u64::from_le_bytes(bytes.try_into().map_err(|_| damaged("an index is cut short"))?);
        Ok(Self { offset: word >> 16, len: word as u16 })
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Root {
    place: Place,
    /// Levels above the leaves.
    height: u8,
}

/// Appends checksummed blocks to a file.
pub struct BlockSink {
    file: Arc<dyn File>,
    salt: u64,
    buffer: Vec<u8>,
    written: u64,
}

impl BlockSink {
    pub fn new(file: Arc<dyn File>, salt: u64, start: u64) -> Self {
        Self { file, salt, buffer: Vec::new(), written: start }
    }

    pub fn push(&mut self, block: &[u8]) -> Result<Place> {
        const WRITE_BYTES: usize = 256 << 10;
        // Syncing as it goes keeps a merge from piling up writes that a commit's sync would wait behind.
        const SYNC_BYTES: u64 = 4 << 20;
        let (start, offset) = (self.buffer.len(), self.written + self.buffer.len() as u64);
        self.buffer.extend(block);
        files::stamp(self.salt ^ offset, &mut self.buffer, start);
        let place = Place { offset, len: (self.buffer.len() - start) as u16 };
        if self.buffer.len() >= WRITE_BYTES {
            let before = self.written;
            self.flush()?;
            if before / SYNC_BYTES != self.written / SYNC_BYTES {
                self.file.sync()?;
            }
        }
        Ok(place)
    }

    /// Ends the file with the place of its last block.
    pub fn finish(mut self, footer: &[u8]) -> Result<()> {
        let place = self.push(footer)?;
        self.buffer.extend(place.to_bytes());
        self.flush()?;
        Ok(self.file.sync()?)
    }

    fn flush(&mut self) -> Result<()> {
        self.file.write_at(&self.buffer, self.written)?;
        self.written += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

/// Takes entries in ascending order. It holds one unfinished block for each level, leaves first.
#[derive(Default)]
pub struct TreeWriter(Vec<BlockWriter>);

impl TreeWriter {
    pub fn push(&mut self, sink: &mut BlockSink, key: &[u8], value: &[u8]) -> Result<()> {
        self.push_at(0, sink, key, value)
    }

    fn push_at(&mut self, level: usize, sink: &mut BlockSink, key: &[u8], value: &[u8]) -> Result<()> {
        if level == self.0.len() {
            self.0.push(BlockWriter::default());
        }
        let block = &self.0[level];
        let full = match level {
            0 => block.bytes.len() >= LEAF_BYTES,
            _ => block.bytes.len() >= BRANCH_BYTES && block.entries >= 4,
        };
        if full {
            self.flush(level, sink)?;
        }
        self.0[level].push(key, value);
        Ok(())
    }

    fn flush(&mut self, level: usize, sink: &mut BlockSink) -> Result<()> {
        let block = std::mem::take(&mut self.0[level]);
        let place = sink.push(&block.bytes)?;
        self.push_at(level + 1, sink, &block.last_key, &place.to_bytes())
    }

    pub fn finish(mut self, sink: &mut BlockSink) -> Result<Root> {
        let mut level = 0;
        while level + 1 < self.0.len() {
            self.flush(level, sink)?;
            level += 1;
        }
        let top = self.0.pop().unwrap_or_default();
        Ok(Root { place: sink.push(&top.bytes)?, height: level as u8 })
    }
}

#[derive(Clone)]
struct ByLength;

impl<K> quick_cache::Weighter<K, Arc<Vec<u8>>> for ByLength {
    fn weight(&self, _: &K, block: &Arc<Vec<u8>>) -> u64 {
        block.len() as u64 + 128
    }
}

/// What all the runs of a store share.
pub struct Shared {
    pub health: Arc<Health>,
    /// Branch blocks, by file and offset. Leaves are left to the page cache, which processes share.
    branches: Cache<(u64, u64), Arc<Vec<u8>>, ByLength>,
}

impl Shared {
    pub fn new(health: Arc<Health>) -> Arc<Self> {
        const CACHE_BYTES: u64 = 3 << 20;
        Arc::new(Self { health, branches: cache::new(128, CACHE_BYTES, ByLength) })
    }

    pub fn drop_cache(&self) {
        self.branches.clear();
    }
}

/// Reads checksummed blocks from a file.
pub struct BlockSource {
    file: Arc<dyn File>,
    salt: u64,
    pub shared: Arc<Shared>,
    cache_id: u64,
}

impl BlockSource {
    pub fn new(file: Arc<dyn File>, salt: u64, shared: Arc<Shared>) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self { file, salt, shared, cache_id: NEXT_ID.fetch_add(1, Ordering::Relaxed) }
    }

    /// The same file, with none of its blocks in the cache.
    pub fn uncached(&self) -> Self {
        Self::new(self.file.clone(), self.salt, self.shared.clone())
    }

    pub fn footer(&self) -> Result<Vec<u8>> {
        let place = files::read(&*self.file, self.file.size()?.saturating_sub(8), 8)?;
        self.read(Place::from_bytes(&place)?)
    }

    pub fn read(&self, place: Place) -> Result<Vec<u8>> {
        let mut bytes = files::read(&*self.file, place.offset, place.len.into())?;
        let len = files::unstamp(self.salt ^ place.offset, &bytes).map(<[u8]>::len);
        bytes.truncate(len.ok_or_else(|| damaged("an index block fails its checksum"))?);
        Ok(bytes)
    }

    fn reader(&self, place: Place, is_leaf: bool) -> Result<BlockReader> {
        let read = || self.read(place).map(Arc::new);
        if is_leaf {
            return read().map(BlockReader::new);
        }
        let key = (self.cache_id, place.offset);
        let cached = self.shared.branches.get(&key);
        let cache = |block: &Arc<Vec<u8>>| self.shared.branches.insert(key, block.clone());
        cached.map_or_else(|| read().inspect(cache), Ok).map(BlockReader::new)
    }
}

/// Moves forward through a tree.
pub struct Cursor<'a> {
    source: &'a BlockSource,
    height: usize,
    /// From the root down to the current leaf. Empty at the end.
    path: Vec<BlockReader>,
}

impl<'a> Cursor<'a> {
    /// Stands at the first entry whose key is at least `target`.
    pub fn seek(source: &'a BlockSource, root: Root, target: &[u8]) -> Result<Self> {
        let mut path = Vec::with_capacity(usize::from(root.height) + 1);
        path.push(source.shared.health.watch(source.reader(root.place, root.height == 0))?);
        let mut cursor = Self { source, height: root.height.into(), path };
        cursor.advance_to(target)?;
        Ok(cursor)
    }

    /// The greatest key that is below `target`.
    pub fn key_before(source: &BlockSource, root: Root, target: &[u8]) -> Result<Option<Vec<u8>>> {
        let (mut place, mut before) = (root.place, None);
        // A branch has the last key of each block below it, so every level can only come closer.
        for height in (0..=root.height).rev() {
            let mut block = source.reader(place, height == 0)?;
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
                place = Place::from_bytes(block.value())?;
            }
        }
        Ok(before)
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
        self.source.shared.health.watch(moved)
    }

    fn walk(&mut self, step: impl Fn(&mut BlockReader) -> Result<bool>) -> Result<()> {
        while let Some(block) = self.path.last_mut() {
            if !step(block)? {
                self.path.pop();
            } else if self.path.len() > self.height {
                break;
            } else {
                let place = Place::from_bytes(self.path[self.path.len() - 1].value())?;
                self.path.push(self.source.reader(place, self.path.len() == self.height)?);
            }
        }
        Ok(())
    }
}
