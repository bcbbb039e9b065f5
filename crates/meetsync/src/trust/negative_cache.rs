//! Negative cache: ranges of team names that are known to have no live conflict.
//!
//! A thief can put any number of made-up teams in conflict. Its revocation ends those conflicts, but the
//! index still lists the teams as contested. Only a new roster can start a conflict, so a cached range stays
//! valid except for the teams that have had a new roster since.
//!
//! The ranges with no unsettled conflict are kept in the same way. A new edit can flag its team too, and an admin's
//! revocation any team.

use std::collections::BTreeMap;

use super::Trust;
use super::memo::{ConflictFreeRanges, LogPoint};
use crate::fact::{Key, Role, RosterEdit, Scope};
use crate::store::Result;

/// Each roster of a new team can split a range, and a thief can make up any number of teams.
const MAX_RANGES: usize = 8192;

/// Which of the two caches.
#[derive(Clone, Copy, PartialEq)]
enum Sought {
    Conflicts,
    Unsettled,
}

impl ConflictFreeRanges {
    /// The end of the cached range that directly follows `team`, if there is one.
    fn end_after(&self, team: &Scope) -> Option<Scope> {
        self.ranges.range(..=team).next_back().map(|(_, end)| end.clone()).filter(|end| end > team)
    }

    fn split_at(&mut self, team: &Scope) {
        if let Some((_, end)) = self.ranges.range_mut(..team).next_back().filter(|(_, end)| **end > *team) {
            let end = std::mem::replace(end, team.clone());
            self.ranges.insert(team.clone(), end);
        }
    }

    /// Takes `team` out of the cache, after a new roster of it. Forgetting is always sound: it only costs a
    /// search.
    fn invalidate(&mut self, team: &Scope) {
        self.split_at(team);
        if self.ranges.len() > MAX_RANGES {
            self.ranges.clear();
        }
    }

    fn add(&mut self, start: &Scope, end: &Scope) {
        self.split_at(start);
        self.split_at(end);
        self.ranges.extract_if(start.clone()..end.clone(), |_, _| true).for_each(drop);
        self.ranges.insert(start.clone(), end.clone());
    }
}

/// What a visit to a team found.
pub(super) enum Visit {
    NoConflict,
    MayBeInConflict,
    Enough,
}

impl Trust<'_> {
    /// Visits the teams from `first` on that may be in conflict, by name.
    pub(super) fn visit_contested(
        &self,
        first: &Scope,
        visit: impl FnMut(&Scope) -> Result<Visit>,
    ) -> Result<()> {
        self.visit(Sought::Conflicts, first, |first| self.view.contested_teams(first), visit)
    }

    /// The same for the teams in which an edit may have been undone, which needs no two lists of one version.
    pub(super) fn visit_disputed(
        &self,
        first: &Scope,
        visit: impl FnMut(&Scope) -> Result<Visit>,
    ) -> Result<()> {
        self.visit(Sought::Unsettled, first, |first| self.view.teams_from(first), visit)
    }

    fn visit<Teams: Iterator<Item = Result<Scope>>>(
        &self,
        sought: Sought,
        first: &Scope,
        teams_from: impl Fn(&Scope) -> Result<Teams>,
        mut visit: impl FnMut(&Scope) -> Result<Visit>,
    ) -> Result<()> {
        // A look for undone edits takes as long as the team's history, so the shortest range is worth keeping.
        let (cache, worth_keeping) = match sought {
            Sought::Conflicts => (&self.memos.conflict_free, self.view.caps().short_search),
            Sought::Unsettled => (&self.memos.undisputed, 2),
        };
        let kept = cache.lock().clone();
        let mut conflict_free = self.brought_up_to_date(kept, sought)?;
        let mut teams = teams_from(first)?;
        // Where the current range without conflicts began, and about how many teams it has.
        let mut range: Option<(Scope, usize)> = None;
        while let Some(team) = teams.next().transpose()? {
            match visit(&team)? {
                Visit::Enough => break,
                Visit::MayBeInConflict => range = None,
                Visit::NoConflict => {
                    let (start, len) = range.get_or_insert_with(|| (team.clone(), 0));
                    *len += 1;
                    if *len > worth_keeping {
                        conflict_free.add(start, &team);
                    }
                }
            }
            if let Some(end) = conflict_free.end_after(&team) {
                teams = teams_from(&end)?;
            }
        }
        let mut kept = cache.lock();
        if kept.as_ref().is_none_or(|kept| kept.as_of <= conflict_free.as_of) {
            *kept = Some(conflict_free).filter(|conflict_free| !conflict_free.ranges.is_empty());
        }
        Ok(())
    }

    fn brought_up_to_date(
        &self,
        kept: Option<ConflictFreeRanges>,
        sought: Sought,
    ) -> Result<ConflictFreeRanges> {
        let kept = kept.filter(|kept| kept.as_of.is_shortly_before(&self.view));
        let mut conflict_free = kept.unwrap_or_else(|| ConflictFreeRanges {
            as_of: LogPoint::of(&self.view),
            ranges: BTreeMap::new(),
        });
        for record in self.view.records_from(conflict_free.as_of.end) {
            let fact = record?.fact;
            if let Some(roster) = fact.as_roster() {
                conflict_free.invalidate(&roster.team);
            } else if let Some(edit) = RosterEdit::parse(fact.body()) {
                conflict_free.invalidate(&edit.team);
            } else if let Some(key) = fact.revoked_key().filter(|_| sought == Sought::Unsettled)
                && self.is_admins(&key)?
            {
                conflict_free.ranges.clear();
                break;
            }
        }
        Ok(ConflictFreeRanges { as_of: LogPoint::of(&self.view), ..conflict_free })
    }

    fn is_admins(&self, key: &Key) -> Result<bool> {
        Ok(self.all_grants(key)?.next().transpose()?.is_some_and(|highest| highest.role == Role::Admin))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_teams_cannot_split_a_range_without_end() {
        let team = |name: &str| name.parse::<Scope>().unwrap();
        let mut conflict_free =
            ConflictFreeRanges { as_of: LogPoint { generation: 0, end: 0 }, ranges: BTreeMap::new() };
        conflict_free.add(&team("a"), &team("z"));
        for number in 0..2 * MAX_RANGES {
            conflict_free.invalidate(&team(&format!("m{number}")));
            assert!(conflict_free.ranges.len() <= MAX_RANGES);
        }
    }
}
