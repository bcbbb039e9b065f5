use super::{Sum, Totals};
use crate::fact::FactId;

const COUNTERS: usize = 64;

/// A cheap sum that says how large a set is, whether it seems to differ from another, and by about how much.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally {
    pub count: u64,
    /// Ids can be chosen to cancel here, so equal fingerprints are only a hint.
    pub fingerprint: u64,
    /// For each of 64 bits of an id, how many ids have it set. Shared ids cancel between two sets, and the
    /// rest leave a random walk whose length is the size of the difference, even if the counts are equal.
    pub ones: [u16; COUNTERS],
}

impl Default for Tally {
    fn default() -> Self {
        Self { count: 0, fingerprint: 0, ones: [0; COUNTERS] }
    }
}

impl Tally {
    fn combine(&mut self, other: &Self, op: fn(u64, u64) -> u64) {
        self.count = op(self.count, other.count);
        self.fingerprint = op(self.fingerprint, other.fingerprint);
        for (ones, other) in self.ones.iter_mut().zip(other.ones) {
            *ones = op((*ones).into(), other.into()) as u16;
        }
    }
}

impl Sum for Tally {
    const STRIDE: u64 = 192;
    const TREE: usize = 0;

    fn insert(&mut self, id: &FactId) {
        // The first word is the sketch's, and paths are cut by it, so it is not random within a part.
        let word = |n: usize| u64::from_le_bytes(id.0.as_chunks().0[n]);
        self.count += 1;
        self.fingerprint = self.fingerprint.wrapping_add(word(1));
        let bits = word(2);
        for (bit, ones) in self.ones.iter_mut().enumerate() {
            *ones = ones.wrapping_add((bits >> bit) as u16 & 1);
        }
    }

    fn add(&mut self, other: &Self) {
        self.combine(other, u64::wrapping_add);
    }

    fn subtract(&mut self, other: &Self) {
        self.combine(other, u64::wrapping_sub);
    }

    fn to_bytes(&self) -> Vec<u8> {
        let words = [self.count, self.fingerprint].into_iter().flat_map(u64::to_le_bytes);
        words.chain(self.ones.into_iter().flat_map(u16::to_le_bytes)).collect()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (count, bytes) = bytes.split_first_chunk()?;
        let (fingerprint, bytes) = bytes.split_first_chunk()?;
        let ones: &[[u8; 2]; COUNTERS] = bytes.as_chunks().0.try_into().ok()?;
        Some(Self {
            count: u64::from_le_bytes(*count),
            fingerprint: u64::from_le_bytes(*fingerprint),
            ones: ones.map(u16::from_le_bytes),
        })
    }

    fn of(totals: &Totals) -> &Self {
        &totals.tally
    }
}
