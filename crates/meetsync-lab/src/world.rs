//! Worlds on disk. One of three million facts takes minutes to sign and store, so that is done once.
//!
//! A world is built under a lock, in a folder that gets its name only when it is whole and synced.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use meetsync::fact::{Fact, FactId};
use meetsync::platform::Folder;
use meetsync::{Device, Intake, Platform, STORE_FORMAT, Settings};
use meetsync_cli::Credentials;
pub use meetsync_testkit::world::*;

use crate::catalog::{CHARTER, Catalog, FactRef, KeyRef, Stamp};
use crate::progress;

const SNAPSHOT: &str = "snapshot";
/// The id and the size of each fact, in the catalog's order.
const STAMPS: &str = "stamps";
const MAINTAINERS: usize = 4;

pub struct Cache {
    root: PathBuf,
}

impl Cache {
    pub fn of_user() -> Result<Self> {
        let caches = dirs::cache_dir().context("this user has no cache folder; name one with --cache")?;
        Self::at(&caches.join("meetsync-lab"))
    }

    pub fn at(root: &Path) -> Result<Self> {
        let create = || fs::create_dir_all(root.join("worlds")).and_then(|()| root.canonicalize());
        let failure = || format!("cannot use {}; name another folder with --cache", root.display());
        Ok(Self { root: create().with_context(failure)? })
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Where `world` lies as a device's snapshot, built if need be. Its facts in `catalog` count as signed after.
    pub fn snapshot(&self, world: &World, catalog: &mut Catalog) -> Result<PathBuf> {
        // The charter's id stands for the encoding of facts.
        catalog.sign_batch(CHARTER + 1);
        let network = catalog.stamp(CHARTER).id;
        let name = format!("{}-g{GENERATOR_VERSION}-s{STORE_FORMAT}-{network:.8}", world.spec.label());
        let style = if world.style == Style::Lifelike { "-lifelike" } else { "" };
        let folder = self.root.join("worlds").join(name + style);
        let lock = File::create(folder.with_extension("lock"))?;
        if lock.try_lock().is_err() {
            eprintln!("waiting for another run to finish making this world");
            lock.lock()?;
        }
        if folder.exists() {
            drop(lock);
            read_stamps(&folder.join(STAMPS), world, catalog)
                .with_context(|| format!("the cached world is damaged; delete {}", folder.display()))?;
        } else {
            build(&folder, world, catalog)
                .with_context(|| format!("cannot make a world in {}", folder.display()))?;
        }
        Ok(folder.join(SNAPSHOT))
    }
}

/// The charter, and the chain down to `enrollment`.
pub fn credentials(catalog: &Catalog, enrollment: FactRef) -> Result<Credentials> {
    let decode = |fact| Fact::decode(&catalog.sign_again(fact));
    let mut chain = catalog.path(enrollment).map(decode).collect::<Result<Vec<_>, _>>()?;
    chain.reverse();
    Ok(Credentials {
        charter: decode(CHARTER)?,
        chain,
        members_secret: Some(meetsync_testkit::members_secret()),
    })
}

fn build(folder: &Path, world: &World, catalog: &mut Catalog) -> Result<()> {
    let unfinished = folder.with_extension("unfinished");
    if unfinished.exists() {
        fs::remove_dir_all(&unfinished)?;
    }
    let store = unfinished.join("founder");
    let identity =
        credentials(catalog, CHARTER)?.identity(Arc::new(catalog.keys.secret(KeyRef::ROOTS[0]).into_owned()));
    let founder = Device::found(Platform::system(&store)?, identity, Settings::default())?;
    let is_fed = AtomicBool::new(false);
    thread::scope(|scope| {
        let maintainers: Vec<_> =
            (0..MAINTAINERS).map(|_| scope.spawn(|| maintain(&founder, &is_fed))).collect();
        let fed = feed(&founder, world, catalog);
        is_fed.store(true, Ordering::Relaxed);
        maintainers.into_iter().try_for_each(crate::join).and(fed)
    })?;
    founder.snapshot(&Folder::lock(&unfinished.join(SNAPSHOT))?)?;
    drop(founder);
    fs::remove_dir_all(store.with_extension("revocations"))?;
    fs::remove_dir_all(store)?;
    write_stamps(&unfinished.join(STAMPS), world, catalog)?;
    File::open(&unfinished)?.sync_all()?;
    Ok(fs::rename(unfinished, folder)?)
}

/// Signs one batch while the device verifies and stores the one before.
fn feed(device: &Device, world: &World, catalog: &mut Catalog) -> Result<()> {
    let bar = progress::bar("making the world", world.end as usize);
    let (batches, to_store) = std::sync::mpsc::sync_channel(1);
    thread::scope(|scope| {
        scope.spawn(move || {
            std::iter::from_fn(|| catalog.sign_batch(world.end)).try_for_each(|b| batches.send(b))
        });
        for batch in to_store {
            let intakes = device.add_facts(&batch)?;
            if let Some(Intake::Refused(refusal)) = intakes.iter().find(|i| matches!(i, Intake::Refused(_))) {
                bail!("the device refused one of its facts: {refusal}");
            }
            bar.inc(batch.len() as u64);
        }
        Ok(())
    })
}

fn maintain(device: &Device, is_fed: &AtomicBool) -> Result<()> {
    loop {
        let is_last_round = is_fed.load(Ordering::Relaxed);
        while device.maintain()? {}
        if is_last_round {
            return Ok(());
        }
        thread::sleep(Duration::from_millis(10));
    }
}

fn write_stamps(path: &Path, world: &World, catalog: &Catalog) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for Stamp { id, size } in (CHARTER + 1..world.end).map(|fact| catalog.stamp(fact)) {
        file.write_all(&id.0)?;
        file.write_all(&size.to_le_bytes())?;
    }
    Ok(file.into_inner()?.sync_all()?)
}

fn read_stamps(path: &Path, world: &World, catalog: &mut Catalog) -> Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    let read = |_| {
        let (mut id, mut size) = ([0; 32], [0; 2]);
        file.read_exact(&mut id)?;
        file.read_exact(&mut size)?;
        Ok(Stamp { id: FactId(id), size: u16::from_le_bytes(size) })
    };
    catalog.add_stamps(&(CHARTER + 1..world.end).map(read).collect::<Result<Vec<_>>>()?);
    let last = world.end - 1;
    ensure!(FactId::of(&catalog.sign_again(last)) == catalog.stamp(last).id, "it holds other facts");
    Ok(())
}
