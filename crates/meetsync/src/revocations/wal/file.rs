//! One of the two files of the revocation write-ahead log (the WAL). The other modules of this folder decide what goes
//! in them.
//!
//! The file's first sector has the [`Label`], twice. After a failed sync it also has the names of the keys whose
//! records may be lost. Records with their own checksums follow, and then zeros, which hold the file's room so that a
//! full disk does not stop it. The file is valid at any length. The records are a set: their order means nothing, and a
//! record that comes back after a crash does no harm.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::contents::{bytes_of, merged_names};
use super::markers::{Marked, Markers};
use super::unstored_revocations::revoked_name;
use crate::fact::{Fact, NetworkId};
use crate::platform::{Disk, File, has_holes};
use crate::store::files::CHECKSUM_BYTES;
use crate::store::{Position, Result, StoreError, files};

const FIRST_RECORD: u64 = 4096;
const LABEL_BYTES: usize = 64;
/// A chunk of this many zeros ends the records.
const CHUNK_BYTES: usize = 16 << 10;
const SECTOR_BYTES: usize = 512;
const BLOCK_BYTES: u64 = 4096;
/// Bounds how many bad sectors are tried, since each failed read of a dying disk can take seconds.
const MAX_BAD_SECTORS: usize = 24;
const MAX_RECORD_BYTES: usize = 2048;
const LENGTH_BYTES: usize = size_of::<u16>();
/// On a disk that is just above its reserve, the file preallocates only one part in so many of its room. That holds one
/// team's share.
const TIGHT_PART: u64 = 8;

/// The **name** of a key: its first bytes.
pub type Name = [u8; 8];

/// The two kinds of record, which are counted separately.
pub const REVOCATIONS: usize = 0;
pub const NAMES: usize = 1;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub loss: Loss,
    /// Counts the rewrites. The records in a file of an earlier edition cannot stand in for those that are needed.
    pub edition: u32,
    /// How many records of each kind must be found, since the log cannot stand in for them. The count is written after
    /// the records are synced, or after that sync has failed, so a torn write does not count as a loss.
    pub needed: [usize; 2],
}

impl Label {
    fn to_bytes(self, extent: Extent) -> Vec<u8> {
        twice(&(self, extent))
    }

    /// The file's first sector, with no names behind the label.
    fn to_sector(self, extent: Extent) -> Vec<u8> {
        sector(self.to_bytes(extent), &[])
    }

    /// Decodes a label. It needs fewer records if `names` are the very names that were written in place of those
    /// records. A label of release 0.2.0 has no extent, and counts the whole file.
    fn from_bytes(bytes: &[u8], names: &[WalRecord]) -> Option<(Self, Extent)> {
        if let Some(((label, extent, named), _)) = unframe::<(Self, Extent, Named)>(bytes)
            && named.digest == digest(names)
        {
            return Some((Self { needed: named.needed, ..label }, Extent { end: named.end, ..extent }));
        }
        let without_extent = || Some((unframe(bytes)?.0, Extent::up_to(u64::MAX)));
        unframe(bytes).map(|(both, _)| both).or_else(without_extent)
    }
}

/// A label is overwritten in place, so it is stored twice. A write that is cut short spoils at most one of the two, and
/// so does a flipped bit.
fn twice(label: &impl Serialize) -> Vec<u8> {
    let mut bytes = frame(label);
    bytes.resize(LABEL_BYTES, 0);
    bytes.repeat(2)
}

fn sector(mut labels: Vec<u8>, names: &[WalRecord]) -> Vec<u8> {
    labels.extend(names.iter().flat_map(WalRecord::to_bytes));
    labels.resize(SECTOR_BYTES, 0);
    labels
}

/// A label's counts without the records for which names were written behind the label.
#[derive(Serialize, Deserialize)]
struct Named {
    digest: [u8; 4],
    needed: [usize; 2],
    end: u64,
}

fn digest(names: &[WalRecord]) -> [u8; 4] {
    blake3::hash(&names.iter().flat_map(WalRecord::to_bytes).collect_vec()).as_bytes().as_chunks().0[0]
}

