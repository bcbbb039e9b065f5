//! Room on the store's disk for what a job cannot keep in memory.
//!
//! Its file has no name, so it is gone when the job ends, however that happens. What the disk cannot take stays in
//! memory, so a full disk stops no job.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use parking_lot::RwLock;

use super::error::{Result, StoreError};
use super::{Store, files};
use crate::platform::File;

const NAME: &str = "scratch";
/// A job that needs no more than this writes nothing.
const BYTES_IN_MEMORY: u64 = 1 << 20;
/// Left free beyond the reserve, so that the device goes on taking facts meanwhile.
const SLACK_BYTES: u64 = 64 << 20;

pub struct Scratch<'a> {
    store: &'a Store,
    space: RwLock<Space>,
}

#[derive(Default)]
struct Space {
    file: Option<Arc<dyn File>>,
    bytes_put: u64,
    end: u64,
}

/// Some bytes that have been put in a [`Scratch`].
pub struct ScratchBlock(Place);

enum Place {
    Memory(Box<[u8]>),
    Disk { offset: u64, len: usize },
}

impl Store {
    pub fn scratch(&self) -> Scratch<'_> {
        Scratch { store: self, space: RwLock::default() }
    }
}

impl Scratch<'_> {
    pub fn put(&self, bytes: &[u8]) -> ScratchBlock {
        let mut space = self.space.write();
        space.bytes_put += bytes.len() as u64;
        let on_disk = (space.bytes_put > BYTES_IN_MEMORY).then(|| self.write(&mut space, bytes).ok());
        ScratchBlock(on_disk.flatten().unwrap_or_else(|| Place::Memory(bytes.into())))
    }

    fn write(&self, space: &mut Space, bytes: &[u8]) -> Result<Place> {
        if !self.store.has_room_for(SLACK_BYTES) {
            return Err(StoreError::Full);
        }
        let file = match &space.file {
            Some(file) => file,
            None => {
                let file = self.store.disk.create(NAME)?;
                files::remove_if_there(&*self.store.disk, NAME)?;
                space.file.insert(file)
            }
        };
        let offset = space.end;
        let checksummed = [bytes, &files::checksum(offset, bytes)].concat();
        file.write_at(&checksummed, offset)?;
        space.end += checksummed.len() as u64;
        Ok(Place::Disk { offset, len: checksummed.len() })
    }

    pub fn get<'b>(&self, block: &'b ScratchBlock) -> Result<Cow<'b, [u8]>> {
        match block.0 {
            Place::Memory(ref bytes) => Ok(Cow::Borrowed(bytes)),
            Place::Disk { offset, len } => {
                let space = self.space.read();
                let file = space.file.as_deref().expect("the block was written to it");
                let mut bytes = files::read(file, offset, len)?;
                // The scratch file is no part of the store, which therefore needs no repair.
                let changed = || io::Error::other("a temporary file came back changed");
                bytes.truncate(files::strip_checksum(offset, &bytes).ok_or_else(changed)?.len());
                Ok(bytes.into())
            }
        }
    }
}
