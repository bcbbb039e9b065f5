//! The **progress note**: how far a repair or a conversion has got, so that the next start goes on from there.
//!
//! It is written only once all that it names is durable. It only saves work: if it is missing, or the store is not as
//! it was then, the job begins again.

use serde::{Deserialize, Serialize};

use super::reindexing::Reindexed;
use crate::platform::Disk;
use crate::store::error::{Result, StoreError};
use crate::store::log::{LogChecksum, Position, SEGMENTS, log_checksum_at};
use crate::store::manifest::{Header, Indexing};
use crate::store::view::View;
use crate::store::{STORE_FORMAT, StoreId, files};

const NOTE: &str = "progress";

#[derive(Serialize, Deserialize)]
pub(in crate::store) struct Progress {
    pub stage: Stage,
    /// The log is done up to here.
    pub at: Position,
    /// The index of that part.
    pub indexing: Indexing,
}

#[derive(Serialize, Deserialize)]
pub(in crate::store) enum Stage {
    Restoring,
    Repairing(Reindexed),
    Converting,
    /// `at` lies in the new log.
    Packing(Packed),
    /// Between restoring and repairing: the log is durable up to `at`.
    Syncing,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::store) struct Packed {
    /// How much of the old log has been copied.
    pub taken: Position,
    pub log_checksum: LogChecksum,
    /// The old log has had records of format 12, so the records that would have referred to them were stored
    /// whole. Pack them now.
    pub packs_all: bool,
    /// The length of the gap for undecodable records, with which the new log begins.
    pub carried_bytes: u64,
}

/// The format, the store, and its last repair or compaction.
pub(in crate::store) type Owner = (u32, StoreId, Position);

pub(in crate::store) fn owner(manifest: &Header) -> Owner {
    (STORE_FORMAT, manifest.id, manifest.rebuilt_at)
}

impl Progress {
    /// For a view whose memtable is empty.
    pub fn of(stage: Stage, at: Position, view: &View) -> Self {
        let mut indexing = Indexing::default();
        indexing.take_index_of(view);
        Self { stage, at, indexing }
    }

    pub fn read(disk: &dyn Disk, manifest: &Header) -> Option<Self> {
        let bytes = files::read_whole(disk, NOTE).ok()?;
        let (noted, outline, progress): (Owner, u32, Self) = postcard::from_bytes(&bytes).ok()?;
        let mut numbers = progress.indexing.tables.iter().copied().chain([progress.at]);
        let is_current = noted == owner(manifest)
            && numbers.all(files::is_in_range)
            && outline == outline_of_log(disk, progress.at).ok()?;
        is_current.then_some(progress)
    }

    pub fn write(&self, disk: &dyn Disk, owner: Owner) -> Result<()> {
        let note = (owner, outline_of_log(disk, self.at)?, self);
        match files::write_whole(disk, NOTE, postcard::to_stdvec(&note).map_err(std::io::Error::other)?) {
            // The job goes on without its note, since its own files may fit all the same.
            Err(StoreError::Full) => Ok(()),
            written => written,
        }
    }

    pub fn remove(disk: &dyn Disk) -> Result<()> {
        files::remove_if_there(disk, NOTE)
    }
}

/// Changes if a file of the log before `end` comes or goes, is cut short, or is replaced by another copy.
fn outline_of_log(disk: &dyn Disk, end: Position) -> Result<u32> {
    let mut hasher = crc32fast::Hasher::new();
    for segment in SEGMENTS.list(disk)?.into_iter().filter(|segment| *segment < end) {
        let file = files::open(disk, &SEGMENTS.name(segment))?;
        let len = file.size()?.min(end - segment);
        if len > 0 {
            hasher.update(&[segment.to_le_bytes(), len.to_le_bytes()].concat());
            hasher.update(&log_checksum_at(&*file, len)?);
        }
    }
    Ok(hasher.finalize())
}
