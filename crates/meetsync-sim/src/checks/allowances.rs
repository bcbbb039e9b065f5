//! How large a subtree may grow through meetings, and when it may be called full.

use std::collections::BTreeMap;

use itertools::Itertools;
use meetsync::fact::{Fact, Key, Role};
use meetsync::ingest::Allowances;

use super::model::Grant;
use super::{Checked, Item, Model, Observer, Says, demand};

/// A device may keep room for the revocation of each key. None that the simulator signs is longer.
const REVOCATION_ROOM: u64 = 512;

impl Observer {
    /// What it holds, with all that its peers can have offered.
    pub(super) fn with_all_offered(&self) -> Model {
        let contacts = || self.contacts.iter().chain(&self.unseen_contacts);
        let peers = contacts().map(|contact| contact.peer_holds.borrow().clone()).collect_vec();
        let held = peers.iter().chain([&self.model]).flat_map(|model| model.valid.values());
        Model::of(held.chain(contacts().flat_map(|contact| &contact.planted)))
    }

    /// The subtrees that could be full here.
    pub fn full_subtrees(&self) -> Vec<Vec<Key>> {
        self.full_under(&self.allowances)
    }

    /// The last eighth of an allowance may be kept for revocations.
    pub(super) fn full_under(&self, allowances: &Allowances) -> Vec<Vec<Key>> {
        let all = self.with_all_offered();
        let mut sizes = BTreeMap::<Vec<Key>, u64>::new();
        for fact in all.valid.values() {
            let chain = all.chain(fact).collect_vec();
            for depth in 2..=chain.len() {
                *sizes.entry(chain[..depth].to_vec()).or_default() += size_with_room(fact);
            }
        }
        let is_full = |subtree: &[Key], size| {
            all.grants_at(subtree).any(|grant| size > floor_and_share(allowances, grant).0 / 8 * 7)
        };
        sizes
            .into_iter()
            .filter(|(subtree, size)| is_full(subtree, *size))
            .map(|(subtree, _)| subtree)
            .collect()
    }

    /// A peer has brought `taken`. Peers may not have taken any live subtree that grew by it over its allowance, unless that was
    /// to revoke a key which was trusted here.
    pub fn check_allowances(&self, taken: &[&Fact]) -> Checked {
        let model = &self.model;
        let chains = taken.iter().map(|fact| model.chain(fact).collect_vec()).unique();
        let subtrees = chains.flat_map(|chain| (2..=chain.len()).map(move |depth| chain[..depth].to_vec()));
        let total: u64 = model.valid.values().map(size_with_room).sum();
        let ends_trust = |fact: &&Fact| fact.as_revocation().is_some_and(|r| self.before.is_trusted(r.key));
        let exempt = model.with_names(taken.iter().copied().filter(ends_trust));
        for subtree in subtrees.unique().filter(|subtree| model.spares(subtree)) {
            let is_ordinary = |fact: &&Fact| fact.as_revocation().is_none() && !exempt.contains(&fact.id());
            if !taken.iter().copied().filter(is_ordinary).any(|fact| model.lies_in(fact, &subtree)) {
                continue;
            }
            let allowance = |grant: &Grant| {
                let (floor, thousandths) = floor_and_share(&self.allowances, grant);
                floor.max(total * thousandths / 1000).max(u64::from(grant.allowance_mb) * 1_000_000)
            };
            let allowance = model.grants_at(&subtree).map(allowance).max().unwrap_or_default();
            // Nothing keeps out a revocation of a key that is enrolled elsewhere, whoever signs it.
            let is_charged = |fact: &&Fact| {
                let payer = fact.as_revocation().map_or(Some(*fact), |r| model.valid.get(&r.enrollment));
                [payer, Some(fact)].iter().all(|fact| fact.is_some_and(|fact| model.lies_in(fact, &subtree)))
                    && !exempt.contains(&fact.id())
                    && !self.handed_in.contains(&fact.id())
            };
            let size: u64 = model.valid.values().filter(is_charged).map(|f| f.bytes().len() as u64).sum();
            demand!(Allowance, size <= allowance, "it took {subtree:?} to {size} bytes, of {allowance}");
        }
        Ok(())
    }
}

impl Model {
    /// Whether `item` lies in a full subtree, or travels with a revocation that needs a fact from one.
    pub fn is_held_up(&self, item: &Item, full: &[Vec<Key>]) -> bool {
        let keys = match &item.says {
            Says::Revoked(key) => vec![*key],
            Says::Fact(fact) => {
                let named = self.with_names([fact]);
                named.iter().filter_map(|id| self.valid.get(id)?.subject()).collect()
            }
        };
        let needs = |revocation: &Fact, subtree: &Vec<Key>| {
            let named = self.with_names([revocation]);
            let mut named = named.iter().filter_map(|id| self.valid.get(id));
            named.any(|fact| self.lies_in(fact, subtree))
        };
        let mut revocations =
            self.valid.values().filter(|fact| fact.as_revocation().is_some_and(|r| keys.contains(&r.key)));
        item.lies_in_any(full) || revocations.any(|fact| full.iter().any(|subtree| needs(fact, subtree)))
    }
}

fn size_with_room(fact: &Fact) -> u64 {
    fact.bytes().len() as u64 + fact.as_enrollment().map_or(0, |_| REVOCATION_ROOM)
}

/// The floor in bytes, and the share of the store in thousandths, as the documents give them.
fn floor_and_share(floors: &Allowances, grant: &Grant) -> (u64, u64) {
    match (grant.role, grant.scope.as_str()) {
        (Role::Device | Role::Subkey, _) => (floors.device_bytes, 5),
        (Role::Admin, "") => (u64::MAX, 0),
        (Role::Admin, scope) if scope.contains('/') => (floors.team_bytes, 40),
        (Role::Admin, _) => (floors.region_bytes, 160),
    }
}
