//! The folder of the second copy and of one file of the home.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Disk, File, Folder};

/// A [`Folder`] that is made again if it is removed while the device runs. All that it held can be written again, and
/// without it no later revocation would be kept outside the store.
pub(super) struct SecondFolder {
    path: PathBuf,
    folder: Mutex<Arc<Folder>>,
}

impl SecondFolder {
    pub fn lock(path: &Path) -> io::Result<Self> {
        let folder = Folder::lock(path)?;
        Ok(Self { path: folder.path().unwrap_or(path).into(), folder: Arc::new(folder).into() })
    }

    fn held(&self) -> Arc<Folder> {
        self.folder.lock().clone()
    }

    /// If it cannot be made, what is done with it next fails and says why.
    fn current(&self) -> Arc<Folder> {
        let mut folder = self.folder.lock();
        if let Ok(Some(successor)) = folder.successor() {
            tracing::warn!(path = %self.path.display(), "the folder of the second copy was removed or replaced");
            *folder = Arc::new(successor);
        }
        folder.clone()
    }
}

impl Disk for SecondFolder {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.held().open(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.current().create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.held().remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.held().rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.held().list()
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
