//! The snapshots from which a fleet's nodes start.
//!
//! Nearly every node starts with the world and the same days of facts after it. Handed to each, those would cost it
//! seconds and 20 MB. So one device takes them, in order, and leaves a snapshot wherever enough nodes stop.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use meetsync::platform::Folder;
use meetsync::store::Snapshot;
use meetsync_cli::Config;

use super::layout::{self, SECOND_FOLDER};
use super::template::{Template, share_finished_files};
use crate::catalog::{CHARTER, Catalog, FactRef, FactSet, KeyRef, set_of};
use crate::processes::{Daemon, Program, Sandbox};
use crate::script::{Kind, Script};
use crate::world::credentials;

/// A snapshot reads the whole store, and a fact takes so many times as long to verify as to read.
const READS_PER_VERIFICATION: u32 = 20;
/// What its syncs cost, in facts.
const LEAST_WORTH: u32 = 10_000;
const BATCH_FACTS: usize = 16_384;

pub struct Base {
    /// It holds the catalog's facts before this one.
    pub facts: FactRef,
    pub snapshot: PathBuf,
    /// The second folder of the device that took it, if nodes are to share that too.
    pub second_folder: Option<PathBuf>,
    /// For nodes of an earlier release, whose stores the lab's own library cannot make.
    pub template: Option<Template>,
}

/// In ascending order.
pub struct Bases(Vec<Base>);

impl Bases {
    pub fn only_the_world(script: &Script, snapshot: &Path) -> Self {
        Self(vec![Base {
            facts: script.world.end,
            snapshot: snapshot.into(),
            second_folder: None,
            template: None,
        }])
    }

    /// The largest for a node that is to start with all facts before `reach`.
    pub fn within(&self, reach: FactRef) -> &Base {
        &self.0[self.0.partition_point(|base| base.facts <= reach) - 1]
    }
}

/// The first fact after the world that is not in `share`, or is junk.
pub fn reach(script: &Script, share: Option<&FactSet>) -> FactRef {
    let honest = share.map(|share| share - &script.junk).unwrap_or_default();
    let unbroken = honest.iter().zip(script.world.end..).take_while(|(fact, next)| fact == next);
    script.world.end + unbroken.count() as FactRef
}

/// A root's device, which takes the facts and the snapshots. It is handled as a user would, so it can be of any release.
pub struct Source<'a> {
    catalog: &'a Catalog,
    config: &'a Config,
    program: &'a Program,
    daemon: Daemon,
}

impl<'a> Source<'a> {
    pub fn new(
        name: &str,
        catalog: &'a Catalog,
        config: &'a Config,
        program: &'a Program,
        sandbox: &Arc<Sandbox>,
    ) -> Self {
        let daemon = sandbox.daemon(name);
        daemon.install(program.clone().on_flash(None));
        Self { catalog, config, program, daemon }
    }

    /// `snapshot` as a store that devices of its program can share. It fails if the program cannot open that, as an
    /// earlier release cannot open a later format.
    pub fn template(&self, snapshot: &Path) -> Result<Template> {
        let provision = || {
            self.create_folder()?;
            layout::provision(&self.daemon, snapshot)
        };
        let opened = Template::of(snapshot, &self.daemon, provision).and_then(|template| {
            self.create_folder()?;
            layout::from_template(&self.daemon, &template).map(|()| template)
        });
        self.remove().and(opened)
    }

    /// The world as its program stores it. It is made once, beside `ours`.
    pub fn own_world(&self, ours: &Path) -> Result<PathBuf> {
        let snapshot = ours.with_file_name(format!("snapshot-{}", self.program.fingerprint()?));
        let lock = File::create(snapshot.with_extension("lock"))?;
        lock.lock()?;
        if !snapshot.exists() {
            let unfinished = snapshot.with_extension("unfinished");
            fs::remove_dir_all(&unfinished).ok();
            self.start(None)?;
            let records = Snapshot::open(Arc::new(Folder::read_only(ours)?))?.records()?;
            self.take(records.map(|record| Ok(record?.fact.bytes().to_vec())))?;
            self.daemon.client().declare_current()?;
            self.daemon.client().snapshot(&unfinished)?;
            self.remove()?;
            fs::rename(unfinished, &snapshot)?;
        }
        Ok(snapshot)
    }

