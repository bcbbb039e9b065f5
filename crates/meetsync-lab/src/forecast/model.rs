//! A fleet as bits: which facts and revocations each device holds. No code of the library runs here.

use rand::{RngExt, SeedableRng};

use super::keeping::Keeps;
use crate::link::Shape;
use crate::report::LinkCosts;
use crate::schedule::REGIONS;
use crate::world::Random;

/// What a meeting can do, as measured in a real run.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub facts: f64,
    pub passes_revocations: bool,
}

impl Capacity {
    /// `None` if that link was not measured.
    pub fn of(costs: &[LinkCosts], link: Shape, seconds: f64) -> Option<Self> {
        let (costs, ms) = (costs.iter().find(|costs| costs.link == link)?, seconds * 1e3);
        let facts = ((ms - costs.fixed_ms) / costs.ms_per_fact).max(0.0);
        Some(Self { facts, passes_revocations: ms >= costs.median_revoked_ms? })
    }
}

/// Each bit stands for a parcel of facts that were made together and travel together.
pub struct Holdings {
    facts_per_parcel: f64,
    /// A row of this many words for each device.
    width: usize,
    bits: Vec<u64>,
    /// One more than the last parcel that was handed out.
    parcels: usize,
    random: Random,
    keeps: Vec<Keeps>,
    /// A row for each region, with its parcels.
    regions: Vec<u64>,
}

impl Holdings {
    pub fn new(devices: usize, most_parcels: usize, facts_per_parcel: f64) -> Self {
        let (width, random) = (most_parcels.div_ceil(64).max(1), Random::seed_from_u64(0));
        let (keeps, regions) = (vec![None; devices], vec![0; REGIONS as usize * width]);
        Self { facts_per_parcel, width, bits: vec![0; devices * width], parcels: 0, random, keeps, regions }
    }

    pub fn keeping(self, keeps: Vec<Keeps>) -> Self {
        Self { keeps, ..self }
    }

    pub fn place_in_region(&mut self, region: u32, parcel: usize) {
        self.regions[region as usize * self.width + parcel / 64] |= 1 << (parcel % 64);
    }

    /// The parcels of one word that `device` keeps.
    fn kept(&self, device: usize, word: usize) -> u64 {
        self.keeps[device].map_or(u64::MAX, |region| self.regions[region as usize * self.width + word])
    }

    pub fn give(&mut self, device: usize, parcel: usize) {
        self.bits[device * self.width + parcel / 64] |= 1 << (parcel % 64);
        self.parcels = self.parcels.max(parcel + 1);
    }

    /// Moves up to `facts`, in both directions together. Returns whether the two are left the same in all that both keep.
    pub fn meet(&mut self, [a, b]: [usize; 2], facts: f64) -> bool {
        // Rounded at random, so that large parcels cross at the right rate on average.
        let mut room = (facts / self.facts_per_parcel + self.random.random::<f64>()) as u32;
        let words = self.parcels.div_ceil(64).max(1);
        // A cut meeting favours no facts for their age.
        let first = self.random.random_range(0..words);
        for word in (first..words).chain(0..first) {
            let places = [a * self.width + word, b * self.width + word];
            let mut differing = self.bits[places[0]] ^ self.bits[places[1]];
            if differing == 0 {
                continue;
            }
            differing &= self.kept(a, word) & self.kept(b, word);
            let excess = differing.count_ones().saturating_sub(room);
            (0..excess).for_each(|_| differing &= differing - 1);
            room -= differing.count_ones();
            places.into_iter().for_each(|place| self.bits[place] |= differing);
            if excess > 0 {
                return false;
            }
        }
        true
    }

    /// The facts that exist, and that `device` would keep but lacks.
    pub fn backlog(&self, device: usize) -> f64 {
        let held: u32 =
            self.bits[device * self.width..][..self.width].iter().map(|word| word.count_ones()).sum();
        let of_region = |_| (0..self.width).map(|word| self.kept(device, word).count_ones() as usize).sum();
        (self.keeps[device].map_or(self.parcels, of_region) - held as usize) as f64 * self.facts_per_parcel
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_meeting_moves_no_more_than_it_has_room_for_and_the_next_goes_on() {
        let mut holdings = Holdings::new(2, 300, 10.0);
        (0..300).for_each(|parcel| holdings.give(parcel % 2, parcel));
        assert!(!holdings.meet([0, 1], 1000.0));
        assert_eq!(holdings.backlog(0) + holdings.backlog(1), 2000.0);
        assert!(holdings.meet([1, 0], 2000.0));
        assert_eq!(holdings.backlog(0) + holdings.backlog(1), 0.0);
    }

    #[test]
    fn a_partial_device_carries_only_its_own_region() {
        let mut holdings = Holdings::new(3, 10, 1.0).keeping(vec![None, Some(1), None]);
        for parcel in 0..10 {
            holdings.give(0, parcel);
            holdings.place_in_region(u32::from(parcel < 3), parcel);
        }
        assert_eq!([1, 2].map(|device| holdings.backlog(device)), [3.0, 10.0]);
        assert!(holdings.meet([0, 1], 100.0) && holdings.meet([1, 2], 100.0));
        assert_eq!([1, 2].map(|device| holdings.backlog(device)), [0.0, 7.0]);
    }
}
