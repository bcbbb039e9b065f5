//! The numbers by which meetings are judged.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Rows, count, rounded};
use crate::history::MeetingRecord;
use crate::link::Shape;
use crate::scenario::Outcome;

/// With fewer differing facts, the time to sync is mostly handshake.
const LARGE_DIFFERENCE: u64 = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figures {
    pub meetings: usize,
    pub outcomes: BTreeMap<Outcome, Share>,
    /// Of those whose link was to last twice the floor, or that were lost, how many were complete or partial.
    pub finished: Ratio,
    /// Over the meetings that carried a revocation.
    pub revoked_ms: Distribution,
    pub revoked_round_trips: Distribution,
    /// Over the meetings with at least 100 differing facts.
    pub synced_ms: Distribution,
    pub synced_over_floor: Distribution,
    pub median_facts_when_cut: Option<f64>,
    /// Over the complete meetings with no flood.
    pub median_bytes: Option<f64>,
    /// On the link, over the meetings that moved at least 100 facts.
    pub bytes_per_fact: Option<f64>,
    pub stored_bytes_per_fact: Option<f64>,
    /// The medians over complete meetings with nothing to exchange.
    pub idle_bytes: Option<f64>,
    pub idle_round_trips: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    pub count: usize,
    pub share: f64,
}

/// A miss ranks above every other sample, and a percentile that falls on one is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    pub samples: usize,
    pub misses: usize,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl Distribution {
    /// `None` is a miss. Percentiles are by nearest rank.
    pub fn of(samples: impl IntoIterator<Item = Option<f64>>) -> Self {
        let samples = Vec::from_iter(samples);
        let hits = samples.iter().flatten().copied().sorted_by(f64::total_cmp).collect_vec();
        let rank =
            |percent: usize| hits.get((samples.len() * percent).div_ceil(100).checked_sub(1)?).copied();
        Self {
            samples: samples.len(),
            misses: samples.len() - hits.len(),
            p50: rank(50),
            p99: rank(99),
            max: rank(100),
        }
    }

    pub fn percentiles(&self, decimals: usize) -> [String; 3] {
        [self.p50, self.p99, self.max]
            .map(|value| value.map_or("miss".into(), |value| format!("{value:.decimals$}")))
    }

    pub fn describe(&self, decimals: usize) -> Option<String> {
        let [p50, p99, max] = self.percentiles(decimals);
        let Self { samples, misses, .. } = self;
        (*samples > 0).then(|| format!("p50 {p50}, p99 {p99}, max {max} ({misses} of {samples} missed)"))
    }
}

fn carriers<'a>(meetings: &[&'a MeetingRecord]) -> impl Iterator<Item = &'a MeetingRecord> {
    meetings.iter().copied().filter(|meeting| meeting.is_carrier())
}

/// Each carrier's time to revocation, in round trips of its own link.
pub fn revoked_round_trips(meetings: &[&MeetingRecord]) -> Vec<Option<f64>> {
    carriers(meetings).filter_map(|m| m.round_trip_ms().map(|rtt| Some(m.revoked_ms? / rtt))).collect()
}

impl Figures {
    pub fn of(meetings: &[&MeetingRecord]) -> Self {
        let all = || meetings.iter().copied();
        let large = || all().filter(|m| m.differing >= LARGE_DIFFERENCE && m.outcome != Outcome::Refused);
        let idle = || all().filter(|m| m.differing == 0 && m.facts == 0 && m.outcome == Outcome::Complete);
        let per_fact = |bytes: fn(&MeetingRecord) -> u64| {
            let busy = all().filter(|m| m.facts >= LARGE_DIFFERENCE);
            let (bytes, facts) = busy.fold((0, 0), |sum, m| (sum.0 + bytes(m), sum.1 + m.facts));
            (facts > 0).then(|| bytes as f64 / facts as f64)
        };
        let share = |count| Share { count, share: count as f64 / meetings.len() as f64 };
        Self {
            meetings: meetings.len(),
            outcomes: all()
                .counts_by(|m| m.outcome)
                .into_iter()
                .map(|(outcome, n)| (outcome, share(n)))
                .collect(),
            finished: (all()
                .filter(|m| !m.was_held() || (m.had_twice_the_floor() && m.outcome != Outcome::Refused)))
            .map(|m| m.was_held() && m.outcome.is_synced())
            .collect(),
            median_bytes: median(
                all()
                    .filter(|m| m.outcome == Outcome::Complete && m.floods.is_empty())
                    .map(|m| m.bytes as f64),
            ),
            revoked_ms: Distribution::of(carriers(meetings).map(|m| m.revoked_ms)),
            revoked_round_trips: Distribution::of(revoked_round_trips(meetings)),
            synced_ms: Distribution::of(large().map(|m| m.synced_ms)),
            synced_over_floor: Distribution::of(
                large().filter_map(|m| m.floor_ms().map(|floor| Some(m.synced_ms? / floor))),
            ),
            median_facts_when_cut: median(
                all().filter(|m| m.outcome == Outcome::Cut).map(|m| m.facts as f64),
            ),
            bytes_per_fact: per_fact(|m| m.bytes),
            stored_bytes_per_fact: per_fact(|m| m.fact_bytes),
            idle_bytes: median(idle().map(|m| m.bytes as f64)),
            idle_round_trips: median(idle().filter_map(|m| Some(m.link_ms / m.round_trip_ms()?))),
        }
    }

