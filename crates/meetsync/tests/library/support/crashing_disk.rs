//! A disk that remembers what a crash would have left after each of its operations.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use meetsync::platform::{Disk, File};
use parking_lot::Mutex;

use super::tamper::{self, Image};

/// Clones share it.
#[derive(Clone)]
pub struct CrashingDisk(Arc<Mutex<State>>);

/// Each pair is what reads see, and what is durable.
struct State {
    files: Vec<[Vec<u8>; 2]>,
    names: [BTreeMap<String, usize>; 2],
    crashes: BTreeSet<Image>,
}

struct Handle(CrashingDisk, usize);

impl CrashingDisk {
    pub fn holding(image: Image) -> Self {
        let names: BTreeMap<_, _> = image.keys().cloned().zip(0..).collect();
        let files = image.into_values().map(|bytes| [bytes.clone(), bytes]).collect();
        Self(Arc::new(Mutex::new(State { files, names: [names.clone(), names], crashes: BTreeSet::new() })))
    }

    /// Every state since the last call, with or without the unsynced bytes, and with or without the unsynced names.
    pub fn crashes(&self) -> Vec<Arc<dyn Disk>> {
        std::mem::take(&mut self.0.lock().crashes).into_iter().map(tamper::disk_with).collect()
    }

    /// What a power loss would leave now.
    pub fn durable(&self) -> Arc<dyn Disk> {
        tamper::disk_with(self.0.lock().image(1, 1))
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> Option<T>) -> io::Result<T> {
        let state = &mut *self.0.lock();
        let result = change(state).ok_or(ErrorKind::NotFound)?;
        let images = [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(names, bytes)| state.image(names, bytes));
        state.crashes.extend(images);
        Ok(result)
    }
}

impl State {
    fn image(&self, names: usize, bytes: usize) -> Image {
        self.names[names]
            .iter()
            .map(|(name, file)| (name.clone(), self.files[*file][bytes].clone()))
            .collect()
    }
}

impl Disk for CrashingDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Handle(self.clone(), *self.0.lock().names[0].get(name).ok_or(ErrorKind::NotFound)?)))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.change(|state| {
            state.names[0].insert(name.to_owned(), state.files.len());
            state.files.push(Default::default());
            Some(())
        })?;
        self.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(|state| state.names[0].remove(name).map(drop))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(|state| {
            state.names[0].remove(from).map(|file| _ = state.names[0].insert(to.to_owned(), file))
        })
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names[0].keys().cloned().collect())
    }

    fn sync_names(&self) -> io::Result<()> {
        self.change(|state| {
            state.names[1] = state.names[0].clone();
            Some(())
        })
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

impl Handle {
    fn change(&self, change: impl FnOnce(&mut [Vec<u8>; 2])) -> io::Result<()> {
        self.0.change(|state| state.files.get_mut(self.1).map(change))
    }
}

impl File for Handle {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        io::Read::read(
            &mut self.0.0.lock().files[self.1][0].get(offset as usize..).unwrap_or_default(),
            buffer,
        )
    }

    fn write_at(&self, new: &[u8], offset: u64) -> io::Result<()> {
        let place = offset as usize..offset as usize + new.len();
        self.change(|[bytes, _]| {
            bytes.resize(bytes.len().max(place.end), 0);
            bytes[place].copy_from_slice(new);
        })
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.0.lock().files[self.1][0].len() as u64)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.change(|[bytes, _]| bytes.resize(size as usize, 0))
    }

    fn sync(&self) -> io::Result<()> {
        self.change(|[bytes, durable]| durable.clone_from(bytes))
    }
}
