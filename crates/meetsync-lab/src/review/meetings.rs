//! How the meetings went.

use std::collections::BTreeMap;
use std::fmt::Display;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::merged::{Fate, Loss, Merged};
use super::{Rows, Tally, count, rounded};
use crate::distributed::history::Held;
use crate::history::floor_ms;
use crate::report::{Distribution, LARGE_DIFFERENCE, median};
use crate::scenario::Outcome;
use crate::schedule::is_long_enough;
use crate::script::Meeting;

/// The least number of differing facts in each class of meetings.
const SIZES: [u64; 7] = [0, 1, 30, 100, 300, 1000, 3000];
/// The curves stop here, in round trips or floors.
pub const CURVE_ENDS: f64 = 10.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Meetings {
    pub scheduled: u64,
    pub outcomes: BTreeMap<Outcome, usize>,
    pub lost: BTreeMap<Loss, usize>,
    /// Those held in which a side had some of a flood.
    pub flooded: BTreeMap<Outcome, usize>,
    /// Of those whose link lasted twice the floor, or that were lost for no known reason.
    pub finished_with_twice_the_time: Tally,
    /// Over the meetings that carried a revocation; then over those of at least 10 round trips.
    pub revoked_round_trips: Distribution,
    pub revoked_round_trips_if_long: Distribution,
    /// Over the meetings with at least 100 differing facts and twice the floor.
    pub synced_over_floor: Distribution,
    /// How long after its time in the timetable a link came up.
    pub late_ms: Distribution,
    pub by_size: Vec<Class>,
    pub by_link: Vec<LinkCosts>,
    /// The percentage of meetings within so many round trips, and so many floors.
    pub revoked_curve: Vec<(f64, f64)>,
    pub synced_curve: Vec<(f64, f64)>,
}

/// The meetings with a like number of differing facts, other than refused ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Class {
    pub differing: String,
    pub outcomes: BTreeMap<Outcome, usize>,
    pub finished_with_twice_the_time: Tally,
    /// Of the complete ones with no flood.
    pub median_bytes: Option<f64>,
}

/// What a simulation needs to know of a link. Meetings with a flood are left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkCosts {
    pub link: crate::link::Shape,
    /// The line through the complete meetings' times to sync, by least squares.
    pub fixed_ms: f64,
    pub ms_per_fact: f64,
    pub median_revoked_ms: Option<f64>,
}

#[derive(Clone, Copy)]
struct Met<'a> {
    plan: &'a Meeting,
    held: Held,
}

impl Met<'_> {
    fn floor_ms(&self) -> f64 {
        floor_ms(self.plan.link, self.held.differing)
    }

    fn had_twice_the_time(&self) -> bool {
        self.plan.limit.as_secs_f64() * 1e3 >= 2.0 * self.floor_ms()
    }

    fn revoked_round_trips(&self) -> Option<f64> {
        Some(f64::from(self.held.revoked_ms?) / self.plan.link.rtt_ms?)
    }
}

impl Meetings {
    pub fn of(merged: &Merged) -> Self {
        let (held, lost): (Vec<Met>, Vec<Loss>) =
            merged.meetings().partition_map(|(_, plan, fate)| match fate {
                Fate::Held(held) => itertools::Either::Left(Met { plan, held }),
                Fate::Lost(loss) => itertools::Either::Right(loss),
            });
        // A refused meeting owes nobody anything.
        let owed = || held.iter().filter(|met| met.held.outcome != Outcome::Refused);
        let carriers = || owed().filter(|met| met.held.carried > 0);
        let long = carriers().filter(|met| is_long_enough(met.plan.limit.as_secs_f64(), met.plan.link));
        let revoked = carriers().map(Met::revoked_round_trips).collect_vec();
        let large = owed().filter(|met| met.held.differing >= LARGE_DIFFERENCE && met.had_twice_the_time());
        let synced = large.map(|met| Some(f64::from(met.held.synced_ms?) / met.floor_ms())).collect_vec();
        let mut finished = finished_with_twice_the_time(owed());
        finished.of += lost.iter().filter(|&&loss| loss == Loss::Unexplained).count() as u64;
        let links = held.iter().map(|met| met.plan.link).unique_by(ToString::to_string);
        Self {
            scheduled: (held.len() + lost.len()) as u64,
            outcomes: held.iter().counts_by(|met| met.held.outcome).into_iter().collect(),
            flooded: held
                .iter()
                .filter(|met| met.held.is_flooded)
                .counts_by(|met| met.held.outcome)
                .into_iter()
                .collect(),
            lost: lost.into_iter().counts().into_iter().collect(),
            finished_with_twice_the_time: finished,
            revoked_round_trips_if_long: Distribution::of(long.map(Met::revoked_round_trips)),
            late_ms: Distribution::of(held.iter().map(|met| Some(met.held.late_ms.into()))),
            by_size: (0..SIZES.len()).map(|class| Class::of(class, owed())).collect(),
            by_link: links.map(|link| LinkCosts::of(link, owed())).collect(),
            revoked_curve: curve(&revoked),
            synced_curve: curve(&synced),
            revoked_round_trips: Distribution::of(revoked),
            synced_over_floor: Distribution::of(synced),
        }
    }

