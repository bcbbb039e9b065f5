//! Which facts are valid, and which live: the table of facts in `docs/trust.md`, applied to records in any order.
//!
//! That depends only on a fact's chain and on the revoked keys in it. So it keeps just what it needs of the keys that have
//! signed a fact, and judges each fact anew.

use std::collections::{HashMap, HashSet};

use super::numbering::{Number, Numbering};
use meetsync::fact::limits::MAX_CHAIN;
use meetsync::fact::{Body, Charter, Fact, FactId, Key, Proof, Role, Scope};
use meetsync::store::{Position, Record, Result, View};

/// The number of the empty chain.
pub const NO_CHAIN: Number = 0;

pub struct ValidSet {
    pub charter: Charter,
    pub network: FactId,
    pub chains: Numbering<Vec<Key>>,
    /// Whether each author of a fact with a `via` is revoked.
    is_revoked: HashMap<Key, bool>,
    /// The ids that any fact has as its `via`.
    named: HashSet<FactId>,
    /// The valid facts among those. Only an enrollment gives anything.
    vias: HashMap<FactId, Option<Grant>>,
    roots: Vec<Grant>,
    /// The named facts that wait, by their own `via`.
    waiting: HashMap<FactId, Vec<Position>>,
}

/// What an enrollment or the charter gives to a key.
struct Grant {
    key: Key,
    role: Role,
    scope: Scope,
    /// Both are of the facts that it signs so.
    chain: Number,
    is_live: bool,
}

pub enum Judgement {
    Pending,
    Invalid,
    Valid(Valid),
}

pub struct Valid {
    /// The authors from a root down to its own. A revocation has none.
    pub chain: Number,
    pub is_live: bool,
}

impl ValidSet {
    pub fn new(fact: &Fact) -> Option<Self> {
        let (charter, mut chains) = (fact.as_charter()?.clone(), Numbering::new());
        assert_eq!(chains.number(&Vec::new()), NO_CHAIN);
        let of_root = |&key: &Key| {
            let chain = chains.number(&vec![key]);
            Grant { key, role: Role::Admin, scope: Scope::ALL, chain, is_live: true }
        };
        let roots = charter.roots.iter().map(of_root).collect();
        let (is_revoked, named, vias, waiting) = Default::default();
        Some(Self { charter, network: fact.id(), chains, is_revoked, named, vias, roots, waiting })
    }

    /// Takes a well-signed fact, in the first pass, and returns the key that it revokes. A notice does that whether or not
    /// it is valid.
    pub fn see(&mut self, fact: &Fact) -> Option<Key> {
        if let Some(via) = fact.via() {
            self.named.insert(via);
            self.is_revoked.insert(fact.author(), false);
        }
        match fact.body() {
            Body::Notice(notice) => self.revoked_by(&notice.revocation),
            _ => self.revoked_by(fact).filter(|_| fact.via().is_none()),
        }
    }

    /// Takes each revoked key, between the passes.
    pub fn revoke(&mut self, key: Key) {
        self.is_revoked.entry(key).and_modify(|is_revoked| *is_revoked = true);
        self.roots.iter_mut().for_each(|root| root.is_live &= root.key != key);
    }

    /// Takes a well-signed record, in the second pass. `log` is only for reading again those that had to wait.
    pub fn offer(&mut self, record: &Record, log: &View) -> Result<()> {
        let mut woken = self.consider(record);
        while let Some(at) = woken.pop() {
            woken.extend(self.consider(&log.read(at)?));
        }
        Ok(())
    }

