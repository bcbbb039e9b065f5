//! The search for damage in the second copy.
//!
//! All of the file is read each hour, a piece at a time. A device may never stay up for so long, so each start has one
//! piece read too. That is chosen at random, which needs no note on a disk that may be full.

use std::time::Duration;

use super::CopyFile;
use crate::store::{Result, StoreId};

const EVERY: Duration = Duration::from_secs(60 * 60);
/// Not at the start, when a meeting is most likely.
const FIRST_AFTER: Duration = Duration::from_secs(10 * 60);

/// What is read next. The file is read backwards, since a batch ends in its length.
#[derive(Clone, Copy)]
pub(super) enum Check {
    Sample { random: u64 },
    FromEnd,
    Before(u64),
}

pub(super) struct Checked {
    pub is_damaged: bool,
    pub next_in: Duration,
}

impl Check {
    /// For a file that is about to be written again.
    pub fn skip(&mut self) -> Checked {
        *self = Self::FromEnd;
        Checked { is_damaged: false, next_in: EVERY }
    }

    /// The batches lie elsewhere in the file that has replaced it.
    pub fn forget_place(&mut self) {
        if let Self::Before(_) = self {
            *self = Self::FromEnd;
        }
    }

    /// Reads about so many `bytes` of the copy of that `store`.
    pub fn step(&mut self, file: &CopyFile, store: StoreId, bytes: u64) -> Result<Checked> {
        let (start, end) = match *self {
            Self::Sample { random } => {
                let start = random % file.size().div_ceil(bytes).max(1) * bytes;
                (start, file.end_of_batch_after(start + bytes, store)?)
            }
            Self::FromEnd => (file.size().saturating_sub(bytes), file.size()),
            Self::Before(end) => (end.saturating_sub(bytes), end),
        };
        let (next, next_in) = match (file.intact_back_to(start, end)?, *self) {
            (None, _) => return Ok(Checked { is_damaged: true, ..self.skip() }),
            (Some(start), Self::Sample { .. }) if end - start < file.size() => (Self::FromEnd, FIRST_AFTER),
            (Some(0), _) => (Self::FromEnd, EVERY),
            (Some(start), _) => (Self::Before(start), Duration::ZERO),
        };
        *self = next;
        Ok(Checked { is_damaged: false, next_in })
    }
}
