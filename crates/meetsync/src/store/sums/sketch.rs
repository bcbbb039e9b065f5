//! A rateless invertible Bloom lookup table (Yang, Gilad and Alizadeh, 2024) over short ids.
//!
//! Subtracting two devices' sketches leaves the sketch of their difference, and about 1.4 cells for each
//! differing fact are enough to read it back. Any prefix of a sketch is a sketch. It is unsalted, so that it
//! can be kept on disk; ids can therefore be ground to jam or fool it, and it is never more than a shortcut.

use itertools::Itertools;

use super::{ItemState, Posting, Sum, Totals};
use crate::fact::FactId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sketch(Vec<Cell>);

/// A cell has no count: whoever decodes an id looks in its own store to see which side has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Cell {
    ids: u64,
    checks: u32,
}

impl Cell {
    fn of(short: u64) -> Self {
        Self { ids: short, checks: (mix(!short) >> 40) as u32 }
    }

    fn toggle(&mut self, other: Cell) {
        self.ids ^= other.ids;
        self.checks ^= other.checks;
    }
}

impl Sketch {
    /// How many cells the store keeps: enough for what a short meeting can move.
    pub const MAX_CELLS: usize = 2048;
    pub const CELL_BYTES: usize = 11;
    /// The work of combining cells grows with the cube of their number.
    const MAX_COMBINED_CELLS: usize = 48;

    pub fn empty(cells: usize) -> Self {
        Self(vec![Cell::default(); cells.min(Self::MAX_CELLS)])
    }

    pub fn cells(&self) -> usize {
        self.0.len()
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// How many cells nearly always decode a difference of this size.
    pub fn cells_for(difference: u64) -> usize {
        let difference = difference.min(1 << 20) as f64;
        (1.4 * difference + 3.0 * difference.sqrt()) as usize + 6
    }

    /// Adds a short id, or takes it out.
    pub fn toggle(&mut self, short: u64) {
        let cell = Cell::of(short);
        cells_of(short, self.cells()).for_each(|index| self.0[index].toggle(cell));
    }

    /// As [`Self::toggle`], for many ids. Each step of an id through the cells waits for the one before, and nothing
    /// predicts which step is its last. So the ids of a batch take turns, without a branch, which is over twice as
    /// fast.
    pub fn toggle_all(&mut self, shorts: impl Iterator<Item = u64>) {
        const BATCH: usize = 64;
        let (mut shorts, mut walks) = (shorts.fuse(), Vec::new());
        while self.cells() > 0 {
            let room = BATCH - walks.len();
            walks.extend(shorts.by_ref().take(room).map(|short| (Cell::of(short), Walk::of(short))));
            let mut going_on = 0;
            for turn in 0..walks.len() {
                let (cell, walk) = walks[turn];
                self.0[walk.index()].toggle(cell);
                let next = walk.step();
                walks[going_on] = (cell, next);
                going_on += usize::from(next.index() < self.cells());
            }
            if walks.is_empty() {
                break;
            }
            walks.truncate(going_on);
        }
    }

    /// The short ids in this sketch, if it has enough cells.
    pub fn decode(mut self) -> Option<Vec<u64>> {
        let len = self.cells();
        let mut found = Vec::new();
        let mut candidates: Vec<usize> = (0..len).collect();
        while let Some(short) = self.peel(&mut candidates).or_else(|| self.combine()) {
            // Each id empties a cell for good. More ids than cells means crafted cells, which could peel for
            // ever.
            if found.len() == len {
                return None;
            }
            found.push(short);
            let cell = Cell::of(short);
            candidates.extend(cells_of(short, len).inspect(|index| self.0[*index].toggle(cell)));
        }
        (len > 0 && self.0.iter().all(|cell| *cell == Cell::default())).then_some(found)
    }

    /// An id that is alone in one of the `candidates`.
    fn peel(&self, candidates: &mut Vec<usize>) -> Option<u64> {
        std::iter::from_fn(|| candidates.pop()).find_map(|index| self.sole_id([index]))
    }

    /// An id that is left over when two or three cells are taken together. Peeling alone often stalls in a short
    /// sketch: 44 cells give up 25 ids 83 times in 100, and with this 97 times.
    fn combine(&self) -> Option<u64> {
        if self.cells() > Self::MAX_COMBINED_CELLS {
            return None;
        }
        let used = (0..self.cells()).filter(|index| self.0[*index] != Cell::default()).collect_vec();
        let mut pairs = used.iter().copied().array_combinations::<2>();
        let mut triples = used.iter().copied().array_combinations::<3>();
        pairs.find_map(|pair| self.sole_id(pair)).or_else(|| triples.find_map(|triple| self.sole_id(triple)))
    }

    /// The id that remains when these cells are taken together, if there is just one.
    fn sole_id<const N: usize>(&self, indices: [usize; N]) -> Option<u64> {
        let mut sum = Cell::default();
        indices.iter().for_each(|index| sum.toggle(self.0[*index]));
        let is_there =
            || cells_of(sum.ids, self.cells()).filter(|index| indices.contains(index)).count() % 2 == 1;
        (sum == Cell::of(sum.ids) && is_there()).then_some(sum.ids)
    }
}

impl Default for Sketch {
    fn default() -> Self {
        Self::empty(Self::MAX_CELLS)
    }
}

impl Sum for Sketch {
    const STRIDE: u64 = 8192;
    const TREE: usize = 1;

