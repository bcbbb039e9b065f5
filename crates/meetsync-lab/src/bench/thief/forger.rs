//! Signing as a stolen admin, up to its allowance.

use anyhow::{Context, Result};
use itertools::Itertools;
use meetsync::fact::limits::MAX_CHAIN;
use meetsync::fact::{Date, Fact, Key, Role};
use meetsync::store::cost_of;
use rayon::prelude::*;

use crate::bench::ground::{Batch, Ground};
use crate::catalog::{Catalog, EnrollmentTerms, FactRef, FactSet, KeyRef, ListRef, Says};
use crate::world::{self, Member};

/// So many keys are tried at once, in search of some with a given property.
const KEYS_PER_TRY: usize = 4096;

pub struct Forger<'a> {
    ground: &'a mut Ground,
    /// A second admin of the busiest team, so that all of its allowance is unspent.
    pub stolen: Member,
    left: u64,
    date: Date,
    /// All that has been signed, from the enrollment of `stolen` on.
    signed: Vec<Fact>,
    names: u32,
}

impl<'a> Forger<'a> {
    pub fn new(ground: &'a mut Ground, allowance: u64) -> Self {
        let (date, team) = (ground.tick(), &ground.world.teams[0]);
        let above = ground.catalog[team.devices[0].enrollment];
        let grant = EnrollmentTerms::unguarded(ground.catalog.new_key(), Role::Admin, team.scope);
        let stolen =
            Member { key: above.author, enrollment: above.via }.enrolls(&mut ground.catalog, date, grant);
        Self { ground, stolen, left: allowance, date, signed: Vec::new(), names: 0 }
    }

    pub fn catalog(&self) -> &Catalog {
        &self.ground.catalog
    }

    /// A key that can be enrolled any number of times.
    pub fn key(&mut self) -> KeyRef {
        self.names += 1;
        self.ground.catalog.keys.named(&format!("puppet {} {}", self.stolen.enrollment, self.names))
    }

    pub fn keys_that(&mut self, count: usize, is_wanted: impl Fn(&Key) -> bool + Sync) -> Vec<KeyRef> {
        let mut found = Vec::new();
        while found.len() < count {
            let tried = (0..KEYS_PER_TRY).map(|_| self.key()).collect_vec();
            let keys = &self.ground.catalog.keys;
            found.par_extend(tried.into_par_iter().filter(|&key| is_wanted(&keys.public(key))));
        }
        found.truncate(count);
        found
    }

    pub fn enroll(&mut self, by: Member, role: Role) -> Member {
        self.enroll_key(by, self.ground.catalog.new_key(), role)
    }

    pub fn enroll_key(&mut self, by: Member, key: KeyRef, role: Role) -> Member {
        let grant = EnrollmentTerms::unguarded(key, role, self.ground.world.teams[0].scope);
        by.enrolls(&mut self.ground.catalog, self.date, grant)
    }

    /// An admin so far down that only two more levels can sign. Every check of a chain is longest there.
    pub fn deep_admin(&mut self) -> Member {
        // A root, a coordinator and the stolen admin are on the chain already.
        (3..MAX_CHAIN - 2).fold(self.stolen, |above, _| self.enroll(above, Role::Admin))
    }

    /// By its sponsor.
    pub fn revoke(&mut self, member: Member) -> FactRef {
        world::revoke(&mut self.ground.catalog, member.enrollment, self.date)
    }

    /// So many versions above the team's last honest roster. It lists its author, or nobody.
    pub fn roster(&mut self, by: Member, ahead: u64, is_empty: bool) -> FactRef {
        let (team, catalog) = (&self.ground.world.teams[0], &mut self.ground.catalog);
        let members = if is_empty { ListRef::EMPTY } else { catalog.list([by.key]) };
        let says = Says::Roster { team: team.scope, version: team.last_version + ahead, members };
        catalog.push(by.signs(self.date, says))
    }

    /// Repeats `step` as often as fits into what is left of the allowance, judging by the first.
    pub fn spend<T>(&mut self, mut step: impl FnMut(&mut Self, usize) -> T) -> Result<Vec<T>> {
        self.sign()?;
        let mut made = vec![step(self, 0)];
        let cost = self.sign()?;
        // A little is kept back, for the keys that then call.
        let further = self.left / 500 * 499 / cost;
        made.extend((1..=further as usize).map(|number| step(self, number)));
        self.sign().map(|_| made)
    }

    pub fn facts(&mut self, facts: impl IntoIterator<Item = FactRef>) -> Result<Vec<(FactRef, Fact)>> {
        self.sign()?;
        let find = |fact: FactRef| self.signed.get((fact - self.stolen.enrollment) as usize).cloned();
        facts.into_iter().map(|fact| Ok((fact, find(fact).context("it is not the thief's")?))).collect()
    }

    /// All that it has signed, but for `withheld`.
    pub fn finish(mut self, withheld: &FactSet) -> Result<Batch> {
        self.sign()?;
        let kept = (self.stolen.enrollment..).zip(&self.signed).filter(|(fact, _)| !withheld.contains(*fact));
        let (facts, bytes) = kept.map(|(place, fact)| (place, fact.bytes().to_vec())).unzip();
        Ok(Batch { facts, bytes })
    }

    /// Signs what is new, and returns what that has cost.
    fn sign(&mut self) -> Result<u64> {
        let facts = self.ground.sign().decode()?;
        let cost =
            facts.iter().filter(|fact| fact.via().is_some()).map(|fact| u64::from(cost_of(fact))).sum();
        self.left = self.left.saturating_sub(cost);
        self.signed.extend(facts);
        Ok(cost)
    }
}
