//! A device's change of key: what it gives up, what its sponsor is shown, and the keys that are left to revoke.

use axum::extract::State;
use itertools::Itertools;
use meetsync::ticket::WholeRequest;
use meetsync::{Device, EarlierKeys, LaterKeys, MovePlan, ReplacedKeys};
use meetsync_cli::api::{
    ApiError, EndEarlierKeys, EnrollRequest, ErrorCode, Held, KeyQuery, MAX_FACTS, ReviewRequest, Reviews,
};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer, bad_request, show, too_large};

/// The keys that the device with `key` had before, and that are not revoked.
#[utoipa::path(get, path = "/v1/earlier-keys", params(KeyQuery), responses((status = OK, body = EarlierKeys)))]
pub async fn earlier_keys(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.unrevoked_earlier_keys(key)?)).await
}

/// The keys that the device with `key` is said to have taken since.
#[utoipa::path(get, path = "/v1/later-keys", params(KeyQuery), responses((status = OK, body = LaterKeys)))]
pub async fn later_keys(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.later_keys(key)?)).await
}

/// Revokes earlier keys of a device, and gives those that remain.
#[utoipa::path(
    post, path = "/v1/earlier-keys", request_body = EndEarlierKeys,
    responses((status = OK, body = EarlierKeys))
)]
pub async fn end_earlier_keys(
    State(node): Shared,
    Json(EndEarlierKeys { key, keys }): Json<EndEarlierKeys>,
) -> Reply {
    answer(node, move |node| Ok(node.device.revoke_earlier_keys(key, &keys)?)).await
}

/// The keys below this device that are still trusted, although their devices have taken others.
#[utoipa::path(get, path = "/v1/replaced-keys", responses((status = OK, body = ReplacedKeys)))]
pub async fn replaced_keys(State(node): Shared) -> Reply {
    answer(node, |node| Ok(node.device.replaced_keys()?)).await
}

/// What would end if this device took a new key for the sponsor `key`.
#[utoipa::path(get, path = "/v1/move-plan", params(KeyQuery), responses((status = OK, body = MovePlan)))]
pub async fn plan_move(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| {
        let last = node.folder.last_request().map_err(|error| ErrorCode::Failed.because(error))?;
        Ok(node.device.plan_move(&key, last.as_ref())?)
    })
    .await
}

/// What this sponsor must know of some requests before it enrolls them. It signs nothing.
#[utoipa::path(
    post, path = "/v1/request-reviews", request_body = ReviewRequest,
    responses((status = OK, body = Held<Reviews>))
)]
pub async fn review_requests(
    State(node): Shared,
    Json(ReviewRequest { requests }): Json<ReviewRequest>,
) -> Reply {
    if requests.len() > MAX_FACTS {
        return Err(too_large().into());
    }
    show(node, None, move |node| {
        let requests: Vec<_> = requests.iter().map(|text| checked(&node.device, text)).try_collect()?;
        Ok(Reviews { reviews: node.device.review_requests(&requests)? })
    })
    .await
}

/// The ticket that comes with an enrollment, if one does.
pub fn ticket_of(device: &Device, asked: &EnrollRequest) -> Result<Option<WholeRequest>, ApiError> {
    match asked.request.as_ref().map(|text| checked(device, text)).transpose()? {
        Some(whole) if whole.request.consent != asked.consent => {
            Err(bad_request("body", "the request has another consent"))
        }
        whole => Ok(whole),
    }
}

fn checked(device: &Device, text: &str) -> Result<WholeRequest, ApiError> {
    WholeRequest::read(text)
        .and_then(|whole| whole.request.check(device.network(), device.key()).map(|_| whole))
        .map_err(|error| bad_request("body", error))
}
