//! The file in which a device keeps what its rounds of unattached revocations have found, so that a start does not
//! repeat them.
//!
//! It is a pure cache. Each entry is used only under a digest of its content or of its inputs, so a stale, damaged or
//! missing one only means that a round is done again. Hence nothing is synced, and errors are passed over.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;

use super::pages::{NAMES_IN_PAGE, REMEMBERED_PAGES};
use crate::platform::File;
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
pub(super) struct CacheFile(Mutex<Option<Arc<dyn File>>>);

impl CacheFile {
    /// The content of each of the `slots` that is whole, up to the end of the file.
    pub fn read(&self, store: &Store, slots: impl IntoIterator<Item = Slot>) -> Vec<Option<Vec<u8>>> {
        let Ok(file) = self.open(store, false) else { return Vec::new() };
        let read = |slot: Slot| {
            let mut bytes = vec![0; slot.size()];
            file.read_at(&mut bytes, slot.offset()).ok().filter(|read| *read > 0)?;
            let length = LENGTH_BYTES + usize::from(u16::from_le_bytes(bytes.as_chunks().0[0]));
            let whole = bytes.get(..length + CHECKSUM_BYTES).and_then(|it| strip_checksum(slot.offset(), it));
            Some(whole.map(|whole| whole[LENGTH_BYTES..].to_vec()))
        };
        slots.into_iter().map_while(read).collect()
    }

    /// Writes nothing unless the whole file would fit beside the room for revocations.
    pub fn write(&self, store: &Store, slot: Slot, content: &[u8]) {
        let needed = store.reserve_bytes().saturating_add(Slot::Page(REMEMBERED_PAGES).offset());
        if !store.disk().free_bytes().is_ok_and(|free| free >= needed) {
            return;
        }
        let mut bytes = [&(content.len() as u16).to_le_bytes(), content].concat();
        append_checksum(slot.offset(), &mut bytes, 0);
        debug_assert!(bytes.len() <= slot.size());
        if let Err(error) = self.open(store, true).and_then(|file| file.write_at(&bytes, slot.offset())) {
            tracing::debug!(%error, "could not write {NAME}");
        }
    }

    fn open(&self, store: &Store, may_create: bool) -> io::Result<Arc<dyn File>> {
        let mut kept = self.0.lock();
        let file = match kept.clone().map_or_else(|| store.disk().open(NAME), Ok) {
            Err(error) if may_create && error.kind() == ErrorKind::NotFound => store.disk().create(NAME)?,
            opened => opened?,
        };
        Ok(kept.insert(file).clone())
    }
}