/// Which records of its own file a label has counted, so that no other record can make up for one that is lost.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Extent {
    end: u64,
    /// The log and the second copy had the `stored` revocations that lie before this offset.
    stored_end: u64,
    stored: usize,
}

impl Extent {
    fn up_to(end: u64) -> Self {
        Self { end, ..Self::default() }
    }
}

/// Whether revocations have been lost, such that not even their keys are known.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// The store has yet to record that it must catch up again.
    pub is_new: bool,
    /// Catching up is not enough. The device answers nothing until the operator has handed the revocations in again.
    pub is_alarm: bool,
    /// Nothing is lost yet, but only the log has some revocations. That becomes the alarm if the store is lost.
    pub is_uncopied: bool,
}

impl std::ops::BitOrAssign for Loss {
    fn bitor_assign(&mut self, other: Self) {
        self.is_new |= other.is_new;
        self.is_alarm |= other.is_alarm;
        self.is_uncopied |= other.is_uncopied;
    }
}

/// How a record got into the WAL. Each position is where the durable log ended at that time, so a shorter log is an old
/// one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// The operator handed the revocation in, and the store failed to take it.
    Operator,
    /// The revocation was committed, and may have been acknowledged.
    Committed(Position),
    /// The revocation is to be stored as quiet.
    Quiet(Position),
    /// The store needs this revocation, or any other of the same key.
    Judged(Position),
    /// A peer brought the revocation while the store could not be read.
    Unjudged,
    /// As `Unjudged`, but the record is still packed, and unpacking it needs the store.
    Announcement,
    Datagram,
    /// The names of keys whose revocations had no room.
    Names {
        are_judged: bool,
    },
    /// As `Unjudged`, and as `Names` that are not judged, together with the peer that is charged for the room.
    Carried(Carrier),
    CarriedNames(Carrier),
    /// As `Quiet`, for a revocation that came before any enrollment of its key. This is new in format 16.
    QuietAndUnenrolled(Position),
}

/// A few bytes for each of the subtrees that a peer lies in, below its root. They are kept in the file, or each restart
/// would give a thief a new share.
pub type Carrier = [[u8; 4]; 3];

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct WalRecord {
    pub origin: Origin,
    pub bytes: Arc<[u8]>,
}

impl WalRecord {
    pub fn of(origin: Origin, revocation: &Fact) -> Self {
        Self { origin, bytes: revocation.bytes().into() }
    }

    pub fn kind(&self) -> usize {
        if matches!(self.origin, Origin::Names { .. } | Origin::CarriedNames(_)) {
            NAMES
        } else {
            REVOCATIONS
        }
    }

    /// Whether the store needs this very revocation, so that no other revocation of the same key will do.
    pub fn is_exact(&self) -> bool {
        matches!(self.origin, Origin::Operator | Origin::Committed(_))
    }

    /// Whether the record counts only once the store has an enrollment of its key.
    pub fn is_unjudged(&self) -> bool {
        self.is_packed() || matches!(self.origin, Origin::Unjudged | Origin::Carried(_))
    }

    pub fn is_packed(&self) -> bool {
        matches!(self.origin, Origin::Announcement | Origin::Datagram)
    }

    pub fn log_end(&self) -> Position {
        match self.origin {
            Origin::Committed(end)
            | Origin::Quiet(end)
            | Origin::QuietAndUnenrolled(end)
            | Origin::Judged(end) => end,
            _ => 0,
        }
    }

    pub fn revocation(&self) -> Option<Fact> {
        (self.kind() == REVOCATIONS && !self.is_packed()).then(|| Fact::decode(&self.bytes).ok())?
    }

    pub fn names(&self) -> &[Name] {
        if self.kind() == NAMES { self.bytes.as_chunks().0 } else { &[] }
    }

    /// The bytes that the record takes in a file.
    pub fn size(&self) -> u64 {
        self.to_bytes().len() as u64
    }

    fn to_bytes(&self) -> Vec<u8> {
        frame(&(self.origin, &*self.bytes))
    }
}

