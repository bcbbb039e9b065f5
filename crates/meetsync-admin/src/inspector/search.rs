//! Finding keys and teams, in a bounded number of steps. Labels have no index: a fleet has few enough admins and
//! devices to read them all.

use itertools::Itertools;
use meetsync::Error;
use meetsync::fact::{Enrollment, Key, Scope};
use serde::{Deserialize, Serialize};

use super::walk::{Visitor, overlap};
use super::{Inspector, KeySummary, MAX_LIST_ENTRIES};
use crate::labels::LabelSearch;

const MAX_FOUND: usize = 20;
/// A thief can make up any number of teams.
const MAX_TEAMS_READ: usize = 10_000;

/// What [`Inspector::members`] found.
#[derive(Clone, Debug)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct FoundMembers {
    /// Each key once.
    pub keys: Vec<Key>,
    /// False if there was too much to read.
    pub complete: bool,
}

/// What a search found.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Found {
    /// Up to 20 keys.
    pub keys: Vec<KeySummary>,
    /// Up to 20 teams.
    pub teams: Vec<Scope>,
    /// Whether there may be more than is listed.
    pub more: bool,
}

impl Inspector<'_> {
    /// The keys that begin with `text`, and the keys and teams that have it in their labels or names. The caller's own
    /// `nicknames`, in lower case, are searched first.
    pub fn search(
        &self,
        text: &str,
        nicknames: impl IntoIterator<Item = (String, Key)>,
    ) -> Result<Found, Error> {
        let (search, text) = (LabelSearch::new(text), text.trim().to_lowercase());
        let begun = match text.parse() {
            Ok(whole) => vec![whole],
            Err(_) => self.keys_beginning(&text, MAX_FOUND + 1)?,
        };
        let named = nicknames.into_iter().filter(|(name, _)| name.contains(&text));
        let is_found = |one: &Enrollment| one.label.as_ref().is_some_and(|label| search.finds(label));
        let labelled = self.members(&Scope::ALL, is_found, MAX_LIST_ENTRIES)?;
        let mut keys = named.map(|(_, key)| key).chain(begun).chain(labelled.keys).unique().collect_vec();
        let (teams, all_teams) = self.search_teams(&text, MAX_FOUND)?;
        let more = keys.len() > MAX_FOUND || !all_teams || !labelled.complete;
        keys.truncate(MAX_FOUND);
        Ok(Found { keys: self.summaries(&keys)?, teams, more })
    }

    /// Up to `limit` roots and enrolled keys that begin with these hex digits, in order. Enrolled keys are told
    /// apart by their first 16 digits, so more than that say nothing more: give the whole key instead.
    pub fn keys_beginning(&self, digits: &str, limit: usize) -> Result<Vec<Key>, Error> {
        let digits = digits.to_ascii_lowercase();
        let Ok(lowest) = format!("{digits:0<64}").parse() else { return Ok(Vec::new()) };
        let begins = |key: &Key| key.to_string().starts_with(&digits);
        let mut keys: Vec<Key> = self.roots().iter().copied().filter(begins).collect();
        self.trust
            .view()
            .keys_from(&lowest)?
            .process_results(|all| keys.extend(all.take_while(begins).take(limit)))?;
        Ok(keys.into_iter().sorted().dedup().take(limit).collect())
    }

    /// Up to `limit` teams that have ever had a roster: those that begin with `text`, then those that hold it
    /// further in. Also says whether all teams were looked at.
    pub fn search_teams(&self, text: &str, limit: usize) -> Result<(Vec<Scope>, bool), Error> {
        let mut found = Vec::new();
        // The first pass reads only names that begin alike, so made-up teams elsewhere hide none of them.
        for start in text.trim_end_matches('/').parse().into_iter().chain([Scope::ALL]) {
            for (read, team) in self.teams(&start)?.enumerate() {
                let team = team?;
                if team.as_str().contains(text) && !found.contains(&team) {
                    if found.len() == limit {
                        return Ok((found, false));
                    }
                    found.push(team);
                }
                if read == MAX_TEAMS_READ {
                    return Ok((found, false));
                }
            }
        }
        Ok((found, true))
    }

    /// The admins and devices in `scope` that have a `wanted` enrollment. It reads from the roots down, and below
    /// revoked and cut-off admins last. It stops after about `max_read` enrollments.
    pub fn members(
        &self,
        scope: &Scope,
        wanted: impl Fn(&Enrollment) -> bool,
        max_read: usize,
    ) -> Result<FoundMembers, Error> {
        let mut search = Matching { scope, wanted, keys: Vec::new() };
        let complete = self.walk(&mut search, max_read)?;
        Ok(FoundMembers { keys: search.keys.into_iter().unique().collect(), complete })
    }
}

struct Matching<'a, F> {
    scope: &'a Scope,
    wanted: F,
    keys: Vec<Key>,
}

impl<F: Fn(&Enrollment) -> bool> Visitor for Matching<'_, F> {
    fn visit(&mut self, one: &Enrollment) -> Result<(), Error> {
        self.keys.extend((self.scope.holds(&one.scope) && (self.wanted)(one)).then_some(one.key));
        Ok(())
    }

    fn wants_below(&self, scope: &Scope) -> bool {
        overlap(self.scope, scope)
    }
}
