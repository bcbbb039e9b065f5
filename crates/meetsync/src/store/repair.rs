//! Repairs a damaged store: keeps every intact record where it is, and rebuilds the index.
//!
//! It first [restores](restoring) what it can. No other byte of a segment changes, since a snapshot may share the
//! file. If any acknowledged fact is gone, the store no longer counts as caught up, so the device answers nothing
//! until a complete meeting has brought the fact back. A failed read aborts the repair, which is tried again
//! later: only bytes that were read and found wrong are given up.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;

use super::appender::Appender;
use super::copies::Copies;
use super::error::{Result, unless_damaged};
use super::head::Head;
use super::health::Health;
use super::index::{Index, SortedTable};
use super::log::{Extent, Log, Position, Record, SEGMENTS};
use super::maintenance::numbers;
use super::manifest::Manifest;
use super::salvage::Salvage;
use super::view::View;
use super::{ManifestCache, Store, damage_note, files, opening, restoring};
use crate::fact::NetworkId;

/// Rebuilding the index flushes this many times less often, since speed then matters more than memory.
const FLUSH_FACTOR: usize = 8;

impl Store {
    pub(super) fn repair(&self, progress: &mut dyn FnMut(u64, u64)) -> Result<()> {
        let disk = &*self.disk;
        let _no_compaction = self.exclusive_job.lock();
        let mut manifest = self.manifest.lock();
        let mut appender = self.appender.lock();
        let damaged = self.health();
        let what = damaged.damage().cloned().unwrap_or_default();
        // Restoring takes long, and a restart must not forget the damage meanwhile.
        manifest.update(disk, |manifest| manifest.damage = Some(what.clone()))?;
        damage_note::remove(disk)?;
        restoring::restore(disk, &manifest)?;
        let head = unless_damaged(Head::read(disk))?;
        // A head that is older than the manifest cannot say how much of the log was acknowledged.
        let is_current = |head: &Head| head.end >= manifest.indexed.max(manifest.segment);
        let fits = head.filter(is_current).map_or(Ok(false), |head| head.fits(disk, &manifest));
        let is_same_log = unless_damaged(fits)? == Some(true)
            && unless_damaged(manifest.log_checksum_up_to(disk, manifest.indexed))?
                == Some(manifest.log_checksum);
        manifest.update(disk, |manifest| {
            if !is_same_log {
                manifest.forget_past();
            }
            manifest.indexing.tables.clear();
        })?;
        // The old index goes first, to make room for the new.
        self.current.write().index = Index::default();
        manifest.remove_other_tables(disk)?;

        let written = head.map_or(0, |head| head.end.max(appender.as_ref().map_or(0, Appender::end)));
        let acknowledged = written.max(manifest.indexed);
        let mut segments = self.segments(manifest.network, acknowledged)?;
        for segment in &segments {
            // A compaction that failed may have left a file behind, which nothing ever synced.
            let is_stray = segment.segment < manifest.segment
                && !manifest.closed.iter().any(|extent| extent.segment == segment.segment);
            let durable = if is_stray { segment.start } else { acknowledged };
            if segment.end > durable {
                self.make_durable(segment, durable)?;
            }
        }
        segments.extend(self.copy_hidden(manifest.network, &segments, acknowledged)?);
        // Take a new id unless the head has the same, so that a repair never makes a manifest from before a
        // wipe match the head.
        let is_same_store = head.is_some_and(|head| head.store == manifest.id);
        let mut repaired =
            Manifest::empty(manifest.network, if is_same_store { manifest.id } else { self.options.new_id });
        let view = self.reindex(&segments, &mut repaired, progress)?;
        let is_whole = manifest.extents().iter().all(|old| covers(&repaired.closed, old, acknowledged));
        // Records beyond the head may be half of a commit, such as an enrollment without its revocation.
        let has_fragments = repaired.closed.last().is_some_and(|last| last.end > acknowledged);
        let keeps_past = is_whole && !has_fragments;
        if keeps_past {
            (repaired.caught_up, repaired.made_with) = (manifest.caught_up, manifest.made_with);
        }
        (repaired.unconfirmed_branch, repaired.indexing.watched) =
            (manifest.unconfirmed_branch.clone(), manifest.indexing.watched.clone());
        repaired.take_index_of(&view);
        repaired.segment = segments.iter().map(|segment| segment.end).fold(acknowledged, Position::max) + 1;
        repaired.close_log(disk)?;
        // Replacing the head erases the evidence of a loss, so that is recorded first.
        if !keeps_past {
            manifest.update(disk, |manifest| manifest.forget_past())?;
        }
        *manifest = opening::create(disk, repaired)?;

        let (view, reopened) =
            opening::load(disk, &manifest, &self.options, &Arc::new(damaged.after_repair()))?;
        damage_note::keep(&self.disk, &manifest, &view.context.health);
        tracing::warn!(what, facts = view.len(), lost_some = !is_whole, "the store is repaired");
        *self.manifest_cache.write() = ManifestCache::of(&manifest);
        self.jobs.lock().repaired = Some(what);
        *appender = Some(reopened);
        *self.current.write() = view;
        Ok(())
    }

