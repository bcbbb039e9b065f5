//! One more fact in the busiest team, and then one question about that team.
//!
//! Each question follows a new fact, so that no remembered answer can serve. All stores take turns.

use anyhow::{Result, ensure};
use clap::ValueEnum;
use meetsync::fact::{Role, Scope};
use rand::seq::IndexedRandom;

use super::{Args, GROWTH};
use crate::bench::embedded::Embedded;
use crate::bench::ground::{Batch, Ground};
use crate::bench::table::{Table, Target, number};
use crate::bench::usage::{Cost, timed};
use crate::bench::{Bench, largest, median};
use crate::catalog::{EnrollmentTerms, Says};
use crate::world::{FloodShape, Member};

#[derive(Clone, Copy, Debug, ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Flood {
    Enrollments,
    /// By the team's own admin, so that each new fact lies in the full subtree. It is not revoked
    OwnAdmin,
    Sybils,
    Revocations,
    Rosters,
    /// Two rosters of each version
    ConflictingRosters,
    /// Admins who each sign one roster
    Signers,
    /// Likewise, and two sign each version
    ConflictingSigners,
}

struct Subject {
    store: Embedded,
    /// Of the team's last honest roster.
    version: u64,
    facts: Vec<Cost>,
    questions: Vec<Cost>,
}

pub fn measure(bench: &Bench, small: &mut Ground, large: &mut Ground, args: &Args) -> Result<Table> {
    let mut table = Table::new(
        format!(
            "One more fact, then \"may this key act for the team?\". Medians in µs of CPU, beside a store that took \
             turns with it:\nthe small one, or the large one without the flood of {}.",
            number(args.flood.into())
        ),
        ["store", "fact", "by the clock", "question", "first", "slowest later", "fact ×", "question ×"],
    );
    let (mut little, mut plain) = (Subject::new(bench, small)?, Subject::new(bench, large)?);
    for turn in 0..args.repeats {
        little.sample(small, turn)?;
        plain.sample(large, turn)?;
    }
    little.row(format!("{} facts", number(args.small.into())), None, &mut table);
    plain.row(format!("{} facts", number(args.facts.into())), Some(&little), &mut table);

    for &kind in &args.floods {
        eprintln!("measuring: a flood of {kind}");
        let (mut plain, mut flooded) = (Subject::new(bench, large)?, Subject::new(bench, large)?);
        let (standby, enrollment) = standby_admin(large, &kind.to_string());
        flooded.store.commit(&enrollment)?;
        let is_own = matches!(kind, Flood::OwnAdmin);
        let flooder = if is_own { large.world.teams[0].devices[0] } else { standby };
        flooded.store.load(&flood(large, flooder, kind, args.flood))?;
        for is_revoked in [false, true].into_iter().take(if is_own { 1 } else { 2 }) {
            if is_revoked {
                flooded.store.commit(&large.revocation(flooder))?;
            }
            for turn in 0..args.repeats {
                plain.sample(large, turn)?;
                flooded.sample(large, turn)?;
            }
            flooded.check_roster(large)?;
            flooded.row(
                format!("+ {kind}{}", if is_revoked { ", revoked" } else { "" }),
                Some(&plain),
                &mut table,
            );
            [&mut plain, &mut flooded].into_iter().for_each(Subject::forget_samples);
        }
    }
    Ok(table)
}

/// A second admin of the busiest team, so that the team goes on after that one is revoked.
pub fn standby_admin(ground: &mut Ground, name: &str) -> (Member, Batch) {
    let (team, catalog) = (&ground.world.teams[0], &mut ground.catalog);
    let enrollment = catalog[team.devices[0].enrollment];
    let coordinator = Member { key: enrollment.author, enrollment: enrollment.via };
    let grant = EnrollmentTerms::unguarded(catalog.keys.named(name), Role::Admin, team.scope);
    (coordinator.enrolls(catalog, enrollment.date, grant), ground.sign())
}

fn flood(ground: &mut Ground, by: Member, kind: Flood, count: u32) -> Batch {
    match kind {
        Flood::Enrollments | Flood::OwnAdmin => ground.flood(by, FloodShape::Enrollments, count, None),
        Flood::Sybils => ground.flood(by, FloodShape::Sybils, count, None),
        Flood::Revocations => ground.flood(by, FloodShape::Revocations, count, None),
        Flood::Rosters => ground.flood(by, FloodShape::Rosters, count, None),
        Flood::ConflictingRosters => conflicting_rosters(ground, by, count / 2),
        Flood::Signers => signers(ground, by, count / 2, 1),
        Flood::ConflictingSigners => signers(ground, by, count / 2, 2),
    }
}

