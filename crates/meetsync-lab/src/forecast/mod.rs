//! Weeks, and fleets, too large to run: the generator's contacts, with a real run's costs for a meeting.

mod datagrams;
mod heads;
mod holdings;
mod keeping;
mod model;
mod news;
mod replay;
mod revocations;
mod trial;
mod waits;

use anyhow::{Result, ensure};
use itertools::Itertools;
use rayon::prelude::*;
use serde::Serialize;

use crate::link::Shape;
use crate::progress;
use crate::report::plots::lines;
use crate::schedule::{Camps, Contact, HOUR_S, LinkKind, REGIONS};
pub use datagrams::DatagramParameters;
use keeping::{Regions, Whole};
pub use model::Costs;
pub use replay::Totals;
use revocations::{Reach, Revocations};
use trial::Trial;
use waits::Waits;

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
    /// Who keeps every fact. The other drivers and depots keep their camp's regions, and the phones their own
    #[arg(long, default_value = "all")]
    pub whole: Whole,
    /// How many meetings there are, as a multiple of the usual number
    #[arg(long, default_value_t = 1.0)]
    pub tempo: f64,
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
    pub costs: Costs,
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
    pub waits: Waits,
}

impl Parameters {
    pub fn simulate(&self, costs: Costs) -> Result<Forecast> {
        ensure!(
            self.devices >= 2 && !self.rates.contains(&0),
            "it takes two devices at least, and rates above 0"
        );
        ensure!(self.tempo > 0.0 && self.tempo <= 100.0, "--tempo must be above 0 and at most 100");
        let hours = self.days as usize * 24;
        let mut camps = Camps::new(self.devices, self.seed);
        let trial = |(&links, &facts_a_day)| Trial::new(self, &camps, links, facts_a_day);
        let mut trials: Vec<_> = self.links.iter().cartesian_product(&self.rates).map(trial).try_collect()?;
        let keeps = self.whole.keeps(&camps);
        let (mut revocations, mut meetings) = (Revocations::new(&camps, self.days), 0);
        let bar = progress::bar("simulating hours", hours);
        for hour in 0..hours {
            let contacts = camps.contacts(hour as f64 * HOUR_S..(hour + 1) as f64 * HOUR_S, self.tempo);
            for contact in &contacts {
                let is_partial = contact.sides.iter().any(|&side| keeps[side as usize] != Regions::ALL);
                revocations.meet(contact, costs.capacity(contact.link.shape(), contact.seconds, is_partial)?);
            }
            trials.par_iter_mut().try_for_each(|trial| trial.play(hour, &contacts, &camps, &costs))?;
            meetings += contacts.len() as u64;
            bar.inc(1);
        }
        let [reach_among_those_always_on, reach_among_all] = revocations.reach();
        Ok(Forecast {
            devices: self.devices,
            days: self.days,
            meetings,
            whole: self.whole,
            costs,
            reach_among_those_always_on,
            reach_among_all,
            backlogs: trials.into_iter().map(Trial::conclude).collect(),
        })
    }
}

impl Links {
    fn of(self, contact: &Contact) -> Shape {
        let radio = match self {
            Self::Standard => LinkKind::Standard,
            Self::Weak => LinkKind::Weak,
            Self::Poor => LinkKind::Poor,
            Self::Mixed => contact.link,
        };
        radio.shape()
    }
}

impl Backlog {
    /// Whether the median device keeps up, and whether the 99th percentile does.
    pub fn keeps_up(&self) -> [bool; 2] {
        is_steady(&self.by_day, self.facts_a_day.into())
    }

    fn lines(&self) -> String {
        let Self { links, facts_a_day, percent_of_meetings_cut: cut, by_day, partial_by_day, waits } = self;
        let line = |start: String, last: &[f64; 2], keeps_up: [bool; 2]| {
            let cell =
                |(facts, keeps_up)| format!(" {facts:9} {:7}", if keeps_up { "steady" } else { "growing" });
            start + last.iter().zip(keeps_up).map(cell).join("").trim_end() + "\n"
        };
        let of_region = f64::from(*facts_a_day) / f64::from(REGIONS);
        let start = format!("{links:9} {facts_a_day:11} {cut:12.1}%");
        let whole = by_day.last().map_or(format!("{start}\n"), |last| line(start, last, self.keeps_up()));
        let partial = partial_by_day.last().map(|last| {
            line(format!("{:35}", "  partial, in what they keep"), last, is_steady(partial_by_day, of_region))
        });
        format!("{whole}{}{waits}", partial.unwrap_or_default())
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
            let costs = if self.costs.partial_link_costs.is_empty() {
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
mod tests {
    use super::*;
    use crate::report::LinkCosts;

    fn forecast(devices: u32, facts_a_day: u32, whole: Whole) -> Backlog {
        let link_costs = [LinkKind::Standard, LinkKind::Weak].map(|radio| LinkCosts {
            link: radio.shape(),
            fixed_ms: 100.0,
            ms_per_fact: 1.0,
            median_revoked_ms: Some(100.0),
        });
        let (rates, links) = (vec![facts_a_day], vec![Links::Standard]);
        let parameters = Parameters { devices, days: 6, rates, links, whole, tempo: 1.0, seed: 1 };
        let costs = Costs { link_costs: link_costs.into(), partial_link_costs: Vec::new() };
        parameters.simulate(costs).unwrap().backlogs.remove(0)
    }

    #[test]
    fn a_small_fleet_keeps_up_with_a_trickle_of_facts() {
        for devices in [2, 40] {
            assert!(forecast(devices, 1000, Whole::All).keeps_up()[0], "{devices} devices");
        }
    }

    #[test]
    fn in_a_surge_whole_devices_fall_behind_and_partial_ones_keep_up_while_rosters_reach_both() {
        let [whole, partial] = [Whole::All, Whole::None].map(|whole| forecast(800, 300_000, whole));
        assert!(!whole.keeps_up()[0]);
        assert!(partial.partial_by_day[5][0] < whole.by_day[5][0] / 20.0, "{partial:?}");
        for Backlog { waits, .. } in [whole, partial] {
            let hours = waits.hours_for_a_roster.unwrap();
            assert!(
                hours <= waits.ideal_hours_for_a_roster.unwrap() && waits.percent_refused < 0.5,
                "{waits}"
            );
        }
    }
}
