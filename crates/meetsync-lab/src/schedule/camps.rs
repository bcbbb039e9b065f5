//! Who meets whom, in a fleet whose teams share camps that only a few drivers link.

use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;

use super::{Contact, DeviceNumber, HOUR_S, LinkKind, TEAM_SIZE, region_of};
use crate::world::{DAY_S, Random};

/// 150,000 an hour among 40,000 devices.
const MEETINGS_PER_DEVICE_HOUR: f64 = 3.75;
const CAMP_SIZE: u32 = 5 * TEAM_SIZE;
/// The last device of every so many is a driver's: two or three in a camp.
pub const DEVICES_PER_DRIVER: u32 = 2 * TEAM_SIZE;
/// How long a driver stays in one camp.
const STINT_S: f64 = 1200.0;
/// How many camps away, on a ring, most trips go.
const NEARBY_CAMPS: u32 = 10;
/// In medians. Drivers are this active.
const GREATEST_ACTIVITY: f64 = 8.0;
/// This share of the devices is off for one to three days in every six.
const SHARE_WITH_DAYS_OFF: f64 = 0.15;
const DAYS_OFF_CYCLE_S: f64 = 6.0 * DAY_S;

pub struct Camps {
    random: Random,
    activity: Vec<f64>,
    by_activity: WeightedIndex<f64>,
    /// For each device, how far into its cycle it is at time 0, and how much of each cycle it is off.
    days_off: Vec<(f64, f64)>,
    /// The camp that each driver is in during `stint`.
    drivers_in: Vec<u32>,
    stint: Option<i64>,
}

impl Camps {
    /// There must be two devices at least.
    pub fn new(devices: u32, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let unevenness = LogNormal::<f64>::new(0.0, 0.9).expect("the spread is a number");
        let mut draw = |device| {
            let has_days_off = random.random_bool(SHARE_WITH_DAYS_OFF);
            let off_s = if has_days_off { random.random_range(1.0..3.0) * DAY_S } else { 0.0 };
            let days_off = (random.random_range(0.0..DAYS_OFF_CYCLE_S), off_s);
            match device {
                // The busiest team's admin and its guardians have their parts to play.
                0..3 => (2.0, (0.0, 0.0)),
                _ if is_driver(device) => (GREATEST_ACTIVITY, (0.0, 0.0)),
                _ => (random.sample(unevenness).min(GREATEST_ACTIVITY), days_off),
            }
        };
        let (activity, days_off): (Vec<f64>, _) = (0..devices).map(&mut draw).unzip();
        let by_activity = WeightedIndex::new(&activity).expect("there are devices, and all are active");
        let drivers_in = vec![0; (devices / DEVICES_PER_DRIVER) as usize];
        Self { random, activity, by_activity, days_off, drivers_in, stint: None }
    }

    /// The contacts during a time, in order, at `tempo` times the usual rate.
    pub fn contacts(&mut self, during_s: Range<f64>, tempo: f64) -> Vec<Contact> {
        let hours = (during_s.end - during_s.start) / HOUR_S;
        let count = (f64::from(self.devices()) * MEETINGS_PER_DEVICE_HOUR * tempo * hours).round() as usize;
        let mut times: Vec<f64> = (0..count).map(|_| self.random.random_range(during_s.clone())).collect();
        times.sort_by(f64::total_cmp);
        let length = LogNormal::new(3.0_f64.ln(), 0.55).expect("the spread is a number");
        let contact = |at_s| {
            self.move_drivers(at_s);
            let sides = std::iter::repeat_with(|| self.draw_pair(at_s)).flatten().next()?;
            let seconds = (self.random.sample(length).clamp(0.5, 10.0) * 10.0).round() / 10.0;
            Some(Contact { at_s, sides, seconds, link: LinkKind::draw(&mut self.random) })
        };
        times.into_iter().filter_map(contact).collect()
    }

    pub fn takes_days_off(&self, device: DeviceNumber) -> bool {
        self.days_off[device as usize].1 > 0.0
    }

