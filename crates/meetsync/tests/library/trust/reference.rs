//! `docs/trust.md`, from scratch and with no thought for speed. It shares no rule with the library.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use meetsync::device::Audit;
use meetsync::fact::{self, Body, Fact, FactId, Guardians, Key, Role, Scope};
use meetsync::trust::Standing;

use super::script::cast;
use crate::support::{Phone, key, roots, scope};

pub const TEAMS: [&str; 5] = ["", "n", "n/a", "n/ab", "s"];

/// Everything that follows from one set of facts of the network of [`roots`].
pub struct Reference {
    charter: Fact,
    /// The charter is not among them.
    pub valid: BTreeMap<FactId, Fact>,
    pub pending: Vec<Fact>,
    pub revoked: BTreeSet<Key>,
    pub live: Vec<Fact>,
    enrolled: BTreeSet<Key>,
}

/// All that two devices must agree on: the trusted keys, and each of [`TEAMS`].
pub type Verdicts = (BTreeSet<Key>, [Team; 5]);

#[derive(Debug, PartialEq)]
pub struct Team {
    pub in_force: Option<(u64, Vec<Key>)>,
    /// Highest first.
    pub conflicts: Vec<u64>,
    pub allowed: BTreeSet<Key>,
}

fn within(path: &Scope, scope: &Scope) -> bool {
    scope.as_str().is_empty() || format!("{path}/").starts_with(&format!("{scope}/"))
}

fn names(fact: &Fact) -> Vec<FactId> {
    [Some(fact.via()), fact.as_revocation().map(|revocation| revocation.enrollment)]
        .into_iter()
        .flatten()
        .collect()
}

impl Reference {
    pub fn of(facts: &[Fact]) -> Self {
        let charter = roots()[0].charter.clone();
        let signed = fact::verify(charter.id(), facts).into_iter().flatten().map(|fact| Fact::clone(&fact));
        let mut this = Self {
            enrolled: charter.as_charter().unwrap().roots.iter().copied().collect(),
            pending: signed.unique_by(Fact::id).collect(),
            charter,
            valid: BTreeMap::new(),
            revoked: BTreeSet::new(),
            live: Vec::new(),
        };
        while let Some(ready) =
            this.pending.iter().position(|fact| names(fact).iter().all(|id| this.holds(id)))
        {
            let fact = this.pending.remove(ready);
            if this.permits(&fact) {
                this.valid.insert(fact.id(), fact);
            }
        }
        this.revoked =
            this.valid.values().filter_map(Fact::as_revocation).map(|revocation| revocation.key).collect();
        let is_live = |fact: &&Fact| this.chain(fact.id()).iter().all(|key| !this.revoked.contains(key));
        this.live = this.valid.values().filter(is_live).cloned().collect();
        this.enrolled
            .extend(this.live.iter().filter_map(Fact::as_enrollment).map(|enrollment| enrollment.key));
        this
    }

    fn holds(&self, id: &FactId) -> bool {
        *id == self.charter.id() || self.valid.contains_key(id)
    }

    /// The authors from a valid fact up to a root. The charter has none.
    pub fn chain(&self, id: FactId) -> Vec<Key> {
        self.valid.get(&id).map_or(Vec::new(), |fact| [vec![fact.author()], self.chain(fact.via())].concat())
    }

    /// What `id` gives `key`, if it enrolls that key.
    fn enrollment(&self, id: FactId, key: Key) -> Option<(Role, Scope, Guardians)> {
        let charter = self.charter.as_charter()?;
        if id == self.charter.id() && charter.roots.contains(&key) {
            let others = charter.roots.iter().copied().filter(|root| *root != key);
            return Some((Role::Admin, scope(""), Guardians::new(others, charter.quorum)));
        }
        let enrollment =
            self.valid.get(&id)?.as_enrollment().filter(|enrollment| enrollment.key == key)?.clone();
        Some((enrollment.role, enrollment.scope, enrollment.guardians))
    }

    pub fn permits(&self, fact: &Fact) -> bool {
        let author = fact.author();
        let Some((role, scope, _)) = self.enrollment(fact.via(), author) else { return false };
        match fact.body() {
            Body::Charter(_) => false,
            Body::Unknown { .. } => true,
            Body::Roster(roster) => role == Role::Admin && within(&roster.team, &scope),
            Body::Enrollment(new) => {
                let chain = [vec![author], self.chain(fact.via())].concat();
                let may_give_role = role == Role::Admin || (role == Role::Device && new.role == Role::Subkey);
                may_give_role && within(&new.scope, &scope) && chain.len() <= 8 && !chain.contains(&new.key)
            }
            Body::Revocation(revocation) => {
                let Some((.., guardians)) = self.enrollment(revocation.enrollment, revocation.key) else {
                    return false;
                };
                let signers: BTreeSet<Key> =
                    revocation.cosignatures.iter().map(|c| c.signer).chain([author]).collect();
                let votes = signers.iter().filter(|signer| guardians.keys.contains(signer)).count();
                author == revocation.key
                    || self.chain(revocation.enrollment).contains(&author)
                    || (guardians.quorum > 0 && votes >= guardians.quorum.into())
            }
        }
    }

    pub fn trusted(&self) -> BTreeSet<Key> {
        &self.enrolled - &self.revoked
    }

    pub fn standing(&self, key: Key) -> Standing {
        if self.revoked.contains(&key) {
            Standing::Revoked
        } else if self.enrolled.contains(&key) {
            Standing::Trusted
        } else if self.valid.values().filter_map(Fact::as_enrollment).any(|enrollment| enrollment.key == key)
        {
            Standing::CutOff
        } else {
            Standing::Unknown
        }
    }

