//! The **dropped keys**: the first bytes of each key of which a compaction has dropped an enrollment.
//!
//! That enrollment had paid for the key's revocation, and a live sponsor can still enroll the key again. So the device
//! goes on asking its peers about these keys, and takes their revocations whatever the room. No verdict rests on the
//! list. A device that loses it takes only the revocations that a new device would.

use std::sync::Arc;

use super::error::{Result, StoreError, unless_damaged};
use super::files::{self, CHECKSUM_BYTES};
use super::{Store, View};
use crate::fact::Key;

const NAME: &str = "compacted-keys";
/// Each block has its own checksum, so that damage costs only the keys in one.
const BLOCK_BYTES: usize = KEYS_IN_BLOCK * size_of::<Start>() + CHECKSUM_BYTES;
const KEYS_IN_BLOCK: usize = 511;

type Start = [u8; 8];

/// In ascending order.
#[derive(Clone)]
pub(crate) struct DroppedKeys(Arc<[Start]>);

impl DroppedKeys {
    pub fn all(&self) -> Arc<[Start]> {
        self.0.clone()
    }

    pub fn has(&self, start: &Start) -> bool {
        self.0.binary_search(start).is_ok()
    }

    /// Whether an enrollment of `key` is held in `view`, or has been dropped.
    pub fn is_prepaid(&self, view: &View, key: &Key) -> Result<bool> {
        Ok(self.has(&key.0.as_chunks().0[0]) || view.first_subtree(key)?.is_some())
    }
}

impl Store {
    pub(crate) fn dropped_keys(&self) -> Result<DroppedKeys> {
        let mut kept = self.dropped_keys.lock();
        Ok(match &*kept {
            Some(keys) => keys.clone(),
            None => kept.insert(DroppedKeys(self.read_dropped_keys()?.into())).clone(),
        })
    }

    /// Call it before the new log is in force. If that never is, the list only has keys that are still enrolled.
    pub(super) fn add_dropped_keys(&self, mut keys: Vec<Start>) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        keys.extend(self.dropped_keys()?.0.iter());
        keys.sort_unstable();
        keys.dedup();
        let mut bytes = Vec::new();
        for block in keys.chunks(KEYS_IN_BLOCK) {
            let start = bytes.len();
            bytes.extend(block.as_flattened());
            files::append_checksum(start as u64, &mut bytes, start);
        }
        if !self.has_room_to_compact(0, bytes.len() as u64) {
            return Err(StoreError::Full);
        }
        files::replace(&*self.disk, NAME, &bytes)?;
        *self.dropped_keys.lock() = Some(DroppedKeys(keys.into()));
        Ok(())
    }

    fn read_dropped_keys(&self) -> Result<Vec<Start>> {
        let Some(file) = unless_damaged(files::open(&*self.disk, NAME))? else { return Ok(Vec::new()) };
        let mut keys = Vec::new();
        for offset in (0..file.size()?).step_by(BLOCK_BYTES) {
            let read = || files::read(&*file, offset, BLOCK_BYTES);
            let block = unless_damaged(files::unless_bad_sector(&*self.disk, NAME, read))?;
            match block.as_ref().and_then(|block| files::strip_checksum(offset, block)) {
                Some(block) => keys.extend(block.as_chunks().0),
                None => tracing::warn!(offset, "a block of {NAME} is damaged, and is left out"),
            }
        }
        // The blocks may be of different ages, if the disk has lost a write.
        keys.sort();
        Ok(keys)
    }
}
