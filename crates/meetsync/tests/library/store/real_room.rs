//! The room that a device sets aside is real, and is no more than its share.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use meetsync::fact::{Body, Role};
use meetsync::platform::{Disk, File, Folder, MemoryDisk, ballast_bytes, with_room_from_ballast};
use meetsync::{Intake, Settings};
use meetsync_testkit::roots;
use parking_lot::Mutex;

use crate::support::{Phone, settings};

const BALLAST: u64 = 2 << 20;

/// A volume like one of Btrfs. Only a write that lengthens a file takes room.
#[derive(Clone)]
struct Volume(Arc<(MemoryDisk, Mutex<Room>)>);

struct Room {
    free: u64,
    /// A snapshot holds the blocks of each file that has a name.
    has_snapshot: bool,
    /// The limit is a quota, which the free bytes do not show.
    is_quota: bool,
    /// A program of root has used the blocks that are kept for root, and all that is freed goes there first.
    owes_root: bool,
}

struct VolumeFile {
    volume: Volume,
    name: String,
    file: Arc<dyn File>,
}

impl Volume {
    fn with(free: u64, is_quota: bool) -> Self {
        Self(Arc::new((
            MemoryDisk::default(),
            Mutex::new(Room { free, has_snapshot: false, is_quota, owes_root: false }),
        )))
    }

    fn phone(&self, ballast: u64) -> Phone {
        let sizes = Settings { disk_ballast_bytes: Some(ballast), ..settings() };
        let phone = Phone::on(Arc::new(self.clone()), &roots()[0], sizes);
        phone.tidy();
        phone
    }

    fn release(&self, bytes: u64, has_name: bool) {
        let room = &mut *self.0.1.lock();
        room.free += if room.owes_root || (has_name && room.has_snapshot) { 0 } else { bytes };
    }

    fn wrap(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(VolumeFile { volume: self.clone(), name: name.to_owned(), file })
    }
}

impl Disk for Volume {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.0.open(name).map(|file| self.wrap(name, file))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.0.create(name).map(|file| self.wrap(name, file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.release(self.0.0.open(name)?.size()?, true);
        self.0.0.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.0.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.0.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let room = self.0.1.lock();
        Ok(if room.is_quota { 1 << 30 } else { room.free })
    }

    fn may_share_blocks(&self) -> bool {
        true
    }
}

impl File for VolumeFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let room = &mut *self.volume.0.1.lock();
        let growth = (offset + bytes.len() as u64).saturating_sub(self.size()?);
        room.free = room.free.checked_sub(growth).ok_or(ErrorKind::StorageFull)?;
        self.file.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.volume.release(self.size()?.saturating_sub(size), self.volume.0.0.open(&self.name).is_ok());
        self.file.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_snapshot_of_the_file_system_leaves_room_for_new_facts() {
    let volume = Volume::with(64 << 20, false);
    let phone = volume.phone(BALLAST);
    *volume.0.1.lock() = Room { free: 0, has_snapshot: true, is_quota: false, owes_root: false };
    for number in 0..3 {
        let enrollment = roots()[0].enroll(&format!("device{number}"), Role::Device, "n").enrollment();
        assert_eq!(phone.add(&[enrollment]), [Intake::Stored]);
        volume.0.1.lock().free = 0;
    }
    assert_eq!(ballast_bytes(&volume), BALLAST);
}

/// The new facts take 6 MB of a ballast of 16 MiB.
fn assert_the_ballast_gives_its_room(has_snapshot: bool) {
    let volume = Volume::with(128 << 20, false);
    let phone = volume.phone(8 * BALLAST);
    *volume.0.1.lock() = Room { free: 0, has_snapshot, is_quota: false, owes_root: false };
    for number in 0..200 {
        let fact = roots()[0].sign(Body::Unknown { kind: 200, bytes: vec![number; 30_000] });
        let intake = phone.add_facts(&[fact]);
        assert!(intake.is_ok_and(|intake| intake == [Intake::Stored]), "the room has ended after {number}");
    }
}

#[test]
fn control_the_ballast_gives_over_four_megabytes() {
    assert_the_ballast_gives_its_room(false);
}

#[test]
#[should_panic(expected = "the room has ended")] // Known issue: bug 11916.
fn it_also_does_beside_a_snapshot() {
    assert_the_ballast_gives_its_room(true);
}

#[test]
#[should_panic(expected = "the ballast made no room")] // Known issue: bug 11214.
fn a_disk_that_root_has_filled_leaves_room_for_new_facts() {
    let volume = Volume::with(64 << 20, false);
    let phone = volume.phone(BALLAST);
    *volume.0.1.lock() = Room { free: 0, has_snapshot: false, is_quota: false, owes_root: true };
    let intake = phone.add_facts(&[roots()[0].enroll("device", Role::Device, "n").enrollment()]);
    assert!(intake.is_ok_and(|intake| intake == [Intake::Stored]), "the ballast made no room");
}

#[test]
fn the_ballast_leaves_half_of_a_quota_and_keeps_its_own_half_once_that_is_full() {
    const QUOTA: u64 = 24 << 20;
    let volume = Volume::with(QUOTA, true);
    drop(volume.phone(4 * QUOTA));
    let (held, free) = (ballast_bytes(&volume), std::mem::take(&mut volume.0.1.lock().free));
    assert!(held > QUOTA / 4 && free > QUOTA * 3 / 8, "{held} are held, and {free} are free");
    drop(volume.phone(4 * QUOTA));
    assert!(ballast_bytes(&volume) >= held - (256 << 10));
}

#[test]
fn a_small_file_beside_the_store_gets_room_from_the_ballast() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(Folder::lock(folder.path()).unwrap());
    Phone::on(disk.clone(), &roots()[0], Settings { disk_ballast_bytes: Some(BALLAST), ..settings() }).tidy();
    let write = || if ballast_bytes(&*disk) < BALLAST { Ok(()) } else { Err(ErrorKind::StorageFull.into()) };
    with_room_from_ballast(folder.path(), write).unwrap();
    assert_eq!(ballast_bytes(&*disk), BALLAST - (256 << 10));
}

#[test]
fn a_write_ahead_log_that_was_restored_with_holes_gets_its_room_back() {
    let folder = tempfile::tempdir().unwrap();
    let start = || Phone::on(Arc::new(Folder::lock(folder.path()).unwrap()), &roots()[0], settings()).tidy();
    start();
    let path = folder.path().join(format!("home-{:016x}", roots()[0].charter.id().short()));
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    let size = file.metadata().unwrap().len();
    file.set_len(4096).and_then(|()| file.set_len(size)).unwrap();
    start();
    let found = path.metadata().unwrap();
    assert!(size > 100_000 && found.len() == size && found.blocks() * 512 >= size, "{found:?}");
}
