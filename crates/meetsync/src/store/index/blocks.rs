//! A file of checksummed blocks, which is written once, front to back.

use std::hash::{BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use super::block::Block;
use super::point::{self, SoleEntry};
use super::probing::{HashPrefix, TemporaryFilters};
use crate::platform::{File, work};
use crate::store::cache;
use crate::store::error::{Result, StoreError, damaged};
use crate::store::files::{self, CHECKSUM_BYTES};
use crate::store::health::Health;

/// Where a block is. Its length leaves out the checksum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHandle {
    offset: u64,
    len: u32,
}

impl BlockHandle {
    pub const BYTES: usize = 7;
    const MAX_LEN: u32 = 1 << 20;

    /// Only for a block of under 64 KiB, which all are except Bloom filters.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [bytes @ .., _] = (self.offset << 16 | u64::from(self.len)).to_le_bytes();
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let &[a, b, c, d, e, f, g] = bytes else { return Err(damaged("an index is cut short")) };
        Ok(Self {
            offset: u64::from_le_bytes([c, d, e, f, g, 0, 0, 0]),
            len: u16::from_le_bytes([a, b]).into(),
        })
    }
}

pub struct BlockSink {
    file: Arc<dyn File>,
    salt: u64,
    buffer: Vec<u8>,
    written: u64,
}

impl BlockSink {
    pub fn new(file: Arc<dyn File>, salt: u64) -> Self {
        Self { file, salt, buffer: Vec::new(), written: 0 }
    }

    pub fn push(&mut self, block: &[u8]) -> Result<BlockHandle> {
        const WRITE_BYTES: usize = 256 << 10;
        // Syncing as it goes keeps a merge from piling up writes that a commit's sync would wait behind.
        const SYNC_BYTES: u64 = 4 << 20;
        let (start, offset) = (self.buffer.len(), self.written + self.buffer.len() as u64);
        self.buffer.extend(block);
        files::append_checksum(self.salt ^ offset, &mut self.buffer, start);
        if self.buffer.len() >= WRITE_BYTES {
            let before = self.written;
            self.flush()?;
            if before / SYNC_BYTES != self.written / SYNC_BYTES {
                self.file.sync()?;
            }
        }
        Ok(BlockHandle { offset, len: block.len() as u32 })
    }

    /// Writes the footer, and ends the file with the footer's place.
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

#[derive(Clone)]
struct ByLength;

impl<K> quick_cache::Weighter<K, Block> for ByLength {
    fn weight(&self, _: &K, block: &Block) -> u64 {
        block.len() as u64 + 128
    }
}

/// A hash of a range, and of the kind and size of a sum over it.
pub type SumName = [u8; 32];

/// For the caches that a small store can fill, so that a test makes the same disk reads every time. They are too small for
/// hash flooding to matter.
type FixedHasher = BuildHasherDefault<DefaultHasher>;

/// How a block is cached.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Form {
    AsStored,
    Fences,
}

/// What all the sorted tables of a store share: its health, and the caches.
pub struct ReadContext {
    pub health: Arc<Health>,
    pub filters: TemporaryFilters,
    /// The cached blocks, by file and offset. Most leaves are left to the page cache, which processes share.
    blocks: Cache<(u64, u64, Form), Block, ByLength>,
    /// The only entries of hashes, by file and hash. A file never changes, so none can go stale.
    sole_entries: Cache<(u64, HashPrefix), SoleEntry, UnitWeighter, FixedHasher>,
    /// The bytes of sums over ranges, by file.
    sums: Cache<(u64, SumName), Block, ByLength, FixedHasher>,
    /// How many files have been given a number in the caches.
    files: AtomicU64,
}

impl ReadContext {
    pub fn new(health: Arc<Health>) -> Arc<Self> {
        const CACHE_BYTES: u64 = 3 << 20;
        /// Enough for the lookups that send a thousand revocations, in half a megabyte. Beyond it they read a leaf each.
        const SOLE_ENTRIES: u64 = 4096;
        /// Enough for the spans of a few meetings. Beyond it a sum is added up again.
        const SUMS_BYTES: u64 = 512 << 10;
        Arc::new(Self {
            health,
            filters: TemporaryFilters::default(),
            blocks: cache::new(128, CACHE_BYTES, ByLength),
            sole_entries: cache::new(0, SOLE_ENTRIES, UnitWeighter),
            sums: cache::new(0, SUMS_BYTES, ByLength),
            files: AtomicU64::new(0),
        })
    }

    pub fn drop_cache(&self) {
        self.blocks.clear();
        self.sole_entries.clear();
        self.sums.clear();
    }
}

pub struct BlockSource {
    file: Arc<dyn File>,
    /// Another file, which shows whether the disk can be read at all.
    beside: Option<Arc<dyn File>>,
    salt: u64,
    pub context: Arc<ReadContext>,
    reading: Reading,
}

enum Reading {
    /// Random reads. This is the file's number in the cache.
    AtRandom(u64),
    /// Sequential reads. This is the chunk of the file that was read last, and its offset.
    InOrder(Mutex<(u64, Vec<u8>)>),
}

impl BlockSource {
    pub fn new(file: Arc<dyn File>, salt: u64, context: Arc<ReadContext>) -> Self {
        let reading = Reading::AtRandom(context.files.fetch_add(1, Ordering::Relaxed));
        Self { file, beside: None, salt, context, reading }
    }

