//! What the audit keeps of each fact: one row or two, in tables that are sorted on disk.

use super::numbering::{Number, Numbering};
use super::sorting::{Sorter, field};
use super::valid_set::{Judgement, NO_CHAIN, Valid, ValidSet};
use meetsync::fact::{Body, FactId, Key, Role, Scope};
use meetsync::store::{Position, Record, Scratch};

pub struct Tables<'a> {
    /// The valid facts and the pending ones.
    pub facts: Sorter<'a, { FactRow::BYTES }>,
    pub keys: Sorter<'a, { KeyRow::BYTES }>,
    pub live_rosters: Sorter<'a, { RosterRow::BYTES }>,
    /// Those that have a valid roster, live or not.
    pub teams: Numbering<Scope>,
}

/// They sort by id.
pub struct FactRow {
    pub id: FactId,
    pub kind: Kind,
    pub is_live: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Charter,
    Enrollment,
    Revocation,
    Roster,
    Other,
    /// All the others are valid.
    Pending,
}

/// What one valid fact says of a key. They sort by key.
pub struct KeyRow {
    pub key: Key,
    pub says: Says,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Says {
    /// It has a live enrollment under that chain. A root is an admin with no chain.
    Live(Role, Number),
    CutOff(Role),
    Revoked,
    /// It has signed a revocation, which any key can.
    Author,
}

/// They sort by team, and then the highest version first.
pub struct RosterRow {
    pub version: u64,
    pub at: Position,
}

impl<'a> Tables<'a> {
    pub fn new(set: &ValidSet, scratch: &'a Scratch) -> Self {
        let mut tables = Self {
            facts: Sorter::new(scratch),
            keys: Sorter::new(scratch),
            live_rosters: Sorter::new(scratch),
            teams: Numbering::new(),
        };
        tables.add_fact(set.network, Kind::Charter, true);
        set.charter.roots.iter().for_each(|root| tables.add_key(*root, Says::Live(Role::Admin, NO_CHAIN)));
        tables
    }

    /// Takes a well-signed record, with its final judgement.
    pub fn add(&mut self, Record { fact, at, pending, .. }: &Record, judgement: Judgement) {
        let Valid { chain, is_live } = match judgement {
            Judgement::Invalid => return,
            Judgement::Pending => return self.add_fact(fact.id(), Kind::Pending, false),
            Judgement::Valid(valid) => valid,
        };
        let kind = match fact.body() {
            Body::Enrollment(new) => {
                self.add_key(
                    new.key,
                    if is_live { Says::Live(new.role, chain) } else { Says::CutOff(new.role) },
                );
                Kind::Enrollment
            }
            Body::Revocation(_) => {
                self.add_key(fact.author(), Says::Author);
                Kind::Revocation
            }
            Body::Roster(roster) => {
                let team = self.teams.number(&roster.team).to_be_bytes();
                if is_live {
                    self.live_rosters.insert(&[&team, &(!roster.version).to_be_bytes(), &at.to_be_bytes()]);
                }
                Kind::Roster
            }
            _ => Kind::Other,
        };
        // A quiet revocation is in force, but is not held.
        if !(*pending && kind == Kind::Revocation) {
            self.add_fact(fact.id(), kind, is_live);
        }
    }

    fn add_fact(&mut self, id: FactId, kind: Kind, is_live: bool) {
        self.facts.insert(&[&id.0, &[kind as u8, is_live.into()]]);
    }

    pub fn add_key(&mut self, key: Key, says: Says) {
        let (tag, role, chain) = match says {
            Says::Live(role, chain) => (0, role, chain),
            Says::CutOff(role) => (1, role, NO_CHAIN),
            Says::Revoked => (2, Role::Admin, NO_CHAIN),
            Says::Author => (3, Role::Admin, NO_CHAIN),
        };
        self.keys.insert(&[&key.0, &[tag, role as u8], &chain.to_be_bytes()]);
    }
}

impl Kind {
    pub const ALL: [Self; 6] =
        [Self::Charter, Self::Enrollment, Self::Revocation, Self::Roster, Self::Other, Self::Pending];
}

impl FactRow {
    pub const BYTES: usize = 34;

    pub fn parse(row: [u8; Self::BYTES]) -> Self {
        let [id @ .., kind, is_live] = row;
        Self { id: FactId(id), kind: Kind::ALL[usize::from(kind)], is_live: is_live != 0 }
    }
}

impl KeyRow {
    pub const BYTES: usize = 38;

    pub fn parse(row: [u8; Self::BYTES]) -> Self {
        let [key @ .., tag, role, a, b, c, d] = row;
        let role = [Role::Admin, Role::Device, Role::Subkey][usize::from(role)];
        let says = match tag {
            0 => Says::Live(role, Number::from_be_bytes([a, b, c, d])),
            1 => Says::CutOff(role),
            2 => Says::Revoked,
            _ => Says::Author,
        };
        Self { key: Key(key), says }
    }
}

impl RosterRow {
    pub const BYTES: usize = 20;

    pub fn parse(row: [u8; Self::BYTES]) -> Self {
        Self { version: !u64::from_be_bytes(field(&row, 4)), at: u64::from_be_bytes(field(&row, 12)) }
    }
}