    /// In words, less those for which there was no meeting.
    pub fn rows(&self) -> Rows {
        let outcome = |(outcome, Share { count, share }): (&Outcome, &Share)| {
            format!("{count} {outcome} ({:.1}%)", share * 100.0)
        };
        let bytes = self.bytes_per_fact.zip(self.stored_bytes_per_fact);
        let round_trips =
            self.idle_round_trips.map_or(String::new(), |trips| format!(", {trips:.2} round trips"));
        let rows = [
            ("meetings", Some(self.outcomes.iter().map(outcome).join(", "))),
            ("to revocation, in round trips", self.revoked_round_trips.describe(2)),
            ("to revocation, in ms", self.revoked_ms.describe(1)),
            ("to sync 100+ facts, in floors", self.synced_over_floor.describe(2)),
            ("to sync 100+ facts, in ms", self.synced_ms.describe(0)),
            (
                "facts moved when cut",
                self.median_facts_when_cut.map(|facts| format!("{facts} at the median")),
            ),
            (
                "bytes a fact",
                bytes.map(|(link, stored)| format!("{link:.0} on the link, {stored:.0} as stored")),
            ),
            ("with nothing to exchange", self.idle_bytes.map(|bytes| format!("{bytes} bytes{round_trips}"))),
        ];
        rows.into_iter().filter_map(|(label, value)| Some((label.into(), value?))).collect()
    }
}

/// So many of so many.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ratio {
    pub hits: u64,
    pub of: u64,
}

impl Ratio {
    /// None of none is 0.
    pub fn share(self) -> f64 {
        self.hits as f64 / self.of.max(1) as f64
    }
}

impl FromIterator<bool> for Ratio {
    fn from_iter<I: IntoIterator<Item = bool>>(all: I) -> Self {
        all.into_iter()
            .fold(Self::default(), |sum, hit| Self { hits: sum.hits + u64::from(hit), of: sum.of + 1 })
    }
}

impl std::fmt::Display for Ratio {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        // Rounded down, so that 100% means all.
        write!(f, "{} of {} ({:.3}%)", count(self.hits), count(self.of), (self.share() * 1e5).floor() / 1e3)
    }
}

/// What a forecast needs to know of a link. Meetings with a flood are left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkCosts {
    pub link: Shape,
    /// The line through the complete meetings' times to sync, by least squares.
    pub fixed_ms: f64,
    pub ms_per_fact: f64,
    pub median_revoked_ms: Option<f64>,
}

impl LinkCosts {
    pub fn of(link: Shape, meetings: &[&MeetingRecord]) -> Self {
        let is_plain = |m: &&MeetingRecord| {
            m.link == link && m.was_held() && m.floods.is_empty() && m.outcome != Outcome::Refused
        };
        let plain = meetings.iter().copied().filter(is_plain).collect_vec();
        let synced = plain.iter().filter(|m| m.differing > 0);
        let points = synced.filter_map(|m| Some((m.differing as f64, m.synced_ms?))).collect_vec();
        let (fixed_ms, ms_per_fact) = line_through(&points);
        Self {
            link,
            fixed_ms: rounded(fixed_ms),
            ms_per_fact: rounded(ms_per_fact),
            median_revoked_ms: Distribution::of(carriers(&plain).map(|m| m.revoked_ms)).p50,
        }
    }
}

/// By least squares: its value at 0, and its slope.
pub fn line_through(points: &[(f64, f64)]) -> (f64, f64) {
    let mean = |value: &dyn Fn(&(f64, f64)) -> f64| {
        points.iter().map(value).sum::<f64>() / points.len().max(1) as f64
    };
    let (mean_x, mean_y) = (mean(&|point| point.0), mean(&|point| point.1));
    let slope =
        mean(&|(x, y)| (x - mean_x) * (y - mean_y)) / mean(&|(x, _)| (x - mean_x).powi(2)).max(f64::EPSILON);
    (mean_y - slope * mean_x, slope)
}

pub fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    Distribution::of(values.into_iter().map(Some)).p50
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_miss_ranks_last_and_is_never_dropped() {
        let with_misses = |misses| Distribution::of((1..=100).map(|n| (n > misses).then_some(f64::from(n))));
        assert_eq!(
            with_misses(1),
            Distribution { samples: 100, misses: 1, p50: Some(51.0), p99: Some(100.0), max: None }
        );
        assert_eq!(with_misses(2).p99, None);
        assert_eq!(Distribution::of([]).p50, None);
    }
}
