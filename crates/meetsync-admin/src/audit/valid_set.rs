//! Which facts are valid, and which live: the table of facts in `docs/trust.md`, applied to records in any order.
//!
//! That depends only on a fact's chain and on the revoked keys. So it keeps just those, and judges each fact anew.

use std::collections::{HashMap, HashSet};

use meetsync::fact::limits::MAX_CHAIN;
use meetsync::fact::{Body, Charter, Fact, FactId, Key, Proof, Role, Scope};
use meetsync::store::{Position, Record, Result, View};

pub struct ValidSet {
    pub charter: Charter,
    pub network: FactId,
    /// Whole only once it has [seen](Self::see) every record.
    pub revoked: HashSet<Key>,
    /// The ids that any fact has as its `via`.
    named: HashSet<FactId>,
    /// The valid facts among those.
    vias: HashMap<FactId, Via>,
    /// The named facts that wait, by their own `via`.
    waiting: HashMap<FactId, Vec<Position>>,
}

struct Via {
    valid: Valid,
    /// `None` unless it is an enrollment.
    gives: Option<(Key, Role, Scope)>,
}

pub enum Judgement {
    Pending,
    Invalid,
    Valid(Valid),
}

pub struct Valid {
    /// The authors from a root down to its own. A revocation has none.
    pub chain: Vec<Key>,
    pub is_live: bool,
}

impl ValidSet {
    pub fn new(charter: &Fact) -> Option<Self> {
        let (revoked, named, vias, waiting) = Default::default();
        Some(Self {
            charter: charter.as_charter()?.clone(),
            network: charter.id(),
            revoked,
            named,
            vias,
            waiting,
        })
    }

    /// Takes a well-signed fact, in the first pass. A notice revokes whether or not it is valid.
    pub fn see(&mut self, fact: &Fact) {
        self.named.extend(fact.via());
        let revoked = match fact.body() {
            Body::Notice(notice) => self.revoked_by(&notice.revocation),
            _ => self.revoked_by(fact).filter(|_| fact.via().is_none()),
        };
        self.revoked.extend(revoked);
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
            Judgement::Valid(valid) => {
                let gives = fact.as_enrollment().map(|new| (new.key, new.role, new.scope.clone()));
                self.vias.insert(fact.id(), Via { valid, gives });
                return self.waiting.remove(&fact.id()).unwrap_or_default();
            }
        }
        Vec::new()
    }

    /// For a well-signed fact. It is final once every record has been [offered](Self::offer).
    pub fn judge(&self, fact: &Fact) -> Judgement {
        let valid = match fact.via() {
            None => self.revoked_by(fact).map(|_| Valid { chain: Vec::new(), is_live: false }),
            Some(via) if via == self.network => {
                let charter = Valid { chain: Vec::new(), is_live: true };
                let is_root = self.charter.roots.contains(&fact.author());
                self.valid_under(&charter, Role::Admin, &Scope::ALL, fact).filter(|_| is_root)
            }
            Some(via) => match self.vias.get(&via) {
                None => return Judgement::Pending,
                Some(Via { valid, gives: Some((key, role, scope)) }) if *key == fact.author() => {
                    self.valid_under(valid, *role, scope, fact)
                }
                Some(_) => None,
            },
        };
        valid.map_or(Judgement::Invalid, Judgement::Valid)
    }

    /// For a fact whose `via` gives its author that role and scope.
    fn valid_under(&self, via: &Valid, role: Role, scope: &Scope, fact: &Fact) -> Option<Valid> {
        let chain = [&via.chain[..], &[fact.author()]].concat();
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
        is_valid.then(|| Valid { chain, is_live: via.is_live && !self.revoked.contains(&fact.author()) })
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
