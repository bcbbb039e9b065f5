//! The **stamp** of a file of the spare says what the spare held after that file's last write.
//!
//! Without it, nothing shows whether one file can stand in for the other: the twin may be behind, and either may be an
//! old copy. It is kept in two sectors, so that one bad sector does not hide it.

use std::collections::BTreeMap;
use std::io;

use super::files::{self, CHECKSUM_BYTES};
use crate::platform::File;

pub(super) const SECTOR_BYTES: u64 = 4096;
const STAMP_BYTES: usize = size_of::<u64>() + 2 * CHECKSUM_BYTES;

/// The checksum of each slot that is in use.
pub(super) type Contents = BTreeMap<usize, [u8; CHECKSUM_BYTES]>;

/// The default is that of a file which has never been written, and is all zeros.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stamp {
    /// It is odd from the beginning of a write to its end.
    count: u64,
    digest: [u8; CHECKSUM_BYTES],
}

impl Stamp {
    /// The size of a file whose slots end at `slots_end`.
    pub fn file_size(slots_end: u64) -> u64 {
        offsets(slots_end)[1] + STAMP_BYTES as u64
    }

    /// For the beginning of a write that changes `contents`.
    pub fn opening(self, contents: &Contents) -> Self {
        Self { count: self.count | 1, digest: digest(contents) }
    }

    /// For the end of the write that has left `contents`.
    pub fn closing(self, contents: &Contents) -> Self {
        Self { count: (self.count | 1).wrapping_add(1), digest: digest(contents) }
    }

    pub fn is_open(self) -> bool {
        self.count % 2 == 1
    }

    pub fn matches(self, contents: &Contents) -> bool {
        self.digest == digest(contents)
    }

    /// The later of the two copies, of those that can be read and are intact.
    pub fn read(file: &dyn File, slots_end: u64) -> Option<Self> {
        let read_copy = |offset| {
            let bytes = files::read(file, offset, STAMP_BYTES).ok()?;
            if bytes == [0; STAMP_BYTES] {
                return Some(Self::default());
            }
            let (count, digest) = files::strip_checksum(0, &bytes)?.split_first_chunk()?;
            Some(Self { count: u64::from_le_bytes(*count), digest: digest.try_into().ok()? })
        };
        offsets(slots_end).into_iter().filter_map(read_copy).max()
    }

    /// One copy is enough. A file that lacks some of its room gets none, or it would look as if it had it all.
    pub fn write(self, file: &dyn File, slots_end: u64) -> io::Result<()> {
        if file.size()? < Self::file_size(slots_end) {
            return Ok(());
        }
        let mut bytes = [&self.count.to_le_bytes()[..], &self.digest].concat();
        files::append_checksum(0, &mut bytes, 0);
        let [first, second] = offsets(slots_end).map(|offset| file.write_at(&bytes, offset));
        first.or(second)
    }
}

fn offsets(slots_end: u64) -> [u64; 2] {
    [slots_end, (slots_end + STAMP_BYTES as u64).next_multiple_of(SECTOR_BYTES)]
}

/// That of nothing is zero.
fn digest(contents: &Contents) -> [u8; CHECKSUM_BYTES] {
    crc32fast::hash(contents.values().copied().collect::<Vec<_>>().as_flattened()).to_le_bytes()
}
