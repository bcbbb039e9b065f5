//! The log: every fact, in the order of arrival, written once and moved only by a compaction.
//!
//! A record is a length, flags, the checksum of the record before, the fact and a checksum. Its **position**
//! is its offset in the log, which runs on from one segment file to the next. A segment ends only when a
//! snapshot shares it, or at a repair.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::error::{Result, damaged, unless_damaged};
use super::files::{self, CHECKSUM_BYTES, Series};
use super::health::Health;
use crate::fact::Fact;
use crate::fact::limits::MAX_FACT_BYTES;
use crate::platform::{Disk, File};

/// Where a fact is in this device's log. Later arrivals have higher positions.
pub type Position = u64;

/// Each is numbered by the position of its first byte.
pub(super) const SEGMENTS: Series = Series("facts");

const HEADER_BYTES: usize = 3 + CHECKSUM_BYTES;
const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_FACT_BYTES + CHECKSUM_BYTES;
const PENDING: u8 = 1;
const ENDS_COMMIT: u8 = 2;
const EXCESS: u8 = 4;
const OF_MEMBER: u8 = 8;

pub(super) type History = [u8; CHECKSUM_BYTES];

#[derive(Clone, Debug)]
pub struct Record {
    pub fact: Fact,
    pub at: Position,
    /// It was waiting for a fact that it names. If that came, it was written again.
    pub pending: bool,
    /// The operator handed it in over an allowance, so it counts against none.
    pub is_excess: bool,
    /// It revokes an admin or a device, although the enrollment that showed this may be gone.
    pub(super) is_of_member: bool,
    pub(super) ends_commit: bool,
}

impl Record {
    /// A valid fact that lies at `at`, or is supposed to.
    pub(crate) fn valid(fact: Fact, at: Position) -> Self {
        Self { fact, at, pending: false, is_excess: false, is_of_member: false, ends_commit: false }
    }

    pub(super) fn end(&self) -> Position {
        self.at + (HEADER_BYTES + self.fact.bytes().len() + CHECKSUM_BYTES) as u64
    }

    /// `history` is the checksum of the record before, and becomes this one's. So each speaks for all before it.
    pub(super) fn write(&self, history: &mut History, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend((self.fact.bytes().len() as u16).to_le_bytes());
        let flags = [
            (self.pending, PENDING),
            (self.ends_commit, ENDS_COMMIT),
            (self.is_excess, EXCESS),
            (self.is_of_member, OF_MEMBER),
        ];
        out.push(flags.iter().map(|(is_set, flag)| u8::from(*is_set) * flag).sum());
        out.extend(*history);
        out.extend(self.fact.bytes());
        *history = files::checksum(self.at, &out[start..]);
        out.extend(*history);
    }

    fn size(bytes: &[u8]) -> Option<usize> {
        let [low, high, flags] = *bytes.first_chunk()?;
        let size = HEADER_BYTES + usize::from(u16::from_le_bytes([low, high])) + CHECKSUM_BYTES;
        (flags <= PENDING | ENDS_COMMIT | EXCESS | OF_MEMBER).then_some(size)
    }

    /// The record at the start of `bytes`, if it is intact.
    fn parse(at: Position, bytes: &[u8]) -> Option<Self> {
        let (header, fact) = files::unstamp(at, bytes.get(..Self::size(bytes)?)?)?.split_at(HEADER_BYTES);
        let fact = Fact::decode(fact).ok().filter(|fact| fact.as_charter().is_none())?;
        let [pending, ends_commit, is_excess, is_of_member] =
            [PENDING, ENDS_COMMIT, EXCESS, OF_MEMBER].map(|flag| header[2] & flag != 0);
        Some(Self { fact, at, pending, is_excess, is_of_member, ends_commit })
    }
}

/// A stretch of one segment that is all records. Damage leaves gaps between extents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Extent {
    pub segment: Position,
    pub start: Position,
    pub end: Position,
}

impl Extent {
    /// A segment that is still being written.
    pub fn open_ended(segment: Position) -> Self {
        Self { segment, start: segment, end: Position::MAX }
    }
}

/// The log, for reading. Extents are in ascending order.
#[derive(Clone)]
pub(super) struct Log {
    extents: Arc<[(Extent, Arc<dyn File>)]>,
    health: Arc<Health>,
}

impl Log {
    pub fn open(disk: &dyn Disk, extents: &[Extent], health: Arc<Health>) -> Result<Self> {
        let mut opened: Vec<(Extent, Arc<dyn File>)> = Vec::new();
        for &extent in extents {
            let name = SEGMENTS.name(extent.segment);
            let file = match opened.last() {
                Some((last, file)) if last.segment == extent.segment => file.clone(),
                _ => files::open(disk, &name)?,
            };
            let in_order = opened.last().is_none_or(|(last, _)| last.end <= extent.start);
            if !in_order || !(extent.segment..=extent.end).contains(&extent.start) {
                return Err(damaged("the manifest's extents are out of order"));
            }
            if extent.end != Position::MAX && file.size()? < extent.end - extent.segment {
                return Err(damaged(format!("{name} is cut short")));
            }
            opened.push((extent, file));
        }
        Ok(Self { extents: opened.into(), health })
    }

