//! Weeks, and fleets, too large to run: the generator's contacts, with a real run's costs for a meeting.

mod datagrams;
mod keeping;
mod model;
mod replay;
mod revocations;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use rayon::prelude::*;
use serde::Serialize;

use crate::progress;
use crate::report::LinkCosts;
use crate::report::plots::lines;
use crate::schedule::{Camps, Contact, HOUR_S, LinkKind, REGIONS, region_of};
pub use datagrams::DatagramParameters;
use keeping::{Keeps, Whole};
use model::{Capacity, Holdings};
pub use replay::Totals;
use revocations::{Reach, Revocations};

const PARCELS_PER_HOUR: usize = 24;
/// A backlog has stopped growing if, over the second half of the time, it grew by less than this share of the
/// facts that were made.
const STEADY_GROWTH: f64 = 0.02;

#[derive(Clone, Debug, clap::Args)]
pub struct Parameters {
    #[arg(long, default_value_t = 40_000)]
    pub devices: u32,
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u32).range(2..=365))]
    pub days: u32,
    /// The rates of new facts to try, in facts a day
    #[arg(long, value_delimiter = ',', default_value = "20000")]
    pub rates: Vec<u32>,
    /// The links to try them on
    #[arg(long, value_delimiter = ',', default_value = "mixed")]
    pub links: Vec<Links>,
    /// Who keeps every fact. The others keep their own region
    #[arg(long, default_value = "all")]
    pub whole: Whole,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Links {
    Standard,
    Weak,
    Poor,
    /// 70% standard and 30% weak
    Mixed,
}

#[derive(Clone, Debug, Serialize)]
pub struct Forecast {
    pub devices: u32,
    pub days: u32,
    pub meetings: u64,
    pub whole: Whole,
    pub costs: Vec<LinkCosts>,
    /// Of a meeting with a partial device. If the run had none, it is taken to cost what others do.
    pub partial_costs: Vec<LinkCosts>,
    /// On mixed links.
    pub reach_among_those_always_on: Reach,
    pub reach_among_all: Reach,
    pub backlogs: Vec<Backlog>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Backlog {
    pub links: Links,
    pub facts_a_day: u32,
    pub percent_of_meetings_cut: f64,
    /// At the end of each day, among the whole devices that are always on: of the median one, and of the 99th percentile.
    pub by_day: Vec<[f64; 2]>,
    /// The same among the partial ones, if there are any, in what they keep.
    pub partial_by_day: Vec<[f64; 2]>,
}

/// What all trials have in common.
struct Fleet<'a> {
    keeps: Vec<Keeps>,
    always_on: Vec<u32>,
    costs: &'a [LinkCosts],
    partial_costs: &'a [LinkCosts],
}

/// One rate on one kind of link.
struct Trial {
    backlog: Backlog,
    holdings: Holdings,
    cut: u64,
}

impl Parameters {
    pub fn simulate(&self, costs: &[LinkCosts], partial_costs: &[LinkCosts]) -> Result<Forecast> {
        ensure!(
            self.devices >= 2 && !self.rates.contains(&0),
            "it takes two devices at least, and rates above 0"
        );
        let hours = self.days as usize * 24;
        let mut camps = Camps::new(self.devices, self.seed);
        let always_on = (0..self.devices).filter(|&device| !camps.takes_days_off(device)).collect_vec();
        let fleet = &Fleet { keeps: self.whole.keeps(&camps), always_on, costs, partial_costs };
        let trial = |(&links, &facts_a_day)| Trial {
            backlog: Backlog {
                links,
                facts_a_day,
                percent_of_meetings_cut: 0.0,
                by_day: Vec::new(),
                partial_by_day: Vec::new(),
            },
            holdings: Holdings::new(
                self.devices as usize,
                hours * PARCELS_PER_HOUR,
                f64::from(facts_a_day) / (24 * PARCELS_PER_HOUR) as f64,
            )
            .keeping(fleet.keeps.clone()),
            cut: 0,
        };
        let mut trials = self.links.iter().cartesian_product(&self.rates).map(trial).collect_vec();
        let (mut revocations, mut meetings) = (Revocations::new(&camps, self.days), 0);
        let bar = progress::bar("simulating hours", hours);
        for hour in 0..hours {
            let contacts = camps.contacts(hour as f64 * HOUR_S..(hour + 1) as f64 * HOUR_S, 1.0);
            for contact in &contacts {
                revocations.meet(contact, fleet.capacity(Links::Mixed, contact)?);
            }
            trials.par_iter_mut().try_for_each(|trial| trial.play(hour, &contacts, fleet))?;
            meetings += contacts.len() as u64;
            bar.inc(1);
        }
        let [reach_among_those_always_on, reach_among_all] = revocations.reach();
        let conclude = |Trial { backlog, cut, .. }| Backlog {
            percent_of_meetings_cut: 100.0 * cut as f64 / meetings as f64,
            ..backlog
        };
        let (backlogs, costs) = (trials.into_iter().map(conclude).collect(), costs.to_vec());
        Ok(Forecast {
            devices: self.devices,
            days: self.days,
            meetings,
            whole: self.whole,
            costs,
            partial_costs: partial_costs.to_vec(),
            reach_among_those_always_on,
            reach_among_all,
            backlogs,
        })
    }
}

impl Links {
    fn capacity(self, contact: &Contact, costs: &[LinkCosts]) -> Result<Capacity> {
        let radio = match self {
            Self::Standard => LinkKind::Standard,
            Self::Weak => LinkKind::Weak,
            Self::Poor => LinkKind::Poor,
            Self::Mixed => contact.link,
        };
        Capacity::of(costs, radio.shape(), contact.seconds)
            .with_context(|| format!("the run did not measure the {radio} link"))
    }
}