/// The names that stand in for `records` behind a label. `None` if they do not fit there, or if a record has no name.
fn names_for(records: &[&WalRecord]) -> Option<Vec<WalRecord>> {
    let name = |record: &&WalRecord| match record.kind() {
        NAMES => Some((*record).clone()),
        _ => Some(WalRecord {
            origin: Origin::Names { are_judged: !record.is_unjudged() },
            bytes: revoked_name(&record.revocation()?)?.into(),
        }),
    };
    let names = merged_names(&records.iter().map(name).collect::<Option<Vec<_>>>()?, |_, _| true);
    (bytes_of(&names) <= (SECTOR_BYTES - 2 * LABEL_BYTES) as u64).then_some(names)
}

/// All that is intact in a file, even behind damage. No signature has been checked.
#[derive(Default)]
pub struct Reading {
    pub label: Option<Label>,
    pub records: Vec<WalRecord>,
    pub failure: Option<StoreError>,
    /// A read has failed, and may have hidden records.
    pub is_partial: bool,
    /// The names that were written behind the label after a failed sync.
    pub unsynced: Vec<WalRecord>,
    /// What the folder's markers say.
    pub(super) marked: Marked,
    extent: Extent,
    /// Where each of the records ends.
    ends: Vec<u64>,
}

impl Reading {
    pub(super) fn all(&self) -> impl Iterator<Item = &WalRecord> {
        self.records.iter().chain(&self.unsynced)
    }

    /// The records that the file had when its label was written.
    pub(super) fn counted(&self) -> &[WalRecord] {
        self.before(self.extent.end)
    }

    /// Whether the file has each revocation that its label needs, apart from those that the log and the second copy
    /// had.
    pub(super) fn has_all_unstored(&self) -> bool {
        let [all, stored] = [self.extent.end, self.extent.stored_end].map(|end| self.revocations_before(end));
        let found = all.saturating_sub(stored).saturating_add(self.extent.stored);
        self.label.is_some_and(|label| found >= label.needed[REVOCATIONS])
    }

    /// Whether the file has all the stored revocations of `extent`, and has none of them again among its other records.
    fn has_stored_apart(&self, extent: Extent) -> bool {
        let (stored, others) = self.records.split_at(self.before(extent.stored_end).len());
        let [all, stored, others] = [&self.records[..], stored, others].map(|some| count(some, REVOCATIONS));
        stored == extent.stored && all == stored + others
    }

    pub(super) fn drop_records(&mut self) {
        (self.records, self.unsynced, self.marked, self.ends) = Default::default();
    }

    fn before(&self, end: u64) -> &[WalRecord] {
        &self.records[..self.ends.partition_point(|its| *its <= end)]
    }

    fn revocations_before(&self, end: u64) -> usize {
        count(self.before(end), REVOCATIONS)
    }
}

/// How many different records of that kind there are.
pub(super) fn count<'r>(records: impl IntoIterator<Item = &'r WalRecord>, kind: usize) -> usize {
    records.into_iter().filter(|record| record.kind() == kind).unique().count()
}

#[derive(Clone, Copy, PartialEq)]
enum Condition {
    /// The file may have the only copy of a record, so nothing is written to it.
    Unread,
    Sound,
    /// The file is to be created anew.
    Spoilt,
}

pub(super) struct Loan {
    file: Arc<dyn File>,
    keeps: u64,
    pub frees: u64,
    /// By how much the disk's free space is below its reserve. Two files on one volume have the same figure.
    pub shortfall: u64,
}

impl Loan {
    pub fn give_back(&self) -> Result<()> {
        Ok(self.file.truncate(self.keeps).and_then(|()| self.file.sync())?)
    }
}

