//! Making the device's key, and choosing how it is kept.

use std::path::Path;

use meetsync::fact::{Key, SecretKey};
use meetsync::platform::{Entropy, SystemEntropy};
use meetsync_cli::folder::{AtPath, CONFIG, SECRET_KEY};
use meetsync_cli::keys::{self, AgentKey, KeyFile, passphrase};
use meetsync_cli::{Config, DeviceFolder, FolderError};
use serde_json::json;

use super::Context;
use crate::args::KeyArgs;
use crate::failure::{Exit, Failure, Result};

pub fn key(context @ Context { folder, output, .. }: &Context, args: &KeyArgs) -> Result<Exit> {
    if let Some(old) = &args.erase {
        return super::old_keys::erase(context, old, args);
    }
    if let Some(public) = &args.agent {
        use_agent(folder, public, args.never_used)?;
    } else if args.passphrase && matches!(folder.key(), Err(FolderError::NoKey(_))) {
        let (secret, path) = (new_secret()?, folder.path().join(SECRET_KEY));
        let file = passphrase::new_for(&path, false).and_then(|new| KeyFile::encrypt(&secret, &new));
        create(folder, &file.map_err(FolderError::from)?, true)?;
    } else if args.passphrase {
        folder.change_passphrase()?;
        output.advise(
            "The key is encrypted. Older copies, in backups or in the disk's free space, are as they were.",
        );
    }
    let key = made_if_missing(folder)?;
    let ssh = keys::ssh_public(&key);
    let text = if args.ssh { ssh.clone() } else { key.to_string() };
    output.ticket(&json!({ "key": key, "ssh": ssh }), &text, &args.carry)?;
    Ok(Exit::Yes)
}

/// The folder's key. If there is no device there yet, this makes one.
pub fn made_if_missing(folder: &DeviceFolder) -> Result<Key> {
    if let Err(FolderError::NoKey(_)) = folder.key() {
        create(folder, &KeyFile::Plain(new_secret()?), true)?;
    } else if !folder.path().join(CONFIG).exists() && matches!(folder.credentials(), Ok(None)) {
        // The run that made the key was killed.
        folder.key().and_then(|_| folder.write_config(&first_config()))?;
    }
    Ok(folder.key()?)
}

pub fn new_secret() -> Result<SecretKey> {
    Ok(SecretKey::from_seed(SystemEntropy.seed().map_err(Failure::System)?))
}

/// Only the owner knows whether the key is fresh: it may be that of a device whose folder was lost.
fn use_agent(folder: &DeviceFolder, public: &Path, is_fresh: bool) -> Result<()> {
    let Some(key) = KeyFile::parse(&std::fs::read(public).at(public)?).map(|file| file.key()) else {
        return Err(Failure::Usage(format!(
            "{} holds no Ed25519 key; give one line of what `ssh-add -L` prints, which begins with ssh-ed25519",
            public.display()
        )));
    };
    AgentKey::find(key).map_err(FolderError::from)?;
    create(folder, &KeyFile::Public(key), is_fresh).map(drop)
}

fn create(folder: &DeviceFolder, key: &KeyFile, is_fresh: bool) -> Result<DeviceFolder> {
    let create = if is_fresh { DeviceFolder::create_with_fresh_key } else { DeviceFolder::create_with_key };
    Ok(create(folder.path(), key, &first_config())?)
}

fn first_config() -> Config {
    Config { find_peers: true, ..Config::default() }
}
