//! A sorted table: the index entries for one part of the log, in an immutable file.
//!
//! Beside the entries it keeps running totals of each [`Sum`] over the items, in order of address. The sum
//! over any span is then the difference of two totals, corrected by the few entries at its edges.

use std::sync::Arc;

use smallvec::SmallVec;
use strum::{EnumCount, IntoEnumIterator};

use super::blocks::{BlockHandle, BlockSink, BlockSource, ReadContext, SumName};
use super::entry::{self, Posting};
use super::filter::{Filter, Hash};
use super::keyspace::{KeyspaceReader, KeyspaceWriter, Layout};
use super::point::Entries;
use super::scan::Scan;
use super::schema::Keyspace;
use super::summary_file::{SUMMARY_FILES, SummaryFile};
use super::tree::{Cursor, Root, Tree, TreeWriter};
use crate::platform::Disk;
use crate::store::error::{Result, damaged, unless_damaged};
use crate::store::files::{self, Series};
use crate::store::sums::{Counts, Digest, Sketch, Sum, Totals};
use crate::store::usage::Usage;

pub const TABLE_FILES: Series = Series("index");

/// The key of the grand totals. It is above every entry.
const END: &[u8] = &[u8::MAX];
/// Each tier begins with running totals, because a start adds up every tier. They are left out if at most
/// this many entries come before the tier.
const MAX_ENTRIES_WITHOUT_TOTALS: u64 = 256;
const TOTALS_LEAF_BYTES: usize = 2048;

/// How many keyspaces format 14 has. A footer lists the later ones last, so that its tables can still be read.
const FIRST_KEYSPACES: usize = Keyspace::Kinds as usize;

type LaterLayouts = [Option<Layout>; Keyspace::COUNT - FIRST_KEYSPACES];

#[derive(Clone)]
struct Footer {
    keyspaces: [Option<Layout>; Keyspace::COUNT],
    totals: [Root; 3],
    usage: BlockHandle,
    fingerprint: u64,
}

impl Footer {
    fn to_bytes(&self) -> postcard::Result<Vec<u8>> {
        let first: [_; FIRST_KEYSPACES] = std::array::from_fn(|index| self.keyspaces[index]);
        let later: LaterLayouts = std::array::from_fn(|index| self.keyspaces[FIRST_KEYSPACES + index]);
        postcard::to_stdvec(&(first, self.totals, self.usage, self.fingerprint, later))
    }

    fn parse(bytes: &[u8]) -> postcard::Result<Self> {
        let ((first, totals, usage, fingerprint), rest): (([_; FIRST_KEYSPACES], _, _, _), _) =
            postcard::take_from_bytes(bytes)?;
        // A keyspace that is later than the table reads as `None`.
        let later: LaterLayouts = postcard::from_bytes(&[rest, &[0; Keyspace::COUNT]].concat())?;
        let all = [&first[..], &later].concat();
        Ok(Self { keyspaces: std::array::from_fn(|index| all[index]), totals, usage, fingerprint })
    }
}

pub struct SortedTable {
    pub number: u64,
    pub bytes: u64,
    pub entries: u64,
    source: BlockSource,
    /// Its summary file, unless that is missing.
    summaries: Option<BlockSource>,
    /// `None` for a keyspace with no entries.
    keyspaces: [Option<KeyspaceReader>; Keyspace::COUNT],
    totals: [Tree; 3],
    footer: Footer,
}

impl SortedTable {
    pub fn open(disk: &dyn Disk, number: u64, context: Arc<ReadContext>) -> Result<Self> {
        let file = files::open(disk, &TABLE_FILES.name(number))?;
        let bytes = file.size()?;
        let summary_file = unless_damaged(files::open(disk, &SUMMARY_FILES.name(number)))?;
        let source =
            BlockSource::new(file.clone(), salt(number), context.clone()).beside(summary_file.clone());
        let summaries = summary_file
            .map(|summaries| BlockSource::new(summaries, !salt(number), context).beside(Some(file)));
        let footer = Footer::parse(&source.footer()?).map_err(|_| damaged("an index has no footer"))?;
        Ok(Self::new(number, bytes, source, summaries, footer))
    }

