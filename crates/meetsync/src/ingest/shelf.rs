//! Keeps the revocations of cut-off keys that a refused peer has handed over, and that had no room in the store.
//!
//! The device cannot tell a lost teammate's from that of a thief's puppet, so it keeps them all. But they lie in a file
//! that no meeting offers from, and each is stored only in the commit that gives its key a live enrollment.
//! Until then that key is not trusted here, so no answer depends on the file. Each is of a key whose enrollment was held,
//! and that has paid for it.
//!
//! The keys are in memory, so a read that fails hides no revocation. What a start could not read is tried again.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::fact::{Fact, Key, NetworkId, Verified};
use crate::platform::{Disk, File};

const FILE: &str = "shelf";
/// A record is its fact's length (2, little-endian), the fact, and a checksum.
const CHECKSUM_BYTES: usize = 16;
/// More than the record of a padded revocation.
const MAX_RECORD_BYTES: usize = 2048;
const READ_BYTES: usize = 64 << 10;
const SECTOR_BYTES: usize = 4096;
const RETRY_AFTER: Duration = Duration::from_secs(10);
const UNREADABLE: &str = "the file `shelf` in the store cannot be read; try again. If that lasts, stop the device and \
    move the file aside, which forgets the revocations of cut-off keys in it";

pub(super) struct Shelf {
    network: NetworkId,
    contents: Mutex<Contents>,
    /// A key here may have a live enrollment and no stored revocation. That is looked for from this uptime on.
    review_at: Mutex<Option<Duration>>,
}

#[derive(Default)]
struct Contents {
    file: Option<Arc<dyn File>>,
    /// Where each key's latest record begins, and its length.
    places: BTreeMap<Key, (u64, usize)>,
    /// Records that begin here may be missing from `places`.
    unread: Vec<Range<u64>>,
}

impl Shelf {
    pub fn read(disk: &dyn Disk, network: NetworkId) -> Self {
        let mut contents = Contents::default();
        contents.unread.push(0..u64::MAX);
        let shelf = Self { network, contents: contents.into(), review_at: Mutex::default() };
        if !shelf.read_rest(disk) {
            tracing::warn!("{UNREADABLE}");
        }
        shelf
    }

    /// Reads what has not been read yet, and returns whether nothing is left.
    pub fn read_rest(&self, disk: &dyn Disk) -> bool {
        let mut contents = self.contents.lock();
        for range in std::mem::take(&mut contents.unread) {
            if self.scan(disk, &mut contents, range.clone()).is_err() {
                contents.unread.push(range);
            }
        }
        if !contents.unread.is_empty() {
            self.review_soon();
        }
        contents.unread.is_empty()
    }

