//! The first step of a repair: puts back in the log the bytes that are known to have been there.
//!
//! One flipped bit in a record is found by its checksum, and costs nothing. Wider damage costs the records that it hit.
//! But the signer summaries among them are put back from their spare copies in the index, so the records that refer to
//! them can still be read.
//!
//! Only bytes that belong to no intact record are written. A snapshot that shares the file shares the damage, and so is
//! mended too.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use itertools::Itertools;

use super::lost_rosters::{self, RosterName};
use crate::platform::Disk;
use crate::store::error::{Result, unless_damaged};
use crate::store::head::Head;
use crate::store::health::Health;
use crate::store::index::{Index, ReadContext, SignerSummaries, SortedTable, SummaryFile, schema};
use crate::store::log::{Extent, Log, MAX_RECORD_BYTES, Place, Position, SEGMENTS};
use crate::store::manifest::Manifest;
use crate::store::view::View;

/// What follows lasting damage may lie inside a thief's fact, which could cause hundreds of long searches for a flipped
/// bit. So after this many searches have failed in a segment, each further failure suspends them for the length of one
/// record, and the slower search for earlier formats is given up.
const FREE_SEARCHES: usize = 8;
/// Restoring pauses after this much unbroken damage, which it has to search at every byte.
const DAMAGE_PER_PAUSE: u64 = 2 << 20;

pub(super) struct Restoring<'a> {
    disk: &'a dyn Disk,
    manifest: &'a Manifest,
    /// Where the manifest says that records are.
    extents: Vec<Extent>,
    /// The searches that have failed in the current segment, and where the next may begin.
    failures: usize,
    search_from: Position,
    /// The parts that could not be restored, in order, since this list was last taken.
    lost: Vec<Range<Position>>,
}

impl<'a> Restoring<'a> {
    pub fn new(disk: &'a dyn Disk, manifest: &'a Manifest) -> Self {
        Self { disk, manifest, extents: manifest.extents(), failures: 0, search_from: 0, lost: Vec::new() }
    }

    /// Restores the log `from` the start of a record to about `pause`, and returns where to go on, if anywhere. All
    /// that it writes is durable when it returns.
    pub fn restore(&mut self, from: Position, pause: Position) -> Result<Option<Position>> {
        let mut end = (from == 0).then_some(0);
        for segment in self.segments()?.iter().filter(|segment| segment.end > from) {
            // A file may be missing or cut short.
            end.map(|end| self.restore_summaries(end..segment.start)).transpose()?;
            self.lost.extend(end.map(|end| end..segment.start));
            match self.restore_segment(segment, from.max(segment.start), pause)? {
                ControlFlow::Break(paused) => return Ok(Some(paused)),
                ControlFlow::Continue(intact_until) => end = Some(intact_until),
            }
            (self.failures, self.search_from) = (0, 0);
        }
        self.lost.push(end.unwrap_or(from)..Position::MAX);
        Ok(None)
    }

    /// Visits the rosters that it has found lost since the last call, by the tables and the memtable of the `damaged`
    /// view. Returns whether those are all that were ever in a table.
    pub fn visit_lost_rosters(&mut self, damaged: &View, mut visit: impl FnMut(RosterName)) -> Result<bool> {
        let (mut lost, end) = (std::mem::take(&mut self.lost), damaged.end.max(self.manifest.indexed));
        lost.retain(|it| {
            self.extents.iter().any(|old| it.start.max(old.start) < it.end.min(old.end).min(end))
        });
        if lost.is_empty() {
            return Ok(true);
        }
        lost_rosters::visit(&damaged.index.unflushed(), &lost, &mut visit)?;
        let mut intact = 0;
        for table in self.tables_of_this_log()? {
            let visited = lost_rosters::visit(&Index::of([table]), &lost, &mut visit);
            intact += usize::from(unless_damaged(visited)?.is_some());
        }
        Ok(intact == self.manifest.indexing.tables.len() && (intact > 0 || self.manifest.indexed == 0))
    }

