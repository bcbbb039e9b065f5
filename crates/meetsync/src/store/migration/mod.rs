//! All that is known of the stores of earlier releases, but for their records, which may lie anywhere in the log.
//!
//! | formats | step | when |
//! | --- | --- | --- |
//! | 12 to 15 | The manifest gets today's format, so that no earlier release opens the store | first of all |
//! | 12, 13 | The index and the log are made anew ([`conversion`]) | at the start |
//! | 14 | The index gets the entries by kind, and its summary of the revoked keys ([`backfill`]) | at the start |
//! | 12 to 14 | What waited outside the store goes to the home (`revocations/migration/`) | at the start, or once there is room |
//! | 12 to 14 | Each fact's validity is checked again ([`recheck`]) | in maintenance |
//! | 12 to 15 | The second copy's entries get tags (`revocations/second_copy/tags.rs`) | at its next check, once there is room |
//!
//! Every step can be repeated. To extend the present format before it is released, change today's types, see that
//! [`manifests`] still reads the earlier layouts, and freeze its fixture again (`tests/library/frozen/stores.rs`).

mod backfill;
mod conversion;
pub(super) mod manifests;
mod recheck;

use std::sync::atomic::Ordering;

use super::Store;
use super::error::Result;
use super::manifest::Manifest;

impl Store {
    /// Gives the manifest today's format, if it has an earlier one. A disk that takes nothing must not keep the device
    /// from starting, so a failure is tried again before each commit.
    pub(super) fn claim_format(&self, manifest: &Manifest) {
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

    /// Returns whether no earlier release opens the store.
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
