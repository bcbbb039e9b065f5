//! What can happen to a device's disk.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meetsync_cli::{Credentials, DeviceFolder};

use super::Daemon;

impl Daemon {
    /// Copies the folder as a crash would leave it: the process stands still meanwhile.
    pub fn back_up(&self) -> Result<()> {
        let was_awake = self.is_awake();
        self.set_paused(true)?;
        let copied = replace(self.folder.path(), &self.backup());
        self.set_paused(!was_awake)?;
        copied
    }

    /// Leaves it down.
    pub fn restore(&self) -> Result<()> {
        self.kill();
        replace(&self.backup(), self.folder.path())
    }

    /// Leaves it down, with only its key, its settings and `credentials`. Whatever it kept beside the store goes too.
    pub fn wipe(&self, credentials: &Credentials) -> Result<()> {
        self.kill();
        let (secret, config) = (self.folder.secret()?, self.folder.config()?);
        remove(self.folder.path()).context("cannot wipe a node's folder")?;
        DeviceFolder::create(self.folder.path(), &secret, credentials, &config, None)?;
        Ok(())
    }

    /// What its folder takes on the disk, less the files that it shares.
    pub fn unshared_bytes(&self) -> u64 {
        unshared_bytes(self.folder.path())
    }

    fn backup(&self) -> PathBuf {
        self.folder.path().with_extension("backup")
    }
}

/// A file that goes meanwhile counts for nothing.
fn unshared_bytes(folder: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => unshared_bytes(&entry.path()),
        Ok(metadata) if metadata.nlink() == 1 => metadata.blocks() * 512,
        _ => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(bytes).sum()
}

fn replace(from: &Path, to: &Path) -> Result<()> {
    let failure = || format!("cannot copy {} to {}; is the disk full?", from.display(), to.display());
    remove(to).and_then(|()| copy(from, to)).with_context(failure)
}

fn remove(folder: &Path) -> io::Result<()> {
    fs::remove_dir_all(folder)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (metadata, from, to) = (entry.metadata()?, entry.path(), to.join(entry.file_name()));
        if metadata.is_dir() {
            copy(&from, &to)?;
        } else if metadata.is_file() && metadata.nlink() > 1 {
            // It is the world's, and is never written again.
            fs::hard_link(from, to)?;
        } else if metadata.is_file() {
            fs::copy(from, &to)?;
            fs::File::open(to)?.sync_all()?;
        }
    }
    Ok(())
}
