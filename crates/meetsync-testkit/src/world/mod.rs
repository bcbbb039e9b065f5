//! The history that every node holds at the start of a run.

mod filler;
mod flood;

use anyhow::{Result, ensure};
use meetsync::fact::limits::MAX_MEMBERS;
use meetsync::fact::{Date, Role};
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::catalog::{
    CHARTER, Catalog, EnrollmentTerms, Entry, FactRef, KeyRef, ListRef, MAX_FACTS, Says, ScopeRef,
};

pub use filler::{Filler, ZIPF_EXPONENT, revoke};
pub use flood::{FloodShape, Junk, flood};

/// Portable, so that a seed means the same on every machine.
pub type Random = rand_chacha::ChaCha8Rng;

/// Raise it with any change that makes the same [`WorldSpec`] give other facts.
pub const GENERATOR_VERSION: u32 = 2;

/// When every world ends and its scenario begins: 2026-01-01.
pub const START: Date = 1_767_225_600;
pub const DAY_S: f64 = 86_400.0;
pub const SECONDS_PER_FACT: f64 = DAY_S / 20_000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorldSpec {
    pub regions: u32,
    pub teams: u32,
    pub team_size: u32,
    pub facts: u32,
}

impl WorldSpec {
    pub fn label(self) -> String {
        format!("{}x{}x{}x{}", self.regions, self.teams, self.team_size, self.facts)
    }

    pub fn team_path(self, team: u32) -> String {
        format!("r{}/t{team}", team % self.regions)
    }

    /// The charter, and the enrollments of the coordinators and devices.
    fn founding_facts(self) -> u64 {
        1 + u64::from(self.regions) + u64::from(self.teams) * u64::from(self.team_size)
    }

    fn check(self) -> Result<()> {
        ensure!(self.regions > 0 && self.teams > 0, "a world needs at least one region and one team");
        ensure!(
            (1..=MAX_MEMBERS).contains(&(self.team_size as usize)),
            "team_size must be from 1 to {MAX_MEMBERS}, which is what a roster can list"
        );
        ensure!(
            self.founding_facts().max(self.facts.into()) <= u64::from(MAX_FACTS),
            "the world is too large; use a smaller one"
        );
        Ok(())
    }
}

/// How hard the filler is to pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// As scenarios have it: a team's rosters all list the same members, and facts come in the order of their dates.
    Tidy,
    /// Each roster replaces three members of the one before, and each fact comes up to a day after its date.
    Lifelike,
}

impl Style {
    pub fn roster_changes(self) -> u32 {
        if self == Self::Lifelike { 3 } else { 0 }
    }

    /// Turns the moments at which facts arrive into those at which they were signed.
    pub fn backdate(self, dates: &mut [Date], random: &mut Random) {
        if self == Self::Lifelike {
            dates.iter_mut().for_each(|date| *date -= random.random_range(0..DAY_S as Date));
        }
    }
}

#[derive(Clone, Copy)]
pub struct Member {
    pub key: KeyRef,
    pub enrollment: FactRef,
}

impl Member {
    pub fn signs(self, date: Date, says: Says) -> Entry {
        Entry { author: self.key, via: self.enrollment, date, says }
    }

    pub fn enrolls(self, catalog: &mut Catalog, date: Date, grant: EnrollmentTerms) -> Self {
        Self { key: grant.key, enrollment: catalog.push(self.signs(date, Says::Enrollment(grant))) }
    }
}

pub struct Team {
    pub scope: ScopeRef,
    /// The admin first.
    pub devices: Vec<Member>,
    pub everyone: ListRef,
    /// The version of its last roster in the world, from which scenarios count.
    pub last_version: u64,
}

/// A world in outline: who signs what, and when. Its facts are signed through the catalog.
pub struct World {
    pub spec: WorldSpec,
    pub style: Style,
    pub teams: Vec<Team>,
    /// The world is the catalog up to here.
    pub end: FactRef,
    /// When its charter was signed.
    pub founded: Date,
}