pub struct WalFile {
    disk: Arc<dyn Disk>,
    name: String,
    /// The file's full length, with all its zeros.
    size: u64,
    /// With fewer free bytes than this, the disk takes only revocations.
    reserve: u64,
    /// The WAL has no second file. So this one has each record twice, against a flipped bit, and its label is synced.
    is_alone: bool,
    /// The file has yet to be checked for holes, which hold no room.
    may_have_holes: bool,
    /// The open file is kept, in case the process has no descriptor left when it is next needed.
    handle: Option<Arc<dyn File>>,
    condition: Condition,
    /// The label that is on disk. `None` if it must be written again.
    label: Option<(Label, Extent)>,
    /// The extent of all the file's records.
    extent: Extent,
    /// The file has the first `saved` of the WAL's records, and those that were `found` in it.
    saved: usize,
    found: HashSet<WalRecord>,
    pub(super) markers: Markers,
    /// The file or its markers have the first `marked` of the WAL's records, and those that were `seen` in it.
    marked: usize,
    seen: HashSet<WalRecord>,
}

impl WalFile {
    pub fn on(disk: Arc<dyn Disk>, network: NetworkId, room: u64, is_alone: bool) -> Self {
        Self::named(disk, format!("home-{:016x}", network.short()), room, is_alone)
    }

    pub(crate) fn is_named(name: &str) -> bool {
        name.starts_with("home-")
    }

    fn named(disk: Arc<dyn Disk>, name: String, room: u64, is_alone: bool) -> Self {
        let size = FIRST_RECORD + (room << u8::from(is_alone));
        let (handle, label, saved, found, marked, seen) = Default::default();
        Self {
            markers: Markers::on(disk.clone(), name.clone()),
            marked,
            seen,
            disk,
            name,
            size,
            reserve: 0,
            is_alone,
            may_have_holes: true,
            handle,
            condition: Condition::Unread,
            label,
            extent: Extent::up_to(FIRST_RECORD),
            saved,
            found,
        }
    }

    pub(super) fn leaving(self, reserve: u64) -> Self {
        Self { reserve, ..self }
    }

    pub(super) fn keeping_holes(self, keeps_holes: bool) -> Self {
        Self { may_have_holes: !keeps_holes, ..self }
    }

    /// Adds to the file `name` on `to` the records and the losses of the file of that name on `from`.
    pub(in crate::revocations) fn unite(name: &str, from: &dyn Disk, to: Arc<dyn Disk>) -> Result<()> {
        let read = |disk: &dyn Disk| -> Result<(Label, Reading)> {
            let (mut reading, ..) = read_file(&*files::open(disk, name)?);
            reading.failure.take().map_or_else(|| Ok((reading.label.unwrap_or_default(), reading)), Err)
        };
        let both = [read(&*to)?, read(from)?];
        let all = both.iter().flat_map(|(_, reading)| reading.all()).unique().cloned().collect_vec();
        let mut united = Label::default();
        for (label, reading) in &both {
            united.loss |= label.loss;
            united.edition = united.edition.max(label.edition);
            for kind in [REVOCATIONS, NAMES].into_iter().filter(|kind| label.needed[*kind] > 0) {
                // The other file's records cannot stand in for any that this file has lost.
                let others = count(&all, kind) - count(reading.counted(), kind);
                let needed = label.needed[kind].saturating_add(others);
                united.needed[kind] = united.needed[kind].max(needed);
            }
        }
        let [(label, reading), _] = &both;
        if united == *label && all.len() == reading.all().unique().count() {
            return Ok(());
        }
        // Maintenance will preallocate the file's room.
        Self::named(to, name.into(), 0, false).create(united, &all)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn is_read(&self) -> bool {
        self.condition != Condition::Unread
    }

    /// Lets the next save replace the file. Call it once nothing is needed that only this file may have.
    pub fn give_up(&mut self) {
        self.condition = Condition::Spoilt;
    }

    /// Reads the file. One that is not there counts as empty. After a failed read, its condition is unchanged.
    pub fn read(&mut self) -> Reading {
        match if self.is_read() { Ok(Marked::default()) } else { self.markers.read() } {
            Ok(marked) => Reading { marked, ..self.read_records() },
            Err(error) => Reading { failure: Some(error.into()), is_partial: true, ..Reading::default() },
        }
    }

    fn read_records(&mut self) -> Reading {
        let file = match self.disk.open(&self.name) {
            Ok(file) => file,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.give_up();
                return Reading::default();
            }
            Err(error) => {
                return Reading { failure: Some(error.into()), is_partial: true, ..Reading::default() };
            }
        };
        let (reading, labels, bytes) = read_file(&*file);
        self.extent.end = self.extent.end.max(FIRST_RECORD + bytes.len() as u64);
        if reading.failure.is_none() {
            // A process that was killed may have left the records only in the page cache.
            let is_durable =
                bytes.is_empty() || file.write_at(&bytes, FIRST_RECORD).and_then(|()| file.sync()).is_ok();
            self.found = reading.records.iter().filter(|_| is_durable).cloned().collect();
            self.seen = reading.records.iter().filter(|_| !is_durable).cloned().collect();
            let is_written =
                |it: &Label| it.loss == Loss::default() && it.to_sector(reading.extent) == labels;
            self.label = reading.label.filter(is_written).map(|label| (label, reading.extent));
            let (known, end) = (
                if self.is_read() { self.extent } else { reading.extent },
                FIRST_RECORD + bytes.len() as u64,
            );
            // A stored record that is lost, or may be lost, will be added again, among the records that are not stored.
            let has_stored = is_durable && known.stored_end <= end && reading.has_stored_apart(known);
            self.extent = if has_stored { Extent { end, ..known } } else { Extent::up_to(end) };
            self.saved = 0;
            (self.condition, self.handle) = (Condition::Sound, Some(file));
        }
        reading
    }

