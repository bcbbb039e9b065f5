//! A cached world, and new facts on top of it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use meetsync::fact::{self, Date, Fact, NetworkId, Role};
use rand::{RngExt, SeedableRng};

use super::Bench;
use super::usage::{Cost, timed};
use crate::catalog::{CHARTER, Catalog, EnrollmentTerms, FactRef, FactSet, ListRef, ScopeRef};
use crate::world::{
    self, Filler, FloodShape, Junk, Member, Random, SECONDS_PER_FACT, START, Style, World, WorldSpec,
};

pub struct Ground {
    pub world: World,
    pub catalog: Catalog,
    pub snapshot: PathBuf,
    pub random: Random,
    filler: Filler,
    /// The date of the newest honest fact.
    now: Date,
}

/// Signed facts, each after those that it names.
#[derive(Clone, Default)]
pub struct Batch {
    pub facts: FactSet,
    pub bytes: Vec<Vec<u8>>,
}

impl Ground {
    pub fn new(style: Style, spec: WorldSpec, bench: &Bench) -> Result<Self> {
        let (world, mut catalog, filler) = World::plan_in(style, spec)?;
        let snapshot = bench.cache.snapshot(&world, &mut catalog)?;
        Ok(Self { world, catalog, snapshot, random: Random::seed_from_u64(bench.seed), filler, now: START })
    }

    pub fn network(&self) -> NetworkId {
        self.catalog.stamp(CHARTER).id
    }

    /// The date of one more fact, at the world's pace.
    pub fn tick(&mut self) -> Date {
        self.now += SECONDS_PER_FACT as Date;
        self.now
    }

    /// All that has been put in the catalog since the last call.
    pub fn sign(&mut self) -> Batch {
        let (facts, end) = (self.catalog.unsigned().collect(), self.catalog.end());
        Batch { facts, bytes: std::iter::from_fn(|| self.catalog.sign_batch(end)).flatten().collect() }
    }

    /// The world's next everyday facts.
    pub fn churn(&mut self, count: u32) -> Batch {
        let mut dates: Vec<Date> = (0..count).map(|_| self.tick()).collect();
        self.world.style.backdate(&mut dates, &mut self.random);
        self.churn_on(&dates)
    }

    /// Everyday facts that name none of those made before, so that a device with only the world can take them.
    pub fn churn_apart(&mut self, dates: &[Date]) -> Batch {
        self.filler.forget_new_subkeys();
        self.churn_on(dates)
    }

    fn churn_on(&mut self, dates: &[Date]) -> Batch {
        let changes = self.world.style.roster_changes();
        self.filler.churn(&mut self.catalog, &self.world.teams, &mut self.random, dates, changes);
        self.sign()
    }

    /// A new subkey's enrollment.
    pub fn subkey(&mut self, sponsor: Member) -> Batch {
        let scope =
            self.catalog.grant(sponsor.enrollment, sponsor.key).map_or(ScopeRef::ALL, |grant| grant.scope);
        let (date, grant) =
            (self.tick(), EnrollmentTerms::unguarded(self.catalog.new_key(), Role::Subkey, scope));
        sponsor.enrolls(&mut self.catalog, date, grant);
        self.sign()
    }

    /// By its sponsor.
    pub fn revocation(&mut self, of: Member) -> Batch {
        let date = self.tick();
        world::revoke(&mut self.catalog, of.enrollment, date);
        self.sign()
    }

    pub fn flood(&mut self, by: Member, shape: FloodShape, count: u32, members: Option<ListRef>) -> Batch {
        let junk = Junk { by, shape, count, members };
        world::flood(&mut self.catalog, &self.world, &mut self.random, self.now, junk);
        self.sign()
    }

    /// Deals each fact to one of two sides by chance, unless its parent was dealt already.
    pub fn deal(&mut self, batch: Batch) -> [Batch; 2] {
        let mut hands = [Batch::default(), Batch::default()];
        for (fact, bytes) in batch.facts.iter().zip(batch.bytes) {
            let has_parent = |hand: &Batch| hand.facts.contains(self.catalog[fact].parent());
            let side = hands.iter().position(has_parent).unwrap_or_else(|| self.random.random_range(0..2));
            hands[side].facts.insert(fact);
            hands[side].bytes.push(bytes);
        }
        hands
    }
}

impl Batch {
    /// The facts of `batches`, each once, in the catalog's order.
    pub fn union<'a>(batches: impl IntoIterator<Item = &'a Self>) -> Self {
        let all: BTreeMap<_, _> = batches.into_iter().flat_map(Self::iter).collect();
        Self { facts: all.keys().collect(), bytes: all.into_values().cloned().collect() }
    }

    pub fn iter(&self) -> impl Iterator<Item = (FactRef, &Vec<u8>)> {
        self.facts.iter().zip(&self.bytes)
    }

    /// Its first `count` facts, or all if it has fewer.
    pub fn first(&self, count: usize) -> Self {
        Self {
            facts: self.facts.iter().take(count).collect(),
            bytes: self.bytes.iter().take(count).cloned().collect(),
        }
    }

    pub fn append(&mut self, other: Self) {
        self.facts |= other.facts;
        self.bytes.extend(other.bytes);
    }

    pub fn decode(&self) -> Result<Vec<Fact>> {
        self.bytes.iter().map(|bytes| Ok(Fact::decode(bytes)?)).collect()
    }
}

/// Checks signatures in batches on this thread, and does nothing else.
pub fn bare_verification(network: NetworkId, facts: &[Fact]) -> Result<Cost> {
    let (verified, cost) = timed(|| Ok(fact::verify(network, facts)))?;
    ensure!(verified.iter().all(Result::is_ok), "a good signature was refused");
    Ok(cost)
}