    /// The summary file of a table that may be gone.
    pub fn open_summaries(disk: &dyn Disk, number: u64, context: Arc<ReadContext>) -> Result<SummaryFile> {
        SummaryFile::read(BlockSource::new(
            files::open(disk, &SUMMARY_FILES.name(number))?,
            !salt(number),
            context,
        ))
    }

    pub(super) fn summary_sink(disk: &dyn Disk, number: u64) -> Result<BlockSink> {
        Ok(BlockSink::new(disk.create(&SUMMARY_FILES.name(number))?, !salt(number)))
    }

    /// Removes a table and its summary file.
    pub fn remove(disk: &dyn Disk, number: u64) -> Result<()> {
        let [table, summaries] = [TABLE_FILES, SUMMARY_FILES].map(|series| disk.remove(&series.name(number)));
        Ok(table.and(summaries)?)
    }

    /// Fails if its summary file is missing.
    pub fn summaries(&self) -> Result<&BlockSource> {
        self.summaries
            .as_ref()
            .ok_or_else(|| damaged(format!("{} is missing", SUMMARY_FILES.name(self.number))))
    }

    fn read_whole_summary_file(&self) -> Result<()> {
        let summaries = SummaryFile::read(self.summaries()?.in_order())?;
        if summaries.fingerprint != self.footer.fingerprint {
            return Err(damaged("a card file is not that of its index"));
        }
        summaries.blocks().try_for_each(|block| block.map(drop))
    }

    fn new(
        number: u64,
        bytes: u64,
        source: BlockSource,
        summaries: Option<BlockSource>,
        footer: Footer,
    ) -> Self {
        let keyspace = |index: usize| {
            Some(KeyspaceReader::new(Keyspace::from_repr(index as u8)?, footer.keyspaces[index]?))
        };
        let totals = footer.totals.map(|root| Tree::new(root, false));
        let entries = footer.keyspaces.iter().flatten().map(|layout| layout.entries.min(bytes)).sum();
        Self {
            number,
            bytes,
            entries,
            source,
            summaries,
            keyspaces: std::array::from_fn(keyspace),
            totals,
            footer,
        }
    }

    /// The same table, for one sequential pass that bypasses the cache.
    pub fn in_order(&self) -> Self {
        let summaries = self.summaries.as_ref().map(BlockSource::in_order);
        Self::new(self.number, self.bytes, self.source.in_order(), summaries, self.footer.clone())
    }

    /// Tells these tables from others with the same names, as in an old copy. It is a sum over their entries,
    /// so a merge does not change it.
    pub fn fingerprint(tables: &[Arc<Self>]) -> u64 {
        tables.iter().fold(0, |sum, table| sum.wrapping_add(table.footer.fingerprint))
    }

    pub fn entries_in(&self, keyspace: Keyspace) -> u64 {
        self.footer.keyspaces[keyspace as usize].map_or(0, |layout| layout.entries)
    }

    /// The Bloom filter that the table has on disk for a keyspace.
    pub(super) fn filter(&self, keyspace: Keyspace) -> Result<Option<&Filter>> {
        self.keyspaces[keyspace as usize].as_ref().map_or(Ok(None), |reader| reader.filter(&self.source))
    }

