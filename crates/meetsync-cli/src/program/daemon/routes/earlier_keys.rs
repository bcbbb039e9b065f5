//! A device that is stolen before it hears of its new key still holds the old one, so its sponsor ends that too.

use axum::extract::State;
use meetsync::fact::{Fact, Key, Role};
use meetsync::ticket::Succession;
use meetsync::{RevocationPlan, Standing};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{ApiError, EarlierKeys, EndEarlierKeys, ErrorCode, KeyQuery};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer};
use crate::daemon::Node;

enum Means {
    Right(RevocationPlan),
    Entrusted(Fact),
}

/// The keys that the device with `key` had before this one enrolled it.
#[utoipa::path(get, path = "/v1/earlier-keys", params(KeyQuery), responses((status = OK, body = EarlierKeys)))]
pub async fn earlier_keys(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| list(node, key)).await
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
                Some(Means::Entrusted(revocation)) => drop(node.device.add_facts(&[revocation])?),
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
    for old in node.folder.earlier_keys(key).map_err(|error| ErrorCode::Failed.because(error))? {
        let known = node.device.explain(&old.key, None)?;
        // A handover may yet bring a cut-off key back.
        if !matches!(known.standing, Standing::Trusted | Standing::CutOff) {
            continue;
        }
        // Its device may have erased it long ago, and its team would fall. So a person must name it.
        let is_admin =
            known.chains.iter().filter_map(|chain| chain.links.last()).any(|own| own.role == Role::Admin);
        let right = node.device.plan_revocation(old.key).ok().filter(|plan| plan.cosignatures_needed == 0);
        let entrusted =
            || Succession::open(&old.sealed_revocation, &*node.signer, &old.key).map(Means::Entrusted);
        let means = right.map(Means::Right).or_else(entrusted).filter(|_| !is_admin);
        if means.is_some() || known.standing == Standing::Trusted {
            found.push((old.key, means));
        }
    }
    Ok(found)
}