    /// The files that the manifest names or is too old to know, each up to where the next begins.
    fn segments(&self) -> Result<Vec<Extent>> {
        let mut segments: Vec<Extent> = Vec::new();
        for segment in SEGMENTS.list(self.disk)? {
            let size = self.disk.open(&SEGMENTS.name(segment))?.size()?;
            let is_named = self.extents.iter().any(|extent| extent.segment == segment);
            if size > 0 && (is_named || segment > self.manifest.segment) {
                segments.last_mut().into_iter().for_each(|last| last.end = last.end.min(segment));
                segments.push(Extent { segment, start: segment, end: segment + size });
            }
        }
        Ok(segments)
    }

    /// Returns where it has paused, or else where the segment's last intact record ends.
    fn restore_segment(
        &mut self,
        segment: &Extent,
        mut from: Position,
        pause: Position,
    ) -> Result<ControlFlow<Position, Position>> {
        let log = Log::open(self.disk, &self.segments()?, self.manifest.network, Health::silent())?;
        loop {
            let mut records = log.records(from, segment.end).part(Place::at(from), pause);
            let Some(damage) = records.first_damage()? else {
                let at = records.position();
                return Ok(if at < segment.end { ControlFlow::Break(at) } else { ControlFlow::Continue(at) });
            };
            if damage >= self.search_from
                && self.extents.iter().any(|it| (it.start..it.end).contains(&damage))
            {
                let may_be_old =
                    self.manifest.indexing.has_unconverted_records && self.failures < FREE_SEARCHES;
                if self.correct(&log, segment, damage, may_be_old)? {
                    (from, self.search_from) = (damage, damage + 1);
                    continue;
                }
                self.failures += 1;
                if self.failures > FREE_SEARCHES {
                    self.search_from = damage + MAX_RECORD_BYTES as u64;
                }
            }
            // The search looks beyond that pause, for the signer summaries and the records that lie across it.
            let paused = damage + DAMAGE_PER_PAUSE;
            let limit = segment.end.min(paused + 2 * MAX_RECORD_BYTES as u64);
            let mut next = self.next_record(&log, damage..limit, segment)?;
            // What looked lost may only have been waiting for these signer summaries.
            if self.restore_summaries(damage..next.unwrap_or(limit))? {
                next = self.next_record(&log, damage..limit, segment)?;
            }
            if next.is_none() && limit < segment.end {
                self.lost.push(damage..paused);
                self.search_from = paused + 1;
                return Ok(ControlFlow::Break(paused));
            }
            while self.failures <= FREE_SEARCHES
                && let Some(at) = log.last_correctable(damage..next.unwrap_or(segment.end))?
                && at > damage
                && self.extents.iter().any(|it| (it.start..it.end).contains(&at))
                && self.correct(&log, segment, at, false)?
            {
                next = Some(at);
            }
            self.lost.extend(next.map(|next| damage..next));
            let Some(next) = next else { return Ok(ControlFlow::Continue(damage)) };
            from = next;
        }
    }

    /// Returns whether one bit has made the record at `at` intact.
    fn correct(&self, log: &Log, segment: &Extent, at: Position, may_be_old: bool) -> Result<bool> {
        let Some(correction) = log.correction(at, may_be_old)?.filter(|it| it.at < segment.end) else {
            return Ok(false);
        };
        self.write(segment.segment, &[(correction.at, vec![correction.byte])])?;
        tracing::warn!(position = correction.at, "a flipped bit in the log is corrected");
        Ok(true)
    }

    /// The first record that begins in `range` and is intact, or else is the first after the gap of an earlier repair.
    fn next_record(&self, log: &Log, range: Range<Position>, segment: &Extent) -> Result<Option<Position>> {
        let mut records = log.records(range.start, segment.end).part(Place::at(range.start), range.end);
        let intact = records.salvage()?.map(|record| record.at);
        let known = self.extents.iter().map(|it| it.start).find(|at| range.start < *at && *at < range.end);
        Ok(intact.into_iter().chain(known).min())
    }

    /// Writes back the signer summaries that lay in the `damaged` range, and returns whether there were any.
    fn restore_summaries(&self, damaged: Range<Position>) -> Result<bool> {
        // Where no record ever was, as between two segments, the index is left unread: it may be what has failed.
        if damaged.end <= damaged.start + 1 || !self.extents.iter().any(|it| it.segment < damaged.end) {
            return Ok(false);
        }
        let segment_of =
            |at: Position| self.extents.iter().map(|it| it.segment).rfind(|segment| *segment <= at);
        let summaries =
            self.spare_summaries(damaged)?.into_iter().into_group_map_by(|(at, _)| segment_of(*at));
        for (segment, summaries) in summaries.iter().sorted() {
            // Write them even if the bytes look right: after a sync that failed, they may be only in the page cache.
            segment.map_or(Ok(()), |segment| self.write(segment, summaries))?;
        }
        Ok(!summaries.is_empty())
    }

