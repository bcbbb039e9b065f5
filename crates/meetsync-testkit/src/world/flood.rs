//! What a thief signs to bury the news of the theft.

use std::ops::Range;

use meetsync::fact::{Date, Role};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{DAY_S, Member, Random, World, revoke};
use crate::catalog::{Catalog, EnrollmentTerms, FactRef, ListRef, Says, ScopeRef};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FloodShape {
    Enrollments,
    Sybils,
    Rosters,
    Revocations,
}

pub struct Junk {
    pub by: Member,
    pub shape: FloodShape,
    pub count: u32,
    /// Whom a flood of rosters lists, if not the whole team.
    pub members: Option<ListRef>,
}

/// Adds a flood to `catalog`. Its rosters are for the busiest team within the flooder's scope.
pub fn flood(
    catalog: &mut Catalog,
    world: &World,
    random: &mut Random,
    now: Date,
    junk: Junk,
) -> Range<FactRef> {
    let Junk { by: flooder, shape, count, members } = junk;
    let grant = catalog.grant(flooder.enrollment, flooder.key);
    let scope = grant.map_or(ScopeRef::ALL, |grant| grant.scope);
    let is_admin = grant.is_some_and(|grant| grant.role == Role::Admin);
    let role = if is_admin { Role::Device } else { Role::Subkey };
    let busiest = world.teams.iter().find(|team| catalog.holds(scope, team.scope));
    let (team, base) = busiest.map_or((scope, 0), |team| (team.scope, team.last_version));
    let members =
        members.or(busiest.map(|team| team.everyone)).unwrap_or_else(|| catalog.list([flooder.key]));

    let facts = catalog.end()..catalog.end() + count;
    let mut sybils = Vec::new();
    let mut last_enrolled = None;
    for number in 0..count {
        // From the founding until a month ahead, so that no order by date, either way, sets the flood apart.
        let date = random.random_range(world.founded..=now.saturating_add(30 * DAY_S as Date));
        let mut enroll = |by: Member, role| {
            by.enrolls(catalog, date, EnrollmentTerms::unguarded(catalog.new_key(), role, scope))
        };
        match shape {
            FloodShape::Enrollments => _ = enroll(flooder, role),
            FloodShape::Sybils if number < count.isqrt() => sybils.push(enroll(flooder, Role::Admin)),
            FloodShape::Sybils => _ = enroll(sybils[number as usize % sybils.len()], Role::Device),
            FloodShape::Revocations => match last_enrolled.take() {
                None => last_enrolled = Some(enroll(flooder, role).enrollment),
                Some(enrollment) => _ = revoke(catalog, enrollment, date),
            },
            FloodShape::Rosters => {
                let version = base + 1 + u64::from(number);
                catalog.push(flooder.signs(date, Says::Roster { team, version, members }));
            }
        }
    }
    facts
}
