//! A device inside the lab's own process, as an app would embed it, for work that takes microseconds.

use std::thread;

use anyhow::{Result, ensure};
use meetsync::{Device, Intake, Platform, Settings};
use meetsync_cli::{Config, DeviceFolder};
use tempfile::TempDir;

use super::Bench;
use super::ground::{Batch, Ground};
use crate::catalog::{FactSet, Verdicts, set_of};
use crate::world::Member;
use crate::world::credentials;

const COMMIT_FACTS: usize = 16 * 1024;

pub struct Embedded {
    pub device: Device,
    pub held: FactSet,
    folder: DeviceFolder,
    _temporary: TempDir,
}

impl Embedded {
    /// A device that holds the world, on the same disk as a real process would be.
    pub fn new(bench: &Bench, ground: &Ground) -> Result<Self> {
        Self::of(bench, ground, ground.world.teams[1].devices[1])
    }

    pub fn of(bench: &Bench, ground: &Ground, who: Member) -> Result<Self> {
        let (secret, credentials) =
            (ground.catalog.keys.secret(who.key), credentials(&ground.catalog, who.enrollment)?);
        let temporary = tempfile::tempdir_in(bench.site.folder())?;
        let folder = DeviceFolder::create(
            temporary.path(),
            &secret,
            &credentials,
            &Config::default(),
            Some(&ground.snapshot),
        )?
        .declared_current(&Config::default())?;
        let held = set_of(0..ground.world.end);
        let embedded = Self { device: open(&folder)?, held, folder, _temporary: temporary };
        embedded.settle().map(|()| embedded)
    }

    /// Closes the device and opens it again. The system's page cache stays as it is.
    pub fn restart(self) -> Result<Self> {
        drop(self.device);
        Ok(Self { device: open(&self.folder)?, ..self })
    }

    /// Stores a few facts in one commit, and does nothing else.
    pub fn commit(&mut self, batch: &Batch) -> Result<()> {
        self.held |= &batch.facts;
        self.store(&batch.bytes)
    }

    /// Stores any number of facts, sealing and merging as it goes.
    pub fn load(&mut self, batch: &Batch) -> Result<()> {
        self.held |= &batch.facts;
        for bytes in batch.bytes.chunks(COMMIT_FACTS) {
            thread::scope(|scope| {
                let maintainer = scope.spawn(|| self.settle());
                self.store(bytes).and(crate::join(maintainer))
            })?;
        }
        self.settle()
    }

    fn store(&self, bytes: &[Vec<u8>]) -> Result<()> {
        let intakes = self.device.add_facts(bytes)?;
        ensure!(intakes.iter().all(|intake| *intake == Intake::Stored), "a new, valid fact was not stored");
        Ok(())
    }

    pub fn settle(&self) -> Result<()> {
        while self.device.maintain()? {}
        Ok(())
    }

    /// What it ought to answer.
    pub fn verdicts<'a>(&'a self, ground: &'a Ground) -> Verdicts<'a> {
        Verdicts { catalog: &ground.catalog, held: &self.held }
    }
}

fn open(folder: &DeviceFolder) -> Result<Device> {
    Ok(Device::open(Platform::system(&folder.store())?, folder.identity()?, Settings::default())?)
}
