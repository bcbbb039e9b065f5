//! The **damage note**: a small file that is written as soon as damage is found, so that a restart does not forget it.
//!
//! The manifest records it too, but only once a repair begins: whoever finds damage may hold the manifest's lock.

use std::sync::Arc;

use crate::platform::Disk;
use crate::store::error::{Result, damaged, unless_damaged};
use crate::store::health::Health;
use crate::store::log::Position;
use crate::store::manifest::Header;
use crate::store::{StoreId, files};

const NOTE: &str = "damage";

/// The store's id, the position of its last repair or compaction, and the damage. A note from before that repair or
/// compaction says nothing.
type Note = (StoreId, Position, String);

/// From now on, damage that `health` learns of is noted.
pub fn keep(disk: &Arc<dyn Disk>, manifest: &Header, health: &Health) {
    let (disk, id, rebuilt_at) = (disk.clone(), manifest.id, manifest.rebuilt_at);
    health.on_damage(Box::new(move |what| {
        let note: Note = (id, rebuilt_at, what.to_owned());
        if let Ok(bytes) = postcard::to_stdvec(&note)
            && files::write_whole(&*disk, NOTE, bytes).is_err()
            // An empty note takes no room, so even a full disk may take it.
            && let Err(error) = disk.create(NOTE).and_then(|_| disk.sync_names())
        {
            tracing::warn!(%error, "could not note the damage, so a restart may forget it");
        }
    }));
}

/// Fails with the damage that was noted, if any.
pub fn check(disk: &dyn Disk, manifest: &Header) -> Result<()> {
    if unless_damaged(files::open(disk, NOTE))?.is_none() {
        return Ok(());
    }
    match files::read_note::<Note>(disk, NOTE) {
        Some((id, rebuilt_at, _)) if (id, rebuilt_at) != (manifest.id, manifest.rebuilt_at) => Ok(()),
        Some((.., what)) => Err(damaged(what)),
        None => Err(damaged("an earlier run has found damage")),
    }
}

pub fn remove(disk: &dyn Disk) -> Result<()> {
    files::remove_if_there(disk, NOTE)
}
