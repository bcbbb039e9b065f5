//! A device that is stolen before it hears of its new key still holds the old one, so whoever revokes it ends that too.

use axum::extract::State;
use meetsync::fact::{Fact, Key};
use meetsync::{LaterKeys, RevocationPlan, Standing};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{ApiError, EarlierKeys, EndEarlierKeys, ErrorCode, KeyQuery};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer};
use crate::daemon::{self, Node};

enum Means {
    Right(RevocationPlan),
    Entrusted(Fact),
}

/// The keys that the device with `key` had before.
#[utoipa::path(get, path = "/v1/earlier-keys", params(KeyQuery), responses((status = OK, body = EarlierKeys)))]
pub async fn earlier_keys(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| list(node, key)).await
}

/// The keys that the device with `key` is said to have taken since.
#[utoipa::path(get, path = "/v1/later-keys", params(KeyQuery), responses((status = OK, body = LaterKeys)))]
pub async fn later_keys(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.later_keys(key)?)).await
}

/// Revokes earlier keys of a device whose present key is revoked, and gives those that remain.
#[utoipa::path(
    post, path = "/v1/earlier-keys", request_body = EndEarlierKeys,
    responses((status = OK, body = EarlierKeys))
)]
pub async fn end_earlier_keys(
    State(node): Shared,
    Json(EndEarlierKeys { key, keys }): Json<EndEarlierKeys>,
) -> Reply {
    answer(node, move |node| {
        if node.device.inspect()?.standing(&key)? != Standing::Revoked {
            return Err(ErrorCode::BadRequest.because("revoke the device's present key first"));
        }
        for (_, means) in find(node, key)?.into_iter().filter(|(old, _)| keys.contains(old)) {
            match means {
                Some(Means::Right(plan)) => drop(node.device.revoke(&plan, Vec::new())?),
                Some(Means::Entrusted(revocation)) => node.device.release_entrusted(&revocation)?,
                None => {}
            }
        }
        list(node, key)
    })
    .await
}

fn list(node: &Node, key: Key) -> Result<EarlierKeys, ApiError> {
    let mut keys = EarlierKeys::default();
    for (old, means) in find(node, key)? {
        if means.is_some() { keys.to_end.push(old) } else { keys.left.push(old) }
    }
    Ok(keys)
}

fn find(node: &Node, key: Key) -> Result<Vec<(Key, Option<Means>)>, ApiError> {
    let mut found = Vec::new();
    for old in daemon::earlier_keys::of(node, key).map_err(|error| ErrorCode::Failed.because(error))? {
        let right = node.device.plan_revocation(old.key).ok().filter(|plan| plan.cosignatures_needed == 0);
        let means = right.map(Means::Right).or(old.entrusted.map(Means::Entrusted));
        found.push((old.key, means.filter(|_| !old.is_admin)));
    }
    Ok(found)
}
