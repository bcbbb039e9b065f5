//! A disk that keeps only the promises that [`Disk`] states, and can fail at any operation.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use meetsync::platform::{Disk, File};
use parking_lot::Mutex;

use super::file::{Change, Contents, SECTOR};
use super::reads::{Outage, ReadFaults};

/// Every file's bytes, by name.
pub type Image = BTreeMap<String, Vec<u8>>;

type Interruption = Box<dyn FnOnce() + Send>;
type Inode = Arc<Mutex<Contents>>;
/// Names that change together, each to a file or to nothing.
type Relink = Vec<(String, Option<Inode>)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Nothing more happens, and whatever is unsynced may be lost.
    PowerLoss,
    /// Nothing more happens, but the page cache stays.
    Kill,
    /// This one operation fails, perhaps half done.
    Error,
}

/// Clones share it.
#[derive(Clone)]
pub struct LyingDisk(Arc<Mutex<State>>);

struct State {
    dice: Rng,
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced_names: Vec<Relink>,
    capacity: Option<usize>,
    /// What goes wrong after how many more operations that change something.
    fuse: Option<(Failure, usize)>,
    halted: Option<Failure>,
    errors: u64,
    fillings: u64,
    interruption: Option<Interruption>,
    reads: ReadFaults,
}

/// With the name by which the file was opened.
struct Handle(LyingDisk, Inode, String);

impl LyingDisk {
    pub fn new(dice: Rng) -> Self {
        Self(Arc::new(Mutex::new(State {
            dice,
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_names: Vec::new(),
            capacity: None,
            fuse: None,
            halted: None,
            errors: 0,
            fillings: 0,
            interruption: None,
            reads: ReadFaults::default(),
        })))
    }

    pub fn fail_after(&self, operations: usize, failure: Failure) {
        self.0.lock().fuse = Some((failure, operations));
    }

    pub fn disturb_reads(&self, outage: Outage) {
        self.0.lock().reads.outage = Some(outage);
    }

    /// Makes one sector of some file unreadable in place of the last, and says which.
    pub fn spoil_sector(&self, dice: &mut Rng) -> Option<String> {
        let state = &mut *self.0.lock();
        let (name, inode) = dice.choice(&state.names)?;
        let start = (dice.usize(..=inode.lock().cached.len()) / SECTOR * SECTOR) as u64;
        state.reads.bad_sector = Some((name.clone(), start..start + SECTOR as u64));
        Some(format!("{name} at {start}"))
    }

    /// Runs `look` with no read failing, and none counting towards an outage.
    pub fn undisturbed<T>(&self, look: impl FnOnce() -> T) -> T {
        let before = std::mem::replace(&mut self.0.lock().reads.are_suspended, true);
        let seen = look();
        self.0.lock().reads.are_suspended = before;
        seen
    }

    /// Lets another program take all the room but `bytes`, or with `None` give it back.
    pub fn leave_room(&self, bytes: Option<usize>) {
        let mut state = self.0.lock();
        state.fillings += 1;
        state.capacity = bytes.map(|bytes| state.used() + bytes);
    }

    /// Runs `others` when the next index file is begun, as other threads could.
    pub fn interrupt_next_index(&self, others: Option<Interruption>) {
        self.0.lock().interruption = others;
    }

    pub fn stop_failing(&self) {
        let mut state = self.0.lock();
        (state.fuse, state.capacity) = (None, None);
        (state.reads.outage, state.reads.bad_sector) = (None, None);
    }

    /// Changes with every fault. `None` while it is short of room.
    pub fn troubles(&self) -> Option<u64> {
        let state = self.0.lock();
        state.capacity.is_none().then(|| state.errors + state.fillings + state.reads.failed)
    }

    /// How many changes have failed while the device went on running.
    pub fn errors(&self) -> u64 {
        self.0.lock().errors
    }

    /// These excuse an error, but never damage or a loss.
    pub fn failed_reads(&self) -> u64 {
        self.0.lock().reads.failed
    }

    /// Why the device that uses it is dead, if it is.
    pub fn halted(&self) -> Option<Failure> {
        self.0.lock().halted
    }

    /// Readies it for the next start of a device that ended in this way.
    pub fn recover_from(&self, failure: Failure) {
        let state = &mut *self.0.lock();
        state.halted = None;
        if failure == Failure::PowerLoss {
            for relink in state.unsynced_names.drain(..).filter(|_| state.dice.bool()) {
                apply(&relink, &mut state.durable_names);
            }
            state.names.clone_from(&state.durable_names);
            state.names.values().for_each(|inode| inode.lock().lose_power(&mut state.dice));
        }
    }

