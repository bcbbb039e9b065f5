//! The verdicts of `docs/trust.md`, for all keys and teams at once.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use serde::Serialize;

use super::numbering::Number;
use super::valid_set::{Row, Says, ValidSet};
use meetsync::fact::{FactId, Key, Role};
use meetsync::store::address::mark_id;
use meetsync::store::{Result, View};

pub struct Verdicts {
    /// By the number of the fact.
    pub live: Vec<bool>,
    /// These four are by the number of the key.
    pub revoked: Vec<bool>,
    pub trusted: Vec<bool>,
    /// It is a root or has a live enrollment.
    pub enrolled: Vec<bool>,
    /// It is a root or has a live `admin` or `device` enrollment.
    is_device: Vec<bool>,
    /// The keys of live `subkey` enrollments, by sponsor.
    subkeys: HashMap<Number, Vec<Number>>,
    /// Indexes into [`ValidSet::rosters`], by team.
    live_rosters: HashMap<Number, Vec<Number>>,
}

#[derive(Serialize)]
pub struct TeamVerdict {
    /// The version, and its members.
    pub in_force: Option<(u64, Vec<Key>)>,
    /// Highest first.
    pub conflicts: Vec<u64>,
    pub allowed: BTreeSet<Key>,
}

impl Verdicts {
    pub fn of(set: &ValidSet) -> Self {
        let mut revoked = vec![false; set.keys.values().len()];
        set.noticed.iter().for_each(|key| revoked[*key as usize] = true);
        for row in &set.rows {
            if let Says::Revocation { key } = row.says {
                revoked[key as usize] = true;
            }
        }
        let mut live = vec![true];
        for row in &set.rows[1..] {
            let is_of_tree = !matches!(row.says, Says::Revocation { .. });
            live.push(is_of_tree && !revoked[row.author as usize] && live[row.via as usize]);
        }

        let mut enrolled = set.keys.values().iter().map(|key| set.charter.roots.contains(key)).collect_vec();
        let mut is_device = enrolled.clone();
        let mut subkeys = HashMap::<_, Vec<_>>::new();
        for (row, _) in set.rows.iter().zip(&live).filter(|(_, live)| **live) {
            if let Says::Enrollment { key, terms } = row.says {
                enrolled[key as usize] = true;
                match set.terms[terms].role {
                    Role::Admin | Role::Device => is_device[key as usize] = true,
                    Role::Subkey => subkeys.entry(row.author).or_default().push(key),
                }
            }
        }
        let trusted =
            enrolled.iter().zip(&revoked).map(|(enrolled, revoked)| *enrolled && !revoked).collect();
        let rosters = set.rosters.iter().zip(0..).filter(|(roster, _)| live[roster.fact as usize]);
        let live_rosters = rosters.map(|(roster, index)| (roster.team, index)).into_group_map();
        Self { live, revoked, trusted, enrolled, is_device, subkeys, live_rosters }
    }

    /// The ids of the marks: one for each root, and each chain and role of a live enrollment, whose key is revoked.
    pub fn marks(&self, set: &ValidSet) -> BTreeSet<FactId> {
        let is_revoked = |key: &Key| set.keys.find(key).is_some_and(|key| self.revoked[key as usize]);
        let roots = set.charter.roots.iter().filter(|root| is_revoked(root));
        let mut marks: BTreeSet<FactId> = roots.map(|root| mark_id(&[], Role::Admin, root)).collect();
        for (row, _) in set.rows.iter().zip(&self.live).filter(|(_, live)| **live) {
            if let Says::Enrollment { key, terms } = row.says
                && self.revoked[key as usize]
            {
                let above = |row: &&Row| (row.via != 0).then(|| &set.rows[row.via as usize]);
                let mut chain =
                    std::iter::successors(Some(row), above).map(|row| set.keys[row.author]).collect_vec();
                chain.reverse();
                marks.insert(mark_id(&chain, set.terms[terms].role, &set.keys[key]));
            }
        }
        marks
    }

    /// `log` is only for reading the members of the roster in force.
    pub fn team(&self, set: &ValidSet, team: Number, log: &View) -> Result<TeamVerdict> {
        let rosters =
            self.live_rosters.get(&team).into_iter().flatten().map(|index| &set.rosters[*index as usize]);
        let rosters = rosters.sorted_unstable_by_key(|roster| roster.version).collect_vec();
        let mut verdict = TeamVerdict { in_force: None, conflicts: Vec::new(), allowed: BTreeSet::new() };
        for documents in rosters.chunk_by(|a, b| a.version == b.version).rev() {
            if !documents.iter().map(|roster| roster.members).all_equal() {
                verdict.conflicts.push(documents[0].version);
            } else if verdict.in_force.is_none() {
                let fact = log.read(documents[0].at)?.fact;
                verdict.in_force = fact.as_roster().map(|roster| (roster.version, roster.members.clone()));
            }
        }
        let members = verdict.in_force.iter().flat_map(|(_, members)| members);
        for member in members.filter_map(|member| set.keys.find(member)) {
            let itself = self.is_device[member as usize].then_some(&member);
            let let_in = self.subkeys.get(&member).into_iter().flatten().chain(itself);
            verdict
                .allowed
                .extend(let_in.filter(|key| self.trusted[**key as usize]).map(|key| set.keys[*key]));
        }
        Ok(verdict)
    }
}
