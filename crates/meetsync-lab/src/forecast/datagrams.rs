//! How much sooner revocations go round if devices also broadcast them. Every case plays the same contacts.
//!
//! The timers are those of the library's `Broadcast`. Who hears whom is invented: `journal/results/datagrams.md` says how.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::{Result, ensure};
use itertools::Itertools;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde::Serialize;

use super::Costs;
use super::revocations::{REVOCATIONS, Reach, Revocations};
use crate::report::plots::lines;
use crate::schedule::{Camps, DeviceNumber, HOUR_S, TEAM_SIZE, is_driver};
use crate::world::Random;

/// The revocations are signed during the first.
const DAYS: u32 = 2;
const PLOTTED_HOURS: f64 = 6.0;

/// As in the library, and the program's default.
const DOUBLINGS: u8 = 11;
const ENOUGH_OVERHEARD: u8 = 2;
const TURN_S: f64 = 10.0;

/// The same teammates are within earshot for this long, so that quick repeats reach nobody new.
const EARSHOT_LASTS_S: f64 = 1200.0;
const LONG_RANGE_LOSS: f64 = 0.3;

#[derive(Clone, Debug, clap::Args)]
pub struct DatagramParameters {
    #[arg(long, default_value_t = 40_000)]
    pub devices: u32,
    /// The percentages of its team to try as being within a device's earshot
    #[arg(long, value_delimiter = ',', default_value = "0,5,25", value_parser = clap::value_parser!(u8).range(..=100))]
    pub earshot: Vec<u8>,
    /// The numbers of long-range radios to try
    #[arg(long, value_delimiter = ',', default_value = "0,5,25")]
    pub stations: Vec<u32>,
    /// A station has each revocation as soon as it is signed, as if its signer stood beside one
    // Off by default, since most admins are not beside a station. With 25 stations it gives 3.9 hours instead of 4.7:
    // use it to forecast for admins who are. See journal/decisions/datagrams.md.
    #[arg(long)]
    pub signed_at_station: bool,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct DatagramForecast(Vec<Case>);

#[derive(Clone, Debug, Serialize)]
struct Case {
    earshot_percent: u8,
    stations: u32,
    reach_among_those_always_on: Reach,
}

impl DatagramParameters {
    pub fn simulate(&self, costs: &Costs) -> Result<DatagramForecast> {
        let teams = self.devices / TEAM_SIZE;
        ensure!(teams > 0 && self.stations.iter().all(|&count| count <= teams), "a station needs a team");
        let cases =
            self.earshot.iter().copied().cartesian_product(self.stations.iter().copied()).collect_vec();
        let played = cases.into_par_iter().map(|(earshot, stations)| self.play(earshot, stations, costs));
        Ok(DatagramForecast(played.collect::<Result<_>>()?))
    }