    /// Every segment file that has anything in it, whatever the manifest says.
    fn segments(&self, network: NetworkId, acknowledged: Position) -> Result<Vec<Extent>> {
        let mut segments: Vec<Extent> = Vec::new();
        for segment in SEGMENTS.list(&*self.disk)? {
            let name = SEGMENTS.name(segment);
            let size = self.disk.open(&name)?.size()?;
            if size == 0 {
                self.disk.remove(&name)?;
                continue;
            }
            segments.push(Extent { segment, start: segment, end: segment + size });
        }
        if let Some(index) = segments.array_windows().position(|[a, b]| b.start < a.end) {
            let end = segments.iter().map(|segment| segment.end).fold(acknowledged, Position::max);
            let moved = self.move_segments(network, &segments, index + 1, end + 1)?;
            segments.splice(index + 1.., [moved]);
        }
        Ok(segments)
    }

    /// Segments overlap if one comes from an old copy of the log that has diverged. There is no telling
    /// which. So all records from the `first` overlapping segment on, which may refer to each other, are
    /// copied to new positions from `start` on.
    fn move_segments(
        &self,
        network: NetworkId,
        all: &[Extent],
        first: usize,
        start: Position,
    ) -> Result<Extent> {
        let mut copies = Copies::create(&*self.disk, start, &self.options.nonce_key)?;
        for (index, old) in all.iter().enumerate().skip(first) {
            let logs = self.readings(network, &all[..index], *old)?;
            let readings = logs.iter().map(|log| {
                let mut records = log.records(old.start, old.end);
                std::iter::from_fn(move || records.salvage().transpose())
            });
            let position = |record: &Result<Record>| record.as_ref().ok().map(|record| record.at);
            let merged = readings.kmerge_by(|a, b| position(a) < position(b));
            // Never treat errors as duplicates: a read that keeps failing yields them without end.
            for record in merged.dedup_by(|a, b| a.is_ok() && position(a) == position(b)) {
                copies.add(record?)?;
            }
            logs.iter().try_for_each(|log| {
                let mut records = log.records(old.start, old.end);
                std::iter::from_fn(|| records.next_hidden().transpose())
                    .flatten_ok()
                    .try_for_each(|record| copies.add_hidden(record?))
            })?;
        }
        let moved = copies.finish()?;
        all[first..].iter().rev().try_for_each(|old| self.disk.remove(&SEGMENTS.name(old.segment)))?;
        Ok(moved)
    }

    /// Extents cannot overlap, so a record that begins inside another is copied to a new segment, and both are kept.
    fn copy_hidden(
        &self,
        network: NetworkId,
        segments: &[Extent],
        acknowledged: Position,
    ) -> Result<Option<Extent>> {
        let start = segments.iter().map(|segment| segment.end).fold(acknowledged, Position::max) + 1;
        let log = Log::open(&*self.disk, segments, network, Health::silent())?;
        let mut copies = None;
        for segment in segments {
            let mut records = log.records(segment.start, segment.end);
            while let Some(hidden) = records.next_hidden()? {
                let copies = match &mut copies {
                    Some(copies) => copies,
                    None => copies.insert(Copies::create(&*self.disk, start, &self.options.nonce_key)?),
                };
                hidden.into_iter().try_for_each(|record| copies.add_hidden(record))?;
            }
        }
        copies.map(Copies::finish).transpose()
    }

    /// The logs that `last` may be the end of: with all the `earlier` segments, or without one that overlaps
    /// another. Where two overlap, the later one hides records in the other that `last` may refer to.
    fn readings(&self, network: NetworkId, earlier: &[Extent], last: Extent) -> Result<Vec<Log>> {
        let hides =
            |one: &&Extent| earlier.iter().any(|other| other.start < one.start && one.start < other.end);
        let open = |left_out: Option<&Extent>| {
            let kept = earlier.iter().filter(|one| Some(*one) != left_out).chain([&last]).tuple_windows();
            let cut = kept.map(|(one, next)| Extent { end: one.end.min(next.start), ..*one });
            Log::open(&*self.disk, &cut.chain([last]).collect_vec(), network, Health::silent())
        };
        earlier.iter().filter(hides).map(Some).chain([None]).map(open).collect()
    }

