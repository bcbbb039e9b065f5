//! The file format of the **spare**: room that is allocated ahead, for revocations that the store or the
//! second copy cannot take. `ingest/spare/` decides what goes in it.
//!
//! The file has a table that says which slots are in use, and then the slots. Each holds a length, some bytes
//! and a checksum. After them come many small slots, each behind its own flag and with room for a key. It is written in place, so a full disk does not stop it.
//!
//! What waits here may be nowhere else, so on a second disk the file has a **twin** with the same bytes. Each of the
//! two ends with a [`Stamp`].

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rustix::io::Errno;

use super::Store;
use super::error::{Result, StoreError, unless_damaged};
use super::files::{self, CHECKSUM_BYTES};
use super::spare_stamp::{Contents, Stamp};
use crate::fact::NetworkId;
use crate::platform::{Disk, File};

pub const SPARE_SLOTS: usize = 257;
/// It says what was lost.
pub const MARK_SLOT: usize = 0;
/// Without a second disk the file lies in the store's folder, and has only so many slots.
const SLOTS_IN_STORE: usize = 9;
/// The small slots are numbered on from the others. This one comes first, and is in use if any is, so that a usual
/// start reads no more of them.
pub const SMALL_SLOTS_HEAD: usize = SPARE_SLOTS;
const SMALL_SLOTS: usize = 4096;
const SMALL_SLOTS_IN_STORE: usize = 128;
const SMALL_SLOT_BYTES: usize = 80;
/// The largest revocation fits, behind its payers.
const SLOT_BYTES: usize = 1312;
/// A slot's entry in the table is all ones or all zeros, so that a flipped bit does not change its meaning.
const FLAG_BYTES: usize = size_of::<u64>();

type Slots = Vec<(usize, Option<Vec<u8>>)>;
type FileIfThere = Option<Arc<dyn File>>;

pub struct SpareFile {
    pub(super) disk: Arc<dyn Disk>,
    name: String,
    /// Its failures are none of the spare's, or a disk with room for only one file would keep nothing.
    twin: Option<String>,
    /// The changes that the twin has yet to take.
    owed_to_twin: Mutex<BTreeMap<usize, Option<Vec<u8>>>>,
    /// The latest stamp, and what both files are to hold.
    written: Mutex<(Stamp, Contents)>,
    /// The slots whose last write failed, and may have landed. No stamp is closed until they are written again.
    unsure: Mutex<BTreeSet<usize>>,
    allocated_slots: usize,
    small_slots: usize,
    /// Held for when the process has no descriptor left, which keeps the second copy from taking a revocation too.
    last_opened: Mutex<BTreeMap<String, Arc<dyn File>>>,
}

impl Store {
    pub fn spare_file(&self, second_disk: Option<Arc<dyn Disk>>, network: NetworkId) -> SpareFile {
        let name = format!("spare-{:016x}", network.short());
        SpareFile {
            twin: second_disk.is_some().then(|| format!("{name}-twin")),
            owed_to_twin: Mutex::default(),
            written: Mutex::default(),
            unsure: Mutex::default(),
            allocated_slots: if second_disk.is_some() { SPARE_SLOTS } else { SLOTS_IN_STORE },
            small_slots: if second_disk.is_some() { SMALL_SLOTS } else { SMALL_SLOTS_IN_STORE },
            disk: second_disk.unwrap_or_else(|| self.disk.clone()),
            name,
            last_opened: Mutex::default(),
        }
    }
}

impl SpareFile {
    /// How many slots may be written. The file never grows beyond them, which would use up the store's reserve.
    pub fn slots(&self) -> usize {
        self.allocated_slots
    }

    pub fn small_slots(&self) -> Range<usize> {
        SMALL_SLOTS_HEAD + 1..SMALL_SLOTS_HEAD + 1 + self.small_slots
    }

    fn offset_of(&self, slot: usize) -> u64 {
        (self.allocated_slots * FLAG_BYTES + slot * SLOT_BYTES) as u64
    }

