//! A disk whose bytes are all intact, but whose reads or writes fail when a test says so.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use meetsync::platform::{Disk, File};
use parking_lot::Mutex;

/// Clones share it.
#[derive(Clone)]
pub struct FailingDisk {
    inner: Arc<dyn Disk>,
    faults: Arc<Mutex<Faults>>,
}

#[derive(Default)]
struct Faults {
    reads: usize,
    bytes_read: u64,
    timeouts: Range<usize>,
    bad_byte: Option<(String, u64)>,
    writes: usize,
    most_writes: Option<usize>,
}

struct Handle {
    name: String,
    inner: Arc<dyn File>,
    faults: Arc<Mutex<Faults>>,
}

impl Faults {
    fn is_full(&self) -> bool {
        self.most_writes.is_some_and(|most| self.writes > most)
    }
}

impl FailingDisk {
    pub fn over(inner: Arc<dyn Disk>) -> Self {
        Self { inner, faults: Arc::default() }
    }

    /// Lets `good` reads through, and then has `bad` of them time out.
    pub fn time_out(&self, good: usize, bad: usize) {
        *self.faults.lock() = Faults { timeouts: good..good.saturating_add(bad), ..Faults::default() };
    }

    /// Fails every read that touches this byte.
    pub fn spoil(&self, name: &str, offset: usize) {
        self.faults.lock().bad_byte = Some((name.to_owned(), offset as u64));
    }

    /// Lets so many writes through, and has no room for any more.
    pub fn fill_up_after(&self, writes: usize) {
        *self.faults.lock() = Faults { most_writes: Some(writes), ..Faults::default() };
    }

    /// Ends all faults, and says whether any read had timed out, or any write found no room.
    pub fn recover(&self) -> bool {
        let faults = std::mem::take(&mut *self.faults.lock());
        (!faults.timeouts.is_empty() && faults.reads > faults.timeouts.start) || faults.is_full()
    }

    /// Since it last recovered.
    pub fn bytes_read(&self) -> u64 {
        self.faults.lock().bytes_read
    }

    fn handle(&self, name: &str, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Handle { name: name.to_owned(), inner, faults: self.faults.clone() })
    }
}

impl Disk for FailingDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.handle(name, self.inner.open(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.handle(name, self.inner.create(name)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.inner.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }
}

impl File for Handle {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut faults = self.faults.lock();
        faults.reads += 1;
        faults.bytes_read += buffer.len() as u64;
        if faults.timeouts.contains(&(faults.reads - 1)) {
            return Err(ErrorKind::TimedOut.into());
        }
        let wanted = offset..offset + buffer.len() as u64;
        if faults.bad_byte.as_ref().is_some_and(|(name, at)| *name == self.name && wanted.contains(at)) {
            return Err(io::Error::other("a bad sector"));
        }
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut faults = self.faults.lock();
        faults.writes += 1;
        if faults.is_full() {
            return Err(ErrorKind::StorageFull.into());
        }
        self.inner.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}
