//! The trust rules, worked out from scratch over a set of well-signed facts. It shares no logic with the library.

use std::collections::{BTreeMap, BTreeSet};

use meetsync::fact::{Body, Fact, FactId, Key, Role, Scope};
use meetsync::trust::Standing;

use crate::world::cast::CAST;

pub type Facts = BTreeMap<FactId, Fact>;

#[derive(Default)]
pub struct Model {
    /// The charter is left out.
    pub valid: Facts,
    pub revoked: BTreeSet<Key>,
    /// By key and enrollment.
    grants: BTreeMap<(Key, FactId), Grant>,
}

pub struct Grant {
    pub role: Role,
    pub scope: Scope,
    pub allowance_mb: u32,
    guardians: Vec<Key>,
    quorum: usize,
    /// The authors of the enrollment's chain.
    pub above: Vec<Key>,
}

impl Grant {
    /// From a root down to `key`, which it enrolls.
    pub fn chain_to(&self, key: Key) -> Vec<Key> {
        [&self.above[..], &[key]].concat()
    }

    /// Whom a roster must list for `key` to act by this grant.
    pub fn listed_as(&self, key: Key) -> Key {
        if self.role == Role::Subkey { self.above[self.above.len() - 1] } else { key }
    }

    pub fn may_sign_for(&self, team: &Scope) -> bool {
        self.role == Role::Admin && is_within(team, &self.scope)
    }
}

