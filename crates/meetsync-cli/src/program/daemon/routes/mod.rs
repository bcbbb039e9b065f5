//! The local API. `docs/api.md` is its contract.

mod access;
mod admin;
mod arguments;
mod batches;
mod browsing;
mod datagrams;
mod decisions;
mod duplicates;
mod earlier_keys;
mod facts;
mod fleet;
mod heavy;
mod labelling;
mod listing;
mod lists;
mod looking;
mod openapi;
mod outlook;
pub mod plumbing;
mod signing;
mod survey;
mod watching;
mod welcomes;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, State};
use axum::{Extension, Router, middleware};
use meetsync::platform::Folder;
use meetsync::{Compaction, Device, DiskError, Error, Report};
use meetsync_admin::{Audit, DeviceExt};
use meetsync_cli::api::{self, ErrorCode, MeetRequest, Progress, Snapshot};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{Node, meetings, metrics};
pub use plumbing::Rejection;
use plumbing::{Json, Reply, answer, respond};

type Shared = State<Arc<Node>>;

pub fn router(node: Arc<Node>) -> Router {
    let (router, description) = endpoints().split_for_parts();
    // Pages of arrivals have turns and room of their own, so that followers who stall hold up no other heavy call.
    let [pages, heavy_calls] = [(); 2].map(|()| Arc::new(heavy::HeavyCalls::new()));
    router
        .route_layer(Extension(pages))
        .route_layer(middleware::from_fn_with_state(arguments::of(description), arguments::check))
        .route_layer(middleware::from_fn_with_state(node.clone(), labelling::add_labels))
        .route_layer(middleware::from_fn_with_state(heavy_calls, heavy::limit))
        .route_layer(middleware::from_fn_with_state(node.clone(), metrics::time_request))
        .fallback(no_such_endpoint)
        .method_not_allowed_fallback(no_such_endpoint)
        .layer(DefaultBodyLimit::max(api::MAX_BODY_BYTES))
        .with_state(node)
}

/// Each handler's annotation gives both its route and its description.
fn endpoints() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(looking::trusted))
        .routes(routes!(looking::allowed))
        .routes(routes!(looking::roster))
        .routes(routes!(access::access))
        .routes(routes!(access::must_disconnect))
        .routes(routes!(access::recipients))
        .routes(routes!(access::challenge))
        .routes(routes!(access::sign_request))
        .routes(routes!(access::verify_request))
        .routes(routes!(looking::status))
        .routes(routes!(looking::activity))
        .routes(routes!(looking::conflicts))
        .routes(routes!(looking::explain))
        .routes(routes!(looking::credentials))
        .routes(routes!(facts::add))
        .routes(routes!(facts::check_ahead))
        .routes(routes!(facts::get))
        .routes(routes!(facts::arrivals))
        .routes(routes!(datagrams::make, datagrams::hear))
        .routes(routes!(signing::consent))
        .routes(routes!(signing::enroll))
        .routes(routes!(signing::raise_allowance))
        .routes(routes!(welcomes::welcome, welcomes::accept))
        .routes(routes!(signing::roster))
        .routes(routes!(signing::plan))
        .routes(routes!(signing::preview))
        .routes(routes!(signing::cosign))
        .routes(routes!(signing::revoke, lists::revocations))
        .routes(routes!(signing::revoke_later))
        .routes(routes!(batches::plan_revocations))
        .routes(routes!(batches::revoke_all))
        .routes(routes!(batches::papers))
        .routes(routes!(admin::keys))
        .routes(routes!(admin::unenrolled))
        .routes(routes!(admin::successor_roster))
        .routes(routes!(earlier_keys::earlier_keys, earlier_keys::end_earlier_keys))
        .routes(routes!(earlier_keys::later_keys))
        .routes(routes!(earlier_keys::replaced_keys))
        .routes(routes!(earlier_keys::plan_move))
        .routes(routes!(earlier_keys::review_requests))
        .routes(routes!(admin::export))
        .routes(routes!(admin::export_file))
        .routes(routes!(admin::export_orphans))
        .routes(routes!(admin::export_urgent))
        .routes(routes!(admin::start_bundle))
        .routes(routes!(admin::checkpoint))
        .routes(routes!(admin::vouch_for_bundle))
        .routes(routes!(admin::catch_up_from_bundle))
        .routes(routes!(admin::restart))
        .routes(routes!(meet, watching::past_meetings))
        .routes(routes!(audit))
        .routes(routes!(compact))
        .routes(routes!(snapshot))
        .routes(routes!(declare_current))
        .routes(routes!(declare_handed_in_again))
        .routes(routes!(watching::events))
        .routes(routes!(watching::peers))
        .routes(routes!(watching::battery))
        .routes(routes!(watching::metrics))
        .routes(routes!(fleet::enroll_all))
        .routes(routes!(fleet::consent_to_successor))
        .routes(routes!(fleet::plan_takeover, fleet::take_over))
        .routes(routes!(fleet::handover_progress))
        .routes(routes!(fleet::plan_late_copy, fleet::copy_late))
        .routes(routes!(fleet::handover_needs))
        .routes(routes!(listing::summaries))
        .routes(routes!(lists::devices))
        .routes(routes!(lists::teams))
        .routes(routes!(lists::roster_history))
        .routes(routes!(outlook::reach))
        .routes(routes!(outlook::cut_off))
        .routes(routes!(outlook::coverage))
        .routes(routes!(survey::fleet))
        .routes(routes!(browsing::search))
        .routes(routes!(browsing::names))
        .routes(routes!(browsing::team))
        .routes(routes!(browsing::console))
        .routes(routes!(browsing::pair_console))
        .routes(routes!(openapi::openapi))
}

