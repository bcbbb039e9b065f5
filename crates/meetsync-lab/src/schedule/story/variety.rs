//! The devices that are not like the others.

use std::ops::Range;

use rand::RngExt;
use serde_json::{Value, json};

use super::{Absences, Event, name};
use crate::schedule::{Camps, DeviceNumber, REGIONS, TEAM_SIZE, is_driver, region_of, regions_of_home_camp};
use crate::world::Random;

#[derive(Clone, Debug, clap::Args)]
pub struct Variety {
    /// The share of the devices that begin on an earlier release
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    earlier: f64,
    /// The share of those that are upgraded during the surge
    #[arg(long, value_name = "SHARE", default_value_t = 0.1, value_parser = share)]
    upgrades: f64,
    /// The share that have just joined, and hold only their own chain
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    new: f64,
    /// In so many regions, the other devices keep only their own region. Drivers and depots stay whole
    #[arg(long, value_name = "N", default_value_t = 0)]
    partial_regions: u32,
    /// Every phone keeps only its own region, and each driver and depot the regions of its camp
    #[arg(long, conflicts_with = "partial_regions")]
    lean: bool,
}

impl Variety {
    /// Adds the lists of such devices to a scenario's header.
    pub fn list(&self, devices: u32, camps: Option<&Camps>, header: &mut Value) {
        let add = |list: &mut Value, device| match list {
            Value::Array(names) => names.push(name(device).into()),
            _ => *list = json!([name(device)]),
        };
        for device in 0..devices {
            let stays_whole = || is_driver(device) || camps.is_some_and(|camps| camps.is_depot(device));
            // Admins and the first teams have their parts to play.
            let may_be_new = device % TEAM_SIZE != 0 && device >= 3 * TEAM_SIZE;
            if lot(device) < self.earlier {
                add(&mut header["earlier"], device);
            } else if lot(device) > 1.0 - self.new && may_be_new && !stays_whole() {
                add(&mut header["new"], device);
            } else if self.lean {
                let is_kept = |&region: &u32| region == region_of(device) || stays_whole();
                for region in regions_of_home_camp(device).filter(is_kept) {
                    add(&mut header["keep"][format!("r{region}")], device);
                }
            } else if (region_of(device) + REGIONS - 1) % REGIONS < self.partial_regions && !stays_whole() {
                // Region 1 has the double version, and region 2 the flood that never ends.
                add(&mut header["keep"][format!("r{}", region_of(device))], device);
            }
        }
    }

    pub fn upgrades(
        &self,
        devices: u32,
        during_s: Range<f64>,
        absences: &Absences,
        random: &mut Random,
    ) -> Vec<Event> {
        let upgrade = |device| {
            let at_s = random.random_range(during_s.clone());
            (random.random_bool(self.upgrades) && absences.is_on(device, at_s))
                .then(|| (at_s, json!({"do": "upgrade", "node": name(device)})))
        };
        (0..devices).filter(|&device| lot(device) < self.earlier).filter_map(upgrade).collect()
    }
}

/// From 0 to 1, by the golden ratio. That is more even than chance, so no machine's disk gets far more than its share.
fn lot(device: DeviceNumber) -> f64 {
    (f64::from(device + 1) * (5.0_f64.sqrt() - 1.0) / 2.0).fract()
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("a share is from 0 to 1")
}
