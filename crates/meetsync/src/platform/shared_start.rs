//! A file whose first part is a hard link that many devices share, so that a lab can run thousands on one disk.

use std::io;
use std::sync::Arc;

use super::File;

/// Added to a file's name, this names its shared part.
pub const SHARED_START: &str = ".shared";

/// Reads as `start` followed by `own`. Only `own` is ever changed.
pub(super) struct WithSharedStart {
    start: Arc<dyn File>,
    start_bytes: u64,
    own: Arc<dyn File>,
}

impl WithSharedStart {
    pub fn new(start: Arc<dyn File>, own: Arc<dyn File>) -> io::Result<Self> {
        Ok(Self { start_bytes: start.size()?, start, own })
    }

    fn split<'a>(&self, buffer: &'a mut [u8], offset: u64) -> (&'a mut [u8], &'a mut [u8]) {
        buffer.split_at_mut(self.start_bytes.saturating_sub(offset).min(buffer.len() as u64) as usize)
    }

    fn own_offset(&self, offset: u64) -> io::Result<u64> {
        offset
            .checked_sub(self.start_bytes)
            .ok_or_else(|| io::Error::other("that part of the file is shared"))
    }
}

impl File for WithSharedStart {
    fn is_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let (head, tail) = self.split(buffer, offset);
        self.start.is_cached(head, offset)
            && self.own.is_cached(tail, offset.saturating_sub(self.start_bytes))
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (head, tail) = self.split(buffer, offset);
        let read = self.start.read_at(head, offset)?;
        if read < head.len() {
            return Ok(read);
        }
        Ok(read + self.own.read_at(tail, offset.saturating_sub(self.start_bytes))?)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.own.write_at(bytes, self.own_offset(offset)?)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.start_bytes + self.own.size()?)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.own.truncate(self.own_offset(size)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.own.sync()
    }

    fn is_copy(&self) -> io::Result<bool> {
        self.own.is_copy()
    }

    fn is_dated_ahead(&self) -> io::Result<bool> {
        self.own.is_dated_ahead()
    }
}
