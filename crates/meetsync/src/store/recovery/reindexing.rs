//! Builds an index that no manifest names yet, for a repair, a conversion or a compaction.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::copies::Copies;
use super::progress::{self, Progress, Stage};
use super::restoring::Restoring;
use super::salvage::Salvage;
use crate::store::Store;
use crate::store::error::Result;
use crate::store::health::Health;
use crate::store::index::{Index, SortedTable};
use crate::store::log::{Extent, Log, Place, Position, Record};
use crate::store::maintenance::{BRIEF_MERGE_BYTES, numbers};
use crate::store::manifest::Manifest;
use crate::store::view::View;

/// Rebuilding the index flushes this many times less often, since speed then matters more than memory.
const FLUSH_FACTOR: usize = 8;
/// A repair notes its progress after at most so many steps, also if they add nothing to the index.
pub(super) const STEPS_PER_NOTE: u64 = 16;

/// What a repair has found so far.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::store) struct Reindexed {
    /// Where the intact records are.
    pub closed: Vec<Extent>,
    pub has_unconverted_records: bool,
    /// The signer summaries that have outlived their own records.
    stranded: BTreeSet<Position>,
    next: Place,
    /// Where the search for hidden records goes on. Set from the first sign of damage to the end of its segment.
    search: Option<Place>,
}

impl Store {
    /// How much of the log a repair reads in one step: 512 KB, unless the settings ask for small flushes.
    pub(super) fn step_bytes(&self) -> u64 {
        self.options.flush_after_facts.clamp(16, 1024) as u64 * 512
    }

    /// Indexes every intact record, from where an `earlier` run got to. It adds the segments that it makes to
    /// `segments`. Unless the log `is_restored` by this run, it may have new flipped bits.
    pub(super) fn reindex(
        &self,
        manifest: &Manifest,
        segments: &mut Vec<Extent>,
        acknowledged: Position,
        earlier: Option<Progress>,
        is_restored: bool,
    ) -> Result<(View, Reindexed)> {
        let (disk, health) = (&*self.disk, Arc::<Health>::default());
        let open_log = |segments: &[Extent]| Log::open(disk, segments, manifest.network, health.clone());
        let mut view = View::empty(manifest.network, &self.options, open_log(segments)?, health.clone());
        let mut done = Reindexed::default();
        if let Some(Progress { stage: Stage::Repairing(reindexed), indexing, at }) = earlier {
            view.open_index(disk, &indexing)?;
            (view.end, done) = (at, reindexed);
        }
        let mut run = Run { store: self, manifest, is_restored, view, done, copies: None, steps: 0 };
        let copies_start = segments.iter().map(|segment| segment.end).fold(acknowledged, Position::max) + 1;
        for segment in segments.iter() {
            run.index_segment(segment, Some(copies_start))?;
        }
        if let Some(copies) = run.copies.take().map(Copies::finish).transpose()? {
            segments.push(copies);
            (run.view.log, run.is_restored) = (open_log(segments)?, true);
            run.index_segment(&copies, None)?;
        }
        run.flush()?;
        Ok((run.view, run.done))
    }

    /// Indexes a record, unless its fact is already held.
    pub(in crate::store) fn index_privately(&self, view: &mut View, record: &Record) -> Result<()> {
        if view.get(&record.fact.id())?.is_none() {
            view.end = record.at;
            view.index_record(record)?;
        } else {
            // A repair may find a fact twice, and records may refer to either signer summary.
            view.index_summary_of(record);
        }
        Ok(())
    }

    pub(in crate::store) fn is_private_flush_due(&self, view: &View) -> bool {
        view.unflushed >= self.options.flush_after_facts.saturating_mul(FLUSH_FACTOR)
    }

    /// The tables to merge now. Maintenance does the long merges afterwards. Until then the tables must stay few, however
    /// large the store.
    pub(in crate::store) fn private_merge<'a>(&self, index: &'a Index) -> &'a [Arc<SortedTable>] {
        let all_bytes: u64 = index.tables.iter().map(|table| table.bytes).sum();
        self.merge_that_fits(&index.tables, BRIEF_MERGE_BYTES.max(all_bytes / 8))
    }

    /// Flushes and merges. It calls `note` while both the old tables and the new ones are on disk.
    pub(in crate::store) fn flush_privately(
        &self,
        view: &mut View,
        note: impl FnOnce(&View) -> Result<()>,
    ) -> Result<()> {
        // Even an empty table takes 27 KB.
        if view.index.entries_in_memory() == 0 {
            return note(view);
        }
        let write = |index: Index| {
            index.write_table(&*self.disk, self.new_table_number(), view.context.clone(), view.caps())
        };
        let flushed = write(view.index.unflushed())?;
        let mut index = Index::of(view.index.tables.iter().cloned().chain([flushed]));
        let inputs = self.private_merge(&index).to_vec();
        if !inputs.is_empty() {
            index.replace(&numbers(&inputs), &write(Index::of(inputs.clone()))?);
        }
        (view.index, view.unflushed) = (index, 0);
        note(view)?;
        inputs.iter().try_for_each(|table| SortedTable::remove(&*self.disk, table.number))
    }
}

