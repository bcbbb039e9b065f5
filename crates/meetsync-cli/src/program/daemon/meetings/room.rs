//! A cap on meetings that cannot be used to keep others out.

use std::hash::Hash;

use itertools::Itertools;

/// A full room still lets a newcomer in. It puts out the oldest guest from whichever origin has the most,
/// so whoever takes many places only ever loses their own. A cut meeting keeps what crossed.
pub struct Room<Origin, Guest> {
    places: usize,
    /// Oldest first.
    guests: Vec<(Origin, Guest)>,
}

impl<Origin: Copy + Eq + Hash, Guest: PartialEq> Room<Origin, Guest> {
    pub fn new(places: usize) -> Self {
        Self { places, guests: Vec::new() }
    }

    /// Returns the guest who has to go, if one does.
    pub fn enter(&mut self, origin: Origin, guest: Guest) -> Option<Guest> {
        self.guests.push((origin, guest));
        if self.guests.len() <= self.places {
            return None;
        }
        let counts = self.guests.iter().map(|(origin, _)| *origin).counts();
        let most = counts.values().max()?;
        let oldest = self.guests.iter().position(|(origin, _)| counts[origin] == *most)?;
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
        assert_eq!(room.enter("honest", 0), None);
        let displaced: Vec<_> = (1..=5).filter_map(|guest| room.enter("crowd", guest)).collect();
        assert_eq!(displaced, [1, 2, 3]);
        assert_eq!(room.enter("newcomer", 6), Some(4));
        assert_eq!(room.enter("another", 7), Some(0), "among equals, the oldest goes");
    }
}
