//! The manifest: which files make up the store. Replacing it is what puts a new file in force.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::STORE_FORMAT;
use super::backlog::Backlog;
use super::error::{Result, StoreError, damaged};
use super::files;
use super::index::RUNS;
use super::log::{Extent, Position, SEGMENTS, history_at};
use super::subtree::Subtree;
use crate::fact::{Date, NetworkId};
use crate::platform::Disk;

const MANIFEST: &str = "manifest";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    pub network: NetworkId,
    /// The parts of the log that are never written again.
    pub closed: Vec<Extent>,
    /// The segment that is being written.
    pub segment: Position,
    /// Oldest first.
    pub runs: Vec<u64>,
    /// The runs' fingerprint. Their numbers do not identify them, since a crash or a wipe frees those again.
    pub fingerprint: u64,
    /// The runs cover the log up to here. The rest is indexed afresh at each start.
    pub indexed: Position,
    /// Tells the log up to there from an old copy that went another way, which the runs would misread.
    pub history: u32,
    /// What was left to do to the index when the last run was written.
    pub backlog: Arc<Backlog>,
    /// The store has held all that a peer held, and lost nothing since.
    pub caught_up: bool,
    /// It has caught up only from peers in this branch.
    pub doubted: Option<Subtree>,
    /// Damage that was found and is not yet mended, so that a restart does not forget it.
    pub damage: Option<String>,
    /// The subtrees that have neared their allowances. Only a hint, which saves searching the tree for them.
    pub watched: Vec<Watched>,
}

/// A subtree that neared its allowance, what it cost then, and when that was.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watched {
    pub subtree: Subtree,
    pub cost: u64,
    pub since: Date,
}

impl Manifest {
    pub fn empty(network: NetworkId) -> Self {
        Self {
            format: STORE_FORMAT,
            network,
            closed: Vec::new(),
            segment: 0,
            runs: Vec::new(),
            fingerprint: 0,
            indexed: 0,
            history: 0,
            backlog: Arc::default(),
            caught_up: false,
            doubted: None,
            damage: None,
            watched: Vec::new(),
        }
    }

    pub fn damaged_by(self, what: String) -> Self {
        Self { damage: Some(what), ..self }
    }

    pub fn read(disk: &dyn Disk) -> Result<Self> {
        let bytes = files::read_whole(disk, MANIFEST)?;
        if postcard::take_from_bytes::<u32>(&bytes).is_ok_and(|(format, _)| format != STORE_FORMAT) {
            return Err(StoreError::Foreign);
        }
        postcard::from_bytes(&bytes)
            .ok()
            .filter(Self::is_in_range)
            .ok_or_else(|| damaged("the manifest is malformed"))
    }

    fn is_in_range(&self) -> bool {
        let extents = self.closed.iter().flat_map(|extent| [extent.segment, extent.start, extent.end]);
        extents.chain([self.segment, self.indexed]).chain(self.runs.iter().copied()).all(files::is_in_range)
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        let bytes = postcard::to_stdvec(self).map_err(std::io::Error::other)?;
        files::write_whole(disk, MANIFEST, bytes)
    }

    /// Changes the manifest on disk, and then here.
    pub fn update(&mut self, disk: &dyn Disk, change: impl FnOnce(&mut Self)) -> Result<()> {
        let mut changed = self.clone();
        change(&mut changed);
        changed.write(disk)?;
        *self = changed;
        Ok(())
    }

    pub fn extents(&self) -> Vec<Extent> {
        self.closed.iter().copied().chain([Extent::open_ended(self.segment)]).collect()
    }

    /// Sums up the log before `end` by the last checksum of each extent.
    pub fn history_up_to(&self, disk: &dyn Disk, end: Position) -> Result<u32> {
        self.extents().iter().filter(|extent| extent.start < end).try_fold(0u32, |sum, extent| {
            let segment = files::open(disk, &SEGMENTS.name(extent.segment))?;
            let last = history_at(&*segment, extent.end.min(end).saturating_sub(extent.segment))?;
            Ok(sum.wrapping_add(u32::from_le_bytes(last)))
        })
    }

    /// Removes the runs that an interrupted merge or repair left. It removes no segment.
    pub fn remove_other_runs(&self, disk: &dyn Disk) -> Result<()> {
        for number in RUNS.list(disk)?.into_iter().filter(|number| !self.runs.contains(number)) {
            disk.remove(&RUNS.name(number))?;
        }
        Ok(())
    }
}
