//! Gets past a sector of the log that stays unreadable, without writing over it.
//!
//! A failed read makes its sectors **suspects**. A suspect that fails many probes in a row, while the disk works
//! otherwise, is **set aside**: a stand-in of zeros takes its reads and writes, and is repaired like any damage. No
//! number of probes can tell a sector that is gone from one that will be back. So if the sector can ever be read again,
//! a repair takes its facts back.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::progress::Progress;
use crate::platform::{Clock, Disk, File, work};
use crate::store::error::{Result, damaged, unless_damaged};
use crate::store::log::{Position, SEGMENTS};
use crate::store::manifest::MANIFEST;
use crate::store::{Store, files};

/// The file that lists the bad sectors. If it is lost, those sectors are found and set aside again.
const NOTE: &str = "bad-sectors";
const SECTOR_BYTES: u64 = 4096;
/// A daemon makes this many probes in two or three minutes.
const PROBES_TO_SET_ASIDE: u32 = 20;
/// Up to this many further sectors are probed behind a failed read, for as long as they fail too.
const SECTORS_AHEAD: u64 = 256;

/// By file and offset.
type Sectors = BTreeMap<(String, u64), Sector>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Sector {
    /// A suspect, with the number of probes that it has failed.
    Suspect(u32),
    /// A sector that is set aside, with its stand-in, which is empty until it is written.
    Aside(Vec<u8>),
}

/// A disk with the stand-ins in place.
#[derive(Clone)]
pub(in crate::store) struct BadSectors(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    /// Held while the sectors are changed, which takes slow reads.
    changing: Mutex<()>,
    sectors: Mutex<Sectors>,
    /// Lets the usual read skip the lock.
    has_any_aside: AtomicBool,
    failed_read: Mutex<Option<(String, Range<u64>)>>,
    /// The uptime from which an answer looks at the sectors that are aside.
    look_at: Mutex<Duration>,
}

impl Store {
    /// Whether [`Self::probe_suspects`] has work. It is meant to run every ten seconds or so.
    pub(crate) fn has_suspects(&self) -> bool {
        self.bad_sectors.0.failed_read.lock().is_some() || self.bad_sectors.has_suspect()
    }

    pub(crate) fn has_sectors_aside(&self) -> bool {
        self.bad_sectors.0.has_any_aside.load(Ordering::Acquire)
    }

    /// Probes the suspects, and makes a repair due if that sets a sector aside.
    pub(crate) fn probe_suspects(&self) {
        if self.bad_sectors.probe_suspects() {
            drop(self.health().watch::<()>(Err(damaged("a sector of the log stays unreadable"))));
            self.changed();
        }
    }

    /// As [`Self::check_sectors_aside`], so that no answer lacks a fact that the disk could give. A dead sector can be slow
    /// to fail, so this takes at most a tenth of the time.
    pub(crate) fn check_sectors_before_answer(&self, clock: &dyn Clock) -> Result<()> {
        let shared = &self.bad_sectors.0;
        if !shared.has_any_aside.load(Ordering::Acquire) {
            return Ok(());
        }
        work::check_may_read()?;
        let (mut look_at, start) = (shared.look_at.lock(), clock.uptime());
        if start >= *look_at {
            self.check_sectors_aside()?;
            *look_at = start + 10 * clock.uptime().saturating_sub(start);
        }
        Ok(())
    }

    /// Fails with damage if a sector that was set aside can be read again.
    pub(crate) fn check_sectors_aside(&self) -> Result<()> {
        let is_back = !self.bad_sectors.those_back().is_empty();
        let what = "a sector of the log that was set aside can be read again";
        self.health().watch(if is_back { Err(damaged(what)) } else { Ok(()) })
    }
}

impl BadSectors {
    pub fn on(disk: Arc<dyn Disk>) -> Result<Self> {
        let note =
            unless_damaged(files::unless_bad_sector(&*disk, NOTE, || files::read_whole(&*disk, NOTE)))?;
        let sectors: Sectors = note.and_then(|note| postcard::from_bytes(&note).ok()).unwrap_or_default();
        let (changing, failed_read, look_at) = Default::default();
        let has_any_aside = sectors.values().any(Sector::is_aside).into();
        Ok(Self(Arc::new(Shared {
            disk,
            changing,
            sectors: sectors.into(),
            has_any_aside,
            failed_read,
            look_at,
        })))
    }

