//! Reads the log in order.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::packing::PackedRecord;
use super::record::{MAX_RECORD_BYTES, Record, UncheckedRecord};
use super::{Log, Position, lost};
use crate::fact::{Date, Fact, verify_on};
use crate::platform::work;
use crate::store::error::{Result, StoreError};
use crate::store::files;

/// What [`Records::skim`] gives.
pub enum Skimmed {
    /// A subkey's enrollment or a roster, with the position of its author's signer summary.
    Packed {
        summary: Position,
        date: Date,
        len: usize,
    },
    Whole(Record),
}

pub struct Records {
    log: Log,
    position: Position,
    end: Position,
    buffer: Vec<u8>,
    buffer_start: Position,
    /// A record that begins before this position may lie inside a damaged fact.
    doubtful_until: Position,
    /// A repair stops at the first end of a record from here on, or here if it is crossing damage.
    pause: Position,
}

/// Where a repair goes on reading.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Place {
    pub position: Position,
    doubtful_until: Position,
}

impl Place {
    pub fn at(position: Position) -> Self {
        Self { position, doubtful_until: position }
    }

    pub fn is_near_damage(&self) -> bool {
        self.position < self.doubtful_until
    }
}

impl Records {
    pub(super) fn new(log: Log, start: Position, end: Position) -> Self {
        Self {
            log,
            position: start,
            end,
            buffer: Vec::new(),
            buffer_start: start,
            doubtful_until: start,
            pause: end,
        }
    }

    /// The records from a place at which another reader has paused, up to `pause`.
    pub(crate) fn part(self, from: Place, pause: Position) -> Self {
        let Place { position, doubtful_until } = from;
        Self { doubtful_until, pause, ..Self::new(self.log, position, self.end) }
    }

    pub(in crate::store) fn place(&self) -> Place {
        Place { position: self.position, doubtful_until: self.doubtful_until }
    }

    /// Where the next record is looked for.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The next intact record. It skips only bytes that were read successfully and are not a record.
    ///
    /// A false record that a thief has planted inside a fact may reach over true records, and even have the right
    /// checksum, because a true record adds the same to that checksum whatever its nonce is. So near damage a record
    /// must be correctly signed, which in format 14 keeps it from covering a nonce. [`Self::next_hidden`] finds what it
    /// can still cover.
    pub(crate) fn salvage(&mut self) -> Result<Option<Record>> {
        while self.position < self.pause && self.skip_gap() {
            let at = self.position;
            match self.parse_here()? {
                Some(record) if at >= self.doubtful_until || self.log.is_well_signed(&record) => {
                    return Ok(Some(record));
                }
                _ => (self.position, self.doubtful_until) = (at + 1, at + MAX_RECORD_BYTES as u64),
            }
        }
        Ok(None)
    }

    /// The next well-signed records that [`Self::salvage`] steps over, because they begin inside another.
    ///
    /// Nothing says which of the two was written and which was planted. Of those that overlap in turn only the last
    /// is given, so that a thief cannot multiply its facts by nesting them.
    pub(in crate::store) fn next_hidden(&mut self) -> Result<Option<Vec<Record>>> {
        while let Some(cover) = self.salvage()? {
            // In the earlier formats, damage need not show where it begins.
            if cover.at >= self.doubtful_until && !cover.is_of_earlier_format {
                continue;
            }
            let mut hidden: Vec<Record> = Vec::new();
            for at in cover.at + 1..cover.end() {
                self.position = at;
                if let Some(record) = self.parse_here()?.filter(|record| self.log.is_well_signed(record)) {
                    self.doubtful_until = self.doubtful_until.max(record.end() + 1);
                    hidden.pop_if(|last| last.end() > at);
                    hidden.push(record);
                }
            }
            self.position = cover.end();
            if !hidden.is_empty() {
                return Ok(Some(hidden));
            }
        }
        Ok(None)
    }

