//! Which devices hold which facts, as bits. Each bit stands for a parcel of facts that travel together.

use std::ops::Range;

use rand::RngExt;

use super::keeping::Regions;
use crate::world::Random;

/// A place in a device's row of bits.
#[derive(Clone, Copy)]
pub struct Parcel(usize);

pub struct Holdings {
    facts_per_parcel: f64,
    /// A row of this many words for each device. Each region has its own words, so a partial device reads only those.
    width: usize,
    bits: Vec<u64>,
    /// For each region, the parcels that exist so far.
    parcels: [Range<usize>; Regions::COUNT],
}

impl Holdings {
    /// `regions` has the region of each parcel that will be added.
    pub fn new(devices: usize, regions: impl IntoIterator<Item = usize>, facts_per_parcel: f64) -> Self {
        let (mut counts, mut width) = ([0_usize; Regions::COUNT], 0);
        regions.into_iter().for_each(|region| counts[region] += 1);
        let parcels = counts.map(|count| {
            let first = width * 64;
            width += count.div_ceil(64);
            first..first
        });
        Self { facts_per_parcel, width, bits: vec![0; devices * width], parcels }
    }

    /// A new parcel, which no device holds yet.
    pub fn add(&mut self, region: usize) -> Parcel {
        self.parcels[region].end += 1;
        Parcel(self.parcels[region].end - 1)
    }

    pub fn give(&mut self, device: usize, Parcel(place): Parcel) {
        self.bits[device * self.width + place / 64] |= 1 << (place % 64);
    }

    pub fn holds(&self, device: usize, Parcel(place): Parcel) -> bool {
        self.bits[device * self.width + place / 64] >> (place % 64) & 1 == 1
    }

    /// The facts of those regions that only one of the two devices holds.
    pub fn differing(&self, [a, b]: [usize; 2], regions: Regions) -> f64 {
        let of_region = |region| -> u32 {
            let words = self.row(a, region).iter().zip(self.row(b, region));
            words.filter(|(a, b)| a != b).map(|(a, b)| (a ^ b).count_ones()).sum()
        };
        f64::from(regions.iter().map(of_region).sum::<u32>()) * self.facts_per_parcel
    }

    /// Moves up to `facts` of those regions, in both directions together.
    pub fn cross(&mut self, sides: [usize; 2], regions: Regions, facts: f64, random: &mut Random) {
        // Rounded at random, so that large parcels cross at the right rate on average.
        let mut room = (facts / self.facts_per_parcel + random.random::<f64>()) as u32;
        // A cut meeting favours no region, and no facts for their age.
        for region in regions.iter_from_any(random) {
            let words = self.words(region);
            let first = random.random_range(words.start..=words.end);
            for word in (first..words.end).chain(words.start..first) {
                let places = sides.map(|side| side * self.width + word);
                let mut differing = self.bits[places[0]] ^ self.bits[places[1]];
                if differing == 0 {
                    continue;
                }
                let excess = differing.count_ones().saturating_sub(room);
                (0..excess).for_each(|_| differing &= differing - 1);
                room -= differing.count_ones();
                places.into_iter().for_each(|place| self.bits[place] |= differing);
                if room == 0 {
                    return;
                }
            }
        }
    }

    /// The facts of those regions that exist, and that the device lacks.
    pub fn backlog(&self, device: usize, regions: Regions) -> f64 {
        let lacking = |region: usize| {
            let held: u32 = self.row(device, region).iter().map(|word| word.count_ones()).sum();
            self.parcels[region].len() - held as usize
        };
        regions.iter().map(lacking).sum::<usize>() as f64 * self.facts_per_parcel
    }

    fn words(&self, region: usize) -> Range<usize> {
        self.parcels[region].start / 64..self.parcels[region].end.div_ceil(64)
    }

    fn row(&self, device: usize, region: usize) -> &[u64] {
        &self.bits[device * self.width..][self.words(region)]
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_meeting_moves_no_more_than_it_has_room_for_and_the_next_goes_on() {
        let random = &mut Random::seed_from_u64(0);
        let mut holdings = Holdings::new(2, (0..300).map(|number| number % 3), 10.0);
        for number in 0..300 {
            let parcel = holdings.add(number % 3);
            holdings.give(number % 2, parcel);
        }
        let lacking =
            |holdings: &Holdings| holdings.backlog(0, Regions::ALL) + holdings.backlog(1, Regions::ALL);
        holdings.cross([0, 1], Regions::ALL, 1000.0, random);
        assert_eq!([lacking(&holdings), holdings.differing([0, 1], Regions::ALL)], [2000.0; 2]);
        holdings.cross([1, 0], Regions::ALL, 2000.0, random);
        assert_eq!(lacking(&holdings), 0.0);
    }

    #[test]
    fn a_partial_device_carries_only_its_own_region() {
        let (random, kept) = (&mut Random::seed_from_u64(0), Regions::from_iter([1]));
        let regions = (0..10).map(|number| usize::from(number < 3));
        let mut holdings = Holdings::new(3, regions.clone(), 1.0);
        for region in regions {
            let parcel = holdings.add(region);
            holdings.give(0, parcel);
        }
        let backlogs = |holdings: &Holdings| [holdings.backlog(1, kept), holdings.backlog(2, Regions::ALL)];
        assert_eq!(backlogs(&holdings), [3.0, 10.0]);
        [[0, 1], [1, 2]].into_iter().for_each(|sides| holdings.cross(sides, kept, 100.0, random));
        assert_eq!(backlogs(&holdings), [0.0, 7.0]);
    }
}
