//! Which facts are valid: the table of facts in `docs/trust.md`, applied to records in any order.

use std::collections::{HashMap, HashSet};

use super::numbering::{Number, Numbering};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Body, Charter, Fact, FactId, Key, Role, Scope};
use crate::store::{Position, Record, Result, View};

const CHARTER: Number = 0;

/// The valid facts, numbered so that each comes after those that it names.
pub struct ValidSet {
    pub charter: Charter,
    pub ids: Numbering<FactId>,
    /// One for each of `ids`.
    pub rows: Vec<Row>,
    pub keys: Numbering<Key>,
    pub teams: Numbering<Scope>,
    pub terms: Numbering<Terms>,
    pub rosters: Vec<RosterRow>,
    /// Pending facts, by one of the facts that they lack.
    waiting: HashMap<FactId, Vec<(FactId, Position)>>,
}

/// A valid fact, with numbers for all that it speaks of.
#[derive(Clone, Copy)]
pub struct Row {
    pub author: Number,
    pub via: Number,
    pub says: Says,
}

#[derive(Clone, Copy)]
pub enum Says {
    Charter,
    Enrollment { key: Number, terms: Number },
    Revocation { key: Number },
    Roster,
    Unknown,
}

/// What an enrollment gives. Many share the same.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Terms {
    pub role: Role,
    scope: Scope,
    guardians: Vec<Key>,
    quorum: u8,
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
            waiting: HashMap::new(),
        })
    }

    /// Takes a well-signed record. `log` is only for reading again those that had to wait.
    pub fn offer(&mut self, record: Record, log: &View) -> Result<()> {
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
        if let Some(missing) = fact.names().find(|id| self.ids.find(id).is_none()) {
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
        let (author, via) = (self.keys.find(&fact.author())?, self.ids.find(&fact.via())?);
        let given = self.terms_of(via, fact.author())?;
        let says = match fact.body() {
            Body::Charter(_) => return None,
            Body::Enrollment(new) => {
                let may_give_role =
                    matches!((given.role, new.role), (Role::Admin, _) | (Role::Device, Role::Subkey));
                let chain: Vec<Key> = self.chain(via).chain([fact.author()]).collect();
                let fits = chain.len() <= MAX_CHAIN && !chain.contains(&new.key);
                (may_give_role && given.scope.holds(&new.scope) && fits).then_some(())?;
                let (guardians, quorum) = (new.guardians.keys.clone(), new.guardians.quorum);
                let terms = Terms { role: new.role, scope: new.scope.clone(), guardians, quorum };
                Says::Enrollment { key: self.keys.number(&new.key), terms: self.terms.number(&terms) }
            }
            Body::Revocation(revocation) => {
                let enrollment = self.ids.find(&revocation.enrollment)?;
                let target = self.terms_of(enrollment, revocation.key)?;
                let cosigners = revocation.cosignatures.iter().map(|cosignature| cosignature.signer);
                let signers: Vec<Key> = cosigners.chain([fact.author()]).collect();
                let votes = target.guardians.iter().filter(|guardian| signers.contains(guardian)).count();
                let by_guardians = target.quorum > 0 && votes >= target.quorum.into();
                let by_chain = self.chain(enrollment).chain([revocation.key]).any(|key| key == fact.author());
                (by_guardians || by_chain).then_some(())?;
                Says::Revocation { key: self.keys.find(&revocation.key)? }
            }
            Body::Roster(roster) => {
                (given.role == Role::Admin && given.scope.holds(&roster.team)).then_some(Says::Roster)?
            }
            Body::Unknown { .. } => Says::Unknown,
        };
        Some(Row { author, via, says })
    }

    /// What the fact `enrollment` gives `key`, if it enrolls that key.
    fn terms_of(&self, enrollment: Number, key: Key) -> Option<Terms> {
        match self.rows[enrollment as usize].says {
            Says::Charter if self.charter.roots.contains(&key) => Some(Terms {
                role: Role::Admin,
                scope: Scope::ALL,
                guardians: self.charter.roots.iter().copied().filter(|root| *root != key).collect(),
                quorum: self.charter.quorum,
            }),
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
