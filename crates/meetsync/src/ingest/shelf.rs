//! Keeps the revocations of cut-off keys that a refused peer has handed over, and that had no room in the store.
//!
//! The device cannot tell a lost teammate's from that of a thief's puppet, so it keeps them all. But they lie in a file
//! that no meeting offers from, and each is stored only in the commit that gives its key a live enrollment.
//! Until then that key is not trusted here, so no answer depends on the file. Each is of a key whose enrollment was held,
//! and that has paid for it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::fact::{Fact, Key, NetworkId, Verified};
use crate::platform::{Disk, File};

const FILE: &str = "shelf";
/// A record is its fact's length (2, little-endian), the fact, and a checksum.
const CHECKSUM_BYTES: usize = 16;
/// More than the record of a padded revocation.
const MAX_RECORD_BYTES: usize = 2048;
const READ_BYTES: usize = 64 << 10;

pub(super) struct Shelf {
    network: NetworkId,
    contents: Mutex<Option<Contents>>,
}

struct Contents {
    file: Arc<dyn File>,
    /// The first bytes of each key, and where its record begins.
    places: BTreeSet<([u8; 8], u64)>,
}

impl Shelf {
    pub fn read(disk: &dyn Disk, network: NetworkId) -> Self {
        let shelf = Self { network, contents: Mutex::default() };
        if let Err(error) = shelf.open(disk, &mut shelf.contents.lock()) {
            tracing::warn!(%error, "could not read the revocations of cut-off keys");
        }
        shelf
    }

    /// It finds the records behind a damaged or a torn one too.
    fn open(&self, disk: &dyn Disk, contents: &mut Option<Contents>) -> io::Result<()> {
        let file = match disk.open(FILE) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file?,
        };
        let (mut places, mut buffer, mut start) =
            (BTreeSet::new(), vec![0; READ_BYTES + MAX_RECORD_BYTES], 0);
        while let read @ 1.. = file.read_at(&mut buffer, start)? {
            let mut at = 0;
            while at < read.min(READ_BYTES) {
                let record = self.parse(&buffer[at..read]);
                places.extend(record.as_ref().map(|(key, ..)| (name(key), start + at as u64)));
                at += record.map_or(1, |(.., len)| len);
            }
            start += at as u64;
        }
        *contents = Some(Contents { file, places });
        Ok(())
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

    /// A record that cannot be read counts as lost, so it is taken again from the next carrier.
    fn at(&self, file: &dyn File, place: u64) -> Option<(Key, Verified)> {
        let mut buffer = [0; MAX_RECORD_BYTES];
        let read = file.read_at(&mut buffer, place).ok()?;
        self.parse(&buffer[..read]).map(|(key, fact, _)| (key, Verified::read_back(fact)))
    }

    pub fn revocation_of(&self, key: &Key) -> Option<Verified> {
        let contents = self.contents.lock();
        let Contents { file, places } = contents.as_ref()?;
        let alike = places.range((name(key), 0)..=(name(key), u64::MAX));
        alike
            .filter_map(|(_, place)| self.at(&**file, *place))
            .find(|(of, _)| of == key)
            .map(|(_, fact)| fact)
    }

    /// Each revocation, with its key. They are read one by one.
    pub fn all(&self) -> impl Iterator<Item = (Key, Verified)> {
        let all = self.contents.lock().as_ref().map(|Contents { file, places }| {
            (file.clone(), places.iter().map(|(_, place)| *place).collect::<Vec<_>>())
        });
        all.into_iter()
            .flat_map(move |(file, places)| places.into_iter().filter_map(move |at| self.at(&*file, at)))
    }

    /// They are durable when it returns.
    pub fn add(&self, disk: &dyn Disk, revocations: impl Iterator<Item = (Key, Verified)>) -> io::Result<()> {
        let (mut contents, mut revocations) = (self.contents.lock(), revocations.peekable());
        if revocations.peek().is_none() {
            return Ok(());
        }
        // A file that could not be read at the start must not be replaced.
        if contents.is_none() {
            self.open(disk, &mut contents)?;
        }
        let Contents { file, places } = match &mut *contents {
            Some(contents) => contents,
            none => none.insert(Contents { file: disk.create(FILE)?, places: BTreeSet::new() }),
        };
        let (mut end, mut new) = (file.size()?, Vec::new());
        for (key, fact) in revocations {
            let len = (fact.bytes().len() as u16).to_le_bytes();
            let record = [&len[..], fact.bytes(), &self.checksum(fact.bytes())].concat();
            file.write_at(&record, end)?;
            new.push((name(&key), end));
            end += record.len() as u64;
        }
        file.sync()?;
        disk.sync_names()?;
        places.extend(new);
        Ok(())
    }
}

fn name(key: &Key) -> [u8; 8] {
    key.0.as_chunks().0[0]
}
