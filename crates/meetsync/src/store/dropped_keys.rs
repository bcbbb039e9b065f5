//! The keys whose enrollments a compaction has dropped. No verdict reads them. They let a sponsor tell a key that
//! was cut off, and may be in a thief's hands, from a new one.

use std::collections::HashSet;
use std::fmt::Display;
use std::io;

use itertools::Itertools;

use super::Store;
use super::error::{Result, StoreError, unless_damaged};
use super::files::{read_whole, replace};
use crate::fact::Key;

const NOTE: &str = "dropped-keys";
/// So a thief's puppets keep at most 6 MB. Those of earlier compactions give way.
const MAX_KEYS: usize = 1_000_000;

/// The start of a key. Nobody can choose it to match a key that is yet to be made.
type Prefix = [u8; 6];

fn prefix(key: &Key) -> Prefix {
    std::array::from_fn(|at| key.0[at])
}

/// Those of one compaction, in the order of the log, where honest keys come before a thief's.
#[derive(Default)]
pub(super) struct DroppedKeys(Vec<Prefix>);

impl DroppedKeys {
    pub fn add(&mut self, key: &Key) {
        if self.0.len() < MAX_KEYS {
            self.0.push(prefix(key));
        }
    }

    /// Adds them to the store's note. That must come before the swap, after which nothing else names them.
    pub fn keep(self, store: &Store) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        // A damaged note stays as it is, so that no key passes for new until a person has deleted it.
        let Some(earlier) = store.dropped_prefixes()? else { return Ok(()) };
        let all = self.0.into_iter().chain(earlier).unique().take(MAX_KEYS).collect_vec();
        // A compaction must not use the reserve, which is for revocations.
        if !store.has_room_for(size_of_val(&all[..]) as u64) {
            return Err(StoreError::Full);
        }
        store.write_note(NOTE, &all)
    }
}

impl Store {
    /// Those of `keys` of which a compaction has dropped an enrollment.
    pub(crate) fn dropped_among(&self, keys: &[Key]) -> Result<Vec<Key>> {
        let asked: HashSet<Prefix> = keys.iter().map(prefix).collect();
        let dropped = self.dropped_prefixes()?.ok_or_else(|| unreadable("it is damaged"))?;
        let found: HashSet<Prefix> = dropped.into_iter().filter(|one| asked.contains(one)).collect();
        Ok(keys.iter().copied().filter(|key| found.contains(&prefix(key))).collect())
    }

    /// For a store that is to replace `old`.
    pub(crate) fn carry_over_dropped(&self, old: &Store) -> Result<()> {
        match old.dropped_prefixes()? {
            Some(prefixes) => DroppedKeys(prefixes).keep(self),
            // An empty file has no checksum, so it is a damaged note too.
            None => replace(&*self.disk, NOTE, &[]),
        }
    }

    /// `None` if the note is damaged. Only a missing one is empty: to do without any other is for a person to decide.
    fn dropped_prefixes(&self) -> Result<Option<Vec<Prefix>>> {
        if self.disk.open(NOTE).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            return Ok(Some(Vec::new()));
        }
        let bytes = unless_damaged(read_whole(&*self.disk, NOTE)).map_err(unreadable)?;
        Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()))
    }
}

/// Not [`StoreError::Damaged`], since no repair brings the note back.
fn unreadable(error: impl Display) -> StoreError {
    let cure = "try again, or delete that file, after which a key that was cut off can pass for new";
    io::Error::other(format!("the store's file {NOTE} cannot be read ({error}); {cure}")).into()
}