    fn play(&self, earshot_percent: u8, stations: u32, costs: &Costs) -> Result<Case> {
        let mut camps = Camps::new(self.devices, self.seed);
        let mut revocations = Revocations::new(&camps, DAYS);
        let mut air = Air::new(&camps, earshot_percent, stations, self.seed);
        let mut signed = 0;
        for hour in (0..DAYS * 24).map(f64::from) {
            for contact in camps.contacts(hour * HOUR_S..(hour + 1.0) * HOUR_S, 1.0) {
                air.play_until(contact.at_s, &camps, &mut revocations);
                let before = contact.sides.map(|side| revocations.held_by(side));
                revocations.meet(&contact, costs.capacity(contact.link.shape(), contact.seconds, false)?);
                for (side, before) in contact.sides.into_iter().zip(before) {
                    air.start_timers(side, revocations.held_by(side) & !before, contact.at_s);
                }
                let just_signed = revocations.held_by(contact.sides[0]) & !signed;
                signed |= just_signed;
                if let Some(&station) = air.stations.first().filter(|_| self.signed_at_station) {
                    air.tell(station, just_signed, contact.at_s, &mut revocations);
                }
            }
        }
        let [reach_among_those_always_on, _] = revocations.reach();
        Ok(Case { earshot_percent, stations, reach_among_those_always_on })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Range {
    Short,
    Long,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Timer {
    due_ms: u64,
    device: DeviceNumber,
    revocation: usize,
    range: Range,
    doublings: u8,
}

struct Air {
    earshot_percent: u8,
    /// The devices with a long-range radio, in their order on the ring of camps.
    stations: Vec<DeviceNumber>,
    timers: BinaryHeap<Reverse<Timer>>,
    /// By device, revocation and range: how often it was heard since its timer last fired.
    overheard: Vec<[[u8; 2]; REVOCATIONS]>,
    random: Random,
}

impl Air {
    fn new(camps: &Camps, earshot_percent: u8, stations: u32, seed: u64) -> Self {
        let stays = |device: &u32| !camps.takes_days_off(*device) && !is_driver(*device);
        // Half a step along, since the first devices are not ordinary ones.
        let station =
            |number| ((2 * number + 1) * (camps.devices() / stations) / 2..camps.devices()).find(stays);
        Self {
            earshot_percent,
            stations: (0..stations).filter_map(station).dedup().collect(),
            timers: BinaryHeap::new(),
            overheard: vec![[[0; 2]; REVOCATIONS]; camps.devices() as usize],
            random: Random::seed_from_u64(!seed),
        }
    }

    fn tell(&mut self, device: DeviceNumber, news: u64, at_s: f64, revocations: &mut Revocations) {
        self.start_timers(device, news & !revocations.held_by(device), at_s);
        revocations.learn(device as usize, news, at_s);
    }

    fn start_timers(&mut self, device: DeviceNumber, new: u64, at_s: f64) {
        let has_short = self.earshot_percent > 0 && !is_driver(device);
        let radios = [(Range::Short, has_short), (Range::Long, self.stations.contains(&device))];
        for (range, _) in radios.into_iter().filter(|(_, has)| *has && new != 0) {
            for revocation in (0..REVOCATIONS).filter(|number| new >> number & 1 == 1) {
                self.set(Timer { due_ms: (at_s * 1e3) as u64, device, revocation, range, doublings: 0 });
            }
        }
    }

    /// Moves it on, to the second half of its interval.
    fn set(&mut self, mut timer: Timer) {
        let turns = f64::from(1 << timer.doublings) * self.random.random_range(0.5..1.0);
        timer.due_ms += (turns * TURN_S * 1e3) as u64;
        self.timers.push(Reverse(timer));
    }

    fn play_until(&mut self, end_s: f64, camps: &Camps, revocations: &mut Revocations) {
        while let Some(&Reverse(timer)) = self.timers.peek()
            && let at_s = timer.due_ms as f64 / 1e3
            && at_s <= end_s
        {
            self.timers.pop();
            let is_needed = std::mem::take(self.overheard_at(timer.device, timer)) < ENOUGH_OVERHEARD;
            if (timer.doublings == 0 || is_needed) && camps.is_on(timer.device, at_s) {
                for hearer in self.hearers(timer, at_s, camps) {
                    let count = self.overheard_at(hearer, timer);
                    *count = count.saturating_add(1);
                    self.tell(hearer, 1 << timer.revocation, at_s, revocations);
                }
            }
            if timer.doublings < DOUBLINGS {
                self.set(Timer { doublings: timer.doublings + 1, ..timer });
            }
        }
    }

    fn overheard_at(&mut self, device: DeviceNumber, timer: Timer) -> &mut u8 {
        &mut self.overheard[device as usize][timer.revocation][timer.range as usize]
    }

    fn hearers(&mut self, Timer { device, range, .. }: Timer, at_s: f64, camps: &Camps) -> Vec<DeviceNumber> {
        let mut hearers = match range {
            Range::Short => {
                let first = device - device % TEAM_SIZE;
                let team = first..camps.devices().min(first + TEAM_SIZE);
                team.filter(|&other| !is_driver(other) && self.are_within_earshot(device, other, at_s))
                    .collect_vec()
            }
            Range::Long => {
                let pairs = self.stations.iter().copied().circular_tuple_windows();
                let neighbours =
                    pairs.flat_map(|(a, b)| [(a, b), (b, a)]).filter(|(from, _)| *from == device);
                neighbours
                    .map(|(_, to)| to)
                    .unique()
                    .filter(|_| !self.random.random_bool(LONG_RANGE_LOSS))
                    .collect()
            }
        };
        hearers.retain(|&hearer| hearer != device && camps.is_on(hearer, at_s));
        hearers
    }

    fn are_within_earshot(&self, a: DeviceNumber, b: DeviceNumber, at_s: f64) -> bool {
        let mut draw = DefaultHasher::new();
        (a.min(b), a.max(b), (at_s / EARSHOT_LASTS_S) as u32).hash(&mut draw);
        draw.finish() % 100 < self.earshot_percent.into()
    }
}

impl DatagramForecast {
    pub fn summary(&self) -> String {
        let mut text = String::from("hours for a revocation to reach the devices that are always on\n");
        for case in &self.0 {
            let Reach { hours_to_half, hours_to_99_percent, .. } = case.reach_among_those_always_on;
            let [half, most] =
                [hours_to_half, hours_to_99_percent].map(|hours| hours.describe(2).unwrap_or_default());
            text += &format!("{}\n  50%: {half}\n  99%: {most}\n", case.name());
        }
        text
    }

    /// The cases with the least or the most of each kind of radio.
    pub fn plot(&self) -> Result<String> {
        let ends = [self.0.first(), self.0.last()].into_iter().flatten().collect_vec();
        let is_corner = |case: &&Case| {
            ends.iter().any(|end| end.earshot_percent == case.earshot_percent)
                && ends.iter().any(|end| end.stations == case.stations)
        };
        let corners = self.0.iter().filter(is_corner).map(|case| (case.name(), case.curve())).collect_vec();
        let series = corners.iter().map(|(name, curve)| (name.as_str(), curve.clone())).collect_vec();
        lines("hours since the revocation", "% reached, on average", &series)
    }
}

impl Case {
    fn name(&self) -> String {
        match (self.earshot_percent, self.stations) {
            (0, 0) => "meetings alone".into(),
            (0, stations) => format!("{stations} stations"),
            (percent, 0) => format!("{percent}% in earshot"),
            (percent, stations) => format!("{percent}%, {stations} stations"),
        }
    }

    fn curve(&self) -> Vec<(f64, f64)> {
        let points = self.reach_among_those_always_on.curve.iter().copied();
        points.take_while(|(hours, _)| *hours <= PLOTTED_HOURS).collect()
    }
}

#[cfg(test)]
#[test]
fn each_kind_of_radio_hastens_a_revocation_and_none_changes_the_meetings() {
    use crate::report::LinkCosts;
    use crate::schedule::LinkKind;

    let costs = [LinkKind::Standard, LinkKind::Weak].map(|radio| LinkCosts {
        link: radio.shape(),
        fixed_ms: 100.0,
        ms_per_fact: 1.0,
        median_revoked_ms: Some(100.0),
    });
    let costs = Costs { link_costs: costs.into(), partial_link_costs: Vec::new() };
    let parameters = DatagramParameters {
        devices: 800,
        earshot: vec![0, 25],
        stations: vec![0, 10],
        signed_at_station: false,
        seed: 1,
    };
    let cases = parameters.simulate(&costs).unwrap().0;
    let [alone, stations, earshot, both] =
        [0, 1, 2, 3].map(|case| cases[case].curve().iter().map(|(_, percent)| percent).sum::<f64>());
    assert!(
        alone < stations.min(earshot) && stations.max(earshot) < both,
        "{alone} {stations} {earshot} {both}"
    );

    let plain = super::Parameters {
        devices: 800,
        days: DAYS,
        rates: Vec::new(),
        links: Vec::new(),
        whole: super::Whole::All,
        tempo: 1.0,
        seed: 1,
    };
    let plain = plain.simulate(costs).unwrap().reach_among_those_always_on;
    assert_eq!(plain.curve, cases[0].reach_among_those_always_on.curve);
}
