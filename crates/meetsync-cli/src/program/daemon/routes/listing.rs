//! Whole lists, and the labels of any keys. All of it works when stale.

use axum::extract::State;
use meetsync::fact::{Label, Scope};
use meetsync::{Device, Error};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{
    DeviceList, KeySummaries, ListQuery, ListedRevocation, ListedTeam, MAX_FACTS, MAX_LISTED, RevocationList,
    SummariesRequest, TeamList,
};
use meetsync_cli::labels::LabelSearch;

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer, too_large};
use crate::daemon::directory;

/// The standing, scope and label of each of some keys.
#[utoipa::path(post, path = "/v1/summaries", request_body = SummariesRequest, responses((status = OK, body = KeySummaries)))]
pub async fn summaries(
    State(node): Shared,
    Json(SummariesRequest { keys, team }): Json<SummariesRequest>,
) -> Reply {
    if keys.len() > MAX_FACTS {
        return Err(too_large().into());
    }
    answer(node, move |node| {
        let summaries = directory::summaries(&node.device.inspect()?, &keys)?;
        let dropped_from_team = match team {
            Some(team) => node.device.inspect()?.dropped_from(&team, &keys, &node.device.key())?,
            None => Vec::new(),
        };
        Ok(KeySummaries { keys: summaries, dropped_from_team })
    })
    .await
}

/// The roots, admins and devices, trusted or not.
#[utoipa::path(get, path = "/v1/devices", params(ListQuery), responses((status = OK, body = DeviceList)))]
pub async fn devices(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    answer(node, move |node| Ok(list_devices(&node.device, query.into())?)).await
}

/// The teams that have ever had a roster, each with the one in force.
#[utoipa::path(get, path = "/v1/teams", params(ListQuery), responses((status = OK, body = TeamList)))]
pub async fn teams(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    answer(node, move |node| Ok(list_teams(&node.device, query)?)).await
}

/// The revocations of roots, admins and devices.
#[utoipa::path(get, path = "/v1/revocations", params(ListQuery), responses((status = OK, body = RevocationList)))]
pub async fn revocations(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    answer(node, move |node| Ok(list_revocations(&node.device, query.into())?)).await
}

struct KeyFilter {
    scope: Scope,
    search: Option<LabelSearch>,
}

impl From<ListQuery> for KeyFilter {
    fn from(ListQuery { scope, text }: ListQuery) -> Self {
        Self { scope: scope.unwrap_or_default(), search: text.as_deref().map(LabelSearch::new) }
    }
}

impl KeyFilter {
    fn admits(&self, scope: &Scope, label: Option<&Label>) -> bool {
        let is_found = |search: &LabelSearch| label.is_some_and(|label| search.finds(label));
        self.scope.holds(scope) && self.search.as_ref().is_none_or(is_found)
    }
}

fn list_devices(device: &Device, filter: KeyFilter) -> Result<DeviceList, Error> {
    let inspector = device.inspect()?;
    let mut found =
        directory::members(&inspector, &filter.scope, |one| filter.admits(&one.scope, one.label.as_ref()))?;
    if filter.admits(&Scope::ALL, None) {
        found.keys.extend(inspector.roots());
    }
    let mut devices = directory::summaries(&inspector, &found.keys)?;
    devices.sort_by_cached_key(|one| (one.scope.clone(), one.role, one.label.clone(), one.key));
    Ok(DeviceList { devices, complete: found.complete })
}

fn list_teams(device: &Device, ListQuery { scope, text }: ListQuery) -> Result<TeamList, Error> {
    let (inspector, scope, text) = (device.inspect()?, scope.unwrap_or_default(), text.unwrap_or_default());
    let (mut teams, mut read) = (Vec::new(), 0);
    for team in inspector.teams(&scope)? {
        if read >= MAX_LISTED {
            return Ok(TeamList { teams, complete: false });
        }
        let team = team?;
        read += 1;
        if scope.holds(&team) && team.as_str().contains(&text.to_ascii_lowercase()) {
            let roster = inspector.apparent_roster(&team)?;
            read += roster.as_ref().map_or(0, |roster| roster.members.len());
            let in_conflict =
                inspector.highest_version(&team)? != roster.as_ref().map(|roster| roster.version);
            teams.push(ListedTeam { team, roster, in_conflict });
        }
    }
    Ok(TeamList { teams, complete: true })
}

fn list_revocations(device: &Device, filter: KeyFilter) -> Result<RevocationList, Error> {
    let (inspector, mut revocations) = (device.inspect()?, Vec::new());
    let mut latest = inspector.revocations()?;
    for fact in latest.by_ref().take(MAX_LISTED) {
        let fact = fact?;
        let Some(key) = fact.revoked_key() else { continue };
        let revoked = directory::summary(&inspector, key)?;
        if filter.admits(revoked.scope.as_ref().unwrap_or(&Scope::ALL), revoked.label.as_ref()) {
            let by = directory::summary(&inspector, fact.author())?;
            revocations.push(ListedRevocation { id: fact.id(), revoked, by, date: fact.date() });
        }
    }
    Ok(RevocationList { revocations, complete: latest.next().is_none() })
}
