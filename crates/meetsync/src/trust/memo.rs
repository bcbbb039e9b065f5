//! A memory of hard roster questions.
//!
//! Finding the roster in force takes a step or two, unless a thief has put half a million versions in
//! conflict or signed under thousands of keys. Such a search is kept, in memory only, and brought up to date
//! from the log. It stands as long as none of the keys that it rests on is revoked.

use std::collections::{BTreeMap, HashSet};

use quick_cache::sync::Cache;

use super::Trust;
use crate::fact::{Key, Scope};
use crate::store::{Generation, Listing, Position, Result};

/// A search of fewer steps is cheaper to repeat than to keep.
const WORTH_KEEPING: usize = 64;
/// Reading more of the log than this costs about as much as searching again.
const MAX_LOG_BYTES: u64 = 16 << 20;
const MAX_KEYS: usize = 16 * 1024;
const MAX_TEAMS: usize = 8;

pub struct Memos(Cache<Scope, Box<Search>>);

impl Default for Memos {
    fn default() -> Self {
        Self(Cache::new(MAX_TEAMS))
    }
}

/// How far the search for one team's roster has come.
#[derive(Clone)]
pub(super) struct Search {
    as_of: (Generation, Position),
    /// This version and those below it have not been looked at.
    pub unseen_from: Option<u64>,
    /// The versions above it that may be in force: with their roster if that is known, else to be looked at.
    pub candidates: BTreeMap<u64, Option<Listing>>,
    /// The keys on the live chains that were looked into. Empty if they were too many.
    keys: HashSet<Key>,
    has_many_keys: bool,
    pub steps: usize,
}

impl Search {
    pub fn rests_on(&mut self, chain: &[Key]) {
        self.has_many_keys |= self.keys.len() > MAX_KEYS;
        if self.has_many_keys { self.keys = HashSet::new() } else { self.keys.extend(chain) }
    }
}

impl Trust<'_> {
    /// The kept search for `team`, if it still stands, or else a new one.
    pub(super) fn resume_search(&self, team: &Scope) -> Result<Box<Search>> {
        let now = (self.view.generation(), self.view.end());
        let is_near = |(generation, end): (Generation, Position)| {
            generation == now.0 && (end..=end + MAX_LOG_BYTES).contains(&now.1)
        };
        if let Some((_, mut search)) = self.memos.0.remove_if(team, |search| search.as_of <= now)
            && is_near(search.as_of)
            && self.catch_up(&mut search, team)?
        {
            search.as_of = now;
            return Ok(search);
        }
        Ok(Box::new(self.new_search()))
    }

    pub(super) fn new_search(&self) -> Search {
        Search {
            as_of: (self.view.generation(), self.view.end()),
            unseen_from: Some(u64::MAX),
            candidates: BTreeMap::new(),
            keys: HashSet::new(),
            has_many_keys: false,
            steps: 0,
        }
    }

    pub(super) fn keep_search(&self, team: &Scope, mut search: Box<Search>) {
        // Only the highest candidates matter. The others can be found again.
        while search.candidates.len() > WORTH_KEEPING {
            search.unseen_from = search.candidates.pop_first().map(|(version, _)| version);
        }
        if search.steps >= WORTH_KEEPING {
            self.memos.0.insert(team.clone(), search);
        }
    }

    /// Applies what has arrived since, and says whether the search still stands.
    fn catch_up(&self, search: &mut Search, team: &Scope) -> Result<bool> {
        for record in self.view.records_from(search.as_of.1) {
            let fact = record?.fact;
            if fact
                .as_revocation()
                .is_some_and(|revocation| search.has_many_keys || search.keys.contains(&revocation.key))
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
}