    /// Returns the facts that were waiting for this one, if it is named, valid and new.
    fn consider(&mut self, Record { fact, at, .. }: &Record) -> Vec<Position> {
        if !self.named.contains(&fact.id()) {
            return Vec::new();
        }
        match self.judge(fact) {
            Judgement::Pending => {
                fact.via().into_iter().for_each(|via| self.waiting.entry(via).or_default().push(*at))
            }
            Judgement::Invalid => {}
            Judgement::Valid(Valid { chain, is_live }) => {
                let grant = fact.as_enrollment().map(|new| {
                    let chain = self.chains.number(&[&self.chains[chain][..], &[new.key]].concat());
                    let is_live = is_live && self.is_revoked.get(&new.key) != Some(&true);
                    Grant { key: new.key, role: new.role, scope: new.scope.clone(), chain, is_live }
                });
                self.vias.insert(fact.id(), grant);
                return self.waiting.remove(&fact.id()).unwrap_or_default();
            }
        }
        Vec::new()
    }

    /// For a well-signed fact. One that is pending may not stay so, until every record has been [offered](Self::offer).
    pub fn judge(&self, fact: &Fact) -> Judgement {
        let under = |grant: &Grant| self.valid_under(grant, fact);
        let valid = match fact.via() {
            None => self.revoked_by(fact).map(|_| Valid { chain: NO_CHAIN, is_live: false }),
            Some(via) if via == self.network => self.roots.iter().find_map(under),
            Some(via) => match self.vias.get(&via) {
                None => return Judgement::Pending,
                Some(grant) => grant.as_ref().and_then(under),
            },
        };
        valid.map_or(Judgement::Invalid, Judgement::Valid)
    }

    fn valid_under(&self, via: &Grant, fact: &Fact) -> Option<Valid> {
        let (chain, role, scope) = (&self.chains[via.chain], via.role, &via.scope);
        let is_valid = match fact.body() {
            Body::Charter(_) | Body::Revocation(_) => false,
            Body::Enrollment(new) => {
                let may_give_role =
                    matches!((role, new.role), (Role::Admin, _) | (Role::Device, Role::Subkey));
                let fits = chain.len() <= MAX_CHAIN
                    && !chain.contains(&new.key)
                    && !self.charter.roots.contains(&new.key);
                may_give_role && scope.holds(&new.scope) && fits
            }
            Body::Notice(notice) => self.revoked_by(&notice.revocation).is_some(),
            Body::Roster(roster) => role == Role::Admin && scope.holds(&roster.team),
            _ => true,
        };
        (is_valid && via.key == fact.author()).then_some(Valid { chain: via.chain, is_live: via.is_live })
    }

    /// The key of a well-signed revocation, if it has one of the valid forms.
    fn revoked_by(&self, fact: &Fact) -> Option<Key> {
        let (revocation, author, roots) = (fact.as_revocation()?, fact.author(), &self.charter.roots);
        let key = revocation.key;
        let is_quorum = |guardians: &[Key], quorum: u8| {
            let cosigners: HashSet<Key> =
                revocation.cosignatures().iter().map(|cosignature| cosignature.signer).collect();
            let votes = guardians
                .iter()
                .filter(|guardian| **guardian == author || cosigners.contains(guardian))
                .count();
            let counted = cosigners.len() + usize::from(guardians.contains(&author));
            quorum > 0 && votes == usize::from(quorum) && counted == votes
        };
        let is_path = |sponsors: Vec<Key>| {
            let path = [vec![key], sponsors].concat();
            let is_distinct = path.iter().collect::<HashSet<_>>().len() == path.len();
            is_distinct && !path[..path.len() - 1].iter().any(|giver| roots.contains(giver))
        };
        let is_valid = match &revocation.proof {
            Proof::Itself => author == key,
            Proof::Sponsor { path } => is_path(path.iter().map(|consent| consent.sponsor).collect()),
            Proof::Guardians { sponsor, guardians, .. } => {
                is_path(vec![*sponsor]) && is_quorum(&guardians.keys, guardians.quorum)
            }
            Proof::Roots { .. } => {
                let others: Vec<Key> = roots.iter().copied().filter(|root| *root != key).collect();
                roots.contains(&key) && is_quorum(&others, self.charter.quorum)
            }
        };
        is_valid.then_some(key)
    }
}
