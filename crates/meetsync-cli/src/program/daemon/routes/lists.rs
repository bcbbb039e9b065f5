//! The lists of devices, teams and revocations, whole or in pages. They work when stale.

use std::cell::RefCell;
use std::collections::HashMap;
use std::str::FromStr;

use axum::extract::State;
use itertools::Itertools;
use meetsync::fact::{Enrollment, Key, Label, Role, Scope};
use meetsync::{CallerError, Error};
use meetsync_admin::{DeviceExt, Inspector};
use meetsync_cli::api::{
    ApiError, DeviceList, ListQuery, ListedRevocation, ListedTeam, MAX_LISTED, RevocationList, TeamList,
};
use meetsync_cli::labels::LabelSearch;

use super::Shared;
use super::plumbing::{Query, Reply, answer, bad_request};
use crate::daemon::directory;

/// The roots, admins and devices, trusted or not.
#[utoipa::path(get, path = "/v1/devices", params(ListQuery), responses((status = OK, body = DeviceList)))]
pub async fn devices(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    let page = Page::of(query)?;
    answer(node, move |node| Ok(list_devices(&node.device.inspect()?, page)?)).await
}

/// The teams that have ever had a roster, each with the one in force.
#[utoipa::path(get, path = "/v1/teams", params(ListQuery), responses((status = OK, body = TeamList)))]
pub async fn teams(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    let page = Page::of(query)?;
    answer(node, move |node| Ok(list_teams(&node.device.inspect()?, page)?)).await
}

/// The revocations of roots, admins and devices.
#[utoipa::path(get, path = "/v1/revocations", params(ListQuery), responses((status = OK, body = RevocationList)))]
pub async fn revocations(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    let page = Page::of(query)?;
    answer(node, move |node| Ok(list_revocations(&node.device.inspect()?, page)?)).await
}

/// A cursor is the first entry of its page, so it outlasts new facts, a restart and a repair.
struct Page<Cursor> {
    scope: Scope,
    text: Option<String>,
    from: Option<Cursor>,
    limit: usize,
}

impl<Cursor: FromStr> Page<Cursor> {
    fn of(ListQuery { scope, text, limit, from }: ListQuery) -> Result<Self, ApiError> {
        let from = from.as_deref().map(str::parse).transpose();
        let from = from.map_err(|_| bad_request("query", "`from` must come from `next`"))?;
        Ok(Self { scope: scope.unwrap_or_default(), text, from, limit: limit.unwrap_or(usize::MAX).max(1) })
    }

    fn key_filter(&self) -> impl Fn(&Scope, Option<&Label>) -> bool {
        let search = self.text.as_deref().map(LabelSearch::new);
        move |scope, label| {
            let is_found = |search: &LabelSearch| label.is_some_and(|label| search.finds(label));
            self.scope.holds(scope) && search.as_ref().is_none_or(is_found)
        }
    }
}

fn list_devices(inspector: &Inspector, page: Page<Key>) -> Result<DeviceList, Error> {
    let (members, is_all_read) = members_in_order(inspector, &page)?;
    let place_of =
        |first| members.iter().position(|(_, key)| *key == first).ok_or(CallerError::UnknownCursor);
    let start = page.from.map_or(Ok(0), place_of)?;
    let (listed, rest) = members[start..].split_at(page.limit.min(members.len() - start));
    // A look-alike may be on another page, so the rest of the first and the last scope are compared too.
    let is_at_edge =
        |scope: &Scope| listed.first().into_iter().chain(listed.last()).any(|(edge, _)| edge == scope);
    let others = members[..start].iter().chain(rest).filter(|(scope, _)| is_at_edge(scope));
    let mut devices =
        directory::summaries(inspector, &listed.iter().chain(others).map(|(_, key)| *key).collect_vec())?;
    devices.truncate(listed.len());
    devices.sort_by_cached_key(|one| (one.scope.clone(), one.role, one.label.clone(), one.key));
    let next = rest.first().map(|(_, key)| key.to_string());
    Ok(DeviceList { devices, complete: is_all_read && next.is_none(), next })
}

/// Each key once, with the scope of the enrollment that sorts first, and whether all were read.
fn members_in_order(inspector: &Inspector, page: &Page<Key>) -> Result<(Vec<(Scope, Key)>, bool), Error> {
    let (admits, places) = (page.key_filter(), RefCell::new(HashMap::new()));
    let note = |key: Key, scope: &Scope, role: Role, label: Option<&Label>| {
        if admits(scope, label) {
            let place = (scope.clone(), role, label.cloned());
            let mut places = places.borrow_mut();
            let first = places.entry(key).or_insert_with(|| place.clone());
            *first = place.min(first.clone());
        }
    };
    inspector.roots().iter().for_each(|root| note(*root, &Scope::ALL, Role::Admin, None));
    let found = directory::members(inspector, &page.scope, |one: &Enrollment| {
        note(one.key, &one.scope, one.role, one.label.as_ref());
        false
    })?;
    let sorted = places.into_inner().into_iter().map(|(key, place)| (place, key)).sorted();
    Ok((sorted.map(|((scope, ..), key)| (scope, key)).collect(), found.complete))
}

fn list_teams(
    inspector: &Inspector,
    Page { scope, text, from, limit }: Page<Scope>,
) -> Result<TeamList, Error> {
    let (text, mut teams, mut read) = (text.unwrap_or_default().to_ascii_lowercase(), Vec::new(), 0);
    let first = from.filter(|from| from.as_str() > scope.as_str()).unwrap_or_else(|| scope.clone());
    for team in inspector.teams_from(&first)? {
        let team = team?;
        if !team.as_str().starts_with(scope.as_str()) {
            break;
        }
        let is_wanted = scope.holds(&team) && team.as_str().contains(&text);
        if read >= MAX_LISTED || (is_wanted && teams.len() == limit) {
            return Ok(TeamList { teams, complete: false, next: Some(team.to_string()) });
        }
        read += 1;
        if is_wanted {
            let roster = inspector.apparent_roster(&team)?;
            read += roster.as_ref().map_or(0, |roster| roster.members.len());
            let in_conflict =
                inspector.highest_version(&team)? != roster.as_ref().map(|roster| roster.version);
            teams.push(ListedTeam { team, roster, in_conflict });
        }
    }
    Ok(TeamList { teams, complete: true, next: None })
}

fn list_revocations(inspector: &Inspector, page: Page<Key>) -> Result<RevocationList, Error> {
    let (admits, mut revocations) = (page.key_filter(), Vec::new());
    for (read, fact) in inspector.revocations_from(page.from)?.enumerate() {
        let fact = fact?;
        let Some(key) = fact.revoked_key() else { continue };
        let revoked = directory::summary(inspector, key)?;
        let is_wanted = admits(revoked.scope.as_ref().unwrap_or(&Scope::ALL), revoked.label.as_ref());
        if read == MAX_LISTED || (is_wanted && revocations.len() == page.limit) {
            return Ok(RevocationList { revocations, complete: false, next: Some(key.to_string()) });
        }
        if is_wanted {
            let by = directory::summary(inspector, fact.author())?;
            revocations.push(ListedRevocation { id: fact.id(), revoked, by, date: fact.date() });
        }
    }
    Ok(RevocationList { revocations, complete: true, next: None })
}
