//! The verdicts of `docs/trust.md`, for all keys and teams.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::Serialize;

use super::cross_check::Sample;
use super::numbering::{Number, Numbering};
use super::sorting::{Sorted, Sorter, field};
use super::tables::{KeyRow, RosterRow, Says};
use meetsync::Standing;
use meetsync::fact::{Key, Role};
use meetsync::store::address::marker_id;
use meetsync::store::sums::Totals;
use meetsync::store::{Result, Scratch, View};

/// All that valid facts say of one key.
pub struct KnownKey<'a> {
    pub key: Key,
    says: &'a [Says],
}

impl KnownKey<'_> {
    /// Visits the roots, and the keys that valid facts enroll, revoke or have as their authors, in order.
    pub fn for_each(table: &Sorted<{ KeyRow::BYTES }>, mut visit: impl FnMut(KnownKey)) -> Result<()> {
        let mut says = Vec::new();
        table.rows(&[]).map_ok(KeyRow::parse).process_results(|rows| {
            for (key, rows) in &rows.chunk_by(|row| row.key) {
                says.clear();
                says.extend(rows.map(|row| row.says));
                visit(KnownKey { key, says: &says });
            }
        })
    }

    pub fn standing(&self) -> Standing {
        if self.says.contains(&Says::Revoked) {
            Standing::Revoked
        } else if self.is_enrolled() {
            Standing::Trusted
        } else if self.says.iter().any(|says| *says != Says::Author) {
            Standing::CutOff
        } else {
            Standing::Unknown
        }
    }

    /// It is a root or has a live enrollment.
    pub fn is_enrolled(&self) -> bool {
        self.live().next().is_some()
    }

    /// Each role and chain of its live enrollments.
    fn live(&self) -> impl Iterator<Item = (Role, Number)> {
        self.says
            .iter()
            .filter_map(|says| if let Says::Live(role, chain) = *says { Some((role, chain)) } else { None })
    }

    fn was_ever_a_device(&self) -> bool {
        self.says
            .iter()
            .any(|says| matches!(says, Says::Live(role, _) | Says::CutOff(role) if *role != Role::Subkey))
    }
}

pub struct Verdicts<'a> {
    pub trusted_keys: u64,
    /// The totals of the revocation markers. There is one for each revoked root, and for each chain and role of a
    /// revoked key's live enrollments.
    pub marks: Totals,
    /// Of every key that was ever more than a subkey, and of a sample of the rest. They are in order.
    pub standings: Vec<(Key, Standing)>,
    /// The trusted keys that are roots or have a live `admin` or `device` enrollment, in order.
    devices: Vec<Key>,
    sponsors: Numbering<Key>,
    /// The trusted keys that have a live `subkey` enrollment, each behind the number of its sponsor.
    subkeys: Sorted<'a, 36>,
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
    /// `revoked_keys` of the rows say that a key is revoked.
    pub fn of(
        keys: &Sorted<{ KeyRow::BYTES }>,
        revoked_keys: usize,
        chains: &Numbering<Vec<Key>>,
        scratch: &'a Scratch,
    ) -> Result<Self> {
        let (mut trusted_keys, mut marks) = (0, Totals::default());
        let (mut devices, mut sponsors, mut subkeys) = (Vec::new(), Numbering::new(), Sorter::new(scratch));
        let (mut standings, mut of_others, mut of_revoked) =
            (Vec::new(), Sample::of(keys.inserted() - revoked_keys), Sample::of(revoked_keys));
        KnownKey::for_each(keys, |known| {
            let (key, standing) = (known.key, known.standing());
            standings.extend(known.was_ever_a_device().then_some((key, standing)));
            if standing == Standing::Revoked {
                known.live().for_each(|(role, chain)| marks.insert(&marker_id(&chains[chain], role, &key)));
                return of_revoked.offer((key, standing));
            }
            of_others.offer((key, standing));
            trusted_keys += u64::from(standing == Standing::Trusted);
            for (role, chain) in known.live() {
                match (role, chains[chain].last()) {
                    (Role::Subkey, Some(sponsor)) => {
                        subkeys.insert(&[&sponsors.number(sponsor).to_be_bytes(), &key.0])
                    }
                    _ => devices.push(key),
                }
            }
        })?;
        standings.extend(of_others.items.into_iter().chain(of_revoked.items));
        standings.sort_unstable_by_key(|(key, _)| *key);
        standings.dedup();
        let subkeys = subkeys.finish().merged()?;
        Ok(Self { trusted_keys, marks, standings, devices, sponsors, subkeys })
    }

    /// For a team with these live `rosters`. `log` is only for reading members: those in force, and those of rosters with
    /// the same version.
    pub fn team(&self, rosters: &[RosterRow], log: &View) -> Result<TeamVerdict> {
        let mut verdict = TeamVerdict { in_force: None, conflicts: Vec::new(), allowed: BTreeSet::new() };
        let members_at = |at| Ok(log.read(at)?.fact.as_roster().map(|roster| roster.members.clone()));
        for documents in rosters.chunk_by(|a, b| a.version == b.version) {
            let RosterRow { version, at: first } = documents[0];
            let lists = documents.iter().map(|roster| -> Result<_> { members_at(roster.at) });
            if documents.len() > 1 && !lists.process_results(|mut lists| lists.all_equal())? {
                verdict.conflicts.push(version);
            } else if verdict.in_force.is_none() {
                verdict.in_force = members_at(first)?.map(|members| (version, members));
            }
        }
        for member in verdict.in_force.iter().flat_map(|(_, members)| members) {
            verdict.allowed.extend(self.devices.binary_search(member).is_ok().then_some(*member));
            let Some(sponsor) = self.sponsors.find(member) else { continue };
            for row in self.subkeys.rows(&sponsor.to_be_bytes()) {
                verdict.allowed.insert(Key(field(&row?, size_of::<Number>())));
            }
        }
        Ok(verdict)
    }
}
