//! The index: one sorted set of keys, kept as an LSM tree. The newest keys are in a memtable, and the rest in
//! immutable sorted tables on disk.
//!
//! It holds nothing that cannot be rebuilt from the log. Cloning it is cheap, and a clone never changes.

#[cfg(test)]
mod batch_tests;
mod block;
mod blocks;
pub(super) mod entry;
mod filter;
pub(super) mod key;
mod keyspace;
mod memtable;
mod point;
mod probing;
mod scan;
pub(super) mod schema;
mod sorted_table;
mod summary_file;
#[cfg(test)]
mod tests;
mod tree;

use std::ops::ControlFlow;
use std::sync::Arc;

use itertools::Itertools;
use strum::IntoEnumIterator;

use super::address::Span;
use super::error::Result;
use super::log::Position;
use super::sums::{Counts, Sum};
use crate::Caps;
use crate::platform::{Disk, work};
pub(super) use blocks::ReadContext;
use entry::Posting;
use filter::Hash;
use key::IndexKey;
pub(super) use key::SHORT_BYTES;
use memtable::Memtable;
use point::Entries;
pub use probing::FilterLease;
pub(super) use probing::{HashPrefix, Probed};
pub(super) use scan::Scan;
use schema::Keyspace;
pub(super) use sorted_table::{SortedTable, TABLE_FILES};
use sorted_table::{SortedTableWriter, SummedRange};
pub(super) use summary_file::{SUMMARY_FILES, SignerSummaries, SummaryFile};

#[derive(Clone, Default)]
pub(super) struct Index {
    /// Oldest first.
    pub tables: Arc<[Arc<SortedTable>]>,
    memtable: Memtable,
    /// Only while a batch is checked or committed.
    pub probed: Option<Arc<Probed>>,
}

impl Index {
    pub fn of(tables: impl IntoIterator<Item = Arc<SortedTable>>) -> Self {
        Self { tables: tables.into_iter().collect(), ..Self::default() }
    }

    pub fn insert(&mut self, entry: IndexKey, at: Position) {
        self.memtable.insert(&entry.at(at));
    }

