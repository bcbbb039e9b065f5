//! The file that marks a store which is still being filled from a snapshot.
//!
//! Half a store may have a stolen key's enrollment without the revocation, so it is discarded. But release 0.2.0
//! ignores this file. Every release makes the file of [acknowledgements](super::head) before it takes a fact, and
//! provisioning makes none. So a store with that file has been in use, and stays.

use super::error::Result;
use super::files;
use super::head::ACKNOWLEDGEMENT;
use crate::platform::Disk;

/// An empty file.
const MARK: &str = "unfinished";
/// The name of that file from the end of the provisioning until the store has been checked against a second folder.
const UNTRIED: &str = "provisioned";

pub fn mark(disk: &dyn Disk) -> Result<()> {
    Ok(disk.create(MARK).and_then(|_| disk.sync_names())?)
}

pub fn unmark(disk: &dyn Disk) -> Result<()> {
    Ok(disk.rename(MARK, UNTRIED).and_then(|()| disk.sync_names())?)
}

/// Whether the store was provisioned, and so cannot be the one that its second folder has described so far.
pub(super) fn is_untried(disk: &dyn Disk) -> Result<bool> {
    files::is_there(disk, UNTRIED)
}

/// If this fails, a later loss of the second folder's names opens the gap.
pub(super) fn note_tried(disk: &dyn Disk) {
    drop(disk.remove(UNTRIED));
}

pub(super) fn is_marked(disk: &dyn Disk) -> Result<bool> {
    files::is_there(disk, MARK)
}

/// Empties a disk whose provisioning was cut short, unless it has been in use since. The files that it `spares` stay.
pub fn discard(disk: &dyn Disk, spares: fn(&str) -> bool) -> Result<()> {
    let names = disk.list()?;
    if !names.iter().any(|name| name == MARK) {
        return Ok(());
    }
    if !names.iter().any(|name| name == ACKNOWLEDGEMENT) {
        tracing::warn!("a provisioning was cut short, and its store is discarded");
        names.iter().filter(|name| *name != MARK && !spares(name)).try_for_each(|name| disk.remove(name))?;
        disk.sync_names()?;
    }
    Ok(disk.remove(MARK).and_then(|()| disk.sync_names())?)
}
