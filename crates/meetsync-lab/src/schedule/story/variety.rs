//! The devices that are not like the others.

use std::ops::Range;

use rand::RngExt;
use serde_json::json;

use super::{Absences, Event, name};
use crate::schedule::DeviceNumber;
use crate::world::Random;

#[derive(Clone, Debug, clap::Args)]
pub struct Variety {
    /// The share of the devices that begin on an earlier release
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    earlier: f64,
    /// The share of those that are upgraded during the surge
    #[arg(long, value_name = "SHARE", default_value_t = 0.25, value_parser = share)]
    upgrades: f64,
}

impl Variety {
    pub fn earlier(&self, devices: u32) -> Vec<DeviceNumber> {
        (0..devices).filter(|&device| lot(device) < self.earlier).collect()
    }

    pub fn upgrades(
        &self,
        earlier: &[DeviceNumber],
        during_s: Range<f64>,
        absences: &Absences,
        random: &mut Random,
    ) -> Vec<Event> {
        let upgrade = |&device| {
            let at_s = random.random_range(during_s.clone());
            (random.random_bool(self.upgrades) && absences.is_on(device, at_s))
                .then(|| (at_s, json!({"do": "upgrade", "node": name(device)})))
        };
        earlier.iter().filter_map(upgrade).collect()
    }
}

/// From 0 to 1, by the golden ratio. That is more even than chance, so no machine's disk gets far more than its share.
fn lot(device: DeviceNumber) -> f64 {
    (f64::from(device + 1) * (5.0_f64.sqrt() - 1.0) / 2.0).fract()
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("a share is from 0 to 1")
}