    pub fn may_lack_some(&self, all: &[WalRecord]) -> bool {
        all.iter().skip(self.saved).any(|record| !self.found.contains(record))
    }

    /// Records that the log and the second copy have the revocations in `all`.
    pub(super) fn note_stored(&mut self, all: &[WalRecord], revocations: usize) {
        if !self.may_lack_some(all) {
            (self.extent.stored_end, self.extent.stored) = (self.extent.end, revocations);
        }
    }

    /// Adds to the file the records of `all` that it lacks, with one sync. If that fails, the markers get their names.
    pub fn save(&mut self, label: Label, all: &[WalRecord]) -> Result<()> {
        let saved = match self.save_once(label, all) {
            // A file system that copies on write has no use for the zeros, and needs their room.
            Err(StoreError::Full) if self.drop_zeros().is_ok() => self.save_once(label, all),
            saved => saved,
        };
        if saved.is_err() {
            let new = all.iter().skip(std::mem::replace(&mut self.marked, all.len()));
            new.filter(|it| !self.found.contains(it) && !self.seen.contains(it))
                .for_each(|it| self.markers.add(it));
            self.markers.write(label.loss.is_alarm);
        }
        saved
    }

    /// As [`Self::save`], but a file that takes no write is replaced, and a truncated file gets its room back.
    pub fn mend(&mut self, label: Label, all: &[WalRecord]) -> Result<()> {
        match self.save(label, all) {
            Err(StoreError::Io(_)) if self.condition == Condition::Sound => self.create(label, all),
            saved => saved,
        }
    }

    /// Preallocates the file's room by writing zeros. It fails if the disk lacks the space.
    pub fn pad(&mut self) -> Result<()> {
        let file = self.handle.as_ref().filter(|_| self.condition == Condition::Sound);
        let file = file.ok_or(StoreError::Full)?;
        if self.may_have_holes && has_holes(&*self.disk, &self.name)? && file.size()? > self.extent.end {
            file.truncate(self.extent.end)?;
        }
        self.may_have_holes = false;
        let size = file.size()?;
        // The file has been the WAL's only one, as while a store is provisioned, and so has twice the room.
        if size == 2 * self.size - FIRST_RECORD && self.extent.end == FIRST_RECORD {
            _ = file.truncate(self.size);
        }
        if size >= self.size {
            return Ok(());
        }
        // A disk that is down to its reserve stops the answers, so the zeros alone must not bring it there.
        let free = self.disk.free_bytes()?;
        let is_tight =
            free.checked_sub(self.reserve).is_some_and(|spare| spare < self.size - size + self.size / 4);
        // Room that is taken from the reserve is only borrowed. A length of one byte less shows that, also to a later
        // start.
        let (borrowed, part) = (self.size - 1, self.size / TIGHT_PART);
        let borrows = free < self.reserve && size >= part;
        let wanted = if is_tight {
            part
        } else if borrows {
            borrowed
        } else {
            self.size
        };
        match wanted.saturating_sub(size) {
            0 => {}
            missing if missing > free => return Err(StoreError::Full),
            missing => file.write_at(&vec![0; missing as usize], size).and_then(|()| file.sync())?,
        }
        if wanted < self.size { Err(StoreError::Full) } else { Ok(()) }
    }

