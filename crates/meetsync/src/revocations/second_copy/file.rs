//! The file format of the second copy, which lives outside the store's folder. `revocations/second_copy/mod.rs`
//! decides what goes in it.
//!
//! The file is a series of batches. Each has some facts, every one with its length and a checksum, and then a
//! [`Checkpoint`] of fixed size. So a start needs to read only the end of the file, and damage costs only the
//! facts that it hits. This layout is frozen.
//!
//! Since format 16, a **tag** follows each entry, with the rest of its [`Circumstances`]. An earlier release steps over it
//! as it does over damage, so it still finds every revocation.

use std::io::ErrorKind;
use std::sync::Arc;

use itertools::Itertools;

use super::skipping;
use crate::fact::limits::MAX_REVOCATION_BYTES;
use crate::fact::{Fact, NetworkId};
use crate::platform::{Disk, File};
use crate::revocations::Circumstances;
use crate::store::files::CHECKSUM_BYTES;
use crate::store::{Checkpoint, Lineage, Result, files, unless_damaged};

/// Bounds what is read of a batch whose length is damaged.
const MAX_BATCH_BYTES: u64 = 64 << 20;
/// How much of the file is in memory at once, when all of it is read or written.
const CHUNK_BYTES: usize = 1 << 20;
const PART_BYTES: usize = 256 << 10;
const MAX_ENTRY_BYTES: usize = 2 * size_of::<u16>() + u16::MAX as usize + CHECKSUM_BYTES + TAG_BYTES;
const TAG_BYTES: usize = 4;
/// Enough bytes to hold the file's first entry, even behind some empty batches.
const START_BYTES: usize = 16 << 10;
/// Mixed into the store's id in each checkpoint. Earlier releases copied only the revocations of roots, admins and
/// devices, so their checkpoints must match no store, and the copy is then filled again.
const HAS_EVERY_KEY: u64 = u64::from_le_bytes(*b"all keys");
/// A checkpoint, the length of its batch's facts, and a checksum of both and of those facts.
const TRAILER_BYTES: usize = 6 * size_of::<u64>() + CHECKSUM_BYTES;

/// A revocation in the second copy. Whether it is quiet is stored as the seed of its checksum.
pub type CopyEntry = (Fact, Circumstances);

#[derive(Clone)]
pub struct CopyFile {
    disk: Arc<dyn Disk>,
    name: String,
    /// Where the last batch ends.
    size: u64,
    /// A bad sector counts as damage, and not as a failed read. So a rewrite gives up what lay there.
    pub skips_bad_sectors: bool,
}

impl CopyFile {
    /// The file is named after the network, in case its folder is used for another network too.
    pub fn on(disk: Arc<dyn Disk>, network: NetworkId) -> Self {
        Self::named(disk, format!("revocations-{:016x}", network.short()))
    }

    pub fn named(disk: Arc<dyn Disk>, name: String) -> Self {
        Self { disk, name, size: 0, skips_bad_sectors: false }
    }

    #[cfg(feature = "internals")]
    pub fn name(&self) -> &str {
        &self.name
    }

    fn open_to_read(&self) -> Result<Arc<dyn File>> {
        if self.skips_bad_sectors {
            skipping::open(&self.disk, &self.name)
        } else {
            files::open(&*self.disk, &self.name)
        }
    }

    /// The file's last checkpoint. `None` unless the file ends in a whole batch, and is durable.
    pub fn read_checkpoint(&mut self) -> Result<Option<Checkpoint>> {
        let Some(file) = unless_damaged(self.open_to_read())? else { return Ok(None) };
        self.size = file.size()?;
        // A process that was killed may have left the batch, or the file's name, in the page cache alone.
        let is_durable = |_: &_| file.sync().and_then(|()| self.disk.sync_names()).is_ok();
        Ok(batch_before(&*file, self.size)?.map(|(_, checkpoint)| checkpoint).filter(is_durable))
    }

