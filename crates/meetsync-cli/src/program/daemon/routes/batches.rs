//! Revoking many devices at once. All of it works when stale.

use axum::extract::State;
use meetsync::BatchPlan;
use meetsync::fact::{Fact, Key};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{ApiError, BatchRevoked, Held, KeysRequest, MAX_FACTS, Papers};

use super::Shared;
use super::plumbing::{Json, Reply, answer, show, too_large};
use super::signing::say_it_may_follow;

/// Which of these keys a batch would revoke, which it leaves out, and what other keys their devices have. It signs nothing.
#[utoipa::path(
    post, path = "/v1/revocation-batch-plans", request_body = KeysRequest,
    responses((status = OK, body = Held<BatchPlan>))
)]
pub async fn plan_revocations(State(node): Shared, Json(request): Json<KeysRequest>) -> Reply {
    show(node, None, |node| Ok(node.device.plan_revocations(&keys_of(request)?)?)).await
}

/// Revokes the `to_revoke` of a plan, for good. If a batch does not take one of the keys, nothing is signed. After any
/// other error some may be revoked, and the same request finishes the work.
#[utoipa::path(
    post, path = "/v1/revocation-batches", request_body = KeysRequest,
    responses((status = OK, body = BatchRevoked))
)]
pub async fn revoke_all(State(node): Shared, Json(request): Json<KeysRequest>) -> Reply {
    answer(node, |node| {
        let revocations = node.device.revoke_all(&keys_of(request)?).map_err(say_it_may_follow)?;
        Ok(BatchRevoked { ids: revocations.iter().map(Fact::id).collect() })
    })
    .await
}

/// Signs a paper for each key, which also covers the earlier keys of its device. Nothing is stored.
#[utoipa::path(
    post, path = "/v1/revocation-batches-for-later", request_body = KeysRequest,
    responses((status = OK, body = Papers))
)]
pub async fn papers(State(node): Shared, Json(request): Json<KeysRequest>) -> Reply {
    answer(node, |node| Ok(Papers { papers: node.device.papers(&keys_of(request)?)? })).await
}

fn keys_of(KeysRequest { keys }: KeysRequest) -> Result<Vec<Key>, ApiError> {
    if keys.len() > MAX_FACTS { Err(too_large()) } else { Ok(keys) }
}
