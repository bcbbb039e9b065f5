//! The ways in which a node gets its folder.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use meetsync::fact::SecretKey;
use meetsync::platform::Folder;
use meetsync::{Device, Platform};
use meetsync_cli::folder::CONFIG;
use meetsync_cli::{Config, Credentials, DeviceFolder};

use super::template::{Template, note_last_scrub};
use crate::processes::Daemon;

pub const SECOND_FOLDER: &str = "store.revocations";

/// A folder with no store and no ballast, and only those settings that the node's release knows.
pub fn for_any_release(
    daemon: &Daemon,
    secret: &SecretKey,
    credentials: &Credentials,
    config: &Config,
) -> Result<()> {
    let folder = DeviceFolder::create(daemon.folder.path(), secret, credentials, config, None)?;
    let mut file = File::create(folder.path().join(CONFIG))?;
    writeln!(file, "listen = \"{}\"\nstale_after = \"{}ms\"", config.listen, config.stale_after.as_millis())?;
    if !config.keep.is_empty() {
        writeln!(file, "keep = {}", serde_json::to_string(&config.keep)?)?;
    }
    file.sync_all()?;
    without_ballast(daemon)
}

/// Many nodes share one disk, and a ballast takes 96 MiB of it.
pub fn without_ballast(daemon: &Daemon) -> Result<()> {
    if daemon.keeps_a_ballast()? { add_setting(daemon, "disk_ballast_bytes = 0") } else { Ok(()) }
}

/// Unless the node's settings have that `line` already.
pub fn add_setting(daemon: &Daemon, line: &str) -> Result<()> {
    let path = daemon.folder.path().join(CONFIG);
    if !fs::read_to_string(&path)?.lines().any(|held| held == line) {
        let mut file = File::options().append(true).open(path)?;
        writeln!(file, "{line}").and_then(|()| file.sync_all())?;
    }
    Ok(())
}

/// As a user would, with the node's own program.
pub fn provision(daemon: &Daemon, snapshot: &Path) -> Result<()> {
    daemon.run("provision", &["--same-machine".as_ref(), snapshot.as_ref()])
}

pub fn declare_current(daemon: &Daemon) -> Result<()> {
    daemon.run("declare-current", &["--yes".as_ref()])
}

/// Gives a node that has no store yet that of `template`, as if it had been running on it.
pub fn from_template(daemon: &Daemon, template: &Template) -> Result<()> {
    template.share_with(daemon.folder.path())?;
    note_last_scrub(daemon.folder.path(), Duration::ZERO)?;
    declare_current(daemon)
}

/// For one of thousands on a disk. Besides the snapshot it shares the second copy in `second_folder`, and the room of its
/// home is a hole in each file. So it works like any other device until the disk is full.
pub fn sharing(
    path: &Path,
    secret: &SecretKey,
    credentials: &Credentials,
    config: &Config,
    snapshot: &Path,
    second_folder: &Path,
) -> Result<()> {
    let roomless = Config { disk_reserve_bytes: 0, ..config.clone() };
    let folder = DeviceFolder::create(path, secret, credentials, &roomless, Some(snapshot))?;
    let mut platform = Platform::system(&folder.store())?;
    let second_disk = platform.second_disk.take().context("there is no second folder")?;
    let device = Device::open(platform, folder.identity()?, roomless.settings())?;
    device.declare_current()?;
    if !config.keep.is_empty() {
        let store = device.ledger().store();
        store.mark_has_all_heads(&store.view()?)?;
    }
    device.share_second_copy(&Folder::read_only(second_folder)?, second_disk.clone())?;
    drop(device);
    // The second folder was made for this store, which must not be taken for one that has replaced another there.
    fs::remove_file(folder.store().join("provisioned"))?;

    let name = home_name(credentials);
    fs::copy(folder.store().join(&name), path.join(SECOND_FOLDER).join(&name))?;
    hollow_homes(&folder, &name, second_folder.join(&name).metadata()?.len())?;
    second_disk.sync_names()?;
    Ok(folder.write_config(config)?)
}

/// As [`sharing`], for a node of an earlier release.
pub fn sharing_a_template(
    daemon: &Daemon,
    secret: &SecretKey,
    credentials: &Credentials,
    config: &Config,
    template: &Template,
) -> Result<()> {
    for_any_release(daemon, secret, credentials, config)?;
    from_template(daemon, template)?;
    let name = home_name(credentials);
    hollow_homes(&daemon.folder, &name, daemon.folder.store().join(&name).metadata()?.len())
}

/// For a device that has just joined. The room of its home is a hole too.
pub fn joined(path: &Path, secret: &SecretKey, credentials: &Credentials, config: &Config) -> Result<()> {
    let (folder, name) =
        (DeviceFolder::create(path, secret, credentials, config, None)?, home_name(credentials));
    folder.mark_fresh()?;
    let device = folder.open_device(config.settings(), &mut |_, _| {})?;
    while device.maintain()? {}
    drop(device);
    hollow_homes(&folder, &name, folder.store().join(&name).metadata()?.len())
}

fn home_name(credentials: &Credentials) -> String {
    format!("home-{:016x}", credentials.charter.id().short())
}

/// Leaves both files of an empty home their first block, and then a hole up to `size`.
fn hollow_homes(folder: &DeviceFolder, name: &str, size: u64) -> Result<()> {
    meetsync::platform::keep_shared(&Folder::read_only(&folder.store())?)?;
    for folder in [folder.store(), folder.path().join(SECOND_FOLDER)] {
        let file = File::options().write(true).open(folder.join(name))?;
        file.set_len(4096).and_then(|()| file.set_len(size)).and_then(|()| file.sync_all())?;
    }
    Ok(())
}
