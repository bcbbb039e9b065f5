//! A disk that counts reads, as a measure of work that no machine's speed changes, and that can fill up or fail.

use std::io::{ErrorKind, Result};
use std::sync::Arc;

use meetsync::platform::{Disk, File, MemoryDisk, work};
use parking_lot::Mutex;

/// The store's reads on this thread, with those that a cache keeps from reaching the disk.
pub fn work_of(task: impl FnOnce()) -> usize {
    let before = work::so_far().reads;
    task();
    (work::so_far().reads - before) as usize
}

#[derive(Default)]
pub struct SpyDisk {
    space: Arc<Space>,
    reads: Arc<Mutex<Reads>>,
}

#[derive(Default)]
struct Reads {
    count: usize,
    log_bytes: usize,
    alarm: Option<(usize, Box<dyn FnOnce() + Send>)>,
}

#[derive(Default)]
struct Space {
    disk: MemoryDisk,
    size: Mutex<Option<u64>>,
    is_read_only: Mutex<bool>,
}

impl Space {
    fn used(&self) -> u64 {
        self.disk.list().unwrap().iter().flat_map(|name| self.disk.open(name)?.size()).sum()
    }

    fn free(&self) -> u64 {
        self.size.lock().map_or(u64::MAX, |size| size.saturating_sub(self.used()))
    }
}

struct SpyFile {
    file: Arc<dyn File>,
    is_log: bool,
    reads: Arc<Mutex<Reads>>,
    space: Arc<Space>,
}

impl SpyDisk {
    pub fn leave_free(&self, bytes: u64) {
        *self.space.size.lock() = Some(self.space.used() + bytes);
    }

    /// Leaves no room even for a revocation.
    pub fn fill_up(&self) {
        self.remove("reserve").unwrap();
        self.leave_free(0);
    }

    pub fn turn_read_only(&self) {
        *self.space.is_read_only.lock() = true;
    }

    pub fn reads_during(&self, work: impl FnOnce()) -> usize {
        let before = self.reads.lock().count;
        work();
        self.reads.lock().count - before
    }

    /// One read of the log can bring hundreds of facts, so going through all of them takes few.
    pub fn log_bytes_read(&self) -> usize {
        self.reads.lock().log_bytes
    }

    /// The read after so many more waits for `interruption`.
    pub fn after_reads(&self, more: usize, interruption: impl FnOnce() + Send + 'static) {
        let mut reads = self.reads.lock();
        reads.alarm = Some((reads.count + more, Box::new(interruption)));
    }
}

impl Disk for SpyDisk {
    fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        let (file, is_log) = (self.space.disk.open(name)?, name.starts_with("facts"));
        Ok(Arc::new(SpyFile { file, is_log, reads: self.reads.clone(), space: self.space.clone() }))
    }

    fn create(&self, name: &str) -> Result<Arc<dyn File>> {
        self.space.disk.create(name).and_then(|_| self.open(name))
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.space.disk.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.space.disk.rename(from, to)
    }

    fn list(&self) -> Result<Vec<String>> {
        self.space.disk.list()
    }

    fn sync_names(&self) -> Result<()> {
        self.space.disk.sync_names()
    }

    fn free_bytes(&self) -> Result<u64> {
        Ok(self.space.free())
    }
}

impl File for SpyFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let mut reads = self.reads.lock();
        reads.count += 1;
        reads.log_bytes += if self.is_log { buffer.len() } else { 0 };
        let count = reads.count;
        let alarm = reads.alarm.take_if(|(at, _)| count > *at);
        drop(reads);
        if let Some((_, interruption)) = alarm {
            interruption();
        }
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        if *self.space.is_read_only.lock() {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        if (offset + bytes.len() as u64).saturating_sub(self.size()?) > self.space.free() {
            return Err(ErrorKind::StorageFull.into());
        }
        self.file.write_at(bytes, offset)
    }

    fn size(&self) -> Result<u64> {
        self.file.size()
    }

    fn truncate(&self, size: u64) -> Result<()> {
        self.file.truncate(size)
    }

    fn sync(&self) -> Result<()> {
        self.file.sync()
    }
}
