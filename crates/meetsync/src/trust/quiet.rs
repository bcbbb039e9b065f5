//! A memory of long stretches of teams that are contested but not in conflict.
//!
//! A thief can put any number of made-up teams in conflict. Its revocation ends those conflicts, but the index
//! still lists the teams. Only a new roster can start a conflict, so a stretch that had none stays quiet but
//! for the teams that the log has named since.

use std::collections::BTreeMap;

use super::Trust;
use super::memo::{Moment, Quiet, WORTH_KEEPING};
use crate::fact::Scope;
use crate::store::Result;

/// Each roster of a new team can split one, and a thief can make up any number of teams.
const MAX_STRETCHES: usize = 8192;

impl Quiet {
    /// Where the stretch ends that follows `team` directly.
    fn end_after(&self, team: &Scope) -> Option<Scope> {
        self.stretches.range(..=team).next_back().map(|(_, end)| end.clone()).filter(|end| end > team)
    }

    fn split_at(&mut self, team: &Scope) {
        if let Some((_, end)) = self.stretches.range_mut(..team).next_back().filter(|(_, end)| **end > *team)
        {
            let end = std::mem::replace(end, team.clone());
            self.stretches.insert(team.clone(), end);
        }
    }

    /// Allows for a new roster of `team`. Forgetting is always sound: it only costs a search.
    fn disturb(&mut self, team: &Scope) {
        self.split_at(team);
        if self.stretches.len() > MAX_STRETCHES {
            self.stretches.clear();
        }
    }

    fn add(&mut self, start: &Scope, end: &Scope) {
        self.split_at(start);
        self.split_at(end);
        self.stretches.extract_if(start.clone()..end.clone(), |_, _| true).for_each(drop);
        self.stretches.insert(start.clone(), end.clone());
    }
}

/// What a visit to a team found.
pub(super) enum Visit {
    Quiet,
    MayBeInConflict,
    Enough,
}

impl Trust<'_> {
    /// Visits the teams from `first` on that may be in conflict, by name.
    pub(super) fn visit_contested(
        &self,
        first: &Scope,
        mut visit: impl FnMut(&Scope) -> Result<Visit>,
    ) -> Result<()> {
        let mut quiet = self.recall_quiet()?;
        let mut teams = self.view.contested_teams(first)?;
        // Where the present stretch began, and about how many teams it has.
        let mut stretch: Option<(Scope, usize)> = None;
        while let Some(team) = teams.next().transpose()? {
            match visit(&team)? {
                Visit::Enough => break,
                Visit::MayBeInConflict => stretch = None,
                Visit::Quiet => {
                    let (start, len) = stretch.get_or_insert_with(|| (team.clone(), 0));
                    *len += 1;
                    if *len > WORTH_KEEPING {
                        quiet.add(start, &team);
                    }
                }
            }
            if let Some(end) = quiet.end_after(&team) {
                teams = self.view.contested_teams(&end)?;
            }
        }
        let mut kept = self.memos.quiet.lock();
        if kept.as_ref().is_none_or(|kept| kept.as_of <= quiet.as_of) {
            *kept = Some(quiet).filter(|quiet| !quiet.stretches.is_empty());
        }
        Ok(())
    }

    fn recall_quiet(&self) -> Result<Quiet> {
        let kept = self.memos.quiet.lock().clone().filter(|kept| kept.as_of.is_shortly_before(&self.view));
        let mut quiet =
            kept.unwrap_or_else(|| Quiet { as_of: Moment::of(&self.view), stretches: BTreeMap::new() });
        for record in self.view.records_from(quiet.as_of.end) {
            if let Some(roster) = record?.fact.as_roster() {
                quiet.disturb(&roster.team);
            }
        }
        Ok(Quiet { as_of: Moment::of(&self.view), ..quiet })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_teams_cannot_split_a_stretch_without_end() {
        let team = |name: &str| name.parse::<Scope>().unwrap();
        let mut quiet = Quiet { as_of: Moment { generation: 0, end: 0 }, stretches: BTreeMap::new() };
        quiet.add(&team("a"), &team("z"));
        for number in 0..2 * MAX_STRETCHES {
            quiet.disturb(&team(&format!("m{number}")));
            assert!(quiet.stretches.len() <= MAX_STRETCHES);
        }
    }
}