    /// The zeros that the file has borrowed from the disk's reserve.
    pub(super) fn loan(&self) -> Option<Loan> {
        let file = self.handle.clone().filter(|_| self.condition == Condition::Sound)?;
        let size = file.size().ok().filter(|size| *size == self.size - 1)?;
        let shortfall = self.reserve.checked_sub(self.disk.free_bytes().ok()?).filter(|it| *it > 0)?;
        let keeps = size.min(self.extent.end + (self.size / TIGHT_PART).saturating_sub(FIRST_RECORD));
        let frees = size.next_multiple_of(BLOCK_BYTES) - keeps.next_multiple_of(BLOCK_BYTES);
        Some(Loan { file, keeps, frees: frees.min(size - keeps), shortfall })
    }

    /// Rewrites the file so that it holds only `all`. Unless that is done `in_place`, a crash leaves the old records or
    /// the new.
    pub fn rewrite(&mut self, label: Label, all: &[WalRecord], in_place: bool) -> Result<()> {
        let file = self.open();
        self.give_up();
        // The save before the rewrite has seen to the markers.
        self.marked = all.len();
        let Some(file) = file?.filter(|_| in_place) else { return self.save(label, all) };
        let blank = Label { needed: [0; 2], ..label }.to_bytes(Extent::default());
        file.write_at(&blank, 0).and_then(|()| file.sync())?;
        let mut bytes = self.encode(all.iter());
        let end = FIRST_RECORD + bytes.len() as u64;
        bytes.resize((end.max(self.extent.end) - FIRST_RECORD) as usize, 0);
        file.write_at(&bytes, FIRST_RECORD).and_then(|()| file.sync())?;
        self.note_saved(all, Extent::up_to(end));
        _ = self.write_label(&*file, label);
        Ok(())
    }

    fn save_once(&mut self, label: Label, all: &[WalRecord]) -> Result<()> {
        let Some(file) = self.open()? else { return self.create(label, all) };
        let new = all[self.saved..].iter().filter(|record| !self.found.contains(record)).collect_vec();
        let (bytes, before) = (self.encode(new.iter().copied()), self.label.take());
        let has_new_loss = before.is_none_or(|(before, _)| before.loss != label.loss);
        let extent = Extent { end: self.extent.end + bytes.len() as u64, ..self.extent };
        if has_new_loss {
            let (before, extent) = before.unwrap_or_default();
            file.write_at(&Label { loss: label.loss, ..before }.to_bytes(extent), 0)?;
        }
        if !bytes.is_empty() {
            file.write_at(&bytes, self.extent.end)?;
        }
        if has_new_loss || !bytes.is_empty() {
            // A failed sync may drop the records, so they are written again. If only the label reaches the disk even
            // then, the next start treats their revocations as unstored, or else sees that they are lost.
            file.sync().inspect_err(|_| {
                _ = file.write_at(&bytes, self.extent.end);
                let needed = [REVOCATIONS, NAMES]
                    .map(|kind| label.needed[kind].saturating_sub(count(new.iter().copied(), kind)));
                let first = match names_for(&new) {
                    Some(names) => {
                        let named = Named { digest: digest(&names), needed, end: self.extent.end };
                        sector(twice(&(label, extent, named)), &names)
                    }
                    None => label.to_bytes(extent),
                };
                _ = file.write_at(&first, 0).and_then(|()| file.sync());
            })?;
        }
        self.note_saved(all, extent);
        self.label = before.filter(|before| *before == (label, extent));
        let labelled = if self.label.is_some() { Ok(()) } else { self.write_label(&*file, label) };
        if self.is_only_evidence(label) { Ok(labelled?) } else { Ok(()) }
    }

