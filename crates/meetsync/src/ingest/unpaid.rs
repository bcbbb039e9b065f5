//! Keeps the revocations that came with enrollments which a full subtree declined.
//!
//! An enrollment pays for its key's revocation, so these cannot go into the store: a thief could send any number. They
//! wait in a capped list instead, and each is stored in the commit that first enrolls its key, under any sponsor.
//! Until then that key is not trusted here, so no answer depends on the list.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::Ledger;
use super::checking::Checked;
use crate::fact::{Fact, Key, Verified};
use crate::store::{Result, Store, Subtree, View, busiest_subtree};

const FILE: &str = "unpaid";
const MAX_UNPAID: usize = 256;

/// For each key, where it would have been enrolled, and its revocation.
type List = BTreeMap<Key, (Subtree, Vec<u8>)>;

pub(super) struct Unpaid {
    list: Mutex<List>,
    /// What the file holds. Held while that is written.
    saved: Mutex<List>,
}

impl Unpaid {
    pub fn read(store: &Store) -> Self {
        let list: List = store.read_note(FILE).unwrap_or_default();
        Self { saved: list.clone().into(), list: list.into() }
    }

    pub fn revocation_of(&self, key: &Key) -> Option<Verified> {
        Fact::decode(&self.list.lock().get(key)?.1).ok().map(Verified::read_back)
    }
}

impl Ledger {
    /// Keeps the revocations of a declined group, if it gives their keys valid live chains. The caller holds the commit
    /// lock, so no other commit can enroll such a key meanwhile.
    pub(super) fn keep_unpaid(&self, view: &View, group: &Checked) -> Result<()> {
        for revocation in &group.revocations {
            if let Some(key) = revocation.revoked_key()
                && !view.is_revoked(&key)?
                && let Some(subtree) = group.shown_subtree_of(&self.trust_at(view.clone()), revocation)?
            {
                let list = &mut *self.unpaid.list.lock();
                list.entry(key).or_insert_with(|| (subtree, revocation.bytes().to_vec()));
                if list.len() > MAX_UNPAID {
                    list.remove(&least_needed(list, key));
                }
            }
        }
        Ok(())
    }

    /// Drops the revocations of keys that the store knows to be revoked, and saves the rest. If the file cannot be
    /// written, what is new lasts until the next start.
    pub(super) fn save_unpaid(&self) -> Result<()> {
        let (mut saved, view) = (self.unpaid.saved.lock(), self.store().view()?);
        let keys: Vec<Key> = self.unpaid.list.lock().keys().copied().collect();
        for key in keys {
            if view.is_revoked(&key)? {
                self.unpaid.list.lock().remove(&key);
            }
        }
        let list = self.unpaid.list.lock().clone();
        if list != *saved && !self.store().is_low_on_space() {
            match self.store().write_note(FILE, &list) {
                Ok(()) => *saved = list,
                Err(error) => {
                    tracing::warn!(%error, "could not save the revocations of declined enrollments")
                }
            }
        }
        Ok(())
    }
}

/// The deepest key of the busiest subtree. That is the `newest` if it can be, so that a flood does not have the list
/// written again and again.
fn least_needed(list: &List, newest: Key) -> Key {
    let busiest = busiest_subtree(list.values().map(|(subtree, _)| subtree));
    let inside = list.iter().filter(|(_, (subtree, _))| busiest.holds(subtree));
    inside.max_by_key(|(key, (subtree, _))| (subtree.len(), **key == newest)).map_or(newest, |(key, _)| *key)
}