    pub fn beside(self, beside: Option<Arc<dyn File>>) -> Self {
        Self { beside, ..self }
    }

    /// The same file, for one sequential pass. It reads leaves in large chunks, and bypasses the cache.
    pub fn in_order(&self) -> Self {
        let reading = Reading::InOrder(Mutex::default());
        Self {
            file: self.file.clone(),
            beside: self.beside.clone(),
            salt: self.salt,
            context: self.context.clone(),
            reading,
        }
    }

    pub fn footer(&self) -> Result<Block> {
        let start = self.file.size()?.saturating_sub(BlockHandle::BYTES as u64);
        self.read(BlockHandle::from_bytes(&self.read_bytes(start, BlockHandle::BYTES)?)?)
    }

    pub fn read(&self, place: BlockHandle) -> Result<Block> {
        self.lend(place, |block| Ok(block.into()))
    }

    /// Reads a block for one use, which for a leaf needs no allocation.
    pub fn lend<T>(&self, place: BlockHandle, use_it: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        /// Room for a usual leaf, and for one of items.
        const SMALL: usize = 1280;
        const LARGE: usize = 4608;
        let read = |buffer: &mut [u8]| use_it(self.checked(place, self.read_into(place.offset, buffer)?)?);
        match place.len.min(BlockHandle::MAX_LEN) as usize + CHECKSUM_BYTES {
            len @ ..=SMALL => read(&mut [0; SMALL][..len]),
            len @ ..=LARGE => read(&mut [0; LARGE][..len]),
            len => read(&mut vec![0; len]),
        }
    }

    pub fn read_and_keep(&self, place: BlockHandle) -> Result<Block> {
        self.cached(place, Form::AsStored, || self.read(place))
    }

    /// The [fences](point) of a branch.
    pub fn fences(&self, place: BlockHandle) -> Result<Block> {
        self.cached(place, Form::Fences, || point::fences_of(self.read(place)?))
    }

    fn cached(&self, place: BlockHandle, form: Form, make: impl FnOnce() -> Result<Block>) -> Result<Block> {
        let Reading::AtRandom(id) = self.reading else { return make() };
        let (blocks, key) = (&self.context.blocks, (id, place.offset, form));
        blocks.get(&key).map_or_else(|| make().inspect(|block| blocks.insert(key, block.clone())), Ok)
    }

    /// This file's only entry with that hash, if it is cached.
    pub fn sole_entry(&self, prefix: HashPrefix) -> Option<SoleEntry> {
        let Reading::AtRandom(id) = self.reading else { return None };
        self.context.sole_entries.try_get(&(id, prefix)).ok()?
    }

    pub fn keep_sole_entry(&self, prefix: HashPrefix, entry: &SoleEntry) {
        if let Reading::AtRandom(id) = self.reading {
            // Waiting for another thread would cost more than reading the leaf again.
            _ = self.context.sole_entries.try_insert((id, prefix), entry.clone());
        }
    }

    pub fn sum(&self, name: &SumName) -> Option<Block> {
        let Reading::AtRandom(id) = self.reading else { return None };
        self.context.sums.get(&(id, *name))
    }

    pub fn keep_sum(&self, name: &SumName, bytes: Vec<u8>) {
        if let Reading::AtRandom(id) = self.reading {
            self.context.sums.insert((id, *name), bytes.into());
        }
    }

    pub fn read_leaf(&self, place: BlockHandle) -> Result<Block> {
        const STRETCH_BYTES: usize = 128 << 10;
        let Reading::InOrder(stretch) = &self.reading else { return self.read(place) };
        let (start, bytes) = &mut *stretch.lock();
        let len = place.len as usize + CHECKSUM_BYTES;
        if place.offset < *start || place.offset + len as u64 > *start + bytes.len() as u64 {
            (*start, *bytes) = (place.offset, self.read_bytes(place.offset, STRETCH_BYTES)?);
        }
        self.checked(place, bytes[(place.offset - *start) as usize..].get(..len).unwrap_or_default())
            .map(Block::from)
    }

    fn read_bytes(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        let read = self.read_into(offset, &mut bytes)?.len();
        bytes.truncate(read);
        Ok(bytes)
    }

    /// Reads some bytes. If they cannot be read both before and after another file could be, they lie on a bad sector,
    /// and this is no passing outage. That counts as damage here, since the index can be made again at no loss.
    fn read_into<'a>(&self, offset: u64, buffer: &'a mut [u8]) -> Result<&'a [u8]> {
        work::check_may_read_from(&*self.file, buffer, offset)?;
        let can_read_beside = || self.beside.as_ref().is_some_and(|file| file.read_at(&mut [0], 0).is_ok());
        let read = match self.file.read_at(buffer, offset) {
            Err(_) if can_read_beside() => {
                self.file.read_at(buffer, offset).map_err(|error| damaged(error.to_string()))
            }
            read => read.map_err(StoreError::from),
        }?;
        Ok(&buffer[..read])
    }

    fn checked<'a>(&self, place: BlockHandle, checksummed: &'a [u8]) -> Result<&'a [u8]> {
        let block = files::strip_checksum(self.salt ^ place.offset, checksummed)
            .filter(|block| block.len() == place.len as usize);
        block.ok_or_else(|| damaged("an index block fails its checksum"))
    }
}
