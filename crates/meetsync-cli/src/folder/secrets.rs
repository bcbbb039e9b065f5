//! The folder's key files: its own, and those that it has retired. [`crate::keys`] has their formats.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use meetsync::Device;
use meetsync::fact::{Key, SecretKey, Signer};
use parking_lot::Mutex;
use zeroize::Zeroizing;

use super::{AtPath, DeviceFolder, FolderError, Result, SECRET_KEY, STAGED};
use crate::keys::{AgentKey, KeyFile, passphrase};

const RETIRED: &str = "retired-";
const ADMIN: &str = "admin-";

/// The keys that are ready to sign, so that a command asks for each passphrase once.
#[derive(Clone, Default)]
pub(super) struct Unlocked(Arc<Mutex<HashMap<Key, Arc<dyn Signer>>>>);

impl fmt::Debug for Unlocked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Unlocked")
    }
}

impl DeviceFolder {
    /// The device's public key. It needs no passphrase and no agent.
    pub fn key(&self) -> Result<Key> {
        Ok(self.own_key_file()?.key())
    }

    /// What signs for the device. It may ask for a passphrase.
    pub fn signer(&self) -> Result<Arc<dyn Signer>> {
        self.unlock(SECRET_KEY, &self.own_key_file()?)
    }

    /// The secret key itself, for copying a device. Commands use [`signer`](Self::signer), which works with ssh-agent too.
    pub fn secret(&self) -> Result<SecretKey> {
        Ok(self.own_key_file()?.open(&self.path.join(SECRET_KEY))?.0)
    }

    pub fn retired_signer(&self, key: &Key) -> Result<Option<Arc<dyn Signer>>> {
        let name = retired_name(key);
        self.key_file(&name)?.map(|file| self.unlock(&name, &file)).transpose()
    }

    /// The keys that were put aside, latest first.
    pub fn retired_keys(&self) -> Result<Vec<Key>> {
        let mut keys: Vec<_> = self.file_names()?.iter().filter_map(|name| key_in(name)).collect();
        let written =
            |key: &Key| fs::metadata(self.path.join(retired_name(key))).and_then(|file| file.modified());
        keys.sort_by_cached_key(|key| Reverse(written(key).ok()));
        Ok(keys)
    }

    /// Gives the device a new key, under the old one's passphrase if it has one. The old one is put aside, since the
    /// new one may never be enrolled. The caller holds a lock, on [the keys](Self::lock_keys) or on a new folder.
    pub fn replace_secret(&self, new: &SecretKey) -> Result<()> {
        let old = self.own_key_file()?;
        let file = match old.open(&self.path.join(SECRET_KEY))? {
            (_, Some(passphrase)) => KeyFile::encrypt(new, &passphrase)?,
            (_, None) => KeyFile::Plain(new.clone()),
        };
        self.replace(&retired_name(&old.key()), old.to_text().as_bytes())?;
        self.replace(SECRET_KEY, file.to_text().as_bytes())
    }

    /// Notes that `key` is an admin's. Putting a backup back takes that from the store, but leaves this file.
    pub fn mark_admin(&self, key: &Key) -> Result<()> {
        if self.was_admin(key) { Ok(()) } else { self.replace(&format!("{ADMIN}{key}"), b"") }
    }

    pub fn was_admin(&self, key: &Key) -> bool {
        self.path.join(format!("{ADMIN}{key}")).exists()
    }

    /// [Ends](Device::retire) the keys that were put aside, and erases them. Call it once the credentials are up
    /// to date. Each step is durable before the next, so after a kill it is enough to call it again.
    pub fn end_retired_keys(&self, device: &Device) -> Result<()> {
        let names = self.file_names()?;
        if !names.iter().any(|name| key_in(name).is_some()) {
            return Ok(());
        }
        // A command that is changing the key again may need the old ones. The next key then ends them all.
        let _lock = match self.lock_keys(Duration::ZERO) {
            Err(FolderError::InUse(_)) => return Ok(()),
            lock => lock?,
        };
        if self.key()? != device.key() {
            return Ok(());
        }
        let request = self.last_request()?.map(|whole| whole.request);
        let is_present_keys = request.as_ref().is_none_or(|request| request.consent.key == device.key());
        let voucher = request.and_then(|request| request.rescue).map(|proof| proof.old);
        for name in &names {
            let is_over = match key_in(name) {
                // The present key may be from a backup, and older than this one.
                Some(key) if voucher == Some(key) && !is_present_keys => false,
                Some(key) => {
                    let signer =
                        (!self.was_admin(&key)).then(|| self.retired_signer_without_asking(&key)).flatten();
                    match voucher != Some(key) && is_present_keys {
                        true => device.retire_unused(&key, signer.as_deref())?,
                        false => device.retire(&key, signer.as_deref())?,
                    }
                }
                // A `join` that was killed may have left a copy of a key.
                None => name.starts_with(STAGED) && matches!(self.key_file(name), Ok(Some(_))),
            };
            if is_over {
                fs::remove_file(self.path.join(name)).at(&self.path)?;
            }
            if let Some(key) = key_in(name).filter(|_| is_over) {
                self.unlocked.0.lock().remove(&key);
                tracing::info!("erased {key:.8}, an earlier key of this device");
            }
        }
        self.sync_names()
    }

