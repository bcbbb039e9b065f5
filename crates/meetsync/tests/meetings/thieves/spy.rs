//! A disk that counts reads, as a measure of work that no machine's speed changes.

use std::io::Result;
use std::sync::Arc;

use meetsync::platform::{Disk, File, MemoryDisk};
use parking_lot::Mutex;

#[derive(Default)]
pub struct SpyDisk {
    disk: MemoryDisk,
    reads: Arc<Mutex<Reads>>,
}

#[derive(Default)]
struct Reads {
    count: usize,
    alarm: Option<(usize, Box<dyn FnOnce() + Send>)>,
}

struct SpyFile(Arc<dyn File>, Arc<Mutex<Reads>>);

impl SpyDisk {
    pub fn reads_during(&self, work: impl FnOnce()) -> usize {
        let before = self.reads.lock().count;
        work();
        self.reads.lock().count - before
    }

    /// The read after so many more waits for `interruption`.
    pub fn after_reads(&self, more: usize, interruption: impl FnOnce() + Send + 'static) {
        let mut reads = self.reads.lock();
        reads.alarm = Some((reads.count + more, Box::new(interruption)));
    }
}

impl Disk for SpyDisk {
    fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        Ok(Arc::new(SpyFile(self.disk.open(name)?, self.reads.clone())))
    }

    fn create(&self, name: &str) -> Result<Arc<dyn File>> {
        self.disk.create(name).and_then(|_| self.open(name))
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.disk.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.disk.rename(from, to)
    }

    fn list(&self) -> Result<Vec<String>> {
        self.disk.list()
    }

    fn sync_names(&self) -> Result<()> {
        self.disk.sync_names()
    }

    fn free_bytes(&self) -> Result<u64> {
        self.disk.free_bytes()
    }
}

impl File for SpyFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let mut reads = self.1.lock();
        reads.count += 1;
        let count = reads.count;
        let alarm = reads.alarm.take_if(|(at, _)| count > *at);
        drop(reads);
        if let Some((_, interruption)) = alarm {
            interruption();
        }
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn size(&self) -> Result<u64> {
        self.0.size()
    }

    fn truncate(&self, size: u64) -> Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> Result<()> {
        self.0.sync()
    }
}
