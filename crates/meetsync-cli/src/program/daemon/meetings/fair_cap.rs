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

impl<Origin: Copy + Eq + Hash, Entry> FairCap<Origin, Entry> {
    pub fn new(places: usize) -> Self {
        Self { places, entries: Vec::new() }
    }

    /// Adds an entry, and returns the one that is evicted, if any.
    pub fn enter(&mut self, origin: Vec<Origin>, entry: Entry) -> Option<Entry> {
        self.entries.push((origin, entry));
        if self.entries.len() <= self.places {
            return None;
        }
        Some(self.entries.remove(self.oldest_of_busiest()?).1)
    }

    /// It evicts nothing by itself.
    pub fn set_places(&mut self, places: usize) {
        self.places = places;
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= self.places
    }

    /// The oldest entry of the busiest origin.
    pub fn next_to_go(&self) -> Option<&Entry> {
        Some(&self.entries[self.oldest_of_busiest()?].1)
    }

    /// Takes out the newest `eligible` entry of the origin that has the fewest. So no backlog is ahead of a newcomer,
    /// whose link may last only seconds.
    pub fn take_quietest(&mut self, eligible: impl Fn(&Entry) -> bool) -> Option<Entry> {
        let candidates =
            self.entries.iter().enumerate().rev().filter(|(_, (_, entry))| eligible(entry)).collect_vec();
        let counts = candidates.iter().map(|(_, (origin, _))| origin).counts();
        let (index, _) = *candidates.iter().min_by_key(|(_, (origin, _))| counts[origin])?;
        Some(self.entries.remove(index).1)
    }

    fn oldest_of_busiest(&self) -> Option<usize> {
        let mut candidates = (0..self.entries.len()).collect_vec();
        for depth in 0..self.entries.iter().map(|(origin, _)| origin.len()).max()? {
            let branch = |index: &usize| self.entries[*index].0.get(depth);
            let counts = candidates.iter().map(branch).counts();
            let most = counts.values().max()?;
            let busiest = candidates.iter().map(branch).find(|branch| counts[branch] == *most)?;
            candidates.retain(|index| branch(index) == busiest);
        }
        candidates.first().copied()
    }

    /// Those of the entries, oldest first.
    pub fn origins(&self) -> impl Iterator<Item = &[Origin]> {
        self.entries.iter().map(|(origin, _)| &origin[..])
    }

    /// Takes out the entry at that place among the [origins](Self::origins).
    pub fn take(&mut self, index: usize) -> (Vec<Origin>, Entry) {
        self.entries.remove(index)
    }

    pub fn leave(&mut self, is_leaving: impl Fn(&Entry) -> bool) {
        self.entries.retain(|(_, entry)| !is_leaving(entry));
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

    #[test]
    fn a_crowd_is_served_after_the_others_and_its_newest_first() {
        let mut room = FairCap::new(9);
        for (entry, origin) in ["crowd", "honest", "crowd", "crowd", "crowd"].into_iter().enumerate() {
            room.enter(vec![origin], entry);
        }
        assert_eq!(
            std::iter::from_fn(|| room.take_quietest(|entry| *entry != 3)).collect_vec(),
            [1, 4, 2, 0]
        );
    }
}