    pub fn read(&self, at: Position) -> Result<Record> {
        self.health.watch(self.probe(at))
    }

    /// Whether reading can start at a position that came from outside. If not, that is no sign of damage.
    pub fn is_boundary(&self, at: Position) -> Result<bool> {
        Ok(self.extents.iter().any(|(extent, _)| extent.end == at)
            || unless_damaged(self.probe(at))?.is_some())
    }

    /// The checksum of the record that ends at `end`, which speaks for all before it in its segment.
    pub fn history_before(&self, end: Position) -> Result<History> {
        match self.extent_from(end.saturating_sub(1)).filter(|(extent, _)| extent.start < end) {
            Some((extent, file)) => history_at(&**file, end - extent.segment),
            None => Ok(History::default()),
        }
    }

    fn probe(&self, at: Position) -> Result<Record> {
        // Most facts fit, so one read is usually enough.
        const FIRST_READ: usize = 768;
        let (extent, file) =
            self.extent_from(at).filter(|(extent, _)| extent.start <= at).ok_or_else(|| lost(at))?;
        let mut buffer = [0; FIRST_READ];
        let first = files::read_into(&**file, at - extent.segment, &mut buffer)?;
        let record = match Record::size(first).filter(|size| *size > FIRST_READ) {
            Some(size) => Record::parse(at, &files::read(&**file, at - extent.segment, size)?),
            None => Record::parse(at, first),
        };
        record.ok_or_else(|| lost(at))
    }

    /// The records from `start` up to `end`. It stops at the first that is damaged or cannot be read, with an error.
    pub fn records(&self, start: Position, end: Position) -> Records {
        Records { log: self.clone(), position: start, end, buffer: Vec::new(), buffer_start: start }
    }

    /// The extent that holds `at`, or else the next.
    fn extent_from(&self, at: Position) -> Option<&(Extent, Arc<dyn File>)> {
        self.extents.get(self.extents.partition_point(|(extent, _)| extent.end <= at))
    }
}

/// The checksum of the record that ends at `offset` in a segment, or zero at its start.
pub(super) fn history_at(segment: &dyn File, offset: u64) -> Result<History> {
    let Some(start) = offset.checked_sub(CHECKSUM_BYTES as u64) else { return Ok(History::default()) };
    Ok(files::read(segment, start, CHECKSUM_BYTES)?.try_into().unwrap_or_default())
}

fn lost(at: Position) -> super::StoreError {
    damaged(format!("the fact at position {at} is corrupt"))
}

/// Reads the log in order.
pub struct Records {
    log: Log,
    position: Position,
    end: Position,
    buffer: Vec<u8>,
    buffer_start: Position,
}

impl Records {
    /// Where the next record is looked for.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The next intact record, stepping only over bytes that were read and are not one.
    pub(super) fn salvage(&mut self) -> Result<Option<Record>> {
        while self.skip_gap() {
            match self.parse_here()? {
                Some(record) => return Ok(Some(record)),
                None => self.position += 1,
            }
        }
        Ok(None)
    }

    /// Moves over a gap between extents, and says whether anything is left.
    fn skip_gap(&mut self) -> bool {
        let start = self.log.extent_from(self.position).map_or(self.end, |(extent, _)| extent.start);
        self.position = self.position.max(start.min(self.end));
        self.position < self.end
    }

    fn parse_here(&mut self) -> Result<Option<Record>> {
        const READ_AHEAD: u64 = 4 * MAX_RECORD_BYTES as u64;
        let Some((extent, file)) = self.log.extent_from(self.position) else { return Ok(None) };
        let left = extent.end.min(self.end) - self.position;
        let buffer_end = self.buffer_start + self.buffer.len() as u64;
        if buffer_end < self.position + left.min(MAX_RECORD_BYTES as u64) {
            self.buffer =
                files::read(&**file, self.position - extent.segment, left.min(READ_AHEAD) as usize)?;
            self.buffer_start = self.position;
        }
        let record =
            Record::parse(self.position, &self.buffer[(self.position - self.buffer_start) as usize..]);
        self.position = record.as_ref().map_or(self.position, Record::end);
        Ok(record)
    }
}

impl Iterator for Records {
    type Item = Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        self.skip_gap().then(|| {
            let record = self.parse_here().and_then(|record| record.ok_or_else(|| lost(self.position)));
            self.log.health.watch(record).inspect_err(|_| self.end = self.position)
        })
    }
}
