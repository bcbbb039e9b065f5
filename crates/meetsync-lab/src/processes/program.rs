//! Finding the `meetsync` program.

use std::env;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::Flash;

#[derive(Clone, Debug)]
pub struct Program {
    path: PathBuf,
    flash: Option<Flash>,
}

impl Program {
    pub fn at(path: &Path) -> Result<Self> {
        let missing = || format!("there is no {}; build it with `cargo build --release`", path.display());
        Ok(Self { path: path.canonicalize().with_context(missing)?, flash: None })
    }

    /// The one beside this program. If cargo started the lab, or there is none, cargo brings it up to date.
    /// `MEETSYNC` names another, which is taken as it is.
    pub fn beside_lab() -> Result<Self> {
        if let Some(named) = env::var_os("MEETSYNC") {
            return Self::at(named.as_ref());
        }
        let lab = env::current_exe().context("cannot tell where the lab is; pass --meetsync")?;
        // Cargo keeps a test's program one folder down.
        let folder =
            lab.ancestors().skip(1).find(|folder| !folder.ends_with("deps")).unwrap_or(Path::new("."));
        let program = folder.join("meetsync");
        let cargo = env::var_os("CARGO").or_else(|| (!program.exists()).then(|| "cargo".into()));
        let manifest = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../Cargo.toml");
        if let Some(cargo) = cargo.filter(|_| manifest.exists() && folder.join(".fingerprint").exists()) {
            build(&cargo, &manifest, folder)?;
        }
        Self::at(&program)
    }

    /// Tells one build from another.
    pub fn fingerprint(&self) -> Result<String> {
        Ok(format!("{:.12}", blake3::hash(&std::fs::read(&self.path)?).to_hex()))
    }

    /// Releases before 0.3.0 keep none, and refuse its setting.
    pub fn keeps_a_ballast(&self) -> Result<bool> {
        let output = Command::new(&self.path).arg("--version").output().context("cannot start `meetsync`")?;
        Ok(!["meetsync 0.1.", "meetsync 0.2."].iter().any(|old| output.stdout.starts_with(old.as_bytes())))
    }

    pub fn fsync_ms(&self) -> Option<u16> {
        self.flash.as_ref().map(|flash| flash.flush_ms)
    }

    /// Another program, on the same flash.
    pub fn other(&self, path: &Path) -> Result<Self> {
        Ok(Self::at(path)?.on_flash(self.flash.clone()))
    }

    pub fn on_flash(self, flash: Option<Flash>) -> Self {
        Self { flash, ..self }
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.path);
        if let Some(flash) = &self.flash {
            flash.apply(&mut command);
        }
        command
    }
}

/// Builds into `folder`, which is that of a profile in cargo's target folder.
fn build(cargo: &OsStr, manifest: &Path, folder: &Path) -> Result<()> {
    let profile = folder.file_name().filter(|name| *name != "debug").unwrap_or("dev".as_ref());
    let mut command = Command::new(cargo);
    // With the lab selected too, dependencies keep the features that they were just compiled with.
    command.args(["build", "-p", "meetsync-lab", "-p", "meetsync-cli", "--bin", "meetsync"]);
    command.arg("--manifest-path").arg(manifest);
    command.arg("--profile").arg(profile).arg("--target-dir").arg(folder.parent().unwrap_or(folder));
    // What `cargo run` tells the lab about its own package would make build scripts look out of date.
    for (name, _) in env::vars_os() {
        if name
            .to_str()
            .is_some_and(|name| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
        {
            command.env_remove(name);
        }
    }
    let status = command.status().context("cannot run cargo to build `meetsync`; pass --meetsync")?;
    ensure!(status.success(), "cargo could not build `meetsync`; see its errors above");
    Ok(())
}
