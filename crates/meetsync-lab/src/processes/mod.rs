//! Real `meetsync` processes and their folders, handled only as a user could.

mod daemon;
mod disk;
mod flash;
mod program;
mod watchdog;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use meetsync_cli::DeviceFolder;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::world::Cache;
pub use daemon::Daemon;
pub use flash::Flash;
pub use program::Program;
use watchdog::Watchdog;

/// Where the nodes of one run live. When it goes, however the lab ends, so do their processes and folders.
pub struct Sandbox {
    program: Program,
    folder: PathBuf,
    logs: PathBuf,
    watchdog: Watchdog,
}

impl Sandbox {
    /// The nodes' folders go in the cache, since hard links to the world cannot leave its file system.
    pub fn new(program: Program, cache: &Cache, logs: PathBuf) -> Result<Arc<Self>> {
        let folder = tempfile::Builder::new().prefix("run-").tempdir_in(cache.root())?;
        let watchdog = Watchdog::start(Some(folder.path()));
        Self::open(program, folder.keep(), logs, watchdog)
    }

    /// A sandbox whose folders stay, so that a later run of the lab can take them up again.
    pub fn lasting(program: Program, folder: PathBuf, logs: PathBuf) -> Result<Arc<Self>> {
        Self::open(program, folder, logs, Watchdog::start(None))
    }

    fn open(
        program: Program,
        folder: PathBuf,
        logs: PathBuf,
        watchdog: io::Result<Watchdog>,
    ) -> Result<Arc<Self>> {
        let watchdog = watchdog.context("cannot start `sh`, which cleans up after the lab")?;
        // The lab keeps a connection to every node. If the limit cannot be raised, a small fleet still fits.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).ok();
        std::fs::create_dir_all(&logs).with_context(|| format!("cannot make {}", logs.display()))?;
        Ok(Arc::new(Self { program, folder, logs, watchdog }))
    }

    /// What its nodes run, unless they are given another.
    pub fn program(&self) -> &Program {
        &self.program
    }

    /// What is put here goes with the sandbox.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// A device that has no folder yet, and is not running.
    pub fn daemon(self: &Arc<Self>, name: &str) -> Daemon {
        let name = file_name(name);
        Daemon::new(self.clone(), DeviceFolder::at(self.folder.join(&name)), self.logs.join(name + ".log"))
    }
}

/// A file name of its own for any key's name.
fn file_name(name: &str) -> String {
    let escape = |byte: u8| match byte {
        b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' => char::from(byte).to_string(),
        _ => format!("%{byte:02x}"),
    };
    name.bytes().map(escape).collect()
}