    /// Whether the file's times show that it was restored, as from a backup that has no stamp.
    pub fn was_put_back(&self) -> Result<bool> {
        let file = files::open(&*self.disk, &self.name)?;
        Ok(file.is_copy()? || file.is_dated_ahead()?)
    }

    /// Reads the whole file, and returns whether it is as it was written.
    pub fn is_intact(&self) -> Result<bool> {
        Ok(self.intact_back_to(0, self.size)?.is_some())
    }

    /// Reads the batches from one that ends at `end` back to the one that holds `offset`, and returns where that starts.
    /// `None` if they or the file's size are not as they were written.
    pub fn intact_back_to(&self, offset: u64, mut end: u64) -> Result<Option<u64>> {
        let Some(file) = unless_damaged(self.open_to_read())? else { return Ok(None) };
        while end > offset
            && let Some((start, _)) = batch_before(&*file, end)?
        {
            end = start;
        }
        Ok((end <= offset && file.size()? == self.size).then_some(end))
    }

    /// Every fact that is intact, a chunk of the file at a time. Their signatures are not checked here.
    pub fn salvage(&self) -> Result<impl Iterator<Item = Result<Vec<CopyEntry>>> + use<>> {
        let mut file = unless_damaged(self.open_to_read())?;
        let (size, mut start) = (file.as_ref().map_or(Ok(0), |file| file.size())?, 0);
        Ok(std::iter::from_fn(move || {
            let len = (size.saturating_sub(start)).min((CHUNK_BYTES + MAX_ENTRY_BYTES) as u64) as usize;
            let read = files::read(&**file.as_ref().filter(|_| len > 0)?, start, len);
            Some(read.inspect_err(|_| file = None).map(|bytes| {
                let (facts, end) = entries_in(&bytes, CHUNK_BYTES);
                start += end as u64;
                facts
            }))
        }))
    }

    /// Whether the file's first entry was written by a release from before format 16.
    pub fn lacks_tags(&self) -> Result<bool> {
        let start = files::read(&*self.open_to_read()?, 0, START_BYTES)?;
        Ok((0..start.len()).find_map(|at| parse_entry(&start[at..])).is_some_and(|(_, has_tag)| !has_tag))
    }

    /// Whether the disk has room for [`Self::replace`], and as much again.
    pub fn has_room_to_spare(&self) -> Result<bool> {
        Ok(self.disk.free_bytes()? > 2 * self.size + CHUNK_BYTES as u64)
    }

    /// Into how many parts [`Self::part`] divides the file.
    pub fn parts(&self) -> Result<u64> {
        Ok(files::open(&*self.disk, &self.name)?.size()?.div_ceil(PART_BYTES as u64))
    }

    /// The intact facts that begin in one part. Their signatures are not checked here.
    pub fn part(&self, number: u64) -> Result<Vec<CopyEntry>> {
        let (file, start) = (self.open_to_read()?, number * PART_BYTES as u64);
        Ok(entries_in(
            &files::read(&*file, start, PART_BYTES + MAX_REVOCATION_BYTES + 8 + TAG_BYTES)?,
            PART_BYTES,
        )
        .0)
    }