    pub fn evict_cache(&self) {
        self.0.lock().names.values().for_each(|inode| inode.lock().evict());
    }

    pub fn image(&self) -> Image {
        self.0.lock().names.iter().map(|(name, inode)| (name.clone(), inode.lock().cached.clone())).collect()
    }

    /// Replaces all the files, durably.
    pub fn restore(&self, image: Image) {
        let state = &mut *self.0.lock();
        let inode = |bytes| Arc::new(Mutex::new(Contents::of(bytes)));
        state.names = image.into_iter().map(|(name, bytes)| (name, inode(bytes))).collect();
        state.durable_names.clone_from(&state.names);
        state.unsynced_names.clear();
    }

    /// Changes a file behind the back of whoever has it open, in the cache and on the medium.
    pub(super) fn corrupt(&self, name: &str, change: impl Fn(&mut Vec<u8>)) {
        if let Some(inode) = self.0.lock().names.get(name) {
            let contents = &mut *inode.lock();
            change(&mut contents.cached);
            change(&mut contents.durable);
        }
    }

    fn relink(&self, relink: Relink) -> io::Result<()> {
        let mut state = self.0.lock();
        state.operate()?;
        apply(&relink, &mut state.names);
        state.unsynced_names.push(relink);
        Ok(())
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        Ok(self.0.lock().names.get(name).ok_or(ErrorKind::NotFound)?.clone())
    }
}

impl State {
    /// Counts one operation, and fails it if its turn has come.
    fn operate(&mut self) -> io::Result<()> {
        match self.fuse {
            _ if self.halted.is_some() => {}
            None => return Ok(()),
            Some((failure, left @ 1..)) => {
                self.fuse = Some((failure, left - 1));
                return Ok(());
            }
            Some((Failure::Error, 0)) => {
                self.errors += 1;
                // Errors come in runs, and so reach the code that cleans up after the first.
                self.fuse = self.dice.bool().then(|| (Failure::Error, self.dice.usize(..3)));
            }
            Some((failure, 0)) => (self.fuse, self.halted) = (None, Some(failure)),
        }
        Err(io::Error::other("a simulated fault"))
    }

    fn used(&self) -> usize {
        self.names.values().map(|inode| inode.lock().cached.len()).sum()
    }

    fn free(&self) -> usize {
        self.capacity.map_or(1 << 40, |capacity| capacity.saturating_sub(self.used()))
    }
}

fn apply(relink: &Relink, names: &mut BTreeMap<String, Inode>) {
    for (name, inode) in relink {
        match inode {
            Some(inode) => names.insert(name.clone(), inode.clone()),
            None => names.remove(name),
        };
    }
}

impl Disk for LyingDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Handle(self.clone(), self.inode(name)?, name.to_owned())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let interruption = self.0.lock().interruption.take_if(|_| name.starts_with("index"));
        interruption.into_iter().for_each(|others| others());
        // Two steps, as on a real folder.
        if self.inode(name).is_ok() {
            self.remove(name)?;
        }
        self.relink(vec![(name.to_owned(), Some(Inode::default()))])?;
        self.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inode(name)?;
        self.relink(vec![(name.to_owned(), None)])
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.relink(vec![(from.to_owned(), None), (to.to_owned(), Some(self.inode(from)?))])
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn sync_names(&self) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.operate()?;
        state.durable_names.clone_from(&state.names);
        state.unsynced_names.clear();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().free() as u64)
    }
}

impl File for Handle {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.0.lock().reads.read(&self.2, offset..offset.saturating_add(buffer.len() as u64))?;
        let contents = self.1.lock();
        io::Read::read(&mut contents.cached.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut state, offset) = (self.0.0.lock(), offset as usize);
        if state.halted.is_some() {
            return state.operate();
        }
        let room = (self.size()? as usize + state.free()).saturating_sub(offset);
        let (written, result) = match state.operate() {
            Err(error) => (state.dice.usize(..=bytes.len().min(room)), Err(error)),
            Ok(()) if room >= bytes.len() => (bytes.len(), Ok(())),
            Ok(()) => {
                state.errors += 1;
                (room, Err(ErrorKind::StorageFull.into()))
            }
        };
        if written > 0 {
            self.1.lock().change(Change::Write(offset, bytes[..written].to_vec()));
        }
        result
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.1.lock().cached.len() as u64)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.0.lock().operate()?;
        self.1.lock().change(Change::Resize(size as usize));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.0.lock();
        let result = state.operate();
        match result {
            Ok(()) => self.1.lock().sync(),
            Err(_) if state.halted.is_none() => self.1.lock().fail_sync(&mut state.dice),
            Err(_) => {}
        }
        result
    }
}
