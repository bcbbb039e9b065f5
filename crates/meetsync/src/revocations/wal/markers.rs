//! Keeps the names of revoked keys in the names of empty files, the **markers**, while a file of the WAL takes no write.
//!
//! A disk without a free block can usually still make or rename an empty file. The next start takes the markers' keys
//! for those of [unstored revocations](super::unstored_revocations), so a restart does not make the device trust them
//! again. A folder's markers go once its file of the WAL has been saved.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use hex::FromHex;
use itertools::Itertools;

use super::unstored_revocations::revoked_name;
use crate::platform::Disk;
use crate::revocations::{NAMES, Name, Origin, WalRecord};

/// So many fit into the 255 bytes that the usual file systems allow for a file's name.
pub(super) const NAMES_IN_MARKER: usize = 14;
/// Bounds the files that a flood of revocations can make.
const MOST_MARKERS: usize = 256;
/// Each follows the name of the WAL's file. The names behind the first are those of judged records.
const JUDGED: &str = "-j";
const UNJUDGED: &str = "-u";
const ALARM: &str = "-alarm";
/// The folder has missed revocations that only the store's folder has. The name of the last of them follows.
const MISSED: &str = "-missed";

/// The markers in one folder.
pub(super) struct Markers {
    disk: Arc<dyn Disk>,
    /// The name of the WAL's file.
    prefix: String,
    /// The markers that are on the disk.
    present: Vec<String>,
    /// The names that the WAL's file lacks, the earliest first. Each comes with whether it is judged.
    names: Vec<(Name, bool)>,
    known: HashSet<(Name, bool)>,
    /// The markers lack some of those names.
    is_short: bool,
    /// The marker that stands in for the names that had no place, or an earlier one.
    stand_in: Option<String>,
}

/// What the markers of an earlier process say.
#[derive(Default)]
pub(super) struct Marked {
    pub records: Vec<WalRecord>,
    pub is_alarm: bool,
    pub last_missed: Vec<Name>,
}

impl Markers {
    pub fn on(disk: Arc<dyn Disk>, prefix: String) -> Self {
        let (present, names, known, is_short, stand_in) = Default::default();
        Self { disk, prefix, present, names, known, is_short, stand_in }
    }

    pub fn read(&mut self) -> io::Result<Marked> {
        let mut marked = Marked::default();
        for file in self.disk.list()?.into_iter().sorted() {
            let Some(rest) = file.strip_prefix(&self.prefix) else { continue };
            if let Some(record) = record_in(rest) {
                self.add(&record);
                marked.records.push(record);
            } else if rest == ALARM {
                marked.is_alarm = true;
            } else if let Some(name) = rest.strip_prefix(MISSED).and_then(|it| Name::from_hex(it).ok()) {
                marked.last_missed.push(name);
            } else {
                continue;
            }
            if !self.present.contains(&file) {
                self.present.push(file);
            }
        }
        Ok(marked)
    }

    /// Notes that the WAL's file lacks `record`. A record that is still packed has no name.
    pub fn add(&mut self, record: &WalRecord) {
        let is_judged = match record.kind() {
            NAMES => record.origin == Origin::Names { are_judged: true },
            _ => !record.is_unjudged(),
        };
        for name in record.names().iter().copied().chain(record.revocation().as_ref().and_then(revoked_name))
        {
            if self.known.insert((name, is_judged)) {
                self.names.push((name, is_judged));
            }
        }
    }

    pub fn is_short(&self) -> bool {
        self.is_short
    }

    /// Has the markers hold the names that have been added, as far as the disk allows.
    pub fn write(&mut self, is_alarm: bool) {
        let kept = &self.names[..self.names.len().min(MOST_MARKERS * NAMES_IN_MARKER)];
        let mut wanted = Vec::from_iter(is_alarm.then(|| self.marker(ALARM, &[])));
        for (kind, are_judged) in [(JUDGED, true), (UNJUDGED, false)] {
            let names = kept.iter().filter(|it| it.1 == are_judged).map(|it| it.0).collect_vec();
            wanted.extend(names.chunks(NAMES_IN_MARKER).map(|some| self.marker(kind, some)));
        }
        let is_all = kept.len() == self.names.len();
        self.is_short = self.make(&wanted).is_err() || !is_all;
    }