    /// A daemon has nobody to ask for a passphrase.
    pub fn retired_signer_without_asking(&self, key: &Key) -> Option<Arc<dyn Signer>> {
        let file = self.key_file(&retired_name(key)).ok()??;
        if let Some(signer) = self.unlocked.0.lock().get(&file.key()) {
            return Some(signer.clone());
        }
        match file.open_with(passphrase::from_file().and_then(|given| given.ok()).as_ref()) {
            Some(secret) => Some(Arc::new(secret)),
            None => Some(Arc::new(AgentKey::find(file.key()).ok()?)),
        }
    }

    /// Whether the key is kept only in ssh-agent, so that none can replace it.
    pub fn is_key_in_agent(&self) -> Result<bool> {
        Ok(matches!(self.own_key_file()?, KeyFile::Public(_)))
    }

    /// Asks for a new passphrase, and encrypts the key with it. Retired keys that had the same passphrase, or
    /// none, get it too.
    pub fn change_passphrase(&self) -> Result<()> {
        // A rescue in the meantime would lose its new key.
        let _lock = self.lock_keys(Duration::ZERO)?;
        let (path, own) = (self.path.join(SECRET_KEY), self.own_key_file()?);
        let (secret, old) = own.open(&path)?;
        let new = passphrase::new_for(&path, old.is_some())?;
        let write = |name: &str, secret: &SecretKey| {
            self.replace(name, KeyFile::encrypt(secret, &new)?.to_text().as_bytes())
        };
        for entry in fs::read_dir(&self.path).at(&self.path)? {
            let name = entry.at(&self.path)?.file_name();
            if let Some(name) = name.to_str().filter(|name| name.starts_with(RETIRED))
                && let Some(retired) = self.key_file(name)?.and_then(|file| file.open_with(old.as_ref()))
            {
                write(name, &retired)?;
            }
        }
        write(SECRET_KEY, &secret)
    }

    fn unlock(&self, name: &str, file: &KeyFile) -> Result<Arc<dyn Signer>> {
        let mut unlocked = self.unlocked.0.lock();
        if let Some(signer) = unlocked.get(&file.key()) {
            return Ok(signer.clone());
        }
        let (signer, passphrase) = file.signer_and_passphrase(&self.path.join(name))?;
        // They are to revoke themselves later, when there may be nobody to ask.
        if passphrase.is_some() {
            for name in self.file_names()?.iter().filter(|name| name.starts_with(RETIRED)) {
                if let Ok(Some(retired)) = self.key_file(name)
                    && let Some(secret) = retired.open_with(passphrase.as_ref())
                {
                    unlocked.insert(secret.key(), Arc::new(secret));
                }
            }
        }
        unlocked.insert(file.key(), signer.clone());
        Ok(signer)
    }

    fn own_key_file(&self) -> Result<KeyFile> {
        self.key_file(SECRET_KEY)?.ok_or_else(|| FolderError::NoKey(self.path.clone()))
    }

    fn key_file(&self, name: &str) -> Result<Option<KeyFile>> {
        let path = self.path.join(name);
        let Some(text) = self.read(name)?.map(Zeroizing::new) else { return Ok(None) };
        let file = KeyFile::parse(&text);
        let is_exposed = fs::metadata(&path).at(&path)?.permissions().mode() & 0o077 != 0;
        if is_exposed && !matches!(file, Some(KeyFile::Public(_))) {
            return Err(FolderError::ExposedKey(path));
        }
        file.map(Some).ok_or(FolderError::BadKey(path))
    }
}

fn retired_name(key: &Key) -> String {
    format!("{RETIRED}{key}.key")
}

fn key_in(name: &str) -> Option<Key> {
    name.strip_prefix(RETIRED)?.strip_suffix(".key")?.parse().ok()
}
