//! The **head**: how long the log is, and how it ends.
//!
//! No log can tell a tail that was lost from one that was never written. With the head it can: all that
//! lies before the head was acknowledged, so anything wrong there is damage.

use super::error::{Result, damaged};
use super::files::{self, CHECKSUM_BYTES};
use super::log::{History, Position, SEGMENTS, history_at};
use crate::platform::{Disk, File};

pub const HEAD: &str = "head";
/// It is written twice, in different disk blocks, so that it survives a torn write or a flipped bit.
const OFFSETS: [u64; 2] = [0, 4096];

#[derive(Clone, Copy)]
pub struct Head {
    pub end: Position,
    /// The checksum of the last record, or zero in a new segment. Facts come in few sizes, so an old copy
    /// of the log that went another way can well end at the same byte.
    pub history: History,
}

impl Head {
    /// Replaces the head by that of an empty segment.
    pub fn create(disk: &dyn Disk, segment: Position) -> Result<()> {
        Self { end: segment, history: History::default() }.write(&*disk.create(HEAD)?)
    }

    pub fn read(disk: &dyn Disk) -> Result<Self> {
        let file = files::open(disk, HEAD)?;
        let copies = OFFSETS.into_iter().filter_map(|offset| Self::read_copy(&*file, offset));
        copies.max_by_key(|head| head.end).ok_or_else(|| damaged("the head is unreadable"))
    }

    /// Whether the segment that is being written is the one that this was the head of. Of the segments
    /// before, the manifest tells.
    pub fn fits(&self, disk: &dyn Disk, segment: Position) -> Result<bool> {
        if self.end <= segment || self.history == History::default() {
            return Ok(true);
        }
        Ok(history_at(&*files::open(disk, &SEGMENTS.name(segment))?, self.end - segment)? == self.history)
    }

    pub fn write(&self, file: &dyn File) -> Result<()> {
        // A copy that was torn last time is made safe first, or a second crash could tear the only good one.
        let (good, torn): (Vec<u64>, Vec<u64>) =
            OFFSETS.into_iter().partition(|offset| Self::read_copy(file, *offset).is_some());
        for offsets in [torn, good].into_iter().filter(|offsets| !offsets.is_empty()) {
            for offset in offsets {
                let mut bytes = [&self.end.to_le_bytes()[..], &self.history].concat();
                files::stamp(offset, &mut bytes, 0);
                file.write_at(&bytes, offset)?;
            }
            file.sync()?;
        }
        Ok(())
    }

    fn read_copy(file: &dyn File, offset: u64) -> Option<Self> {
        let stamped =
            files::read(file, offset, size_of::<Position>() + size_of::<History>() + CHECKSUM_BYTES).ok()?;
        let (end, history) = files::unstamp(offset, &stamped)?.split_first_chunk()?;
        let head = Self { end: Position::from_le_bytes(*end), history: history.try_into().ok()? };
        files::is_in_range(head.end).then_some(head)
    }
}