    /// Makes the `wanted` markers. One that only adds names to an earlier marker takes that one's file.
    fn make(&mut self, wanted: &[String]) -> io::Result<()> {
        let mut missing = wanted.iter().filter(|it| !self.present.contains(it)).collect_vec().into_iter();
        if missing.len() == 0 && !self.is_short {
            return Ok(());
        }
        let made =
            missing.try_for_each(|new| match self.present.iter_mut().find(|old| new.starts_with(&**old)) {
                Some(old) => self.disk.rename(old, new).map(|()| old.clone_from(new)),
                None => self.disk.create(new).map(|_| self.present.push(new.clone())),
            });
        made.and(self.disk.sync_names())
    }

    /// The last resort: one marker with `names`, which must stand for every unstored revocation, or with the alarm. If
    /// the disk makes no new file, the marker takes the file of another marker, or else the file `spare`.
    pub fn write_stand_in(&mut self, names: Option<&[Name]>, spare: &str) -> io::Result<()> {
        let new = names.map_or_else(|| self.marker(ALARM, &[]), |names| self.marker(JUDGED, names));
        if self.present.contains(&new) {
            return Ok(());
        }
        let rename = |old: &str| self.disk.rename(old, &new).map(|()| Some(old.to_owned()));
        let gone = match &self.stand_in {
            Some(earlier) if self.present.contains(earlier) => rename(earlier)?,
            _ => (self.disk.create(&new).map(|_| None))
                .or_else(|_| rename(spare))
                .or_else(|error| self.present.last().map_or(Err(error), |other| rename(other)))?,
        };
        self.present.retain(|file| Some(file) != gone.as_ref());
        self.present.push(new.clone());
        self.stand_in = Some(new);
        self.disk.sync_names()
    }

    /// Notes that the folder has missed revocations, and has no room for their names. If the disk makes no new file,
    /// the marker takes the file `spare`.
    pub fn write_missed(&mut self, spare: &str) -> io::Result<()> {
        let Some((last, _)) = self.names.iter().rfind(|(_, is_judged)| *is_judged) else { return Ok(()) };
        let (new, any) = (self.marker(MISSED, &[*last]), self.marker(MISSED, &[]));
        if !self.present.contains(&new) {
            match self.present.iter_mut().find(|old| old.starts_with(&any)) {
                Some(old) => self.disk.rename(old, &new).map(|()| *old = new)?,
                None => {
                    self.disk.create(&new).map(drop).or_else(|_| self.disk.rename(spare, &new))?;
                    self.present.push(new);
                }
            }
        }
        self.disk.sync_names()
    }

    /// Makes the empty file `spare`, unless it is there.
    pub fn keep_spare(&self, spare: &str) -> io::Result<()> {
        self.disk.open(spare).or_else(|_| self.disk.create(spare)).map(drop)
    }

    /// Call it once the WAL's file has all the records. A marker that stays, or comes back after a crash, costs only
    /// refusals.
    pub fn clear(&mut self) {
        (self.names, self.known, self.is_short, self.stand_in) = Default::default();
        self.present.retain(|file| {
            self.disk.remove(file).is_err_and(|error| error.kind() != io::ErrorKind::NotFound)
        });
    }

    fn marker(&self, kind: &str, names: &[Name]) -> String {
        format!("{}{kind}{}", self.prefix, hex::encode(names.as_flattened()))
    }
}

fn record_in(rest: &str) -> Option<WalRecord> {
    let (names, are_judged) = match rest.strip_prefix(JUDGED) {
        Some(names) => (names, true),
        None => (rest.strip_prefix(UNJUDGED)?, false),
    };
    let bytes = hex::decode(names).ok().filter(|it| !it.is_empty() && it.len() % size_of::<Name>() == 0)?;
    Some(WalRecord { origin: Origin::Names { are_judged }, bytes: bytes.into() })
}
