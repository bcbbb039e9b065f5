//! Notices that a disk hangs, as one does that a backup has frozen. Its writes neither fail nor return.

#![warn(clippy::missing_trait_methods)]

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::platform::{Clock, Disk, File, Platform};

/// A slow disk takes seconds over one large sync, but it finishes some small write meanwhile.
const HANGS_AFTER: Duration = Duration::from_secs(10);

/// Follows the writes to each disk of a platform.
pub(super) struct DiskWatch(Vec<Arc<Writes>>);

/// The calls that change one disk.
struct Writes {
    clock: Arc<dyn Clock>,
    waiting: Mutex<Waiting>,
}

/// The times are uptimes.
#[derive(Clone, Copy, Default)]
struct Waiting {
    /// How many calls are under way.
    count: usize,
    /// Since when none of them has returned.
    since: Duration,
    /// When the disk last went on after it had hung.
    went_on: Duration,
}

impl Waiting {
    fn hangs(&self, now: Duration) -> bool {
        self.count > 0 && now.saturating_sub(self.since) >= HANGS_AFTER
    }
}

/// A disk or one of its files.
struct Watched<T: ?Sized> {
    writes: Arc<Writes>,
    inner: Arc<T>,
}

impl DiskWatch {
    pub fn install(platform: &mut Platform) -> Self {
        let disks = [&mut platform.disk].into_iter().chain(&mut platform.second_disk);
        let watch = |disk: &mut Arc<dyn Disk>| {
            let writes = Arc::new(Writes { clock: platform.clock.clone(), waiting: Mutex::default() });
            *disk = Arc::new(Watched { writes: writes.clone(), inner: disk.clone() });
            writes
        };
        Self(disks.map(watch).collect())
    }

    pub fn does_any_hang(&self) -> bool {
        self.0.iter().any(|writes| writes.waiting.lock().hangs(writes.clock.uptime()))
    }

    /// Whether a disk holds up an intake that `began` at that uptime. After a hang, the intake gets the time that any
    /// other has before a disk counts as hung. Without that bound, a peer could keep the refusal up with its meeting.
    pub fn holds_up(&self, began: Duration) -> bool {
        self.0.iter().any(|writes| {
            let (waiting, now) = (*writes.waiting.lock(), writes.clock.uptime());
            waiting.hangs(now) || began < waiting.went_on && now < waiting.went_on + HANGS_AFTER
        })
    }
}

impl<T: ?Sized> Watched<T> {
    fn write<R>(&self, call: impl FnOnce(&T) -> R) -> R {
        let Writes { clock, waiting } = &*self.writes;
        match &mut *waiting.lock() {
            Waiting { count: count @ 0, since, .. } => (*count, *since) = (1, clock.uptime()),
            Waiting { count, .. } => *count += 1,
        }
        let result = call(&self.inner);
        let (mut waiting, now) = (waiting.lock(), clock.uptime());
        let went_on = if waiting.hangs(now) { now } else { waiting.went_on };
        *waiting = Waiting { count: waiting.count - 1, since: now, went_on };
        result
    }

    fn watch(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Watched { writes: self.writes.clone(), inner: file })
    }
}

impl Disk for Watched<dyn Disk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.open(name).map(|file| self.watch(file))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.write(|disk| disk.create(name)).map(|file| self.watch(file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.write(|disk| disk.remove(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.write(|disk| disk.rename(from, to))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.write(Disk::sync_names)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.inner.is_in_place()
    }

    fn path(&self) -> Option<&Path> {
        self.inner.path()
    }

    fn mount(&self) -> Option<Vec<u8>> {
        self.inner.mount()
    }

    fn may_share_blocks(&self) -> bool {
        self.inner.may_share_blocks()
    }
}

impl File for Watched<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write(|file| file.write_at(bytes, offset))
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.write(|file| file.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.write(File::sync)
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.inner.is_in_place()
    }

    fn is_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        self.inner.is_cached(buffer, offset)
    }

    fn birthmark(&self) -> io::Result<Option<Vec<u8>>> {
        self.inner.birthmark()
    }

    fn change_time(&self) -> io::Result<Option<Vec<u8>>> {
        self.inner.change_time()
    }

    fn is_copy(&self) -> io::Result<bool> {
        self.inner.is_copy()
    }

    fn is_dated_ahead(&self) -> io::Result<bool> {
        self.inner.is_dated_ahead()
    }
}
