//! How long revocations take to go round. They cross first, so no backlog holds them up.

use serde::Serialize;

use super::model::Capacity;
use crate::report::Distribution;
use crate::schedule::{Camps, Contact, DeviceNumber, HOUR_S};
use crate::world::DAY_S;

/// One for each bit of a word, signed at even steps over the first day.
pub const REVOCATIONS: usize = 64;

pub struct Revocations {
    held: Vec<u64>,
    takes_days_off: Vec<bool>,
    signed_s: Vec<f64>,
    /// For each revocation, how many devices got it in each minute since: those that are always on, and all.
    arrivals: Vec<Vec<[u32; 2]>>,
}

/// Hours until so many of some devices have a revocation, over all the revocations. A miss is one that did not
/// get so far in the time simulated.
#[derive(Clone, Debug, Serialize)]
pub struct Reach {
    pub devices: usize,
    pub hours_to_half: Distribution,
    pub hours_to_99_percent: Distribution,
    pub hours_to_all: Distribution,
    /// The mean percentage by each quarter of an hour of the first day.
    pub curve: Vec<(f64, f64)>,
}

impl Revocations {
    pub fn new(camps: &Camps, days: u32) -> Self {
        Self {
            held: vec![0; camps.devices() as usize],
            takes_days_off: (0..camps.devices()).map(|device| camps.takes_days_off(device)).collect(),
            signed_s: Vec::new(),
            arrivals: vec![vec![[0; 2]; days as usize * 24 * 60]; REVOCATIONS],
        }
    }

    /// When one is due, the dialer of the next contact signs it.
    pub fn meet(&mut self, contact: &Contact, capacity: Capacity) {
        let ([a, b], signed) = (contact.sides.map(|side| side as usize), self.signed_s.len());
        if signed < REVOCATIONS && contact.at_s >= DAY_S * signed as f64 / REVOCATIONS as f64 {
            self.signed_s.push(contact.at_s);
            self.learn(a, 1 << signed, contact.at_s);
        }
        if capacity.passes_revocations {
            self.learn(a, self.held[b], contact.at_s);
            self.learn(b, self.held[a], contact.at_s);
        }
    }

    /// A bit for each revocation.
    pub fn held_by(&self, device: DeviceNumber) -> u64 {
        self.held[device as usize]
    }

    pub fn learn(&mut self, device: usize, revocations: u64, at_s: f64) {
        let mut new = revocations & !self.held[device];
        self.held[device] |= new;
        while new != 0 {
            let number = new.trailing_zeros() as usize;
            let [always_on, all] =
                &mut self.arrivals[number][((at_s - self.signed_s[number]) / 60.0) as usize];
            *always_on += u32::from(!self.takes_days_off[device]);
            *all += 1;
            new &= new - 1;
        }
    }

    /// Among the devices that are always on, and among all.
    pub fn reach(&self) -> [Reach; 2] {
        let always_on = self.takes_days_off.iter().filter(|&&is_off| !is_off).count();
        [(0, always_on), (1, self.held.len())].map(|(group, devices)| {
            let running_share = |minutes: &Vec<[u32; 2]>| -> Vec<f64> {
                let totals = minutes.iter().scan(0, |total, counts| {
                    *total += counts[group];
                    Some(*total)
                });
                totals.map(|total| f64::from(total) / devices as f64).collect()
            };
            let shares: Vec<Vec<f64>> = self.arrivals.iter().map(running_share).collect();
            let hours = |minute: usize| (minute + 1) as f64 * 60.0 / HOUR_S;
            let hours_to = |share| {
                Distribution::of(shares.iter().map(|by| by.iter().position(|&s| s >= share).map(hours)))
            };
            let mean = |minute| {
                100.0 * shares.iter().map(|by: &Vec<f64>| by[minute]).sum::<f64>() / REVOCATIONS as f64
            };
            Reach {
                devices,
                hours_to_half: hours_to(0.5),
                hours_to_99_percent: hours_to(0.99),
                hours_to_all: hours_to(1.0),
                curve: (14..24 * 60)
                    .step_by(15)
                    .map(|minute| (hours(minute), mean(minute).round()))
                    .collect(),
            }
        })
    }
}