    /// Whether the bytes may be other than those that were written. It reports no damage.
    pub(in crate::store) fn may_be_damaged(mut self) -> Result<bool> {
        while self.skip_gap() && self.position < self.pause {
            if self.parse_here()?.is_none_or(|record| record.is_of_earlier_format) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The records to index. Those of an earlier format are verified: a thief can predict their checksums, and so can
    /// plan a flipped bit after which its own facts read as forged records, with no damage to be seen.
    pub(in crate::store) fn verified(self, threads: usize) -> impl Iterator<Item = Result<Record>> {
        let (network, health) = (self.log.network, self.log.health.clone());
        let verify = move |batch: Result<Vec<Record>>| {
            let batch = batch?;
            let unconfirmed_keys = batch.iter().filter(|record| record.is_of_earlier_format);
            let (places, facts): (Vec<Position>, Vec<Fact>) =
                unconfirmed_keys.map(|record| (record.at, record.fact.clone())).unzip();
            match verify_on(threads, network, &facts).iter().position(|fact| fact.is_err()) {
                Some(forged) => health.watch(Err(lost(places[forged]))),
                None => Ok(batch),
            }
        };
        self.in_batches(1 << 20).map(verify).flatten_ok()
    }

    /// Each batch but the last has just enough facts to make so many `bytes`.
    pub fn in_batches(self, bytes: usize) -> impl Iterator<Item = Result<Vec<Record>>> {
        self.batching(move |records| {
            let mut size = 0;
            let batch = records.take_while_inclusive(|record| {
                size += record.as_ref().map_or(0, |record| record.fact.bytes().len());
                size < bytes
            });
            Some(batch.collect::<Result<Vec<_>>>()).filter(|batch| !batch.as_ref().is_ok_and(Vec::is_empty))
        })
    }

    /// Cuts the records into stretches of about so many `bytes` of the log, which any thread can then read. Finding where
    /// a record ends takes a small part of the time that unpacking it does.
    pub fn in_stretches(mut self, bytes: u64) -> impl Iterator<Item = Result<Self>> {
        let mut next = move || {
            let start = self.position;
            while self.position - start < bytes && self.skip_gap() {
                self.pass_over_record()?;
            }
            Ok((self.position > start).then(|| self.log.records(start, self.position)))
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// The next record, but of a packed record only what its own bytes say. That needs none of the reads of unpacking
    /// it.
    pub fn skim(&mut self) -> Result<Option<Skimmed>> {
        if !self.skip_gap() {
            return Ok(None);
        }
        self.fill_buffer().or_else(|error| self.fail(error))?;
        if let Ok(record) = UncheckedRecord::parse(self.position, self.bytes_here())
            && let PackedRecord::Subkey { signed, .. } | PackedRecord::Roster { signed, .. } = &record.packed
            && record.is_sound()
        {
            let (summary, date, len) =
                (self.position.saturating_sub(signed.rests_on), signed.date, record.len());
            self.position += len as u64;
            return Ok(Some(Skimmed::Packed { summary, date, len }));
        }
        Ok(self.next().transpose()?.map(Skimmed::Whole))
    }

    fn pass_over_record(&mut self) -> Result<()> {
        self.fill_buffer().or_else(|error| self.fail(error))?;
        match UncheckedRecord::parse(self.position, self.bytes_here()) {
            Ok(record) if record.is_sound() => self.position += record.len() as u64,
            // The record is damaged, or of an earlier format.
            _ => drop(self.next().transpose()?),
        }
        Ok(())
    }

    fn fail<T>(&mut self, error: StoreError) -> Result<T> {
        self.end = self.position;
        self.log.health.watch(Err(error))
    }

    /// Where the bytes first fail to be a record, if anywhere. It reports no damage.
    pub(in crate::store) fn first_damage(&mut self) -> Result<Option<Position>> {
        while self.skip_gap() && self.position < self.pause {
            if self.parse_here()?.is_none() {
                return Ok(Some(self.position));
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
        work::check_may_read()?;
        self.fill_buffer()?;
        let record = self.log.parse(self.position, self.bytes_here())?.ok().map(|found| found.record);
        self.position = record.as_ref().map_or(self.position, Record::end);
        Ok(record)
    }

    /// Makes sure that the buffer has all of the next record.
    fn fill_buffer(&mut self) -> Result<()> {
        const READ_AHEAD: u64 = 4 * MAX_RECORD_BYTES as u64;
        let (extent, file) = self.log.extent_from(self.position).ok_or_else(|| lost(self.position))?;
        let left = extent.end.min(self.end) - self.position;
        let buffer_end = self.buffer_start + self.buffer.len() as u64;
        if buffer_end < self.position + left.min(MAX_RECORD_BYTES as u64) {
            // Damage tends to go on, and each read repeats the end of the one before.
            let most = if self.place().is_near_damage() { 5 * READ_AHEAD } else { READ_AHEAD };
            self.buffer = files::read(&**file, self.position - extent.segment, left.min(most) as usize)?;
            self.buffer_start = self.position;
        }
        Ok(())
    }

    fn bytes_here(&self) -> &[u8] {
        &self.buffer[(self.position - self.buffer_start) as usize..]
    }
}

impl Iterator for Records {
    type Item = Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        self.skip_gap().then(|| {
            let record = self.parse_here().and_then(|record| record.ok_or_else(|| lost(self.position)));
            record.or_else(|error| self.fail(error))
        })
    }
}
