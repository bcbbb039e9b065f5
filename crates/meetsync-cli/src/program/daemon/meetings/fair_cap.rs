//! A cap on concurrent meetings that cannot be used to keep others out.

use std::hash::Hash;

use itertools::Itertools;

/// At the cap, a new entry still gets in, and evicts the oldest entry of whichever origin has the most. So
/// whoever takes many places only ever loses their own. A cut meeting keeps what crossed.
///
/// An origin is a path down a tree, and the busiest is found level by level. So the many keys that one admin
/// can make count together.
pub struct FairCap<Origin, Entry> {
    places: usize,
    /// Oldest first.
    entries: Vec<(Vec<Origin>, Entry)>,
}

impl<Origin: Copy + Eq + Hash, Entry: PartialEq> FairCap<Origin, Entry> {
    pub fn new(places: usize) -> Self {
        Self { places, entries: Vec::new() }
    }

    /// Adds an entry, and returns the one that is evicted, if any.
    pub fn enter(&mut self, origin: Vec<Origin>, entry: Entry) -> Option<Entry> {
        self.entries.push((origin, entry));
        if self.entries.len() <= self.places {
            return None;
        }
        let mut candidates = (0..self.entries.len()).collect_vec();
        for depth in 0..self.entries.iter().map(|(origin, _)| origin.len()).max()? {
            let branch = |index: &usize| self.entries[*index].0.get(depth);
            let counts = candidates.iter().map(branch).counts();
            let most = counts.values().max()?;
            let busiest = candidates.iter().map(branch).find(|branch| counts[branch] == *most)?;
            candidates.retain(|index| branch(index) == busiest);
        }
        let oldest = *candidates.first()?;
        Some(self.entries.remove(oldest).1)
    }

    pub fn leave(&mut self, entry: &Entry) {
        self.entries.retain(|(_, other)| other != entry);
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().map(|(_, entry)| entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_from_one_origin_displaces_only_itself() {
        let mut room = FairCap::new(3);
        assert_eq!(room.enter(vec!["honest"], 0), None);
        let displaced: Vec<_> = (1..=5).filter_map(|entry| room.enter(vec!["crowd"], entry)).collect();
        assert_eq!(displaced, [1, 2, 3]);
        assert_eq!(room.enter(vec!["newcomer"], 6), Some(4));
        assert_eq!(room.enter(vec!["another"], 7), Some(0), "among equals, the oldest goes");
    }
}
