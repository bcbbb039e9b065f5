//! The folder's key files: its own, and those that it has retired. [`crate::keys`] has their formats.

use std::collections::HashMap;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use meetsync::fact::{Key, SecretKey, Signer};
use parking_lot::Mutex;
use zeroize::Zeroizing;

use super::key_order::Note;
use super::{AtPath, DeviceFolder, FolderError, Result, SECRET_KEY};
use crate::keys::{AgentKey, KeyFile, passphrase};

const RETIRED: &str = "retired-";

/// The keys that are ready to sign, so that a command asks for each passphrase once.
#[derive(Clone, Default)]
pub(super) struct Unlocked(Arc<Mutex<HashMap<Key, Arc<dyn Signer>>>>);

impl Unlocked {
    pub fn forget(&self, key: &Key) {
        self.0.lock().remove(key);
    }
}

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
            self.write_noted(
                name,
                KeyFile::encrypt(secret, &new)?.to_text().as_bytes(),
                self.note(name)?.as_ref(),
            )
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

    pub(super) fn note(&self, name: &str) -> Result<Option<Note>> {
        Ok(self.read(name)?.map(Zeroizing::new).and_then(|text| Note::split(&text).1))
    }

    pub(super) fn write_noted(&self, name: &str, key: &[u8], note: Option<&Note>) -> Result<()> {
        let line = note.map_or("\n".into(), Note::to_line);
        self.replace(name, &Zeroizing::new([key.trim_ascii_end(), line.as_bytes()].concat()))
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

    pub(super) fn own_key_file(&self) -> Result<KeyFile> {
        self.key_file(SECRET_KEY)?.ok_or_else(|| FolderError::NoKey(self.path.clone()))
    }

    pub(super) fn key_file(&self, name: &str) -> Result<Option<KeyFile>> {
        let path = self.path.join(name);
        let Some(text) = self.read(name)?.map(Zeroizing::new) else { return Ok(None) };
        let file = KeyFile::parse(Note::split(&text).0);
        let is_exposed = fs::metadata(&path).at(&path)?.permissions().mode() & 0o077 != 0;
        if is_exposed && !matches!(file, Some(KeyFile::Public(_))) {
            return Err(FolderError::ExposedKey(path));
        }
        file.map(Some).ok_or(FolderError::BadKey(path))
    }
}

pub(super) fn retired_name(key: &Key) -> String {
    format!("{RETIRED}{key}.key")
}

pub(super) fn key_in(name: &str) -> Option<Key> {
    name.strip_prefix(RETIRED)?.strip_suffix(".key")?.parse().ok()
}
