//! Holds a device, and its audit, against the test kit's model of the rules.

use std::collections::BTreeSet;

use itertools::Itertools;
use meetsync::fact::{self, Fact, Key, Kind};
use meetsync_admin::Audit;
use meetsync_testkit::{Model, key, roots, scope};

use super::script::key_names;
use crate::support::Phone;

pub const TEAMS: [&str; 5] = ["", "n", "n/a", "n/ab", "s"];

/// All that two devices must agree on: the trusted keys, and each of [`TEAMS`].
pub type Verdicts = (BTreeSet<Key>, [Team; 5]);

#[derive(Debug, PartialEq)]
pub struct Team {
    pub in_force: Option<(u64, Vec<Key>)>,
    /// Highest first.
    pub conflicts: Vec<u64>,
    pub allowed: BTreeSet<Key>,
}

impl Team {
    pub fn of(model: &Model, name: &str) -> Self {
        let team = &scope(name);
        Self { in_force: model.roster(team), conflicts: model.conflicts(team), allowed: model.allowed(team) }
    }
}

/// The model of those of `facts` that are well signed, in the network of [`roots`].
pub fn model_of(facts: &[Fact]) -> Model {
    let charter = &roots()[0].charter;
    let signed = fact::verify(charter.id(), facts).into_iter().flatten().collect_vec();
    Model::of(charter, signed.iter().map(|fact| &**fact))
}

pub fn verdicts(model: &Model) -> Verdicts {
    (model.trusted(), TEAMS.map(|team| Team::of(model, team)))
}

/// The keys that live notices revoke.
pub fn announced(model: &Model) -> BTreeSet<Key> {
    model.live().filter_map(Fact::revoked_key).collect()
}

/// Requires of `phone` the model's facts and verdicts.
pub fn check_phone(model: &Model, phone: &Phone) {
    let (trust, status) = (phone.trust().unwrap(), phone.status().unwrap());
    assert_eq!(
        (status.facts - 1, status.pending_facts),
        (model.valid.len() as u64, model.pending.len() as u64)
    );
    assert!(model.valid.keys().all(|id| trust.fact(id).unwrap().is_some()));
    assert!(model.pending.keys().all(|id| trust.fact(id).unwrap().is_none()));
    let keys = key_names().map(|name| key(&name)).collect_vec();
    for key in &keys {
        assert_eq!(trust.standing(key).unwrap(), model.standing(*key), "{key:?}");
    }
    for name in TEAMS {
        let team = scope(name);
        let found = Team {
            in_force: trust.apparent_roster(&team).unwrap().map(|roster| (roster.version, roster.members)),
            conflicts: trust.conflicts(Some(&team), None, 1000).unwrap().iter().map(|c| c.version).collect(),
            allowed: keys.iter().copied().filter(|key| trust.looks_allowed(key, &team).unwrap()).collect(),
        };
        assert_eq!(found, Team::of(model, name), "team {name:?}");
    }
}

/// The same of an audit.
pub fn check_audit(model: &Model, audit: &Audit) {
    let digest = |facts: Vec<&Fact>, keys: &BTreeSet<Key>| {
        let ids = facts.into_iter().chain([&model.charter]).map(|fact| fact.id().0).sorted();
        blake3::hash(ids.chain(keys.iter().map(|key| key.0)).collect_vec().as_flattened()).to_string()
    };
    assert_eq!(audit.valid_digest, digest(model.valid.values().collect(), &BTreeSet::new()));
    assert_eq!(audit.accepted_digest, digest(model.live().collect(), &model.revoked_and_enrolled()));
    let facts = [model.valid.len(), model.live().count()].map(|count| count as u64 + 1);
    assert_eq!([audit.facts, audit.live_facts], facts);
    let count = |kind| model.valid.values().filter(|fact| fact.kind() == kind).count() as u64;
    assert_eq!(
        [audit.enrollments, audit.revocations, audit.rosters],
        [Kind::Enrollment, Kind::Revocation, Kind::Roster].map(count)
    );
    let conflicts = TEAMS.iter().map(|team| Team::of(model, team).conflicts.len()).sum();
    let counts = [model.pending.len(), model.trusted().len(), model.revoked.len(), conflicts]
        .map(|count| count as u64);
    assert_eq!([audit.pending_facts, audit.trusted_keys, audit.revoked_keys, audit.conflicts], counts);
}
