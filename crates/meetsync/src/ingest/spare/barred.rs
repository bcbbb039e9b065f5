//! The **barred keys**: the admins and devices among those for which the mark stands.
//!
//! The mark stops every yes in its subtree, but must let honest devices there meet. This list tells the revoked ones
//! from them. It has room for each live enrollment that is held, taken before that is stored, so no crowd overflows it.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::fact::Key;
use crate::store::{KeyStart, SpareFile};

#[derive(Default)]
pub(super) struct Barred {
    pub keys: Arc<BTreeSet<KeyStart>>,
    /// In the order of the files, which have so many of them.
    list: Vec<KeyStart>,
    written: usize,
    /// How many places the files are known to have.
    places: usize,
}

pub(in crate::ingest) fn start_of(key: &Key) -> KeyStart {
    key.0.as_chunks().0[0]
}

impl Barred {
    pub fn add(&mut self, key: KeyStart) {
        if key != KeyStart::default() && Arc::make_mut(&mut self.keys).insert(key) {
            self.list.push(key);
        }
    }

    /// The next save mends either file from the other.
    pub fn load(&mut self, file: &SpareFile) {
        let earlier = std::mem::take(self).list;
        file.read_tails().flatten().chain(earlier).for_each(|key| self.add(key));
    }

    /// A file may have been lost.
    pub fn renew(&mut self) {
        (self.written, self.places) = (0, 0);
    }

    pub fn has_room_for(&self, members: usize) -> bool {
        self.list.len() + members <= self.places
    }

    pub fn make_room_for(&mut self, file: &SpareFile, members: usize) {
        match file.grow_tails(self.list.len() + members) {
            Ok(places) => self.places = places,
            Err(error) => tracing::debug!(%error, "could not make room for more barred keys"),
        }
    }

    pub fn keep_room_for(&mut self, file: &SpareFile, members: usize) {
        self.places = self.places.min(self.list.len() + members);
        if let Err(error) = file.shrink_tails(self.list.len() + members) {
            tracing::debug!(%error, "could not give back the room for barred keys");
        }
    }

    pub fn save(&mut self, file: &SpareFile) {
        if self.written < self.list.len() {
            self.written += file.write_tails(self.written, &self.list[self.written..]);
        }
    }

    pub fn clear(&mut self, file: &SpareFile) {
        if !self.list.is_empty() {
            file.write_tails(0, &vec![KeyStart::default(); self.list.len()]);
            *self = Self { places: self.places, ..Self::default() };
        }
    }
}
