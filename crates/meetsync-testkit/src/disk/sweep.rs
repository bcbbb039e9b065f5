//! Fails the nth call that some work makes of a device's disks, for every n.

use std::io;
use std::sync::Arc;

use meetsync::platform::{Disk, File};
use parking_lot::Mutex;

/// Which calls fail, once the nth of them is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failing {
    /// That one call, of whatever kind.
    OneCall,
    /// That read of a file, and all later ones.
    Reads,
    /// That creation of a file or write to one, and all later ones. Files can still be renamed, as on a full disk.
    Writes,
}

/// One run of a sweep. It counts the calls of all the disks that it has wrapped together.
#[derive(Clone)]
pub struct Sweep(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    failing: Failing,
    nth: usize,
    /// How many calls still succeed. `None` outside [`Sweep::during`].
    left: Option<usize>,
    first_failed: Option<String>,
}

/// Runs `scene` with the first call failing, then with the second, and so on until no call has failed. Returns in how
/// many runs one did.
pub fn sweep(failing: Failing, mut scene: impl FnMut(&Sweep)) -> usize {
    let has_failed = |nth: &usize| {
        let run = Sweep(Arc::new(Mutex::new(State { failing, nth: *nth, left: None, first_failed: None })));
        scene(&run);
        run.has_failed()
    };
    (0..).take_while(has_failed).count()
}

impl Sweep {
    pub fn wrap(&self, disk: impl Disk + 'static) -> Arc<dyn Disk> {
        Arc::new(SweptDisk { run: self.clone(), disk: Box::new(disk) })
    }

    /// Calls count and fail only during `work`.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let nth = self.0.lock().nth;
        self.0.lock().left = Some(nth);
        let result = work();
        self.0.lock().left = None;
        result
    }

    pub fn has_failed(&self) -> bool {
        self.0.lock().first_failed.is_some()
    }

    fn call(&self, verb: &str, name: &str) -> io::Result<()> {
        let state = &mut *self.0.lock();
        let counts = match state.failing {
            Failing::OneCall => state.first_failed.is_none(),
            Failing::Reads => verb == "read",
            Failing::Writes => verb == "create" || verb == "write",
        };
        match state.left.as_mut().filter(|_| counts) {
            Some(0) => {
                state.first_failed.get_or_insert_with(|| format!("{verb} {name}"));
                return Err(io::Error::other("a simulated fault"));
            }
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }
}

/// Says which call has failed, for a test's message.
impl std::fmt::Display for Sweep {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let State { failing, nth, first_failed, .. } = &*self.0.lock();
        write!(formatter, "{failing:?} at call {nth} ({})", first_failed.as_deref().unwrap_or("not reached"))
    }
}

struct SweptDisk {
    run: Sweep,
    disk: Box<dyn Disk>,
}

struct SweptFile {
    run: Sweep,
    name: String,
    file: Arc<dyn File>,
}

impl SweptDisk {
    fn wrap(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(SweptFile { run: self.run.clone(), name: name.to_owned(), file })
    }
}

impl Disk for SweptDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.run.call("open", name)?;
        Ok(self.wrap(name, self.disk.open(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.run.call("create", name)?;
        Ok(self.wrap(name, self.disk.create(name)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.run.call("remove", name)?;
        self.disk.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.run.call("rename", from)?;
        self.disk.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.run.call("list", "the folder")?;
        self.disk.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.run.call("sync", "the folder")?;
        self.disk.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.run.call("measure", "the free space")?;
        self.disk.free_bytes()
    }

    fn mount(&self) -> Option<Vec<u8>> {
        self.disk.mount()
    }
}

impl File for SweptFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.run.call("read", &self.name)?;
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.run.call("write", &self.name)?;
        self.file.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.run.call("measure", &self.name)?;
        self.file.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.run.call("truncate", &self.name)?;
        self.file.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.run.call("sync", &self.name)?;
        self.file.sync()
    }

    fn birthmark(&self) -> io::Result<Option<Vec<u8>>> {
        self.run.call("date", &self.name)?;
        self.file.birthmark()
    }
}
