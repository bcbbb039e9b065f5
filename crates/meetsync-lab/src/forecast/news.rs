//! The facts that a forecast signs: a sample of the lab's everyday mix, each standing for many.

use itertools::Itertools;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};

use super::keeping::Regions;
use crate::schedule::{Camps, DeviceNumber, TEAM_SIZE, region_of};
use crate::world::{DAY_S, Random, ZIPF_EXPONENT};

/// Of all facts. The rest enroll subkeys.
const SHARE_OF_ROSTERS: f64 = 0.3;
const SHARE_OF_REVOCATIONS: f64 = 0.1;
const HISTORY_PARCELS_A_DAY: f64 = 4000.0;
const REVOCATION_PARCELS_A_DAY: f64 = 1000.0;
/// The heads of so many teams of each region are followed, or of all if there are fewer.
const FOLLOWED_TEAMS: u32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A new roster of the region's followed team of that number.
    Head(usize),
    Revocation,
    History,
}

#[derive(Clone, Copy)]
pub struct Signing {
    pub at_s: f64,
    pub by: DeviceNumber,
    pub kind: Kind,
}

impl Signing {
    pub fn region(&self) -> usize {
        region_of(self.by) as usize
    }
}

pub struct News {
    /// In order of time.
    pub signings: Vec<Signing>,
    pub followed_in_a_region: usize,
    pub teams_per_followed: f64,
    pub facts_per_revocation_parcel: f64,
    pub facts_per_history_parcel: f64,
}

impl News {
    /// A team's admin signs its rosters, and any member its other facts. A device that is off signs nothing.
    pub fn draw(camps: &Camps, days: u32, facts_a_day: f64, seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        let (teams, regions) = (camps.devices().div_ceil(TEAM_SIZE), Regions::COUNT as u32);
        let busyness = (1..=teams).map(|rank| f64::from(rank).powf(-ZIPF_EXPONENT)).collect_vec();
        let by_busyness = WeightedIndex::new(&busyness).expect("there is a team");
        // From the middle of each stretch of the ranking, so that the few busiest teams stand for no others.
        let stride = teams.div_ceil(regions).div_ceil(FOLLOWED_TEAMS);
        let followed = |team: u32| (team / regions % stride == stride / 2).then_some(team / regions / stride);
        let revocations_a_day = facts_a_day * SHARE_OF_REVOCATIONS;
        let history_a_day = facts_a_day - revocations_a_day;
        let parcels =
            [revocations_a_day.min(REVOCATION_PARCELS_A_DAY), history_a_day.min(HISTORY_PARCELS_A_DAY)];
        let mut signings = Vec::new();
        let rates = [(None, facts_a_day * SHARE_OF_ROSTERS)]
            .into_iter()
            .chain([Some(Kind::Revocation), Some(Kind::History)].into_iter().zip(parcels));
        for (kind, a_day) in rates {
            for _ in 0..(a_day * f64::from(days)) as u64 {
                let at_s = random.random_range(0.0..f64::from(days) * DAY_S);
                let signing = loop {
                    let team = random.sample(&by_busyness) as u32;
                    let members = team * TEAM_SIZE..((team + 1) * TEAM_SIZE).min(camps.devices());
                    let (by, kind) = match kind {
                        Some(kind) => (random.random_range(members), Some(kind)),
                        None => (members.start, followed(team).map(|number| Kind::Head(number as usize))),
                    };
                    if camps.is_on(by, at_s) {
                        break kind.map(|kind| Signing { at_s, by, kind });
                    }
                };
                signings.extend(signing);
            }
        }
        signings.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        Self {
            signings,
            followed_in_a_region: FOLLOWED_TEAMS as usize,
            teams_per_followed: f64::from(stride),
            facts_per_revocation_parcel: revocations_a_day / parcels[0],
            facts_per_history_parcel: history_a_day / parcels[1],
        }
    }

    pub fn regions_of(&self, kind: Kind) -> impl Iterator<Item = usize> {
        self.signings.iter().filter(move |signing| signing.kind == kind).map(Signing::region)
    }
}
