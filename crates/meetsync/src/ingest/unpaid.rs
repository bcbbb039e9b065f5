//! Keeps the revocations that came with enrollments which a full subtree declined.
//!
//! An enrollment pays for its key's revocation, so these cannot go into the store: a thief could send any number. They
//! wait in a capped list instead, and each is stored in the commit that first enrolls its key, under any sponsor.
//! Until then that key is not trusted here, so no answer depends on the list. It is kept on both disks.
//! One that has no place is `awaited`.

use std::collections::BTreeMap;

use itertools::Itertools;
use parking_lot::Mutex;

use super::Ledger;
use super::checking::Checked;
use super::commit_builder::{CommitBuilder, FactSource};
use crate::fact::{Fact, Key, NetworkId, Verified};
use crate::platform::Disk;
use crate::store::{Result, Subtree, View, busiest_subtree, read_note, write_note};

const FILE: &str = "unpaid";
pub(crate) const MAX_UNPAID: usize = 256;

/// The revocations, by their keys and by where those would have been enrolled. The thief of a key can enroll it in its own
/// subtree too, and then push that entry out.
type List = BTreeMap<(Key, Subtree), Vec<u8>>;

pub(super) struct Unpaid {
    list: Mutex<List>,
    /// What both files hold. Held while they are written.
    saved: Mutex<List>,
}

impl Unpaid {
    pub fn read(disk: &dyn Disk, second_disk: Option<&dyn Disk>, network: NetworkId) -> Self {
        let read = |disk| read_note::<(NetworkId, List)>(disk, FILE).filter(|(of, _)| *of == network);
        let copies =
            [disk].into_iter().chain(second_disk).map(|disk| read(disk).unwrap_or((network, List::new())).1);
        let (copies, mut list): (Vec<List>, _) = (copies.collect(), List::new());
        for (place, revocation) in copies.iter().flatten() {
            add(&mut list, place.clone(), revocation);
        }
        let saved = if copies.iter().all(|copy| *copy == list) { list.clone() } else { List::new() };
        Self { saved: saved.into(), list: list.into() }
    }

    pub fn has_key_with(&self, prefix: &[u8]) -> bool {
        self.key_with(prefix).is_some()
    }

    fn key_with(&self, prefix: &[u8]) -> Option<Key> {
        let lowest = Key(std::array::from_fn(|at| prefix.get(at).copied().unwrap_or(0)));
        let list = self.list.lock();
        let ((key, _), _) = list.range((lowest, Subtree::default())..).next()?;
        key.0.starts_with(prefix).then_some(*key)
    }

    pub fn revocation_of(&self, key: &Key) -> Option<Verified> {
        let list = self.list.lock();
        let (_, bytes) =
            list.range((*key, Subtree::default())..).next().filter(|((first, _), _)| first == key)?;
        Fact::decode(bytes).ok().map(Verified::read_back)
    }
}

impl Ledger {
    /// The revocation, here or on the shelf, of a key that begins with `prefix`.
    pub(crate) fn revocation_set_aside(&self, prefix: &[u8; 8]) -> Option<Fact> {
        let unpaid = self.unpaid.key_with(prefix).and_then(|key| self.unpaid.revocation_of(&key));
        unpaid.or_else(|| self.shelf.revocation_named(prefix)).map(|fact| Fact::clone(&fact))
    }

    /// Keeps the revocations of a declined group, if it gives their keys valid live chains. The caller holds the commit
    /// lock, so no other commit can enroll such a key meanwhile.
    /// Those keys must lie in the subtree that is `full`: a peer can put any fact into a group.
    pub(super) fn keep_unpaid(&self, view: &View, group: &Checked, full: &Subtree) -> Result<()> {
        for revocation in &group.revocations {
            if let Some(key) = revocation.revoked_key()
                && !view.is_revoked(&key)?
                && let Some(subtree) = group.shown_subtree_of(&self.trust_at(view.clone()), revocation)?
                && full.holds(&subtree)
            {
                let dropped = add(&mut self.unpaid.list.lock(), (key, subtree), revocation.bytes());
                self.await_revocations(dropped.map(|sponsor| (sponsor, None)))?;
            }
        }
        Ok(())
    }

    /// Stores those here and on the shelf whose keys were enrolled out of sight, as by a snapshot. What the store does
    /// not take waits in the spare.
    pub(crate) fn store_paid(&self) -> Result<()> {
        let (mut paid, view) = (self.due_from_shelf()?, self.store().view()?);
        let keys = self.unpaid.list.lock().keys().map(|(key, _)| *key).dedup().collect_vec();
        for key in keys {
            if !view.is_revoked(&key)? && view.is_enrolled(&key)? {
                paid.extend(self.unpaid.revocation_of(&key));
            }
        }
        if paid.is_empty() {
            return Ok(());
        }
        let stored = CommitBuilder::begin(self, paid.iter(), None).and_then(|mut commit_builder| {
            paid.iter().try_for_each(|fact| commit_builder.admit(fact, FactSource::Operator).map(drop))?;
            commit_builder.commit()
        });
        self.note_declined(FactSource::Operator, paid.iter().map(|fact| &**fact));
        stored
    }

    /// For a store that is to replace that of `old`.
    pub(crate) fn carry_over_unpaid(&self, old: &Ledger) -> Result<()> {
        let theirs = old.unpaid.list.lock().clone();
        for (place, revocation) in theirs {
            add(&mut self.unpaid.list.lock(), place, &revocation);
        }
        self.write_unpaid();
        old.shelf
            .all(old.store().disk())?
            .process_results(|all| self.shelf.add(self.store().disk(), all))??;
        self.store_paid()
    }

    /// Drops the revocations of keys that the store knows to be revoked, and saves the rest.
    pub(super) fn save_unpaid(&self) -> Result<()> {
        let view = self.store().view()?;
        let places: Vec<_> = self.unpaid.list.lock().keys().cloned().collect();
        for place in places {
            if view.is_revoked(&place.0)? {
                self.unpaid.list.lock().remove(&place);
            }
        }
        self.write_unpaid();
        Ok(())
    }

    /// Brings both files up to date. If neither can be written, what is new lasts until the next start.
    pub(super) fn write_unpaid(&self) {
        let mut saved = self.unpaid.saved.lock();
        let list = self.unpaid.list.lock().clone();
        if list != *saved && !self.store().is_low_on_space() {
            let write = |disk| write_note(disk, FILE, &(self.network(), &list));
            let (first, second) =
                (write(self.store().disk()), self.options.second_disk.as_deref().map(write));
            match first.and(second.unwrap_or(Ok(()))) {
                Ok(()) => *saved = list,
                Err(error) => {
                    tracing::warn!(%error, "could not save the revocations of declined enrollments")
                }
            }
        }
    }
}

/// A full list drops the deepest key of the busiest subtree. That is the new one if it can be, so that a flood does not
/// have the list written again and again. Returns the subtree of that key's sponsor.
fn add(list: &mut List, new: (Key, Subtree), revocation: &[u8]) -> Option<Subtree> {
    list.entry(new.clone()).or_insert_with(|| revocation.to_vec());
    (list.len() > MAX_UNPAID).then(|| {
        let busiest = busiest_subtree(list.keys().map(|(_, subtree)| subtree));
        let inside = list.keys().filter(|(_, subtree)| busiest.holds(subtree));
        let least = inside.max_by_key(|place| (place.1.len(), **place == new)).unwrap_or(&new).clone();
        list.remove(&least);
        least.1.up_to(least.1.len().saturating_sub(1))
    })
}
