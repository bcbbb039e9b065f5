//! Sums over sets of ids, by which two devices compare what they hold.
//!
//! Each can be added and subtracted. The index keeps running totals of them, so the sum over any span costs the
//! same whatever the span's size.

mod digest;
mod sketch;
mod tally;

pub use digest::Digest;
pub use sketch::Sketch;
pub use tally::Tally;

use super::index::entry::{Posting, State};
use crate::fact::FactId;

pub trait Sum: Clone {
    /// The index keeps a running total after this many entries. More costs time, fewer cost disk.
    const STRIDE: u64;
    /// Which of a run's trees holds those totals.
    const TREE: usize;

    fn insert(&mut self, id: &FactId);
    fn remove(&mut self, id: &FactId);
    fn add(&mut self, other: &Self);
    fn subtract(&mut self, other: &Self);
    fn to_bytes(&self) -> Vec<u8>;
    fn from_bytes(bytes: &[u8]) -> Option<Self>;
    /// This sum among the three.
    fn of(totals: &Totals) -> &Self;

    /// Takes in one entry of the index.
    fn post(&mut self, posting: &Posting) {
        match posting.state {
            State::Live => self.insert(&posting.id),
            State::Retired => self.remove(&posting.id),
            State::CutOff => {}
        }
        self.count_entry(posting);
    }

    /// For a sum that also counts the entries that are no items.
    fn count_entry(&mut self, _: &Posting) {}
}

/// All three sums of one set.
#[derive(Clone, Default)]
pub struct Totals {
    pub tally: Tally,
    pub sketch: Sketch,
    pub digest: Digest,
}

impl Totals {
    pub fn insert(&mut self, id: &FactId) {
        self.tally.insert(id);
        self.sketch.insert(id);
        self.digest.insert(id);
    }

    pub fn add(&mut self, other: &Self) {
        self.tally.add(&other.tally);
        self.sketch.add(&other.sketch);
        self.digest.add(&other.digest);
    }

    pub(super) fn post(&mut self, posting: &Posting) {
        self.tally.post(posting);
        self.sketch.post(posting);
        self.digest.post(posting);
    }
}
