//! A disk whose writes get room from the ballast, and give it back.

use std::io;
use std::path::Path;
use std::sync::Arc;

use super::Ballast;
use crate::platform::{Disk, File};

pub struct LendingDisk {
    pub disk: Arc<dyn Disk>,
    pub ballast: Arc<Ballast>,
}

struct LendingFile {
    /// `None` only while this file is being dropped.
    file: Option<Arc<dyn File>>,
    ballast: Arc<Ballast>,
}

impl LendingDisk {
    fn wrap(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(LendingFile { file: Some(file), ballast: self.ballast.clone() })
    }
}

impl Disk for LendingDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name).map(|file| self.wrap(file))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.ballast.lend(0, || self.disk.create(name)).map(|file| self.wrap(file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name).inspect(|()| self.ballast.take_back())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.ballast.lend(0, || self.disk.rename(from, to)).inspect(|()| self.ballast.take_back())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes().map(|free| free.saturating_add(self.ballast.bytes_for_reserve(free)))
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.disk.is_in_place()
    }

    fn path(&self) -> Option<&Path> {
        self.disk.path()
    }

    fn mount(&self) -> Option<Vec<u8>> {
        self.disk.mount()
    }

    fn may_share_blocks(&self) -> bool {
        self.disk.may_share_blocks()
    }
}

impl LendingFile {
    fn file(&self) -> &dyn File {
        self.file.as_deref().expect("it has not been dropped")
    }
}

impl File for LendingFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file().read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.ballast.lend(bytes.len() as u64, || self.file().write_at(bytes, offset))
    }

    fn size(&self) -> io::Result<u64> {
        self.file().size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.ballast.lend(0, || self.file().truncate(size))
    }

    /// A sync that has failed may have lost the writes, so it is not tried again. On a file system that copies on
    /// write, one that succeeds frees the blocks that were written over.
    fn sync(&self) -> io::Result<()> {
        self.file().sync().inspect(|()| self.ballast.take_back())
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.file().is_in_place()
    }

    fn is_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        self.file().is_cached(buffer, offset)
    }

    fn birthmark(&self) -> io::Result<Option<Vec<u8>>> {
        self.file().birthmark()
    }

    fn change_time(&self) -> io::Result<Option<Vec<u8>>> {
        self.file().change_time()
    }

    fn is_copy(&self) -> io::Result<bool> {
        self.file().is_copy()
    }

    fn is_dated_ahead(&self) -> io::Result<bool> {
        self.file().is_dated_ahead()
    }
}

impl Drop for LendingFile {
    /// The room of a deleted file comes free when its last handle is closed.
    fn drop(&mut self) {
        if self.ballast.has_lent() && self.file().is_in_place().is_ok_and(|is_there| !is_there) {
            self.file = None;
            self.ballast.take_back();
        }
    }
}
