//! The routes that the console is built on, and the request that opens it.

use std::time::Duration;

use axum::extract::State;
use meetsync::platform::{Clock, SystemClock};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{
    ApiError, ConsoleLink, ConsolePaired, ConsolePairing, ConsoleRequest, ErrorCode, Found, Held, Nicknames,
    SearchQuery, TeamQuery, TeamView,
};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer, respond, show};
use crate::daemon::Node;

/// The keys that begin with some text, and the keys and teams that have it in their labels or names.
#[utoipa::path(get, path = "/v1/search", params(SearchQuery), responses((status = OK, body = Held<Found>)))]
pub async fn search(State(node): Shared, Query(SearchQuery { text }): Query<SearchQuery>) -> Reply {
    show(node, None, move |node| {
        let nicknames = nicknames(node).into_iter().flat_map(|all| all.names);
        Ok(node.device.inspect()?.search(&text, nicknames)?)
    })
    .await
}

/// The nicknames that `meetsync name` has given on this device.
#[utoipa::path(get, path = "/v1/names", responses((status = OK, body = Nicknames)))]
pub async fn names(State(node): Shared) -> Reply {
    answer(node, nicknames).await
}

/// Read each time, since commands change the file without telling the daemon.
fn nicknames(node: &Node) -> Result<Nicknames, ApiError> {
    let names = node.folder.names().map_err(|error| ErrorCode::Failed.because(error))?;
    Ok(Nicknames { names: names.0.into_iter().map(|(name, key)| (name.to_string(), key)).collect() })
}

/// A team's roster with the standing of each member. It answers when stale, so never decide by it.
#[utoipa::path(get, path = "/v1/team", params(TeamQuery), responses((status = OK, body = Held<TeamView>)))]
pub async fn team(State(node): Shared, Query(TeamQuery { team }): Query<TeamQuery>) -> Reply {
    show(node, Some(team.clone()), move |node| Ok(node.device.team_view(team)?)).await
}

/// Opens the console for a time, for this machine or for a phone, or closes it for both.
#[utoipa::path(
    post, path = "/v1/console", request_body = ConsoleRequest,
    responses((status = OK, body = ConsoleLink))
)]
pub async fn console(State(node): Shared, Json(request): Json<ConsoleRequest>) -> Reply {
    if request.for_seconds == 0 {
        node.console.close();
        return respond(&ConsoleLink { url: None, fingerprint: None });
    }
    let closing = SystemClock.uptime() + Duration::from_secs(request.for_seconds.into());
    respond(&node.console.open(node.clone(), request.phone, closing)?)
}

/// Lets a phone into the console, by the six digits that it shows. Wrong digits close its link.
#[utoipa::path(
    post, path = "/v1/console-pairing", request_body = ConsolePairing,
    responses((status = OK, body = ConsolePaired))
)]
pub async fn pair_console(
    State(node): Shared,
    Json(ConsolePairing { digits }): Json<ConsolePairing>,
) -> Reply {
    node.console.pair(&digits)?;
    respond(&ConsolePaired { paired: true })
}
