//! The labels of any keys. It works when stale.

use axum::extract::State;
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{Held, KeySummaries, MAX_FACTS, SummariesRequest};

use super::Shared;
use super::plumbing::{Json, Reply, show, too_large};

/// The standing, scope and label of each of some keys.
#[utoipa::path(post, path = "/v1/summaries", request_body = SummariesRequest, responses((status = OK, body = Held<KeySummaries>)))]
pub async fn summaries(
    State(node): Shared,
    Json(SummariesRequest { keys, team }): Json<SummariesRequest>,
) -> Reply {
    if keys.len() > MAX_FACTS {
        return Err(too_large().into());
    }
    show(node, None, move |node| {
        let summaries = node.device.inspect()?.summaries(&keys)?;
        let dropped_from_team = match team {
            Some(team) => node.device.inspect()?.dropped_from(&team, &keys, &node.device.key())?,
            None => Vec::new(),
        };
        Ok(KeySummaries { keys: summaries, dropped_from_team })
    })
    .await
}
