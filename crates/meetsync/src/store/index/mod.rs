//! The index: one sorted set of entries, most of it in runs on disk and the newest in memory.
//!
//! It holds nothing that cannot be rebuilt from the log. Cloning it is cheap, and a clone never changes.

mod block;
mod blocks;
pub(super) mod entry;
mod filter;
mod recent;
mod run;
mod scan;
mod table;
#[cfg(test)]
mod tests;
mod tree;

use std::sync::Arc;

use strum::IntoEnumIterator;

use super::address::Span;
use super::error::Result;
use super::log::Position;
use super::sums::{Sum, Tally};
use crate::platform::{Disk, work};
pub(super) use blocks::Shared;
use entry::{Entry, Posting, Table};
use filter::Hash;
use recent::Recent;
use run::RunWriter;
pub(super) use run::{RUNS, Run};
pub(super) use scan::Scan;
use tree::Cursor;

#[derive(Clone, Default)]
pub(super) struct Index {
    /// Oldest first.
    pub runs: Arc<[Arc<Run>]>,
    recent: Recent,
}

impl Index {
    pub fn of(runs: impl IntoIterator<Item = Arc<Run>>) -> Self {
        Self { runs: runs.into_iter().collect(), ..Self::default() }
    }

    pub fn insert(&mut self, entry: Entry, at: Position) {
        self.recent.insert(&entry.position(at));
    }

    /// The entries that begin with `prefix`, in order.
    pub fn scan(&self, prefix: &[u8]) -> Result<Scan<'_>> {
        Scan::new(self, prefix, prefix)
    }

    /// The entries of [`Table::Items`], from an address on.
    pub fn scan_items(&self, start: &[u8]) -> Result<Scan<'_>> {
        Scan::new(self, &[Table::Items as u8], &Entry::item(start))
    }

    /// What `confirm` makes of the first position that it takes, among the entries that begin with `prefix`.
    /// Unlike a scan it keeps no order, and so can stop early: it tries memory, and then the largest run first.
    pub fn find<T>(
        &self,
        prefix: &[u8],
        confirm: impl Fn(Position) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        work::note_read();
        for entry in self.recent.with_prefix(prefix) {
            if let Some(found) = confirm(entry::split(entry).1)? {
                return Ok(Some(found));
            }
        }
        for cursor in self.seek_each(prefix, prefix) {
            let mut cursor = cursor?;
            while let Some(entry) = cursor.key().filter(|entry| entry.starts_with(prefix)) {
                if let Some(found) = confirm(entry::split(entry).1)? {
                    return Ok(Some(found));
                }
                cursor.advance()?;
            }
        }
        Ok(None)
    }

    /// A cursor at `start` in each run that may have entries that begin with `prefix`, oldest first.
    fn seek_each<'a>(&'a self, prefix: &[u8], start: &[u8]) -> impl Iterator<Item = Result<Cursor<'a>>> {
        let hash = Hash::of(prefix);
        self.runs.iter().filter_map(move |run| run.seek(hash, start).transpose())
    }

    /// Searches the runs for `prefix`, so that they remember if they lack it.
    pub fn look_ahead(&self, prefix: &[u8]) -> Result<()> {
        self.seek_each(prefix, prefix).try_for_each(|cursor| cursor.map(drop))
    }

    /// Takes the entries of `span` into `sum`.
    pub fn add_to<S: Sum>(&self, sum: &mut S, span: &Span, empty: &S) -> Result<()> {
        work::note_read();
        let (start, end) = (Entry::item(&span.start), Entry::item(&span.end));
        let recent = self.recent.starting_at(&start).take_while(|entry| **entry < *end);
        recent.filter_map(Posting::parse).for_each(|(_, posting)| sum.post(&posting));
        self.runs.iter().try_for_each(|run| run.add_to(sum, &start, &end, empty))
    }

    /// The entries of `span` in memory and in the newest runs, until there are `enough`, or would be over `most`.
    pub fn newest_postings(&self, span: &Span, enough: usize, most: usize) -> Result<Vec<Posting>> {
        let (start, end) = (Entry::item(&span.start), Entry::item(&span.end));
        let recent = self.recent.starting_at(&start).take_while(|entry| **entry < *end);
        let mut postings: Vec<_> = recent.filter_map(Posting::parse).map(|(_, posting)| posting).collect();
        for run in self.runs.iter().rev() {
            if postings.len() >= enough {
                break;
            }
            work::note_read();
            let mut tally = Tally::default();
            run.add_to(&mut tally, &start, &end, &Tally::default())?;
            if postings.len() as u64 + tally.entries > most as u64 {
                break;
            }
            for posting in run.postings(&start, &end)? {
                postings.push(posting?);
            }
        }
        Ok(postings)
    }

    pub fn entries_in_memory(&self) -> usize {
        self.recent.len()
    }

    /// The part that is in memory.
    pub fn unsealed(&self) -> Self {
        Self { recent: self.recent.clone(), ..Self::default() }
    }

    /// Writes every entry into one new run. Sealing and merging are both this.
    pub fn write_run(&self, disk: &dyn Disk, number: u64, shared: Arc<Shared>) -> Result<Arc<Run>> {
        let write = || {
            let runs = self.runs.iter().map(|run| Arc::new(run.in_order())).collect();
            let (all, mut writer) = (Self { runs, ..self.unsealed() }, RunWriter::create(disk, number)?);
            for table in Table::iter() {
                let in_memory = self.recent.with_prefix(&[table as u8]).count() as u64;
                let entries =
                    self.runs.iter().map(|run| run.entries_in(table)).fold(in_memory, u64::saturating_add);
                if entries > 0 {
                    writer.push_table(table, entries, all.scan(&[table as u8])?)?;
                }
            }
            writer.finish()?;
            Run::open(disk, number, shared).map(Arc::new)
        };
        // If it cannot be removed now, it is at the next start.
        write().inspect_err(|_| drop(disk.remove(&RUNS.name(number))))
    }

    /// Puts `run` in the place of the entries in memory that it was written from, which are those of `source`.
    pub fn seal(&mut self, run: Arc<Run>, source: &Self) {
        self.runs = self.runs.iter().cloned().chain([run]).collect();
        self.recent = self.recent.without(&source.recent);
    }

    /// Puts `merged` in the place of the runs that it was made from.
    pub fn replace(&mut self, inputs: &[u64], merged: &Arc<Run>) {
        let kept = |run: &Arc<Run>| match inputs.iter().position(|input| *input == run.number) {
            None => Some(run.clone()),
            Some(0) => Some(merged.clone()),
            Some(_) => None,
        };
        self.runs = self.runs.iter().filter_map(kept).collect();
    }
}
