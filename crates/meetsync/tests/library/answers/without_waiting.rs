//! A verdict at hand may read what the system has cached. It must read nothing else, and a miss is no damage.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use meetsync::platform::{Disk, File, Folder};
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;

#[derive(Default)]
struct Counts {
    hits_left: AtomicUsize,
    reads: AtomicUsize,
}

/// A disk or a file of which only the next so many reads are cached.
struct PartlyCached<T>(T, Arc<Counts>);

impl Disk for PartlyCached<Folder> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(PartlyCached(self.0.open(name)?, self.1.clone())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(PartlyCached(self.0.create(name)?, self.1.clone())))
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
        self.0.free_bytes()
    }

    fn path(&self) -> Option<&Path> {
        self.0.path()
    }

    fn mount(&self) -> Option<Vec<u8>> {
        Some(Vec::new())
    }
}

impl File for PartlyCached<Arc<dyn File>> {
    fn is_cached(&self, _: &mut [u8], _: u64) -> bool {
        self.1.hits_left.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.1.reads.fetch_add(1, SeqCst);
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_miss_at_any_read_only_leaves_the_verdict_to_a_thread_that_may_wait() {
    let (net, folder, counts) = (Network::new(), tempfile::tempdir().unwrap(), Arc::<Counts>::default());
    let team = &net.teams[2];
    let history = [net.roster(&team[0], 1, team), net.depose(4)];
    let disk = Arc::new(PartlyCached(Folder::lock(folder.path()).unwrap(), counts.clone()));
    let device = net.device_on(disk, &net.teams[3][1], &history);
    meet(&device, &net.device(&net.teams[7][1], &history));
    for (member, team, is_yes) in [(&team[3], Some(&team[3].scope), true), (&net.teams[4][2], None, false)] {
        let suffice = |hits: &usize| {
            device.release_memory().unwrap();
            counts.hits_left.store(*hits, SeqCst);
            counts.reads.store(0, SeqCst);
            let at_hand = device.verdict_at_hand(&member.key(), team);
            assert!(counts.reads.load(SeqCst) <= *hits);
            let slow = device.verdict(&member.key(), team).unwrap();
            assert_eq!(slow.value, is_yes);
            at_hand.map(|answer| assert_eq!(answer, slow)).is_some()
        };
        assert!(matches!((0..100).find(suffice), Some(2..)));
    }
}
