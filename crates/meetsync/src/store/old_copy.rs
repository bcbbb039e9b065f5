//! Tells an old copy of the store from a store that was only moved, by the second folder's
//! [acknowledgement](super::head).
//!
//! The acknowledgement goes on showing a loss until that loss is mended. A commit first replaces it by one that names
//! no store, and then by one that is ahead of the old copy. So it shows the loss again if the same copy is restored
//! once more, which erases the manifest's record of the loss.

use super::appender::Appender;
use super::error::{Result, damaged};
use super::head::Head;
use super::manifest::Manifest;
use super::{ManifestCache, Store, View, files, roster_names};
use crate::platform::Disk;

const OLD_COPY: &str = "this store is an old copy, and lacks facts that it had acknowledged";
/// An empty file, which a store gets once the second folder durably names it. If that folder later names another store,
/// the other store has run in between, and this one lacks what the other acknowledged.
const PAIRED: &str = "paired";

impl Store {
    /// Notes a loss if the second folder knows of a longer log. The store is sound, and needs no repair.
    pub(super) fn notice_old_log(&self, manifest: &mut Manifest, appender: &mut Appender) -> Result<()> {
        let own = appender.head();
        let other = Head::known_to(self.options.second_disk.as_deref()).filter(|known| *known != own);
        if other.is_some_and(|other| other.store == own.store && other.end > own.end) {
            tracing::warn!("{OLD_COPY}, so it must catch up again");
            appender.is_second_folder_ahead = true;
            if !manifest.losses.is_unmended {
                self.with_reserve(|| manifest.update(&*self.disk, Manifest::note_loss))
                    .map_err(|_| damaged(OLD_COPY))?;
                *self.manifest_cache.write() = ManifestCache::of(manifest);
            }
        }
        *self.other_acknowledgement.lock() = other;
        Ok(())
    }

    /// Records a loss if the second folder knows of another store, or if this store is a copy and the second folder
    /// knows of a log that continued differently. A store that is new, or has just been provisioned, has rightly taken
    /// the other's place.
    pub(crate) fn notice_other_log(&self, view: &View, has_broken_stamp: bool) -> Result<()> {
        let other = *self.other_acknowledgement.lock();
        if let Some(other) = other {
            if self.has_unmended_loss() {
                return Ok(());
            }
            let is_displaced = other.store != self.lineage().store && files::is_there(&*self.disk, PAIRED)?;
            let is_copy = self.is_copy || has_broken_stamp;
            if is_displaced || (is_copy && !other.fits(&*self.disk, &self.manifest.lock())?) {
                tracing::warn!("{OLD_COPY}, so it must catch up again");
                return self.mark_lost_facts(view);
            }
        }
        self.replace_other_acknowledgement();
        Ok(())
    }

    /// Has the second folder name this store. If that fails, the next start or catching up tries again.
    pub(super) fn replace_other_acknowledgement(&self) {
        let is_unpaired =
            self.options.second_disk.is_some() && !files::is_there(&*self.disk, PAIRED).unwrap_or(true);
        if (is_unpaired || self.other_acknowledgement.lock().is_some())
            && self.appender.lock().as_mut().is_some_and(Appender::acknowledge_in_second_folder)
        {
            *self.other_acknowledgement.lock() = None;
            if is_unpaired && let Err(error) = self.disk.create(PAIRED) {
                tracing::debug!(%error, "could not note that the second folder names this store");
            }
        }
    }
}

/// Moves the acknowledgement along with a second copy that moves. Either folder may be the later one, so the
/// acknowledgement that stays is the one that shows more of a loss in the store on `disk`.
pub fn carry_over_acknowledgement(disk: &dyn Disk, from: &dyn Disk, to: &dyn Disk) -> Result<()> {
    let Some(former) = Head::known_to(Some(from)) else { return Ok(()) };
    // A wiped store needs the names of rosters in that file all the more.
    let own = Head::read(disk).ok().map(|(own, _)| own);
    let weight =
        |it: Head| own.map(|own| (it.store == own.store && it.end > own.end, it.store != own.store, it.end));
    match Head::known_to(Some(to)) {
        Some(present) if weight(present) >= weight(former) => Ok(()),
        _ => roster_names::copy(from, to),
    }
}
