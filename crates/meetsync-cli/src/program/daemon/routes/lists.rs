//! The lists of devices, teams and revocations, whole or in pages. They work when stale.

use std::str::FromStr;

use axum::extract::State;
use meetsync_admin::{DeviceExt, Page, RosterHistory};
use meetsync_cli::api::{ApiError, DeviceList, Held, HistoryQuery, ListQuery, RevocationList, TeamList};

use super::Shared;
use super::plumbing::{Query, Reply, bad_request, show};

/// The roots, admins and devices, trusted or not.
#[utoipa::path(get, path = "/v1/devices", params(ListQuery), responses((status = OK, body = Held<DeviceList>)))]
pub async fn devices(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    let (scope, page) = (query.scope.clone(), page(query)?);
    show(node, scope, move |node| Ok(node.device.inspect()?.list_devices(page)?)).await
}

/// The teams that have ever had a roster, each with the one in force.
#[utoipa::path(get, path = "/v1/teams", params(ListQuery), responses((status = OK, body = Held<TeamList>)))]
pub async fn teams(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    let (scope, page) = (query.scope.clone(), page(query)?);
    show(node, scope, move |node| Ok(node.device.inspect()?.list_teams(page)?)).await
}

/// The revocations of roots, admins and devices.
#[utoipa::path(get, path = "/v1/revocations", params(ListQuery), responses((status = OK, body = Held<RevocationList>)))]
pub async fn revocations(State(node): Shared, Query(query): Query<ListQuery>) -> Reply {
    let (scope, page) = (query.scope.clone(), page(query)?);
    show(node, scope, move |node| Ok(node.device.inspect()?.list_revocations(page)?)).await
}

/// Every roster of a team that is held, live or cut off, with its signer and what it changed.
#[utoipa::path(get, path = "/v1/roster-history", params(HistoryQuery), responses((status = OK, body = Held<RosterHistory>)))]
pub async fn roster_history(
    State(node): Shared,
    Query(HistoryQuery { team, from, limit }): Query<HistoryQuery>,
) -> Reply {
    let limit = limit.unwrap_or(usize::MAX);
    show(node, Some(team.clone()), move |node| Ok(node.device.roster_history(&team, from, limit)?)).await
}

fn page<Cursor: FromStr>(
    ListQuery { scope, text, limit, from }: ListQuery,
) -> Result<Page<Cursor>, ApiError> {
    let from = from.as_deref().map(str::parse).transpose();
    let from = from.map_err(|_| bad_request("query", "`from` must come from `next`"))?;
    Ok(Page::new(scope, text, from, limit))
}