    /// A cursor at `start` in its keyspace. `None` if that is empty.
    pub fn seek(&self, start: &[u8]) -> Result<Option<Cursor<'_>>> {
        self.keyspace_of(start).map(|keyspace| keyspace.seek(&self.source, start)).transpose()
    }

    /// As [`Self::seek`], for a `start` that begins with `hash`. The entries may end after those with that hash, and
    /// are `None` if there are none.
    #[inline]
    pub fn look_up(&self, hash: Hash, start: &[u8]) -> Result<Option<Entries<'_>>> {
        self.keyspace_of(start).map_or(Ok(None), |keyspace| keyspace.look_up(&self.source, hash, start))
    }

    /// As [`Self::look_up`], for a hash that a filter has let through already.
    pub(super) fn search(&self, start: &[u8]) -> Result<Option<Entries<'_>>> {
        self.keyspace_of(start).map_or(Ok(None), |keyspace| keyspace.search(&self.source, start))
    }

    fn keyspace_of(&self, key: &[u8]) -> Option<&KeyspaceReader> {
        self.keyspaces.get(usize::from(*key.first()?))?.as_ref()
    }

    /// Reads every block from disk, which verifies its checksum, and adds the items to `listed`.
    pub fn read_whole(&self, listed: &mut Counts) -> Result<()> {
        let table = self.in_order();
        table.source.context.health.watch(table.source.footer())?;
        table.source.context.health.watch(table.usage())?;
        table.source.context.health.watch(table.read_whole_summary_file())?;
        let mut cursors = Vec::new();
        for (keyspace, reader) in Keyspace::iter().zip(&table.keyspaces) {
            reader.as_ref().map(|reader| reader.filter(&table.source)).transpose()?;
            cursors.extend(table.seek(&[keyspace as u8])?);
        }
        for mut entries in cursors {
            while let Some(entry) = entries.key() {
                Posting::parse(entry).inspect(|(_, posting)| listed.post(posting));
                entries.advance()?;
            }
        }
        for tree in &table.totals {
            let mut running_totals = Cursor::seek(&table.source, tree, &[])?;
            while running_totals.key().is_some() {
                running_totals.advance()?;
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

    /// Adds the entries from `start` up to `end` to `sum`. Its cost is bounded by [`Sum::STRIDE`].
    ///
    /// A sum of many entries is cached. Each commit measures the same large subtrees, and callers that lack the same facts
    /// are asked about the same spans.
    pub fn add_to<S: Sum>(&self, sum: &mut S, range: &SummedRange<S>) -> Result<()> {
        /// A sum of fewer entries is added up about as fast as it is looked up in the cache.
        const WORTH_KEEPING: usize = 16;
        // Most ranges are short, and adding their entries is cheaper than reading a sketch's running totals.
        const SHORT: usize = 96;
        if let Some(known) = self.cached_sum(&range.name) {
            sum.add(&known);
            return Ok(());
        }
        let (mut rest, mut first) =
            (self.postings(range.start, range.end)?, SmallVec::<[Posting; SHORT]>::new());
        itertools::process_results(rest.by_ref().take(SHORT), |postings| first.extend(postings))?;
        if first.len() < WORTH_KEEPING {
            first.iter().for_each(|posting| sum.post(posting));
            return Ok(());
        }
        let by_totals = if first.len() < SHORT { None } else { self.sum_by_totals(range)? };
        let own = match by_totals {
            Some(own) => own,
            None => {
                let mut own = range.empty.clone();
                itertools::process_results(rest, |rest| own.post_all(first.drain(..).chain(rest)))?;
                own
            }
        };
        sum.add(&own);
        self.source.keep_sum(&range.name, own.to_bytes());
        Ok(())
    }

    /// The sum from the running totals. `None` if it takes fewer steps to add up the entries.
    fn sum_by_totals<S: Sum>(&self, range: &SummedRange<S>) -> Result<Option<S>> {
        let (start, end, empty) = (range.start, range.end, &range.empty);
        let [from, to] =
            [start, end].map(|key| self.running_total::<Counts>(key).map(|(_, counts)| counts.entries));
        let (from, to) = (from?, to?);
        let edges = [from, to].map(steps_to_totals::<S>).map(|[behind, ahead]| behind.min(ahead));
        if to.wrapping_sub(from) <= Counts::STRIDE + edges[0] + edges[1] {
            return Ok(None);
        }
        let mut sum = empty.clone();
        // Spans are cut between the same subtrees again and again, and one's end is the start of the next.
        for (key, count, combine) in [(end, to, S::add as fn(&mut S, &S)), (start, from, S::subtract)] {
            let name = sum_name::<S>(range.size, &[], key);
            let before = match self.cached_sum(&name) {
                Some(known) => known,
                None => {
                    self.before(key, count, empty).inspect(|it| self.source.keep_sum(&name, it.to_bytes()))?
                }
            };
            combine(&mut sum, &before);
        }
        Ok(Some(sum))
    }

    fn cached_sum<S: Sum>(&self, name: &SumName) -> Option<S> {
        S::from_bytes(&self.source.sum(name)?)
    }

    /// The sum of all the entries before `key`, of which there are at most `count`. It starts from the nearer
    /// running total.
    fn before<S: Sum>(&self, key: &[u8], count: u64, empty: &S) -> Result<S> {
        let mut edge = empty.clone();
        let [behind, ahead] = steps_to_totals::<S>(count);
        if count > MAX_ENTRIES_WITHOUT_TOTALS && ahead <= behind {
            let ((next, total), mut sum) = (self.running_total::<S>(key)?, empty.clone());
            self.insert_range(&mut edge, key, &next)?;
            sum.add(&total);
            sum.subtract(&edge);
            return Ok(sum);
        }
        let earlier = self.totals[S::TREE].key_before(&self.source, key);
        let earlier = self.source.context.health.watch(earlier)?;
        self.insert_range(&mut edge, earlier.as_deref().unwrap_or(&[Keyspace::Items as u8]), key)?;
        if let Some(earlier) = earlier {
            edge.add(&self.running_total::<S>(&earlier)?.1);
        }
        Ok(edge)
    }

    /// The first running total at or after `target`: a key, and the sum of all the entries before that key.
    fn running_total<S: Sum>(&self, target: &[u8]) -> Result<(Vec<u8>, S)> {
        let cursor = Cursor::seek(&self.source, &self.totals[S::TREE], target)?;
        let running_total =
            cursor.entry().and_then(|(key, value)| Some((key.to_vec(), S::from_bytes(value)?)));
        self.source.context.health.watch(running_total.ok_or_else(|| damaged("an index lacks its totals")))
    }

    fn insert_range(&self, sum: &mut impl Sum, start: &[u8], end: &[u8]) -> Result<()> {
        itertools::process_results(self.postings(start, end)?, |postings| sum.post_all(postings))
    }

    pub fn postings<'a>(
        &'a self,
        start: &[u8],
        end: &'a [u8],
    ) -> Result<impl Iterator<Item = Result<Posting>> + use<'a>> {
        let mut cursor = self.seek(start)?;
        Ok(std::iter::from_fn(move || {
            let cursor = cursor.as_mut()?;
            let (_, posting) = cursor.key().filter(|key| *key < end).and_then(Posting::parse)?;
            Some(cursor.advance().map(|()| posting))
        }))
    }
}