    /// For nodes of one `kind`, with these `reaches`.
    pub fn bases(&self, script: &Script, kind: Kind, world: &Path, reaches: Vec<FactRef>) -> Result<Bases> {
        let (mut bases, mut held) = (Vec::new(), script.world.end);
        self.start(Some(world))?;
        for facts in stops(reaches, held, (held / READS_PER_VERIFICATION).max(LEAST_WORTH)) {
            let folder = self.daemon.folder.path().with_extension(facts.to_string());
            let (mut snapshot, second_folder) = (world.to_owned(), folder.join(SECOND_FOLDER));
            let kept = script.kept_by(kind, set_of(held..facts));
            self.take(kept.iter().map(|fact| script.bytes(fact)))?;
            copy_folder(&self.daemon.folder.path().join(SECOND_FOLDER), &second_folder)?;
            if std::mem::replace(&mut held, facts) < facts || !kind.is_whole() {
                snapshot = folder.join("snapshot");
                self.daemon.client().snapshot(&snapshot)?;
                share_finished_files(&snapshot, bases.last().map_or(world, |base: &Base| &base.snapshot))?;
            }
            bases.push(Base { facts, snapshot, second_folder: Some(second_folder), template: None });
        }
        self.remove()?;
        for base in bases.iter_mut().filter(|_| kind == Kind::Earlier) {
            base.template = Some(self.template(&base.snapshot)?);
        }
        Ok(Bases(bases))
    }

    fn create_folder(&self) -> Result<()> {
        let catalog = self.catalog;
        let (secret, credentials) = (catalog.keys.secret(KeyRef::ROOTS[0]), credentials(catalog, CHARTER)?);
        layout::for_any_release(&self.daemon, &secret, &credentials, self.config)
    }

    fn start(&self, snapshot: Option<&Path>) -> Result<()> {
        self.create_folder()?;
        if let Some(snapshot) = snapshot {
            layout::provision(&self.daemon, snapshot)?;
            layout::declare_current(&self.daemon)?;
        }
        self.daemon.start()?;
        self.daemon.address().map(drop).with_context(|| format!("see {}", self.daemon.log.display()))
    }

    fn take(&self, facts: impl Iterator<Item = Result<Vec<u8>>>) -> Result<()> {
        let mut client = self.daemon.client();
        for batch in &facts.chunks(BATCH_FACTS) {
            let results = client.add_facts(&batch.collect::<Result<Vec<_>>>()?)?;
            ensure!(results.iter().all(|it| it.fate.is_acknowledged()), "a fact to start with was refused");
        }
        self.daemon.wait_for_maintenance()
    }

    fn remove(&self) -> Result<()> {
        self.daemon.kill();
        Ok(fs::remove_dir_all(self.daemon.folder.path())?)
    }
}

/// Where to leave a snapshot: wherever the nodes above would otherwise be handed more than it is `worth`.
fn stops(reaches: Vec<FactRef>, world: FactRef, worth: u32) -> Vec<FactRef> {
    let (mut stops, mut above, mut handed) = (Vec::new(), 0, 0);
    for (reach, lower) in reaches.into_iter().sorted().rev().chain([world]).tuple_windows() {
        above += 1;
        handed += above * u64::from(reach - lower);
        if handed > worth.into() {
            stops.push(reach);
            (above, handed) = (0, 0);
        }
    }
    stops.extend((above > 0).then_some(world));
    stops.reverse();
    stops
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        fs::copy(from.join(&name), to.join(&name))?;
        File::open(to.join(name))?.sync_all()?;
    }
    Ok(())
}

#[cfg(test)]
#[test]
fn a_snapshot_is_left_only_where_it_saves_more_than_it_costs() {
    assert_eq!(stops(vec![105, 110], 100, 50), [100]);
    assert_eq!(stops(vec![900, 905, 910], 100, 50), [900]);
    assert_eq!(stops(vec![900, 905, 400, 110], 100, 50), [100, 400, 900]);
}
