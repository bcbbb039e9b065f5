//! Records where the log last had news of each key and each team, so that a cached lookup stays valid while other facts
//! arrive.
//!
//! All the views of one generation share this table. A record is entered while it is indexed, and so before any view
//! has it. Keys share slots, and a commit that fails leaves its entries. Both only cause a lookup to be repeated.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicU64, Ordering};

use super::log::Position;
use super::view::View;
use crate::fact::{Key, Scope};

/// A meeting of 300 facts touches one slot in 25.
const SLOTS: usize = 8192;

#[derive(Clone, Copy)]
pub enum Topic<'a> {
    /// The key's enrollments and its revocation.
    Key(&'a Key),
    Rosters(&'a Scope),
    /// The rosters, and the enrollments of admins, that the key has signed.
    SignedBy(&'a Key),
    /// The revocation of any root or admin.
    RevokedAdmins,
    /// The enrollment of any admin.
    Admins,
    /// A bulletin of any root or coordinator.
    Bulletins,
}

/// For each slot, a position just behind the start of the last such record.
pub(super) struct LastChanges(Box<[AtomicU64]>);

impl Default for LastChanges {
    fn default() -> Self {
        Self(std::iter::repeat_with(AtomicU64::default).take(SLOTS + 3).collect())
    }
}

impl LastChanges {
    pub fn note(&self, topic: Topic, at: Position) {
        self.slot(topic).fetch_max(at + 1, Ordering::AcqRel);
    }

    fn slot(&self, topic: Topic) -> &AtomicU64 {
        &self.0[match topic {
            Topic::Key(key) => usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % SLOTS,
            Topic::SignedBy(key) => usize::from(u16::from_le_bytes([key.0[2], key.0[3]])) % SLOTS,
            Topic::Rosters(team) => {
                BuildHasherDefault::<DefaultHasher>::new().hash_one(team) as usize % SLOTS
            }
            Topic::RevokedAdmins => SLOTS,
            Topic::Admins => SLOTS + 1,
            Topic::Bulletins => SLOTS + 2,
        }]
    }
}

impl View {
    /// The position under which to cache what is looked up here. A write transaction has none, since it may yet fail.
    pub(crate) fn cache_point(&self) -> Option<Position> {
        self.staged.is_empty().then_some(self.end)
    }

    /// Whether this view is sure to have the same facts about `topic` as the one of its generation that had that
    /// [cache point](Self::cache_point). Either may be the earlier.
    pub(crate) fn has_same(&self, topic: Topic, point: Position) -> bool {
        self.cache_point()
            .is_some_and(|own| self.last_changes.slot(topic).load(Ordering::Acquire) <= own.min(point))
    }
}
