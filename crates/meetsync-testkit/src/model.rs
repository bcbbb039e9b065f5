//! The rules of `docs/trust.md`, worked out from scratch with no thought for speed. It shares no logic with the
//! library, whose answers it judges. Its own are checked against the cases of a second model, in Python.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::{Body, Charter, Fact, FactId, Key, Proof, Role, Scope};

pub type Facts = BTreeMap<FactId, Fact>;

/// Everything that follows from one set of facts.
pub struct Model {
    pub charter: Fact,
    /// The charter is left out, and so is a revocation that is held only within a notice.
    pub valid: Facts,
    /// Those whose `via` is missing or not valid.
    pub pending: Facts,
    /// The revocations that count although their notices are not valid.
    pub carried: Facts,
    pub revoked: BTreeSet<Key>,
    /// By key and enrollment.
    grants: BTreeMap<(Key, FactId), Grant>,
}

/// What an enrollment gives its key, or the charter a root.
pub struct Grant {
    pub role: Role,
    pub scope: Scope,
    pub allowance_mb: u32,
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
    /// It checks no signature, so `facts` must all be well signed. Their order does not matter.
    pub fn of<'a>(charter: &Fact, facts: impl IntoIterator<Item = &'a Fact>) -> Self {
        let (valid, pending, carried, revoked, grants) = Default::default();
        let mut model = Self { charter: charter.clone(), valid, pending, carried, revoked, grants };
        for root in model.terms().roots.clone() {
            let grant = Grant { role: Role::Admin, scope: Scope::ALL, allowance_mb: 0, above: Vec::new() };
            model.grants.insert((root, charter.id()), grant);
        }
        let mut left: Vec<&Fact> = facts.into_iter().collect();
        loop {
            let before = left.len();
            left.retain(|fact| model.take(fact).is_none());
            if left.len() == before {
                break;
            }
        }
        model = model.carrying(left.iter().copied());
        left.retain(|fact| fact.via().is_some_and(|id| id != charter.id() && !model.valid.contains_key(&id)));
        model.pending = left.into_iter().map(|fact| (fact.id(), fact.clone())).collect();
        model
    }

    /// Counts the revocations that `facts` are or carry, and nothing else of them.
    pub fn carrying<'a>(mut self, facts: impl IntoIterator<Item = &'a Fact>) -> Self {
        for revocation in facts.into_iter().filter_map(revocation_in) {
            if let Some(key) = self.proved_key(revocation) {
                self.revoked.insert(key);
                self.carried.insert(revocation.id(), revocation.clone());
            }
        }
        self
    }

    /// The model of its valid facts, the revocations that it carries, and `more`.
    pub fn with<'a>(&'a self, more: impl IntoIterator<Item = &'a Fact>) -> Self {
        Self::of(&self.charter, self.valid.values().chain(more)).carrying(self.carried.values())
    }

    fn terms(&self) -> &Charter {
        self.charter.as_charter().expect("it is a charter")
    }

    fn is_root(&self, key: &Key) -> bool {
        self.terms().roots.contains(key)
    }

    /// `None` unless the fact is valid, given those taken so far.
    fn take(&mut self, fact: &Fact) -> Option<()> {
        match (fact.body(), self.grant_behind(fact)) {
            (Body::Revocation(_), _) => _ = self.revoked.insert(self.proved_key(fact)?),
            (Body::Charter(_), _) | (_, None) => return None,
            (Body::Unknown { .. }, _) => {}
            (Body::Notice(notice), _) => _ = self.revoked.insert(self.proved_key(&notice.revocation)?),
            (Body::Roster(roster), Some(author)) => author.may_sign_for(&roster.team).then_some(())?,
            (Body::Enrollment(body), Some(author)) => {
                let above = author.chain_to(fact.author());
                let may = matches!((author.role, body.role), (Role::Admin, _) | (Role::Device, Role::Subkey));
                let fits = is_within(&body.scope, &author.scope) && above.len() <= 8;
                (may && fits && !above.contains(&body.key) && !self.is_root(&body.key)).then_some(())?;
                let grant = Grant {
                    role: body.role,
                    scope: body.scope.clone(),
                    allowance_mb: body.allowance_mb,
                    above,
                };
                self.grants.insert((body.key, fact.id()), grant);
            }
        }
        self.valid.insert(fact.id(), fact.clone());
        Some(())
    }

    /// The enrollment under which a fact of the tree was signed, if that is held.
    pub fn grant_behind(&self, fact: &Fact) -> Option<&Grant> {
        self.grants.get(&(fact.author(), fact.via()?))
    }

    pub fn holds(&self, fact: &Fact) -> bool {
        self.valid.contains_key(&fact.id())
    }

    /// The authors from a root down to that of a valid fact. A revocation has none.
    pub fn chain(&self, fact: &Fact) -> impl Iterator<Item = Key> + use<'_> {
        let author = fact.author();
        self.grant_behind(fact).into_iter().flat_map(move |grant| grant.above.iter().copied().chain([author]))
    }

    pub fn is_live(&self, fact: &Fact) -> bool {
        self.chain(fact).all(|key| !self.revoked.contains(&key))
    }

    /// The live facts of the tree. The charter is not among them.
    pub fn live(&self) -> impl Iterator<Item = &Fact> {
        self.valid.values().filter(|fact| fact.via().is_some() && self.is_live(fact))
    }

    /// The valid ones, those in notices included.
    pub fn revocations(&self) -> impl Iterator<Item = &Fact> {
        self.valid.values().filter_map(revocation_in).chain(self.carried.values())
    }

    /// The revoked keys that are roots or have a live enrollment.
    pub fn revoked_and_enrolled(&self) -> BTreeSet<Key> {
        self.revoked.iter().copied().filter(|key| self.live_grants(*key).next().is_some()).collect()
    }

    /// What travels: the live facts, and one revocation of each of those keys.
    pub fn accepted(&self) -> Vec<Fact> {
        let mut keys = self.revoked_and_enrolled();
        let is_first = |fact: &&Fact| fact.as_revocation().is_some_and(|body| keys.remove(&body.key));
        self.live().chain(self.revocations().filter(is_first)).cloned().collect()
    }

    /// Whether none of `keys` is revoked.
    pub fn none_revoked(&self, keys: &[Key]) -> bool {
        keys.iter().all(|key| !self.revoked.contains(key))
    }

    pub fn grants_of(&self, key: Key) -> impl Iterator<Item = &Grant> {
        self.grants.range((key, FactId([0; 32]))..=(key, FactId([255; 32]))).map(|(_, grant)| grant)
    }

    pub fn live_grants(&self, key: Key) -> impl Iterator<Item = &Grant> {
        self.grants_of(key).filter(|grant| self.none_revoked(&grant.above))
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

    pub fn trusted(&self) -> BTreeSet<Key> {
        self.grants.keys().map(|(key, _)| *key).filter(|key| self.is_trusted(*key)).collect()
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

    /// The version in force, and its members.
    pub fn roster(&self, team: &Scope) -> Option<(u64, Vec<Key>)> {
        let (version, lists) = self.versions(team).into_iter().rfind(|(_, lists)| lists.len() == 1)?;
        Some((version, lists.first()?.to_vec()))
    }

    /// The versions that are in conflict, highest first.
    pub fn conflicts(&self, team: &Scope) -> Vec<u64> {
        let versions = self.versions(team).into_iter().rev();
        versions.filter(|(_, lists)| lists.len() > 1).map(|(version, _)| version).collect()
    }

    /// The keys that may act for a team.
    pub fn allowed(&self, team: &Scope) -> BTreeSet<Key> {
        let (_, members) = self.roster(team).unwrap_or_default();
        self.trusted().into_iter().filter(|key| self.is_allowed(*key, &members)).collect()
    }

    /// Whether a roster that lists `members` lets `key` act.
    pub fn is_allowed(&self, key: Key, members: &[Key]) -> bool {
        self.is_trusted(key) && self.live_grants(key).any(|grant| members.contains(&grant.listed_as(key)))
    }

    /// `facts`, and the enrollments above them.
    pub fn with_chains<'a>(&'a self, facts: impl IntoIterator<Item = &'a Fact>) -> BTreeSet<FactId> {
        let upwards = |fact| std::iter::successors(Some(fact), |fact: &&Fact| self.valid.get(&fact.via()?));
        facts.into_iter().flat_map(upwards).map(Fact::id).collect()
    }

    /// The key that a revocation finishes, if its own bytes prove its signers' right.
    pub fn proved_key(&self, fact: &Fact) -> Option<Key> {
        let (revocation, author) = (fact.as_revocation()?, fact.author());
        let key = revocation.key;
        let is_quorum = |guardians: &[Key], quorum: u8| {
            let cosigners =
                revocation.cosignatures().iter().map(|cosignature| cosignature.signer).collect_vec();
            let votes = guardians.iter().filter(|one| **one == author || cosigners.contains(one)).count();
            let are_guardians = cosigners.iter().all(|one| *one != author && guardians.contains(one));
            are_guardians && (1..=8).contains(&quorum) && votes == usize::from(quorum)
        };
        let is_proved = match &revocation.proof {
            Proof::Itself => author == key,
            Proof::Sponsor { path } => {
                let keys = [key].into_iter().chain(path.iter().map(|consent| consent.sponsor)).collect_vec();
                let (top, consenting) = keys.split_last()?;
                let fits = (1..=8).contains(&path.len()) && keys.iter().all_unique();
                fits && *top == author && !consenting.iter().any(|key| self.is_root(key))
            }
            Proof::Guardians { sponsor, guardians, .. } => {
                !self.is_root(&key) && *sponsor != key && is_quorum(&guardians.keys, guardians.quorum)
            }
            Proof::Roots { .. } => {
                let others = self.terms().roots.iter().copied().filter(|root| *root != key).collect_vec();
                self.is_root(&key) && is_quorum(&others, self.terms().quorum)
            }
        };
        is_proved.then_some(key)
    }
}

/// The revocation that a fact is, or is a notice of.
fn revocation_in(fact: &Fact) -> Option<&Fact> {
    match fact.body() {
        Body::Revocation(_) => Some(fact),
        Body::Notice(notice) => Some(&notice.revocation),
        _ => None,
    }
}

fn is_within(path: &Scope, scope: &Scope) -> bool {
    scope.as_str().is_empty() || format!("{path}/").starts_with(&format!("{scope}/"))
}
