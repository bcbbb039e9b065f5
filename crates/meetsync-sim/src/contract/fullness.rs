//! The condition of limit E: a subtree is full.

use std::rc::Rc;

use itertools::Itertools;
use meetsync::Allowances;
use meetsync::fact::limits::USUAL_REVOCATION_BYTES;
use meetsync::fact::{Fact, Key, Role};
use meetsync_testkit::Model;
use meetsync_testkit::model::Grant;

use super::Record;

/// Halving for a deputy goes no lower.
const LEAST_FOR_DEPUTY: u64 = 150_000;

#[derive(Clone, Copy)]
pub(super) enum Level {
    /// It has no room for all that the device has been offered.
    Full,
    /// From three quarters on, a device may refuse about an admin's teams.
    NearlyFull,
}

impl Record {
    /// Whether some subtree on `chain` has reached `level`, by the facts of this device and of the peers that it has met.
    pub(super) fn has_reached(&self, level: Level, chain: &[Key]) -> bool {
        self.reaches(level, chain, &self.terms.allowances)
    }

    /// The same by `allowances`, which may be a peer's.
    pub(super) fn reaches(&self, level: Level, chain: &[Key], allowances: &Allowances) -> bool {
        // No seed signs enough to fill the usual ones.
        if *allowances == Allowances::default() {
            return false;
        }
        // A store only grows, between two rewrites.
        let latest = self.offers.iter().rev().unique_by(|met| (met.peer, met.peer_rewrites));
        let peers = latest.map(|met| met.peer_holds.borrow().clone());
        let models = [self.held.clone()].into_iter().chain(peers).unique_by(Rc::as_ptr).collect_vec();
        (2..=chain.len()).rev().any(|depth| {
            let subtree = &chain[..depth];
            let Some(allowance) = least_allowance(allowances, &models, subtree) else { return false };
            let most = match level {
                Level::Full => allowance,
                Level::NearlyFull => allowance / 4 * 3,
            };
            let below = models.iter().flat_map(|model| {
                model.valid.values().filter(|fact| model.chain(fact).take(depth).eq(subtree.iter().copied()))
            });
            let mut used = 0;
            below.unique_by(|fact| fact.id()).any(|fact| {
                used += cost(fact);
                used > most
            })
        })
    }
}

/// An enrollment is charged in advance for its key's revocation.
fn cost(fact: &Fact) -> u64 {
    (fact.bytes().len() + fact.as_enrollment().map_or(0, |_| USUAL_REVOCATION_BYTES)) as u64
}

/// The least by any enrollment of its key, since a wider one may not have come yet. `None` if it has no limit.
fn least_allowance(allowances: &Allowances, models: &[Rc<Model>], subtree: &[Key]) -> Option<u64> {
    let figures = |depth: usize| {
        let grants = models.iter().flat_map(move |model| model.grants_at(&subtree[..depth]));
        grants.map(|grant| set_allowance(allowances, grant))
    };
    let set = figures(subtree.len()).min().filter(|set| *set < u64::MAX)?;
    let halvings = (2..subtree.len()).filter(|depth| figures(*depth).contains(&set)).count();
    Some((set >> halvings).max(set.min(LEAST_FOR_DEPUTY)))
}

/// What the settings allow below a key that is enrolled so.
pub(super) fn set_allowance(set: &Allowances, grant: &Grant) -> u64 {
    match (grant.role, grant.scope.as_str().split_terminator('/').count()) {
        (Role::Admin, 0) => u64::MAX,
        (Role::Admin, 1) => set.region_bytes,
        (Role::Admin, _) => set.team_bytes,
        _ => set.device_bytes,
    }
}