impl Fleet<'_> {
    fn capacity(&self, links: Links, contact: &Contact) -> Result<Capacity> {
        let is_partial = contact.sides.iter().any(|&side| self.keeps[side as usize].is_some());
        let is_measured = is_partial && !self.partial_costs.is_empty();
        links.capacity(contact, if is_measured { self.partial_costs } else { self.costs })
    }
}

impl Trial {
    /// New facts come at even steps through the hour, each to a device of its region that is about to dial.
    fn play(&mut self, hour: usize, contacts: &[Contact], fleet: &Fleet) -> Result<()> {
        let start = |parcel| contacts.len() * parcel / PARCELS_PER_HOUR;
        for parcel in 0..PARCELS_PER_HOUR {
            let (maker, number) = (contacts[start(parcel)].sides[0], hour * PARCELS_PER_HOUR + parcel);
            self.holdings.give(maker as usize, number);
            self.holdings.place_in_region(region_of(maker), number);
            for contact in &contacts[start(parcel)..start(parcel + 1)] {
                let capacity = fleet.capacity(self.backlog.links, contact)?;
                self.cut +=
                    u64::from(!self.holdings.meet(contact.sides.map(|side| side as usize), capacity.facts));
            }
        }
        if hour % 24 == 23 {
            for (is_partial, by_day) in
                [(false, &mut self.backlog.by_day), (true, &mut self.backlog.partial_by_day)]
            {
                let devices = fleet.always_on.iter().map(|&device| device as usize);
                let alike = devices.filter(|&device| fleet.keeps[device].is_some() == is_partial);
                let backlogs = alike.map(|device| self.holdings.backlog(device).round());
                let backlogs = backlogs.sorted_by(f64::total_cmp).collect_vec();
                let percentiles = || [50, 99].map(|percent| backlogs[backlogs.len() * percent / 100]);
                by_day.extend((!backlogs.is_empty()).then(percentiles));
            }
        }
        Ok(())
    }
}

impl Backlog {
    /// Whether the median device keeps up, and whether the 99th percentile does.
    pub fn keeps_up(&self) -> [bool; 2] {
        is_steady(&self.by_day, self.facts_a_day.into())
    }

    fn lines(&self) -> String {
        let Self { links, facts_a_day, percent_of_meetings_cut: cut, by_day, partial_by_day } = self;
        let line = |start: String, last: &[f64; 2], keeps_up: [bool; 2]| {
            let cell =
                |(facts, keeps_up)| format!(" {facts:9} {:7}", if keeps_up { "steady" } else { "growing" });
            start + last.iter().zip(keeps_up).map(cell).join("").trim_end() + "\n"
        };
        let of_region = f64::from(*facts_a_day) / f64::from(REGIONS);
        let whole = by_day
            .last()
            .map(|last| line(format!("{links:9} {facts_a_day:11} {cut:12.1}%"), last, self.keeps_up()));
        let partial = partial_by_day.last().map(|last| {
            line(
                format!("{:35}", "  partial, in their own region"),
                last,
                is_steady(partial_by_day, of_region),
            )
        });
        whole.into_iter().chain(partial).collect()
    }
}

fn is_steady(by_day: &[[f64; 2]], facts_a_day: f64) -> [bool; 2] {
    let later = &by_day[(by_day.len() - 1) / 2..];
    let made = facts_a_day * (later.len() - 1) as f64;
    [0, 1].map(|rank| later[later.len() - 1][rank] - later[0][rank] < STEADY_GROWTH * made)
}

impl Forecast {
    pub fn summary(&self) -> String {
        let mut text = format!("{} devices, {} days, {} meetings\n", self.devices, self.days, self.meetings);
        if self.whole != Whole::All {
            let costs = if self.partial_costs.is_empty() {
                "are assumed to be a whole one's"
            } else {
                "were measured"
            };
            text += &format!("whole: {}. A partial device's costs {costs}\n", self.whole);
        }
        for (whom, reach) in
            [("always on", &self.reach_among_those_always_on), ("in all", &self.reach_among_all)]
        {
            text += &format!("hours for a revocation to reach the {} devices {whom}:\n", reach.devices);
            for (share, hours) in [
                ("50%", reach.hours_to_half),
                ("99%", reach.hours_to_99_percent),
                ("all", reach.hours_to_all),
            ] {
                text += &format!("  {share}: {}\n", hours.describe(1).unwrap_or_default());
            }
        }
        text += "backlog at the end, among those always on:\nlinks     facts a day  meetings cut     median device   99th percentile\n";
        text + &self.backlogs.iter().map(Backlog::lines).join("")
    }

    pub fn plot(&self) -> Result<String> {
        let curves = [
            ("devices always on", &self.reach_among_those_always_on),
            ("all devices", &self.reach_among_all),
        ];
        lines(
            "hours since the revocation",
            "% reached, on average",
            &curves.map(|(name, reach)| (name, reach.curve.clone())),
        )
    }
}

#[cfg(test)]
#[test]
fn a_small_fleet_keeps_up_with_a_trickle_of_facts() {
    let costs = [LinkKind::Standard, LinkKind::Weak].map(|radio| LinkCosts {
        link: radio.shape(),
        fixed_ms: 100.0,
        ms_per_fact: 1.0,
        median_revoked_ms: Some(100.0),
    });
    for devices in [2, 40] {
        let parameters = Parameters {
            devices,
            days: 6,
            rates: vec![1000],
            links: vec![Links::Standard],
            whole: Whole::All,
            seed: 1,
        };
        assert!(parameters.simulate(&costs, &[]).unwrap().backlogs[0].keeps_up()[0], "{devices} devices");
    }
}
