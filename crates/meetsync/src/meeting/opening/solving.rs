//! Finds which of some known terms add up to a sketch. `journal/decisions/solving-the-short-sketch.md` has the reasons.
//!
//! Peeling needs more cells than there are ids. But cells are sums over GF(2), so where the ids are known beforehand,
//! Gaussian elimination needs only one bit for each. Three cells have 264.

use crate::store::sums::{Sketch, Sum};

/// Further cells are not looked at.
const CELLS: usize = 4;
const CELL_BITS: usize = 8 * Sketch::CELL_BYTES;
/// This many bits of the cells stay beyond the number of terms, so a sum fits by chance once in 2^32 times.
const SPARE_BITS: usize = 32;

/// Some cells, and behind them one bit for each of the terms that they are the sum of.
#[derive(Clone, Copy, Default)]
struct Row([u128; CELLS + (CELLS * CELL_BITS).div_ceil(u128::BITS as usize)]);

impl Row {
    fn of(sketch: &Sketch, cells: usize) -> Self {
        let mut row = Self::default();
        for (word, cell) in row.0[..cells].iter_mut().zip(sketch.to_bytes().chunks(Sketch::CELL_BYTES)) {
            *word = cell.iter().fold(0, |word, byte| word << 8 | u128::from(*byte));
        }
        row
    }

    fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(word, other)| *word ^= other);
    }

    /// The first bit that is set in its cells.
    fn pivot(&self) -> Option<Bit> {
        let word = self.0[..CELLS].iter().position(|word| *word != 0)?;
        Some(Bit { word, mask: 1 << self.0[word].trailing_zeros() })
    }

    fn has(&self, bit: Bit) -> bool {
        self.0[bit.word] & bit.mask != 0
    }
}

#[derive(Clone, Copy)]
struct Bit {
    word: usize,
    mask: u128,
}

impl Bit {
    fn of_term(number: usize) -> Self {
        Self { word: CELLS + number / u128::BITS as usize, mask: 1 << (number % u128::BITS as usize) }
    }
}

#[derive(Clone)]
pub(super) struct Solver {
    cells: usize,
    terms: usize,
    /// No row has the pivot of an earlier one.
    rows: Vec<(Bit, Row)>,
    /// What the terms so far leave of the sum.
    rest: Row,
}

impl Solver {
    pub fn new(sum: &Sketch) -> Self {
        let cells = sum.cells().min(CELLS);
        Self { cells, terms: 0, rows: Vec::new(), rest: Row::of(sum, cells) }
    }

    /// Whether a further term would be of use: there is no solution yet, and the cells can still tell one from chance.
    pub fn wants_more(&self) -> bool {
        self.rest.pivot().is_some() && self.has_room_for(1)
    }

    /// Terms are numbered from 0. It is ignored unless the solver [wants more](Self::wants_more).
    pub fn add(&mut self, term: &Sketch) {
        if self.wants_more() {
            let (mut row, own) = (Row::of(term, self.cells), Bit::of_term(self.terms));
            row.0[own.word] = own.mask;
            self.terms += 1;
            self.insert(row);
        }
    }

    pub fn add_id(&mut self, short: u64) {
        let mut term = Sketch::empty(self.cells);
        term.toggle(short);
        self.add(&term);
    }

    /// The numbers of the terms that make up the sum, or else all of it but one unknown id. Terms that fall in just the same
    /// cells as that id cannot be told from it, and may be wrong. Only decoding what the terms leave confirms them.
    pub fn solution(&self) -> Option<Vec<usize>> {
        let rest = match self.rest.pivot() {
            None => self.rest,
            Some(_) if !self.has_room_for(CELL_BITS) => return None,
            // Every id falls in the first cell.
            Some(_) => (1..1 << self.cells).step_by(2).find_map(|cells| self.beside_unknown_id(cells))?,
        };
        Some((0..self.terms).filter(|number| rest.has(Bit::of_term(*number))).collect())
    }

    /// An unknown id adds the same bits to each of the `cells` that it falls in, so each bit is one more term.
    fn beside_unknown_id(&self, cells: usize) -> Option<Row> {
        let mut solver = self.clone();
        for bit in 0..CELL_BITS {
            solver.insert(Row(std::array::from_fn(|word| ((cells >> word & 1) as u128) << bit)));
        }
        solver.rest.pivot().is_none().then_some(solver.rest)
    }

    fn has_room_for(&self, terms: usize) -> bool {
        self.terms + terms + SPARE_BITS <= self.cells * CELL_BITS
    }

    fn insert(&mut self, mut row: Row) {
        for (pivot, earlier) in &self.rows {
            if row.has(*pivot) {
                row.add(earlier);
            }
        }
        if let Some(pivot) = row.pivot() {
            if self.rest.has(pivot) {
                self.rest.add(&row);
            }
            self.rows.push((pivot, row));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::FactId;

    fn id(trial: u64, number: usize) -> u64 {
        FactId::of(&(trial << 32 | number as u64).to_le_bytes()).short()
    }

    /// The sum has every third of the `known` ids, and so many `unknown` ones.
    fn solution(cells: usize, trial: u64, known: usize, unknown: usize) -> Option<Vec<usize>> {
        let mut sum = Sketch::empty(cells);
        sum.toggle_all((0..known).step_by(3).chain(known..known + unknown).map(|number| id(trial, number)));
        let mut solver = Solver::new(&sum);
        (0..known).for_each(|number| solver.add_id(id(trial, number)));
        solver.solution()
    }

    #[test]
    fn three_cells_show_any_part_of_the_known_ids() {
        for (cells, trial, known) in itertools::iproduct!([3, 4, 44], 0..30, [0, 130, 200]) {
            assert_eq!(solution(cells, trial, known, 0), Some((0..known).step_by(3).collect()));
        }
    }

    #[test]
    fn beside_an_unknown_id_they_show_those_that_fall_in_other_cells() {
        for (cells, trial, known) in itertools::iproduct!([3, 4], 0..30, [0, 130]) {
            let cells_of = |number| {
                let mut sketch = Sketch::empty(cells);
                sketch.toggle(id(trial, number));
                Row::of(&sketch, cells).0.map(|word| word != 0)
            };
            let is_apart = |number: &usize| cells_of(*number) != cells_of(known);
            let found = solution(cells, trial, known, 1).unwrap().into_iter().filter(is_apart);
            itertools::assert_equal(found, (0..known).step_by(3).filter(is_apart));
        }
    }

    #[test]
    fn too_many_unknown_ids_or_too_many_terms_give_no_solution() {
        for (cells, trial, (known, unknown)) in itertools::iproduct!([3, 4], 0..30, [(130, 30), (1000, 0)]) {
            assert_eq!(solution(cells, trial, known, unknown), None);
        }
    }
}
