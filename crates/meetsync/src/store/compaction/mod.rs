//! Compaction: rewrites the log without the facts that are cut off.
//!
//! The new log and its index are built beside the old ones, while commits go on. One change of the manifest then swaps
//! them, so a crash leaves either the old store or the new. Old files are only unlinked, never written. The undecodable
//! records that still wait for a lost enrollment are copied first, into a gap at the start of the new log.

mod new_log;
mod sieve;
mod table_writers;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::appender::Appender;
use super::error::{Result, unless_damaged, unless_rewritten};
use super::index::SortedTable;
use super::log::Position;
use super::manifest::Manifest;
use super::recovery::progress::Progress;
use super::recovery::{damage_note, progress};
use super::view::View;
use super::{ManifestCache, Store, files};
use crate::fact::Fact;
use new_log::NewLog;

/// The new log begins this far beyond the end of the old one, which can go on growing meanwhile. So no
/// position is used twice, and a cursor into the old log is never mistaken for one into the new.
const GAP_BYTES: u64 = 256 << 20;
/// A compaction leaves this many positions for the commits after it.
const POSITIONS_LEFT: u64 = 1 << 36;
/// At most about this much of the log is left to copy while commits wait: a few milliseconds of work.
const LAST_BYTES: u64 = 64 << 10;
/// Looking for something to drop is about this many times faster than rewriting, and its progress counts that much less.
const SEARCH_SPEED: u64 = 8;
/// Why the store halts if either manifest may be on disk.
pub(super) const NOT_UNDONE: &str = "a compaction could not be undone";

/// What a compaction did. Neither count includes the charter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Compaction {
    /// How many facts stay.
    pub kept_facts: u64,
    /// How many were cut off, and are gone.
    pub dropped_facts: u64,
    /// What the dropped facts counted against allowances.
    pub freed_bytes: u64,
}

type IsSpare<'a> = &'a (dyn Fn(&View, &Fact) -> Result<bool> + Sync);

#[derive(Clone, Copy)]
pub(super) enum Keep<'a> {
    /// Keeps all but the cut-off facts, with two exceptions. It keeps the cut-off facts that pass the first test, and
    /// the enrollments above those. It drops the live facts that pass the second test.
    AllButCutOff(&'a (dyn Fn(&Fact) -> bool + Sync), IsSpare<'a>),
    All,
    /// Keeps everything, and also the undecodable records of a store that this one is to replace.
    AllAndUndecodableOf(&'a Store),
}

