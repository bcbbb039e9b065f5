//! A run: the index entries for one stretch of the log, in an immutable file.
//!
//! Beside the entries it keeps running totals of each [`Sum`] over the items in order of address.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::entry::{self, Posting};
use super::filter::{Filter, FilterReader, FilterWriter};
use super::tree::{BlockSink, BlockSource, Cursor, Place, Root, Shared, TreeWriter};
use crate::platform::Disk;
use crate::store::error::{Result, damaged};
use crate::store::files::{self, Series};
use crate::store::sums::{Digest, Sketch, Sum, Tally, Totals};
use crate::store::usage::Usage;

pub const RUNS: Series = Series("index");

/// The key of the grand totals. It is above every entry.
const END: &[u8] = &[u8::MAX];
/// Each tier begins with running totals, since a start adds up every tier, unless no more than this lies before it.
const UNMARKED_TIER_ENTRIES: u64 = 256;

#[derive(Serialize, Deserialize)]
struct Footer {
    filter: Filter,
    entries: Root,
    totals: [Root; 3],
    usage: Place,
    fingerprint: u64,
}

pub struct Run {
    pub number: u64,
    pub bytes: u64,
    source: BlockSource,
    filter: FilterReader,
    footer: Footer,
}

impl Run {
    pub fn open(disk: &dyn Disk, number: u64, shared: Arc<Shared>) -> Result<Self> {
        let file = files::open(disk, &RUNS.name(number))?;
        let bytes = file.size()?;
        let source = BlockSource::new(file.clone(), salt(number), shared);
        let footer: Footer =
            postcard::from_bytes(&source.footer()?).map_err(|_| damaged("an index has no footer"))?;
        Ok(Self {
            number,
            bytes,
            source,
            filter: FilterReader::new(footer.filter, file, salt(number)),
            footer,
        })
    }

    /// Tells these runs from others of the same names, as in an old copy. It is a sum over their entries, so
    /// merging does not change it.
    pub fn fingerprint(runs: &[Arc<Self>]) -> u64 {
        runs.iter().fold(0, |sum, run| sum.wrapping_add(run.footer.fingerprint))
    }

    pub fn filter(&self) -> &Filter {
        &self.footer.filter
    }

    /// False only if no entry begins with `prefix`.
    pub fn may_hold(&self, prefix: &[u8]) -> Result<bool> {
        self.source.shared.health.watch(self.filter.may_hold(prefix))
    }

    pub fn seek(&self, target: &[u8]) -> Result<Cursor<'_>> {
        Cursor::seek(&self.source, self.footer.entries, target)
    }

    /// Reads every block from the disk, which checks its checksum, and takes in the items that it lists.
    pub fn read_whole(&self, listed: &mut Tally) -> Result<()> {
        let source = self.source.uncached();
        source.shared.health.watch(source.footer())?;
        source.shared.health.watch(self.filter.check())?;
        source.shared.health.watch(self.usage())?;
        let mut entries = Cursor::seek(&source, self.footer.entries, &[])?;
        while let Some(entry) = entries.key() {
            Posting::parse(entry).inspect(|(_, posting)| listed.post(posting));
            entries.advance()?;
        }
        for root in self.footer.totals {
            let mut marks = Cursor::seek(&source, root, &[])?;
            while marks.key().is_some() {
                marks.advance()?;
            }
        }
        Ok(())
    }

    pub fn usage(&self) -> Result<Usage> {
        postcard::from_bytes(&self.source.read(self.footer.usage)?)
            .ok()
            .filter(Usage::is_whole)
            .ok_or_else(|| damaged("an index lacks its usage"))
    }

    /// Takes the entries from `start` up to `end` into `sum`. Its cost is bounded by the stride.
    pub fn add_to<S: Sum>(&self, sum: &mut S, start: &[u8], end: &[u8], empty: &S) -> Result<()> {
        // Most ranges are short, and the running totals of a sketch are long to read.
        const SHORT: usize = 96;
        let first: Vec<Posting> = self.postings(start, end)?.take(SHORT).collect::<Result<_>>()?;
        if first.len() < SHORT {
            first.iter().for_each(|posting| sum.post(posting));
            return Ok(());
        }
        let [from, to] = [start, end].map(|key| self.mark::<Tally>(key).map(|(_, tally)| tally.entries));
        let (from, to) = (from?, to?);
        let edges = [from, to].map(steps_to_marks::<S>).map(|[behind, ahead]| behind.min(ahead));
        if to.wrapping_sub(from) <= Tally::STRIDE + edges[0] + edges[1] {
            return self.insert_range(sum, start, end);
        }
        sum.add(&self.before(end, to, empty)?);
        sum.subtract(&self.before(start, from, empty)?);
        Ok(())
    }

    /// The sum of all the entries before `key`, which are `count` at most. It walks to the nearer running total.
    fn before<S: Sum>(&self, key: &[u8], count: u64, empty: &S) -> Result<S> {
        let mut edge = empty.clone();
        let [behind, ahead] = steps_to_marks::<S>(count);
        if count > UNMARKED_TIER_ENTRIES && ahead <= behind {
            let (next, mut sum) = self.mark::<S>(key)?;
            self.insert_range(&mut edge, key, &next)?;
            sum.subtract(&edge);
            return Ok(sum);
        }
        let earlier = Cursor::key_before(&self.source, self.footer.totals[S::TREE], key);
        let earlier = self.source.shared.health.watch(earlier)?;
        self.insert_range(&mut edge, earlier.as_deref().unwrap_or_default(), key)?;
        if let Some(earlier) = earlier {
            edge.add(&self.mark::<S>(&earlier)?.1);
        }
        Ok(edge)
    }

    /// The first mark at or after `target`: a key, and the sum of all the entries before that key.
    fn mark<S: Sum>(&self, target: &[u8]) -> Result<(Vec<u8>, S)> {
        let cursor = Cursor::seek(&self.source, self.footer.totals[S::TREE], target)?;
        let mark = cursor.entry().and_then(|(key, value)| Some((key.to_vec(), S::from_bytes(value)?)));
        self.source.shared.health.watch(mark.ok_or_else(|| damaged("an index lacks its totals")))
    }

    fn insert_range(&self, sum: &mut impl Sum, start: &[u8], end: &[u8]) -> Result<()> {
        self.postings(start, end)?.try_for_each(|posting| posting.map(|posting| sum.post(&posting)))
    }

    pub fn postings<'a>(
        &'a self,
        start: &[u8],
        end: &'a [u8],
    ) -> Result<impl Iterator<Item = Result<Posting>> + use<'a>> {
        let mut cursor = self.seek(start)?;
        Ok(std::iter::from_fn(move || {
            let (_, posting) = cursor.key().filter(|key| *key < end).and_then(Posting::parse)?;
            Some(cursor.advance().map(|()| posting))
        }))
    }
}

