//! Thieves whom nobody has revoked yet, and who go on enrolling keys and revoking them, each with a notice.

use anyhow::Result;
use meetsync::fact::{Date, Role};
use rand::RngExt;

use super::traffic::{Traffic, is_plain_device, push_revocation, sponsor_of};
use crate::bench::ground::{Batch, Ground};
use crate::catalog::{EnrollmentTerms, ScopeRef};
use crate::world::{DAY_S, Member, START};

/// The most devices in a team that a coordinator invents. An honest team has as many.
const SMALL_TEAM: usize = 15;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    /// Its keys are subkeys.
    Tablet,
    /// Its keys are devices of its team.
    TeamAdmin,
    /// Its keys are the devices of small teams, which it invents.
    Coordinator,
}

pub struct Thief {
    rank: Rank,
    pub stolen: Member,
    /// The admin of the team that it floods, or of a real team in the coordinator's region.
    pub team_admin: Member,
}

impl Thief {
    /// From now on `traffic` keeps out of its team, or out of its region if it is a coordinator.
    pub fn new(rank: Rank, ground: &mut Ground, traffic: &mut Traffic) -> Result<Self> {
        let flooded = |ground: &Ground, tablet| {
            let admin = sponsor_of(ground, tablet);
            if rank == Rank::Coordinator { sponsor_of(ground, admin) } else { admin }
        };
        let tablet = traffic.draw(ground, |ground, member| {
            is_plain_device(ground, member) && !traffic.is_spared(flooded(ground, member).key)
        })?;
        let top = flooded(ground, tablet);
        traffic.silence(top.key);
        let stolen = if rank == Rank::Tablet { tablet } else { top };
        Ok(Self { rank, stolen, team_admin: sponsor_of(ground, tablet) })
    }

    /// At least `facts` of junk, which needs none of its earlier junk.
    pub fn flood(&self, ground: &mut Ground, facts: usize) -> Batch {
        let scope = ground
            .catalog
            .grant(self.stolen.enrollment, self.stolen.key)
            .map_or(ScopeRef::ALL, |it| it.scope);
        while ground.catalog.unsigned().len() < facts {
            match self.rank {
                Rank::Tablet => enroll_and_revoke(ground, self.stolen, Role::Subkey, scope),
                Rank::TeamAdmin => enroll_and_revoke(ground, self.stolen, Role::Device, scope),
                Rank::Coordinator => {
                    let path = format!("{}/x{}", &ground.catalog[scope], ground.catalog.end());
                    let team = ground.catalog.scope(&path);
                    let admin = enroll(ground, self.stolen, Role::Admin, team);
                    for _ in 0..ground.random.random_range(1..=SMALL_TEAM) {
                        enroll_and_revoke(ground, admin, Role::Device, team);
                    }
                }
            }
        }
        ground.sign()
    }
}

fn enroll(ground: &mut Ground, by: Member, role: Role, scope: ScopeRef) -> Member {
    let (date, terms) = (any_date(ground), EnrollmentTerms::unguarded(ground.catalog.new_key(), role, scope));
    by.enrolls(&mut ground.catalog, date, terms)
}

fn enroll_and_revoke(ground: &mut Ground, by: Member, role: Role, scope: ScopeRef) {
    let (puppet, date) = (enroll(ground, by, role, scope), any_date(ground));
    push_revocation(ground, puppet, date);
}

/// From the founding until a month ahead, so that no order by date sets the junk apart.
fn any_date(ground: &mut Ground) -> Date {
    ground.random.random_range(ground.world.founded..=START + 30 * DAY_S as Date)
}
