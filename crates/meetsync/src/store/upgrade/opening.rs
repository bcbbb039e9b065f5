//! What opening a store does if an earlier release has written it, in the order of the calls.

use std::sync::atomic::Ordering;

use super::manifests::FIRST_OF_TODAYS_LAYOUT;
use crate::platform::Disk;
use crate::store::error::{Result, unless_damaged};
use crate::store::manifest::{MANIFEST, Manifest};
use crate::store::{STORE_FORMAT, Store, files};

/// The format that the manifest had when it was read, unless that is today's.
#[derive(Clone, Copy)]
pub struct EarlierFormat(Option<u32>);

impl EarlierFormat {
    pub fn of(read: &Result<(Manifest, u32)>) -> Self {
        Self(read.as_ref().ok().map(|(_, format)| *format).filter(|format| *format < STORE_FORMAT))
    }

    pub fn is_some(self) -> bool {
        self.0.is_some()
    }

    fn lacks_wal(self) -> bool {
        self.0.is_some_and(|format| format < FIRST_OF_TODAYS_LAYOUT)
    }
}

impl Manifest {
    /// Whether the store's folder is a copy. A backup from an earlier release has no folder stamp to show that, so the
    /// times of the manifest's file must. They show it until the manifest is next written.
    pub(in crate::store) fn is_copy(&self, disk: &dyn Disk) -> Result<bool> {
        Ok(match unless_damaged(files::open(disk, MANIFEST))? {
            // The second sign can be a false alarm, so it counts only at the upgrade.
            Some(file) => file.is_copy()? || (self.is_unconverted() && file.is_dated_ahead()?),
            None => false,
        })
    }

    /// Leaves the file [`Store::CONFIRMED_AGAIN`], if that is due.
    pub(in crate::store) fn note_earlier_confirmation(&self, disk: &dyn Disk) -> Result<()> {
        if self.is_unconverted() && self.caught_up {
            disk.create(Store::CONFIRMED_AGAIN)?;
        }
        Ok(())
    }

    fn is_unconverted(&self) -> bool {
        self.indexing.awaits_conversion && self.indexing.has_unconverted_records
    }
}

impl Store {
    /// An empty file which says that an earlier release has confirmed this store. It exists from before a conversion
    /// until the device has acted on it.
    pub(crate) const CONFIRMED_AGAIN: &str = "confirmed-again";

    /// Comes before anything else is written, so that no earlier release opens the store from then on.
    pub(in crate::store) fn take_ownership(&self, manifest: &Manifest, format: EarlierFormat) {
        self.claim_format(manifest);
        self.unshare_files(manifest, format.lacks_wal());
    }

    /// Gives the manifest today's format, if it has an earlier one. A disk that takes nothing must not keep the device
    /// from starting, so a failure is tried again before each commit.
    fn claim_format(&self, manifest: &Manifest) {
        if !self.has_earlier_format.load(Ordering::Relaxed) {
            return;
        }
        let claim = || -> Result<()> {
            manifest.write(&*self.disk)?;
            self.has_earlier_format.store(false, Ordering::Relaxed);
            Ok(())
        };
        if let Err(error) = self.with_reserve(claim) {
            tracing::debug!(%error, "could not yet give the store the format of this release");
        }
    }

    /// Tries again to give the manifest today's format, and returns whether no earlier release opens the store now.
    pub(crate) fn has_claimed_format(&self) -> bool {
        // Whoever holds the manifest is about to write it, and may take long.
        if self.has_earlier_format.load(Ordering::Relaxed)
            && let Some(manifest) = self.manifest.try_lock()
        {
            self.claim_format(&manifest);
        }
        !self.has_earlier_format.load(Ordering::Relaxed)
    }
}
