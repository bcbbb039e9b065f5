//! Which facts are valid: the table of facts in `docs/trust.md`, applied to records in any order.

use std::collections::{HashMap, HashSet};

use super::numbering::{Number, Numbering};
use meetsync::fact::limits::MAX_CHAIN;
use meetsync::fact::{Body, Charter, Fact, FactId, Key, Proof, Role, Scope};
use meetsync::store::{Position, Record, Result, View};

const CHARTER: Number = 0;

/// The valid facts, numbered so that each comes after its `via`.
pub struct ValidSet {
    pub charter: Charter,
    pub ids: Numbering<FactId>,
    /// One for each of `ids`.
    pub rows: Vec<Row>,
    pub keys: Numbering<Key>,
    pub teams: Numbering<Scope>,
    pub terms: Numbering<GrantTerms>,
    pub rosters: Vec<RosterRow>,
    /// The keys that notices revoke, whether or not those are valid.
    pub noticed: HashSet<Number>,
    /// Pending facts, by their `via`.
    waiting: HashMap<FactId, Vec<(FactId, Position)>>,
}

/// A valid fact, with numbers for all that it speaks of.
#[derive(Clone, Copy)]
pub struct Row {
    pub author: Number,
    /// The charter, for a revocation.
    pub via: Number,
    pub says: Says,
}

#[derive(Clone, Copy)]
pub enum Says {
    Charter,
    Enrollment { key: Number, terms: Number },
    Revocation { key: Number },
    Notice,
    Roster,
    Unknown,
}

/// What an enrollment gives. Many share the same.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GrantTerms {
    pub role: Role,
    scope: Scope,
}

pub struct RosterRow {
    pub fact: Number,
    pub team: Number,
    pub version: u64,
    pub members: blake3::Hash,
    pub at: Position,
}

impl ValidSet {
    pub fn new(charter: &Fact) -> Option<Self> {
        let (mut ids, mut keys) = (Numbering::new(), Numbering::new());
        let body = charter.as_charter()?.clone();
        ids.number(&charter.id());
        for root in &body.roots {
            keys.number(root);
        }
        Some(Self {
            charter: body,
            ids,
            rows: vec![Row { author: keys.number(&charter.author()), via: CHARTER, says: Says::Charter }],
            keys,
            teams: Numbering::new(),
            terms: Numbering::new(),
            rosters: Vec::new(),
            noticed: HashSet::new(),
            waiting: HashMap::new(),
        })
    }

    /// Takes a well-signed record. `log` is only for reading again those that had to wait.
    pub fn offer(&mut self, record: Record, log: &View) -> Result<()> {
        if let Body::Notice(notice) = record.fact.body()
            && let Some(key) = self.revoked_by(&notice.revocation)
        {
            self.noticed.insert(self.keys.number(&key));
        }
        let mut woken = self.consider(&record);
        while let Some((_, at)) = woken.pop() {
            woken.extend(self.consider(&log.read(at)?));
        }
        Ok(())
    }

    pub fn pending_count(&self) -> usize {
        self.waiting.values().flatten().map(|(id, _)| id).collect::<HashSet<_>>().len()
    }

    /// Returns the facts that were waiting for this one, if it is valid and new.
    fn consider(&mut self, Record { fact, at, .. }: &Record) -> Vec<(FactId, Position)> {
        if let Some(missing) = fact.via().filter(|id| self.ids.find(id).is_none()) {
            self.waiting.entry(missing).or_default().push((fact.id(), *at));
        } else if self.ids.find(&fact.id()).is_none()
            && let Some(row) = self.row_if_valid(fact)
        {
            let number = self.ids.number(&fact.id());
            self.rows.push(row);
            if let Some(roster) = fact.as_roster() {
                let members: Vec<_> = roster.members.iter().map(|member| member.0).collect();
                let (team, members) = (self.teams.number(&roster.team), blake3::hash(members.as_flattened()));
                self.rosters.push(RosterRow {
                    fact: number,
                    team,
                    version: roster.version,
                    members,
                    at: *at,
                });
            }
            return self.waiting.remove(&fact.id()).unwrap_or_default();
        }
        Vec::new()
    }

    fn row_if_valid(&mut self, fact: &Fact) -> Option<Row> {
        let Some(via) = fact.via() else {
            let key = self.revoked_by(fact)?;
            let says = Says::Revocation { key: self.keys.number(&key) };
            return Some(Row { author: self.keys.number(&fact.author()), via: CHARTER, says });
        };
        let (author, via) = (self.keys.find(&fact.author())?, self.ids.find(&via)?);
        let given = self.terms_of(via, fact.author())?;
        let says = match fact.body() {
            Body::Charter(_) | Body::Revocation(_) => return None,
            Body::Enrollment(new) => {
                let may_give_role =
                    matches!((given.role, new.role), (Role::Admin, _) | (Role::Device, Role::Subkey));
                let chain: Vec<Key> = self.chain(via).chain([fact.author()]).collect();
                let fits = chain.len() <= MAX_CHAIN
                    && !chain.contains(&new.key)
                    && !self.charter.roots.contains(&new.key);
                (may_give_role && given.scope.holds(&new.scope) && fits).then_some(())?;

                let terms = GrantTerms { role: new.role, scope: new.scope.clone() };
                Says::Enrollment { key: self.keys.number(&new.key), terms: self.terms.number(&terms) }
            }
            Body::Notice(notice) => self.revoked_by(&notice.revocation).map(|_| Says::Notice)?,
            Body::Roster(roster) => {
                (given.role == Role::Admin && given.scope.holds(&roster.team)).then_some(Says::Roster)?
            }
            _ => Says::Unknown,
        };
        Some(Row { author, via, says })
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

    /// What the fact `enrollment` gives `key`, if it enrolls that key.
    fn terms_of(&self, enrollment: Number, key: Key) -> Option<GrantTerms> {
        match self.rows[enrollment as usize].says {
            Says::Charter if self.charter.roots.contains(&key) => {
                Some(GrantTerms { role: Role::Admin, scope: Scope::ALL })
            }
            Says::Enrollment { key: enrolled, terms } if self.keys[enrolled] == key => {
                Some(self.terms[terms].clone())
            }
            _ => None,
        }
    }

    /// The authors from a valid fact up to a root.
    fn chain(&self, fact: Number) -> impl Iterator<Item = Key> {
        let facts = std::iter::successors(Some(fact), |fact| Some(self.rows[*fact as usize].via));
        facts.take_while(|fact| *fact != CHARTER).map(|fact| self.keys[self.rows[fact as usize].author])
    }
}
