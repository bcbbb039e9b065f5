//! Repairs a damaged store: keeps every intact record where it is, and rebuilds the index.
//!
//! It first [restores](super::restoring) what it can. No other byte of a segment changes.
//! If any acknowledged fact is gone, the store no longer counts as caught up, so the device answers nothing
//! until a complete meeting has brought the fact back. A failed read aborts the repair, which is tried again
//! later: only bytes that were read and found wrong, or [set aside](super::bad_sectors), are given up.
//! It notes its [progress](super::progress) as it
//! goes.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use super::copies::Copies;
use super::damage_note;
use super::progress::{self, Progress, Stage};
use super::reindexing::STEPS_PER_NOTE;
use super::restoring::Restoring;
use crate::fact::NetworkId;
use crate::store::appender::Appender;
use crate::store::compaction::NOT_UNDONE;
use crate::store::error::{Result, StoreError, unless_damaged};
use crate::store::head::Head;
use crate::store::health::Health;
use crate::store::index::Index;
use crate::store::log::{Extent, Log, Position, Record, SEGMENTS};
use crate::store::manifest::Manifest;
use crate::store::{ManifestCache, Store, files, opening};

impl Store {
    pub(in crate::store) fn repair(&self) -> Result<()> {
        self.check_folder()?;
        let attempt = || match self.go_on_repairing() {
            // What an earlier run had done may have been damaged since, so the next attempt starts afresh.
            Err(error @ StoreError::Damaged(_)) => Progress::remove(&*self.disk).and(Err(error)),
            result => result,
        };
        unless_damaged(attempt())
            .and_then(|done| done.map_or_else(attempt, Ok))
            .inspect_err(|_| _ = self.bad_sectors.probe_suspects())
    }

