//! The ids of all valid and pending facts, and the marks.

use super::WellSigned;
use super::distinct::Distinct;
use super::valid_set::{Judgement, Valid, ValidSet};
use meetsync::fact::{Body, FactId, Role};
use meetsync::store::address::mark_id;
use meetsync::store::{Record, Result};

pub struct Facts {
    /// In the order of their ids.
    pub rows: Vec<FactRow>,
    /// One for each root, and each chain and role of a live enrollment, whose key is revoked.
    pub marks: Vec<FactId>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct FactRow {
    pub id: FactId,
    pub kind: Kind,
    pub is_live: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Charter,
    Enrollment,
    Revocation,
    Roster,
    Other,
    /// All the others are valid.
    Pending,
}

impl Facts {
    pub fn of(set: &ValidSet, log: &WellSigned) -> Result<Self> {
        let (mut rows, mut marks) =
            (Distinct::expecting(log.in_force), Distinct::expecting(set.revoked.len()));
        rows.insert(FactRow { id: set.network, kind: Kind::Charter, is_live: true });
        for root in set.charter.roots.iter().filter(|root| set.revoked.contains(root)) {
            marks.insert(mark_id(&[], Role::Admin, root));
        }
        for record in log.records() {
            let Record { fact, pending, .. } = record?;
            // A quiet revocation is in force, but is not held.
            if pending && fact.via().is_none() {
                continue;
            }
            let (kind, is_live) = match (set.judge(&fact), fact.body()) {
                (Judgement::Invalid, _) => continue,
                (Judgement::Pending, _) => (Kind::Pending, false),
                (Judgement::Valid(Valid { chain, is_live }), Body::Enrollment(new)) => {
                    if is_live && set.revoked.contains(&new.key) {
                        marks.insert(mark_id(&chain, new.role, &new.key));
                    }
                    (Kind::Enrollment, is_live)
                }
                (Judgement::Valid(valid), Body::Revocation(_)) => (Kind::Revocation, valid.is_live),
                (Judgement::Valid(valid), Body::Roster(_)) => (Kind::Roster, valid.is_live),
                (Judgement::Valid(valid), _) => (Kind::Other, valid.is_live),
            };
            rows.insert(FactRow { id: fact.id(), kind, is_live });
        }
        Ok(Self { rows: rows.ascending(), marks: marks.ascending() })
    }

    pub fn count(&self, kind: Kind) -> u64 {
        self.rows.iter().filter(|row| row.kind == kind).count() as u64
    }

    /// The charter is among them.
    pub fn valid(&self) -> impl Iterator<Item = &FactRow> {
        self.rows.iter().filter(|row| row.kind != Kind::Pending)
    }
}
