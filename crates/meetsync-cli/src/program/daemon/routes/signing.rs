//! Signing with the device's key. Each fact is durable and in force when it is returned, unless it is for later.

use axum::extract::State;
use meetsync::fact::{Consent, Cosignature};
use meetsync::ticket::{Invitation, Ticket, Welcome};
use meetsync::{Credentials, Device, RevocationPlan, WhenStale};
use meetsync_admin::{DeviceExt, Preview};
use meetsync_cli::api::{
    AllowanceRequest, ApiError, ConsentRequest, CosignRequest, EnrollRequest, Enrolled, ErrorCode, FactList,
    FactView, KeyQuery, RevokeRequest, RosterRequest,
};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer, bad_request};

/// Lets this device's key take a second sponsor, who must be a trusted admin that is not below it.
#[utoipa::path(
    post, path = "/v1/consents", request_body = ConsentRequest,
    responses((status = OK, body = Consent))
)]
pub async fn consent(State(node): Shared, Json(request): Json<ConsentRequest>) -> Reply {
    let ConsentRequest { invitation, guardians, owner_agrees, even_if_stale } = request;
    let invitation = Invitation::parse(&invitation).map_err(|error| bad_request("body", error))?;
    answer(node, move |node| {
        Ok(node.device.consent(&invitation, guardians, when_stale(even_if_stale), || owner_agrees)?)
    })
    .await
}

/// Signs an enrollment.
#[utoipa::path(
    post, path = "/v1/enrollments", request_body = EnrollRequest,
    responses((status = OK, body = Enrolled))
)]
pub async fn enroll(State(node): Shared, Json(request): Json<EnrollRequest>) -> Reply {
    answer(node, move |node| {
        let device = &node.device;
        let whole = super::earlier_keys::ticket_of(device, &request)?;
        let (key, terms) = (request.consent.key, request.terms());
        let EnrollRequest { consent, even_if_stale, .. } = request;
        let fact = match whole {
            Some(whole) => device.enroll_request(&whole, terms, when_stale(even_if_stale))?,
            None => device.enroll_with(consent, terms, when_stale(even_if_stale))?,
        };
        let chain = device.inspect()?.ancestry(&fact.id())?;
        let credentials = Credentials { chain, ..device.credentials(&key)? };
        Ok(Enrolled {
            enrollment: fact.into(),
            welcome: Welcome::new(&credentials, &[key]).to_text(),
            credentials: [vec![credentials.charter], credentials.chain].concat(),
        })
    })
    .await
}

/// Enrolls a key of this sponsor's again, with a larger allowance. If it has that much already, this returns
/// the enrollment that gives it.
#[utoipa::path(
    post, path = "/v1/allowances", request_body = AllowanceRequest,
    responses((status = OK, body = FactView))
)]
pub async fn raise_allowance(State(node): Shared, Json(request): Json<AllowanceRequest>) -> Reply {
    let AllowanceRequest { key, allowance_mb, even_if_stale } = request;
    answer(node, move |node| {
        Ok(FactView::from(node.device.raise_allowance(&key, allowance_mb, when_stale(even_if_stale))?))
    })
    .await
}

/// Signs a roster.
#[utoipa::path(
    post, path = "/v1/rosters", operation_id = "sign_roster", request_body = RosterRequest,
    responses((status = OK, body = FactView))
)]
pub async fn roster(State(node): Shared, Json(request): Json<RosterRequest>) -> Reply {
    let RosterRequest { team, basis, version, members, confirmed, even_if_not_in_force, even_if_stale } =
        request;
    if basis.is_none() && !confirmed.is_empty() {
        return Err(
            bad_request("body", "to confirm keys, give the basis of the roster that was shown").into()
        );
    }
    answer(node, move |node| {
        let (device, when_stale) = (&node.device, when_stale(even_if_stale));
        Ok(FactView::from(match (basis, version.filter(|_| even_if_not_in_force)) {
            (_, Some(version)) => device
                .sign_roster_even_if_not_in_force(team, basis, version, members, &confirmed, when_stale)?,
            (Some(basis), None) => {
                device.edit_roster_confirming(team, basis, version, members, &confirmed, when_stale)?
            }
            (None, None) => device.sign_roster(team, version, members, when_stale)?,
        }))
    })
    .await
}

