//! The unattached revocations by key. There can be over a hundred thousand, so they lie in one block: a B-tree would
//! take twice the room, in pages that an idle device could not give back.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;

use super::UnattachedRevocation;
use crate::fact::Key;

/// Up to this many changes are made one by one, which is quicker than going through all rows.
const FEW_CHANGES: usize = 32;

/// Sorted by key.
#[derive(Clone, Default)]
pub(super) struct UnattachedTable(Vec<(Key, UnattachedRevocation)>);

/// Changes to a table. `None` takes a key out.
#[derive(Default)]
pub(super) struct Changes {
    rows: Vec<(Key, Option<UnattachedRevocation>)>,
    places: HashTable<usize>,
    hasher: RandomState,
}

impl UnattachedTable {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, key: &Key) -> Option<&UnattachedRevocation> {
        self.0.binary_search_by(|(other, _)| other.cmp(key)).ok().map(|place| &self.0[place].1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &UnattachedRevocation)> {
        self.0.iter().map(|(key, unattached_revocation)| (key, unattached_revocation))
    }

    pub fn apply(&mut self, changes: Changes) {
        let mut rows = changes.rows;
        if rows.len() <= FEW_CHANGES {
            self.0.reserve_exact(rows.len());
            return rows.into_iter().for_each(|(key, change)| self.change_one(key, change));
        }
        rows.sort_unstable_by_key(|(key, _)| *key);
        self.0.retain(|(key, _)| rows.binary_search_by(|(other, _)| other.cmp(key)).is_err());
        let mut fewer = Vec::from_iter(
            rows.into_iter().filter_map(|(key, unattached_revocation)| Some((key, unattached_revocation?))),
        );
        if fewer.len() > self.0.len() {
            std::mem::swap(&mut fewer, &mut self.0);
        }
        self.0.reserve_exact(fewer.len());
        self.0.extend(fewer);
        // The stable sort finds the two runs, and only merges them.
        self.0.sort_by_key(|(key, _)| *key);
        self.0.shrink_to_fit();
    }

    fn change_one(&mut self, key: Key, change: Option<UnattachedRevocation>) {
        match (self.0.binary_search_by(|(other, _)| other.cmp(&key)), change) {
            (Ok(place), Some(new)) => self.0[place].1 = new,
            (Ok(place), None) => _ = self.0.remove(place),
            (Err(place), Some(new)) => self.0.insert(place, (key, new)),
            (Err(_), None) => {}
        }
    }
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn get(&self, key: &Key) -> Option<&Option<UnattachedRevocation>> {
        self.place_of(key).map(|place| &self.rows[place].1)
    }

    pub fn insert(&mut self, key: Key, change: Option<UnattachedRevocation>) {
        if let Some(place) = self.place_of(&key) {
            self.rows[place].1 = change;
            return;
        }
        let place = self.rows.len();
        self.rows.push((key, change));
        let hash = |place: &usize| self.hasher.hash_one(self.rows[*place].0);
        self.places.insert_unique(hash(&place), place, hash);
    }

    fn place_of(&self, key: &Key) -> Option<usize> {
        self.places.find(self.hasher.hash_one(key), |place| self.rows[*place].0 == *key).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::super::list::Known;
    use super::*;

    #[test]
    fn it_agrees_with_a_map_after_changes_of_any_size() {
        let (mut random, mut table, mut map) =
            (fastrand::Rng::with_seed(1), UnattachedTable::default(), BTreeMap::new());
        for count in [3, 400, 0, 1, 50, 1000, 2, 30, 30] {
            let mut changes = Changes::default();
            for _ in 0..count {
                let (key, at) = (Key([random.u8(..); 32]), random.bool().then(|| random.u64(..)));
                changes.insert(
                    key,
                    at.map(|revoked_at| UnattachedRevocation {
                        revoked_at,
                        known: Known::SignerOfQuiet(key),
                    }),
                );
                assert_eq!(
                    changes
                        .get(&key)
                        .unwrap()
                        .as_ref()
                        .map(|unattached_revocation| unattached_revocation.revoked_at),
                    at
                );
                map.insert(key, at);
            }
            table.apply(changes);
            let listed = map.iter().filter_map(|(key, at)| Some((key, (*at)?)));
            assert!(
                table
                    .iter()
                    .map(|(key, unattached_revocation)| (key, unattached_revocation.revoked_at))
                    .eq(listed)
            );
            assert!(map.iter().all(|(key, at)| {
                table.get(key).map(|unattached_revocation| unattached_revocation.revoked_at) == *at
            }));
        }
        assert_eq!(size_of::<(Key, Option<UnattachedRevocation>)>(), 80);
    }
}