    /// Where the flag of `slot` lies, and where its bytes do.
    fn offsets_of(&self, slot: usize) -> (u64, u64) {
        let Some(small) = slot.checked_sub(SPARE_SLOTS) else {
            return ((slot * FLAG_BYTES) as u64, self.offset_of(slot));
        };
        let flag = self.offset_of(self.allocated_slots) + (small * SMALL_SLOT_BYTES) as u64;
        (flag, flag + FLAG_BYTES as u64)
    }

    fn slots_end(&self) -> u64 {
        self.offsets_of(self.small_slots().end).0
    }

    pub(super) fn names(&self) -> impl Iterator<Item = &str> {
        [&self.name].into_iter().chain(&self.twin).map(String::as_str)
    }

    /// Without the tail.
    pub(super) fn file_size(&self) -> u64 {
        if self.twin.is_some() { Stamp::file_size(self.slots_end()) } else { self.slots_end() }
    }

    /// The slots that are in use in either file, each with its bytes unless neither has those intact. A slot comes
    /// twice if the two differ, since either may be the old one, or if it is damaged in both. The mark's slot counts as
    /// damaged in both if the files no longer hold what the last write left.
    pub fn read(&self) -> Result<Slots> {
        let (own, own_stamp) = self.open_to_read(&self.name)?;
        let Some(twin) = &self.twin else { return self.read_slots(own, false) };
        let (twins, twins_stamp) = self.open_to_read(twin)?;
        let may_be_torn = own_stamp != twins_stamp || own_stamp.is_some_and(Stamp::is_open);
        let (own, twins) = (self.read_slots(own, may_be_torn), self.read_slots(twins, may_be_torn));
        let latest = own_stamp.max(twins_stamp);
        let is_latest = |slots: &Slots| latest.is_some_and(|stamp| stamp.matches(&contents_of(slots)));
        // A write that did not end may have left something in that file alone.
        let adds_nothing =
            |stamp: Option<Stamp>| stamp.is_some_and(|stamp| !stamp.is_open() || Some(stamp) < latest);
        let (slots, is_whole) = match (own, twins) {
            (Ok(own), Ok(twins)) => {
                let both = [&own[..], &twins].concat();
                let is_whole = [&own, &twins, &both].into_iter().any(is_latest);
                (both, is_whole || latest.unwrap_or_default() == Stamp::default())
            }
            (Err(error), Ok(slots)) if adds_nothing(own_stamp) && is_latest(&slots) => {
                self.clear(&self.name, &error);
                (slots, true)
            }
            (Ok(slots), Err(error)) if adds_nothing(twins_stamp) && is_latest(&slots) => {
                self.clear(twin, &error);
                (slots, true)
            }
            (Err(error), _) | (_, Err(error)) => return Err(error),
        };
        let (stamp, mut contents) = (latest.unwrap_or_default(), contents_of(&slots));
        let (whole, mut damaged): (Slots, Slots) = slots.into_iter().partition(|(_, bytes)| bytes.is_some());
        if is_whole {
            damaged.retain(|(slot, _)| !contents.contains_key(slot));
        } else if !stamp.is_open() {
            damaged.extend([(MARK_SLOT, None), (MARK_SLOT, None)]);
            // So that no stamp matches until the mark is written.
            contents.insert(MARK_SLOT, Default::default());
        }
        *self.written.lock() = (stamp, contents);
        Ok(whole.into_iter().unique().chain(damaged).collect())
    }

    /// Writing a bad sector whole is what makes a disk replace it. This takes no new room.
    fn clear(&self, name: &str, error: &StoreError) {
        tracing::warn!(%error, "a file of the spare room for revocations is written again from the other");
        let clear = || -> Result<()> {
            let file = self.open(name)?;
            file.write_at(&vec![0; self.file_size() as usize], 0)?;
            Ok(file.sync()?)
        };
        clear().unwrap_or_else(|error| tracing::warn!(%error, "could not clear it"));
    }