/// The way for this device to revoke a key that needs the fewest cosigners.
#[utoipa::path(
    get, path = "/v1/revocation-plan", params(KeyQuery),
    responses((status = OK, body = RevocationPlan))
)]
pub async fn plan(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.plan_revocation(key)?)).await
}

/// What revoking a key would change. It signs nothing.
#[utoipa::path(
    get, path = "/v1/revocation-preview", params(KeyQuery),
    responses((status = OK, body = Preview))
)]
pub async fn preview(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| Ok(node.device.preview(&key)?)).await
}

/// Agrees, as a guardian, to another device's plan.
#[utoipa::path(
    post, path = "/v1/cosignatures", request_body = CosignRequest,
    responses((status = OK, body = Cosignature))
)]
pub async fn cosign(
    State(node): Shared,
    Json(CosignRequest { plan, even_if }): Json<CosignRequest>,
) -> Reply {
    let shown = even_if.unwrap_or(meetsync::Standing::Trusted);
    answer(node, move |node| {
        if plan.author == node.device.key() || !is_guardian(&node.device, &plan)? {
            let why =
                "only a guardian other than the revocation's author can cosign it; take it to one of them";
            return Err(ErrorCode::NotEntitled.because(why));
        }
        Ok(node.device.cosign_even_if(&plan, shown)?)
    })
    .await
}

/// The plan names the guardians of one enrollment, but a cosignature counts for any.
fn is_guardian(device: &Device, plan: &RevocationPlan) -> Result<bool, meetsync::Error> {
    if plan.guardians.keys.contains(&device.key()) {
        return Ok(true);
    }
    device.is_guardian_of(&plan.key)
}

/// Revokes a key, for good.
#[utoipa::path(
    post, path = "/v1/revocations", request_body = RevokeRequest,
    responses((status = OK, body = FactView))
)]
pub async fn revoke(State(node): Shared, Json(request): Json<RevokeRequest>) -> Reply {
    answer(node, move |node| {
        let plan = checked_plan(&node.device, &request)?;
        let revocation = node.device.revoke(&plan, request.cosignatures).map_err(say_it_may_follow)?;
        Ok(FactView::from(revocation))
    })
    .await
}

/// A revocation that the disk has declined waits in the write-ahead log, so this failure does not mean that nothing
/// will happen.
pub fn say_it_may_follow(error: meetsync::Error) -> ApiError {
    let is_of_disk = matches!(error, meetsync::Error::Disk(_));
    let mut error = ApiError::from(error);
    if is_of_disk {
        error.message +=
            ". The revocation may still take effect: if it was signed, it is kept until the disk takes it";
    }
    error
}

/// Signs and checks a revocation, but does not store it.
#[utoipa::path(
    post, path = "/v1/revocations-for-later", request_body = RevokeRequest,
    responses((status = OK, body = FactList))
)]
pub async fn revoke_later(State(node): Shared, Json(request): Json<RevokeRequest>) -> Reply {
    answer(node, move |node| {
        let plan = checked_plan(&node.device, &request)?;
        Ok(FactList { facts: node.device.revoke_later(&plan, request.cosignatures)? })
    })
    .await
}

fn checked_plan(device: &Device, request: &RevokeRequest) -> Result<RevocationPlan, ApiError> {
    let plan = request.plan.clone().map_or_else(|| device.plan_revocation(request.key), Ok)?;
    if (plan.key, plan.author) != (request.key, device.key()) {
        return Err(bad_request("body", "the plan is for another key or another author"));
    }
    Ok(plan)
}

pub fn when_stale(even_if_stale: bool) -> WhenStale {
    if even_if_stale { WhenStale::SignAnyway } else { WhenStale::Refuse }
}

#[cfg(test)]
mod tests {
    use meetsync::{CallerError, DiskError};

    use super::*;

    #[test]
    fn a_revocation_that_the_disk_declined_is_not_said_to_be_undone() {
        let declined = say_it_may_follow(DiskError::Full.into());
        assert!(declined.code == ErrorCode::DiskFull && declined.message.contains("may still take effect"));
        assert!(!say_it_may_follow(CallerError::NotEntitled.into()).message.contains("may still"));
    }
}
