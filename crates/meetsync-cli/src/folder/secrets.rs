//! The folder's one secret, in `secret.key`. [`crate::keys`] has its formats. The request that the key has made follows
//! it in that file, so one rename replaces both, and a backup has the two that belong together.

use std::fmt;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Key, SecretKey, Signer};
use meetsync::ticket::{Ticket, WholeRequest};
use parking_lot::Mutex;
use zeroize::Zeroizing;

use super::{AtPath, DeviceFolder, FolderError, Result, SECRET_KEY};
use crate::keys::{KeyFile, passphrase};

/// OpenSSH does not read that far.
const COMMENT: &str = "\n# ";
/// Always the same name, so that no copy of a secret outlasts the next change.
const STAGED_SECRET: &str = ".tmp-secret";
/// About the most that a key and its request take.
const KEY_FILE_BYTES: usize = 4096;

/// The key once it is ready to sign, so that a command asks for its passphrase once.
#[derive(Clone, Default)]
pub(super) struct Unlocked(Arc<Mutex<Option<Arc<dyn Signer>>>>);

impl fmt::Debug for Unlocked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Unlocked")
    }
}

/// Where a secret really is. Its name in the folder may be a symbolic link, and to replace that would leave the secret.
pub(super) struct KeyHome {
    pub file: PathBuf,
    staged: PathBuf,
}

impl KeyHome {
    pub fn of(name: &Path) -> Result<Self> {
        let file = fs::canonicalize(name).at(name)?;
        let mut staged = file.with_file_name(STAGED_SECRET).into_os_string();
        // Several devices' keys may lie side by side.
        staged.extend(file.file_name().filter(|name| *name != SECRET_KEY));
        Ok(Self { file, staged: staged.into() })
    }

    fn stage(&self) -> Result<File> {
        match fs::remove_file(&self.staged) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => File::options().write(true).create_new(true).mode(0o600).open(&self.staged),
        }
        .at(&self.staged)
    }

    pub fn sync_names(&self) -> Result<()> {
        DeviceFolder::at(self.file.with_file_name("")).sync_names()
    }
}

/// The file that is to replace a secret. It is removed if it never does.
struct StagedSecret {
    home: KeyHome,
    file: File,
    is_renamed: bool,
}

impl StagedSecret {
    fn replace_secret(mut self, key: &KeyFile, request: Option<&WholeRequest>) -> Result<()> {
        let comment = request.map(|request| format!("{COMMENT}{}", request.to_text())).unwrap_or_default();
        let text = Zeroizing::new([key.to_text().trim_end(), &comment, "\n"].concat());
        let Self { home, file, .. } = &self;
        // It is cut to its length only afterwards, so that the room which it holds is never given back in between.
        let written = file.write_all_at(text.as_bytes(), 0).and_then(|()| file.set_len(text.len() as u64));
        written.and_then(|()| file.sync_all()).at(&home.staged)?;
        fs::rename(&home.staged, &home.file).at(&home.file)?;
        self.is_renamed = true;
        self.home.sync_names()
    }
}

impl Drop for StagedSecret {
    fn drop(&mut self) {
        if !self.is_renamed {
            _ = fs::remove_file(&self.home.staged);
        }
    }
}

/// A new key, and room on the disk for its file. A move revokes subkeys first, and must not then fail for lack of room.
pub struct NextKey {
    key: KeyFile,
    staged: StagedSecret,
}

impl NextKey {
    /// Erases the present secret, for good.
    pub fn write(self, request: &WholeRequest) -> Result<()> {
        self.staged.replace_secret(&self.key, Some(request))
    }
}

impl DeviceFolder {
    /// The device's public key. It needs no passphrase and no agent.
    pub fn key(&self) -> Result<Key> {
        Ok(self.own_key_file()?.0.key())
    }

    /// What signs for the device. It may ask for a passphrase.
    pub fn signer(&self) -> Result<Arc<dyn Signer>> {
        let (file, mut unlocked) = (self.own_key_file()?.0, self.unlocked.0.lock());
        match unlocked.as_ref().filter(|signer| signer.key() == file.key()) {
            Some(signer) => Ok(signer.clone()),
            None => Ok(unlocked.insert(file.signer(&self.path.join(SECRET_KEY))?).clone()),
        }
    }

    /// The secret key itself, for copying a device. Commands use [`signer`](Self::signer), which works with ssh-agent too.
    pub fn secret(&self) -> Result<SecretKey> {
        Ok(self.own_key_file()?.0.open(&self.path.join(SECRET_KEY))?.0)
    }

    /// Whether the key is kept only in ssh-agent, so that none can replace it.
    pub fn is_key_in_agent(&self) -> Result<bool> {
        Ok(matches!(self.own_key_file()?.0, KeyFile::Public(_)))
    }