    /// Whether only this label would show that the file's records are lost.
    fn is_only_evidence(&self, label: Label) -> bool {
        self.is_alone && label.needed != [0; 2]
    }

    fn encode<'r>(&self, records: impl Iterator<Item = &'r WalRecord>) -> Vec<u8> {
        records.flat_map(|record| record.to_bytes().repeat(1 + usize::from(self.is_alone))).collect()
    }

    fn write_label(&mut self, file: &dyn File, label: Label) -> std::io::Result<()> {
        file.write_at(&label.to_sector(self.extent), 0)?;
        if self.is_only_evidence(label) {
            file.sync()?;
        }
        self.label = Some((label, self.extent));
        Ok(())
    }

    fn note_saved(&mut self, all: &[WalRecord], extent: Extent) {
        (self.condition, self.label, self.extent) = (Condition::Sound, None, extent);
        (self.saved, self.found) = (all.len(), HashSet::new());
        (self.marked, self.seen) = (all.len(), HashSet::new());
        self.markers.clear();
    }

    /// Opens the file again by its name, since it may have been removed or truncated. `None` if it must be created
    /// anew.
    fn open(&mut self) -> Result<Option<Arc<dyn File>>> {
        if !self.is_read() {
            return Err(std::io::Error::other("a file of revocations cannot be read").into());
        }
        self.handle = match self.disk.open(&self.name) {
            Ok(file) => Some(file),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(_) => self.handle.take(),
        };
        let is_whole = |file: &&Arc<dyn File>| file.size().map_or(true, |size| size >= self.extent.end);
        Ok(self.handle.as_ref().filter(|_| self.condition == Condition::Sound).filter(is_whole).cloned())
    }

    fn create(&mut self, label: Label, all: &[WalRecord]) -> Result<()> {
        self.give_up();
        let records = self.encode(all.iter());
        let extent = Extent::up_to(FIRST_RECORD + records.len() as u64);
        let (temporary, mut bytes) = (files::temporary_name(&self.name), label.to_bytes(extent));
        bytes.resize(FIRST_RECORD as usize, 0);
        bytes.extend(records);
        let file = self.disk.create(&temporary)?;
        file.write_at(&bytes, 0)
            .and_then(|()| file.sync())
            .inspect_err(|_| _ = self.disk.remove(&temporary))?;
        self.disk.rename(&temporary, &self.name)?;
        (self.handle, self.extent) = (Some(file), extent);
        self.disk.sync_names()?;
        self.note_saved(all, extent);
        self.label = Some((label, extent));
        _ = self.pad();
        Ok(())
    }

    fn drop_zeros(&self) -> Result<()> {
        let file = self.disk.open(&self.name)?;
        if file.size()? <= self.extent.end {
            return Err(StoreError::Full);
        }
        Ok(file.truncate(self.extent.end).and_then(|()| file.sync())?)
    }
}

/// Reads a file, and also returns the bytes of its labels and of its records.
fn read_file(file: &dyn File) -> (Reading, Vec<u8>, Vec<u8>) {
    let mut reading = Reading::default();
    let labels = files::read(file, 0, SECTOR_BYTES).unwrap_or_else(|error| {
        reading.failure = Some(error);
        Vec::new()
    });
    let mut behind_labels = labels.get(2 * LABEL_BYTES..).unwrap_or_default().to_vec();
    reading.unsynced = records_in(&mut behind_labels).into_iter().map(|(it, _)| it).collect();
    let decode = |bytes| Label::from_bytes(bytes, &reading.unsynced);
    if let Some((label, extent)) = labels.chunks(LABEL_BYTES).take(2).find_map(decode) {
        (reading.label, reading.extent) = (Some(label), extent);
    }
    let bytes = read_records(file, &mut reading);
    (reading, labels, bytes)
}

