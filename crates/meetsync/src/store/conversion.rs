//! Converting the store of an earlier release, in two steps that are each safe against a crash.
//!
//! First a repair replaces the index, and the store is of this format. Then the log is written again, packed, as by a
//! compaction that drops nothing. That step only saves room, so it waits for a later start if there is too little.

use super::Store;
use super::compaction::Keep;
use super::error::{Result, StoreError};

/// The packed log and its index are written beside the old ones, and take this share of the old log at most: a
/// store of admins and devices alone gains nothing.
const USUAL_ROOM_PERCENT: u64 = 85;

impl Store {
    /// `progress` gets the bytes of the log done and the bytes in all, which count once for each step.
    pub(super) fn convert(&self, progress: &mut dyn FnMut(u64, u64)) -> Result<()> {
        if self.manifest.lock().indexing.awaits_conversion {
            self.repair(&mut |done, all| progress(done, 2 * all))?;
            self.jobs.lock().mended = None;
        }
        let Some(view) = self.view().ok().filter(|_| self.manifest.lock().indexing.has_unconverted_records)
        else {
            return Ok(());
        };
        let packed = if self.has_room_for(view.log.bytes_before(view.end) / 100 * USUAL_ROOM_PERCENT) {
            self.rewrite_log(Keep::All, &mut |done, all| progress(all + done, 2 * all)).map(drop)
        } else {
            Err(StoreError::Full)
        };
        if let Err(error) = packed {
            tracing::warn!(%error, "the store works, but its facts are not packed yet; the next start tries again");
        }
        Ok(())
    }
}