/// The part of a repair that one process does.
struct Run<'a> {
    store: &'a Store,
    manifest: &'a Manifest,
    is_restored: bool,
    view: View,
    done: Reindexed,
    copies: Option<Copies<'a>>,
    /// The steps since the last progress note.
    steps: u64,
}

impl Run<'_> {
    /// Hidden records go to a new segment at `copies_start`.
    fn index_segment(&mut self, segment: &Extent, copies_start: Option<Position>) -> Result<()> {
        if self.done.closed.last().is_none_or(|last| last.segment < segment.segment) {
            // Even a segment with no intact record may have a signer summary that other records need.
            self.done.closed.push(Extent { end: segment.start, ..*segment });
            (self.done.next, self.done.search) = (Place::at(segment.start), None);
        }
        while self.done.next.position < segment.end {
            if self.cross_damage(segment)? {
                self.flush()?;
                continue;
            }
            self.step(segment)?;
            if let Some(start) = copies_start {
                self.copy_hidden(segment, start)?;
            }
            self.steps += 1;
            if self.steps >= STEPS_PER_NOTE || self.store.is_private_flush_due(&self.view) {
                self.flush()?;
            }
        }
        Ok(())
    }

    /// Makes the next step if that has no intact record, and so none to index or to search. Returns whether it did.
    fn cross_damage(&mut self, segment: &Extent) -> Result<bool> {
        let from = self.done.next;
        let pause = from.position + self.store.step_bytes();
        let mut records = self.view.log.records(from.position, segment.end).part(from, pause);
        if !from.is_near_damage() || pause >= segment.end || records.salvage()?.is_some() {
            return Ok(false);
        }
        (self.done.next, self.done.search) = (records.place(), Some(records.place()));
        Ok(true)
    }

    fn step(&mut self, segment: &Extent) -> Result<()> {
        let Self { store, view, done, .. } = self;
        let (log, from) = (view.log.clone(), done.next);
        let pause = segment.end.min(from.position + store.step_bytes());
        let records = || log.records(from.position, segment.end).part(from, pause);
        let mut may_be_damaged = records().may_be_damaged()?;
        if may_be_damaged && !self.is_restored {
            Restoring::new(&*store.disk, self.manifest).restore(from.position, pause)?;
            may_be_damaged = records().may_be_damaged()?;
        }
        done.search = done.search.or(may_be_damaged.then_some(from));
        let mut salvage = Salvage::new(records(), done.search.is_some(), &store.options);
        while let Some(record) = salvage.next(view)? {
            match done.closed.last_mut() {
                Some(last) if (last.segment, last.end) == (segment.segment, record.at) => {
                    last.end = record.end()
                }
                _ => done.closed.push(Extent { start: record.at, end: record.end(), ..*segment }),
            }
            done.has_unconverted_records |= record.is_of_earlier_format;
            spare_stranded_summaries(view, &record, &done.closed, &mut done.stranded)?;
            store.index_privately(view, &record)?;
        }
        done.next = salvage.place();
        Ok(())
    }

    /// Extents cannot overlap, so a record that begins inside another is copied to a new segment, and both are kept.
    fn copy_hidden(&mut self, segment: &Extent, start: Position) -> Result<()> {
        let Some(from) = self.done.search else { return Ok(()) };
        let mut records =
            self.view.log.records(from.position, segment.end).part(from, self.done.next.position);
        while let Some(hidden) = records.next_hidden()? {
            let copies = match &mut self.copies {
                Some(copies) => copies,
                none => none.insert(Copies::create(&*self.store.disk, start, &self.store.options.nonce_key)?),
            };
            hidden.into_iter().try_for_each(|record| copies.add_hidden(record))?;
        }
        self.done.search = Some(records.place());
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        self.steps = 0;
        self.copies.iter().try_for_each(Copies::sync)?;
        self.store.flush_privately(&mut self.view, |view| {
            Progress::of(Stage::Repairing(self.done.clone()), self.done.next.position, view)
                .write(&*self.store.disk, progress::owner(self.manifest))
        })
    }
}

/// Makes a spare copy of each signer summary that `record` refers to and that has outlived its own record, so that the
/// summary has two copies again. `stranded` has the summaries that were seen before.
fn spare_stranded_summaries(
    view: &mut View,
    record: &Record,
    intact: &[Extent],
    stranded: &mut BTreeSet<Position>,
) -> Result<()> {
    for at in view.log.summaries_under(record)? {
        let extent = intact.get(intact.partition_point(|extent| extent.end <= at));
        if extent.is_none_or(|extent| at < extent.start)
            && stranded.insert(at)
            && let Some(summary) = view.log.summary_at(at)?
        {
            view.index_spare_summary(at, &summary);
        }
    }
    Ok(())
}
