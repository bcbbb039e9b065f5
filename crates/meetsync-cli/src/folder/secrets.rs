//! The folder's key files: its own, and those that it has retired. [`crate::keys`] has their formats.

use std::collections::HashMap;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::{fmt, fs};

use meetsync::fact::{Key, SecretKey, Signer};
use parking_lot::Mutex;
use zeroize::Zeroizing;

use super::{AtPath, DeviceFolder, FolderError, Result, SECRET_KEY};
use crate::keys::{KeyFile, passphrase};

const RETIRED: &str = "retired-";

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

    /// Gives the device a new key, under the old one's passphrase if it has one. The old one is put aside, since it
    /// may still be someone's guardian.
    pub fn replace_secret(&self, new: &SecretKey) -> Result<()> {
        let old = self.own_key_file()?;
        let file = match old.open(&self.path.join(SECRET_KEY))? {
            (_, Some(passphrase)) => KeyFile::encrypt(new, &passphrase)?,
            (_, None) => KeyFile::Plain(new.clone()),
        };
        self.replace(&retired_name(&old.key()), old.to_text().as_bytes())?;
        self.replace(SECRET_KEY, file.to_text().as_bytes())
    }

    /// Asks for a new passphrase, and encrypts the key with it. Retired keys that had the same passphrase, or
    /// none, get it too.
    pub fn change_passphrase(&self) -> Result<()> {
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
        // A rescue in the meantime would lose its new key.
        if self.key()? != own.key() {
            return Err(FolderError::InUse(self.path.clone()));
        }
        write(SECRET_KEY, &secret)
    }

    fn unlock(&self, name: &str, file: &KeyFile) -> Result<Arc<dyn Signer>> {
        let mut unlocked = self.unlocked.0.lock();
        let signer =
            unlocked.get(&file.key()).cloned().map_or_else(|| file.signer(&self.path.join(name)), Ok)?;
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
