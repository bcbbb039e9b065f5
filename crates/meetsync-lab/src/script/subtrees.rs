//! Which facts lie below the keys that a scenario revokes, and so what two devices owe each other.

use indexmap::IndexMap;

use super::Script;
use crate::ledger::{FactSet, KeyRef, Ledger, Verdicts};

/// For each of `keys`, all that is signed by it or by the keys enrolled below it.
pub(super) fn subtrees(ledger: &Ledger, keys: impl Iterator<Item = KeyRef>) -> IndexMap<KeyRef, FactSet> {
    let mut subtrees: hashbrown::HashMap<_, _> = keys.map(|key| (key, FactSet::new())).collect();
    for fact in 0..ledger.end() {
        for author in ledger.chain(fact) {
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
        Verdicts { ledger: &self.ledger, held }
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

    /// What a complete meeting must bring from `giver` to `taker`: the facts that are accepted by what the two
    /// know together, and one revocation of each enrolled key that only `giver` knows to be revoked.
    pub fn lacking(&self, taker: &FactSet, giver: &FactSet) -> FactSet {
        let both = taker | giver;
        let mut lacking = self.live_among(giver - taker, &both);
        for key in self.revoked_keys(giver) {
            let revocations = || self.ledger.revocations(key).filter(|&fact| giver.contains(fact));
            if !self.verdicts(taker).is_revoked(key)
                && self.verdicts(&both).is_enrolled(key)
                && !revocations().any(|fact| lacking.contains(fact))
            {
                lacking.extend(revocations().next());
            }
        }
        lacking
    }

    /// Empty just if the two hold the same accepted facts, and the same keys revoked among those enrolled.
    pub fn difference(&self, a: &FactSet, b: &FactSet) -> FactSet {
        self.lacking(a, b) | self.lacking(b, a)
    }
}
