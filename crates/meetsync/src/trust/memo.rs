//! A memory of hard roster questions.
//!
//! Finding the roster in force takes a step or two, unless a thief has put half a million versions in
//! conflict or signed under thousands of keys. Such a search is kept, in memory only, and brought up to date
//! from the log. It stands as long as no admin with rosters of that team in its lane is revoked.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::Trust;
use super::accepted::Accepted;
use super::quiet::Quiet;
use super::shares::Debts;
use crate::fact::{Key, Role, Scope};
use crate::store::{Generation, Lane, Listing, Position, Result};

/// A search of fewer steps is cheaper to repeat than to keep.
pub(super) const WORTH_KEEPING: usize = 64;
/// Reading more of the log than this costs about as much as searching again.
const MAX_LOG_BYTES: u64 = 8 << 20;
/// A key with more admin enrollments than this is taken to have rosters below it, unseen.
const MAX_GRANTS: usize = 8;
const MAX_TEAMS: usize = 8;
const MAX_DEAD_LANES: usize = 64;

/// A store, and where its log ended.
pub(super) type Moment = (Generation, Position);

pub struct Memos {
    rosters: Cache<Scope, Box<Search>>,
    pub(super) accepted: Cache<Lane, Accepted>,
    pub(super) quiet: Mutex<Option<Quiet>>,
    pub(super) debts: Mutex<Option<Debts>>,
}

impl Default for Memos {
    fn default() -> Self {
        Self {
            rosters: Cache::new(MAX_TEAMS),
            accepted: Cache::new(MAX_DEAD_LANES),
            quiet: Mutex::default(),
            debts: Mutex::default(),
        }
    }
}

/// How far the search for one team's roster has come.
#[derive(Clone)]
pub(super) struct Search {
    as_of: Moment,
    /// This version and those below it have not been looked at.
    pub unseen_from: Option<u64>,
    /// The versions above it that may be in force: with their roster if that is known, else to be looked at.
    pub candidates: BTreeMap<u64, Option<Listing>>,
    pub steps: usize,
}

impl Trust<'_> {
    pub(super) fn moment(&self) -> Moment {
        (self.view.generation(), self.view.end())
    }

    /// Whether what was found then is worth bringing up to date.
    pub(super) fn is_soon_after(&self, (generation, end): Moment) -> bool {
        generation == self.view.generation() && (end..=end + MAX_LOG_BYTES).contains(&self.view.end())
    }

    /// The kept search for `team`, if it still stands, or else a new one.
    pub(super) fn resume_search(&self, team: &Scope) -> Result<Box<Search>> {
        let now = self.moment();
        if let Some((_, mut search)) = self.memos.rosters.remove_if(team, |search| search.as_of <= now)
            && self.is_soon_after(search.as_of)
            && self.catch_up(&mut search, team)?
        {
            search.as_of = now;
            return Ok(search);
        }
        Ok(Box::new(self.new_search()))
    }

    pub(super) fn new_search(&self) -> Search {
        Search { as_of: self.moment(), unseen_from: Some(u64::MAX), candidates: BTreeMap::new(), steps: 0 }
    }

    pub(super) fn keep_search(&self, team: &Scope, mut search: Box<Search>) {
        // Only the highest candidates matter. The others can be found again.
        while search.candidates.len() > WORTH_KEEPING {
            search.unseen_from = search.candidates.pop_first().map(|(version, _)| version);
        }
        if search.steps >= WORTH_KEEPING {
            self.memos.rosters.insert(team.clone(), search);
        }
    }

    /// Applies what has arrived since, and says whether the search still stands.
    fn catch_up(&self, search: &mut Search, team: &Scope) -> Result<bool> {
        for record in self.view.records_from(search.as_of.1) {
            let fact = record?.fact;
            if let Some(revocation) = fact.as_revocation()
                && self.may_have_rosters_below(&revocation.key, team)?
            {
                return Ok(false);
            }
            if let Some(roster) = fact
                .as_roster()
                .filter(|roster| roster.team == *team && Some(roster.version) > search.unseen_from)
            {
                search.candidates.insert(roster.version, None);
            }
        }
        Ok(true)
    }

    fn may_have_rosters_below(&self, key: &Key, team: &Scope) -> Result<bool> {
        for (seen, grant) in self.distinct_grants(key)?.enumerate() {
            let grant = grant?;
            if grant.role != Role::Admin {
                break;
            }
            if seen == MAX_GRANTS || self.view.has_rosters_in(team, &grant.lane.child(*key))? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