/// Dials a peer, and responds when the meeting has ended.
#[utoipa::path(
    post, path = "/v1/meetings", request_body = MeetRequest,
    responses((status = OK, body = Report))
)]
async fn meet(State(node): Shared, Json(request): Json<MeetRequest>) -> Reply {
    // A store that could not be checked would only swap revocations. The meeting's report says so if that stays.
    let retrying = node.clone();
    _ = super::threads::run(move || super::maintenance::retry_if_unusable(&retrying)).await;
    super::following::pass_on_earlier_keys_now(node.clone()).await;
    respond(&meetings::dial(node, request).await?)
}

/// Verifies every fact and verdict from scratch.
#[utoipa::path(post, path = "/v1/audit", responses((status = OK, body = Audit)))]
async fn audit(State(node): Shared) -> Reply {
    // One that waited on a thread would keep that from other requests, even after its caller has gone.
    let turn = node.audit_turn.clone().lock_owned().await;
    answer(node, |node| {
        let _turn = turn;
        let audit = node
            .device
            .audit(&mut |done, total| *node.audit_progress.lock() = Some(Progress { done, total }));
        *node.audit_progress.lock() = None;
        Ok(audit?)
    })
    .await
}

/// Drops the facts that are cut off, and responds when that is done.
#[utoipa::path(post, path = "/v1/compaction", responses((status = OK, body = Compaction)))]
async fn compact(State(node): Shared) -> Reply {
    let turn = node.compaction_turn.clone().lock_owned().await;
    answer(node, |node| {
        let _turn = turn;
        let progress = &node.compaction_progress;
        let done = node.device.compact(&mut |done, total| *progress.lock() = Some(Progress { done, total }));
        *progress.lock() = None;
        Ok(done?)
    })
    .await
}

/// Writes a snapshot, from which other devices can be provisioned.
#[utoipa::path(
    post, path = "/v1/snapshots", request_body = Snapshot,
    responses((status = OK, body = Snapshot))
)]
async fn snapshot(State(node): Shared, Json(request): Json<Snapshot>) -> Reply {
    answer(node, move |node| {
        let path = request.path.display();
        if !request.path.is_absolute() {
            return Err(ErrorCode::BadRequest.because(format!("{path} is relative; give the whole path")));
        }
        let folder = Folder::lock(&request.path).map_err(|error| {
            ErrorCode::BadRequest.because(format!("cannot use {path}: {error}; choose another"))
        })?;
        let was_damaged = is_damaged(&node.device);
        match node.device.snapshot(&folder) {
            Err(Error::Disk(DiskError::Damaged(_)))
                if !was_damaged && is_whole_after_repair(&node.device)? =>
            {
                node.device.snapshot(&folder)?
            }
            taken => taken?,
        }
        Ok(request)
    })
    .await
}

fn is_damaged(device: &Device) -> bool {
    matches!(device.status(), Err(Error::Disk(DiskError::Damaged(_))))
}

/// For damage that a snapshot has found. One flipped bit costs no fact, so it need not cost the backup.
fn is_whole_after_repair(device: &Device) -> Result<bool, Error> {
    const LONGEST_WAIT: Duration = Duration::from_secs(60);
    let start = Instant::now();
    while is_damaged(device) && start.elapsed() < LONGEST_WAIT {
        // The daemon's worker repairs it. Only that tries again if the repair fails.
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(device.status()?.caught_up)
}

/// Takes the operator's word that this device has forgotten no revocation.
#[utoipa::path(post, path = "/v1/declare-current", responses((status = OK, body = Object)))]
async fn declare_current(State(node): Shared) -> Reply {
    answer(node, |node| match node.device.declare_current() {
        Err(Error::Stale(_)) => Err(ErrorCode::BadRequest.because(
            "this store is new or empty, has lost facts, or was widened by scopes in which it has nothing to vouch for; let \
             it meet a confirmed device that keeps as much, or provision it. If it has lost facts and no such device is \
             left, give it those, and first declare that they were handed in again",
        )),
        declared => Ok(declared.map(|()| serde_json::Map::new())?),
    })
    .await
}

/// Takes the operator's word that this device has again been given the revocations that it dropped, or else the facts that it missed.
#[utoipa::path(post, path = "/v1/declare-handed-in-again", responses((status = OK, body = Object)))]
async fn declare_handed_in_again(State(node): Shared) -> Reply {
    answer(node, |node| Ok(node.device.declare_handed_in_again().map(|()| serde_json::Map::new())?)).await
}

async fn no_such_endpoint() -> Reply {
    Err(ErrorCode::NoSuchEndpoint.because("no endpoint has this method and path; see docs/api.md").into())
}
