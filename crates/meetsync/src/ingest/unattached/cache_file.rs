//! The file in which a device keeps what its rounds of unattached revocations have found, so that a start does not
//! repeat them.
//!
//! It is a pure cache. Each entry is used only under a digest of its content or of its inputs, so a stale, damaged or
//! missing one only means that a round is done again. Hence nothing is synced, and errors are passed over.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use parking_lot::Mutex;

use super::Ledger;
use super::pages::{NAMES_IN_PAGE, REMEMBERED_PAGES};
use crate::store::Store;
use crate::store::files::{CHECKSUM_BYTES, append_checksum, strip_checksum};

const NAME: &str = "unattached-cache";
const LENGTH_BYTES: usize = size_of::<u16>();
/// The most that [`Slot::VainRounds`] holds.
pub(super) const VAIN_ROUNDS_BYTES: usize = 8192 - LENGTH_BYTES - CHECKSUM_BYTES;
const PAGE_BYTES: usize = 16 * NAMES_IN_PAGE;

/// Each holds a length, that many bytes, and a checksum.
#[derive(Clone, Copy)]
pub(super) enum Slot {
    VainRounds,
    Page(usize),
}

impl Slot {
    fn offset(self) -> u64 {
        match self {
            Self::VainRounds => 0,
            Self::Page(number) => (Self::VainRounds.size() + number * self.size()) as u64,
        }
    }

    fn size(self) -> usize {
        let content = if matches!(self, Self::VainRounds) { VAIN_ROUNDS_BYTES } else { PAGE_BYTES };
        LENGTH_BYTES + content + CHECKSUM_BYTES
    }
}

#[derive(Default)]
pub(super) struct CacheFile {
    /// The bytes of the slots that have changed, by their offsets.
    unwritten: Mutex<BTreeMap<u64, Vec<u8>>>,
}

impl CacheFile {
    /// The content of each of the `slots` that is whole, up to the end of the file.
    pub fn read(&self, store: &Store, slots: impl IntoIterator<Item = Slot>) -> Vec<Option<Vec<u8>>> {
        let Ok(file) = store.disk().open(NAME) else { return Vec::new() };
        let read = |slot: Slot| {
            let mut bytes = vec![0; slot.size()];
            file.read_at(&mut bytes, slot.offset()).ok().filter(|read| *read > 0)?;
            let length = LENGTH_BYTES + usize::from(u16::from_le_bytes(bytes.as_chunks().0[0]));
            let whole = bytes.get(..length + CHECKSUM_BYTES).and_then(|it| strip_checksum(slot.offset(), it));
            Some(whole.map(|whole| whole[LENGTH_BYTES..].to_vec()))
        };
        slots.into_iter().map_while(read).collect()
    }

    /// Leaves the writing to maintenance, since no meeting may wait for a disk that hangs.
    pub fn put(&self, slot: Slot, content: &[u8]) {
        let mut bytes = [&(content.len() as u16).to_le_bytes(), content].concat();
        append_checksum(slot.offset(), &mut bytes, 0);
        debug_assert!(bytes.len() <= slot.size());
        self.unwritten.lock().insert(slot.offset(), bytes);
    }
}

impl Ledger {
    pub(crate) fn is_unattached_cache_unwritten(&self) -> bool {
        !self.unattached.file.unwritten.lock().is_empty()
    }

    /// Returns whether there was anything to write. That is dropped unless the whole file would fit beside the room for
    /// revocations.
    pub(crate) fn write_unattached_cache(&self) -> bool {
        let (slots, disk) =
            (std::mem::take(&mut *self.unattached.file.unwritten.lock()), self.store().disk());
        let needed = self.store().reserve_bytes().saturating_add(Slot::Page(REMEMBERED_PAGES).offset());
        if !slots.is_empty() && disk.free_bytes().is_ok_and(|free| free >= needed) {
            let file = match disk.open(NAME) {
                Err(error) if error.kind() == ErrorKind::NotFound => disk.create(NAME),
                opened => opened,
            };
            let written =
                file.and_then(|file| slots.iter().try_for_each(|(at, bytes)| file.write_at(bytes, *at)));
            if let Err(error) = written {
                tracing::debug!(%error, "could not write {NAME}");
            }
        }
        !slots.is_empty()
    }
}
