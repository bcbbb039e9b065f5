//! The first question after a restart, about a team whose stolen admin has used up its allowance on making the
//! search for the roster long. All that it signs lies above the team's last honest roster, which stays in force.

use anyhow::{Result, ensure};
use clap::ValueEnum;
use meetsync::fact::limits::MAX_CHAIN;
use meetsync::fact::{Date, Role};

use super::Args;
use super::growth::{standby_admin, team};
use crate::bench::embedded::Embedded;
use crate::bench::ground::Ground;
use crate::bench::table::{Table, Target, number};
use crate::bench::usage::{Cost, timed};
use crate::bench::{Bench, largest, median};
use crate::catalog::{Catalog, EnrollmentTerms, ListRef, Says, ScopeRef};
use crate::world::{self, Member};

const LIMIT_MS: f64 = 100.0;
const RESTARTS: usize = 5;
/// One admin of [`Shape::ManySigners`] for each so many bytes of the allowance: about 3,000 in all.
const BYTES_PER_SIGNER: u64 = 22_000;
const VERSIONS_PER_BATCH: u64 = 8192;

#[derive(Clone, Copy, Debug, ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Shape {
    /// The thief signs the two smallest rosters of each version
    OneSigner,
    /// Thousands of admins below it take turns, so that every conflict is between two of them
    ManySigners,
    /// Likewise, at the end of the longest chain, and one of the two signs its roster twice
    DeepRepeats,
    /// Each roster has an admin of its own
    SignerEach,
    /// Likewise, at the end of the longest chain
    DeepSigners,
    /// Each roster has an admin of its own, whom the thief has revoked
    RevokedSigners,
    /// Each version has a roster by the thief, one by a new admin, and one by a revoked admin
    Interleaved,
}

pub fn measure(bench: &Bench, ground: &mut Ground, args: &Args) -> Result<Table> {
    let mut table = Table::new(
        format!(
            "The first question after a restart, when the team's stolen admin has signed {} bytes.\n\
             Medians of {RESTARTS} restarts, in ms of CPU.",
            number(args.allowance as f64)
        ),
        ["shape", "facts", "first", "slowest", "by the clock", "second", "first, once revoked"],
    );
    for &shape in &args.shapes {
        eprintln!("measuring: an allowance spent on {shape}");
        let mut store = Embedded::new(bench, ground)?;
        let (stolen, enrollment) = standby_admin(ground, &format!("{shape} thief"));
        store.commit(&enrollment)?;
        let facts = spend(args.allowance, shape, stolen, ground, &mut store)?;

        let (mut first, mut second) = (Vec::new(), Vec::new());
        for _ in 0..RESTARTS {
            store = store.restart()?;
            first.push(ask(&store, ground)?);
            second.push(ask(&store, ground)?);
        }
        store.commit(&ground.revocation(stolen))?;
        let once_revoked = ask(&store.restart()?, ground)?.cpu_ms;

        let cpu = |costs: &[Cost]| median(costs.iter().map(|cost| cost.cpu_ms));
        let slowest = largest(first.iter().map(|cost| cost.cpu_ms));
        let clock = median(first.iter().map(|cost| cost.wall_ms));
        let figures = [facts as f64, cpu(&first), slowest, clock, cpu(&second), once_revoked];
        table.row(shape, &figures, Target::at_most(LIMIT_MS, &[slowest]));
    }
    Ok(table)
}

/// Times one question about a member, and checks the roster that it rests on.
fn ask(store: &Embedded, ground: &Ground) -> Result<Cost> {
    let (busiest, name) = (&ground.world.teams[0], team(ground)?);
    let key = ground.catalog.keys.public(busiest.devices[1].key);
    let (is_allowed, cost) = timed(|| Ok(store.device.trust()?.looks_allowed(&key, &name)?))?;
    let expected = store.verdicts(ground).roster(busiest.scope).in_force.map(|(version, _)| version);
    let found = store.device.trust()?.apparent_roster(&name)?.map(|roster| roster.version);
    ensure!(is_allowed && found == expected, "the wrong roster is in force: {found:?}");
    Ok(cost)
}

