//! Which devices keep every fact. The others keep their own region's, and every revocation of an admin or a device.

use serde::Serialize;

use crate::schedule::{Camps, is_driver, region_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Whole {
    All,
    DriversAndDepots,
    Drivers,
    Depots,
}

/// The only region that a device keeps, if it is not whole.
pub type Keeps = Option<u32>;

impl Whole {
    /// For each device.
    pub fn keeps(self, camps: &Camps) -> Vec<Keeps> {
        let is_whole = |device| match self {
            Self::All => true,
            Self::DriversAndDepots => is_driver(device) || camps.is_depot(device),
            Self::Drivers => is_driver(device),
            Self::Depots => camps.is_depot(device),
        };
        (0..camps.devices()).map(|device| (!is_whole(device)).then(|| region_of(device))).collect()
    }
}