impl World {
    /// The world, a catalog that holds it unsigned, and the means to go on with its filler.
    pub fn plan(spec: WorldSpec) -> Result<(Self, Catalog, Filler)> {
        Self::plan_in(Style::Tidy, spec)
    }

    pub fn plan_in(style: Style, spec: WorldSpec) -> Result<(Self, Catalog, Filler)> {
        spec.check()?;
        let mut random = Random::from_seed(blake3::hash(spec.label().as_bytes()).into());
        let founding = spec.founding_facts() as u32;
        let filler_count = spec.facts.saturating_sub(founding).max(spec.teams);
        let before =
            |date: Date, facts: u32| date.saturating_sub((f64::from(facts) * SECONDS_PER_FACT) as Date);
        let settled = before(START, filler_count);
        let founded = before(settled, founding);

        let mut catalog = Catalog::new(&spec.label(), founded);
        let teams = found(spec, &mut catalog, dates(&mut random, founding, founded, settled));
        let mut filler = Filler::new(&teams);
        let mut dates = dates(&mut random, filler_count, settled, START);
        style.backdate(&mut dates, &mut random);
        filler.history(&mut catalog, &teams, &mut random, &dates, style.roster_changes());
        let teams = (teams.into_iter().zip(filler.versions()))
            .map(|(team, last_version)| Team { last_version, ..team })
            .collect();
        Ok((Self { spec, style, teams, end: catalog.end(), founded }, catalog, filler))
    }

    /// What a scenario calls version 0 of a team's roster.
    pub fn base_version(&self, team: u32) -> u64 {
        self.teams.get(team as usize).map_or(0, |team| team.last_version)
    }
}

/// `count` moments drawn independently, so that the gaps between them are irregular, in order.
pub fn dates(random: &mut Random, count: u32, from: Date, to: Date) -> Vec<Date> {
    let mut dates: Vec<Date> = (0..count).map(|_| random.random_range(from..=to)).collect();
    dates.sort_unstable();
    dates
}

/// Enrolls the coordinators and the teams.
fn found(spec: WorldSpec, catalog: &mut Catalog, dates: Vec<Date>) -> Vec<Team> {
    let mut dates = dates.into_iter();
    let mut enroll =
        |catalog: &mut Catalog, by: Member, grant| by.enrolls(catalog, dates.next().unwrap_or(START), grant);
    let root = Member { key: KeyRef::ROOTS[0], enrollment: CHARTER };
    let coordinators: Vec<Member> = (0..spec.regions)
        .map(|region| {
            let (key, scope) =
                (catalog.keys.named(&format!("c{region}")), catalog.scope(&format!("r{region}")));
            enroll(catalog, root, EnrollmentTerms::unguarded(key, Role::Admin, scope))
        })
        .collect();
    (0..spec.teams)
        .map(|team| {
            let scope = catalog.scope(&spec.team_path(team));
            let numbers = team * spec.team_size..(team + 1) * spec.team_size;
            let keys: Vec<KeyRef> = numbers.map(|number| catalog.keys.named(&format!("d{number}"))).collect();
            let guardians = catalog.list(keys.iter().skip(1).take(3).copied());
            let quorum = catalog[guardians].len().min(2) as u8;
            let grant = EnrollmentTerms {
                guardians,
                quorum,
                ..EnrollmentTerms::unguarded(keys[0], Role::Admin, scope)
            };
            let admin = enroll(catalog, coordinators[(team % spec.regions) as usize], grant);
            let others = keys[1..]
                .iter()
                .map(|&key| enroll(catalog, admin, EnrollmentTerms::unguarded(key, Role::Device, scope)));
            let devices = std::iter::once(admin).chain(others).collect();
            Team { scope, devices, everyone: catalog.list(keys), last_version: 0 }
        })
        .collect()
}