/// The entries from `start` up to `end`, and the kind and size of the sum that is wanted of them.
pub struct SummedRange<'a, S> {
    start: &'a [u8],
    end: &'a [u8],
    empty: S,
    size: usize,
    name: SumName,
}

impl<'a, S: Sum> SummedRange<'a, S> {
    pub fn new(start: &'a [u8], end: &'a [u8], empty: &S) -> Self {
        let (empty, size) = empty.rounded_up();
        Self { start, end, empty, size, name: sum_name::<S>(size, start, end) }
    }
}

fn sum_name<S: Sum>(size: usize, start: &[u8], end: &[u8]) -> SumName {
    let numbers = [S::TREE, size, start.len()].map(usize::to_le_bytes);
    blake3::Hasher::new().update(numbers.as_flattened()).update(start).update(end).finalize().into()
}

/// How many entries lie between the running total of [`Counts`] at `count` and the nearest totals of `S`,
/// behind and ahead.
fn steps_to_totals<S: Sum>(count: u64) -> [u64; 2] {
    // A total that is off the stride begins a tier or ends the table, and there every sum has one.
    let behind = if count.is_multiple_of(Counts::STRIDE) { count % S::STRIDE } else { 0 };
    [behind, (S::STRIDE - behind) % S::STRIDE]
}

