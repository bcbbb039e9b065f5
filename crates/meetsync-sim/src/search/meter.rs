//! A disk in memory that counts what is written to it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use meetsync::platform::{Disk, File, MemoryDisk};

#[derive(Default)]
pub struct MeteredDisk {
    disk: MemoryDisk,
    meter: Arc<Meter>,
}

#[derive(Default)]
struct Meter {
    syncs: AtomicU64,
    bytes_written: AtomicU64,
}

struct MeteredFile(Arc<dyn File>, Arc<Meter>);

impl MeteredDisk {
    pub fn syncs(&self) -> u64 {
        self.meter.syncs.load(Relaxed)
    }

    pub fn bytes_written(&self) -> u64 {
        self.meter.bytes_written.load(Relaxed)
    }
}

impl Disk for MeteredDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(MeteredFile(self.disk.open(name)?, self.meter.clone())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(MeteredFile(self.disk.create(name)?, self.meter.clone())))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.meter.syncs.fetch_add(1, Relaxed);
        self.disk.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

impl File for MeteredFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.1.bytes_written.fetch_add(bytes.len() as u64, Relaxed);
        self.0.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.syncs.fetch_add(1, Relaxed);
        self.0.sync()
    }
}
