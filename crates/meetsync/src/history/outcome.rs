//! Whether a roster would be in force once it is signed.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::{Key, Roster, Scope};
use crate::store::Result;
use crate::trust::Trust;

const VERSIONS_READ_AT_ONCE: usize = 1024;

/// What follows from signing a list under a version that another list has, or that is below the one in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct NotInForce {
    /// The team.
    pub team: Scope,
    /// The version that would be in force instead, if any.
    pub instead: Option<u64>,
    /// The keys that it lists, though neither the new list nor the one now in force does.
    pub let_in: Vec<Key>,
    /// The keys that would stay listed, though the new list leaves them out.
    pub kept_in: Vec<Key>,
    /// The keys of the new list that it lacks.
    pub left_out: Vec<Key>,
}

impl fmt::Display for NotInForce {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "that roster of {} would not be in force, and ", self.team)?;
        match self.instead {
            Some(version) => write!(f, "version {version} would")?,
            None => write!(f, "no other would")?,
        }
        let effects =
            [("lets in", &self.let_in), ("keeps in", &self.kept_in), ("leaves out", &self.left_out)];
        let effects = effects.iter().filter(|(_, keys)| !keys.is_empty());
        let keys = |keys: &[Key]| keys.iter().map(|key| format!("{key:.16}")).join(", ");
        let effects = effects.map(|(verb, listed)| format!("{verb} {}", keys(listed))).join("; ");
        if effects.is_empty() { Ok(()) } else { write!(f, ", which {effects}") }
    }
}

impl Trust<'_> {
    /// `None` if the members of `roster` would be the ones in force. `lost` is a version, at least as high, of which
    /// the device knows only that a roster has it.
    pub(crate) fn if_signed(&self, roster: &Roster, lost: Option<u64>) -> Result<Option<NotInForce>> {
        let now = self.apparent_roster(&roster.team)?.map(|now| (now.version, now.members));
        let version = now.as_ref().map(|(version, _)| *version);
        if lost > version.max(Some(roster.version)) {
            let (let_in, kept_in, left_out) = Default::default();
            return Ok(Some(NotInForce {
                team: roster.team.clone(),
                instead: lost,
                let_in,
                kept_in,
                left_out,
            }));
        }
        if version <= Some(roster.version) && lost.is_none() && !self.has_rival(roster)? {
            return Ok(None);
        }
        let after = match version == Some(roster.version) {
            true => self.agreed_below(&roster.team, roster.version)?,
            false => now.clone(),
        };
        let (instead, listed) = after.unzip();
        let (listed, before) = (listed.unwrap_or_default(), now.unzip().1.unwrap_or_default());
        let unwanted = listed.iter().filter(|key| !roster.lists(key));
        let (kept_in, let_in) = unwanted.partition(|key| before.binary_search(key).is_ok());
        let left_out =
            roster.members.iter().filter(|key| listed.binary_search(key).is_err()).copied().collect();
        let outcome = NotInForce { team: roster.team.clone(), instead, let_in, kept_in, left_out };
        Ok((listed != roster.members).then_some(outcome))
    }

    /// The highest live version below `version` that is not in conflict, and its members.
    fn agreed_below(&self, team: &Scope, mut version: u64) -> Result<Option<(u64, Vec<Key>)>> {
        while let Some(highest) = version.checked_sub(1) {
            let window = self.window(self.view().rosters(team)?, highest, VERSIONS_READ_AT_ONCE)?;
            if let Some((agreed, listings)) = window.iter().rfind(|(_, listings)| listings.len() == 1) {
                return Ok(Some((*agreed, self.view().roster_at(listings[0].at)?.0.members)));
            }
            version = window.into_keys().next().unwrap_or(0);
        }
        Ok(None)
    }
}
