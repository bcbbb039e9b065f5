//! Decides at a start whether this store continues the last one, by the second folder's [acknowledgement](super::head).
//!
//! The acknowledgement goes on showing a loss until that loss is mended. A commit first replaces it by one that names
//! no store, and then by one that is ahead of the old copy. So it shows the loss again if the same copy is restored
//! once more, which erases the manifest's record of the loss.

use std::cmp::Ordering;

use super::appender::Appender;
use super::error::{Result, damaged};
use super::head::Head;
use super::log::LogChecksum;
use super::manifest::Manifest;
use super::roster_names::{Check, NamesFile, Summary};
use super::{ManifestCache, Store, View, files, unfinished};
use crate::platform::Disk;

const OLD_COPY: &str = "this store is an old copy, and lacks facts that it had acknowledged";
/// An empty file, which a store gets once the second folder durably names it. If that folder later names another store,
/// the other store has run in between, and this one lacks what the other acknowledged.
const PAIRED: &str = "paired";

/// How a store relates to the one that last ran with its second folder.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Continuity {
    /// The second folder has this store's head, or says nothing against it. There is no other head to replace.
    Settled,
    /// The second folder's head is an earlier point of this log.
    Continues,
    /// That head is of this store, but the log has been rewritten since, or cannot be read there.
    Unproven,
    /// This store has rightly taken another's place, and may lack some of its rosters.
    Replaces,
    /// This store lacks facts that the device has acknowledged.
    Lacks,
    /// The same, and its log is the shorter one.
    FallsShort,
}

impl Store {
    /// The one place that decides this. `own` is the head of `view`, and `second` is what the second folder says.
    fn continuity_of(
        &self,
        manifest: &Manifest,
        view: &View,
        own: Head,
        (second, summary): (Option<Head>, Summary),
    ) -> Result<Continuity> {
        // Only a fresh key, or catching up, shows that a new store has lost nothing that matters.
        let successor = match manifest.caught_up || manifest.made_with.is_some() {
            true => Continuity::Replaces,
            false => Continuity::Lacks,
        };
        let Some(second) = second else {
            let is_new = summary.check(own.store) != Check::Done && unfinished::is_untried(&*self.disk)?;
            return Ok(if is_new { successor } else { Continuity::Settled });
        };
        Ok(match second {
            _ if second == own => Continuity::Settled,
            Head { store, .. } if store != own.store && files::is_there(&*self.disk, PAIRED)? => {
                Continuity::Lacks
            }
            Head { store, end: 0, .. } if store != own.store => Continuity::Replaces,
            Head { store, .. } if store != own.store => successor,
            Head { end: 0, .. } => Continuity::Continues,
            Head { end, .. } if end > own.end => Continuity::FallsShort,
            Head { end, log_checksum, .. }
                if end <= manifest.rebuilt_at || log_checksum == LogChecksum::default() =>
            {
                Continuity::Unproven
            }
            Head { end, log_checksum, .. } => match view.log.last_checksum_before(end) {
                Ok(found) if found == log_checksum => Continuity::Continues,
                Ok(_) => Continuity::Lacks,
                Err(_) => Continuity::Unproven,
            },
        })
    }

    /// Compares a store that has just been loaded with the second folder, before any commit can overwrite that folder's
    /// head. If the folder cannot be read, that is left to [`Self::notice_other_log`].
    pub(super) fn notice_old_log(
        &self,
        manifest: &mut Manifest,
        view: &View,
        appender: &mut Appender,
    ) -> Result<()> {
        let second = self.options.second_head.as_ref().filter(|_| self.continuity.lock().is_none());
        let Some((second, said)) = second.and_then(|second| Some((second, second.summary()?))) else {
            return Ok(());
        };
        let (own, is_other_store) = (appender.head(), said.0.is_none_or(|head| head.store != manifest.id));
        let continuity = self.continuity_of(manifest, view, own, said)?;
        match continuity {
            Continuity::Settled | Continuity::Continues => {}
            _ if is_other_store => second.demand(own.store, Check::AfterReplacing),
            _ => second.demand(own.store, Check::NamesOnly),
        }
        if continuity == Continuity::FallsShort {
            tracing::warn!("{OLD_COPY}, so it must catch up again");
            appender.is_second_folder_ahead = true;
            if !manifest.losses.is_unmended || manifest.losses.has_uncopied {
                self.with_reserve(|| manifest.update(&*self.disk, Manifest::note_loss))
                    .map_err(|_| damaged(OLD_COPY))?;
                *self.manifest_cache.write() = ManifestCache::of(manifest);
            }
        }
        *self.continuity.lock() = Some(continuity);
        Ok(())
    }