    /// Each camp has one: the most active of the devices that stay there and are always on.
    pub fn is_depot(&self, device: DeviceNumber) -> bool {
        let first = device - device % CAMP_SIZE;
        let camp = first..(first + CAMP_SIZE).min(self.devices());
        let staying = camp.filter(|&other| !is_driver(other) && !self.takes_days_off(other));
        staying.max_by(|&a, &b| self.activity[a as usize].total_cmp(&self.activity[b as usize]))
            == Some(device)
    }

    pub fn is_on(&self, device: DeviceNumber, at_s: f64) -> bool {
        let (phase_s, off_s) = self.days_off[device as usize];
        off_s == 0.0 || (at_s + phase_s).rem_euclid(DAYS_OFF_CYCLE_S) >= off_s
    }

    /// The first time off that overlaps `during_s`.
    pub fn days_off(&self, device: DeviceNumber, during_s: Range<f64>) -> Option<Range<f64>> {
        let (phase_s, off_s) = self.days_off[device as usize];
        let last_s = during_s.start - (during_s.start + phase_s).rem_euclid(DAYS_OFF_CYCLE_S);
        let mut times_off =
            [last_s, last_s + DAYS_OFF_CYCLE_S].map(|from_s| from_s..from_s + off_s).into_iter();
        times_off.find(|off| !off.is_empty() && off.end > during_s.start && off.start < during_s.end)
    }

    pub fn devices(&self) -> u32 {
        self.activity.len() as u32
    }

    fn camp(&self, device: DeviceNumber) -> u32 {
        if is_driver(device) {
            self.drivers_in[(device / DEVICES_PER_DRIVER) as usize]
        } else {
            device / CAMP_SIZE
        }
    }

    fn move_drivers(&mut self, at_s: f64) {
        let stint = Some((at_s / STINT_S).floor() as i64);
        if std::mem::replace(&mut self.stint, stint) == stint {
            return;
        }
        let camps = self.devices().div_ceil(CAMP_SIZE);
        for (driver, camp) in (1..).zip(&mut self.drivers_in) {
            let home = (driver * DEVICES_PER_DRIVER - 1) / CAMP_SIZE;
            let nearby =
                (home + camps * NEARBY_CAMPS - NEARBY_CAMPS) + self.random.random_range(0..=2 * NEARBY_CAMPS);
            *camp = match self.random.random_range(0..6) {
                0 | 1 => home,
                2..=4 => nearby % camps,
                _ => self.random.random_range(0..camps),
            };
        }
    }

    /// Someone, by activity, and someone else of the same team or camp. `None` if those two cannot meet.
    fn draw_pair(&mut self, at_s: f64) -> Option<[DeviceNumber; 2]> {
        let one = self.random.sample(&self.by_activity) as u32;
        let (first, size) = if !is_driver(one) && self.random.random() {
            (one - one % TEAM_SIZE, TEAM_SIZE)
        } else {
            (self.camp(one) * CAMP_SIZE, CAMP_SIZE)
        };
        let circle = first..(first + size).min(self.devices());
        let other = loop {
            let other = self.random.random_range(circle.clone());
            if self.random.random_bool(self.activity[other as usize] / GREATEST_ACTIVITY) {
                break other;
            }
        };
        let can_meet = one != other && self.camp(one) == self.camp(other);
        (can_meet && self.is_on(one, at_s) && self.is_on(other, at_s)).then_some([one, other])
    }
}

pub fn is_driver(device: DeviceNumber) -> bool {
    device % DEVICES_PER_DRIVER == DEVICES_PER_DRIVER - 1
}

/// The regions of the teams that live in a device's camp, or in the camp that a driver comes from.
pub fn regions_of_home_camp(device: DeviceNumber) -> impl Iterator<Item = u32> {
    let first = device - device % CAMP_SIZE;
    (first..first + CAMP_SIZE).step_by(TEAM_SIZE as usize).map(region_of)
}
