//! Finding keys, rescue and bundles. All of it works when stale.

use std::sync::atomic::Ordering;

use axum::extract::State;
use axum::response::IntoResponse;
use meetsync_admin::bundle::{BundleStart, StoreCheckpoint};
use meetsync_admin::{
    DeviceExt, ExportFile, ExportPart, SuccessorRoster, UrgentChoice, UrgentExport, fact_file,
};
use meetsync_cli::api::{
    BundleEnd, CaughtUp, CheckpointQuery, ErrorCode, ExportQuery, FactList, Held, KeyList, KeysRequest,
    PrefixQuery, SuccessorQuery, Vouched, VoucherBytes,
};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer, blocking, respond, show};

const KEYS_IN_LIST: usize = 20;

/// The known keys that begin with some hex digits.
#[utoipa::path(get, path = "/v1/keys", params(PrefixQuery), responses((status = OK, body = Held<KeyList>)))]
pub async fn keys(State(node): Shared, Query(PrefixQuery { prefix }): Query<PrefixQuery>) -> Reply {
    show(node, None, move |node| {
        Ok(KeyList { keys: node.device.inspect()?.keys_beginning(&prefix, KEYS_IN_LIST)? })
    })
    .await
}

/// Those of some keys that are no roots, and of which no valid enrollment is held.
#[utoipa::path(post, path = "/v1/unenrolled", request_body = KeysRequest, responses((status = OK, body = Held<KeyList>)))]
pub async fn unenrolled(State(node): Shared, Json(KeysRequest { keys }): Json<KeysRequest>) -> Reply {
    show(node, None, move |node| {
        let (inspector, mut unenrolled) = (node.device.inspect()?, Vec::new());
        for key in keys {
            if inspector.placement(&key)?.is_none() {
                unenrolled.push(key);
            }
        }
        Ok(KeyList { keys: unenrolled })
    })
    .await
}

/// Proposes the roster that gives a rescued device's new key the place of its old one.
#[utoipa::path(
    get, path = "/v1/successor-roster", params(SuccessorQuery),
    responses((status = OK, body = Held<SuccessorRoster>))
)]
pub async fn successor_roster(State(node): Shared, Query(query): Query<SuccessorQuery>) -> Reply {
    show(node, Some(query.team.clone()), move |node| {
        Ok(node.device.successor_roster(query.team, query.old, query.new)?)
    })
    .await
}

/// One part of a bundle of all facts.
#[utoipa::path(get, path = "/v1/export", params(ExportQuery), responses((status = OK, body = ExportPart)))]
pub async fn export(State(node): Shared, Query(ExportQuery { after }): Query<ExportQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.export(after)?)).await
}

/// The same part as bytes: `next` as a little-endian `u64`, or zero after the last part, and then fact files, each
/// behind its length as a little-endian `u32`.
#[utoipa::path(
    get, path = "/v1/export/file", params(ExportQuery),
    responses((status = OK, content_type = "application/octet-stream"))
)]
pub async fn export_file(State(node): Shared, Query(ExportQuery { after }): Query<ExportQuery>) -> Reply {
    let bytes = blocking(node, move |node| {
        let ExportFile { files, next } = node.device.export_file(after)?;
        Ok([&next.unwrap_or(0).to_le_bytes()[..], &fact_file::encode(files)].concat())
    });
    Ok(bytes.await?.into_response())
}

/// The last part of a whole bundle: the revocations of keys with no live enrollment.
#[utoipa::path(get, path = "/v1/export/orphans", responses((status = OK, body = FactList)))]
pub async fn export_orphans(State(node): Shared) -> Reply {
    answer(node, |node| Ok(FactList { facts: node.device.export_orphans()? })).await
}

/// What to hand back once every part of a whole bundle has been exported or added.
#[utoipa::path(get, path = "/v1/bundles/start", responses((status = OK, body = BundleStart)))]
pub async fn start_bundle(State(node): Shared) -> Reply {
    answer(node, |node| Ok(node.device.start_bundle()?)).await
}

/// Whether an import can go on where it stopped.
#[utoipa::path(
    get, path = "/v1/bundles/checkpoint", params(CheckpointQuery), responses((status = OK, body = StoreCheckpoint))
)]
pub async fn checkpoint(
    State(node): Shared,
    Query(CheckpointQuery { since }): Query<CheckpointQuery>,
) -> Reply {
    answer(node, move |node| Ok(node.device.checkpoint(&since)?)).await
}

/// Signs for a bundle that holds every part of an export.
#[utoipa::path(post, path = "/v1/bundles/vouch", request_body = BundleEnd, responses((status = OK, body = Vouched)))]
pub async fn vouch_for_bundle(State(node): Shared, Json(end): Json<BundleEnd>) -> Reply {
    answer(node, move |node| {
        let voucher = node.device.vouch_for_bundle(&end.start, &end.contents)?;
        Ok(Vouched { voucher: voucher.map(VoucherBytes) })
    })
    .await
}

/// Counts this device as caught up, by a bundle of which it has taken every fact.
#[utoipa::path(post, path = "/v1/bundles/catch-up", request_body = BundleEnd, responses((status = OK, body = CaughtUp)))]
pub async fn catch_up_from_bundle(State(node): Shared, Json(end): Json<BundleEnd>) -> Reply {
    answer(node, move |node| {
        let catch_up =
            |VoucherBytes(bytes)| node.device.catch_up_from_bundle(&end.start, &end.contents, &bytes);
        Ok(CaughtUp { caught_up: end.voucher.map_or(Ok(false), catch_up)? })
    })
    .await
}

/// Revocations alone, for a small bundle. Those of the devices' earlier keys follow, as far as there is room.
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
    if let Err(error) = node.folder.check_config(&node.device.keep()) {
        return Err(ErrorCode::BadRequest
            .because(format!("it goes on running, since it could not start again: {error}"))
            .into());
    }
    node.restarts.store(true, Ordering::SeqCst);
    node.stop();
    respond(&serde_json::Map::new())
}