    pub fn has_suspect(&self) -> bool {
        !self.0.sectors.lock().values().all(Sector::is_aside)
    }

    pub fn has_one_aside_in(&self, segment: Position) -> bool {
        self.aside().iter().any(|(name, _)| *name == SEGMENTS.name(segment))
    }

    fn aside(&self) -> Vec<(String, u64)> {
        self.0.sectors.lock().iter().filter(|(_, it)| it.is_aside()).map(|(at, _)| at.clone()).collect()
    }

    /// Probes the suspects, and returns whether it has set any aside. A probe counts only once it is recorded on disk,
    /// which shows that the disk works.
    pub fn probe_suspects(&self) -> bool {
        let _alone = self.0.changing.lock();
        let (aside, mut sectors) = (self.aside().len(), self.0.sectors.lock().clone());
        let failed_read = self.0.failed_read.lock().take();
        if let Some((name, bytes)) = failed_read {
            let end = bytes.end.div_ceil(SECTOR_BYTES);
            let ahead = (end..end + SECTORS_AHEAD).take_while(|n| self.is_bad(&name, n * SECTOR_BYTES));
            for n in (bytes.start / SECTOR_BYTES..end).chain(ahead) {
                sectors.entry((name.clone(), n * SECTOR_BYTES)).or_insert(Sector::Suspect(0));
            }
        }
        sectors.retain(|(name, offset), sector| {
            let Sector::Suspect(failed) = *sector else { return true };
            let is_enough = failed >= PROBES_TO_SET_ASIDE - 1;
            *sector = if is_enough { Sector::Aside(Vec::new()) } else { Sector::Suspect(failed + 1) };
            self.is_bad(name, *offset)
        });
        self.save(sectors).is_ok() && self.aside().len() > aside
    }

    /// Whether the sector fails both before and after another file could be read. An outage of the whole disk never
    /// looks like that.
    fn is_bad(&self, name: &str, offset: u64) -> bool {
        let Ok(file) = self.0.disk.open(name) else { return false };
        let fails = || files::read(&*file, offset, SECTOR_BYTES as usize).is_err();
        // A store that has lost its manifest gets one before a repair reads the log.
        fails() && self.0.disk.open(MANIFEST).and_then(|it| it.read_at(&mut [0], 0)).is_ok() && fails()
    }

    fn those_back(&self) -> Vec<(String, u64)> {
        self.aside().into_iter().filter(|(name, offset)| self.read(name, *offset).is_ok()).collect()
    }

    fn read(&self, name: &str, offset: u64) -> Result<(Arc<dyn File>, Vec<u8>)> {
        let file = self.0.disk.open(name)?;
        files::read(&*file, offset, SECTOR_BYTES as usize).map(|bytes| (file, bytes))
    }

    /// For a repair that is sure to go on: drops the stand-ins of the sectors that can be read again.
    pub fn take_back(&self) -> Result<()> {
        let _alone = self.0.changing.lock();
        let mut sectors = self.0.sectors.lock().clone();
        for place in self.those_back() {
            Progress::remove(&*self.0.disk)?;
            self.0.disk.sync_names()?;
            // A disk replaces a weak sector when it is written. Without this write, the sector could come and go
            // without end.
            if let Ok((file, bytes)) = self.read(&place.0, place.1) {
                drop(file.write_at(&bytes, place.1).and_then(|()| file.sync()));
            }
            sectors.remove(&place);
        }
        self.save(sectors)
    }

    /// Makes `sectors` durable, and then puts them in force. It leaves out the sectors of files that are gone.
    fn save(&self, mut sectors: Sectors) -> Result<()> {
        let disk = &*self.0.disk;
        sectors
            .retain(|(name, _), _| !disk.open(name).is_err_and(|error| error.kind() == ErrorKind::NotFound));
        if sectors == *self.0.sectors.lock() {
            return Ok(());
        }
        if sectors.is_empty() {
            files::remove_if_there(disk, NOTE)?;
            disk.sync_names()?;
        } else {
            files::write_note(disk, NOTE, &sectors)?;
        }
        let has_any_aside = sectors.values().any(Sector::is_aside);
        *self.0.sectors.lock() = sectors;
        self.0.has_any_aside.store(has_any_aside, Ordering::Release);
        Ok(())
    }

