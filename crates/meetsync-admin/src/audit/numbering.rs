//! Small numbers for large values, so that millions of facts fit in memory.

use std::hash::{BuildHasher, Hash, RandomState};
use std::ops::Index;

use hashbrown::HashTable;

pub type Number = u32;

/// Numbers values from zero, in the order in which they come. `IndexSet` would take half as much again.
pub struct Numbering<T> {
    values: Vec<T>,
    numbers: HashTable<Number>,
    hasher: RandomState,
}

impl<T: Hash + Ord + Clone> Numbering<T> {
    pub fn new() -> Self {
        Self { values: Vec::new(), numbers: HashTable::new(), hasher: RandomState::new() }
    }

    pub fn find(&self, value: &T) -> Option<Number> {
        self.numbers.find(self.hasher.hash_one(value), |number| self[*number] == *value).copied()
    }

    /// The number of `value`, which gets the next if it has none.
    pub fn number(&mut self, value: &T) -> Number {
        self.find(value).unwrap_or_else(|| {
            let number = self.values.len() as Number;
            self.values.push(value.clone());
            let hash = |number: &Number| self.hasher.hash_one(&self.values[*number as usize]);
            self.numbers.insert_unique(hash(&number), number, hash);
            number
        })
    }

    /// All the numbers, in the order of their values.
    pub fn ascending(&self) -> impl Iterator<Item = Number> + use<T> {
        let mut numbers: Vec<Number> = (0..self.values.len() as Number).collect();
        numbers.sort_unstable_by_key(|number| &self[*number]);
        numbers.into_iter()
    }
}

impl<T> Index<Number> for Numbering<T> {
    type Output = T;

    fn index(&self, number: Number) -> &T {
        &self.values[number as usize]
    }
}
