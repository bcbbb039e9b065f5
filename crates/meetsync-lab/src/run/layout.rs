//! The ways in which a node gets its folder.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use meetsync::fact::SecretKey;
use meetsync::platform::Folder;
use meetsync::{Device, Platform};
use meetsync_cli::folder::CONFIG;
use meetsync_cli::{Config, Credentials, DeviceFolder};

use crate::processes::Daemon;

pub const SECOND_FOLDER: &str = "store.revocations";

/// As a user would, with the node's own program, which may be of an earlier release.
pub fn by_commands(
    daemon: &Daemon,
    secret: &SecretKey,
    credentials: &Credentials,
    config: &Config,
    snapshot: Option<&Path>,
) -> Result<()> {
    let folder = DeviceFolder::create(daemon.folder.path(), secret, credentials, config, None)?;
    // An earlier release refuses a setting that it does not know.
    let mut file = File::create(folder.path().join(CONFIG))?;
    writeln!(file, "listen = \"{}\"\nstale_after = \"{}ms\"", config.listen, config.stale_after.as_millis())?;
    file.sync_all()?;
    if let Some(snapshot) = snapshot {
        daemon.run("provision", &["--same-machine".as_ref(), snapshot.as_ref()])?;
        daemon.run("declare-current", &["--yes".as_ref()])?;
    }
    Ok(())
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
    device.share_second_copy(&Folder::read_only(second_folder)?, second_disk.clone())?;
    drop(device);

    let name = format!("home-{:016x}", credentials.charter.id().short());
    let homes = [folder.store().join(&name), path.join(SECOND_FOLDER).join(&name)];
    fs::copy(&homes[0], &homes[1])?;
    for home in homes {
        let file = File::options().write(true).open(home)?;
        file.set_len(second_folder.join(&name).metadata()?.len())?;
        file.sync_all()?;
    }
    second_disk.sync_names()?;
    Ok(folder.write_config(config)?)
}
