//! Finds the roster in force: the highest live version that is not in conflict.
//!
//! This takes a step or two, unless a thief has put many versions in conflict or signed under many keys. Then
//! it takes one pass over the team's index entries, which the thief's allowance bounds. Such a search is
//! cached, and brought up to date from the log. It stays valid until a key is revoked that has rosters of the
//! team in its subtree.

use super::Trust;
use super::conflict_finder::ConflictFinder;
use super::memo::{LogPoint, Search};
use super::signers::LiveSigners;
use crate::fact::{Key, Role, Roster, Scope};
use crate::store::{Position, Record, Result, RosterScan};

impl Trust<'_> {
    /// The highest live version that is not in conflict, and a roster of it.
    pub(super) fn find_in_force(&self, team: &Scope) -> Result<Option<(u64, Position)>> {
        let mut search = self.resume(team)?.unwrap_or_else(|| Search::new(LogPoint::of(&self.view)));
        let found = self.go_on(team, &mut search, true)?;
        self.keep(team, search);
        Ok(found)
    }

    /// A lower bound on the version in force. It avoids a long search, which a peer could otherwise trigger
    /// at will.
    pub(crate) fn version_lower_bound(&self, team: &Scope) -> Result<u64> {
        let kept = self.memos.rosters.get(team).filter(|kept| kept.as_of == LogPoint::of(&self.view));
        let mut search = kept.map_or_else(|| Search::new(LogPoint::of(&self.view)), |kept| *kept);
        Ok(self.go_on(team, &mut search, false)?.map_or(0, |(version, _)| version))
    }

    /// Searches until the highest candidate is known not to be in conflict. Each pass visits every signer. So
    /// it takes a few versions at a time while that is cheap, and then as many as fit in memory.
    fn go_on(&self, team: &Scope, search: &mut Search, may_be_long: bool) -> Result<Option<(u64, Position)>> {
        let (long_from, mut few) = (search.steps + self.view.caps().short_search, 1);
        'looks: loop {
            let highest = match (search.candidates.last_key_value(), search.unseen_from) {
                (Some((version, Some(at))), _) => return Ok(Some((*version, *at))),
                (Some((version, None)), _) => *version,
                (None, Some(unseen)) => unseen,
                (None, None) => return Ok(None),
            };
            let is_long = search.steps >= long_from;
            if is_long && !may_be_long {
                return Ok(None);
            }
            let mut finder =
                ConflictFinder::new(if is_long { self.view.caps().versions_per_pass } else { few });
            let mut signers = LiveSigners::new(self, self.view.rosters(team)?);
            while let Some(is_live) = signers.advance()? {
                search.steps += 1;
                if !is_long && search.steps >= long_from {
                    continue 'looks;
                }
                if is_live {
                    add_rosters(&mut signers.rosters, highest, &mut finder)?;
                }
            }
            search.steps += few;
            few = self.view.caps().short_search.min(few * 8);
            let (mut agreed, dropped_from) = finder.finish();
            // Only the highest candidates matter. The others can be found again.
            let found: Vec<_> = agreed.by_ref().take(self.view.caps().short_search).collect();
            let next = agreed.next().map(|(version, _)| version).or(dropped_from);
            search.candidates.retain(|version, _| Some(*version) <= next);
            search.candidates.extend(found.into_iter().map(|(version, at)| (version, Some(at))));
            search.unseen_from = search.unseen_from.min(next);
        }
    }

    /// The cached search for `team`, if it is still valid. It is copied, since other threads may be using it
    /// too.
    fn resume(&self, team: &Scope) -> Result<Option<Search>> {
        let Some(mut search) = self.memos.rosters.get(team) else { return Ok(None) };
        let stands = (search.since..=search.as_of).contains(&LogPoint::of(&self.view))
            || (search.as_of.is_shortly_before(&self.view) && self.catch_up(&mut search, team)?);
        Ok(stands.then_some(*search))
    }

    fn keep(&self, team: &Scope, mut search: Search) {
        while search.candidates.len() > self.view.caps().short_search {
            search.unseen_from = search.candidates.pop_first().map(|(version, _)| version);
        }
        let is_newer = |kept: Box<Search>| kept.as_of > search.as_of;
        if search.steps < self.view.caps().short_search {
            self.memos.rosters.remove_if(team, |kept| kept.as_of <= search.as_of);
        } else if !self.memos.rosters.peek(team).is_some_and(is_newer) {
            self.memos.rosters.insert(team.clone(), Box::new(search));
        }
    }

    /// Applies the facts that have arrived since, and returns whether the search is still valid.
    fn catch_up(&self, search: &mut Search, team: &Scope) -> Result<bool> {
        let (now, mut placed) = (LogPoint::of(&self.view), 0);
        for record in self.view.records_from(search.as_of.end) {
            let record = record?;
            if let Some(key) = record.fact.revoked_key()
                && self.view.revoking(&key)?.is_some_and(|first| first.at == record.at)
                && self.may_have_rosters_below(&key, team)?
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
            if placed < self.view.caps().placed_rosters {
                self.place(search, &record, roster)?;
                placed += 1;
            } else {
                search.candidates.insert(roster.version, None);
            }
        }
        search.as_of = now;
        Ok(true)
    }

    /// Decides a new roster's version by a lookup or two if it can, since a pass costs a step for each
    /// signer.
    fn place(&self, search: &mut Search, new: &Record, roster: &Roster) -> Result<()> {
        let is_live = |record: &Record| self.is_live(&self.view.chain_of(&record.fact)?);
        if !is_live(new)? {
            return Ok(());
        }
        match search.candidates.get(&roster.version) {
            Some(Some(known)) if self.view.read(*known)?.fact.as_roster() != Some(roster) => {
                _ = search.candidates.remove(&roster.version)
            }
            Some(_) => {}
            None => match self.view.first_of_version(&roster.team, roster.version)? {
                Some(first) if first.at == new.at => {
                    _ = search.candidates.insert(roster.version, Some(new.at))
                }
                // The version had a live roster and was no candidate, so it was in conflict already.
                Some(first) if is_live(&first)? => {}
                _ => _ = search.candidates.insert(roster.version, None),
            },
        }
        Ok(())
    }

    fn may_have_rosters_below(&self, key: &Key, team: &Scope) -> Result<bool> {
        for (seen, grant) in self.all_grants(key)?.enumerate() {
            let grant = grant?;
            if grant.role != Role::Admin {
                break;
            }
            if seen == self.view.caps().admin_enrollments
                || self.view.has_rosters_in(team, &grant.chain.child(*key))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Adds the current signer's rosters, from `highest` down, for as long as the finder takes them.
fn add_rosters(rosters: &mut RosterScan, highest: u64, finder: &mut ConflictFinder) -> Result<()> {
    rosters.skip_down_to(highest)?;
    let mut last = None;
    while let Some(listing) = rosters.next_listing()?
        && finder.add(&listing)
    {
        // Two lists are a conflict. A signer can add any number more.
        if last.replace(listing.version) == Some(listing.version) {
            let Some(lower) = listing.version.checked_sub(1) else { break };
            rosters.skip_down_to(lower)?;
        }
    }
    Ok(())
}
