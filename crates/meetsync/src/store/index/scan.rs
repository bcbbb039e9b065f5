use super::Index;
use super::entry::{self, successor};
use super::filter::Hash;
use super::key::Bytes;
use super::memtable::MemtableIter;
use super::point::Entries;
use crate::platform::work;
use crate::store::error::Result;
use crate::store::log::Position;

/// A merging iterator over the entries that share a prefix, in the memtable and all the sorted tables.
pub struct Scan<'a> {
    index: &'a Index,
    prefix: Bytes,
    /// The sources that still have entries, sorted so that the one with the least entry is last.
    sources: Vec<ScanSource<'a>>,
}

enum ScanSource<'a> {
    SortedTable(Entries<'a>),
    Memtable(Option<&'a [u8]>, MemtableIter<'a>),
}

impl<'a> ScanSource<'a> {
    fn memtable(index: &'a Index, prefix: &[u8], start: &[u8]) -> Self {
        let mut rest = index.memtable.seek(Hash::of(prefix), start);
        Self::Memtable(rest.next(), rest)
    }

    fn entry(&self) -> Option<&[u8]> {
        match self {
            Self::SortedTable(cursor) => cursor.key(),
            Self::Memtable(entry, _) => *entry,
        }
    }
}

impl<'a> Scan<'a> {
    pub(super) fn new(index: &'a Index, prefix: &[u8], start: &[u8]) -> Result<Self> {
        work::note_read()?;
        let mut scan = Self { index, prefix: prefix.into(), sources: Vec::new() };
        scan.keep(ScanSource::memtable(index, prefix, start));
        for found in index.seek_each(prefix, start, 0) {
            scan.keep(ScanSource::SortedTable(found?.1));
        }
        Ok(scan)
    }

    pub fn entry(&self) -> Option<&[u8]> {
        self.sources.last()?.entry()
    }

    /// The current entry's fields after the prefix, and its fact's position.
    pub fn rest(&self) -> Option<(&[u8], Position)> {
        let (fields, at) = entry::split(self.entry()?);
        Some((fields.get(self.prefix.len()..).unwrap_or_default(), at))
    }

    pub fn advance(&mut self) -> Result<()> {
        work::note_read()?;
        match self.sources.last_mut() {
            Some(ScanSource::SortedTable(cursor)) => cursor.advance()?,
            Some(ScanSource::Memtable(entry, rest)) => *entry = rest.next(),
            None => return Ok(()),
        }
        self.sort_in_last();
        Ok(())
    }

    /// Skips all entries that have the same `len` bytes after the prefix as the current one.
    pub fn skip_group(&mut self, len: usize) -> Result<()> {
        let Some(entry) = self.entry() else { return Ok(()) };
        self.skip_to(&successor(&entry[..entry.len().min(self.prefix.len() + len)]))
    }

    /// Passes all entries below `target`.
    pub fn skip_to(&mut self, target: &[u8]) -> Result<()> {
        work::note_read()?;
        while let Some(mut source) = self.sources.pop_if(|source| source.entry() < Some(target)) {
            match &mut source {
                ScanSource::SortedTable(cursor) => cursor.advance_to(target)?,
                ScanSource::Memtable(..) => source = ScanSource::memtable(self.index, &self.prefix, target),
            }
            self.keep(source);
        }
        Ok(())
    }

    /// Skips all entries below `entry`, and returns whether `entry` is next. It is fastest when `entry` is
    /// close.
    pub fn reaches(&mut self, entry: &[u8]) -> Result<bool> {
        if self.entry().is_some_and(|current| current < entry) {
            self.advance()?;
            self.skip_to(entry)?;
        }
        Ok(self.entry() == Some(entry))
    }

    /// Returns the position of the current entry's fact, and advances.
    pub fn next_position(&mut self) -> Result<Option<Position>> {
        let at = self.rest().map(|(_, at)| at);
        self.advance()?;
        Ok(at)
    }

    fn keep(&mut self, source: ScanSource<'a>) {
        if source.entry().is_some_and(|entry| entry.starts_with(&self.prefix)) {
            self.sources.push(source);
            self.sort_in_last();
        }
    }

    fn sort_in_last(&mut self) {
        // A merge scans whole keyspaces, which no source leaves.
        if self.entry().is_none_or(|entry| self.prefix.len() > 1 && !entry.starts_with(&self.prefix)) {
            self.sources.pop();
            return;
        }
        let mut place = self.sources.len() - 1;
        while place > 0 && self.sources[place - 1].entry() <= self.sources[place].entry() {
            self.sources.swap(place - 1, place);
            place -= 1;
        }
    }
}
