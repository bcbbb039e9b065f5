//! The routes that the console is built on, and the request that opens it.

use std::time::Duration;

use axum::extract::State;
use itertools::Itertools;
use meetsync::RosterToEdit;
use meetsync::fact::{Enrollment, Scope};
use meetsync::platform::{Clock, SystemClock};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{
    ApiError, ConsoleLink, ConsoleRequest, ErrorCode, Found, Nicknames, SearchQuery, TeamCoverage, TeamQuery,
    TeamView,
};
use meetsync_cli::labels::LabelSearch;

use super::plumbing::{Json, Query, Reply, answer, respond};
use super::{Shared, outlook};
use crate::daemon::{Node, directory};

const MAX_FOUND: usize = 20;
const CONFLICTS_IN_TEAM: usize = 4;

/// The keys that begin with some text, and the keys and teams that have it in their labels or names.
#[utoipa::path(get, path = "/v1/search", params(SearchQuery), responses((status = OK, body = Found)))]
pub async fn search(State(node): Shared, Query(SearchQuery { text }): Query<SearchQuery>) -> Reply {
    answer(node, move |node| {
        let search = LabelSearch::new(&text);
        let (inspector, text) = (node.device.inspect()?, text.trim().to_lowercase());
        let begun = match text.parse() {
            Ok(whole) => vec![whole],
            Err(_) => inspector.keys_beginning(&text, MAX_FOUND + 1)?,
        };
        let named =
            nicknames(node).into_iter().flat_map(|all| all.names).filter(|(name, _)| name.contains(&text));
        let is_found = |one: &Enrollment| one.label.as_ref().is_some_and(|label| search.finds(label));
        let labelled = directory::members(&inspector, &Scope::ALL, is_found)?;
        let mut keys = named.map(|(_, key)| key).chain(begun).chain(labelled.keys).unique().collect_vec();
        let (teams, all_teams) = inspector.search_teams(&text, MAX_FOUND)?;
        let more = keys.len() > MAX_FOUND || !all_teams || !labelled.complete;
        keys.truncate(MAX_FOUND);
        Ok(Found { keys: directory::summaries(&inspector, &keys)?, teams, more })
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
#[utoipa::path(get, path = "/v1/team", params(TeamQuery), responses((status = OK, body = TeamView)))]
pub async fn team(State(node): Shared, Query(TeamQuery { team }): Query<TeamQuery>) -> Reply {
    answer(node, move |node| {
        let TeamCoverage { team, stale, agreed, member_stale } = outlook::team_coverage(&node.device, team)?;
        let inspector = node.device.inspect()?;
        let RosterToEdit { in_force: roster, basis, .. } = inspector.roster_to_edit(&team)?;
        let members =
            directory::summaries(&inspector, roster.as_ref().map_or(&[], |roster| &roster.members))?;
        let conflicts = inspector.conflicts(&team, CONFLICTS_IN_TEAM)?;
        Ok(TeamView { team, stale, member_stale, agreed, roster, members, conflicts, basis })
    })
    .await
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