    /// Acts on that comparison: it records a loss, or else has the second folder name this store. It fails while the
    /// second folder's head cannot be read, since that head may show a loss.
    pub(crate) fn notice_other_log(&self, view: &View) -> Result<()> {
        let Some(second) = &self.options.second_head else { return Ok(()) };
        if self.continuity.lock().is_none() {
            let (mut manifest, mut appender) = (self.manifest.lock(), self.appender.lock());
            let (view, appender) = (self.view()?, appender.as_mut().ok_or_else(|| damaged(OLD_COPY))?);
            second.open(manifest.id)?;
            self.name_loaded_rosters(&view, manifest.id);
            self.notice_old_log(&mut manifest, &view, appender)?;
        }
        let continuity = *self.continuity.lock();
        match continuity {
            Some(Continuity::Lacks) if self.has_uncopied() => self.mark_lost_facts(view)?,
            _ if self.has_unmended_loss() && !self.is_continuity_settled() => {}
            Some(Continuity::Lacks) => {
                tracing::warn!("{OLD_COPY}, so it must catch up again");
                self.mark_lost_facts(view)?
            }
            _ => self.replace_other_acknowledgement(),
        }
        Ok(())
    }

    /// Whether it has ever noticed a loss, and so may lack cut-off facts that the device has had.
    pub(crate) fn has_had_loss(&self) -> bool {
        self.manifest_cache.read().losses.has_had_any
    }

    /// Whether its log has the revocations that neither the second copy nor the write-ahead log could take.
    pub(crate) fn has_uncopied(&self) -> bool {
        self.manifest_cache.read().losses.has_uncopied
    }

    pub(crate) fn mark_uncopied(&self, view: &View) -> Result<()> {
        self.update_manifest(view, |manifest| manifest.losses.has_uncopied = true)
    }

    pub(super) fn is_continuity_settled(&self) -> bool {
        *self.continuity.lock() == Some(Continuity::Settled)
    }

    /// Has the second folder name this store. If that fails, the next start or catching up tries again.
    pub(super) fn replace_other_acknowledgement(&self) {
        if self.continuity.lock().is_none() {
            return;
        }
        let is_unpaired = !files::is_there(&*self.disk, PAIRED).unwrap_or(false);
        if (is_unpaired || !self.is_continuity_settled())
            && self.appender.lock().as_mut().is_some_and(Appender::acknowledge_in_second_folder)
        {
            *self.continuity.lock() = Some(Continuity::Settled);
            // Without that file, this store would pass for a new one after another has run. Its names are checked even then.
            if is_unpaired && let Err(error) = self.disk.create(PAIRED) {
                tracing::debug!(%error, "could not note that the second folder names this store");
            }
        }
    }
}

/// Moves the acknowledgement along with a second copy that moves. Either folder may be the later one, so the names of
/// both stay, with the head that shows more of a loss in the store on `disk`. `is_in_use` says that `from` has not been
/// marked as out of use.
pub fn carry_over_acknowledgement(
    disk: &dyn Disk,
    from: &dyn Disk,
    to: &dyn Disk,
    is_in_use: bool,
) -> Result<()> {
    let (former, present) = (NamesFile::read(from)?, NamesFile::read(to)?);
    let own = Head::read(disk).ok().map(|(own, _)| own);
    let weight = |file: &NamesFile| {
        let loss = |(it, own): (Head, Head)| {
            (it.store == own.store && it.end > own.end, it.store != own.store, it.end)
        };
        (file.head().is_some(), file.head().zip(own).map(loss))
    };
    let store = own.map(|own| own.store);
    let united = match weight(&former).cmp(&weight(&present)) {
        Ordering::Less => present.united_with(&former, is_in_use, store),
        Ordering::Equal if !is_in_use => present.united_with(&former, false, store),
        _ => former.united_with(&present, !present.is_empty() || !is_in_use, store),
    };
    if united == present { Ok(()) } else { united.write(to) }
}
