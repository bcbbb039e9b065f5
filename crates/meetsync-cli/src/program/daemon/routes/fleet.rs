//! Enrolling many keys at once, and handing a leaver's keys over.

use axum::extract::State;
use meetsync::Takeover;
use meetsync::fact::Fact;
use meetsync::ticket::{Invitation, Ticket};
use meetsync_admin::{DeviceExt, HandoverNeeds, HandoverProgress};
use meetsync_cli::api::{
    BatchEnrolled, BatchRequest, FactView, Held, KeyQuery, LateCopyRequest, MAX_FACTS,
    SuccessorConsentRequest, TakeoverRequest,
};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer, bad_request, show, too_large};
use super::signing::when_stale;

/// Signs many enrollments in one commit. After an error some of them may be in force.
#[utoipa::path(
    post, path = "/v1/enrollment-batches", request_body = BatchRequest,
    responses((status = OK, body = BatchEnrolled))
)]
pub async fn enroll_all(
    State(node): Shared,
    Json(BatchRequest { enrollments }): Json<BatchRequest>,
) -> Reply {
    if enrollments.len() > MAX_FACTS {
        return Err(too_large().into());
    }
    let when_stale = when_stale(enrollments.iter().all(|one| one.even_if_stale));
    answer(node, move |node| {
        let tickets = enrollments
            .iter()
            .filter_map(|one| super::earlier_keys::ticket_of(&node.device, one).transpose());
        let tickets = tickets.collect::<Result<Vec<_>, _>>()?;
        let keys = enrollments.iter().map(|one| (one.consent.clone(), one.terms())).collect();
        let facts = node.device.enroll_all_with_requests(keys, &tickets, when_stale)?;
        Ok(BatchEnrolled { ids: facts.iter().map(Fact::id).collect() })
    })
    .await
}

/// Consents to a successor of this key's sponsor, in a fact that travels.
#[utoipa::path(
    post, path = "/v1/handover/consent", request_body = SuccessorConsentRequest,
    responses((status = OK, body = FactView))
)]
pub async fn consent_to_successor(
    State(node): Shared,
    Json(request): Json<SuccessorConsentRequest>,
) -> Reply {
    let SuccessorConsentRequest { leaver, invitation, owner_agrees, even_if_stale } = request;
    let invitation = Invitation::parse(&invitation).map_err(|error| bad_request("body", error))?;
    answer(node, move |node| {
        let consent =
            node.device
                .consent_to_successor(&leaver, &invitation, when_stale(even_if_stale), || owner_agrees);
        Ok(FactView::from(consent?))
    })
    .await
}

/// What this device would sign to take over from the leaver `key`. Refused when stale.
#[utoipa::path(get, path = "/v1/handover/takeover", params(KeyQuery), responses((status = OK, body = Takeover)))]
pub async fn plan_takeover(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.plan_takeover(&key)?)).await
}

/// Signs the plan that has this basis, for these of its keys, or else nothing. Refused when stale.
#[utoipa::path(
    post, path = "/v1/handover/takeover", request_body = TakeoverRequest,
    responses((status = OK, body = Takeover))
)]
pub async fn take_over(
    State(node): Shared,
    Json(TakeoverRequest { leaver, keys, basis }): Json<TakeoverRequest>,
) -> Reply {
    answer(node, move |node| Ok(node.device.take_over(&leaver, &keys, basis)?)).await
}

/// What revoking the leaver `key` would still cost, and who has yet to act.
#[utoipa::path(
    get, path = "/v1/handover/progress", params(KeyQuery),
    responses((status = OK, body = Held<HandoverProgress>))
)]
pub async fn handover_progress(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    show(node, None, move |node| Ok(node.device.handover_progress(&key)?)).await
}

/// What this device had signed under a leaver who was revoked before it had followed the handover. Refused when stale.
#[utoipa::path(get, path = "/v1/handover/late-copy", responses((status = OK, body = Takeover)))]
pub async fn plan_late_copy(State(node): Shared) -> Reply {
    answer(node, |node| Ok(node.device.plan_late_copy()?)).await
}

/// Signs the late copy that has this basis, for these of its keys, or else nothing. Refused when stale.
#[utoipa::path(
    post, path = "/v1/handover/late-copy", request_body = LateCopyRequest,
    responses((status = OK, body = Takeover))
)]
pub async fn copy_late(
    State(node): Shared,
    Json(LateCopyRequest { keys, basis, decisions }): Json<LateCopyRequest>,
) -> Reply {
    answer(node, move |node| Ok(node.device.copy_late_deciding(&keys, basis, &decisions)?)).await
}

/// Which coordinators have no standing deputy, and whether this device has a late copy to make.
#[utoipa::path(get, path = "/v1/handover/needs", responses((status = OK, body = Held<HandoverNeeds>)))]
pub async fn handover_needs(State(node): Shared) -> Reply {
    show(node, None, |node| Ok(node.device.handover_needs()?)).await
}
