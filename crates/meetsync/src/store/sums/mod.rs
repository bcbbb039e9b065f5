//! Summaries of sets of ids, by which two devices compare what they hold.
//!
//! There are three: [`Counts`] estimate the size of the difference, a [`Sketch`] recovers it, and a
//! [`Digest`] proves that none is left. Each can be added and subtracted. The index keeps running totals of
//! them, so the sum over a span costs the same whatever the span's size.

mod counts;
mod digest;
mod posting;
mod sketch;

pub use counts::Counts;
pub use digest::Digest;
pub use posting::{ItemState, Posting};
pub use sketch::Sketch;

use crate::fact::FactId;

pub trait Sum: Clone {
    /// The index keeps a running total after every so many entries. A longer stride costs time, and a shorter
    /// one disk space.
    const STRIDE: u64;
    /// Which of a sorted table's trees holds those totals.
    const TREE: usize;

    fn insert(&mut self, id: &FactId);
    fn remove(&mut self, id: &FactId);
    fn add(&mut self, other: &Self);
    fn subtract(&mut self, other: &Self);
    fn to_bytes(&self) -> Vec<u8>;
    fn from_bytes(bytes: &[u8]) -> Option<Self>;
    /// Picks this kind of sum out of `totals`.
    fn of(totals: &Totals) -> &Self;

    /// For an empty sum: one that can be added to it, of one of a few sizes, and that size. So a cached sum serves many.
    fn rounded_up(&self) -> (Self, usize) {
        (self.clone(), 0)
    }

    /// Adds one entry of the index.
    fn post(&mut self, posting: &Posting) {
        match posting.state {
            ItemState::Live => self.insert(&posting.id),
            ItemState::Tombstone => self.remove(&posting.id),
            ItemState::CutOff => {}
        }
        self.count_entry(posting);
    }

    fn post_all(&mut self, postings: impl Iterator<Item = Posting>) {
        postings.for_each(|posting| self.post(&posting));
    }

    /// Whether some set can have this sum.
    fn is_possible(&self) -> bool {
        true
    }

    /// For a sum that also counts tombstones and cut-off entries.
    fn count_entry(&mut self, _: &Posting) {}
}

/// All three sums of one set.
#[derive(Clone, Default)]
pub struct Totals {
    pub counts: Counts,
    pub sketch: Sketch,
    pub digest: Digest,
}

impl Totals {
    pub fn insert(&mut self, id: &FactId) {
        self.counts.insert(id);
        self.sketch.insert(id);
        self.digest.insert(id);
    }

    pub fn add(&mut self, other: &Self) {
        self.counts.add(&other.counts);
        self.sketch.add(&other.sketch);
        self.digest.add(&other.digest);
    }

    pub(super) fn post(&mut self, posting: &Posting) {
        self.counts.post(posting);
        self.sketch.post(posting);
        self.digest.post(posting);
    }
}
