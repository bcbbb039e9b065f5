//! The search for the roster in force.
//!
//! It takes a step or two, unless a thief has put half a million versions in conflict or signed under
//! thousands of keys. Such a search is kept, and brought up to date from the log. It stands as long as no admin
//! with rosters of that team in its lane is revoked.

use super::Trust;
use super::memo::{Moment, Search, WORTH_KEEPING};
use super::window::{MAX_WINDOW, Signers, below};
use crate::fact::{Key, Role, Roster, Scope};
use crate::store::{Listing, Record, Result};

/// A key with more admin enrollments than this is taken to have rosters below it, unseen.
const MAX_GRANTS: usize = 8;
/// Beyond so many new rosters at once, their versions are only marked to be looked at.
const MAX_PLACED: usize = 1024;

impl Trust<'_> {
    /// The highest live version that is not in conflict.
    pub(super) fn listing_in_force(&self, team: &Scope) -> Result<Option<Listing>> {
        let mut search = self.resume(team)?.unwrap_or_else(|| Search::new(Moment::of(&self.view)));
        let listing = self.go_on(team, &mut search)?;
        self.keep(team, search);
        Ok(listing)
    }

    /// Goes on until the highest candidate is known not to be in conflict.
    fn go_on(&self, team: &Scope, search: &mut Search) -> Result<Option<Listing>> {
        let (mut signers, mut size) = (Signers::default(), 1);
        loop {
            let highest = match (search.candidates.last_key_value(), search.unseen_from) {
                (Some((_, Some(listing))), _) => return Ok(Some(*listing)),
                (Some((version, None)), _) => *version,
                (None, Some(unseen)) => unseen,
                (None, None) => return Ok(None),
            };
            let window = self.window_with(&mut signers, self.view.rosters(team)?, highest, size)?;
            search.steps += signers.len() + window.len();
            let next = below(&window, size);
            search.candidates.retain(|version, _| Some(*version) <= next);
            search.unseen_from = search.unseen_from.min(next);
            let unconflicted = window.into_iter().filter(|(_, listings)| listings.len() == 1);
            search.candidates.extend(unconflicted.map(|(version, listings)| (version, Some(listings[0]))));
            // Each window passes every signer, so one that is smaller than their number saves nothing.
            size = (size * 8).max(signers.len()).min(MAX_WINDOW);
        }
    }

    /// The kept search for `team`, if it still stands. It is copied, since other threads may be asking too.
    fn resume(&self, team: &Scope) -> Result<Option<Search>> {
        let Some(mut search) = self.memos.rosters.get(team) else { return Ok(None) };
        let stands = (search.since..=search.as_of).contains(&Moment::of(&self.view))
            || (search.as_of.is_shortly_before(&self.view) && self.catch_up(&mut search, team)?);
        Ok(stands.then_some(*search))
    }

    fn keep(&self, team: &Scope, mut search: Search) {
        // Only the highest candidates matter. The others can be found again.
        while search.candidates.len() > WORTH_KEEPING {
            search.unseen_from = search.candidates.pop_first().map(|(version, _)| version);
        }
        let is_newer = |kept: Box<Search>| kept.as_of > search.as_of;
        if search.steps < WORTH_KEEPING {
            self.memos.rosters.remove_if(team, |kept| kept.as_of <= search.as_of);
        } else if !self.memos.rosters.peek(team).is_some_and(is_newer) {
            self.memos.rosters.insert(team.clone(), Box::new(search));
        }
    }

    /// Applies what has arrived since, and says whether the search still stands.
    fn catch_up(&self, search: &mut Search, team: &Scope) -> Result<bool> {
        let (now, mut placed) = (Moment::of(&self.view), 0);
        for record in self.view.records_from(search.as_of.end) {
            let record = record?;
            if let Some(revocation) = record.fact.as_revocation()
                && self.may_have_rosters_below(&revocation.key, team)?
            {
                return Ok(false);
            }
            // A pending roster is written again if it becomes valid.
            let Some(roster) =
                record.fact.as_roster().filter(|roster| roster.team == *team && !record.pending)
            else {
                continue;
            };
            search.since = now;
            if Some(roster.version) <= search.unseen_from {
                continue;
            }
            if placed < MAX_PLACED {
                self.place(search, &record, roster)?;
                placed += 1;
            } else {
                search.candidates.insert(roster.version, None);
            }
        }
        search.as_of = now;
        Ok(true)
    }

    /// Settles a new roster's version where a lookup or two can, since a window costs a step for each signer.
    fn place(&self, search: &mut Search, new: &Record, roster: &Roster) -> Result<()> {
        let is_live = |record: &Record| self.is_live(&self.view.lane_of(&record.fact)?);
        if !is_live(new)? {
            return Ok(());
        }
        let listing = Listing { version: roster.version, members: roster.members_hash(), at: new.at };
        match search.candidates.get(&roster.version) {
            Some(Some(known)) if known.members != listing.members => {
                _ = search.candidates.remove(&roster.version)
            }
            Some(_) => {}
            None => match self.view.first_of_version(roster)? {
                Some(first) if first.at == new.at => {
                    _ = search.candidates.insert(roster.version, Some(listing))
                }
                // The version had a live roster and was no candidate, so it was in conflict already.
                Some(first) if is_live(&first)? => {}
                _ => _ = search.candidates.insert(roster.version, None),
            },
        }
        Ok(())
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
