//! Finding keys, rescue and bundles. All of it works when stale.

use std::sync::atomic::Ordering;

use axum::extract::State;
use meetsync::Error;
use meetsync::device::{ExportPart, SuccessorRoster, UrgentChoice, UrgentExport};
use meetsync_cli::api::{ExportQuery, KeyList, PrefixQuery, SuccessorQuery};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer, respond};

const KEYS_IN_LIST: usize = 20;

/// The known keys that begin with some hex digits.
#[utoipa::path(get, path = "/v1/keys", params(PrefixQuery), responses((status = OK, body = KeyList)))]
pub async fn keys(State(node): Shared, Query(PrefixQuery { prefix }): Query<PrefixQuery>) -> Reply {
    answer(node, move |node| {
        Ok(KeyList { keys: node.device.trust()?.keys_beginning(&prefix, KEYS_IN_LIST).map_err(Error::from)? })
    })
    .await
}

/// Proposes the roster that gives a rescued device's new key the place of its old one.
#[utoipa::path(
    get, path = "/v1/successor-roster", params(SuccessorQuery),
    responses((status = OK, body = SuccessorRoster))
)]
pub async fn successor_roster(State(node): Shared, Query(query): Query<SuccessorQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.successor_roster(query.team, query.old, query.new)?)).await
}

/// One part of a bundle of all facts.
#[utoipa::path(get, path = "/v1/export", params(ExportQuery), responses((status = OK, body = ExportPart)))]
pub async fn export(State(node): Shared, Query(ExportQuery { after }): Query<ExportQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.export(after)?)).await
}

/// Revocations alone, for a small bundle.
#[utoipa::path(
    post, path = "/v1/urgent-export", request_body = UrgentChoice,
    responses((status = OK, body = UrgentExport))
)]
pub async fn export_urgent(State(node): Shared, Json(choice): Json<UrgentChoice>) -> Reply {
    answer(node, move |node| Ok(node.device.export_urgent(&choice)?)).await
}

/// Has the daemon start again, and so read its key and settings anew.
#[utoipa::path(post, path = "/v1/restart", responses((status = OK, body = Object)))]
pub async fn restart(State(node): Shared) -> Reply {
    node.restarts.store(true, Ordering::SeqCst);
    node.stop();
    respond(&serde_json::Map::new())
}