    /// Whether the key is known to be encrypted, and this process cannot get its passphrase.
    pub fn lacks_passphrase(&self) -> bool {
        !passphrase::has_source() && matches!(self.own_key_file(), Ok((KeyFile::Encrypted(..), _)))
    }

    /// Whether the key is encrypted, and the passphrase file does not open it. A try is slow, so there is another only once
    /// either file has changed.
    pub fn has_wrong_passphrase_file(&self) -> bool {
        type Version = (u64, u64, i64, i64);
        static LAST_TRY: Mutex<Option<([Option<Version>; 2], bool)>> = Mutex::new(None);
        let Some(file) = passphrase::lasting_file() else { return false };
        let versions = [file, self.path.join(SECRET_KEY)]
            .map(|path| fs::metadata(path).ok().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())));
        let is_wrong = || match self.own_key_file() {
            Ok((key @ KeyFile::Encrypted(..), _)) => {
                key.open_with(passphrase::from_file().and_then(|given| given.ok()).as_ref()).is_none()
            }
            _ => false,
        };
        let last = &mut *LAST_TRY.lock();
        last.take_if(|(tried, _)| *tried != versions);
        last.get_or_insert_with(|| (versions, is_wrong())).1
    }

    /// The request that the present key has made, if there is one that can be understood.
    pub fn last_request(&self) -> Result<Option<WholeRequest>> {
        let (file, comment) = self.own_key_file()?;
        let read = |text: &str| {
            WholeRequest::read(text).ok().filter(|whole| whole.request.consent.key == file.key())
        };
        match read(&comment) {
            Some(whole) => Ok(Some(whole)),
            None => Ok(read(&self.leftover_request()?)),
        }
    }

    /// Notes a request of the present key. The caller holds a lock, on [the keys](Self::lock_keys) or on a new folder.
    pub fn write_request(&self, request: &WholeRequest) -> Result<()> {
        self.write_secret(&self.own_key_file()?.0, Some(request))
    }

    /// Prepares to replace the key with a `new` one, under the present one's passphrase if that has one. It fails if no file
    /// can be made where the key is kept. The caller holds a lock, as for [`write_secret`](Self::write_secret).
    pub fn next_key(&self, new: &SecretKey) -> Result<NextKey> {
        let mut staged = self.stage_secret()?;
        // A full disk still takes an empty file.
        staged.file.write_all(&[b' '; KEY_FILE_BYTES]).at(&staged.home.staged)?;
        let key = match self.own_key_file()?.0.open(&self.path.join(SECRET_KEY))? {
            (_, Some(passphrase)) => KeyFile::encrypt(new, &passphrase)?,
            (_, None) => KeyFile::Plain(new.clone()),
        };
        Ok(NextKey { key, staged })
    }

    /// Asks for a new passphrase, and encrypts the key with it.
    pub fn change_passphrase(&self) -> Result<()> {
        // A rescue in the meantime would lose its new key.
        let _lock = self.lock_keys(Duration::ZERO)?;
        let path = self.path.join(SECRET_KEY);
        let (secret, old) = self.own_key_file()?.0.open(&path)?;
        let new = passphrase::new_for(&path, old.is_some())?;
        self.write_secret(&KeyFile::encrypt(&secret, &new)?, self.last_request()?.as_ref())
    }

    /// Erases the present secret, for good. The caller holds a lock, on [the keys](Self::lock_keys) or on a new folder.
    pub fn write_secret(&self, key: &KeyFile, request: Option<&WholeRequest>) -> Result<()> {
        self.stage_secret()?.replace_secret(key, request)
    }

    fn stage_secret(&self) -> Result<StagedSecret> {
        let home = KeyHome::of(&self.path.join(SECRET_KEY))?;
        // The key may have become a link since a command was killed.
        self.remove(STAGED_SECRET)?;
        Ok(StagedSecret { file: home.stage()?, home, is_renamed: false })
    }

    fn own_key_file(&self) -> Result<(KeyFile, String)> {
        self.key_file(SECRET_KEY)?.ok_or_else(|| FolderError::NoKey(self.path.clone()))
    }

    /// The key, and the comment after it.
    pub(super) fn key_file(&self, name: &str) -> Result<Option<(KeyFile, String)>> {
        let path = self.path.join(name);
        let Some(bytes) = self.read(name)?.map(Zeroizing::new) else { return Ok(None) };
        let at = bytes.windows(COMMENT.len()).position(|start| start == COMMENT.as_bytes());
        let (key, comment) =
            at.map_or((&bytes[..], &[][..]), |at| (&bytes[..at], &bytes[at + COMMENT.len()..]));
        let file = KeyFile::parse(key);
        let is_exposed = fs::metadata(&path).at(&path)?.permissions().mode() & 0o077 != 0;
        if is_exposed && !matches!(file, Some(KeyFile::Public(_))) {
            return Err(FolderError::ExposedKey(path));
        }
        Ok(Some((file.ok_or(FolderError::BadKey(path))?, String::from_utf8_lossy(comment).into())))
    }
}