/// Mixed into the checksums, so that one table's block cannot pass for another's.
fn salt(number: u64) -> u64 {
    number.rotate_right(24)
}

/// Writes one keyspace after another, each in ascending order, in bounded memory.
pub struct SortedTableWriter {
    sink: BlockSink,
    keyspaces: [Option<Layout>; Keyspace::COUNT],
    running_totals: [TreeWriter; 3],
    totals: Totals,
    /// Entries that wait for the sketch, which takes many at once faster than one by one.
    unsketched: Vec<Posting>,
    usage: Usage,
    tier: u8,
    filter_bytes: usize,
    fingerprint: u64,
}

impl SortedTableWriter {
    pub fn create(disk: &dyn Disk, number: u64, filter_bytes: usize) -> Result<Self> {
        Ok(Self {
            sink: BlockSink::new(disk.create(&TABLE_FILES.name(number))?, salt(number)),
            keyspaces: [None; _],
            running_totals: [TOTALS_LEAF_BYTES; _].map(TreeWriter::new),
            totals: Totals::default(),
            unsketched: Vec::new(),
            usage: Usage::default(),
            tier: 0,
            filter_bytes,
            fingerprint: 0,
        })
    }

    /// `scan` must yield exactly `entries` entries.
    pub fn push_keyspace(&mut self, keyspace: Keyspace, entries: u64, mut scan: Scan) -> Result<()> {
        let mut writer = KeyspaceWriter::new(keyspace, entries, self.filter_bytes);
        while let Some(entry) = scan.entry() {
            self.count(entry)?;
            writer.push(&mut self.sink, entry)?;
            scan.advance()?;
        }
        self.keyspaces[keyspace as usize] = Some(writer.finish(&mut self.sink)?);
        Ok(())
    }

    fn count(&mut self, entry: &[u8]) -> Result<()> {
        if let Some((address, posting)) = Posting::parse(entry) {
            let count = self.totals.counts.entries;
            let is_new_tier = std::mem::replace(&mut self.tier, address[0]) != address[0];
            let is_due = |stride| count > 0 && count.is_multiple_of(stride);
            self.push_totals_if(entry, |stride| {
                is_due(stride) || (is_new_tier && count > MAX_ENTRIES_WITHOUT_TOTALS)
            })?;
            self.totals.counts.post(&posting);
            self.totals.digest.post(&posting);
            self.unsketched.push(posting);
            self.usage.post(address, &posting);
        }
        self.usage.facts += u64::from(entry::is_id_of_fact(entry));
        self.fingerprint = self.fingerprint.wrapping_add(crc32fast::hash(entry).into());
        Ok(())
    }

    /// Returns the fingerprint.
    pub fn finish(mut self) -> Result<u64> {
        self.push_totals_if(END, |_| true)?;
        let Self { mut sink, keyspaces, running_totals: [a, b, c], usage, fingerprint, .. } = self;
        let usage = sink.push(&postcard::to_stdvec(&usage).map_err(std::io::Error::other)?)?;
        let totals = [a.finish(&mut sink)?, b.finish(&mut sink)?, c.finish(&mut sink)?];
        let footer = Footer { keyspaces, totals, usage, fingerprint };
        sink.finish(&footer.to_bytes().map_err(std::io::Error::other)?)?;
        Ok(fingerprint)
    }

    fn push_totals_if(&mut self, key: &[u8], is_due: impl Fn(u64) -> bool) -> Result<()> {
        if is_due(Counts::STRIDE) {
            self.totals.sketch.post_all(self.unsketched.drain(..));
        }
        self.push_total::<Counts>(key, &is_due)?;
        self.push_total::<Sketch>(key, &is_due)?;
        self.push_total::<Digest>(key, &is_due)
    }

    fn push_total<S: Sum>(&mut self, key: &[u8], is_due: impl Fn(u64) -> bool) -> Result<()> {
        if is_due(S::STRIDE) {
            self.running_totals[S::TREE].push(&mut self.sink, key, &S::of(&self.totals).to_bytes())?;
        }
        Ok(())
    }
}
