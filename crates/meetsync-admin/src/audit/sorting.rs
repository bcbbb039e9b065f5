//! An external merge sort, for sets of more rows than fit in memory.

use itertools::Itertools;
use meetsync::store::{Result, Scratch, ScratchBlock};

/// About 5 MB. The first runs are shorter, so that a small store takes little memory.
const MAX_ROWS_IN_RUN: usize = 128 << 10;
const MIN_ROWS_IN_RUN: usize = 64;
/// A merge holds one block of each run.
const ROWS_IN_BLOCK: usize = 512;

/// Gathers rows of `N` bytes.
pub struct Sorter<'a, const N: usize> {
    rows: Vec<[u8; N]>,
    sorted: Sorted<'a, N>,
}

pub struct Sorted<'a, const N: usize> {
    scratch: &'a Scratch<'a>,
    runs: Vec<Vec<Block<N>>>,
    inserted: usize,
}

struct Block<const N: usize> {
    last: [u8; N],
    rows: ScratchBlock,
}

impl<'a, const N: usize> Sorter<'a, N> {
    pub fn new(scratch: &'a Scratch) -> Self {
        Self { rows: Vec::new(), sorted: Sorted { scratch, runs: Vec::new(), inserted: 0 } }
    }

    /// The `fields` must make up one row.
    pub fn insert(&mut self, fields: &[&[u8]]) {
        if self.rows.len() == self.rows.capacity() {
            self.end_run();
            self.rows.reserve_exact((self.sorted.inserted / 4).clamp(MIN_ROWS_IN_RUN, MAX_ROWS_IN_RUN));
        }
        let (mut row, mut filled) = ([0; N], 0);
        for field in fields {
            row[filled..][..field.len()].copy_from_slice(field);
            filled += field.len();
        }
        assert_eq!(filled, N);
        self.rows.push(row);
        self.sorted.inserted += 1;
    }

    pub fn finish(mut self) -> Sorted<'a, N> {
        self.end_run();
        self.sorted
    }

    fn end_run(&mut self) {
        self.rows.sort_unstable_by(|a, b| order(a).cmp(&order(b)));
        let run = self.rows.chunks(ROWS_IN_BLOCK).map(|rows| self.sorted.block_of(rows)).collect();
        self.sorted.runs.push(run);
        self.rows.clear();
    }
}

impl<const N: usize> Sorted<'_, N> {
    /// How many rows there were, with the repeats.
    pub fn inserted(&self) -> usize {
        self.inserted
    }

    /// The distinct rows that begin with `prefix`, in ascending order.
    pub fn rows(&self, prefix: &[u8]) -> impl Iterator<Item = Result<[u8; N]>> {
        let runs = self.runs.iter().map(move |run| {
            let blocks = &run[run.partition_point(|block| block.last[..] < *prefix)..];
            let rows = blocks.iter().map(move |block| self.read(block, prefix)).flatten_ok();
            rows.take_while(move |row| row.as_ref().map_or(true, |row| row.starts_with(prefix)))
        });
        // An error comes before any row that would have followed those that it hides.
        let is_before = |a: &Result<[u8; N]>, b: &Result<[u8; N]>| match (a, b) {
            (Ok(a), Ok(b)) => order(a) < order(b),
            _ => a.is_err(),
        };
        runs.kmerge_by(is_before).dedup_by(|a, b| matches!((a, b), (Ok(a), Ok(b)) if a == b))
    }

    /// The same rows in one run, where a prefix is found by one read.
    pub fn merged(self) -> Result<Self> {
        let run = self.rows(&[]).process_results(|rows| {
            rows.chunks(ROWS_IN_BLOCK).into_iter().map(|rows| self.block_of(&rows.collect_vec())).collect()
        })?;
        Ok(Self { runs: vec![run], ..self })
    }

    fn block_of(&self, rows: &[[u8; N]]) -> Block<N> {
        Block { last: rows[rows.len() - 1], rows: self.scratch.put(rows.as_flattened()) }
    }

    fn read(&self, block: &Block<N>, from: &[u8]) -> Result<Vec<[u8; N]>> {
        let bytes = self.scratch.get(&block.rows)?;
        let rows = bytes.as_chunks::<N>().0;
        Ok(rows[rows.partition_point(|row| row[..] < *from)..].to_vec())
    }
}

/// The field of `LEN` bytes that begins at `start`.
pub fn field<const LEN: usize>(row: &[u8], start: usize) -> [u8; LEN] {
    *row[start..].first_chunk().expect("the row has that field")
}

/// That of the bytes. The number decides most comparisons at once.
fn order<const N: usize>(row: &[u8; N]) -> (u64, &[u8; N]) {
    (u64::from_be_bytes(field(row, 0)), row)
}
