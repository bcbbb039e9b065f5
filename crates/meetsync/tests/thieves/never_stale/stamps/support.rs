//! A device in real folders, with faults between it and them.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, ops};

use meetsync::platform::{Clock, Disk, File};
use meetsync::{Device, Error, Platform, Settings};
use meetsync_testkit::network::{give, open_caught_up, settings};
use meetsync_testkit::{Member, Network, VirtualClock};
use parking_lot::Mutex;
use tempfile::TempDir;

#[derive(Default)]
pub struct Faults {
    /// Writes to the files whose paths contain this find no room.
    pub no_room_for: Option<&'static str>,
    pub unreadable: Option<&'static str>,
    /// After so many more changes, none succeeds.
    pub killed_after: Option<usize>,
    pub has_no_birth_times: bool,
    /// No birth times, and the worst luck with inode numbers: each new folder stamp gets that of the one in a backup.
    pub reuses_inodes: bool,
    pub boots: u8,
    /// No change succeeds to the folders and files whose paths end in one of these.
    pub frozen: &'static [&'static str],
    /// As on iOS.
    pub has_no_mount: bool,
}

pub struct Home<'a> {
    net: &'a Network,
    member: &'a Member,
    scratch: TempDir,
    pub faults: Arc<Mutex<Faults>>,
    pub settings: Settings,
    pub is_never_restored: bool,
}

impl<'a> Home<'a> {
    pub fn of(net: &'a Network, member: &'a Member) -> Self {
        Self {
            net,
            member,
            scratch: TempDir::new().unwrap(),
            faults: Arc::default(),
            settings: settings(),
            is_never_restored: false,
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    pub fn platform(&self, folder: &str) -> Platform {
        let real = Platform::system(&self.path(folder).join("store")).unwrap();
        let faulty = |inner: Arc<dyn Disk>| -> Arc<dyn Disk> {
            Arc::new(Faulty { path: inner.path().unwrap().to_owned(), inner, faults: self.faults.clone() })
        };
        Platform {
            disk: faulty(real.disk),
            second_disk: real.second_disk.map(faulty),
            is_never_restored: self.is_never_restored,
            clock: Arc::new(Booted(self.net.clock.clone(), self.faults.lock().boots)),
            ..self.net.platform()
        }
    }

    /// A confirmed device that holds every enrollment.
    pub fn first_start(&self) -> Device {
        let (root, identity) = (&self.net.root, self.member.identity());
        let device = open_caught_up(self.platform("home"), root, identity, self.settings.clone());
        give(&device, &self.net.enrollments());
        device
    }

    pub fn join(&self) -> Device {
        Device::join(self.platform("home"), self.member.identity(), self.settings.clone()).unwrap()
    }

    pub fn start(&self) -> Device {
        self.start_in("home")
    }

    pub fn start_in(&self, folder: &str) -> Device {
        Device::open(self.platform(folder), self.member.identity(), self.settings.clone()).unwrap()
    }

    /// Files that are there already are written over in place.
    pub fn copy(&self, from: &str, to: &str) {
        copy_over(&self.path(from), &self.path(to));
    }

    pub fn remove(&self, folder: &str) {
        fs::remove_dir_all(self.path(folder)).unwrap();
    }

    /// As a move to another file system does.
    pub fn move_by_copying(&self) {
        self.copy("home", "moved");
        self.remove("home");
        fs::rename(self.path("moved"), self.path("home")).unwrap();
    }

    pub fn heal(&self) {
        *self.faults.lock() = Faults::default();
    }
}

pub fn is_confirmed(device: &Device) -> bool {
    device.status().unwrap().confirmed
}

#[track_caller]
pub fn assert_no_yes(device: &Device, stolen: &Member) {
    let answer = device.is_trusted(&stolen.key());
    assert!(matches!(answer, Ok(false) | Err(Error::Stale(_))), "it trusts a revoked key: {answer:?}");
}

fn copy_over(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_over(&entry.path(), &to.join(entry.file_name())),
            false => fs::write(to.join(entry.file_name()), fs::read(entry.path()).unwrap()).unwrap(),
        }
    }
}

/// The worst of luck: each boot's uptime is what the last one's would be.
struct Booted(VirtualClock, u8);

impl Clock for Booted {
    fn uptime(&self) -> std::time::Duration {
        self.0.uptime()
    }

    fn date(&self) -> u32 {
        self.0.date()
    }

    fn boot(&self) -> Option<Vec<u8>> {
        Some(vec![self.1])
    }

    /// Its memory can be read, and takes no write. So these tests show what the disks alone achieve.
    fn may_have_expired(&self, _: &[u8; 32]) -> bool {
        false
    }
}

struct Faulty<T: ?Sized> {
    inner: Arc<T>,
    path: PathBuf,
    faults: Arc<Mutex<Faults>>,
}

impl<T: ?Sized> Faulty<T> {
    fn change(&self) -> io::Result<impl ops::Deref<Target = T>> {
        if self.faults.lock().frozen.iter().any(|end| self.path.ends_with(end)) {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        match &mut self.faults.lock().killed_after {
            Some(0) => return Err(io::Error::other("killed")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(self.inner.clone())
    }

    fn fail_if_named(&self, part: Option<&str>, error: ErrorKind) -> io::Result<()> {
        let is_named = part.is_some_and(|part| self.path.to_string_lossy().contains(part));
        if is_named { Err(error.into()) } else { Ok(()) }
    }

    fn file(&self, name: &str, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Faulty { inner, path: self.path.join(name), faults: self.faults.clone() })
    }
}

impl Disk for Faulty<dyn Disk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(name, self.inner.open(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(name, self.change()?.create(name)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change()?.remove(name)?;
        self.faults.lock().no_room_for.take_if(|_| name == "reserve");
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change()?.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.change()?.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }

    fn mount(&self) -> Option<Vec<u8>> {
        let mount = self.inner.mount().filter(|_| !self.faults.lock().has_no_mount);
        mount.map(|mount| [mount, vec![self.faults.lock().boots]].concat())
    }
}

impl File for Faulty<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.fail_if_named(self.faults.lock().unreadable, ErrorKind::Other)?;
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.fail_if_named(self.faults.lock().no_room_for, ErrorKind::StorageFull)?;
        self.change()?.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.change()?.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.change()?.sync()
    }

    fn birthmark(&self) -> io::Result<Option<Vec<u8>>> {
        let mut birthmark = self.inner.birthmark()?;
        if self.faults.lock().has_no_birth_times {
            birthmark.iter_mut().for_each(|bytes| bytes.truncate(size_of::<u64>()));
        }
        Ok(if self.faults.lock().reuses_inodes { Some(vec![1]) } else { birthmark })
    }

    fn change_time(&self) -> io::Result<Option<Vec<u8>>> {
        let Faults { has_no_birth_times, reuses_inodes, .. } = *self.faults.lock();
        let time = |file: fs::Metadata| [file.ctime(), file.ctime_nsec()].map(i64::to_le_bytes).concat();
        (has_no_birth_times || reuses_inodes).then(|| fs::metadata(&self.path).map(time)).transpose()
    }
}
