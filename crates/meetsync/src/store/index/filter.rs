//! Ways to tell that a sorted table has no entry with some hash, without searching it.
//!
//! A small keyspace has a Bloom filter, which is loaded on first use. A large one has only a negative cache,
//! because reading a piece of a filter from disk costs as much as reading the leaf. During a backlog it gets a
//! [temporary](super::probing) one.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use super::schema::Keyspace;

/// Twelve bits an entry, of which each sets five in one word: about one false hit in a hundred.
const BITS_PER_ENTRY: u64 = 12;
const BITS_SET: u32 = 5;
const WORD_BYTES: usize = size_of::<u64>();

/// The first four bytes of a key in a keyspace that is looked up by hash. No lookup uses a shorter prefix.
#[derive(Clone, Copy)]
pub struct Hash {
    hash: u32,
    bits: u64,
}

impl Hash {
    /// Includes the keyspace's byte.
    pub const PREFIX_BYTES: usize = 1 + size_of::<u32>();

    pub fn of(entry: &[u8]) -> Option<Self> {
        let [keyspace, hash @ ..] = *entry.first_chunk::<{ Self::PREFIX_BYTES }>()?;
        let hash = Keyspace::from_repr(keyspace)?.is_hashed().then_some(u32::from_be_bytes(hash))?;
        let mixed = u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bits = (1..=BITS_SET).fold(0, |bits, count| bits | 1 << (mixed >> (64 - 6 * count) & 63));
        Some(Self { hash, bits })
    }

    fn word_among(self, words: usize) -> usize {
        ((words as u64 * u64::from(self.hash)) >> 32) as usize
    }
}

#[derive(Clone)]
pub struct Filter(pub Vec<u8>);

impl Filter {
    /// An empty filter, unless this keyspace is not looked up by hash or has too many entries.
    pub fn for_keyspace(keyspace: Keyspace, entries: u64, most_bytes: usize) -> Option<Self> {
        let most = match keyspace {
            // Every fact asks whether each key on its chain is revoked. This is usually room for 520,000 revocations.
            Keyspace::Revocations => 4 * most_bytes,
            _ => most_bytes,
        };
        let bytes = entries.saturating_mul(BITS_PER_ENTRY).div_ceil(u64::BITS.into()) as usize * WORD_BYTES;
        (keyspace.is_hashed() && bytes <= most).then(|| Self(vec![0; bytes]))
    }

    pub fn insert(&mut self, hash: Hash) {
        let words = self.0.as_chunks_mut::<WORD_BYTES>().0;
        if let Some(word) = words.get_mut(hash.word_among(words.len())) {
            *word = (u64::from_le_bytes(*word) | hash.bits).to_le_bytes();
        }
    }

    pub fn may_hold(&self, hash: Hash) -> bool {
        let words = self.0.as_chunks::<WORD_BYTES>().0;
        words
            .get(hash.word_among(words.len()))
            .is_none_or(|word| u64::from_le_bytes(*word) & hash.bits == hash.bits)
    }
}

/// The latest hashes that a large keyspace was found not to have. A meeting asks about one id several times,
/// and a commit's lookups are prefetched. The file never changes, so no entry can go stale.
pub struct NegativeCache(Box<[AtomicU32]>);

impl Default for NegativeCache {
    fn default() -> Self {
        // A hash is kept in the slot that its low bits name, so a value that belongs in another slot means
        // "empty".
        Self((0..Self::SLOTS).map(|slot| (!slot).into()).collect())
    }
}

impl NegativeCache {
    /// Enough for the facts of the largest commit, with few collisions.
    const SLOTS: u32 = 32 << 10;

    pub fn contains(&self, hash: Hash) -> bool {
        self.slot(hash).load(Relaxed) == hash.hash
    }

    pub fn insert(&self, hash: Hash) {
        self.slot(hash).store(hash.hash, Relaxed);
    }

    fn slot(&self, hash: Hash) -> &AtomicU32 {
        &self.0[(hash.hash % Self::SLOTS) as usize]
    }
}
