//! The conflicts that still need an admin. A conflict is settled while a higher version is in force, unless
//! that has only [overridden](super::overridden) it. An [undone](super::undone) edit counts as one.

use super::negative_cache::Visit;
use super::window::MAX_WINDOW;
use super::{Conflict, ConflictCursor, Trust};
use crate::fact::Scope;
use crate::store::Result;

impl Trust<'_> {
    /// As [`Trust::conflicts`], without the settled ones, and with where the next page starts.
    pub fn unsettled_conflicts(
        &self,
        only: Option<&Scope>,
        from: Option<&ConflictCursor>,
        limit: usize,
    ) -> Result<(Vec<Conflict>, Option<ConflictCursor>)> {
        let first = only.max(from.map(|from| &from.team)).cloned().unwrap_or_default();
        let limit = limit.min(MAX_WINDOW - 1);
        let (mut conflicts, mut next) = (Vec::new(), None);
        self.visit_disputed(&first, |team| {
            if next.is_some() || only.is_some_and(|only| only != team) {
                return Ok(Visit::Enough);
            }
            let mut highest = Vec::new();
            self.add_conflicts(team, u64::MAX, 1, &mut highest)?;
            let highest = highest.pop();
            let top = from.filter(|from| from.team == *team).map_or(u64::MAX, |from| from.version);
            if highest.is_none() || self.highest_version(team)? > highest.as_ref().map(|one| one.version) {
                let Some(conflict) = self.overridden_conflict(team, highest)? else {
                    return Ok(Visit::NoConflict);
                };
                conflicts.extend(Some(conflict).filter(|conflict| conflict.version <= top));
                next = conflicts.get(limit).map(Conflict::cursor);
                return Ok(Visit::MayBeInConflict);
            }
            let window = self.window(self.view.rosters(team)?, top, limit + 1 - conflicts.len())?;
            // The first version that is not in conflict is in force, and settles all below it.
            for (version, listings) in window.iter().rev().take_while(|(_, listings)| listings.len() > 1) {
                conflicts.push(self.conflict(team, *version, listings)?);
            }
            next = conflicts.get(limit).map(Conflict::cursor);
            Ok(Visit::MayBeInConflict)
        })?;
        conflicts.truncate(limit);
        Ok((conflicts, next))
    }
}
