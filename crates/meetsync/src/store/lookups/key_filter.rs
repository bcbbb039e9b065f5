//! A Bloom filter of a few dozen keys, small enough for an announcement.

use crate::fact::Key;

/// With 32 keys in it, the filter mistakes one other key in a thousand for one of them. Keys are random, so their own
/// bytes serve as the hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyFilter(pub [u8; Self::BYTES]);

impl KeyFilter {
    pub const BYTES: usize = 64;
    pub const EMPTY: Self = Self([0; Self::BYTES]);
    const BITS_FOR_KEY: usize = 6;

    pub fn insert(&mut self, key: &Key) {
        Self::bits(key).for_each(|(byte, mask)| self.0[byte] |= mask);
    }

    pub fn may_have(&self, key: &Key) -> bool {
        Self::bits(key).all(|(byte, mask)| self.0[byte] & mask != 0)
    }

    fn bits(key: &Key) -> impl Iterator<Item = (usize, u8)> {
        let pairs = key.0.as_chunks().0.iter().take(Self::BITS_FOR_KEY);
        pairs.map(|[byte, bit]| (usize::from(*byte) % Self::BYTES, 1 << (bit % 8)))
    }
}

impl Default for KeyFilter {
    fn default() -> Self {
        Self::EMPTY
    }
}
