//! Making a commit durable: first the records, then the **head**, which says how long the log is.
//!
//! No log can tell a tail that was lost from one that was never written. With the head it can: all that
//! lies before the head was acknowledged, so anything wrong there is damage.

use std::sync::Arc;

use super::error::{Result, damaged};
use super::files;
use super::log::{History, Position, SEGMENTS, history_at};
use crate::platform::{Disk, File};

const HEAD: &str = "head";
/// The head is written twice, in different disk blocks, so that it survives a torn write or a flipped bit.
const HEAD_OFFSETS: [u64; 2] = [0, 4096];

pub struct Appender {
    segment: Position,
    file: Arc<dyn File>,
    head: Arc<dyn File>,
    end: Position,
    /// A write failed, so the files may hold more than `end`.
    unsettled: bool,
}

impl Appender {
    /// Starts an empty segment at `end`.
    pub fn create_segment(disk: &dyn Disk, end: Position) -> Result<()> {
        Ok(disk.create(&SEGMENTS.name(end))?.sync()?)
    }

    pub fn create_head(disk: &dyn Disk, end: Position) -> Result<()> {
        write_head(&*disk.create(HEAD)?, end)
    }

    /// How much of the log has been acknowledged.
    pub fn read_head(disk: &dyn Disk) -> Result<Position> {
        let head = files::open(disk, HEAD)?;
        let copy = |offset| read_copy(&*head, offset);
        HEAD_OFFSETS.into_iter().filter_map(copy).max().ok_or_else(|| damaged("the head is unreadable"))
    }

    pub fn open(disk: &dyn Disk, segment: Position, end: Position) -> Result<Self> {
        let (file, head) = (files::open(disk, &SEGMENTS.name(segment))?, files::open(disk, HEAD)?);
        if end.checked_sub(segment).is_none_or(|size| file.size().is_ok_and(|actual| actual < size)) {
            return Err(damaged("acknowledged facts are missing from the end of the log"));
        }
        Ok(Self { segment, file, head, end, unsettled: true })
    }

    pub fn segment(&self) -> Position {
        self.segment
    }

    pub fn end(&self) -> Position {
        self.end
    }

    pub fn history(&self) -> Result<History> {
        history_at(&*self.file, self.end - self.segment)
    }

    pub fn append(&mut self, records: &[u8]) -> Result<()> {
        self.settle()?;
        self.overwrite_tail(records)
    }

    /// Writes records at the end without first dropping what lies there, which may be these very records.
    pub fn overwrite_tail(&mut self, records: &[u8]) -> Result<()> {
        let was_unsettled = std::mem::replace(&mut self.unsettled, true);
        let end = self.end + records.len() as u64;
        self.file.write_at(records, self.end - self.segment)?;
        self.file.sync()?;
        write_head(&*self.head, end)?;
        (self.end, self.unsettled) = (end, was_unsettled);
        Ok(())
    }

    /// Drops whatever a failed or interrupted commit left behind.
    pub fn settle(&mut self) -> Result<()> {
        if self.unsettled {
            write_head(&*self.head, self.end)?;
            if self.file.size()? > self.end - self.segment {
                self.file.truncate(self.end - self.segment)?;
                self.file.sync()?;
            }
            self.unsettled = false;
        }
        Ok(())
    }
}

fn read_copy(head: &dyn File, offset: u64) -> Option<Position> {
    let stamped = files::read(head, offset, size_of::<Position>() + files::CHECKSUM_BYTES).ok()?;
    let end = Position::from_le_bytes(files::unstamp(offset, &stamped)?.try_into().ok()?);
    files::is_in_range(end).then_some(end)
}

fn write_head(head: &dyn File, end: Position) -> Result<()> {
    // A copy that was torn last time is made safe first, or a second crash could tear the only good one.
    let (good, torn): (Vec<u64>, Vec<u64>) =
        HEAD_OFFSETS.into_iter().partition(|offset| read_copy(head, *offset).is_some());
    for offsets in [torn, good].into_iter().filter(|offsets| !offsets.is_empty()) {
        for offset in offsets {
            let mut bytes = end.to_le_bytes().to_vec();
            files::stamp(offset, &mut bytes, 0);
            head.write_at(&bytes, offset)?;
        }
        head.sync()?;
    }
    Ok(())
}