/// How many entries lie between a running total of the tally, at `count`, and those of `S` on either side.
fn steps_to_marks<S: Sum>(count: u64) -> [u64; 2] {
    // One that is out of step begins a tier or ends the run, and there every sum has one.
    let behind = if count.is_multiple_of(Tally::STRIDE) { count % S::STRIDE } else { 0 };
    [behind, (S::STRIDE - behind) % S::STRIDE]
}

/// Keeps one run's blocks from passing as another's.
fn salt(number: u64) -> u64 {
    number.rotate_right(24)
}

/// Takes entries in ascending order, in constant memory.
pub struct RunWriter {
    filter: FilterWriter,
    sink: BlockSink,
    entries: TreeWriter,
    marks: [TreeWriter; 3],
    totals: Totals,
    usage: Usage,
    tier: u8,
    fingerprint: u64,
}

impl RunWriter {
    pub fn create(disk: &dyn Disk, number: u64, filter: Filter) -> Result<Self> {
        let file = disk.create(&RUNS.name(number))?;
        let sink = BlockSink::new(file.clone(), salt(number), filter.bytes());
        let filter = FilterWriter::new(filter, file, salt(number));
        Ok(Self {
            filter,
            sink,
            entries: TreeWriter::default(),
            marks: Default::default(),
            totals: Totals::default(),
            usage: Usage::default(),
            tier: 0,
            fingerprint: 0,
        })
    }

    pub fn push(&mut self, entry: &[u8]) -> Result<()> {
        if let Some((address, posting)) = Posting::parse(entry) {
            let count = self.totals.tally.entries;
            let is_new_tier = std::mem::replace(&mut self.tier, address[0]) != address[0];
            let is_due = |stride| count > 0 && count.is_multiple_of(stride);
            self.mark_if(entry, |stride| is_due(stride) || (is_new_tier && count > UNMARKED_TIER_ENTRIES))?;
            self.totals.post(&posting);
            self.usage.post(address, &posting);
        }
        self.usage.facts += u64::from(entry::is_id_of_fact(entry));
        self.fingerprint = self.fingerprint.wrapping_add(crc32fast::hash(entry).into());
        self.filter.push(entry)?;
        self.entries.push(&mut self.sink, entry, &[])
    }

    pub fn finish(mut self) -> Result<()> {
        self.mark_if(END, |_| true)?;
        self.filter.finish()?;
        let Self { filter, mut sink, entries, marks: [a, b, c], usage, fingerprint, .. } = self;
        let usage = sink.push(&postcard::to_stdvec(&usage).map_err(std::io::Error::other)?)?;
        let totals = [a.finish(&mut sink)?, b.finish(&mut sink)?, c.finish(&mut sink)?];
        let footer =
            Footer { filter: filter.filter, entries: entries.finish(&mut sink)?, totals, usage, fingerprint };
        sink.finish(&postcard::to_stdvec(&footer).map_err(std::io::Error::other)?)
    }

    fn mark_if(&mut self, key: &[u8], is_due: impl Fn(u64) -> bool) -> Result<()> {
        self.mark::<Tally>(key, &is_due)?;
        self.mark::<Sketch>(key, &is_due)?;
        self.mark::<Digest>(key, &is_due)
    }

    fn mark<S: Sum>(&mut self, key: &[u8], is_due: impl Fn(u64) -> bool) -> Result<()> {
        if is_due(S::STRIDE) {
            self.marks[S::TREE].push(&mut self.sink, key, &S::of(&self.totals).to_bytes())?;
        }
        Ok(())
    }
}
