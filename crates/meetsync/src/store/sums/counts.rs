use super::{ItemState, Posting, Sum, Totals};
use crate::fact::FactId;
use crate::store::files;

/// A cheap sum that gives the size of a set, and the counters from which the size of its difference from
/// another is estimated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counts {
    pub count: u64,
    /// For each of 64 bits of an id, how many ids have it set, modulo 256. Shared ids cancel between two sets, and
    /// the rest leave a random walk whose length is the size of the difference, even if the counts are equal.
    pub ones: [u8; Self::COUNTERS],
    /// The number of index entries and their cost, including those that are not live items.
    pub(crate) entries: u64,
    pub(in crate::store) cost: u64,
    /// The part of `cost` that came cut off, or has a tombstone.
    pub(in crate::store) cut_off_cost: u64,
}

impl Default for Counts {
    fn default() -> Self {
        Self { count: 0, ones: [0; Self::COUNTERS], entries: 0, cost: 0, cut_off_cost: 0 }
    }
}

impl Counts {
    pub const COUNTERS: usize = 64;

    fn step(&mut self, id: &FactId, by: i8) {
        // Use the third word. The sketch uses the first, and spans are cut by it, so it is not random within
        // a span.
        let bits = u64::from_le_bytes(id.0.as_chunks().0[2]);
        self.count = self.count.wrapping_add_signed(by.into());
        // Each bit gets a byte of its own first, so that the counters are added many at a time.
        let spread = |byte: u8| {
            let masked = u64::from_le_bytes([byte; 8]) & 0x8040_2010_0804_0201;
            masked.to_le_bytes()
        };
        for (ones, bit) in self.ones.iter_mut().zip(bits.to_le_bytes().map(spread).as_flattened()) {
            *ones = ones.wrapping_add_signed(if *bit == 0 { 0 } else { by });
        }
    }

    fn combine(&mut self, other: &Self, op: impl Fn(u64, u64) -> u64) {
        self.count = op(self.count, other.count);
        self.entries = op(self.entries, other.entries);
        self.cost = op(self.cost, other.cost);
        self.cut_off_cost = op(self.cut_off_cost, other.cut_off_cost);
        for (ones, other) in self.ones.iter_mut().zip(other.ones) {
            *ones = op((*ones).into(), other.into()) as u8;
        }
    }
}

impl Sum for Counts {
    const STRIDE: u64 = 128;
    const TREE: usize = 0;

    fn insert(&mut self, id: &FactId) {
        self.step(id, 1);
    }

    fn remove(&mut self, id: &FactId) {
        self.step(id, -1);
    }

    fn count_entry(&mut self, posting: &Posting) {
        self.entries = self.entries.wrapping_add(1);
        if posting.state != ItemState::Tombstone {
            self.cost = self.cost.wrapping_add(posting.cost.into());
        }
        if posting.state != ItemState::Live {
            self.cut_off_cost = self.cut_off_cost.wrapping_add(posting.cost.into());
        }
    }

    /// A count below zero has wrapped around.
    fn is_possible(&self) -> bool {
        files::is_in_range(self.count)
    }

    fn add(&mut self, other: &Self) {
        self.combine(other, u64::wrapping_add);
    }

    fn subtract(&mut self, other: &Self) {
        self.combine(other, u64::wrapping_sub);
    }

    fn to_bytes(&self) -> Vec<u8> {
        [self.count, self.entries, self.cost, self.cut_off_cost]
            .into_iter()
            .flat_map(u64::to_le_bytes)
            .chain(self.ones)
            .collect()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (words, ones) = bytes.split_last_chunk()?;
        let (&[count, entries, cost, cut_off_cost], []) = words.as_chunks() else { return None };
        let [count, entries, cost, cut_off_cost] =
            [count, entries, cost, cut_off_cost].map(u64::from_le_bytes);
        Some(Self { count, ones: *ones, entries, cost, cut_off_cost })
    }

    fn of(totals: &Totals) -> &Self {
        &totals.counts
    }
}
