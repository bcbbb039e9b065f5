//! Opens a store. However large it is, this reads only the manifest, each table's totals and the unflushed
//! tail of the log.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use super::appender::Appender;
use super::error::{Result, StoreError, damaged, unless_damaged};
use super::head::{HEAD, Head};
use super::health::Health;
use super::index::{SUMMARY_FILES, TABLE_FILES};
use super::log::{Log, Position, Record, Records, SEGMENTS};
use super::manifest::{MANIFEST, Manifest};
use super::recovery::bad_sectors::BadSectors;
use super::recovery::damage_note;
use super::recovery::progress::{Progress, Stage};
use super::upgrade::EarlierFormat;
use super::view::View;
use super::{ManifestCache, SecondHead, Store, StoreOptions, files};
use crate::fact::{NetworkId, verify_on};
use crate::platform::{Disk, Rank, RankedMutex, map_pipelined};

/// Why a store halts if its disk takes no write after a kill. Its files are sound, so the repair only starts it again.
pub(super) const NOT_REWRITTEN: &str = "its last commit could not be made durable";

impl Store {
    /// Opens the store on `disk`, or makes an empty one. A damaged store opens too, so that it can be
    /// repaired. `progress` is called only during a conversion.
    pub fn open(
        disk: Arc<dyn Disk>,
        network: NetworkId,
        mut options: StoreOptions,
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<Self> {
        let bad_sectors = BadSectors::on(disk)?;
        let disk: Arc<dyn Disk> = Arc::new(bad_sectors.clone());
        options.second_head = options
            .second_disk
            .clone()
            .map(|disk| Arc::new(SecondHead::on(disk, network, options.verify_threads > 1)));
        let health = Arc::<Health>::default();
        let mut empty = Manifest::empty(network, options.new_id);
        empty.coverage.keep = options.keep.clone();
        let read = files::unless_bad_sector(&*disk, MANIFEST, || Manifest::read_with_format(&*disk));
        let earlier_format = EarlierFormat::of(&read);
        let mut manifest = match read {
            Ok((manifest, _)) if manifest.network != network => return Err(StoreError::Foreign),
            Ok((manifest, _)) => manifest,
            Err(StoreError::Damaged(_)) if !has_facts_from(&*disk, 0, &[])? => {
                let mut new = empty;
                new.made_with = options.made_with;
                create(&*disk, new)?
            }
            Err(StoreError::Damaged(what)) => empty.in_place_of_lost(what),
            Err(error) => return Err(error),
        };
        if manifest.is_copy(&*disk)? {
            tracing::warn!("this store is a copy, and may be an old one, so it must catch up again");
            manifest.forget_past();
        }
        manifest.note_earlier_confirmation(&*disk)?;
        if options.has_chosen_keep {
            match manifest.widen(&*disk, options.keep) {
                Err(StoreError::Full) => tracing::warn!(
                    "`keep` stays as it was, since the disk is full; free some space, and start again"
                ),
                widened => widened?,
            }
        }
        options.keep = manifest.coverage.keep.clone();
        let in_use =
            [TABLE_FILES.list(&*disk)?, SUMMARY_FILES.list(&*disk)?, manifest.indexing.tables.clone()];
        let last_table = in_use.into_iter().flatten().max();
        let no_log = Log::open(&*disk, &[], network, health.clone())?;
        let store = Self {
            current: View::empty(network, &options, no_log, health.clone()).into(),
            disk,
            bad_sectors,
            options,
            manifest_cache: ManifestCache::of(&manifest).into(),
            exclusive_job: Default::default(),
            manifest: RankedMutex::new(Rank::Manifest, manifest.clone()),
            appender: RankedMutex::new(Rank::Appender, None),
            commits: Default::default(),
            is_head_due: false.into(),
            jobs: Default::default(),
            next_table: last_table.map_or(0, |last| last.saturating_add(1)).into(),
            has_earlier_format: earlier_format.is_some().into(),
            on_lost_rosters: Default::default(),
            continuity: None.into(),
            dropped_keys: None.into(),
        };
        store.take_ownership(&manifest, earlier_format);
        let packing =
            Progress::read(&*store.disk, &manifest).filter(|it| matches!(it.stage, Stage::Packing(_)));
        let started = store
            .check_sectors(&manifest)
            .and_then(|()| store.index_afresh(&mut manifest, progress))
            .and_then(|()| store.start(&mut manifest, &health, packing.as_ref()));
        if let Some((view, appender)) = unless_damaged(health.watch(store.blame_bad_sector(started)))? {
            damage_note::keep(&store.disk, &manifest, &health);
            if !store.is_low_on_space() {
                // If this fails, the next start tries again.
                drop(Head::spread(&*store.disk));
            }
            (*store.current.write(), *store.appender.lock()) = (view, Some(appender));
        }
        *store.manifest.lock() = manifest;
        unless_damaged(health.watch(store.blame_bad_sector(store.recheck_if_suspect())))?;
        store.pack_log(packing, progress);
        store.keep_reserve();
        Ok(store)
    }

    /// Whether `disk` is empty, but for what an attempt to make a store has left before it wrote the manifest.
    pub fn is_unmade(disk: &dyn Disk) -> Result<bool> {
        let left =
            [SEGMENTS.name(0), HEAD.into(), files::temporary_name(HEAD), files::temporary_name(MANIFEST)];
        Ok(disk.list()?.iter().all(|name| left.contains(name)) && !has_facts_from(disk, 0, &[])?)
    }

    fn check_sectors(&self, manifest: &Manifest) -> Result<()> {
        // No commit may go to a stand-in. A repair closes that segment.
        if self.bad_sectors.has_one_aside_in(manifest.segment) {
            return Err(damaged("a sector of the log stays unreadable"));
        }
        self.check_sectors_aside()
    }

    /// Turns a read that failed on a bad sector into damage, so that the sector does not keep the device from starting
    /// and from taking revocations. The repair then waits for that sector.
    fn blame_bad_sector<T>(&self, result: Result<T>) -> Result<T> {
        match result {
            Err(StoreError::Io(error))
                if self.bad_sectors.probe_suspects() || self.bad_sectors.has_suspect() =>
            {
                Err(damaged(error.to_string()))
            }
            result => result,
        }
    }

    pub(super) fn start(
        &self,
        manifest: &mut Manifest,
        health: &Arc<Health>,
        packing: Option<&Progress>,
    ) -> Result<(View, Appender)> {
        let mut loaded = load(&*self.disk, manifest, &self.options, health, packing)?;
        self.name_loaded_rosters(&loaded.0, manifest.id);
        self.notice_old_log(manifest, &loaded.0, &mut loaded.1)?;
        if packing.is_none()
            && let Err(error) =
                Progress::remove(&*self.disk).and_then(|()| manifest.remove_discarded(&*self.disk))
        {
            tracing::warn!(%error, "could not tidy up after a compaction");
        }
        Ok(loaded)
    }
}

/// Whether any segment that begins at `start` or later has something in it.
fn has_facts_from(disk: &dyn Disk, start: Position, except: &[Position]) -> Result<bool> {
    for segment in
        SEGMENTS.list(disk)?.into_iter().filter(|segment| *segment >= start && !except.contains(segment))
    {
        if disk.open(&SEGMENTS.name(segment))?.size()? > 0 {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Writes a manifest, with a new, empty segment and its head.
pub(super) fn create(disk: &dyn Disk, manifest: Manifest) -> Result<Manifest> {
    Appender::create_segment(disk, manifest.segment)?;
    Head::create(disk, manifest.id, manifest.segment)?;
    manifest.write(disk)?;
    Ok(manifest)
}

pub(super) fn load(
    disk: &dyn Disk,
    manifest: &Manifest,
    options: &StoreOptions,
    health: &Arc<Health>,
    packing: Option<&Progress>,
) -> Result<(View, Appender)> {
    if let Some(what) = &manifest.damage {
        return Err(damaged(what));
    }
    damage_note::check(disk, manifest)?;
    if has_facts_from(disk, manifest.segment.saturating_add(1), &manifest.discarded)? {
        return Err(damaged("the manifest is older than the log"));
    }
    if manifest.log_checksum_up_to(disk, manifest.indexed)? != manifest.log_checksum {
        return Err(damaged("the log is not the one that was indexed"));
    }
    let mut view = View::open(disk, manifest, options, health.clone())?;
    if manifest.indexing.lacks_kinds {
        view.backfill_kinds()?;
    }
    let (head, is_sure) = Head::read(disk)?;
    let mut appender =
        Appender::open(disk, options, manifest.id, manifest.segment, head.end.max(manifest.indexed))?;
    if !head.fits(disk, manifest)? {
        return Err(damaged("the log is not the one that was acknowledged"));
    }
    let unacknowledged = whole_commits_after(disk, manifest, options, &appender)?;
    let whole = appender.end() + unacknowledged.len() as u64;
    let written = manifest.segment + files::open(disk, &SEGMENTS.name(manifest.segment))?.size()?;
    if written > whole {
        if options.second_head.as_ref().is_some_and(|second| second.end_of(manifest.id) > whole) {
            return Err(damaged("the log ends in part of a commit that was acknowledged"));
        }
        check_torn(disk, manifest, whole..written, is_sure)?;
    }
    if !unacknowledged.is_empty() {
        // These records may be only in the page cache, which a failed sync can even mark clean, so write them again.
        appender
            .overwrite_tail(&unacknowledged)?
            .map_err(|error| damaged(format!("{NOT_REWRITTEN}: {error}")))?;
    }
    let first = read_ahead(&view, manifest.indexed..appender.end(), options.verify_threads)?;
    let rest = view.log.records(first.last().map_or(manifest.indexed, Record::end), appender.end());
    for record in first.into_iter().map(Ok).chain(rest.verified(options.verify_threads)) {
        view.index_record(&record?)?;
    }
    // A disk that takes no write must not keep the device from handing on its revocations, and the next append discards
    // the tail anyway. But every commit needs the end of the log, so that must be readable.
    appender.discard_tail().or_else(|_| appender.log_checksum().map(drop))?;
    // Make the manifest that was read durable before removing the tables that another one may name.
    disk.sync_names()?;
    manifest.remove_other_tables(disk, packing)?;
    Ok((view, appender))
}

/// The first records of the unflushed tail, or none if that is short. Unpacking and indexing a record reads a few
/// scattered pages, and from a cold disk each read would wait for the one before. So several threads make most of them.
fn read_ahead(view: &View, unflushed: Range<Position>, threads: usize) -> Result<Vec<Record>> {
    /// Some 40 facts.
    const STRETCH_BYTES: u64 = 8 << 10;
    /// Enough for the usual facts that a store leaves unflushed while its disk has room.
    const MOST_STRETCHES: usize = 32;
    /// More would cost a warm start more than they save a cold one.
    const MOST_THREADS: usize = 4;
    if threads <= 1 || unflushed.end.saturating_sub(unflushed.start) < 4 * STRETCH_BYTES {
        return Ok(Vec::new());
    }
    let read = |stretch: Result<Records>| -> Result<Vec<Record>> {
        let records: Vec<_> = stretch?.verified(1).try_collect()?;
        for via in records.iter().filter_map(|record| record.fact.via()).filter(|via| *via != view.network) {
            view.link(&via)?;
        }
        // Each roster is compared with the versions beside it.
        for roster in records.iter().filter_map(|record| record.fact.as_roster()) {
            for version in [roster.version.wrapping_sub(1), roster.version.wrapping_add(1)] {
                view.first_of_version(&roster.team, version)?;
            }
        }
        Ok(records)
    };
    let stretches = view.log.records(unflushed.start, unflushed.end).in_stretches(STRETCH_BYTES);
    let read = map_pipelined(threads.min(MOST_THREADS), stretches.take(MOST_STRETCHES), read);
    read.into_iter().flatten_ok().collect()
}

/// Fails with damage if the bytes behind the last whole commit may be more than a torn write.
fn check_torn(disk: &dyn Disk, manifest: &Manifest, rest: Range<Position>, is_head_sure: bool) -> Result<()> {
    // The log has been read since the first try, so a second failure is no outage.
    if !is_head_sure && !matches!(Head::read(disk)?, (head, true) if head.end <= rest.start) {
        return Err(damaged("the log ends in part of a commit, and a copy of the head is lost"));
    }
    let mut records = manifest.open_log(disk, Health::silent())?.records(rest.start, rest.end);
    let mut has_ended_one = false;
    while let Some(record) = records.salvage()? {
        if has_ended_one {
            // Commits may share a write, of which a power cut can keep the later sectors alone.
            return match has_blank_sector(disk, manifest, rest.start..record.at)? {
                true => Ok(()),
                false => Err(damaged("the log goes on behind a commit that is corrupt")),
            };
        }
        has_ended_one = record.ends_commit;
    }
    Ok(())
}

/// Whether some sector of the open segment ends within `range`, and has only zeros there, like one that was never written.
fn has_blank_sector(disk: &dyn Disk, manifest: &Manifest, range: Range<Position>) -> Result<bool> {
    const SMALLEST_SECTOR: u64 = 512;
    let segment = files::open(disk, &SEGMENTS.name(manifest.segment))?;
    let (start, end) = (range.start - manifest.segment, range.end - manifest.segment);
    for sector in start / SMALLEST_SECTOR..end / SMALLEST_SECTOR {
        let (from, to) = (start.max(sector * SMALLEST_SECTOR), (sector + 1) * SMALLEST_SECTOR);
        if files::read(&*segment, from, (to - from) as usize)?.iter().all(|byte| *byte == 0) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The commits that reached the log but not the head. Keeping them makes it harmless if the head is an old
/// copy. Damage here passes for a torn write, so they are verified, [as in a repair](super::recovery::salvage).
fn whole_commits_after(
    disk: &dyn Disk,
    manifest: &Manifest,
    options: &StoreOptions,
    appender: &Appender,
) -> Result<Vec<u8>> {
    // A torn record is expected here, so this reader reports to nobody.
    let log = manifest.open_log(disk, Health::silent())?;
    let intact =
        log.records(appender.end(), Position::MAX).map_while(|record| unless_damaged(record).transpose());
    let records = intact.collect::<Result<Vec<_>>>()?;
    let facts: Vec<_> = records.iter().map(|record| record.fact.clone()).collect();
    let checked = verify_on(options.verify_threads, manifest.network, &facts);
    let well_signed = &records[..checked.iter().take_while(|fact| fact.is_ok()).count()];
    let whole = well_signed.iter().rfind(|record| record.ends_commit).map_or(appender.end(), Record::end);
    let segment = files::open(disk, &SEGMENTS.name(manifest.segment))?;
    files::read(&*segment, appender.end() - manifest.segment, (whole - appender.end()) as usize)
}
