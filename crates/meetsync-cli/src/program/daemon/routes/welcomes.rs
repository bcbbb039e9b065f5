//! Welcomes: a key's chain, with the members' secret sealed to that key. No route gives the secret in the clear.

use axum::extract::State;
use meetsync::ticket::{Ticket, Welcome};
use meetsync::{Error, Intake};
use meetsync_cli::api::{ErrorCode, FactList, KeyQuery, WelcomeTicket};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer, bad_request};

/// The welcome of an enrolled key. It has the members' secret if the key is trusted, and is no subkey.
#[utoipa::path(get, path = "/v1/welcome", params(KeyQuery), responses((status = OK, body = WelcomeTicket)))]
pub async fn welcome(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| {
        Ok(WelcomeTicket { welcome: Welcome::new(&node.device.credentials(&key)?, &[key]).to_text() })
    })
    .await
}

/// Takes a welcome for this device's key, and returns the chain that it held.
#[utoipa::path(
    post, path = "/v1/welcome", request_body = WelcomeTicket,
    responses((status = OK, body = FactList))
)]
pub async fn accept(State(node): Shared, Json(WelcomeTicket { welcome }): Json<WelcomeTicket>) -> Reply {
    answer(node, move |node| {
        let credentials = Welcome::parse(&welcome)
            .and_then(|welcome| welcome.credentials_for(node.signer.clone()))
            .map_err(|error| bad_request("body", error))?;
        if credentials.charter != *node.device.charter() {
            return Err(bad_request("body", "the welcome is from another network"));
        }
        for intake in node.device.adopt(&credentials)? {
            if let Intake::Refused(refusal) = intake {
                return Err(Error::from(refusal).into());
            }
        }
        node.try_keep_credentials().map_err(|error| ErrorCode::Failed.because(error.to_string()))?;
        Ok(FactList { facts: credentials.chain })
    })
    .await
}