/// Stores version after version until one more would pass the allowance. Returns how many facts that made.
fn spend(
    allowance: u64,
    shape: Shape,
    stolen: Member,
    ground: &mut Ground,
    store: &mut Embedded,
) -> Result<u64> {
    let (held, mut left) = (store.held.len(), allowance);
    let mut thief = Thief::new(shape, stolen, allowance, ground);
    let mut store_signed = |ground: &mut Ground| {
        let batch = ground.sign();
        store.load(&batch).map(|()| ground.catalog.bytes_of(&batch.facts))
    };
    left = left.saturating_sub(store_signed(ground)?);
    let mut versions = 1;
    while versions > 0 {
        (0..versions).for_each(|_| thief.sign_next_version(&mut ground.catalog));
        let bytes = store_signed(ground)?;
        left = left.saturating_sub(bytes);
        // Half of what seems to fit, since higher numbers may take more room.
        versions = (left * versions / bytes / 2).min(VERSIONS_PER_BATCH);
    }
    Ok(store.held.len() - held)
}

struct Thief {
    shape: Shape,
    /// The stolen admin, or the last of a chain below it.
    admin: Member,
    /// The admins who take turns.
    signers: Vec<Member>,
    team: ScopeRef,
    version: u64,
    date: Date,
}

impl Thief {
    fn new(shape: Shape, admin: Member, allowance: u64, ground: &mut Ground) -> Self {
        let (date, team, catalog) = (ground.tick(), &ground.world.teams[0], &mut ground.catalog);
        let mut thief =
            Self { shape, admin, signers: Vec::new(), team: team.scope, version: team.last_version, date };
        if matches!(shape, Shape::DeepRepeats | Shape::DeepSigners) {
            // A root, a coordinator and the stolen admin are on the chain already.
            (3..MAX_CHAIN).for_each(|_| thief.admin = thief.new_admin(catalog));
        }
        if matches!(shape, Shape::ManySigners | Shape::DeepRepeats) {
            thief.signers = (0..2 + allowance / BYTES_PER_SIGNER).map(|_| thief.new_admin(catalog)).collect();
        }
        thief
    }

    fn sign_next_version(&mut self, catalog: &mut Catalog) {
        self.version += 1;
        let taking_turn = |ahead| self.signers[(self.version as usize + ahead) % self.signers.len()];
        let signers = match self.shape {
            Shape::OneSigner => vec![self.admin; 2],
            Shape::ManySigners => vec![taking_turn(0), taking_turn(1)],
            Shape::DeepRepeats => vec![taking_turn(0), taking_turn(1), taking_turn(0)],
            Shape::SignerEach | Shape::DeepSigners => vec![self.new_admin(catalog), self.new_admin(catalog)],
            Shape::RevokedSigners => vec![self.revoked_admin(catalog)],
            Shape::Interleaved => vec![self.admin, self.new_admin(catalog), self.revoked_admin(catalog)],
        };
        let lists = [ListRef::EMPTY, catalog.list([self.admin.key])];
        for (turn, signer) in (0..).zip(signers) {
            let says =
                Says::Roster { team: self.team, version: self.version, members: lists[turn as usize % 2] };
            // The date keeps a repeat from being the same fact.
            catalog.push(signer.signs(self.date + turn, says));
        }
    }

    fn new_admin(&self, catalog: &mut Catalog) -> Member {
        let grant = EnrollmentTerms::unguarded(catalog.new_key(), Role::Admin, self.team);
        self.admin.enrolls(catalog, self.date, grant)
    }

    /// It gets a name, since the lab's own verdicts take no account of revoked keys that have none.
    fn revoked_admin(&self, catalog: &mut Catalog) -> Member {
        let key = catalog.keys.named(&format!("{} {}", self.shape, self.version));
        let admin =
            self.admin.enrolls(catalog, self.date, EnrollmentTerms::unguarded(key, Role::Admin, self.team));
        world::revoke(catalog, admin.enrollment, self.date);
        admin
    }
}