    /// Appends one batch, which is durable when this returns. It fails if the file is not as this device left it.
    pub fn append(&mut self, facts: &[CopyEntry], checkpoint: &Checkpoint) -> Result<()> {
        let file = files::open(&*self.disk, &self.name)?;
        if file.size()? != self.size {
            return Err(crate::store::damaged(format!("{} has changed", self.name)));
        }
        let batch = batch(self.size, facts, checkpoint);
        file.write_at(&batch, self.size)?;
        file.sync()?;
        self.size += batch.len() as u64;
        Ok(())
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Removes all that has been appended since the file had that `size`.
    pub fn cut_back(&mut self, size: u64) -> Result<()> {
        let file = files::open(&*self.disk, &self.name)?;
        file.truncate(size).and_then(|()| file.sync())?;
        self.size = size;
        Ok(())
    }

    /// As [`Self::append`], but whatever the state of the file, and with a checkpoint that no store has passed.
    pub fn append_anyway(&mut self, facts: &[CopyEntry]) -> Result<()> {
        let file = match self.disk.open(&self.name) {
            Err(error) if error.kind() == ErrorKind::NotFound => self.disk.create(&self.name),
            opened => opened,
        }?;
        let none = Checkpoint { lineage: Lineage::default(), log_checksum: 0, end: 0, unread_before: 1 };
        let size = file.size()?;
        let batch = batch(size, facts, &none);
        file.write_at(&batch, size).and_then(|()| file.sync())?;
        self.disk.sync_names()?;
        // A file that was not as this device left it must still show that.
        if size == self.size {
            self.size += batch.len() as u64;
        }
        Ok(())
    }

    /// Appends the intact facts of `other` that this file lacks. The next start then checks the store against the whole
    /// file.
    pub fn add_all_of(&mut self, other: &Self) -> Result<()> {
        // Half an id is enough to tell the facts apart, and takes half the memory.
        let id = |(fact, _): &CopyEntry| fact.id().0.as_chunks::<16>().0[0];
        let mut held: Vec<_> = self.salvage()?.flatten_ok().map_ok(|entry| id(&entry)).try_collect()?;
        held.sort_unstable();
        for entries in other.salvage()? {
            let mut lacking = entries?;
            lacking.retain(|entry| held.binary_search(&id(entry)).is_err());
            if !lacking.is_empty() {
                self.append_anyway(&lacking)?;
            }
        }
        // An earlier call may have been killed before its sync.
        Ok(files::open(&*self.disk, &self.name)?.sync()?)
    }

    /// Fails quickly if the disk has no room for [`Self::replace`].
    pub fn check_room(&self) -> Result<()> {
        let temporary = self.disk.create(&files::temporary_name(&self.name))?;
        Ok(temporary.write_at(&[0], 0).and_then(|()| {
            if self.disk.free_bytes()? < self.size / 4 * 3 {
                Err(ErrorKind::StorageFull.into())
            } else {
                Ok(())
            }
        })?)
    }

    /// Replaces the file with one that holds `facts`. A crash leaves the old file or the new.
    pub fn replace(
        &mut self,
        facts: impl Iterator<Item = Result<CopyEntry>>,
        checkpoint: &Checkpoint,
    ) -> Result<()> {
        let temporary = files::temporary_name(&self.name);
        let written = write_batches(&*self.disk.create(&temporary)?, facts, checkpoint);
        // Half a file would take the room that is kept for revocations.
        let size = written.inspect_err(|_| _ = self.disk.remove(&temporary))?;
        self.disk.rename(&temporary, &self.name)?;
        self.disk.sync_names()?;
        self.size = size;
        Ok(())
    }
}

/// Fills a new file durably, and returns its size.
fn write_batches(
    file: &dyn File,
    mut facts: impl Iterator<Item = Result<CopyEntry>>,
    checkpoint: &Checkpoint,
) -> Result<u64> {
    let (mut size, mut is_last) = (0, false);
    while !is_last {
        let (mut some, mut bytes) = (Vec::new(), 0);
        while bytes < CHUNK_BYTES
            && let Some(fact) = facts.next().transpose()?
        {
            bytes += entry_bytes(&fact);
            some.push(fact);
        }
        let mut bytes_out = batch(size, &some, checkpoint);
        is_last = bytes < CHUNK_BYTES;
        if is_last {
            // End with an empty batch, so that a start does not have to read a large one.
            bytes_out.extend(batch(size + bytes_out.len() as u64, &[], checkpoint));
        }
        file.write_at(&bytes_out, size)?;
        size += bytes_out.len() as u64;
    }
    Ok(file.sync().map(|()| size)?)
}

/// The start and the checkpoint of the batch that ends at `end`, if it is intact.
fn batch_before(file: &dyn File, end: u64) -> Result<Option<(u64, Checkpoint)>> {
    let Some(at) = end.checked_sub(TRAILER_BYTES as u64) else { return Ok(None) };
    let trailer = files::read(file, at, TRAILER_BYTES)?;
    let words: Vec<u64> = trailer.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect();
    let [store, rebuilt_at, log_checksum, end, unread_before, facts_bytes] = words[..] else {
        return Ok(None);
    };
    let Some(start) = at.checked_sub(facts_bytes).filter(|_| facts_bytes <= MAX_BATCH_BYTES) else {
        return Ok(None);
    };
    let batch = files::read(file, start, facts_bytes as usize + TRAILER_BYTES)?;
    let lineage = Lineage { store: store ^ HAS_EVERY_KEY, rebuilt_at };
    Ok(files::strip_checksum(at, &batch)
        .map(|_| (start, Checkpoint { lineage, log_checksum, end, unread_before })))
}

/// The entries that begin before `limit`, and where the search has ended.
fn entries_in(bytes: &[u8], limit: usize) -> (Vec<CopyEntry>, usize) {
    let (mut entries, mut at) = (Vec::new(), 0);
    while at < bytes.len().min(limit) {
        let Some((entry, has_tag)) = parse_entry(&bytes[at..]) else {
            at += 1;
            continue;
        };
        at += entry_bytes(&entry) - if has_tag { 0 } else { TAG_BYTES };
        entries.push(entry);
    }
    (entries, at)
}

/// The bytes that an entry takes. Its length is stored twice, once inverted, so that the search for the next entry is
/// quick.
fn entry_bytes((fact, _): &CopyEntry) -> usize {
    2 * size_of::<u16>() + fact.bytes().len() + CHECKSUM_BYTES + TAG_BYTES
}

/// The entry with which `bytes` begin, and whether it has an intact tag.
fn parse_entry(bytes: &[u8]) -> Option<(CopyEntry, bool)> {
    let (&[a, b, c, d], rest) = bytes.split_first_chunk()?;
    let len = Some(u16::from_le_bytes([a, b])).filter(|len| *len == !u16::from_le_bytes([c, d]))?;
    let (entry, rest) = rest.split_at_checked(usize::from(len) + CHECKSUM_BYTES)?;
    let as_one =
        |is_quiet: bool| Some((Fact::decode(files::strip_checksum(is_quiet.into(), entry)?).ok()?, is_quiet));
    let (fact, is_quiet) = as_one(false).or_else(|| as_one(true))?;
    let with =
        |flags: u8| Circumstances { is_quiet, came_unenrolled: flags & 1 != 0, is_of_member: flags & 2 != 0 };
    let tagged = rest.first().copied().map(with).filter(|it| rest.starts_with(&tag(*it)));
    let untagged = Circumstances { is_quiet, came_unenrolled: false, is_of_member: true };
    Some(((fact, tagged.unwrap_or(untagged)), tagged.is_some()))
}

/// Encodes a tag. No flipped bit turns one tag into another, and no entry begins with these bytes.
fn tag(circumstances: Circumstances) -> [u8; TAG_BYTES] {
    let flags = u8::from(circumstances.came_unenrolled) | u8::from(circumstances.is_of_member) << 1;
    [flags, !flags, b'1', b'6']
}

fn batch(offset: u64, facts: &[CopyEntry], checkpoint: &Checkpoint) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (fact, circumstances) in facts {
        let len = fact.bytes().len() as u16;
        bytes.extend([len, !len].into_iter().flat_map(u16::to_le_bytes));
        let start = bytes.len();
        bytes.extend(fact.bytes());
        files::append_checksum(circumstances.is_quiet.into(), &mut bytes, start);
        bytes.extend(tag(*circumstances));
    }
    let Checkpoint { lineage: Lineage { store, rebuilt_at }, log_checksum, end, unread_before } = *checkpoint;
    let facts_bytes = bytes.len() as u64;
    bytes.extend(
        [store ^ HAS_EVERY_KEY, rebuilt_at, log_checksum, end, unread_before, facts_bytes]
            .into_iter()
            .flat_map(u64::to_le_bytes),
    );
    files::append_checksum(offset + facts_bytes, &mut bytes, 0);
    bytes
}
