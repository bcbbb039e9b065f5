//! Converts a store of format 12 or 13, in two steps that are each safe against a crash.
//!
//! The first step replaces the index, which makes the store one of the current format. It leaves the log and
//! the head alone, so a torn commit or damage is handled as at any other start. The second step rewrites the
//! log in today's records, like a compaction that drops nothing. The store works without that, so if it fails it
//! is tried again at a later start. Both note their [progress](crate::store::recovery::progress).

use crate::store::Store;
use crate::store::compaction::Keep;
use crate::store::error::{Result, StoreError, unless_damaged};
use crate::store::health::Health;
use crate::store::log::{Form, Position};
use crate::store::manifest::Manifest;
use crate::store::recovery::progress;
use crate::store::recovery::progress::{Progress, Stage};
use crate::store::view::View;

/// The free space that rewriting asks for, as a percentage of the old log. With the benchmarks' facts the new log
/// takes 45% of one of format 12 and its index 22%, or twice that during a full merge. A store of small facts, or of
/// only admins and devices, can take more. Rewriting then stops when space runs out, and removes what it has
/// written.
const ROOM_PERCENT_FOR_FORMAT_12: u64 = 90;
/// The same room, beside a log that is packed already.
const ROOM_PERCENT_FOR_FORMAT_13: u64 = 225;
const RECORDS_PER_REPORT: usize = 1024;

impl Store {
    /// The first step, if it is due. It reports the first half of `progress`. The new tables cover the same
    /// part of the log as the old ones.
    pub(in crate::store) fn index_afresh(
        &self,
        manifest: &mut Manifest,
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<()> {
        // A repair indexes a damaged store anyway.
        if !manifest.indexing.awaits_conversion || manifest.damage.is_some() {
            return Ok(());
        }
        tracing::info!("converting the store of an earlier release; it is safe to stop this at any point");
        let disk = &*self.disk;
        let earlier = Progress::read(disk, manifest)
            .filter(|it| matches!(it.stage, Stage::Converting) && it.at <= manifest.indexed);
        // The tables of an earlier run may have been damaged since.
        let resumed =
            earlier.map(|earlier| unless_damaged(self.index_log(manifest, Some(earlier), progress)));
        let view =
            resumed.transpose()?.flatten().map_or_else(|| self.index_log(manifest, None, progress), Ok)?;
        manifest.update(disk, |manifest| {
            manifest.indexing.take_index_of(&view);
            manifest.indexing.awaits_conversion = false;
        })
    }

    fn index_log(
        &self,
        manifest: &Manifest,
        earlier: Option<Progress>,
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<View> {
        let disk = &*self.disk;
        let log = manifest.open_log(disk, Health::silent())?;
        let mut view = View::empty(manifest.network, &self.options, log, Health::silent());
        let all = view.log.bytes_before(manifest.indexed);
        // The old index goes first, to make room for the new.
        manifest.remove_other_tables(disk, earlier.as_ref())?;
        if let Some(earlier) = earlier {
            view.open_index(disk, &earlier.indexing)?;
            view.end = earlier.at;
        }
        let flush = |view: &mut View, at: Position| {
            self.flush_privately(view, |view| {
                Progress::of(Stage::Converting, at, view).write(disk, progress::owner(manifest))
            })
        };
        let records = view.log.records(view.end, manifest.indexed).verified(self.options.verify_threads);
        for (count, record) in records.enumerate() {
            let record = record?;
            if count % RECORDS_PER_REPORT == 0 {
                progress(view.log.bytes_before(record.at), 2 * all);
            }
            self.index_privately(&mut view, &record)?;
            if self.is_private_flush_due(&view) {
                flush(&mut view, record.end())?;
            }
        }
        flush(&mut view, manifest.indexed).map(|()| view)
    }

    /// The second step, if it is due. It reports the second half of `progress`.
    pub(in crate::store) fn pack_log(&self, earlier: Option<Progress>, progress: &mut dyn FnMut(u64, u64)) {
        let is_due = self.manifest.lock().indexing.has_unconverted_records;
        let Some(view) = self.view().ok().filter(|_| is_due) else { return };
        let is_packed = matches!(view.records().next(), Some(Ok(first)) if first.form != Form::Unconverted);
        let percent = if is_packed { ROOM_PERCENT_FOR_FORMAT_13 } else { ROOM_PERCENT_FOR_FORMAT_12 };
        let needs_bytes = view.log.bytes_before(view.end) / 100 * percent;
        let has_room = earlier.is_some() || self.has_room_for(needs_bytes);
        if has_room && earlier.is_none() && self.has_undecodable_to_keep(&view).unwrap_or(true) {
            tracing::warn!(
                "the store's facts are not converted yet, since some may wait for lost enrollments"
            );
            return;
        }
        // The old view would keep the old files, and their disk space, for as long as it is held.
        drop(view);
        let packed = if has_room {
            tracing::info!(needs_bytes, "rewriting the store's facts");
            self.rewrite_log(Keep::All, earlier, &mut |done, all| progress(all + done, 2 * all))
        } else {
            Err(StoreError::Full)
        };
        match packed {
            Ok(packed) => tracing::info!(facts = packed.kept_facts, "the store is converted"),
            Err(error) => tracing::warn!(
                %error,
                needs_bytes,
                "the store works, but its facts are not converted yet; the next start tries again"
            ),
        }
    }
}