impl Store {
    /// Drops the facts that are cut off, but no revocation, no pending fact, and none that `is_needed`.
    /// If there are none, it changes nothing. `progress` gets the bytes of the log done and the bytes in all.
    pub fn compact(
        &self,
        is_needed: &(dyn Fn(&Fact) -> bool + Sync),
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<Compaction> {
        self.compact_without(is_needed, &|_, _| Ok(false), progress)
    }

    /// As [`Self::compact`], but it also drops each roster that `is_spare` in the view from which it starts.
    pub(crate) fn compact_without(
        &self,
        is_needed: &(dyn Fn(&Fact) -> bool + Sync),
        is_spare: IsSpare,
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<Compaction> {
        let (keep, mut searched) = (Keep::AllButCutOff(is_needed, is_spare), 0);
        let old = self.view()?;
        let drops_any = self.would_drop_any(&old, keep, |done, all| {
            searched = done / SEARCH_SPEED;
            progress(searched, all)
        });
        let Some(drops_any) = unless_rewritten(drops_any)? else {
            drop(old);
            return self.compact_without(is_needed, is_spare, progress);
        };
        if !drops_any {
            return Ok(Compaction { kept_facts: old.len(), dropped_facts: 0, freed_bytes: 0 });
        }
        // The old view would keep the old files, and their disk space, for as long as it is held.
        drop(old);
        self.rewrite_log(keep, None, &mut |done, all| progress(done.max(searched), all))
    }

    /// Writes the log anew. With [`Keep::All`] it records its progress, and can continue that of an `earlier` run.
    pub(super) fn rewrite_log(
        &self,
        keep: Keep,
        earlier: Option<Progress>,
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<Compaction> {
        let _alone = self.exclusive_job.lock();
        let old = self.view()?;
        let start = old.end + GAP_BYTES;
        files::require_positions(start + old.log.bytes_before(old.end) + POSITIONS_LEFT)?;
        self.update_manifest(&old, |manifest| {
            manifest.discarded.retain(|segment| *segment != start);
            manifest.discarded.push(start);
        })?;
        let compaction = self.rewrite(&old, start, keep, earlier, progress);
        // A record of progress that stays behind is harmless, since the files that it names are gone.
        drop(Progress::remove(&*self.disk));
        let tidied = self.view().and_then(|_| self.manifest.lock().remove_discarded(&*self.disk));
        self.changed();
        compaction.and_then(|compaction| tidied.map(|()| compaction))
    }

    fn rewrite(
        &self,
        old: &View,
        start: Position,
        keep: Keep,
        earlier: Option<Progress>,
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<Compaction> {
        let owner = matches!(keep, Keep::All).then(|| progress::owner(&self.manifest.lock()));
        let mut resumed = None;
        if let Some(earlier) = earlier {
            let opened = NewLog::resume(self, old, start, &earlier);
            if !matches!(opened, Ok(Some(_))) {
                earlier
                    .indexing
                    .tables
                    .iter()
                    .for_each(|table| drop(SortedTable::remove(&*self.disk, *table)));
            }
            resumed = unless_damaged(opened)?.flatten();
        }
        let begin = || NewLog::begin(self, old, start, keep);
        let mut new = resumed.map_or_else(begin, Ok)?.noting_progress_for(owner);
        let compaction = new.take_what_stays(old, keep, progress).and_then(|()| match new.view.len() {
            // Nothing may have been dropped, if all that is cut off lies above a fact that is needed.
            kept_facts if matches!(keep, Keep::AllButCutOff(..)) && new.dropped_from(old) == 0 => {
                Ok(Compaction { kept_facts, dropped_facts: 0, freed_bytes: 0 })
            }
            _ => self
                .add_dropped_keys(std::mem::take(&mut new.dropped_keys))
                .and_then(|()| self.catch_up(&mut new))
                .and_then(|()| self.swap_in(&mut new)),
        });
        // The old store is still the one in force. Files that cannot be removed now are removed at the next start.
        if old.check().is_ok() {
            new.view
                .index
                .tables
                .iter()
                .for_each(|table| drop(SortedTable::remove(&*self.disk, table.number)));
        }
        compaction
    }

    /// Copies what has come meanwhile, until little is left.
    fn catch_up(&self, new: &mut NewLog) -> Result<()> {
        loop {
            let old = self.view()?;
            if old.end - new.taken() <= LAST_BYTES || old.end >= new.start {
                return Ok(());
            }
            new.take_all(&old)?;
        }
    }

    /// Blocks commits, copies the last records, and switches to the new log.
    fn swap_in(&self, new: &mut NewLog) -> Result<Compaction> {
        let disk = &*self.disk;
        let mut manifest = self.manifest.lock();
        let (_no_commit, mut appender) = (self.commits.pause(), self.appender.lock());
        let old = self.view()?;
        if old.end >= new.start {
            return Err(std::io::Error::other("the store grew too much during the compaction").into());
        }
        if let Some(appender) = appender.as_mut() {
            appender.discard_tail()?;
        }
        new.take_all(&old)?;
        let freed_bytes = old.usage.cost.saturating_sub(new.view.usage.cost);
        let (kept_facts, dropped_facts) = (new.view.len(), new.dropped_from(&old));

        let mut compacted = Manifest::clone(&manifest);
        let segments = Vec::from_iter(manifest.extents().iter().map(|extent| extent.segment));
        // A sector that is set aside may become readable again, and its records refer to earlier ones. So the segments
        // up to it stay, and a repair reads every file that is left.
        let last_kept = segments.iter().rposition(|segment| self.bad_sectors.has_one_aside_in(*segment));
        compacted.discarded = segments[last_kept.map_or(0, |last| last + 1)..].to_vec();
        compacted.closed = new.extents();
        // A new segment must not have the same name as the closed one, even if nothing was kept.
        compacted.segment = new.view.end + 1;
        compacted.indexing.take_index_of(&new.view);
        compacted.indexing.has_unconverted_records = false;
        compacted.close_log(disk)?;
        Appender::create_segment(disk, compacted.segment)?;
        // The old head is valid for the new manifest too, since it ends before the new segment.
        let mut reopened =
            Appender::open(disk, &self.options, compacted.id, compacted.segment, compacted.segment)?;
        let old_health = self.health();
        let view = View::open(disk, &compacted, &self.options, Arc::new(old_health.after_compaction()))?;
        if let Err(error) = compacted.write(disk) {
            // Either manifest may be on disk now. Unless the old one can be put back, the old log must take
            // no more commits.
            if manifest.write(disk).is_err() {
                return Err(old_health.halt(NOT_UNDONE));
            }
            return Err(error);
        }
        damage_note::keep(&self.disk, &compacted, &view.context.health);
        // If this fails, the next commit tries again.
        drop(reopened.discard_tail());
        let old_tables = std::mem::replace(&mut *manifest, compacted).indexing.tables;
        // Whoever sees the new lineage must get the new view.
        let mut current = self.current.write();
        (*appender, *self.manifest_cache.write(), *current) =
            (Some(reopened), ManifestCache::of(&manifest), view);
        drop(current);
        old_health.invalidate();
        // Files that cannot be removed now are removed at the next start.
        old_tables.iter().for_each(|table| drop(SortedTable::remove(disk, *table)));
        Ok(Compaction { kept_facts, dropped_facts, freed_bytes })
    }
}
