//! A segment in which a repair puts the records that cannot stay where they are.

use std::sync::Arc;

use crate::platform::{Disk, File};
use crate::store::error::Result;
use crate::store::log::{Extent, LogChecksum, NonceKey, PackedRecord, Position, Record, SEGMENTS, Staged};

pub(super) struct Copies<'a> {
    disk: &'a dyn Disk,
    nonce_key: &'a NonceKey,
    file: Arc<dyn File>,
    written: Extent,
    log_checksum: LogChecksum,
}

impl<'a> Copies<'a> {
    pub fn create(disk: &'a dyn Disk, start: Position, nonce_key: &'a NonceKey) -> Result<Self> {
        let file = disk.create(&SEGMENTS.name(start))?;
        // Copying hides any damage. So the segment begins with a byte that is no record, which makes a repair verify
        // its facts.
        file.write_at(&[0], 0)?;
        let written = Extent { segment: start, start, end: start + 1 };
        Ok(Self { disk, nonce_key, file, written, log_checksum: LogChecksum::default() })
    }

    pub fn add(&mut self, record: Record) -> Result<()> {
        let (fact, at, mut bytes) = (record.fact.clone(), self.written.end, Vec::new());
        let mut staged = Staged::new(Record { at, ..record }, &PackedRecord::whole(&fact), self.nonce_key);
        staged.end_commit();
        staged.write(&mut self.log_checksum, &mut bytes);
        self.file.write_at(&bytes, at - self.written.segment)?;
        self.written.end += bytes.len() as u64;
        Ok(())
    }

    /// Adds a record that began inside another. A thief may have chosen its flags, so it counts against the allowances.
    pub fn add_hidden(&mut self, record: Record) -> Result<()> {
        self.add(Record { is_excess: false, ..record })
    }

    /// Makes the segment durable.
    pub fn sync(&self) -> Result<()> {
        self.file.sync()?;
        Ok(self.disk.sync_names()?)
    }

    pub fn finish(self) -> Result<Extent> {
        self.sync().map(|()| self.written)
    }
}