    /// The entries that begin with `prefix`, in order.
    pub fn scan<Rest>(&self, prefix: &IndexKey<Rest>) -> Result<Scan<'_>> {
        Scan::new(self, prefix, prefix)
    }

    /// The entries of [`Keyspace::Items`], from an address on.
    pub fn scan_items(&self, start: &[u8]) -> Result<Scan<'_>> {
        Scan::new(self, &[Keyspace::Items as u8], &schema::items().with(start))
    }

    /// The first result of `confirm` among the entries that begin with `prefix`. Unlike a scan it keeps no
    /// order, so it can stop early. It tries the memtable, and then the tables from the largest down.
    pub fn find<Rest, T>(
        &self,
        prefix: &IndexKey<Rest>,
        confirm: impl Fn(Position) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        work::note_read()?;
        for entry in self.memtable.with_prefix(prefix) {
            if let Some(found) = confirm(entry::split(entry).1)? {
                return Ok(Some(found));
            }
        }
        for found in self.seek_each(prefix, prefix, 0) {
            let (_, mut cursor) = found?;
            while let Some(entry) = cursor.key().filter(|entry| entry.starts_with(prefix)) {
                if let Some(found) = confirm(entry::split(entry).1)? {
                    return Ok(Some(found));
                }
                cursor.advance()?;
            }
        }
        Ok(None)
    }

    /// Whether any entry begins with `prefix`, given that each such entry came after one that begins with `cause`. So the
    /// tables before the first with a `cause` are not searched.
    pub fn has_after<A, B>(&self, prefix: &IndexKey<A>, cause: &IndexKey<B>) -> Result<bool> {
        work::note_read()?;
        if self.has_in_memory(prefix) {
            return Ok(true);
        }
        let Some(first) = self.first_with(cause, 0)? else { return Ok(false) };
        Ok(self.first_with(prefix, first)?.is_some())
    }

    /// The place of the first table that has an entry which begins with `prefix`, of those `from` that place on.
    fn first_with(&self, prefix: &[u8], from: usize) -> Result<Option<usize>> {
        for found in self.seek_each(prefix, prefix, from) {
            let (place, entries) = found?;
            if entries.key().is_some_and(|entry| entry.starts_with(prefix)) {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// The entries from `start` on, of each table that may have some that begin with `prefix`, oldest first and
    /// with the table's place. The tables before the place `from` are left out.
    fn seek_each<'a>(
        &'a self,
        prefix: &[u8],
        start: &[u8],
        from: usize,
    ) -> impl Iterator<Item = Result<(usize, Entries<'a>)>> {
        let hash = Hash::of(prefix);
        let may_have = self.probed.as_ref().map(|probed| probed.may_have(prefix));
        let tables = self.runs().enumerate().skip(from);
        let tables =
            tables.filter(move |(_, (_, run))| may_have.as_ref().is_none_or(|may_have| may_have(run)));
        tables.filter_map(move |(place, (table, _))| {
            let entries = match hash {
                Some(hash) => table.look_up(hash, start),
                None => table.seek(start).map(|cursor| cursor.map(Entries::Many)),
            };
            entries.map(|entries| Some((place, entries?))).transpose()
        })
    }

    /// Adds the entries of `span` to `sum`.
    pub fn add_to<S: Sum>(&self, sum: &mut S, span: &Span, empty: &S) -> Result<()> {
        work::note_read()?;
        let (start, end) = (schema::items().with(&span.start), schema::items().with(&span.end));
        let memtable = self.memtable.between(&start, &end);
        sum.post_all(memtable.filter_map(Posting::parse).map(|(_, posting)| posting));
        let range = SummedRange::new(&start, &end, empty);
        self.tables.iter().try_for_each(|table| table.add_to(sum, &range))
    }

    /// At least the `enough` entries of `span` with the highest positions, from the memtable and the newest tables. It
    /// stops before it would have read more than `most`.
    pub fn newest_postings(&self, span: &Span, enough: usize, most: usize) -> Result<Vec<Posting>> {
        let (start, end) = (schema::items().with(&span.start), schema::items().with(&span.end));
        let memtable = self.memtable.between(&start, &end);
        let mut postings: Vec<_> = memtable.filter_map(Posting::parse).map(|(_, posting)| posting).collect();
        for table in self.tables.iter().rev() {
            let Some(lacking @ 1..) = enough.checked_sub(postings.len()) else { break };
            work::note_read()?;
            let mut counts = Counts::default();
            table.add_to(&mut counts, &SummedRange::new(&start, &end, &Counts::default()))?;
            if postings.len() as u64 + counts.entries > most as u64 {
                break;
            }
            let all = table.postings(&start, &end)?;
            postings.extend(all.process_results(|all| all.k_largest_relaxed_by_key(lacking, |it| it.at))?);
        }
        Ok(postings)
    }

    /// Shows `visit` the entries of `span` with their addresses: those of the memtable, and then of each table from the
    /// newest on. Returns whether it has seen them all.
    pub fn visit_newest(
        &self,
        span: &Span,
        mut visit: impl FnMut(&[u8], Posting) -> ControlFlow<()>,
    ) -> Result<bool> {
        work::note_read()?;
        let (start, end) = (schema::items().with(&span.start), schema::items().with(&span.end));
        let mut stops_at = |entry: &[u8]| {
            Posting::parse(entry).is_some_and(|(address, posting)| visit(address, posting).is_break())
        };
        if self.memtable.between(&start, &end).any(&mut stops_at) {
            return Ok(false);
        }
        for table in self.tables.iter().rev() {
            let Some(mut cursor) = table.seek(&start)? else { continue };
            while let Some(entry) = cursor.key().filter(|entry| **entry < *end) {
                if stops_at(entry) {
                    return Ok(false);
                }
                cursor.advance()?;
            }
        }
        Ok(true)
    }

    pub fn has_in_memory<Rest>(&self, prefix: &IndexKey<Rest>) -> bool {
        self.memtable.with_prefix(prefix).next().is_some()
    }

    pub fn entries_in_memory(&self) -> usize {
        self.memtable.len()
    }

    /// An index of the memtable alone.
    pub fn unflushed(&self) -> Self {
        Self { memtable: self.memtable.clone(), ..Self::default() }
    }

    /// Writes every entry into one new sorted table. Both a flush and a merge do this.
    pub fn write_table(
        &self,
        disk: &dyn Disk,
        number: u64,
        context: Arc<ReadContext>,
        caps: &Caps,
    ) -> Result<Arc<SortedTable>> {
        let write = || {
            let tables = self.tables.iter().map(|table| Arc::new(table.in_order())).collect();
            let (all, mut writer) = (
                Self { tables, ..self.unflushed() },
                SortedTableWriter::create(disk, number, caps.stored_filter_bytes)?,
            );
            for keyspace in Keyspace::iter() {
                let in_memory = self.memtable.with_prefix(&[keyspace as u8]).count() as u64;
                let entries = self
                    .tables
                    .iter()
                    .map(|table| table.entries_in(keyspace))
                    .fold(in_memory, u64::saturating_add);
                if entries > 0 {
                    writer.push_keyspace(
                        keyspace,
                        entries,
                        Scan::new(&all, &[keyspace as u8], &[keyspace as u8])?,
                    )?;
                }
            }
            let fingerprint = writer.finish()?;
            SummaryFile::write(&all, fingerprint, SortedTable::summary_sink(disk, number)?)?;
            SortedTable::open(disk, number, context).map(Arc::new)
        };
        // A table that cannot be removed now is removed at the next start.
        write().inspect_err(|_| drop(SortedTable::remove(disk, number)))
    }

    /// Replaces the entries of the memtable of `source` by the `table` that they were flushed to.
    pub fn flush(&mut self, table: Arc<SortedTable>, source: &Self) {
        self.tables = self.tables.iter().cloned().chain([table]).collect();
        self.memtable = self.memtable.without(&source.memtable);
    }

    /// Replaces the `inputs` by the table that they were `merged` into.
    pub fn replace(&mut self, inputs: &[u64], merged: &Arc<SortedTable>) {
        let kept = |table: &Arc<SortedTable>| match inputs.iter().position(|input| *input == table.number) {
            None => Some(table.clone()),
            Some(0) => Some(merged.clone()),
            Some(_) => None,
        };
        self.tables = self.tables.iter().filter_map(kept).collect();
    }
}
