//! Which facts lie below the keys that a scenario revokes, and so what two devices owe each other.

use indexmap::IndexMap;

use super::Script;
use crate::catalog::{Catalog, FactRef, FactSet, KeyRef, Verdicts};

/// For each of `keys`, the facts that have it among those `above` them.
pub(super) fn subtrees<Above: Iterator<Item = KeyRef>>(
    catalog: &Catalog,
    keys: impl Iterator<Item = KeyRef>,
    above: impl Fn(FactRef) -> Above,
) -> IndexMap<KeyRef, FactSet> {
    let mut subtrees: hashbrown::HashMap<_, _> = keys.map(|key| (key, FactSet::new())).collect();
    for fact in 0..catalog.end() {
        for author in above(fact) {
            if let Some(subtree) = subtrees.get_mut(&author) {
                subtree.insert(fact);
            }
        }
    }
    subtrees.values_mut().for_each(|subtree| _ = subtree.optimize());
    let mut subtrees = IndexMap::from_iter(subtrees);
    subtrees.sort_keys();
    subtrees
}

impl Script {
    pub fn verdicts<'a>(&'a self, held: &'a FactSet) -> Verdicts<'a> {
        Verdicts { catalog: &self.catalog, held }
    }

    /// The keys that a `revoke` event has revoked for the holder of `held`. Filler and floods revoke only keys
    /// with nothing below them.
    pub fn revoked_keys<'a>(&'a self, held: &'a FactSet) -> impl Iterator<Item = KeyRef> {
        self.revocable.keys().copied().filter(|&key| self.verdicts(held).is_revoked(key))
    }

    /// Those of `facts` that no revocation in `held` cuts off.
    pub fn live_among(&self, mut facts: FactSet, held: &FactSet) -> FactSet {
        self.revoked_keys(held).for_each(|key| facts -= &self.revocable[&key]);
        facts
    }

    /// What a complete meeting must bring from `giver` to `taker`: the facts that are live by what the two know
    /// together, and the revocations of the enrolled keys that only `giver` knows to be revoked. Any revocation of a
    /// key settles all of its own.
    pub fn lacking(&self, taker: &FactSet, giver: &FactSet) -> FactSet {
        let (catalog, both) = (&self.catalog, taker | giver);
        let (live, news) = (self.live_among(both.clone(), &both), giver - taker);
        let is_owed = |key| {
            catalog.enrollments(key).any(|fact| live.contains(fact)) && !self.verdicts(taker).is_revoked(key)
        };
        let revocations = catalog.revocations_in(&news).into_iter();
        let owed: FactSet =
            revocations.filter(|&fact| catalog[fact].revoked_key().is_some_and(is_owed)).collect();
        catalog.tree_facts_in(news & &live) | owed
    }

    /// Empty just if the two hold the same accepted facts, and the same keys revoked among those enrolled.
    pub fn difference(&self, a: &FactSet, b: &FactSet) -> FactSet {
        self.lacking(a, b) | self.lacking(b, a)
    }
}
