//! What a thief signs to bury the news of the theft.

use std::ops::Range;

use indexmap::IndexMap;
use meetsync::fact::{Date, Role};
use rand::RngExt;

use super::compile::Compiler;
use crate::ledger::{FactRef, FactSet, Grant, Ledger, ListRef, Says, ScopeRef, set_of};
use crate::scenario::{self, FloodShape};
use crate::world::{self, DAY_S, Member, Team};

pub struct Flood {
    /// What the `flood` event signed. The first is signed by the flooder itself.
    pub facts: Range<FactRef>,
    /// What counts as part of it: all below the flooder's enrollment, but for `revoke` events.
    pub lane: FactSet,
}

impl Flood {
    pub(super) fn new(
        ledger: &Ledger,
        facts: Range<FactRef>,
        revocations: &IndexMap<FactRef, usize>,
    ) -> Self {
        let flooder = ledger[facts.start];
        let mut is_below = vec![false; ledger.end() as usize];
        for fact in 1..ledger.end() {
            let entry = &ledger[fact];
            is_below[fact as usize] =
                is_below[entry.via as usize] || (entry.author, entry.via) == (flooder.author, flooder.via);
        }
        let below: FactSet = (0..ledger.end()).filter(|&fact| is_below[fact as usize]).collect();
        let mut lane = below - revocations.keys().collect::<FactSet>();
        lane.optimize();
        Self { facts, lane }
    }

    /// Whether any of the flood's own facts are among `held`.
    pub fn has_reached(&self, held: &FactSet) -> bool {
        !held.is_disjoint(&set_of(self.facts.clone()))
    }
}

impl Compiler<'_> {
    pub(super) fn flood(&mut self, flood: &scenario::Flood) -> Range<FactRef> {
        let flooder = self.first_enrollment(&flood.by);
        let grant = self.ledger.grant(flooder.enrollment, flooder.key);
        let scope = grant.map_or(ScopeRef::ALL, |grant| grant.scope);
        let is_admin = grant.is_some_and(|grant| grant.role == Role::Admin);
        let role = if is_admin { Role::Device } else { Role::Subkey };
        let facts = self.ledger.end()..self.ledger.end() + flood.count;
        let mut sybils = Vec::new();
        let mut last_enrolled = None;
        let (team, base, members) = self.roster_to_flood(scope, flood);
        for number in 0..flood.count {
            let date = self.hurtful_date();
            let ledger = &mut *self.ledger;
            let mut enroll =
                |by: Member, role| by.enrolls(ledger, date, Grant::unguarded(ledger.new_key(), role, scope));
            match flood.shape {
                FloodShape::Enrollments => _ = enroll(flooder, role),
                FloodShape::Sybils if number < flood.count.isqrt() => {
                    sybils.push(enroll(flooder, Role::Admin))
                }
                FloodShape::Sybils => _ = enroll(sybils[number as usize % sybils.len()], Role::Device),
                FloodShape::Revocations => match last_enrolled.take() {
                    None => last_enrolled = Some(enroll(flooder, role).enrollment),
                    Some(enrollment) => _ = world::revoke(ledger, enrollment, date),
                },
                FloodShape::Rosters => {
                    let version = base + 1 + u64::from(number);
                    ledger.push(flooder.signs(date, Says::Roster { team, version, members }));
                }
            }
        }
        facts
    }

    /// The busiest team within `scope`, with the version to count on from and the members to list.
    fn roster_to_flood(&mut self, scope: ScopeRef, flood: &scenario::Flood) -> (ScopeRef, u64, ListRef) {
        let team: Option<&Team> = self.world.teams.iter().find(|team| self.ledger.holds(scope, team.scope));
        let members = match (&flood.members, team) {
            (Some(names), _) => self.list(names),
            (None, Some(team)) => team.everyone,
            (None, None) => self.list(std::slice::from_ref(&flood.by)),
        };
        (team.map_or(scope, |team| team.scope), team.map_or(0, |team| team.last_version), members)
    }

    /// From the founding until a month ahead, so that no order by date, either way, sets the flood apart.
    fn hurtful_date(&mut self) -> Date {
        self.random.random_range(self.world.founded..=self.now.saturating_add(30 * DAY_S as Date))
    }
}
