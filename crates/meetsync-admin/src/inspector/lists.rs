//! The lists of devices, teams and revocations, whole or in pages.

use itertools::Itertools;
use meetsync::fact::{Date, FactId, Key, Label, Scope};
use meetsync::{CallerError, Error, InForce};
use serde::{Deserialize, Serialize};

use super::{Inspector, KeySummary, device_order};
use crate::labels::LabelSearch;

/// The most entries that a list has. A whole fleet has a fifth of that, but a thief can add any number.
pub const MAX_LIST_ENTRIES: usize = 200_000;

/// Which part of a list is wanted. A cursor is the first entry of its page, so it outlasts new facts, a restart and a
/// repair.
#[derive(Clone, Debug)]
pub struct Page<Cursor> {
    pub(super) scope: Scope,
    text: Option<String>,
    pub(super) from: Option<Cursor>,
    pub(super) limit: usize,
}

impl<Cursor> Page<Cursor> {
    /// Up to `limit` entries that lie in `scope`, and have `text` in their labels or names. `from` is the `next` of the
    /// page before.
    pub fn new(
        scope: Option<Scope>,
        text: Option<String>,
        from: Option<Cursor>,
        limit: Option<usize>,
    ) -> Self {
        Self { scope: scope.unwrap_or_default(), text, from, limit: limit.unwrap_or(usize::MAX).max(1) }
    }

    pub(super) fn key_filter(&self) -> impl Fn(&Scope, Option<&Label>) -> bool {
        let search = self.text.as_deref().map(LabelSearch::new);
        move |scope, label| {
            let is_found = |search: &LabelSearch| label.is_some_and(|label| search.finds(label));
            self.scope.holds(scope) && search.as_ref().is_none_or(is_found)
        }
    }
}

/// A page of devices.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct DeviceList {
    /// Roots, admins and devices, by scope and then by label.
    pub devices: Vec<KeySummary>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `from` for the next page.
    #[serde(default)]
    pub next: Option<String>,
}

/// A page of teams.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct TeamList {
    /// By name.
    pub teams: Vec<ListedTeam>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `from` for the next page.
    #[serde(default)]
    pub next: Option<String>,
}

/// A team that has ever had a roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct ListedTeam {
    /// Its name.
    pub team: Scope,
    /// The one in force, if any.
    pub roster: Option<InForce>,
    /// Whether its highest version is in conflict.
    pub in_conflict: bool,
}

/// A page of revocations.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct RevocationList {
    /// Of roots, admins and devices, and of keys whose role is not known here. The last to arrive comes first.
    pub revocations: Vec<ListedRevocation>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `from` for the next page.
    #[serde(default)]
    pub next: Option<String>,
}

/// Who revoked whom.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct ListedRevocation {
    /// The revocation.
    pub id: FactId,
    /// The key that it revokes.
    pub revoked: KeySummary,
    /// Its author.
    pub by: KeySummary,
    /// As its signer claims.
    #[cfg_attr(feature = "openapi", schema(value_type = u32))]
    pub date: Date,
}

impl Inspector<'_> {
    /// The roots, admins and devices, trusted or not.
    pub fn list_devices(&self, page: Page<Key>) -> Result<DeviceList, Error> {
        let (members, is_all_read) = device_order::around(self, &page)?;
        let place_of =
            |first| members.iter().position(|(_, key)| *key == first).ok_or(CallerError::UnknownCursor);
        let start = page.from.map_or(Ok(0), place_of)?;
        let (listed, rest) = members[start..].split_at(page.limit.min(members.len() - start));
        // A look-alike may be on another page, so the rest of the first and the last scope are compared too.
        let is_at_edge =
            |scope: &Scope| listed.first().into_iter().chain(listed.last()).any(|(edge, _)| edge == scope);
        let others = members[..start].iter().chain(rest).filter(|(scope, _)| is_at_edge(scope));
        let mut devices = self.summaries(&listed.iter().chain(others).map(|(_, key)| *key).collect_vec())?;
        devices.truncate(listed.len());
        devices.sort_by_cached_key(|one| (one.scope.clone(), one.role, one.label.clone(), one.key));
        let next = rest.first().map(|(_, key)| key.to_string());
        Ok(DeviceList { devices, complete: is_all_read && next.is_none(), next })
    }

    /// The teams that have ever had a roster, each with the one in force.
    pub fn list_teams(&self, Page { scope, text, from, limit }: Page<Scope>) -> Result<TeamList, Error> {
        let (text, mut teams, mut read) = (text.unwrap_or_default().to_ascii_lowercase(), Vec::new(), 0);
        let first = from.filter(|from| from.as_str() > scope.as_str()).unwrap_or_else(|| scope.clone());
        for team in self.teams_from(&first)? {
            let team = team?;
            if !team.as_str().starts_with(scope.as_str()) {
                break;
            }
            let is_wanted = scope.holds(&team) && team.as_str().contains(&text);
            if read >= MAX_LIST_ENTRIES || (is_wanted && teams.len() == limit) {
                return Ok(TeamList { teams, complete: false, next: Some(team.to_string()) });
            }
            read += 1;
            if is_wanted {
                let roster = self.apparent_roster(&team)?;
                read += roster.as_ref().map_or(0, |roster| roster.members.len());
                let in_conflict =
                    self.highest_version(&team)? != roster.as_ref().map(|roster| roster.version);
                teams.push(ListedTeam { team, roster, in_conflict });
            }
        }
        Ok(TeamList { teams, complete: true, next: None })
    }

    /// The revocations of roots, admins and devices.
    pub fn list_revocations(&self, page: Page<Key>) -> Result<RevocationList, Error> {
        let (admits, mut revocations) = (page.key_filter(), Vec::new());
        for (read, fact) in self.revocations_from(page.from)?.enumerate() {
            let fact = fact?;
            let Some(key) = fact.revoked_key() else { continue };
            let revoked = self.summary(key)?;
            let is_wanted = admits(revoked.scope.as_ref().unwrap_or(&Scope::ALL), revoked.label.as_ref());
            if read == MAX_LIST_ENTRIES || (is_wanted && revocations.len() == page.limit) {
                return Ok(RevocationList { revocations, complete: false, next: Some(key.to_string()) });
            }
            if is_wanted {
                let by = self.summary(fact.author())?;
                revocations.push(ListedRevocation { id: fact.id(), revoked, by, date: fact.date() });
            }
        }
        Ok(RevocationList { revocations, complete: true, next: None })
    }
}
