//! The second folder, which holds the second copy and one file of the revocation write-ahead log.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::shared_start::WithSharedStart;
use super::{Disk, File, Folder, SHARED_START};

/// The folder stamp, which is the only file of a folder that means nothing in another folder.
pub(crate) const FOLDER_STAMP: &str = "seal";

/// A [`Folder`] that is made again if it is removed while the device runs. All that it held can be written again, and
/// without it no later revocation would be kept outside the store.
pub(crate) struct SecondFolder {
    path: PathBuf,
    folder: Mutex<Arc<Folder>>,
}

/// Where the second folder is, unless the app names a place.
pub(super) fn beside(store: &Path) -> io::Result<PathBuf> {
    // Not the canonical path: if the store is a link to another volume, the copy is better off on this one.
    let mut path = std::path::absolute(store)?.components().collect::<PathBuf>().into_os_string();
    path.push(".revocations");
    Ok(path.into())
}

impl SecondFolder {
    pub fn lock_apart_from(store: &Path, path: &Path) -> io::Result<Self> {
        if std::path::absolute(path)?.starts_with(std::path::absolute(store)?)
            && !path.iter().any(|it| it == "..")
        {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "it must lie outside the store's folder",
            ));
        }
        Self::lock(path).map_err(|error| match error.kind() {
            kind @ io::ErrorKind::WouldBlock => {
                io::Error::new(kind, "another device is using that folder, and each needs one of its own")
            }
            _ => error,
        })
    }

    pub fn lock(path: &Path) -> io::Result<Self> {
        let folder = Folder::lock(path)?;
        Ok(Self { path: folder.path().unwrap_or(path).into(), folder: Arc::new(folder).into() })
    }

    fn held(&self) -> Arc<Folder> {
        self.folder.lock().clone()
    }

    /// The folder that is at the path now. If it cannot be made again, the next operation on it fails and says why.
    fn current(&self) -> Arc<Folder> {
        let mut folder = self.folder.lock();
        if let Ok(Some(successor)) = folder.successor() {
            tracing::warn!(path = %self.path.display(), "the folder of the second copy was removed or replaced");
            *folder = Arc::new(successor);
        }
        folder.clone()
    }

    /// The name of a file's shared part, if it has one. Only a lab gives it one.
    fn shared_start(&self, name: &str) -> Option<String> {
        Some([name, SHARED_START].concat()).filter(|start| self.path.join(start).exists())
    }

    /// Removes the shared part of a file that has been replaced. A crash in between leaves a file that has both parts,
    /// and reads as damaged.
    fn drop_shared_start(&self, name: &str) -> io::Result<()> {
        let Some(start) = self.shared_start(name) else { return Ok(()) };
        self.sync_names().and_then(|()| self.remove(&start))
    }
}

impl Disk for SecondFolder {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let own = self.current().open(name)?;
        let Some(start) = self.shared_start(name) else { return Ok(own) };
        Ok(Arc::new(WithSharedStart::new(self.held().open(&start)?, own)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.current().create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.held().remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.held().rename(from, to).and_then(|()| self.drop_shared_start(to))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.current().list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.current().sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.held().free_bytes()
    }

    fn path(&self) -> Option<&Path> {
        Some(&self.path)
    }

    fn mount(&self) -> Option<Vec<u8>> {
        self.held().mount()
    }
}
