//! Whom revocations have reached, and which teams the device can answer for. Both work when stale.

use axum::extract::State;
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{Coverage, CutOff, Held, ReachQuery, Reaches, TeamQuery};

use super::Shared;
use super::plumbing::{Query, Reply, answer, show};

/// Whom revocations have reached, as far as this device's meetings prove.
#[utoipa::path(get, path = "/v1/reach", params(ReachQuery), responses((status = OK, body = Reaches)))]
pub async fn reach(State(node): Shared, Query(ReachQuery { key }): Query<ReachQuery>) -> Reply {
    answer(node, move |node| Ok(Reaches { revocations: node.device.reach(key)? })).await
}

/// The cut-off admins and devices of a team that have no trusted new key in it.
#[utoipa::path(get, path = "/v1/cut-off", params(TeamQuery), responses((status = OK, body = Held<CutOff>)))]
pub async fn cut_off(State(node): Shared, Query(TeamQuery { team }): Query<TeamQuery>) -> Reply {
    show(node, Some(team.clone()), move |node| Ok(CutOff { keys: node.device.cut_off(&team)? })).await
}

/// Which teams the device can answer for, and how old that knowledge is.
#[utoipa::path(get, path = "/v1/coverage", responses((status = OK, body = Coverage)))]
pub async fn coverage(State(node): Shared) -> Reply {
    answer(node, |node| Ok(node.device.coverage()?)).await
}
