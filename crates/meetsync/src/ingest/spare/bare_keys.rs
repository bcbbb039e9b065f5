//! The **bare keys**: those whose revocations were checked, and for which the spare has no slot.
//!
//! A key alone cannot be passed on, but it is enough to refuse by. It stays until its revocation has come again.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use super::payers::{Payer, Payers};
use crate::fact::Key;
use crate::store::Subtree;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct BareKey {
    pub key: Key,
    /// A peer sent its revocation while the store could not tell whether it is known.
    pub is_unsorted: bool,
}

#[derive(Default)]
pub(super) struct Place {
    /// Its first subtree, if that is known.
    pub subtree: Option<Subtree>,
    /// Its revocation was no stranger's junk, so catching up again cannot make up for it.
    pub is_declined: bool,
    pub payers: Payers,
    pub slot: Option<usize>,
    pub is_durable: bool,
    /// It has never been written.
    pub is_new: bool,
}

#[derive(Default)]
pub(super) struct BareKeys {
    pub places: BTreeMap<BareKey, Place>,
    /// How many places each key and those below it have taken.
    charges: HashMap<Payer, usize>,
}

impl BareKey {
    pub fn encode(&self) -> Vec<u8> {
        [&self.key.0[..], &[self.is_unsorted.into()]].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (key, [is_unsorted]) = bytes.split_first_chunk()? else { return None };
        Some(Self { key: Key(*key), is_unsorted: *is_unsorted != 0 })
    }
}

impl BareKeys {
    pub fn load(&mut self, key: BareKey, slot: Option<usize>, is_declined: bool, payers: Payers) {
        let place = self.places.entry(key).or_default();
        if place.payers.0.is_empty() {
            payers.0.iter().for_each(|payer| *self.charges.entry(*payer).or_default() += 1);
            place.payers = payers;
        }
        place.is_declined |= is_declined;
        place.slot = slot.or(place.slot);
        (place.is_durable, place.is_new) = (place.slot.is_some(), place.slot.is_none());
    }

    /// Those that are in no slot, and whose subtrees are not known although a mark may have to stand for them.
    pub fn unplaced(&self) -> Vec<BareKey> {
        let unwritten = self.places.iter().filter(|(_, place)| place.is_new && place.subtree.is_none());
        unwritten.map(|(bare, _)| *bare).filter(|bare| !bare.is_unsorted).collect()
    }

    pub fn place_of(&self, key: BareKey) -> Option<&Place> {
        self.places.get(&BareKey { is_unsorted: false, ..key }).or(self.places.get(&key))
    }

    /// Returns whether it has a place.
    ///
    /// As in the disk's reserve, a key fits while more places are left than its payers have taken. So a thief
    /// leaves as many for those beside it as it takes.
    pub fn insert(&mut self, key: BareKey, subtree: Option<&Subtree>, payers: Payers, cap: usize) -> bool {
        if self.place_of(key).is_some() {
            return true;
        }
        let taken: usize = payers.0.iter().filter_map(|payer| self.charges.get(payer)).sum();
        if self.places.len() + taken >= cap {
            return false;
        }
        payers.0.iter().for_each(|payer| *self.charges.entry(*payer).or_default() += 1);
        self.places
            .insert(key, Place { subtree: subtree.cloned(), payers, is_new: true, ..Place::default() });
        true
    }

    pub fn remove(&mut self, key: &BareKey) {
        for payer in self.places.remove(key).into_iter().flat_map(|place| place.payers.0) {
            if let Entry::Occupied(charge) = self.charges.entry(payer).and_modify(|charge| *charge -= 1)
                && *charge.get() == 0
            {
                charge.remove();
            }
        }
    }
}
