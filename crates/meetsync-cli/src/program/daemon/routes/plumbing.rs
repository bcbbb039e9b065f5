//! Reads requests and writes responses, so that every failure comes out as the API's one kind of error.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, request::Parts};
use axum::response::{IntoResponse, Response};
use meetsync::fact::{Key, Scope};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{self, ApiError, ErrorBody, ErrorCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::duplicates::WithoutDuplicates;
use crate::daemon::{Node, maintenance, workers};

/// An echo of bad input in an error is cut to this many characters.
const MAX_ECHO: usize = 300;

pub type Reply = Result<Response, Rejection>;

pub struct Rejection(ApiError);

impl From<ApiError> for Rejection {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.0.code.http_status()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        (status, axum::Json(ErrorBody { error: self.0 })).into_response()
    }
}

/// Calls into the library, which may wait for the disk, away from the thread that serves everyone.
pub async fn blocking<T: Send + 'static>(
    node: Arc<Node>,
    work: impl FnOnce(&Node) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let done = workers::start(move || {
        // The work is tried either way, since a revocation may still be taken. But only the retry knows the cause.
        let retried = maintenance::retry_if_unusable(&node);
        let result = work(&node).map_err(|error| match retried {
            Err(cause) if error.code == ErrorCode::Failed => cause.into(),
            _ => error,
        });
        node.worked.notify_one();
        result
    });
    let done = done.map_err(|error| {
        let why =
            format!("nothing was done, since no thread can be started ({error}); raise the limit on threads");
        ErrorCode::Failed.because(why)
    })?;
    done.await
        .map_err(|_| ErrorCode::Failed.because("the request panicked; this is a bug, please report it"))?
}

/// As [`blocking`], and makes the result the response.
pub async fn answer<T: Serialize>(
    node: Arc<Node>,
    work: impl FnOnce(&Node) -> Result<T, ApiError> + Send + 'static,
) -> Reply {
    blocking(node, |node| Ok(respond(&work(node)?))).await?
}

/// As [`answer`], for a list or a view of `scope`, which is given even if the device lacks facts. It then says so.
pub async fn show<T: Serialize>(
    node: Arc<Node>,
    scope: Option<Scope>,
    work: impl FnOnce(&Node) -> Result<T, ApiError> + Send + 'static,
) -> Reply {
    answer(node, |node| {
        Ok(api::Held { gap: node.device.gap(&scope.unwrap_or_default())?, shown: work(node)? })
    })
    .await
}

/// As [`answer`], for the verdict on `key`. Passing one that is at hand to another thread costs several times as much
/// as giving it.
pub async fn answer_about<T: Serialize>(
    node: Arc<Node>,
    key: Key,
    team: Option<Scope>,
    news_within: Option<std::time::Duration>,
    present: impl FnOnce(meetsync::Answer<bool>) -> T + Send + 'static,
) -> Reply {
    let device = node.device.with_news_within(news_within);
    match device.verdict_at_hand(&key, team.as_ref()) {
        Some(found) => {
            node.worked.notify_one();
            respond(&present(found))
        }
        None => answer(node, move |_| Ok(present(device.verdict(&key, team.as_ref())?))).await,
    }
}

pub fn respond(value: &impl Serialize) -> Reply {
    let json = serde_json::to_vec(value).map_err(|error| ErrorCode::Failed.because(error))?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}

pub fn bad_request(what: &str, why: impl ToString) -> ApiError {
    ErrorCode::BadRequest.because(format!("bad {what}: {:.MAX_ECHO$}; see docs/api.md", why.to_string()))
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Rejection;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Rejection> {
        let query = serde_urlencoded::from_str(parts.uri.query().unwrap_or_default());
        Ok(Self(query.map_err(|error| bad_request("query", error))?))
    }
}

/// A body of at most [`api::MAX_BODY_BYTES`].
pub struct LimitedBody(pub Bytes);

impl<S: Send + Sync> FromRequest<S> for LimitedBody {
    type Rejection = Rejection;

    async fn from_request(request: Request, state: &S) -> Result<Self, Rejection> {
        Bytes::from_request(request, state).await.map(Self).map_err(|rejection| match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => too_large().into(),
            _ => bad_request("body", rejection).into(),
        })
    }
}

pub fn too_large() -> ApiError {
    let (mib, facts) = (api::MAX_BODY_BYTES >> 20, api::MAX_FACTS);
    ErrorCode::TooLarge
        .because(format!("a request holds at most {mib} MiB and {facts} facts; send it in parts"))
}

/// Unlike axum's, it takes any content type, so `curl -d` works.
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = Rejection;

    async fn from_request(request: Request, state: &S) -> Result<Self, Rejection> {
        let LimitedBody(body) = LimitedBody::from_request(request, state).await?;
        let parsed = match serde_json::from_slice(&body) {
            Err(error) if error.to_string().starts_with("unknown field `labels`") => without_labels(&body),
            parsed => parsed,
        };
        Ok(Self(parsed.map_err(|error| bad_request("body", error))?))
    }
}

/// Some arguments are whole responses that are handed back, and `Prefer: labels` has added a field to each.
fn without_labels<T: DeserializeOwned>(body: &[u8]) -> serde_json::Result<T> {
    // A `Value` would keep the last of two fields that have one name.
    serde_json::from_slice::<WithoutDuplicates>(body)?;
    let mut body: Value = serde_json::from_slice(body)?;
    remove_labels(&mut body, false);
    serde_json::from_value(body)
}

fn remove_labels(value: &mut Value, is_response: bool) {
    const HANDED_BACK: [&str; 4] = ["consent", "cosignatures", "plan", "start"];
    match value {
        Value::Array(values) => values.iter_mut().for_each(|value| remove_labels(value, is_response)),
        Value::Object(fields) => {
            fields.retain(|name, value| !(is_response && name == "labels" && value.is_object()));
            fields.iter_mut().for_each(|(name, value)| remove_labels(value, HANDED_BACK.contains(&&**name)));
        }
        _ => {}
    }
}
