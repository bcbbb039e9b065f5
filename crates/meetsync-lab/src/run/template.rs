//! A store that some build has provisioned, to be shared by many devices of that build.
//!
//! `meetsync provision` copies a snapshot's 800 MB, and writes a second copy of its revocations. So it runs once, and
//! each device gets hard links to the files that never change. That knows the names of a few files, which have been
//! the same since 077a285c.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;

use super::layout::SECOND_FOLDER;
use crate::processes::Daemon;

const STORE: &str = "store";
/// The log's segments and the index's tables, once they are in a snapshot.
const FINISHED: [&str; 3] = ["facts-", "index-", "cards-"];
/// With this file, a store does not replace its hard links by copies.
const LINKED_BY_A_LAB: &str = "linked-by-a-lab";
const SECOND_COPY: &str = "revocations-";
/// A second copy reads as the file with this ending, followed by its own.
const SHARED_START: &str = ".shared";
const BALLAST: &str = "ballast-";
const SCRUB_NOTE: &str = "scrubbed";

#[derive(Clone)]
pub struct Template(PathBuf);

impl Template {
    /// It is kept beside `snapshot`. If it is not there yet, `provision` must fill the folder of `daemon` from that.
    pub fn of(snapshot: &Path, daemon: &Daemon, provision: impl FnOnce() -> Result<()>) -> Result<Self> {
        let folder = snapshot.with_extension("template");
        let lock = File::create(snapshot.with_extension("template-lock"))?;
        lock.lock()?;
        if !folder.exists() {
            provision()?;
            for part in [STORE, SECOND_FOLDER] {
                for (name, path) in files(&daemon.folder.path().join(part))? {
                    if name.starts_with(BALLAST) {
                        fs::remove_file(path)?;
                    }
                }
            }
            share_finished_files(&daemon.folder.store(), snapshot)?;
            fs::rename(daemon.folder.path(), &folder)?;
        }
        Ok(Self(folder))
    }

    /// Gives a device's `folder`, which has no store yet, this one. The device takes it for a backup until it is
    /// declared current.
    pub fn share_with(&self, folder: &Path) -> Result<()> {
        let snapshot = self.0.with_extension("");
        for part in [STORE, SECOND_FOLDER] {
            let to = folder.join(part);
            DirBuilder::new().recursive(true).mode(0o700).create(&to)?;
            for (name, path) in files(&self.0.join(part))? {
                if is_any(&name, &FINISHED) && snapshot.join(&name).exists() {
                    fs::hard_link(path, to.join(name))?;
                } else if name.starts_with(SECOND_COPY) {
                    fs::hard_link(path, to.join(format!("{name}{SHARED_START}")))?;
                    File::create(to.join(name))?;
                } else {
                    fs::copy(path, to.join(&name)).and_then(|_| File::open(to.join(name))?.sync_all())?;
                }
            }
            File::open(to)?.sync_all()?;
        }
        File::create(folder.join(STORE).join(LINKED_BY_A_LAB))?;
        Ok(())
    }
}

/// Replaces the copies in `folder` of the files of an `earlier` snapshot of the same store by hard links.
pub fn share_finished_files(folder: &Path, earlier: &Path) -> Result<()> {
    for (name, copy) in files(folder)? {
        let original = earlier.join(&name);
        if is_any(&name, &FINISHED)
            && original.exists()
            && original.metadata()?.len() == copy.metadata()?.len()
        {
            fs::remove_file(&copy).and_then(|()| fs::hard_link(original, copy))?;
        }
    }
    Ok(())
}

/// Notes in a device's `folder` that it scrubbed so long `ago`, as a device that has been running has. With no such
/// note it would read a part of its store between 10 and 266 seconds after its start.
pub fn note_last_scrub(folder: &Path, ago: Duration) -> Result<()> {
    let (cursor, date) = (0_u64, UNIX_EPOCH.elapsed()?.saturating_sub(ago).as_secs());
    let mut note = postcard::to_stdvec(&(cursor, date))?;
    // A store's checksum begins with the place in the file.
    note.extend(crc32fast::hash(&[&0_u64.to_le_bytes(), &note[..]].concat()).to_le_bytes());
    Ok(fs::write(folder.join(STORE).join(SCRUB_NOTE), note)?)
}

fn is_any(name: &str, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| name.starts_with(prefix))
}

fn files(folder: &Path) -> Result<Vec<(String, PathBuf)>> {
    let named = |entry: fs::DirEntry| (entry.file_name().to_string_lossy().into_owned(), entry.path());
    fs::read_dir(folder)?.map(|entry| Ok(named(entry?))).collect()
}