    fn open_to_read(&self, name: &str) -> Result<(FileIfThere, Option<Stamp>)> {
        let Some(file) = unless_damaged(files::open(&*self.disk, name))? else { return Ok((None, None)) };
        self.last_opened.lock().insert(name.into(), file.clone());
        let stamp = self.twin.as_ref().and_then(|_| Stamp::read(&*file, self.slots_end()));
        Ok((Some(file), stamp))
    }

    /// A torn write can leave small slots without their head. Unless they are read then, they turn up behind the next
    /// head, and no stamp matches.
    fn read_slots(&self, file: FileIfThere, may_be_torn: bool) -> Result<Slots> {
        let Some(file) = file.as_deref() else { return Ok(Vec::new()) };
        let mut slots = Vec::new();
        for (slot, flag) in
            files::read(file, 0, self.allocated_slots * FLAG_BYTES)?.as_chunks().0.iter().enumerate()
        {
            if is_set(flag) {
                slots.push((slot, parse(slot, &files::read(file, self.offset_of(slot), SLOT_BYTES)?)));
            }
        }
        let head = files::read(file, self.offsets_of(SMALL_SLOTS_HEAD).0, FLAG_BYTES)?;
        let has_head = head.first_chunk().is_some_and(is_set);
        if has_head {
            slots.push((SMALL_SLOTS_HEAD, Some(Vec::new())));
        } else if !may_be_torn {
            return Ok(slots);
        }
        let small = files::read(
            file,
            self.offsets_of(self.small_slots().start).0,
            self.small_slots * SMALL_SLOT_BYTES,
        );
        // None of them was kept yet, so a bad sector among them must not keep the rest from being read.
        let small = if has_head { small? } else { small.unwrap_or_default() };
        for (slot, bytes) in self.small_slots().zip(small.chunks(SMALL_SLOT_BYTES)) {
            if let Some((_, framed)) = bytes.split_first_chunk().filter(|(flag, _)| is_set(flag)) {
                slots.push((slot, parse(slot, framed)));
            }
        }
        Ok(slots)
    }

    /// Takes the room that the files do not have yet, or as much of it as there is.
    pub fn allocate(&self) -> Result<()> {
        [&self.name].into_iter().chain(&self.twin).try_for_each(|name| self.allocate_file(name))
    }

    /// Whether a file is gone, or has lost some of its room.
    pub fn is_missing(&self) -> bool {
        [&self.name].into_iter().chain(&self.twin).any(|name| self.lacks_room(name))
    }

    fn lacks_room(&self, name: &str) -> bool {
        match self.disk.open(name) {
            Ok(file) => file.size().is_ok_and(|size| size < self.file_size()),
            Err(error) => error.kind() == ErrorKind::NotFound,
        }
    }

    fn allocate_file(&self, name: &str) -> Result<()> {
        let file = self.open(name)?;
        let (size, whole) = (file.size()?, self.file_size());
        if size < whole {
            file.write_at(&vec![0; (whole - size) as usize], size)?;
            file.sync()?;
            self.disk.sync_names()?;
        }
        Ok(())
    }

    /// Fills each slot, or frees it. That is durable when it returns.
    pub fn write(&self, slots: &[(usize, Option<Vec<u8>>)]) -> Result<()> {
        let Some(twin) = &self.twin else { return self.write_slots(&*self.open(&self.name)?, slots) };
        let written = self.write_first(slots);
        if written.is_err() {
            if self.lacks_room(twin) {
                return written;
            }
            // The twin may be all that the next start has of these. They are not durable, so its stamp is open.
            let (stamp, contents) = &mut *self.written.lock();
            *stamp = stamp.opening(contents);
        }
        // One after the other, so that a power loss tears only one.
        self.owed_to_twin.lock().extend(slots.iter().cloned());
        if let Err(error) = self.update_twin() {
            tracing::warn!(%error, "could not write the twin of the spare room for revocations");
        }
        written
    }

