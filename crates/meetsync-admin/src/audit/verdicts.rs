//! The verdicts of `docs/trust.md`, for all keys and teams at once.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::Serialize;

use super::distinct::Distinct;
use super::numbering::{Number, Numbering};
use super::valid_set::{Judgement, ValidSet};
use super::{Audit, WellSigned};
use meetsync::Standing;
use meetsync::fact::{Body, Key, Role, Scope};
use meetsync::store::{Position, Result, View};

pub struct Verdicts<'a> {
    set: &'a ValidSet,
    /// In the order of their keys.
    rows: Vec<KeyRow>,
    sponsors: Numbering<Key>,
    /// The places in `rows` of the live `subkey` enrollments, in the order of their sponsors.
    subkeys: Vec<Number>,
    /// Those that have a valid roster, live or not.
    pub teams: Numbering<Scope>,
    /// By team, then by version.
    live_rosters: Vec<(Number, u64, Position)>,
}

/// What one valid fact says of a key.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyRow {
    key: Key,
    says: Says,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Says {
    /// It is a root, or has a live `admin` or `device` enrollment.
    Device,
    Subkey {
        sponsor: Number,
    },
    CutOffDevice,
    CutOffSubkey,
    /// It has signed a revocation, which any key can.
    Author,
}

/// All the rows of one key.
#[derive(Clone, Copy)]
pub struct KnownKey<'a> {
    pub key: Key,
    rows: &'a [KeyRow],
}

impl KnownKey<'_> {
    /// It is a root or has a live enrollment.
    pub fn is_enrolled(&self) -> bool {
        self.rows.iter().any(|row| matches!(row.says, Says::Device | Says::Subkey { .. }))
    }

    pub fn was_ever_a_device(&self) -> bool {
        self.rows.iter().any(|row| matches!(row.says, Says::Device | Says::CutOffDevice))
    }
}

#[derive(Serialize)]
pub struct TeamVerdict {
    /// The version, and its members.
    pub in_force: Option<(u64, Vec<Key>)>,
    /// Highest first.
    pub conflicts: Vec<u64>,
    pub allowed: BTreeSet<Key>,
}

impl<'a> Verdicts<'a> {
    /// Of `counted` it reads only how many facts there are of each kind.
    pub fn of(set: &'a ValidSet, log: &WellSigned, counted: &Audit) -> Result<Self> {
        let mut rows = Distinct::expecting((counted.enrollments + counted.revocations) as usize);
        let mut live_rosters = Vec::with_capacity(counted.rosters as usize);
        let (mut sponsors, mut teams) = (Numbering::new(), Numbering::new());
        set.charter.roots.iter().for_each(|root| rows.insert(KeyRow { key: *root, says: Says::Device }));
        for record in log.records() {
            let (fact, at) = record.map(|record| (record.fact, record.at))?;
            let Judgement::Valid(valid) = set.judge(&fact) else { continue };
            match fact.body() {
                Body::Enrollment(new) => {
                    let says = match (new.role, valid.is_live) {
                        (Role::Admin | Role::Device, true) => Says::Device,
                        (Role::Admin | Role::Device, false) => Says::CutOffDevice,
                        (Role::Subkey, true) => Says::Subkey { sponsor: sponsors.number(&fact.author()) },
                        (Role::Subkey, false) => Says::CutOffSubkey,
                    };
                    rows.insert(KeyRow { key: new.key, says });
                }
                Body::Revocation(_) => rows.insert(KeyRow { key: fact.author(), says: Says::Author }),
                Body::Roster(roster) => {
                    let team = teams.number(&roster.team);
                    live_rosters.extend(valid.is_live.then_some((team, roster.version, at)));
                }
                _ => {}
            }
        }
        live_rosters.sort_unstable();
        let rows = rows.ascending();
        let mut subkeys = Vec::with_capacity(rows.len());
        subkeys.extend((0..rows.len() as Number).filter(|row| rows[*row as usize].sponsor().is_some()));
        subkeys.sort_unstable_by_key(|row| rows[*row as usize].sponsor());
        Ok(Self { set, rows, sponsors, subkeys, teams, live_rosters })
    }

    /// The roots, and the keys that valid facts enroll or have as their authors, in order.
    pub fn keys(&self) -> impl Iterator<Item = KnownKey<'_>> {
        self.rows.chunk_by(|a, b| a.key == b.key).map(|rows| KnownKey { key: rows[0].key, rows })
    }

    /// It has no rows if it is not among [`Self::keys`].
    pub fn find(&self, key: Key) -> KnownKey<'_> {
        let from_it = &self.rows[self.rows.partition_point(|row| row.key < key)..];
        KnownKey { key, rows: &from_it[..from_it.partition_point(|row| row.key == key)] }
    }

    pub fn standing(&self, known: &KnownKey) -> Standing {
        if self.set.revoked.contains(&known.key) {
            Standing::Revoked
        } else if known.is_enrolled() {
            Standing::Trusted
        } else if known.rows.iter().any(|row| row.says != Says::Author) {
            Standing::CutOff
        } else {
            Standing::Unknown
        }
    }

    /// `log` is only for reading members: those in force, and those of rosters with the same version.
    pub fn team(&self, team: Number, log: &View) -> Result<TeamVerdict> {
        let from_it = &self.live_rosters[self.live_rosters.partition_point(|roster| roster.0 < team)..];
        let rosters = &from_it[..from_it.partition_point(|roster| roster.0 == team)];
        let mut verdict = TeamVerdict { in_force: None, conflicts: Vec::new(), allowed: BTreeSet::new() };
        let members_at = |at| Ok(log.read(at)?.fact.as_roster().map(|roster| roster.members.clone()));
        for documents in rosters.chunk_by(|a, b| a.1 == b.1).rev() {
            let (_, version, first) = documents[0];
            let lists = documents.iter().map(|(.., at)| -> Result<_> { members_at(*at) });
            if documents.len() > 1 && !lists.process_results(|mut lists| lists.all_equal())? {
                verdict.conflicts.push(version);
            } else if verdict.in_force.is_none() {
                verdict.in_force = members_at(first)?.map(|members| (version, members));
            }
        }
        for member in verdict.in_force.iter().flat_map(|(_, members)| members) {
            let is_device = self.find(*member).rows.iter().any(|row| row.says == Says::Device);
            let let_in = self.subkeys_of(member).chain(is_device.then_some(*member));
            verdict.allowed.extend(let_in.filter(|key| !self.set.revoked.contains(key)));
        }
        Ok(verdict)
    }

    /// The keys of its live `subkey` enrollments.
    fn subkeys_of(&self, sponsor: &Key) -> impl Iterator<Item = Key> {
        let (sponsor, row) = (self.sponsors.find(sponsor), |place: &Number| &self.rows[*place as usize]);
        let from_it = &self.subkeys[self.subkeys.partition_point(|place| row(place).sponsor() < sponsor)..];
        from_it.iter().map(row).take_while(move |row| row.sponsor() == sponsor).map(|row| row.key)
    }
}

impl KeyRow {
    fn sponsor(&self) -> Option<Number> {
        if let Says::Subkey { sponsor } = self.says { Some(sponsor) } else { None }
    }
}
