//! Which devices keep every fact. The others keep subkeys and history only of some regions.

use rand::RngExt;
use serde::Serialize;

use crate::schedule::{Camps, REGIONS, is_driver, region_of, regions_of_home_camp};
use crate::world::Random;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Whole {
    All,
    DriversAndDepots,
    Drivers,
    Depots,
    None,
}

impl Whole {
    /// For each device. A driver or a depot that is not whole keeps the regions of its home camp.
    pub fn keeps(self, camps: &Camps) -> Vec<Regions> {
        let keeps = |device| match (self, is_driver(device), camps.is_depot(device)) {
            (Self::All, ..)
            | (Self::DriversAndDepots | Self::Drivers, true, _)
            | (Self::DriversAndDepots | Self::Depots, _, true) => Regions::ALL,
            (_, false, false) => Regions::from_iter([region_of(device) as usize]),
            _ => regions_of_home_camp(device).map(|region| region as usize).collect(),
        };
        (0..camps.devices()).map(keeps).collect()
    }
}

/// A set of regions, as bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Regions(u32);

impl Regions {
    pub const COUNT: usize = REGIONS as usize;
    pub const ALL: Self = Self((1 << REGIONS) - 1);
    pub const NONE: Self = Self(0);

    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn with(self, region: usize) -> Self {
        Self(self.0 | 1 << region)
    }

    pub fn has(self, region: usize) -> bool {
        self.0 >> region & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..Self::COUNT).filter(move |&region| self.has(region))
    }

    /// In a circle, from one that is drawn at random.
    pub fn iter_from_any(self, random: &mut Random) -> impl Iterator<Item = usize> + use<> {
        let count = self.0.count_ones() as usize;
        self.iter().cycle().skip(random.random_range(0..count.max(1))).take(count)
    }
}

impl FromIterator<usize> for Regions {
    fn from_iter<I: IntoIterator<Item = usize>>(regions: I) -> Self {
        regions.into_iter().fold(Self::NONE, Self::with)
    }
}
