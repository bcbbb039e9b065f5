//! Room kept back for revocations.
//!
//! The store stops taking other facts before the disk is full. Another program may fill it all the same, so
//! a file of zeros is held too, and given up for a revocation that would not fit.

use super::Store;
use super::error::Result;

const RESERVE: &str = "reserve";
/// About a thousand revocations.
const MAX_RESERVE_BYTES: u64 = 256 << 10;

/// How much of the room for revocations has gone, to this store or to another program, and how much is left.
pub struct Reserve {
    pub used: u64,
    /// The file of zeros is counted.
    pub left: u64,
}

impl Store {
    /// Whether there is room for revocations only.
    pub fn is_low_on_space(&self) -> bool {
        !self.has_room_for(0)
    }

    /// Whether a commit of so many bytes would reach well into that room. It may reach a little way, so that
    /// a disk which refuses facts of the usual size is also one that says that it is full.
    pub fn needs_reserve_for(&self, bytes: u64) -> bool {
        !self.has_room_for(bytes.saturating_sub(self.options.reserve_bytes / 16))
    }

    pub fn reserve(&self) -> Reserve {
        let free = self.disk.free_bytes().unwrap_or(u64::MAX);
        Reserve {
            used: self.options.reserve_bytes.saturating_sub(free),
            left: free.saturating_add(self.held_back()),
        }
    }

    pub(super) fn has_room_for(&self, bytes: u64) -> bool {
        self.disk.free_bytes().map_or(true, |free| free.saturating_sub(bytes) >= self.options.reserve_bytes)
    }

    /// Takes the reserve, if it is not held and there is room.
    pub(super) fn keep_reserve(&self) {
        let size = self.options.reserve_bytes.min(MAX_RESERVE_BYTES);
        let take = || -> Result<()> {
            let file = self.disk.create(RESERVE)?;
            file.write_at(&vec![0; size as usize], 0)?;
            Ok(file.sync()?)
        };
        if self.held_back() < size
            && self.has_room_for(size)
            && let Err(error) = take()
        {
            tracing::warn!(%error, "could not keep room back for revocations");
        }
    }

    fn held_back(&self) -> u64 {
        self.disk.open(RESERVE).and_then(|file| file.size()).unwrap_or(0)
    }

    /// Says whether there was anything to give up.
    pub(super) fn release_reserve(&self) -> bool {
        // Some file systems free the space only once the removal is durable.
        self.disk.remove(RESERVE).and_then(|()| self.disk.sync_names()).is_ok()
    }
}
