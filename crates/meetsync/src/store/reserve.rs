//! Room kept back for revocations.
//!
//! The store stops taking other facts before the disk is full. Another program may fill it all the same, so
//! a file of zeros is held too, and given up for a revocation that would not fit.

use super::Store;
use super::error::Result;

const RESERVE: &str = "reserve";
/// About a thousand revocations.
const MAX_RESERVE_BYTES: u64 = 256 << 10;

impl Store {
    /// Whether there is room for revocations only.
    pub fn is_tight(&self) -> bool {
        !self.has_room_for(0)
    }

    pub(super) fn has_room_for(&self, bytes: u64) -> bool {
        self.disk.free_bytes().map_or(true, |free| free.saturating_sub(bytes) >= self.options.reserve_bytes)
    }

    /// Takes the reserve, if it is not held and there is room.
    pub(super) fn keep_reserve(&self) {
        let size = self.options.reserve_bytes.min(MAX_RESERVE_BYTES);
        let is_held = self.disk.open(RESERVE).and_then(|file| file.size()).is_ok_and(|held| held >= size);
        let take = || -> Result<()> {
            let file = self.disk.create(RESERVE)?;
            file.write_at(&vec![0; size as usize], 0)?;
            Ok(file.sync()?)
        };
        if !is_held
            && self.has_room_for(size)
            && let Err(error) = take()
        {
            tracing::warn!(%error, "could not keep room back for revocations");
        }
    }

    /// Says whether there was anything to give up.
    pub(super) fn release_reserve(&self) -> bool {
        // Some file systems free the space only once the removal is durable.
        self.disk.remove(RESERVE).and_then(|()| self.disk.sync_names()).is_ok()
    }
}
