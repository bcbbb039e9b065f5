//! A cap on meetings that cannot be used to keep others out.

use std::hash::Hash;

use itertools::Itertools;

/// A full room still lets a newcomer in. It puts out the oldest guest from whichever origin has the most,
/// so whoever takes many places only ever loses their own. A cut meeting keeps what crossed.
///
/// An origin is a path down a tree, and the most are sought level by level. So the many keys that one admin
/// can make count together.
pub struct Room<Origin, Guest> {
    places: usize,
    /// Oldest first.
    guests: Vec<(Vec<Origin>, Guest)>,
}

impl<Origin: Copy + Eq + Hash, Guest: PartialEq> Room<Origin, Guest> {
    pub fn new(places: usize) -> Self {
        Self { places, guests: Vec::new() }
    }

    /// Returns the guest who has to go, if one does.
    pub fn enter(&mut self, origin: Vec<Origin>, guest: Guest) -> Option<Guest> {
        self.guests.push((origin, guest));
        if self.guests.len() <= self.places {
            return None;
        }
        let mut crowd = (0..self.guests.len()).collect_vec();
        for depth in 0..self.guests.iter().map(|(origin, _)| origin.len()).max()? {
            let branch = |index: &usize| self.guests[*index].0.get(depth);
            let counts = crowd.iter().map(branch).counts();
            let most = counts.values().max()?;
            let busiest = crowd.iter().map(branch).find(|branch| counts[branch] == *most)?;
            crowd.retain(|index| branch(index) == busiest);
        }
        let oldest = *crowd.first()?;
        Some(self.guests.remove(oldest).1)
    }

    pub fn leave(&mut self, guest: &Guest) {
        self.guests.retain(|(_, other)| other != guest);
    }

    pub fn guests(&self) -> impl Iterator<Item = &Guest> {
        self.guests.iter().map(|(_, guest)| guest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_from_one_origin_displaces_only_itself() {
        let mut room = Room::new(3);
        assert_eq!(room.enter(vec!["honest"], 0), None);
        let displaced: Vec<_> = (1..=5).filter_map(|guest| room.enter(vec!["crowd"], guest)).collect();
        assert_eq!(displaced, [1, 2, 3]);
        assert_eq!(room.enter(vec!["newcomer"], 6), Some(4));
        assert_eq!(room.enter(vec!["another"], 7), Some(0), "among equals, the oldest goes");
    }
}
