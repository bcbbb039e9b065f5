//! The answers of the [`Model`](crate::Model), read from the catalog's indexes without a pass over all facts. A test
//! of the lab holds the two against each other. They share no code with the library, whose answers they judge.

use std::collections::HashMap;

use itertools::Itertools;
use meetsync::fact::Role;
use meetsync::fact::limits::MAX_CHAIN;

use super::{Catalog, EnrollmentTerms, FactRef, FactSet, KeyRef, ListRef, Says, ScopeRef};

impl Catalog {
    /// What `enrollment` gives `key`, if it enrolls that key.
    pub fn grant(&self, enrollment: FactRef, key: KeyRef) -> Option<EnrollmentTerms> {
        match self[enrollment].says {
            Says::Charter if key.is_root() => {
                Some(EnrollmentTerms::unguarded(key, Role::Admin, ScopeRef::ALL))
            }
            Says::Enrollment(grant) if grant.key == key => Some(grant),
            _ => None,
        }
    }

    /// The authors from `fact` up to a root.
    pub fn chain(&self, fact: FactRef) -> impl Iterator<Item = KeyRef> {
        self.path(fact).map(|fact| self[fact].author)
    }

    /// The keys in whose subtrees a meeting looks for `fact`. A revocation is looked for beside its key's enrollments.
    pub fn filed_under(&self, fact: FactRef) -> impl Iterator<Item = KeyRef> {
        let revoked = self[fact].revoked_key().filter(|_| self[fact].is_revocation());
        let slots = revoked.into_iter().flat_map(|key| self.enrollments(key));
        [fact].into_iter().chain(slots).flat_map(|fact| self.chain(fact))
    }

    /// Whether `fact` is valid, given that this is settled for those before it.
    pub(super) fn is_permitted(&self, fact: FactRef) -> bool {
        let entry = &self[fact];
        if self.tampered.contains(fact) || self.invalid.contains(entry.via) {
            return false;
        }
        match (entry.says, self.grant(entry.via, entry.author)) {
            (Says::Charter, _) => true,
            (Says::Revocation(revoking), _) => self.proof(entry.author, revoking).holds(revoking.key),
            (_, None) => false,
            (Says::Notice { revocation, .. }, Some(_)) => !self.invalid.contains(revocation),
            (Says::Roster { team, .. }, Some(author)) => {
                author.role == Role::Admin && self.holds(author.scope, team)
            }
            (Says::Enrollment(grant), Some(author)) => {
                matches!((author.role, grant.role), (Role::Admin, _) | (Role::Device, Role::Subkey))
                    && grant.consent
                    && self.holds(author.scope, grant.scope)
                    && self.chain(fact).count() <= MAX_CHAIN
                    && !grant.key.is_root()
                    && !self.chain(fact).contains(&grant.key)
            }
        }
    }
}

/// What follows from holding a set of valid facts.
#[derive(Clone, Copy)]
pub struct Verdicts<'a> {
    pub catalog: &'a Catalog,
    pub held: &'a FactSet,
}

#[derive(Debug, PartialEq, Eq)]
pub struct RosterVerdict {
    pub in_force: Option<(u64, ListRef)>,
    pub conflicts: Vec<u64>,
}

/// How a device must treat a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Trusted,
    CutOff,
    Revoked,
    Stranger,
}

impl Verdicts<'_> {
    pub fn is_revoked(self, key: KeyRef) -> bool {
        self.catalog.revocations(key).any(|fact| self.held.contains(fact))
    }

    pub fn is_live(self, fact: FactRef) -> bool {
        !self.catalog.chain(fact).any(|author| self.is_revoked(author))
    }

    /// The enrollments of `key` that are held, live or not, with the role that each gives.
    pub fn roles(self, key: KeyRef) -> impl Iterator<Item = (FactRef, Role)> {
        let held = self.catalog.enrollments(key).filter(move |&fact| self.held.contains(fact));
        held.filter_map(move |fact| Some((fact, self.catalog.grant(fact, key)?.role)))
    }

    /// Whether `key` is a root or has a live enrollment. It may be revoked.
    pub fn is_enrolled(self, key: KeyRef) -> bool {
        self.roles(key).any(|(fact, _)| self.is_live(fact))
    }

    pub fn is_trusted(self, key: KeyRef) -> bool {
        !self.is_revoked(key) && self.is_enrolled(key)
    }

    pub fn roster(self, team: ScopeRef) -> RosterVerdict {
        let mut liveness = HashMap::new();
        let mut documents = Vec::new();
        for &fact in self.catalog.rosters.get(&team).into_iter().flatten() {
            let entry = &self.catalog[fact];
            if let Says::Roster { version, members, .. } = entry.says
                && self.held.contains(fact)
                && *liveness.entry((entry.author, entry.via)).or_insert_with(|| self.is_live(fact))
            {
                documents.push((version, members));
            }
        }
        documents.sort();
        documents.dedup();
        let mut verdict = RosterVerdict { in_force: None, conflicts: Vec::new() };
        for same_version in documents.chunk_by(|a, b| a.0 == b.0) {
            match same_version {
                [only] => verdict.in_force = Some(*only),
                _ => verdict.conflicts.push(same_version[0].0),
            }
        }
        verdict
    }

    pub fn is_allowed(self, key: KeyRef, team: ScopeRef) -> bool {
        !self.is_revoked(key) && !self.allowing(key, team).is_empty()
    }

    /// The live enrollments by which the roster in force lets `key` act for `team`.
    pub fn allowing(self, key: KeyRef, team: ScopeRef) -> Vec<FactRef> {
        let Some((_, members)) = self.roster(team).in_force else { return Vec::new() };
        let allows = |&(fact, role): &(FactRef, Role)| {
            let must_be_listed = if role == Role::Subkey { self.catalog[fact].author } else { key };
            self.is_live(fact) && self.catalog[members].contains(&must_be_listed)
        };
        self.roles(key).filter(allows).map(|(fact, _)| fact).collect()
    }

    pub fn standing(self, peer: KeyRef) -> Standing {
        let liveness =
            self.roles(peer).filter(|(_, role)| *role != Role::Subkey).map(|(f, _)| self.is_live(f));
        match liveness.max() {
            _ if self.is_revoked(peer) => Standing::Revoked,
            Some(true) => Standing::Trusted,
            Some(false) => Standing::CutOff,
            None => Standing::Stranger,
        }
    }
}
