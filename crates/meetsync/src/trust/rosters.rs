//! Which roster is in force, and which versions are in conflict.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Trust;
use super::memo::LogPoint;
use super::negative_cache::Visit;
use super::window::{MAX_WINDOW, below};
use crate::fact::{FactId, Key, Scope};
use crate::store::{Listing, Result, Topic};

/// The roster that decides who may act for a team: its highest live version that is not in conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct InForce {
    /// That version.
    pub version: u64,
    /// In ascending order.
    pub members: Vec<Key>,
    /// A live fact that says so. If the same list was signed twice, devices may name different ones.
    pub id: FactId,
    /// The admin who signed that fact.
    pub signer: Key,
}

impl InForce {
    /// Whether `key` is among the members.
    pub fn lists(&self, key: &Key) -> bool {
        self.members.binary_search(key).is_ok()
    }
}

/// A version for which live rosters list different members. Among the unsettled conflicts, also the highest
/// version of a team's edits that the roster in force has undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Conflict {
    pub team: Scope,
    pub version: u64,
    /// One fact for each list of members, up to eight.
    pub documents: Vec<Document>,
    /// Only among the unsettled conflicts: the members of the roster in force whom an edit had dropped.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub brought_back: Vec<Key>,
    /// Only among the unsettled conflicts: the keys that an edit had added, and the roster in force lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<Key>,
    /// Only among the unsettled conflicts: the key whose subtree has signed two of the lists, and all higher versions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub made_by: Option<Key>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Document {
    pub id: FactId,
    pub signer: Key,
}

/// Where a page of conflicts starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictCursor {
    pub team: Scope,
    pub version: u64,
}

impl Conflict {
    pub const MAX_DOCUMENTS: usize = super::window::MAX_DOCUMENTS;

    pub fn cursor(&self) -> ConflictCursor {
        ConflictCursor { team: self.team.clone(), version: self.version }
    }
}

impl Trust<'_> {
    /// The highest live version that is not in conflict.
    pub fn apparent_roster(&self, team: &Scope) -> Result<Option<InForce>> {
        if let Some(known) = self.cached_roster(team) {
            return Ok(known.as_deref().cloned());
        }
        let roster = self.read_roster(team)?;
        // A long search is kept as such, and what follows it in a question may be long too.
        if let Some(end) = self.view.cache_point().filter(|_| !self.memos.rosters.contains_key(team)) {
            let point = LogPoint { generation: self.view.generation(), end };
            self.memos.in_force.insert(team.clone(), (point, roster.clone().map(Arc::new)));
        }
        Ok(roster)
    }

    /// The teams whose rosters in force list each of `keys`.
    pub fn teams_listing(&self, keys: &HashSet<Key>) -> Result<HashMap<Key, Vec<Scope>>> {
        let mut listed = HashMap::<_, Vec<_>>::new();
        for team in self.view().teams_from(&Scope::ALL)? {
            let team = team?;
            for key in self.apparent_roster(&team)?.into_iter().flat_map(|roster| roster.members) {
                if keys.contains(&key) {
                    listed.entry(key).or_default().push(team.clone());
                }
            }
        }
        Ok(listed)
    }

    /// What [`Self::apparent_roster`] gives, if that takes no read.
    fn cached_roster(&self, team: &Scope) -> Option<Option<Arc<InForce>>> {
        let (point, roster) = self.memos.in_force.get(team)?;
        let topics = [Topic::Rosters(team), Topic::RevokedAdmins];
        let stands = point.generation == self.view.generation()
            && topics.into_iter().all(|topic| self.view.has_same(topic, point.end));
        stands.then_some(roster)
    }

    fn read_roster(&self, team: &Scope) -> Result<Option<InForce>> {
        let Some((version, at)) = self.find_in_force(team)? else { return Ok(None) };
        let (roster, fact) = self.view.roster_at(at)?;
        Ok(Some(InForce { version, members: roster.members, id: fact.id(), signer: fact.author() }))
    }

    /// The highest live version, in conflict or not.
    pub fn highest_version(&self, team: &Scope) -> Result<Option<u64>> {
        Ok(self.window(self.view.rosters(team)?, u64::MAX, 1)?.into_keys().next())
    }

    /// Whether live rosters list different members for this version.
    pub fn is_in_conflict(&self, team: &Scope, version: u64) -> Result<bool> {
        let window = self.window(self.view.rosters(team)?, version, 1)?;
        Ok(window.get(&version).is_some_and(|listings| listings.len() > 1))
    }

    /// Up to `limit` conflicts of one team or of all: by team, then highest version first.
    pub fn conflicts(
        &self,
        only: Option<&Scope>,
        from: Option<&ConflictCursor>,
        limit: usize,
    ) -> Result<Vec<Conflict>> {
        let first = only.max(from.map(|from| &from.team)).cloned().unwrap_or_default();
        let mut conflicts = Vec::new();
        self.visit_contested(&first, |team| {
            let before = conflicts.len();
            if before >= limit || only.is_some_and(|only| only != team) {
                return Ok(Visit::Enough);
            }
            let highest = from.filter(|from| from.team == *team).map_or(u64::MAX, |from| from.version);
            self.add_conflicts(team, highest, limit, &mut conflicts)?;
            Ok(if conflicts.len() == before && highest == u64::MAX {
                Visit::NoConflict
            } else {
                Visit::MayBeInConflict
            })
        })?;
        Ok(conflicts)
    }

    pub(super) fn add_conflicts(
        &self,
        team: &Scope,
        highest: u64,
        limit: usize,
        conflicts: &mut Vec<Conflict>,
    ) -> Result<()> {
        let size = limit.clamp(16, MAX_WINDOW);
        let mut top = Some(highest);
        while let Some(highest) = top.filter(|_| conflicts.len() < limit) {
            // Go straight to the next version that may be in conflict, and take a window from there.
            let contested = self.window(self.view.contested_rosters(team)?, highest, 1)?;
            let Some(highest) = contested.into_keys().next() else { break };
            let window = self.window(self.view.rosters(team)?, highest, size)?;
            let in_conflict = window.iter().rev().filter(|(_, listings)| listings.len() > 1);
            for (version, listings) in in_conflict.take(limit - conflicts.len()) {
                conflicts.push(self.conflict(team, *version, listings)?);
            }
            top = below(&window, size);
        }
        Ok(())
    }

    pub(super) fn conflict(&self, team: &Scope, version: u64, listings: &[Listing]) -> Result<Conflict> {
        let document = |listing: &Listing| {
            let fact = self.view.read(listing.at)?.fact;
            Ok(Document { id: fact.id(), signer: fact.author() })
        };
        let documents = listings.iter().map(document).collect::<Result<_>>()?;
        Ok(Conflict {
            team: team.clone(),
            version,
            documents,
            brought_back: Vec::new(),
            left_out: Vec::new(),
            made_by: None,
        })
    }
}