    /// Drops what is known of a file that is gone, since its name may be used again.
    fn forget(&self, name: &str) -> io::Result<()> {
        if !self.0.sectors.lock().keys().any(|(of, _)| of == name) {
            return Ok(());
        }
        let _alone = self.0.changing.lock();
        let mut sectors = self.0.sectors.lock().clone();
        sectors.retain(|(of, _), _| of != name);
        self.save(sectors).map_err(io::Error::other)
    }
}

impl Sector {
    fn is_aside(&self) -> bool {
        matches!(self, Self::Aside(_))
    }
}

impl Disk for BadSectors {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.0.disk.open(name)?;
        if !name.starts_with(SEGMENTS.0) {
            return Ok(file);
        }
        Ok(Arc::new(Segment { name: name.to_owned(), file, disk: self.clone() }))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.forget(name)?;
        self.0.disk.create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.disk.remove(name)?;
        drop(self.forget(name));
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.disk.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.disk.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.disk.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.disk.free_bytes()
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.0.disk.is_in_place()
    }

    fn path(&self) -> Option<&Path> {
        self.0.disk.path()
    }

    fn mount(&self) -> Option<Vec<u8>> {
        self.0.disk.mount()
    }
}

struct Segment {
    name: String,
    file: Arc<dyn File>,
    disk: BadSectors,
}

/// `len` bytes from `offset`, cut at the ends of sectors: where each sector begins, and which of the bytes lie in it.
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let end = offset + len as u64;
    let starts = (offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES)).map(|n| n * SECTOR_BYTES);
    starts.map(move |at| {
        (at, (at.max(offset) - offset) as usize..(end.min(at + SECTOR_BYTES) - offset) as usize)
    })
}

impl Segment {
    fn stand_in(&self, sector: u64) -> Option<Vec<u8>> {
        let Sector::Aside(mut bytes) = self.disk.0.sectors.lock().get(&(self.name.clone(), sector))?.clone()
        else {
            return None;
        };
        bytes.resize(SECTOR_BYTES as usize, 0);
        Some(bytes)
    }

    fn meets_stand_in(&self, offset: u64, len: usize) -> bool {
        self.disk.0.has_any_aside.load(Ordering::Acquire)
            && pieces(offset, len).any(|(sector, _)| self.stand_in(sector).is_some())
    }

    fn read_from_disk(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let bytes = offset..offset + buffer.len() as u64;
        let read = self.file.read_at(buffer, offset);
        read.inspect_err(|_| *self.disk.0.failed_read.lock() = Some((self.name.clone(), bytes)))
    }
}

impl File for Segment {
    fn is_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        !self.disk.0.has_any_aside.load(Ordering::Acquire) && self.file.is_cached(buffer, offset)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if !self.meets_stand_in(offset, buffer.len()) {
            return self.read_from_disk(buffer, offset);
        }
        let len = self.file.size()?.saturating_sub(offset).min(buffer.len() as u64) as usize;
        for (sector, piece) in pieces(offset, len).filter(|(_, piece)| !piece.is_empty()) {
            let (at, part) = (offset + piece.start as u64, &mut buffer[piece]);
            match self.stand_in(sector) {
                Some(stand_in) => part.copy_from_slice(&stand_in[(at - sector) as usize..][..part.len()]),
                None => _ = self.read_from_disk(part, at)?,
            }
        }
        Ok(len)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if !self.meets_stand_in(offset, bytes.len()) {
            return self.file.write_at(bytes, offset);
        }
        let _alone = self.disk.0.changing.lock();
        let mut sectors = self.disk.0.sectors.lock().clone();
        for (sector, piece) in pieces(offset, bytes.len()) {
            let (at, part) = (offset + piece.start as u64, &bytes[piece]);
            let Some(mut stand_in) = self.stand_in(sector) else {
                self.file.write_at(part, at)?;
                continue;
            };
            stand_in[(at - sector) as usize..][..part.len()].copy_from_slice(part);
            sectors.insert((self.name.clone(), sector), Sector::Aside(stand_in));
        }
        self.disk.save(sectors).map_err(io::Error::other)
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.file.is_in_place()
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}