    fn go_on_repairing(&self) -> Result<()> {
        let disk = &*self.disk;
        let _no_compaction = self.exclusive_job.lock();
        let mut manifest = self.manifest.lock();
        let (_no_commit, mut appender) = (self.commits.pause(), self.appender.lock());
        let damaged = self.health();
        let what = damaged.damage().cloned().unwrap_or_default();
        // The old index names the records up to here. Only the second folder names the rosters beyond this position.
        let listed = self.current.read().end.max(manifest.indexed).max(manifest.segment);
        if what.starts_with(opening::NOT_REWRITTEN) {
            let health = Arc::new(damaged.after_repair());
            match self.start(&mut manifest, &health, None) {
                Ok((view, reopened)) => {
                    damage_note::keep(&self.disk, &manifest, &health);
                    (*appender, *self.current.write()) = (Some(reopened), view);
                    return Ok(());
                }
                Err(StoreError::Damaged(why)) if why.starts_with(opening::NOT_REWRITTEN) => {
                    return Err(std::io::Error::other(why).into());
                }
                Err(StoreError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if what == NOT_UNDONE && manifest.damage.is_none() {
            // The old log is whole, and has taken no commit since. The compaction's new log would pass for half of a
            // commit, so it is removed.
            manifest.write(disk)?;
            manifest.remove_discarded(disk)?;
        }
        self.move_head_if_behind(&manifest)?;
        // Restoring takes long, and a restart must not forget the damage meanwhile.
        manifest.update(disk, |manifest| manifest.damage = Some(what.clone()))?;
        damage_note::remove(disk)?;
        self.bad_sectors.take_back()?;
        let is_restored = self.restore(&mut manifest)?;
        let (head, is_head_sure) = unless_damaged(Head::read(disk))?.unzip();
        // A head that is older than the manifest cannot say how much of the log was acknowledged.
        let is_current = |head: &Head| head.end >= manifest.indexed.max(manifest.segment);
        let fits = head.filter(is_current).map_or(Ok(false), |head| head.fits(disk, &manifest));
        let is_same_log = unless_damaged(fits)? == Some(true)
            && unless_damaged(manifest.log_checksum_up_to(disk, manifest.indexed))?
                .is_some_and(|sum| is_within_one_bit(sum, manifest.log_checksum));
        let read_progress = |manifest: &Manifest| {
            Progress::read(disk, manifest).filter(|it| matches!(it.stage, Stage::Repairing(_)))
        };
        let synced_to = |manifest: &Manifest| {
            Progress::read(disk, manifest).filter(|it| matches!(it.stage, Stage::Syncing)).map(|it| it.at)
        };
        // It was the same log in the run that restored it, so restore it again before taking the difference for a loss.
        if !is_same_log
            && (manifest.caught_up || manifest.made_with.is_some())
            && (read_progress(&manifest).is_some() || synced_to(&manifest).is_some())
        {
            return Err(StoreError::Damaged(what));
        }
        manifest.update(disk, |manifest| {
            if !is_same_log {
                manifest.note_loss();
            }
            manifest.indexing.tables.clear();
        })?;
        // The old index goes first, to make room for the new.
        self.current.write().index = Index::default();
        manifest.remove_other_tables(disk, read_progress(&manifest).as_ref())?;

        let written = head.map_or(0, |head| head.end.max(appender.as_ref().map_or(0, Appender::end)));
        let known = self.options.second_head.as_ref().map_or(0, |second| second.end_of(manifest.id));
        // The second folder may describe a log that an old copy has replaced, so it does not show what is synced.
        let synced = written.max(manifest.indexed);
        let acknowledged = synced.max(known);
        let mut segments = self.segments(manifest.network, acknowledged)?;
        // Read the progress note again, since segments may have moved.
        let earlier = read_progress(&manifest);
        if earlier.is_none() {
            manifest.remove_other_tables(disk, None)?;
        }
        let begun = earlier.as_ref().map_or(0, |earlier| earlier.at);
        let rewritten = synced_to(&manifest).unwrap_or(0);
        for segment in segments.iter().filter(|segment| segment.start >= begun) {
            // A compaction that failed may have left a file behind, which nothing ever synced.
            let is_stray = segment.segment < manifest.segment
                && !manifest.closed.iter().any(|extent| extent.segment == segment.segment);
            let durable = rewritten.max(if is_stray { segment.start } else { synced });
            if segment.end > durable {
                self.make_durable(segment, durable, earlier.is_none().then_some(&manifest))?;
            }
        }
        // Take a new id unless the head has the same, so that a repair never makes a manifest from before a
        // wipe match the head.
        let is_same_store = head.is_some_and(|head| head.store == manifest.id);
        let mut repaired =
            Manifest::empty(manifest.network, if is_same_store { manifest.id } else { self.options.new_id });
        let (view, found) = self.reindex(&manifest, &mut segments, acknowledged, earlier, is_restored)?;
        (repaired.closed, repaired.indexing.has_unconverted_records) =
            (found.closed, found.has_unconverted_records);
        let is_whole = manifest.extents().iter().all(|old| covers(&repaired.closed, old, acknowledged));
        if has_lost_any(&repaired.closed, &segments, listed..acknowledged)
            && !self.has_named_rosters(manifest.id, acknowledged)
        {
            self.report_lost(None);
        }
        // Records beyond the head may be half of a commit, such as an enrollment without its revocation.
        let has_fragments = repaired.closed.last().is_some_and(|last| last.end > acknowledged);
        let may_be_cut = is_head_sure == Some(false) && segments.iter().any(|it| it.end > acknowledged);
        let keeps_past = is_whole && !has_fragments && !may_be_cut;
        if keeps_past {
            (repaired.caught_up, repaired.made_with) = (manifest.caught_up, manifest.made_with);
        }
        (repaired.unconfirmed_branch, repaired.indexing.watched) =
            (manifest.unconfirmed_branch.clone(), manifest.indexing.watched.clone());
        repaired.coverage = manifest.coverage.clone();
        repaired.losses = manifest.losses;
        repaired.indexing.take_index_of(&view);
        repaired.segment = segments.iter().map(|segment| segment.end).fold(acknowledged, Position::max) + 1;
        repaired.close_log(disk)?;
        // Replacing the head erases the evidence of a loss, so that is recorded first.
        if !keeps_past {
            manifest.update(disk, Manifest::note_loss)?;
            repaired.note_loss();
        }
        if keeps_past && is_same_store {
            // As in a compaction, the old head is valid for both manifests. So a kill finds a whole one at any point.
            Appender::create_segment(disk, repaired.segment)?;
            repaired.write(disk)?;
            *manifest = repaired;
            self.jobs.lock().is_head_behind = true;
            self.move_head_if_behind(&manifest)?;
        } else {
            *manifest = opening::create(disk, repaired)?;
        }
        Progress::remove(disk)?;

        let (view, mut reopened) =
            opening::load(disk, &manifest, &self.options, &Arc::new(damaged.after_repair()), None)?;
        damage_note::keep(&self.disk, &manifest, &view.context.health);
        self.name_loaded_rosters(&view, manifest.id);
        self.notice_old_log(&mut manifest, &view, &mut reopened)?;
        tracing::warn!(what, facts = view.len(), lost_some = !is_whole, "the store is repaired");
        *self.manifest_cache.write() = ManifestCache::of(&manifest);
        self.jobs.lock().repaired = Some(what);
        *appender = Some(reopened);
        *self.current.write() = view;
        Ok(())
    }

    /// Moves the log head to the repaired store's new segment. If a repair fails at this step, the next repair must
    /// begin with it, or it would take the old head for a sign of lost facts.
    fn move_head_if_behind(&self, manifest: &Manifest) -> Result<()> {
        if self.jobs.lock().is_head_behind {
            // A head that has been lost since is left to the repair.
            unless_damaged(Head::move_to(&*self.disk, manifest.id, manifest.segment))?;
            self.jobs.lock().is_head_behind = false;
        }
        Ok(())
    }

    /// Restores as much of the log as no earlier run has, and returns whether that was all of it.
    fn restore(&self, manifest: &mut Manifest) -> Result<bool> {
        let start = match Progress::read(&*self.disk, manifest) {
            Some(Progress { stage: Stage::Syncing | Stage::Repairing(_), .. }) => return Ok(false),
            Some(Progress { stage: Stage::Restoring, at, .. }) => at,
            _ => 0,
        };
        let before = manifest.clone();
        let (mut restoring, mut from) = (Restoring::new(&*self.disk, &before), start);
        while let Some(at) = restoring.restore(from, from + STEPS_PER_NOTE * self.step_bytes())? {
            self.report_losses(&mut restoring, manifest)?;
            Progress { stage: Stage::Restoring, at, indexing: Default::default() }
                .write(&*self.disk, progress::owner(manifest))?;
            from = at;
        }
        self.report_losses(&mut restoring, manifest)?;
        Ok(start == 0)
    }

    fn report_losses(&self, restoring: &mut Restoring, manifest: &mut Manifest) -> Result<()> {
        let (damaged, mut rosters) = (self.current.read().clone(), Vec::new());
        let report = |rosters| self.report_lost(Some(rosters));
        let are_all = restoring.visit_lost_rosters(&damaged, |roster| {
            rosters.push(roster);
            if rosters.len() >= self.caps().unstored_rosters {
                report(std::mem::take(&mut rosters));
            }
        })?;
        report(rosters);
        if !are_all {
            self.report_lost(None);
            manifest.update(&*self.disk, |it| it.losses.has_lost_index = true)?;
        }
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
    /// even marked clean. That can be the whole log, so it notes its progress for `owner`, unless a later stage has a
    /// note.
    fn make_durable(&self, segment: &Extent, acknowledged: Position, owner: Option<&Manifest>) -> Result<()> {
        let chunk_bytes = self.step_bytes();
        let file = files::open(&*self.disk, &SEGMENTS.name(segment.segment))?;
        for (step, at) in
            (0..).zip((acknowledged.max(segment.start)..segment.end).step_by(chunk_bytes as usize))
        {
            if let Some(owner) = owner.filter(|_| step > 0 && step % STEPS_PER_NOTE == 0) {
                file.sync()?;
                Progress { stage: Stage::Syncing, at, indexing: Default::default() }
                    .write(&*self.disk, progress::owner(owner))?;
            }
            let offset = at - segment.segment;
            file.write_at(&files::read(&*file, offset, chunk_bytes as usize)?, offset)?;
        }
        Ok(file.sync()?)
    }
}

/// Whether two sums of checksums differ by one flipped bit at most. A flush takes its sum from the disk, so the sum may
/// include a flipped bit that has been corrected since.
fn is_within_one_bit(sum: u32, other: u32) -> bool {
    sum.wrapping_sub(other).min(other.wrapping_sub(sum)).count_ones() <= 1
}

/// Whether a record is gone from that `part` of the log. It goes by the files, since the manifest may be lost.
fn has_lost_any(intact: &[Extent], files: &[Extent], part: Range<Position>) -> bool {
    // Each repair leaves a position unused, but no record is as short as a signature.
    const LESS_THAN_A_RECORD: Position = 64;
    let end = files.iter().map(|file| file.end).fold(part.start, Position::max);
    let is_intact =
        |file: &Extent| covers(intact, &Extent { start: file.start.max(part.start), ..*file }, part.end);
    end.saturating_add(LESS_THAN_A_RECORD) < part.end || !files.iter().all(is_intact)
}

/// Whether the acknowledged part of `old` is intact.
fn covers(intact: &[Extent], old: &Extent, acknowledged: Position) -> bool {
    let end = old.end.min(acknowledged);
    end <= old.start || intact.iter().any(|extent| extent.start <= old.start && end <= extent.end)
}
