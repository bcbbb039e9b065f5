//! Follows the revocations that arrive, and chooses those that a radio keeps timers for.

use std::collections::HashSet;

use itertools::Itertools;

use crate::fact::{Key, Proof, Role};
use crate::ingest::is_unattached_to_offer;
use crate::store::{Record, Result, Subtree, View, in_fair_order};

/// If more revocations than this come within one turn, the earlier ones have only their places in the store's list.
const MAX_READ: usize = 1024;
/// All signers that are not known share one place in the tree, below this.
const STRANGERS: Key = Key([0; 32]);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sending {
    NotYet,
    Repeating,
    Over,
}

pub struct News {
    /// Each revoked key's place in the tree, the last to arrive first.
    pub places: Vec<Subtree>,
    /// The key whose revocation had come last at the previous turn.
    latest: Option<Key>,
    /// This many places are shared down the tree.
    shared: usize,
}

impl News {
    pub fn new(shared: usize) -> Self {
        Self { places: Vec::new(), latest: None, shared }
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.places.iter().filter_map(|place| place.last().copied())
    }

    /// Adds those of `newest_first` that have come since the last call, and have a `place`.
    pub fn read(
        &mut self,
        newest_first: impl Iterator<Item = Result<Record>>,
        place: impl Fn(&Key) -> Result<Option<Subtree>>,
    ) -> Result<()> {
        let is_news = |key: &Result<Key>| key.as_ref().ok().is_none_or(|key| Some(*key) != self.latest);
        let keys = newest_first.filter_map_ok(|record| record.fact.revoked_key());
        let keys: Vec<Key> = keys.take_while(is_news).take(MAX_READ).try_collect()?;
        let places: Vec<Subtree> = keys.iter().map(place).flatten_ok().try_collect()?;
        self.places.splice(..0, places);
        self.latest = keys.first().copied().or(self.latest);
        Ok(())
    }

    /// Drops the places that there is no room for. A thief cannot push others out of the shared places, but a team has
    /// few of those while old revocations pour in. So the latest revocations stay too, and those that have never been
    /// sent share four times as many places.
    pub fn trim(&mut self, sending: impl Fn(&Key) -> Sending) {
        let sending = |place: &Subtree| place.last().map_or(Sending::Over, &sending);
        self.places.retain(|place| sending(place) != Sending::Over);
        if self.places.len() <= self.shared {
            return;
        }
        let by_age = self.places.iter().enumerate().collect();
        let mut kept: HashSet<usize> = (0..self.shared / 4).collect();
        for (rank, (age, place)) in in_fair_order(by_age, 1, |(_, place)| (place, 1)).into_iter().enumerate()
        {
            let room = if sending(place) == Sending::NotYet { 4 * self.shared } else { self.shared };
            kept.extend((rank < room).then_some(age));
        }
        self.places = kept.into_iter().sorted().map(|age| self.places[age].clone()).collect();
    }
}

/// The place in the tree of a revoked admin or device that has no live enrollment here, though a receiver may hold one.
/// The place lies below the key's first sponsor, or else below the revocation's signer.
///
/// The key has a place whoever signed, since a revoked admin's honest revocations cannot be told from her thief's. A
/// revocation that a refused thief has planted has no place, just as no meeting offers it.
pub fn place_of_unattached(view: &View, key: &Key) -> Result<Option<Subtree>> {
    let is_subkey = view.has_more_enrollments_than(key, 0)? && !view.may_be_member(key)?;
    if is_subkey || !is_unattached_to_offer(view, key)? {
        return Ok(None);
    }
    if let Some(place) = view.first_subtree(key)? {
        return Ok(Some(place));
    }
    let Some(fact) = view.revocation(key)? else { return Ok(None) };
    let Some(above) = view.first_subtree(&fact.author())? else {
        return Ok(Some(Subtree::from_iter([STRANGERS, *key])));
    };
    let is_by_sponsor = fact.as_revocation().is_some_and(|it| matches!(it.proof, Proof::Sponsor { .. }));
    let highest = view.enrollments(&fact.author())?.next().transpose()?;
    let may_be_of_member = match highest.map(|link| link.enrollment().role) {
        Some(Role::Subkey) => false,
        // A device sponsors only subkeys.
        Some(Role::Device) => !is_by_sponsor,
        Some(Role::Admin) | None => true,
    };
    Ok(may_be_of_member.then(|| above.child(*key)))
}