    /// The spare signer summaries that lie wholly in `range`. They come from as much of the index as is intact, and
    /// from the summary files if part of the index is not.
    fn spare_summaries(&self, range: Range<Position>) -> Result<SignerSummaries> {
        if self.is_of_another_store()? {
            return Ok(Vec::new());
        }
        let mut summaries = Vec::new();
        let mut read_table = |table: Arc<SortedTable>| -> Result<()> {
            let index = Index::of([table]);
            let mut scan = index.scan(&schema::spare_summaries())?;
            scan.skip_to(&schema::spare_summaries().with(range.start))?;
            while let Some((fields, at)) = scan.rest().filter(|(_, at)| range.contains(at)) {
                let summary = fields.get(size_of::<Position>()..).unwrap_or_default();
                summaries.push((at, summary.to_vec()));
                scan.advance()?;
            }
            Ok(())
        };
        let mut intact = 0;
        for table in self.tables_of_this_log()? {
            intact += usize::from(unless_damaged(read_table(table))?.is_some());
        }
        if intact < self.manifest.indexing.tables.len() {
            for block in self.signer_summary_files_of_this_log()?.iter().flat_map(SummaryFile::blocks) {
                summaries.extend(
                    unless_damaged(block)?.into_iter().flatten().filter(|(at, _)| range.contains(at)),
                );
            }
        }
        summaries.retain(|(at, summary)| at + summary.len() as u64 <= range.end);
        Ok(summaries)
    }

    /// The index tables, if they belong to this log. Files of another log, as from before a wipe, would have wrong
    /// signer summaries written over the last copies of the true ones.
    fn tables_of_this_log(&self) -> Result<Vec<Arc<SortedTable>>> {
        let Self { disk, manifest, .. } = *self;
        let open = |number: &u64| SortedTable::open(disk, *number, ReadContext::new(Health::silent()));
        let opened = manifest.indexing.tables.iter().map(|number| unless_damaged(open(number).map(Arc::new)));
        let tables: Vec<_> = opened.flatten_ok().try_collect()?;
        let are_others = tables.len() == manifest.indexing.tables.len()
            && SortedTable::fingerprint(&tables) != manifest.indexing.fingerprint;
        Ok(if are_others { Vec::new() } else { tables })
    }

    /// All the summary files if they belong to this log, and otherwise none.
    fn signer_summary_files_of_this_log(&self) -> Result<Vec<SummaryFile>> {
        let Self { disk, manifest, .. } = *self;
        let open =
            |number: &u64| SortedTable::open_summaries(disk, *number, ReadContext::new(Health::silent()));
        let files: Vec<_> =
            unless_damaged(manifest.indexing.tables.iter().map(open).try_collect())?.unwrap_or_default();
        let fingerprint = files.iter().fold(0u64, |sum, file| sum.wrapping_add(file.fingerprint));
        Ok(if fingerprint == manifest.indexing.fingerprint { files } else { Vec::new() })
    }

    /// Whether the manifest belongs to another store. If only the ids differ, the head may be the file that does not
    /// belong.
    fn is_of_another_store(&self) -> Result<bool> {
        let Self { disk, manifest, .. } = *self;
        Ok(unless_damaged(Head::read(disk))?.is_some_and(|(head, _)| head.store != manifest.id)
            && unless_damaged(manifest.log_checksum_up_to(disk, manifest.indexed))?
                != Some(manifest.log_checksum))
    }

    fn write(&self, segment: Position, pieces: &[(Position, Vec<u8>)]) -> Result<()> {
        let name = SEGMENTS.name(segment);
        let file =
            if self.disk.list()?.contains(&name) { self.disk.open(&name) } else { self.disk.create(&name) }?;
        pieces.iter().try_for_each(|(at, bytes)| file.write_at(bytes, at - segment))?;
        file.sync()?;
        Ok(self.disk.sync_names()?)
    }
}