/// Returns the bytes up to the end of the last record.
fn read_records(file: &dyn File, reading: &mut Reading) -> Vec<u8> {
    let (mut bytes, mut bad_sectors) = (Vec::new(), 0);
    loop {
        let start = FIRST_RECORD + bytes.len() as u64;
        let chunk = files::read(file, start, CHUNK_BYTES).unwrap_or_else(|error| {
            (reading.failure, reading.is_partial) = (Some(error), true);
            let mut read = |at| {
                let sector =
                    (bad_sectors < MAX_BAD_SECTORS).then(|| files::read(file, start + at, SECTOR_BYTES).ok());
                sector.flatten().unwrap_or_else(|| {
                    bad_sectors += 1;
                    vec![0; SECTOR_BYTES]
                })
            };
            (0..CHUNK_BYTES as u64).step_by(SECTOR_BYTES).flat_map(&mut read).collect()
        });
        if chunk.iter().all(|byte| *byte == 0) {
            break;
        }
        bytes.extend(chunk);
    }
    // A checksum may end in zeros, just past the last chunk.
    bytes.extend([0; CHECKSUM_BYTES]);
    (reading.records, reading.ends) =
        records_in(&mut bytes).into_iter().map(|(it, end)| (it, FIRST_RECORD + end as u64)).unzip();
    bytes.truncate(reading.ends.last().map_or(0, |end| (end - FIRST_RECORD) as usize));
    bytes
}

/// The records in `bytes`, each with the offset at which it ends. A flipped bit is corrected in `bytes` if its record
/// comes first or follows an intact one. That matters because this file has the only copy while the other folder takes
/// no write.
fn records_in(bytes: &mut [u8]) -> Vec<(WalRecord, usize)> {
    let (mut records, mut from) = (Vec::new(), 0);
    loop {
        let at = |start: usize, (record, len): (WalRecord, usize)| (record, start + len);
        let next = first_record(&bytes[from..]).or_else(|| correct_first_record(&mut bytes[from..]));
        let later = || (from..bytes.len()).find_map(|start| Some(at(start, first_record(&bytes[start..])?)));
        let Some((record, end)) = next.map(|found| at(from, found)).or_else(later) else { return records };
        records.push((record, end));
        from = end;
    }
}

/// The record with which `bytes` begin, and its length.
fn first_record(bytes: &[u8]) -> Option<(WalRecord, usize)> {
    let ((origin, bytes), len) = unframe::<(Origin, &[u8])>(bytes)?;
    Some((WalRecord { origin, bytes: bytes.into() }, len))
}

/// Corrects one flipped bit, by trying each bit against the record's checksum. The bit lies either in the record's
/// length, or within the bytes that the length covers.
fn correct_first_record(bytes: &mut [u8]) -> Option<(WalRecord, usize)> {
    let suspects = frame_len(bytes).unwrap_or(LENGTH_BYTES).min(bytes.len());
    itertools::iproduct!(0..suspects, 0..u8::BITS).find_map(|(offset, bit)| {
        bytes[offset] ^= 1 << bit;
        first_record(bytes).or_else(|| {
            bytes[offset] ^= 1 << bit;
            None
        })
    })
}

fn frame(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("a vector takes any size");
    let mut bytes = [&(body.len() as u16).to_le_bytes()[..], &body].concat();
    files::append_checksum(0, &mut bytes, 0);
    bytes
}

fn frame_len(bytes: &[u8]) -> Option<usize> {
    let body = usize::from(u16::from_le_bytes(*bytes.first_chunk()?));
    (1..MAX_RECORD_BYTES).contains(&body).then_some(LENGTH_BYTES + body + CHECKSUM_BYTES)
}

fn unframe<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, usize)> {
    let len = frame_len(bytes)?;
    Some((postcard::from_bytes(&files::strip_checksum(0, bytes.get(..len)?)?[LENGTH_BYTES..]).ok()?, len))
}
