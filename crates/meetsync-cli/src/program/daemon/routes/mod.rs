//! The local API. `docs/api.md` is its contract.

mod facts;
mod looking;
mod plumbing;
mod signing;

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::{get, post};
use meetsync::platform::Folder;
use meetsync_cli::api::{self, ErrorCode, MeetRequest, Progress, Snapshot};

use super::{Node, meetings};
use plumbing::{Json, Reply, answer, respond};

type Shared = State<Arc<Node>>;

pub fn router(node: Arc<Node>) -> Router {
    Router::new()
        .route("/v1/trusted", get(looking::trusted))
        .route("/v1/allowed", get(looking::allowed))
        .route("/v1/roster", get(looking::roster))
        .route("/v1/status", get(looking::status))
        .route("/v1/activity", get(looking::activity))
        .route("/v1/conflicts", get(looking::conflicts))
        .route("/v1/explain", get(looking::explain))
        .route("/v1/credentials", get(looking::credentials))
        .route("/v1/facts", post(facts::add))
        .route("/v1/facts/{id}", get(facts::get))
        .route("/v1/arrivals", get(facts::arrivals))
        .route("/v1/enrollments", post(signing::enroll))
        .route("/v1/rosters", post(signing::roster))
        .route("/v1/revocation-plan", get(signing::plan))
        .route("/v1/revocation-preview", get(signing::preview))
        .route("/v1/cosignatures", post(signing::cosign))
        .route("/v1/revocations", post(signing::revoke))
        .route("/v1/meetings", post(meet))
        .route("/v1/audit", post(audit))
        .route("/v1/snapshots", post(snapshot))
        .fallback(no_such_endpoint)
        .method_not_allowed_fallback(no_such_endpoint)
        .layer(DefaultBodyLimit::max(api::MAX_BODY_BYTES))
        .with_state(node)
}

async fn meet(State(node): Shared, Json(request): Json<MeetRequest>) -> Reply {
    respond(&meetings::dial(node, request).await?)
}

async fn audit(State(node): Shared) -> Reply {
    answer(node, |node| {
        let _turn = node.audit_turn.lock();
        let audit = node
            .device
            .audit(&mut |done, total| *node.audit_progress.lock() = Some(Progress { done, total }));
        *node.audit_progress.lock() = None;
        Ok(audit?)
    })
    .await
}

async fn snapshot(State(node): Shared, Json(request): Json<Snapshot>) -> Reply {
    answer(node, move |node| {
        let path = request.path.display();
        if !request.path.is_absolute() {
            return Err(ErrorCode::BadRequest.because(format!("{path} is relative; give the whole path")));
        }
        let folder = Folder::lock(&request.path).map_err(|error| {
            ErrorCode::BadRequest.because(format!("cannot use {path}: {error}; choose another"))
        })?;
        node.device.snapshot(&folder)?;
        Ok(request)
    })
    .await
}

async fn no_such_endpoint() -> Reply {
    Err(ErrorCode::NoSuchEndpoint.because("no endpoint has this method and path; see docs/api.md").into())
}