    fn insert(&mut self, id: &FactId) {
        self.toggle(id.short());
    }

    fn remove(&mut self, id: &FactId) {
        self.insert(id);
    }

    fn rounded_up(&self) -> (Self, usize) {
        let cells = self.cells().next_power_of_two();
        (Self::empty(cells), cells)
    }

    fn post_all(&mut self, postings: impl Iterator<Item = Posting>) {
        let counted = postings.filter(|posting| posting.state != ItemState::CutOff);
        self.toggle_all(counted.map(|posting| posting.id.short()));
    }

    /// `other` may be longer.
    fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(cell, other)| cell.toggle(*other));
    }

    fn subtract(&mut self, other: &Self) {
        self.add(other);
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.cells() * Self::CELL_BYTES);
        for cell in &self.0 {
            bytes.extend(cell.ids.to_be_bytes());
            bytes.extend(&cell.checks.to_be_bytes()[1..]);
        }
        bytes
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (cells, rest) = bytes.as_chunks::<{ Self::CELL_BYTES }>();
        let cell = |&[ids @ .., a, b, c]: &[u8; Self::CELL_BYTES]| Cell {
            ids: u64::from_be_bytes(ids),
            checks: u32::from_be_bytes([0, a, b, c]),
        };
        (rest.is_empty() && cells.len() <= Self::MAX_CELLS).then(|| Self(cells.iter().map(cell).collect()))
    }

    fn of(totals: &Totals) -> &Self {
        &totals.sketch
    }
}

/// The cells below `len` that an id falls in.
fn cells_of(short: u64, len: usize) -> impl Iterator<Item = usize> {
    let walks = std::iter::successors(Some(Walk::of(short)), |walk| Some(walk.step()));
    walks.map(Walk::index).take_while(move |index| *index < len)
}

/// An id's way through the cells: the first, and cell `i` with a chance of about 2 / (i + 2).
#[derive(Clone, Copy)]
struct Walk {
    state: u64,
    index: u32,
}

impl Walk {
    fn of(short: u64) -> Self {
        Self { state: short, index: 0 }
    }

    fn index(self) -> usize {
        self.index as usize
    }

    /// Only operations that IEEE 754 defines exactly are used, so every device gets the same.
    fn step(self) -> Self {
        let state = self.state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let uniform = ((mix(state) >> 32) + 1) as f64 / (1u64 << 32) as f64;
        let gap = (f64::from(self.index) + 1.5) * (1.0 / uniform.sqrt() - 1.0);
        Self { state, index: (self.index + 1).saturating_add(gap as u32) }
    }
}

/// SplitMix64's finalizer.
fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sketch(cells: usize, ids: std::ops::Range<u64>) -> Sketch {
        let mut sketch = Sketch::empty(cells);
        ids.for_each(|n| sketch.insert(&FactId::of(&n.to_le_bytes())));
        sketch
    }

    #[test]
    fn the_advised_size_nearly_always_decodes() {
        for size in [0, 1, 3, 10, 50, 300, 1200] {
            let decodes = |trial: &u64| {
                let ids = trial * 10_000..trial * 10_000 + size;
                sketch(Sketch::cells_for(size), ids).decode().is_some_and(|found| found.len() as u64 == size)
            };
            let decoded = (0..200).filter(decodes).count();
            assert!(decoded >= 180, "{decoded} of 200 at {size}");
        }
    }

    #[test]
    fn a_short_sketch_decodes_where_peeling_alone_would_stall() {
        let decodes = |trial: &u64| {
            sketch(44, trial * 100..trial * 100 + 25).decode().is_some_and(|found| found.len() == 25)
        };
        assert!((0..1000).filter(decodes).count() >= 950);
    }

    #[test]
    fn a_batch_gives_the_cells_that_its_ids_give_one_by_one() {
        for (cells, count) in itertools::iproduct!([0, 1, 44, 2048], [0, 1, 64, 1000]) {
            let mut batch = Sketch::empty(cells);
            batch.toggle_all((0..count).map(|n: u64| FactId::of(&n.to_le_bytes()).short()));
            assert_eq!(batch, sketch(cells, 0..count));
        }
    }

    #[test]
    fn shared_ids_cancel() {
        let mut difference = sketch(40, 0..5000);
        difference.subtract(&Sketch::from_bytes(&sketch(2048, 1..5000).to_bytes()).unwrap());
        assert_eq!(difference.decode(), Some(vec![FactId::of(&0u64.to_le_bytes()).short()]));
    }

    #[test]
    fn too_few_cells_decode_to_nothing() {
        assert_eq!(sketch(40, 0..100).decode(), None);
    }
}