    /// Rewrites and syncs the records beyond `acknowledged`. They are kept too, but may be only in the page cache,
    /// even marked clean.
    fn make_durable(&self, segment: &Extent, acknowledged: Position) -> Result<()> {
        const CHUNK_BYTES: usize = 1 << 20;
        let file = files::open(&*self.disk, &SEGMENTS.name(segment.segment))?;
        for at in (acknowledged.max(segment.start)..segment.end).step_by(CHUNK_BYTES) {
            let offset = at - segment.segment;
            file.write_at(&files::read(&*file, offset, CHUNK_BYTES)?, offset)?;
        }
        Ok(file.sync()?)
    }

    /// Indexes every intact record, and notes in `repaired` where they are.
    fn reindex(
        &self,
        segments: &[Extent],
        repaired: &mut Manifest,
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<View> {
        let health = Arc::new(Default::default());
        let mut view = View::empty(
            repaired.network,
            &self.options,
            Log::open(&*self.disk, segments, repaired.network, Arc::clone(&health))?,
            health,
        );
        let all = view.log.bytes_before(Position::MAX);
        let mut stranded = BTreeSet::new();
        for segment in segments {
            // Even with no intact record, it may have a card that others need.
            repaired.closed.push(Extent { end: segment.start, ..*segment });
            let mut salvage = Salvage::new(&view.log, segment, &self.options)?;
            while let Some(record) = salvage.next(&view)? {
                match repaired.closed.last_mut() {
                    Some(last) if (last.segment, last.end) == (segment.segment, record.at) => {
                        last.end = record.end()
                    }
                    _ => repaired.closed.push(Extent { start: record.at, end: record.end(), ..*segment }),
                }
                repaired.indexing.has_unconverted_records |= record.is_of_earlier_format;
                spare_stranded_cards(&mut view, &record, &repaired.closed, &mut stranded)?;
                self.index_privately(&mut view, &record)?;
                if view.unflushed == 1 {
                    progress(view.log.bytes_before(record.at), all);
                }
            }
        }
        self.flush_privately(&mut view)?;
        Ok(view)
    }

    /// Indexes a record, unless its fact is already held, in a view that no manifest names yet.
    pub(super) fn index_privately(&self, view: &mut View, record: &Record) -> Result<()> {
        if view.get(&record.fact.id())?.is_none() {
            view.end = record.at;
            view.index_record(record)?;
        } else {
            // A repair may find a fact twice, and records may refer to either card.
            view.index_card_of(record);
        }
        if view.unflushed >= self.options.flush_after_facts.saturating_mul(FLUSH_FACTOR) {
            self.flush_privately(view)?;
        }
        Ok(())
    }

    /// Flushes and merges a view that no manifest names yet.
    pub(super) fn flush_privately(&self, view: &mut View) -> Result<()> {
        // Even an empty table takes 27 KB.
        if view.index.entries_in_memory() == 0 {
            return Ok(());
        }
        let write =
            |index: Index| index.write_table(&*self.disk, self.new_table_number(), view.context.clone());
        let flushed = write(view.index.unflushed())?;
        let mut index = Index::of(view.index.tables.iter().cloned().chain([flushed]));
        let inputs = self.merge_that_fits(&index.tables, u64::MAX).to_vec();
        if !inputs.is_empty() {
            index.replace(&numbers(&inputs), &write(Index::of(inputs.clone()))?);
            inputs.iter().try_for_each(|table| SortedTable::remove(&*self.disk, table.number))?;
        }
        (view.index, view.unflushed) = (index, 0);
        Ok(())
    }
}

/// Gives a spare to each card that `record` refers to and that has outlived its own record, so that it has two copies
/// again. `stranded` has those that were seen before.
fn spare_stranded_cards(
    view: &mut View,
    record: &Record,
    intact: &[Extent],
    stranded: &mut BTreeSet<Position>,
) -> Result<()> {
    for at in view.log.cards_under(record)? {
        let extent = intact.get(intact.partition_point(|extent| extent.end <= at));
        if extent.is_none_or(|extent| at < extent.start)
            && stranded.insert(at)
            && let Some(card) = view.log.card_at(at)?
        {
            view.index_spare_card(at, &card);
        }
    }
    Ok(())
}

/// Whether the acknowledged part of `old` is intact.
fn covers(intact: &[Extent], old: &Extent, acknowledged: Position) -> bool {
    let end = old.end.min(acknowledged);
    end <= old.start || intact.iter().any(|extent| extent.start <= old.start && end <= extent.end)
}