    /// It finds the records behind a damaged, a torn or an unreadable one too.
    fn scan(&self, disk: &dyn Disk, contents: &mut Contents, range: Range<u64>) -> io::Result<()> {
        let file = match contents.file.clone().map_or_else(|| disk.open(FILE), Ok) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => contents.file.insert(file?).clone(),
        };
        let (mut start, end) = (range.start, range.end.min(file.size()?));
        while start < end {
            let wanted = (end - start).min(READ_BYTES as u64) as usize;
            let (mut buffer, mut at) = (vec![0; wanted + MAX_RECORD_BYTES], 0);
            let is_whole = read_by_sectors(&*file, &mut buffer, start);
            while at < wanted {
                let record = self.parse(&buffer[at..]);
                contents
                    .places
                    .extend(record.as_ref().map(|(key, _, len)| (*key, (start + at as u64, *len))));
                at += record.map_or(1, |(.., len)| len);
            }
            contents.unread.extend((!is_whole).then_some(start..start + at as u64));
            start += at as u64;
        }
        Ok(())
    }

    pub fn review_soon(&self) {
        self.review_at.lock().get_or_insert(Duration::ZERO);
    }

    pub fn review_at(&self) -> Option<Duration> {
        *self.review_at.lock()
    }

    /// Runs a `review` of all keys. If that fails, or a read does meanwhile, the next is due after a while.
    pub fn review<T, E>(&self, now: Duration, review: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        *self.review_at.lock() = None;
        let outcome = review();
        let mut review_at = self.review_at.lock();
        *review_at = (outcome.is_err() || review_at.is_some()).then_some(now + RETRY_AFTER);
        outcome
    }

    /// The key, the revocation and the length of the record with which `bytes` begin.
    fn parse(&self, bytes: &[u8]) -> Option<(Key, Fact, usize)> {
        let (len, rest) = bytes[..bytes.len().min(MAX_RECORD_BYTES)].split_first_chunk()?;
        let (fact, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
        let decoded = Fact::decode(fact).ok().filter(|_| rest.starts_with(&self.checksum(fact)))?;
        Some((decoded.revoked_key()?, decoded, len.len() + fact.len() + CHECKSUM_BYTES))
    }

    fn checksum(&self, fact: &[u8]) -> [u8; CHECKSUM_BYTES] {
        blake3::keyed_hash(&self.network.0, fact).as_bytes().as_chunks().0[0]
    }

    pub fn has(&self, key: &Key) -> bool {
        self.contents.lock().places.contains_key(key)
    }

    pub fn keys(&self) -> Vec<Key> {
        self.contents.lock().places.keys().copied().collect()
    }

    /// `None` also if its record is damaged.
    pub fn revocation_of(&self, key: &Key) -> io::Result<Option<Verified>> {
        let contents = self.contents.lock();
        let Some((file, &(place, len))) = contents.file.as_ref().zip(contents.places.get(key)) else {
            return Ok(None);
        };
        let mut buffer = vec![0; len];
        file.read_at(&mut buffer, place).map_err(|error| io::Error::new(error.kind(), UNREADABLE))?;
        Ok(self.parse(&buffer).filter(|(of, ..)| of == key).map(|(_, fact, _)| Verified::read_back(fact)))
    }

    /// The revocation of a key that begins with `prefix`, if it can be read.
    pub fn revocation_named(&self, prefix: &[u8; 8]) -> Option<Verified> {
        let lowest = Key(std::array::from_fn(|at| prefix.get(at).copied().unwrap_or(0)));
        let key = *self.contents.lock().places.range(lowest..).next()?.0;
        key.0.starts_with(prefix).then(|| self.revocation_of(&key).ok())??
    }

    /// Each revocation, with its key. They are read one by one.
    pub fn all(
        &self,
        disk: &dyn Disk,
    ) -> io::Result<impl Iterator<Item = io::Result<(Key, Verified)>> + use<'_>> {
        if !self.read_rest(disk) {
            return Err(io::Error::other(UNREADABLE));
        }
        let read = |key| Some(self.revocation_of(&key).transpose()?.map(|fact| (key, fact)));
        Ok(self.keys().into_iter().filter_map(read))
    }

    /// They are durable when it returns.
    pub fn add(&self, disk: &dyn Disk, revocations: impl Iterator<Item = (Key, Verified)>) -> io::Result<()> {
        let mut revocations = revocations.peekable();
        if revocations.peek().is_none() {
            return Ok(());
        }
        let Contents { file, places, unread } = &mut *self.contents.lock();
        let file = match file {
            Some(file) => file,
            // A file that could not be opened must not be replaced.
            None if !unread.is_empty() => return Err(io::Error::other(UNREADABLE)),
            none => none.insert(disk.create(FILE)?),
        };
        let (mut end, mut new) = (file.size()?, Vec::new());
        for (key, fact) in revocations {
            let len = (fact.bytes().len() as u16).to_le_bytes();
            let record = [&len[..], fact.bytes(), &self.checksum(fact.bytes())].concat();
            file.write_at(&record, end)?;
            new.push((key, (end, record.len())));
            end += record.len() as u64;
        }
        file.sync()?;
        disk.sync_names()?;
        places.extend(new);
        Ok(())
    }
}

/// Returns whether every read succeeded. A bad sector then hides no other.
fn read_by_sectors(file: &dyn File, buffer: &mut [u8], start: u64) -> bool {
    if file.read_at(buffer, start).is_ok() {
        return true;
    }
    let first = SECTOR_BYTES - (start % SECTOR_BYTES as u64) as usize;
    let (first, rest) = buffer.split_at_mut(first.min(buffer.len()));
    let (mut at, mut is_whole) = (start, true);
    for sector in std::iter::once(first).chain(rest.chunks_mut(SECTOR_BYTES)) {
        is_whole &= file.read_at(sector, at).is_ok();
        at += sector.len() as u64;
    }
    is_whole
}
