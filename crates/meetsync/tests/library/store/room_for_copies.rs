//! No copy of a store's files brings its disk into the reserve, where the device would stop answering.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use meetsync::platform::{Disk, File, Folder, MemoryDisk};
use meetsync::{DiskError, Error, Settings};
use meetsync_testkit::roots;

use super::history;
use crate::frozen::stores::frozen;
use crate::support::{Phone, settings};

const RESERVE: u64 = 1 << 20;
const LEFT_FREE: u64 = RESERVE + RESERVE / 4;
/// Its log is not rewritten, which would also end the link.
const FORMAT_WITHOUT_A_WAL: u32 = 14;

/// A real folder that always has so many bytes free.
struct WithFree(Folder, u64);

impl Disk for WithFree {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.1)
    }

    fn path(&self) -> Option<&Path> {
        self.0.path()
    }
}

fn open(store: &Path, free: u64) -> Phone {
    let disk = Arc::new(WithFree(Folder::lock(store).unwrap(), free));
    Phone::on(disk, &roots()[0], Settings { disk_reserve_bytes: RESERVE, ..settings() })
}

#[test]
fn a_snapshot_beside_the_store_is_refused_unless_it_leaves_room_for_facts() {
    for (free, fits) in [(LEFT_FREE + 100, false), (2 * RESERVE, true)] {
        let top = tempfile::tempdir().unwrap();
        let phone = open(&top.path().join("store"), free).holding(&history(5).1);
        let beside = Folder::lock(&top.path().join("snapshot")).unwrap();
        match phone.snapshot(&beside) {
            Ok(()) => assert!(fits),
            Err(Error::Disk(DiskError::Full)) => assert!(!fits && beside.list().unwrap().is_empty()),
            Err(error) => panic!("{error}"),
        }
        phone.snapshot(&MemoryDisk::default()).unwrap();
    }
}

#[test]
fn an_upgrade_copies_a_linked_file_only_if_that_leaves_room_for_the_wal() {
    for (free, names) in [(2 * RESERVE, 2), (4 * RESERVE, 1)] {
        let top = tempfile::tempdir().unwrap();
        let (store, link, image) =
            (top.path().join("store"), top.path().join("link"), frozen(FORMAT_WITHOUT_A_WAL));
        fs::create_dir(&store).unwrap();
        image.iter().for_each(|(name, bytes)| fs::write(store.join(name), bytes).unwrap());
        let closed = image.keys().filter(|name| name.starts_with("facts-")).min().unwrap();
        fs::hard_link(store.join(closed), &link).unwrap();
        open(&store, free);
        assert_eq!(link.metadata().unwrap().nlink(), names);
    }
}
