//! Revocations with no connection, for a program that drives a radio of its own.

use axum::extract::State;
use meetsync::Heard;
use meetsync_cli::api::{Datagram, DatagramQuery, ErrorCode};

use super::Shared;
use super::plumbing::{Json, Query, Reply, answer};

/// A key's revocation as one datagram.
#[utoipa::path(
    get, path = "/v1/datagram", operation_id = "make_datagram", params(DatagramQuery),
    responses((status = OK, body = Datagram))
)]
pub async fn make(
    State(node): Shared,
    Query(DatagramQuery { key, max_bytes }): Query<DatagramQuery>,
) -> Reply {
    answer(node, move |node| {
        if let Some(datagram) = node.device.datagram(&key, max_bytes)? {
            return Ok(Datagram { datagram });
        }
        Err(match node.device.datagram(&key, usize::MAX)? {
            Some(whole) => ErrorCode::TooLarge.because(format!(
                "that revocation needs {} bytes; allow that many, or carry it by `meetsync export`",
                node.device.datagram(&key, whole.len() - 1)?.map_or(whole.len(), |short| short.len())
            )),
            None => ErrorCode::NotEntitled
                .because("this device lacks the members' secret; meet a member, or accept a welcome"),
        })
    })
    .await
}

/// Verifies and takes a datagram that a radio has received. It never makes the device fresh.
#[utoipa::path(
    post, path = "/v1/datagram", operation_id = "hear_datagram", request_body = Datagram,
    responses((status = OK, body = Heard))
)]
pub async fn hear(State(node): Shared, Json(Datagram { datagram }): Json<Datagram>) -> Reply {
    answer(node, move |node| {
        let mut heard = node.device.hear_datagram(&datagram)?;
        if heard == Heard::Piece {
            heard = match &mut *node.joiner.lock() {
                Some(joiner) => joiner.hear(&datagram)?,
                none => none.insert(node.device.broadcast(usize::MAX)?).hear(&datagram)?,
            };
        }
        if let Heard::Revoked { .. } = heard {
            node.keep_credentials();
        }
        Ok(heard)
    })
    .await
}
