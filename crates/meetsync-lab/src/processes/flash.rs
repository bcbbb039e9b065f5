//! A phone's slow flash, given to a program from outside. `flash.c` has the model.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

const SOURCE: &str = include_str!("flash.c");

#[derive(Clone, Debug)]
pub struct Flash {
    library: PathBuf,
    pub(super) flush_ms: u16,
}

impl Flash {
    /// Compiles the library into `folder`, which other runs may share.
    pub fn new(flush_ms: u16, folder: &Path) -> Result<Self> {
        ensure!(cfg!(all(target_os = "linux", target_env = "gnu")), "--fsync-ms needs Linux with glibc");
        // The loader would split such a path, and run the program at full speed.
        let is_one_word = !folder.to_string_lossy().contains([' ', ':']);
        ensure!(is_one_word, "--fsync-ms needs a --cache with no space or colon in its path");
        let work = tempfile::tempdir_in(folder)?;
        std::fs::write(work.path().join("flash.c"), SOURCE)?;
        let mut cc = Command::new("cc");
        cc.args(["-O2", "-shared", "-fPIC", "-pthread", "flash.c", "-o", "flash.so"]).current_dir(&work);
        let status = cc.status().context("--fsync-ms needs a C compiler, and `cc` cannot be run")?;
        ensure!(status.success(), "`cc` could not build the slow flash; see its errors above");
        let library = folder.join("flash.so");
        std::fs::rename(work.path().join("flash.so"), &library)?;
        Ok(Self { library, flush_ms })
    }

    pub(super) fn apply(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("MEETSYNC_LAB_FSYNC_MS", self.flush_ms.to_string());
    }
}
