//! Snapshots: a store's immutable files under other names, with a manifest and the charter.

use std::sync::Arc;

use super::appender::Appender;
use super::error::{Result, StoreError, damaged};
use super::health::Health;
use super::index::RUNS;
use super::log::{Extent, Log, Position, Records, SEGMENTS};
use super::manifest::Manifest;
use super::{Store, files, opening};
use crate::fact::Fact;
use crate::platform::{self, Disk};

const CHARTER: &str = "charter";

impl Store {
    /// Writes a snapshot of all that is held to an empty disk.
    pub fn snapshot(&self, to: &dyn Disk, charter: &Fact) -> Result<()> {
        if !to.list()?.is_empty() {
            return Err(StoreError::NotEmpty);
        }
        loop {
            let view = self.view()?;
            if view.unsealed > 0 {
                self.seal(&view)?;
            }
            // Held to the end, so that no merge removes a run before it is shared.
            let mut manifest = self.manifest.lock();
            if view.unsealed > 0 && manifest.indexed < view.end {
                continue;
            }
            self.close_segment(&mut manifest)?;
            let mut copy = manifest.clone();
            copy.floods.clear();
            share_files(&copy, &*self.disk, to)?;
            files::write_whole(to, CHARTER, charter.bytes().to_vec())?;
            return copy.write(to);
        }
    }

    /// Goes on in a new segment, so that the current one never changes again.
    fn close_segment(&self, manifest: &mut Manifest) -> Result<()> {
        let disk = &*self.disk;
        let mut appender = self.appender.lock();
        let mut view = self.view()?;
        let Some(old) = appender.as_mut().filter(|old| old.end() > old.segment()) else { return Ok(()) };
        old.settle()?;
        let end = old.end();
        let mut changed = manifest.clone();
        changed.closed.push(Extent { end, ..Extent::open_ended(old.segment()) });
        changed.segment = end;
        Appender::create_segment(disk, end)?;
        let new = Appender::open(disk, end, end)?;
        view.log = Log::open(disk, &changed.extents(), self.health())?;
        changed.write(disk)?;
        (*manifest, *appender, *self.current.write()) = (changed, Some(new), view);
        Ok(())
    }
}

fn share_files(manifest: &Manifest, from: &dyn Disk, to: &dyn Disk) -> Result<()> {
    let mut names: Vec<String> = manifest.closed.iter().map(|extent| SEGMENTS.name(extent.segment)).collect();
    names.dedup();
    names.extend(manifest.runs.iter().map(|number| RUNS.name(*number)));
    Ok(names.iter().try_for_each(|name| platform::share(name, from, to))?)
}

/// A snapshot, opened for reading. Nothing in it is taken on trust by being here.
pub struct Snapshot {
    disk: Arc<dyn Disk>,
    manifest: Manifest,
    charter: Fact,
}

impl Snapshot {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let manifest = Manifest::read(&*disk)?;
        let charter =
            Fact::decode(&files::read_whole(&*disk, CHARTER)?).ok().filter(|c| c.id() == manifest.network);
        Ok(Self {
            charter: charter.ok_or_else(|| damaged("the snapshot's charter is not its own"))?,
            disk,
            manifest,
        })
    }

    pub fn charter(&self) -> &Fact {
        &self.charter
    }

    /// Whether the device that took it had caught up.
    pub fn is_caught_up(&self) -> bool {
        self.manifest.caught_up
    }

    /// Where its log ends.
    pub fn end(&self) -> Position {
        self.manifest.segment
    }

    pub fn records(&self) -> Result<Records> {
        Ok(Log::open(&*self.disk, &self.manifest.closed, Health::silent())?.records(0, self.end()))
    }

    /// Makes a store of it on an empty disk, sharing its files.
    pub fn share_with(&self, to: &dyn Disk) -> Result<()> {
        share_files(&self.manifest, &*self.disk, to)?;
        opening::create(to, self.manifest.clone()).map(drop)
    }
}
