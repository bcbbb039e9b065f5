//! Finding teams from a few typed characters, in a bounded number of steps.

use super::Trust;
use crate::fact::Scope;
use crate::store::{Result, Subtree};

/// A thief can make up any number of teams.
const MAX_TEAMS_READ: usize = 10_000;

impl Trust<'_> {
    /// Up to `limit` teams that have ever had a roster: those that begin with `text`, then those that hold it
    /// further in. Also says whether all teams were looked at.
    pub fn search_teams(&self, text: &str, limit: usize) -> Result<(Vec<Scope>, bool)> {
        let everyone = Subtree::default();
        let mut found = Vec::new();
        // The first pass reads only names that begin alike, so made-up teams elsewhere hide none of them.
        for start in text.trim_end_matches('/').parse().into_iter().chain([Scope::ALL]) {
            for (read, team) in self.view.teams_with_rosters_in(&everyone, &start)?.enumerate() {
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
}