    pub fn held(&self) -> usize {
        self.outcomes.values().sum()
    }

    pub fn rows(&self) -> Rows {
        let rows = [
            ("meetings held", list(&self.outcomes)),
            ("of those, beside a flood", list(&self.flooded)),
            ("meetings lost", list(&self.lost)),
            ("to revocation, in round trips", self.revoked_round_trips.describe(2)),
            ("the same, if the link lasted 10", self.revoked_round_trips_if_long.describe(2)),
            ("to sync 100+ facts, in floors", self.synced_over_floor.describe(2)),
            ("link-up late by, in ms", self.late_ms.describe(0)),
        ];
        rows.into_iter().filter_map(|(label, value)| Some((label.into(), value?))).collect()
    }
}

impl Class {
    fn of<'a>(class: usize, all: impl Iterator<Item = &'a Met<'a>>) -> Self {
        let (least, next) = (SIZES[class], SIZES.get(class + 1).copied());
        let these =
            all.filter(|met| (least..next.unwrap_or(u64::MAX)).contains(&met.held.differing)).collect_vec();
        let plain = these.iter().filter(|met| met.held.outcome == Outcome::Complete && !met.held.is_flooded);
        Self {
            differing: match next {
                Some(1) => "0".into(),
                Some(next) => format!("{least} to {}", next - 1),
                None => format!("{least} or more"),
            },
            outcomes: these.iter().counts_by(|met| met.held.outcome).into_iter().collect(),
            finished_with_twice_the_time: finished_with_twice_the_time(these.iter().copied()),
            median_bytes: median(plain.map(|met| met.held.bytes as f64)),
        }
    }
}

impl LinkCosts {
    fn of<'a>(link: crate::link::Shape, all: impl Iterator<Item = &'a Met<'a>>) -> Self {
        let these =
            all.filter(|met| met.plan.link == link && !met.held.is_flooded).map(|met| met.held).collect_vec();
        let synced = these.iter().filter(|held| held.differing > 0);
        let points =
            synced.filter_map(|held| Some((held.differing as f64, f64::from(held.synced_ms?)))).collect_vec();
        let mean = |value: &dyn Fn(&(f64, f64)) -> f64| {
            points.iter().map(value).sum::<f64>() / points.len().max(1) as f64
        };
        let (facts, ms) = (mean(&|point| point.0), mean(&|point| point.1));
        let slope =
            mean(&|(x, y)| (x - facts) * (y - ms)) / mean(&|(x, _)| (x - facts).powi(2)).max(f64::EPSILON);
        let revoked = these.iter().filter(|held| held.carried > 0).map(|held| held.revoked_ms.map(f64::from));
        Self {
            link,
            fixed_ms: rounded(ms - slope * facts),
            ms_per_fact: rounded(slope),
            median_revoked_ms: Distribution::of(revoked).p50,
        }
    }
}

fn list(counts: &BTreeMap<impl Display, usize>) -> Option<String> {
    (!counts.is_empty())
        .then(|| counts.iter().map(|(what, &n)| format!("{} {what}", count(n as u64))).join(", "))
}

fn finished_with_twice_the_time<'a>(all: impl Iterator<Item = &'a Met<'a>>) -> Tally {
    all.filter(|met| met.had_twice_the_time()).map(|met| met.held.outcome.is_synced()).collect()
}

/// A miss keeps the curve short of 100%.
fn curve(samples: &[Option<f64>]) -> Vec<(f64, f64)> {
    let hits = samples.iter().flatten().copied().sorted_by(f64::total_cmp).collect_vec();
    let percent =
        |within| 100.0 * hits.partition_point(|&hit| hit <= within) as f64 / samples.len().max(1) as f64;
    (0..=200).map(|step| CURVE_ENDS * f64::from(step) / 200.0).map(|x| (x, rounded(percent(x)))).collect()
}