    fn write_first(&self, slots: &[(usize, Option<Vec<u8>>)]) -> Result<()> {
        let (stamp, mut contents) = self.written.lock().clone();
        let mut unsure = self.unsure.lock();
        let changed: BTreeSet<usize> = slots.iter().map(|(slot, _)| *slot).collect();
        unsure.extend(&changed);
        let file = self.open(&self.name)?;
        // If this fails, the slots may still be written.
        self.write_stamp(&*file, stamp.opening(&contents)).ok();
        self.write_slots(&*file, slots)?;
        for (slot, bytes) in slots {
            match bytes {
                Some(bytes) => contents.insert(*slot, files::checksum(*slot as u64, bytes)),
                None => contents.remove(slot),
            };
        }
        let stamp = stamp.closing(&contents);
        let stamp = if *unsure == changed { stamp } else { stamp.opening(&contents) };
        self.write_stamp(&*file, stamp)?;
        unsure.retain(|slot| !changed.contains(slot));
        *self.written.lock() = (stamp, contents);
        Ok(())
    }

    pub fn is_twin_behind(&self) -> bool {
        !self.owed_to_twin.lock().is_empty()
    }

    pub fn update_twin(&self) -> Result<()> {
        let mut owed = self.owed_to_twin.lock();
        if let Some(twin) = self.twin.as_ref().filter(|_| !owed.is_empty()) {
            let slots = owed.clone().into_iter().sorted_by_key(|(slot, _)| *slot == SMALL_SLOTS_HEAD);
            let (file, stamp) = (self.open(twin)?, self.written.lock().0);
            self.write_slots(&*file, &slots.collect_vec())?;
            self.write_stamp(&*file, stamp)?;
            owed.clear();
        }
        Ok(())
    }

    fn write_stamp(&self, file: &dyn File, stamp: Stamp) -> Result<()> {
        stamp.write(file, self.slots_end())?;
        Ok(file.sync()?)
    }

    fn write_slots(&self, file: &dyn File, slots: &[(usize, Option<Vec<u8>>)]) -> Result<()> {
        for (slot, bytes) in slots {
            let (flag_at, bytes_at) = self.offsets_of(*slot);
            if let Some(bytes) = bytes {
                let mut framed = [&(bytes.len() as u16).to_le_bytes()[..], bytes].concat();
                files::append_checksum(*slot as u64, &mut framed, 0);
                debug_assert!(framed.len() <= SLOT_BYTES);
                file.write_at(&framed, bytes_at)?;
            }
            let flag = if bytes.is_some() { u64::MAX } else { 0 };
            file.write_at(&flag.to_le_bytes(), flag_at)?;
        }
        file.sync()?;
        Ok(self.disk.sync_names()?)
    }

    pub(super) fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        let mut last = self.last_opened.lock();
        let file = match self.disk.open(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => self.disk.create(name),
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => {
                last.get(name).cloned().ok_or(error)
            }
            file => file,
        }?;
        last.insert(name.into(), file.clone());
        Ok(file)
    }
}

/// Those that are intact. Of two in one slot, the first counts.
fn contents_of(slots: &Slots) -> Contents {
    let checksum = |(slot, bytes): &(usize, Option<Vec<u8>>)| {
        Some((*slot, files::checksum(*slot as u64, bytes.as_ref()?)))
    };
    slots.iter().filter_map(checksum).unique_by(|(slot, _)| *slot).collect()
}

fn is_set(flag: &[u8; FLAG_BYTES]) -> bool {
    u64::from_le_bytes(*flag).count_ones() > u64::BITS / 2
}

fn parse(slot: usize, framed: &[u8]) -> Option<Vec<u8>> {
    let end = size_of::<u16>() + usize::from(u16::from_le_bytes(*framed.first_chunk()?));
    let checked = files::strip_checksum(slot as u64, framed.get(..end + CHECKSUM_BYTES)?)?;
    Some(checked[size_of::<u16>()..].to_vec())
}
