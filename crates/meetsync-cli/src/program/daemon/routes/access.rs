//! Letting a key act for a team, and signed requests.

use axum::extract::State;
use meetsync::{Accepted, AccessError};
use meetsync_cli::api::{
    AccessQuery, Agreed, ApiError, Decision, Hex, KeyQuery, MustDisconnect, NewChallenge, Recipients,
    RecipientsQuery, SignedRequest, ToSign, ToVerify,
};

use super::plumbing::{Json, Query, Reply, answer};
use super::{Shared, decisions};

/// May this key act for this team, as a member or as an admin? A no says why. Refused when stale.
#[utoipa::path(get, path = "/v1/access", params(AccessQuery), responses((status = OK, body = Decision)))]
pub async fn access(
    State(node): Shared,
    Query(AccessQuery { key, team, need, news_within }): Query<AccessQuery>,
) -> Reply {
    answer(node, move |node| {
        match node.device.with_news_within(news_within).check_access(&key, &team, need) {
            Ok(yes) => Ok(Decision::Allowed {
                key,
                body: None,
                agreed: Agreed::from(&yes),
                unrevoked_as_of: yes.unrevoked_as_of,
            }),
            Err(other) => no_or_error(other),
        }
    })
    .await
}

/// Must the open connections of this key, which was let in earlier, end? Yes if it is revoked or cut off. It works when stale.
#[utoipa::path(get, path = "/v1/must-disconnect", params(KeyQuery), responses((status = OK, body = MustDisconnect)))]
pub async fn must_disconnect(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| Ok(MustDisconnect { must_disconnect: node.device.must_disconnect(&key)? })).await
}

/// The keys on the roster in force that may act for the team, for encrypting a file to them. Refused if any answer is stale.
#[utoipa::path(get, path = "/v1/recipients", params(RecipientsQuery), responses((status = OK, body = Recipients)))]
pub async fn recipients(
    State(node): Shared,
    Query(RecipientsQuery { team, news_within }): Query<RecipientsQuery>,
) -> Reply {
    answer(node, move |node| {
        let keys = node.device.with_news_within(news_within).allowed_members(&team)?;
        Ok(Recipients { recipients: keys.iter().map(meetsync_cli::keys::ssh_public).collect(), keys })
    })
    .await
}

/// A challenge for a signed request to answer. It is good for one yes, within two minutes.
#[utoipa::path(post, path = "/v1/challenges", responses((status = OK, body = NewChallenge)))]
pub async fn challenge(State(node): Shared) -> Reply {
    answer(node, |node| Ok(NewChallenge { challenge: node.device.challenge()? })).await
}

/// Signs a request with this device's key. It works when stale.
#[utoipa::path(
    post, path = "/v1/signed-requests", request_body = ToSign,
    responses((status = OK, body = SignedRequest))
)]
pub async fn sign_request(State(node): Shared, Json(asked): Json<ToSign>) -> Reply {
    let ToSign { verifier, challenge: given, team, body, carry, carry_bulletin } = asked;
    answer(node, move |node| {
        let request = node.device.sign_request(verifier, given, &team, &body.0, carry)?;
        let request = if carry_bulletin { node.device.attach_bulletin(&request)? } else { request };
        Ok(SignedRequest { request: Hex(request) })
    })
    .await
}

/// Was this signed by a key that may act for this team, for this device, just now? Refused when stale.
#[utoipa::path(
    post, path = "/v1/verifications", request_body = ToVerify,
    responses((status = OK, body = Decision))
)]
pub async fn verify_request(State(node): Shared, Json(asked): Json<ToVerify>) -> Reply {
    let device = node.device.with_news_within(asked.news_within);
    answer(node, move |_| {
        let decision = device.verify_request(&asked.request.0, &asked.team, asked.need);
        decisions::log(&device, &asked.request.0, &asked.team, asked.need, &decision);
        match decision {
            Ok(Accepted { signer, body, witness, age_seconds, unrevoked_as_of }) => Ok(Decision::Allowed {
                key: signer,
                body: Some(Hex(body)),
                agreed: Agreed { witness, age_seconds },
                unrevoked_as_of,
            }),
            Err(other) => no_or_error(other),
        }
    })
    .await
}

fn no_or_error(error: AccessError) -> Result<Decision, ApiError> {
    match error {
        AccessError::Denied(why) => Ok(Decision::Denied { why }),
        AccessError::NoAnswer(error) => Err(error.into()),
    }
}