impl Model {
    pub fn of<'a>(facts: impl IntoIterator<Item = &'a Fact>) -> Self {
        let mut model = Self::default();
        let charter = CAST.charter.as_charter().expect("it is a charter");
        for root in &charter.roots {
            let guardians = charter.roots.iter().copied().filter(|other| other != root).collect();
            let quorum = charter.quorum.into();
            let (role, scope, above) = (Role::Admin, Scope::ALL, Vec::new());
            let grant = Grant { role, scope, allowance_mb: 0, guardians, quorum, above };
            model.grants.insert((*root, CAST.charter.id()), grant);
        }
        let mut pending: Vec<&Fact> = facts.into_iter().collect();
        loop {
            let before = pending.len();
            pending.retain(|fact| model.take(fact).is_none());
            if pending.len() == before {
                return model;
            }
        }
    }

    pub fn union(&self, other: &Self) -> Self {
        Self::of(self.valid.values().chain(other.valid.values()))
    }

    /// `None` unless the fact is valid, given those taken so far.
    fn take(&mut self, fact: &Fact) -> Option<()> {
        let author = self.grants.get(&(fact.author(), fact.via()))?;
        match fact.body() {
            Body::Charter(_) => return None,
            Body::Unknown { .. } => {}
            Body::Roster(roster) => author.may_sign_for(&roster.team).then_some(())?,
            Body::Enrollment(enrollment) => {
                let above = [&author.above[..], &[fact.author()]].concat();
                let may =
                    matches!((author.role, enrollment.role), (Role::Admin, _) | (Role::Device, Role::Subkey));
                let fits = is_within(&enrollment.scope, &author.scope) && above.len() <= 8;
                (may && fits && !above.contains(&enrollment.key)).then_some(())?;
                let (guardians, quorum) =
                    (enrollment.guardians.keys.clone(), enrollment.guardians.quorum.into());
                let grant = Grant {
                    role: enrollment.role,
                    scope: enrollment.scope.clone(),
                    allowance_mb: enrollment.allowance_mb,
                    guardians,
                    quorum,
                    above,
                };
                self.grants.insert((enrollment.key, fact.id()), grant);
            }
            Body::Revocation(revocation) => {
                let target = self.grants.get(&(revocation.key, revocation.enrollment))?;
                let signers: Vec<Key> =
                    revocation.cosignatures.iter().map(|c| c.signer).chain([fact.author()]).collect();
                let votes = target.guardians.iter().filter(|guardian| signers.contains(guardian)).count();
                let by_guardians = !target.guardians.is_empty() && votes >= target.quorum;
                let by_chain = fact.author() == revocation.key || target.above.contains(&fact.author());
                (by_chain || by_guardians).then_some(())?;
                self.revoked.insert(revocation.key);
            }
        }
        self.valid.insert(fact.id(), fact.clone());
        Some(())
    }

    pub fn holds(&self, fact: &Fact) -> bool {
        self.valid.contains_key(&fact.id())
    }

    /// The authors from a root down to that of a valid fact.
    pub fn chain(&self, fact: &Fact) -> impl Iterator<Item = Key> + use<'_> {
        self.grants[&(fact.author(), fact.via())].above.iter().copied().chain([fact.author()])
    }

    pub fn is_live(&self, fact: &Fact) -> bool {
        self.chain(fact).all(|key| !self.revoked.contains(&key))
    }

    /// Whether none of `keys` is revoked.
    pub fn spares(&self, keys: &[Key]) -> bool {
        keys.iter().all(|key| !self.revoked.contains(key))
    }

    pub fn lies_in(&self, fact: &Fact, subtree: &[Key]) -> bool {
        self.chain(fact).take(subtree.len()).eq(subtree.iter().copied())
    }

    pub fn grants_of(&self, key: Key) -> impl Iterator<Item = &Grant> {
        self.grants.range((key, FactId([0; 32]))..=(key, FactId([255; 32]))).map(|(_, grant)| grant)
    }

    pub fn live_grants(&self, key: Key) -> impl Iterator<Item = &Grant> {
        self.grants_of(key).filter(|grant| self.spares(&grant.above))
    }

    /// Those of the last key of `subtree`, by the one before it.
    pub fn grants_at(&self, subtree: &[Key]) -> impl Iterator<Item = &Grant> {
        let (key, above) = subtree.split_last().expect("a subtree has a key");
        self.grants_of(*key).filter(move |grant| grant.above == above)
    }

    /// The chains, live or not, by which `key` is a root, an admin or a device. Each ends with that key.
    pub fn member_chains(&self, key: Key) -> impl Iterator<Item = Vec<Key>> + use<'_> {
        self.grants_of(key).filter(|grant| grant.role != Role::Subkey).map(move |grant| grant.chain_to(key))
    }

    pub fn is_trusted(&self, key: Key) -> bool {
        self.standing(key) == Standing::Trusted
    }

    pub fn standing(&self, key: Key) -> Standing {
        match (self.revoked.contains(&key), self.live_grants(key).next(), self.grants_of(key).next()) {
            (true, ..) => Standing::Revoked,
            (_, Some(_), _) => Standing::Trusted,
            (_, _, Some(_)) => Standing::CutOff,
            _ => Standing::Unknown,
        }
    }

    /// Whether it is trusted as a root, an admin or a device.
    pub fn is_trusted_peer(&self, key: Key) -> bool {
        !self.revoked.contains(&key) && self.live_grants(key).any(|grant| grant.role != Role::Subkey)
    }

    /// A team's live versions, each with its distinct lists of members.
    pub fn versions(&self, team: &Scope) -> BTreeMap<u64, BTreeSet<&[Key]>> {
        let mut versions = BTreeMap::<u64, BTreeSet<_>>::new();
        for fact in self.valid.values() {
            if let Some(roster) = fact.as_roster().filter(|roster| roster.team == *team && self.is_live(fact))
            {
                versions.entry(roster.version).or_default().insert(&roster.members[..]);
            }
        }
        versions
    }

    pub fn roster(&self, team: &Scope) -> Option<(u64, Vec<Key>)> {
        let (version, lists) = self.versions(team).into_iter().rfind(|(_, lists)| lists.len() == 1)?;
        Some((version, lists.first()?.to_vec()))
    }

    /// Whether a roster that lists `members` lets `key` act.
    pub fn is_allowed(&self, key: Key, members: &[Key]) -> bool {
        self.is_trusted(key) && self.live_grants(key).any(|grant| members.contains(&grant.listed_as(key)))
    }

    /// `facts`, and all that they name, transitively.
    pub fn with_names<'a>(&'a self, facts: impl IntoIterator<Item = &'a Fact>) -> BTreeSet<FactId> {
        let (mut next, mut all) = (Vec::from_iter(facts), BTreeSet::new());
        while let Some(fact) = next.pop() {
            if all.insert(fact.id()) {
                next.extend(fact.names().filter_map(|id| self.valid.get(&id)));
            }
        }
        all
    }
}

fn is_within(path: &Scope, scope: &Scope) -> bool {
    scope.as_str().is_empty() || format!("{path}/").starts_with(&format!("{scope}/"))
}