fn conflicting_rosters(ground: &mut Ground, by: Member, versions: u32) -> Batch {
    let mut pairs = ground.flood(by, FloodShape::Rosters, versions, None);
    let alone = ground.catalog.list([by.key]);
    let rivals = ground.flood(by, FloodShape::Rosters, versions, Some(alone));
    pairs.facts |= rivals.facts;
    pairs.bytes.extend(rivals.bytes);
    pairs
}

/// The first signer of each version lists the whole team, and a second lists only `by`.
fn signers(ground: &mut Ground, by: Member, count: u32, per_version: u32) -> Batch {
    let date = ground.tick();
    let (team, catalog) = (&ground.world.teams[0], &mut ground.catalog);
    let lists = [team.everyone, catalog.list([by.key])];
    for number in 0..count {
        let grant = EnrollmentTerms::unguarded(catalog.new_key(), Role::Admin, team.scope);
        let signer = by.enrolls(catalog, date, grant);
        let version = team.last_version + 1 + u64::from(number / per_version);
        let members = lists[(number % per_version) as usize];
        catalog.push(signer.signs(date, Says::Roster { team: team.scope, version, members }));
    }
    ground.sign()
}

impl Subject {
    fn new(bench: &Bench, ground: &Ground) -> Result<Self> {
        let (store, version) = (Embedded::new(bench, ground)?, ground.world.teams[0].last_version);
        Ok(Self { store, version, facts: Vec::new(), questions: Vec::new() })
    }

    /// A third of the facts are rosters, and half of the questions are about an outsider.
    fn sample(&mut self, ground: &mut Ground, turn: u32) -> Result<()> {
        let is_member = turn.is_multiple_of(2);
        let [sponsor, asked] = [0, usize::from(!is_member)].map(|team| {
            let devices = &ground.world.teams[team].devices;
            *devices.choose(&mut ground.random).unwrap_or(&devices[0])
        });
        let fact = if turn.is_multiple_of(3) { self.next_roster(ground) } else { ground.subkey(sponsor) };
        let (key, team) = (ground.catalog.keys.public(asked.key), team(ground)?);

        self.facts.push(timed(|| self.store.commit(&fact))?.1);
        let (is_allowed, cost) = timed(|| Ok(self.store.device.trust()?.looks_allowed(&key, &team)?))?;
        ensure!(is_allowed == is_member, "a wrong answer for {key} in {team}");
        self.questions.push(cost);
        self.store.settle()
    }

    fn next_roster(&mut self, ground: &mut Ground) -> Batch {
        self.version += 1;
        let (date, team) = (ground.tick(), &ground.world.teams[0]);
        let says = Says::Roster { team: team.scope, version: self.version, members: team.everyone };
        ground.catalog.push(team.devices[0].signs(date, says));
        ground.sign()
    }

    fn check_roster(&self, ground: &Ground) -> Result<()> {
        let expected = self.store.verdicts(ground).roster(ground.world.teams[0].scope).in_force;
        let found = self.store.device.trust()?.apparent_roster(&team(ground)?)?.map(|roster| roster.version);
        ensure!(found == expected.map(|(version, _)| version), "the wrong roster is in force: {found:?}");
        Ok(())
    }

    fn forget_samples(&mut self) {
        self.facts.clear();
        self.questions.clear();
    }

    fn row(&self, name: String, beside: Option<&Self>, table: &mut Table) {
        let cpu = |costs: &[Cost]| median(costs.iter().map(|cost| cost.cpu_ms * 1e3));
        let (fact, question) = (cpu(&self.facts), cpu(&self.questions));
        let ratios =
            beside.map_or([f64::NAN; 2], |easy| [fact / cpu(&easy.facts), question / cpu(&easy.questions)]);
        let clock = median(self.facts.iter().map(|cost| cost.wall_ms * 1e3));
        let mut questions = self.questions.iter().map(|cost| cost.cpu_ms * 1e3);
        let (first, slowest) = (questions.next().unwrap_or(f64::NAN), largest(questions));
        let target = beside.map_or(Target::None, |_| Target::at_most(GROWTH, &ratios));
        table.row(name, &[fact, clock, question, first, slowest, ratios[0], ratios[1]], target);
    }
}

pub fn team(ground: &Ground) -> Result<Scope> {
    Ok(ground.catalog[ground.world.teams[0].scope].parse()?)
}
