//! Which roster is in force, and which versions are in conflict.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Trust;
use super::memo::Search;
use super::quiet::Visit;
use crate::fact::{FactId, Key, Scope};
use crate::store::{Lane, Listing, Result, RosterScan};

/// A conflict shows no more documents than this.
const MAX_DOCUMENTS: usize = 8;
/// The most versions that are held in memory at once.
const MAX_WINDOW: usize = 16 * 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InForce {
    pub version: u64,
    pub members: Vec<Key>,
    /// A live fact that says so. If the same list was signed twice, devices may name different ones.
    pub id: FactId,
    pub signer: Key,
}

/// A version for which live rosters list different members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Conflict {
    pub team: Scope,
    pub version: u64,
    /// One fact for each list of members, up to eight.
    pub documents: Vec<Document>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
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
    pub fn cursor(&self) -> ConflictCursor {
        ConflictCursor { team: self.team.clone(), version: self.version }
    }
}

/// Some of a team's live versions, each with its distinct lists of members.
type Window = BTreeMap<u64, Vec<Listing>>;

impl Trust<'_> {
    /// The highest live version that is not in conflict.
    pub fn roster(&self, team: &Scope) -> Result<Option<InForce>> {
        let mut search = self.resume_search(team)?;
        let listing = self.search(team, &mut search)?;
        self.keep_search(team, search);
        let Some(Listing { version, at, .. }) = listing else { return Ok(None) };
        let fact = self.view.read(at)?.fact;
        let members = fact.as_roster().map(|roster| roster.members.clone()).unwrap_or_default();
        Ok(Some(InForce { version, members, id: fact.id(), signer: fact.author() }))
    }

    /// Goes on until the highest candidate is known not to be in conflict.
    fn search(&self, team: &Scope, search: &mut Search) -> Result<Option<Listing>> {
        let mut size = 1;
        loop {
            let highest = match (search.candidates.last_key_value(), search.unseen_from) {
                (Some((_, Some(listing))), _) => return Ok(Some(*listing)),
                (Some((version, None)), _) => *version,
                (None, Some(unseen)) => unseen,
                (None, None) => return Ok(None),
            };
            let window = self.window(self.view.rosters(team)?, highest, size, search)?;
            let next = below(&window, size);
            search.candidates.retain(|version, _| Some(*version) <= next);
            search.unseen_from = search.unseen_from.min(next);
            let unconflicted = window.into_iter().filter(|(_, listings)| listings.len() == 1);
            search.candidates.extend(unconflicted.map(|(version, listings)| (version, Some(listings[0]))));
            size = MAX_WINDOW.min(size * 8);
        }
    }

    /// The highest live version, in conflict or not.
    pub fn highest_version(&self, team: &Scope) -> Result<Option<u64>> {
        Ok(self.window(self.view.rosters(team)?, u64::MAX, 1, &mut self.new_search())?.into_keys().next())
    }

    /// Whether live rosters list different members for this version.
    pub fn is_in_conflict(&self, team: &Scope, version: u64) -> Result<bool> {
        let window = self.window(self.view.rosters(team)?, version, 1, &mut self.new_search())?;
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
                Visit::Quiet
            } else {
                Visit::MayBeInConflict
            })
        })?;
        Ok(conflicts)
    }

    fn add_conflicts(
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
            let contested =
                self.window(self.view.contested_rosters(team)?, highest, 1, &mut self.new_search())?;
            let Some(highest) = contested.into_keys().next() else { break };
            let window = self.window(self.view.rosters(team)?, highest, size, &mut self.new_search())?;
            let in_conflict = window.iter().rev().filter(|(_, listings)| listings.len() > 1);
            for (version, listings) in in_conflict.take(limit - conflicts.len()) {
                let document = |listing: &Listing| {
                    self.view
                        .read(listing.at)
                        .map(|record| Document { id: record.fact.id(), signer: record.fact.author() })
                };
                let documents = listings.iter().map(document).collect::<Result<_>>()?;
                conflicts.push(Conflict { team: team.clone(), version: *version, documents });
            }
            top = below(&window, size);
        }
        Ok(())
    }

    /// The `size` highest live versions from `highest` down.
    fn window(&self, mut scan: RosterScan, highest: u64, size: usize, search: &mut Search) -> Result<Window> {
        let mut window = Window::new();
        let mut known_live = Lane::default();
        while let Some(lane) = scan.next_lane()? {
            search.steps += 1;
            let checked = lane.iter().zip(known_live.iter()).take_while(|(a, b)| a == b).count();
            if let Some(cut) = self.first_revoked(&lane[checked..])? {
                scan.skip_all_in(&lane[..=checked + cut].iter().copied().collect())?;
                continue;
            }
            known_live = lane;
            scan.skip_down_to(highest)?;
            fill(&mut window, &mut scan, size)?;
        }
        search.steps += window.len();
        Ok(window)
    }
}

/// Adds the listings of the scan's current lane.
fn fill(window: &mut Window, scan: &mut RosterScan, size: usize) -> Result<()> {
    while let Some(listing) = scan.next_listing()? {
        if window.len() == size
            && window.first_key_value().is_some_and(|(lowest, _)| listing.version < *lowest)
        {
            break;
        }
        let listings = window.entry(listing.version).or_default();
        if listings.len() == MAX_DOCUMENTS {
            let Some(lower) = listing.version.checked_sub(1) else { break };
            scan.skip_down_to(lower)?;
        } else if listings.iter().all(|known| known.members != listing.members) {
            listings.push(listing);
        }
        if window.len() > size {
            window.pop_first();
        }
    }
    Ok(())
}

/// Where the next window starts, if there can be one.
fn below(window: &Window, size: usize) -> Option<u64> {
    window.keys().next().filter(|_| window.len() == size)?.checked_sub(1)
}