    /// The distinct lists of members of each live version.
    pub fn documents(&self, team: &str) -> BTreeMap<u64, BTreeSet<Vec<Key>>> {
        let mut versions = BTreeMap::<_, BTreeSet<_>>::new();
        for roster in
            self.live.iter().filter_map(Fact::as_roster).filter(|roster| roster.team.as_str() == team)
        {
            versions.entry(roster.version).or_default().insert(roster.members.clone());
        }
        versions
    }

    pub fn team(&self, team: &str) -> Team {
        let (clear, conflicts): (Vec<_>, Vec<_>) =
            self.documents(team).into_iter().rev().partition(|(_, lists)| lists.len() == 1);
        let in_force = clear.first().map(|(version, lists)| (*version, lists.first().unwrap().clone()));
        let lists = |key: &Key| in_force.as_ref().is_some_and(|(_, members)| members.contains(key));
        let mut let_in: BTreeSet<Key> =
            self.charter.as_charter().unwrap().roots.iter().copied().filter(lists).collect();
        for fact in &self.live {
            if let Some(new) = fact.as_enrollment()
                && lists(&if new.role == Role::Subkey { fact.author() } else { new.key })
            {
                let_in.insert(new.key);
            }
        }
        let conflicts = conflicts.into_iter().map(|(version, _)| version).collect();
        Team { in_force, conflicts, allowed: &let_in & &self.trusted() }
    }

    pub fn verdicts(&self) -> Verdicts {
        (self.trusted(), TEAMS.map(|team| self.team(team)))
    }

    /// The live facts and the evidence, in the order of their ids, without the charter.
    pub fn accepted(&self) -> Vec<Fact> {
        let evidence = |key: &Key| {
            let revokes = |fact: &&Fact| fact.as_revocation().is_some_and(|r| r.key == *key);
            self.valid.values().find(revokes).filter(|_| !self.live.iter().any(|fact| revokes(&fact)))
        };
        self.with_names(self.live.iter().chain(self.enrolled.iter().filter_map(evidence)).collect())
    }

    /// The least that a compaction may keep: the live facts, every revocation, and what those name.
    pub fn compacted(&self) -> Vec<Fact> {
        let revocations = self.valid.values().filter(|fact| fact.as_revocation().is_some());
        self.with_names(self.live.iter().chain(revocations).collect())
    }

    fn with_names<'a>(&'a self, mut wanted: Vec<&'a Fact>) -> Vec<Fact> {
        let mut accepted = BTreeMap::new();
        while let Some(fact) = wanted.pop() {
            if accepted.insert(fact.id(), fact.clone()).is_none() {
                wanted.extend(names(fact).iter().filter_map(|id| self.valid.get(id)));
            }
        }
        accepted.into_values().collect()
    }

    /// Requires of `phone` these very facts and verdicts.
    pub fn judge(&self, phone: &Phone) {
        let (trust, status) = (phone.trust().unwrap(), phone.status().unwrap());
        assert_eq!(
            (status.facts - 1, status.pending_facts),
            (self.valid.len() as u64, self.pending.len() as u64)
        );
        assert!(self.valid.keys().all(|id| trust.fact(id).unwrap().is_some()));
        assert!(self.pending.iter().all(|fact| trust.fact(&fact.id()).unwrap().is_none()));
        let keys = cast().map(|name| key(&name)).collect_vec();
        for key in &keys {
            assert_eq!(trust.standing(key).unwrap(), self.standing(*key), "{key:?}");
        }
        for name in TEAMS {
            let team = scope(name);
            let found = Team {
                in_force: trust
                    .apparent_roster(&team)
                    .unwrap()
                    .map(|roster| (roster.version, roster.members)),
                conflicts: trust
                    .conflicts(Some(&team), None, 1000)
                    .unwrap()
                    .iter()
                    .map(|c| c.version)
                    .collect(),
                allowed: keys
                    .iter()
                    .copied()
                    .filter(|key| trust.looks_allowed(key, &team).unwrap())
                    .collect(),
            };
            assert_eq!(found, self.team(name), "team {name:?}");
        }
    }

    pub fn judge_audit(&self, audit: &Audit) {
        let digest = |facts: Vec<&Fact>, keys: &BTreeSet<Key>| {
            let ids = facts.into_iter().chain([&self.charter]).map(|fact| fact.id().0).sorted();
            blake3::hash(ids.chain(keys.iter().map(|key| key.0)).collect_vec().as_flattened()).to_string()
        };
        assert_eq!(audit.valid_digest, digest(self.valid.values().collect(), &BTreeSet::new()));
        assert_eq!(
            audit.accepted_digest,
            digest(self.live.iter().collect(), &(&self.revoked & &self.enrolled))
        );
        let facts = [self.valid.len(), self.live.len()].map(|count| count as u64 + 1);
        assert_eq!([audit.facts, audit.live_facts], facts);
        assert_eq!(audit.facts, 1 + audit.enrollments + audit.revocations + audit.rosters);
        let conflicts = TEAMS.iter().map(|team| self.team(team).conflicts.len()).sum();
        let counts = [self.pending.len(), self.trusted().len(), self.revoked.len(), conflicts]
            .map(|count| count as u64);
        assert_eq!([audit.pending_facts, audit.trusted_keys, audit.revoked_keys, audit.conflicts], counts);
    }
}
