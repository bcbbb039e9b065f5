//! Negative cache: ranges of team names that are known to have no live conflict.
//!
//! A thief can put any number of made-up teams in conflict. Its revocation ends those conflicts, but the
//! index still lists the teams as contested. Only a new roster can start a conflict, so a cached range stays
//! valid except for the teams that have had a new roster since.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::memo::{ConflictFreeRanges, LogPoint, WORTH_KEEPING};
use super::{Trust, edited};
use crate::fact::Scope;
use crate::store::Result;

/// Each roster of a new team can split a range, and a thief can make up any number of teams.
const MAX_RANGES: usize = 8192;

type Cache = Mutex<Option<ConflictFreeRanges>>;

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
        self.visit(&self.memos.conflict_free, first, |first| self.view.contested_teams(first), visit)
    }

    /// The same for the teams in which a removal may have been undone, which needs no two lists of one version.
    pub(super) fn visit_disputed(
        &self,
        first: &Scope,
        visit: impl FnMut(&Scope) -> Result<Visit>,
    ) -> Result<()> {
        self.visit(&self.memos.undisputed, first, |first| self.view.teams_from(first), visit)
    }

    fn visit<Teams: Iterator<Item = Result<Scope>>>(
        &self,
        cache: &Cache,
        first: &Scope,
        teams_from: impl Fn(&Scope) -> Result<Teams>,
        mut visit: impl FnMut(&Scope) -> Result<Visit>,
    ) -> Result<()> {
        let mut conflict_free = self.cached_conflict_free(cache)?;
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
                    if *len > WORTH_KEEPING {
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

    fn cached_conflict_free(&self, cache: &Cache) -> Result<ConflictFreeRanges> {
        let kept = cache.lock().clone().filter(|kept| kept.as_of.is_shortly_before(&self.view));
        let mut conflict_free = kept.unwrap_or_else(|| ConflictFreeRanges {
            as_of: LogPoint::of(&self.view),
            ranges: BTreeMap::new(),
        });
        for record in self.view.records_from(conflict_free.as_of.end) {
            let fact = record?.fact;
            if let Some(roster) = fact.as_roster() {
                conflict_free.invalidate(&roster.team);
            } else if let Some((team, ..)) = edited::parse(&fact) {
                conflict_free.invalidate(&team);
            }
        }
        Ok(ConflictFreeRanges { as_of: LogPoint::of(&self.view), ..conflict_free })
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
