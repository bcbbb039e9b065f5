//! Starting from a snapshot, since millions of facts take hours by radio.

use std::path::Path;
use std::sync::Arc;

use meetsync::Provenance;
use meetsync::fact::{FactId, Key};
use meetsync::platform::Folder;
use meetsync_admin::{Audit, DeviceExt, SnapshotInfo};

use super::{Device, platform};
use crate::Settings;
use crate::error::{AppError, MeetsyncError, Result};

/// Hears how far `provision` or the conversion of a store has come, on the calling thread.
#[uniffi::export(with_foreign)]
pub trait Progress: Send + Sync {
    fn on_progress(&self, bytes_done: u64, bytes_in_all: u64) -> Result<(), AppError>;
}

pub(super) fn reporting_to(progress: Option<Arc<dyn Progress>>) -> impl FnMut(u64, u64) {
    move |done, in_all| {
        if let Some(Err(error)) = progress.as_ref().map(|progress| progress.on_progress(done, in_all)) {
            tracing::warn!(%error, "a progress listener failed");
        }
    }
}

/// Fills the empty `folder` from a snapshot of `network`, verifying every fact. Then open a device on that folder. The
/// store counts as caught up only if a trusted device that had caught up signed the snapshot. If the call fails or the
/// app is killed, the folder counts as empty, so try again.
///
/// Give `fresh_key` if the folder is for a key that has never had one, as with `Device.join`, and never after a wipe.
/// The device then believes what the snapshot says about its own chain. It needs no independent witness if a key above
/// it signed the snapshot after its enrollment.
// `fresh_key` is off by default, since a wiped device that claimed it could be misled by a thief's snapshot. Its gain
// was not measured. See journal/bugs/bug-17-coming-back.md.
#[uniffi::export(default(progress = None, settings = None, fresh_key = None))]
pub fn provision(
    folder: String,
    snapshot: String,
    network: FactId,
    progress: Option<Arc<dyn Progress>>,
    settings: Option<Settings>,
    fresh_key: Option<Key>,
) -> Result<()> {
    let source = Folder::read_only(Path::new(&snapshot));
    let source = Arc::new(source.map_err(|error| MeetsyncError::in_folder(&snapshot, &error))?);
    if SnapshotInfo::read(source.clone())?.charter.id() != network {
        return Err(MeetsyncError::invalid("the snapshot is of another network; take one from this network"));
    }
    let (platform, settings) = (platform(&folder, &settings)?, Settings::resolve(settings));
    let progress = &mut reporting_to(progress);
    match fresh_key {
        Some(key) => meetsync::provision_fresh_key(&platform, source, key, &settings, progress)?,
        None => meetsync::provision(&platform, source, Provenance::Outside, &settings, progress)?,
    };
    Ok(())
}

#[uniffi::export]
impl Device {
    /// Records the operator's statement that this device has forgotten no revocation. It is meant for a device that can
    /// meet no suitable witness. **After a wipe or a restore that statement may be false**, and revoked keys are then
    /// trusted again.
    pub fn declare_current(&self) -> Result<()> {
        Ok(self.inner()?.declare_current()?)
    }

    /// Records the operator's statement that this device has again been given every revocation that a full or damaged
    /// disk dropped, and every roster that it has missed. **If the statement is false**, the device trusts the keys
    /// whose revocations it still lacks, and allows the members whose removals it still lacks.
    pub fn declare_handed_in_again(&self) -> Result<()> {
        Ok(self.inner()?.declare_handed_in_again()?)
    }

    /// Call this before deleting the folder, as for a `provision`. It throws while a sector of the store is unreadable,
    /// since that sector may come back with the only copy of a revocation. In that case, delete the folder only if a
    /// person says so.
    pub fn check_replaceable(&self) -> Result<()> {
        Ok(self.inner()?.check_replaceable()?)
    }

    /// Drops the facts that are cut off, but no revocation, and says how many. It is the cure for `NoRoom` once the
    /// thieves that filled a subtree are revoked. It needs room for a second copy of what stays. If it drops any,
    /// meetings are cut, cursors are void, and the device is stale until its next meeting.
    #[uniffi::method(default(progress = None))]
    pub fn compact(&self, progress: Option<Arc<dyn Progress>>) -> Result<u64> {
        let compaction = self.inner()?.compact(&mut reporting_to(progress));
        self.background.bell().ring();
        Ok(compaction?.dropped_facts)
    }

    /// Verifies every fact, recomputes every verdict, and checks the index against both. That takes minutes for
    /// millions of facts. If it throws for damage, call it again after the repair.
    #[uniffi::method(default(progress = None))]
    pub fn audit(&self, progress: Option<Arc<dyn Progress>>) -> Result<Audit> {
        Ok(self.inner()?.audit(&mut reporting_to(progress))?)
    }

    /// Writes a snapshot into an empty folder, for `provision`. It holds no secret key. A device that has
    /// caught up signs it, so the `KeyStore` is called.
    pub fn snapshot(&self, folder: String) -> Result<()> {
        let to =
            Folder::lock(Path::new(&folder)).map_err(|error| MeetsyncError::in_folder(&folder, &error))?;
        Ok(self.inner()?.snapshot(&to)?)
    }
}
