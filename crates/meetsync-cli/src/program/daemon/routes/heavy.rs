//! Bounds the memory of heavy calls, however many clients make them. Verdicts and signing never wait here.
//!
//! A list, a view or an export waits for a turn, and then its reply is counted until the client has read it. A large body
//! is counted from before it is read until its call has ended. A client that stalls holds no turn.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::{FromRequest, MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use meetsync_cli::api::{ApiError, ErrorCode, MAX_BODY_BYTES};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout, timeout_at};

use super::plumbing::{LimitedBody, Rejection, Reply, bad_request};

/// The endpoints whose `GET` can read much of the store.
const HEAVY_READS: [&str; 17] = [
    "/v1/conflicts",
    "/v1/coverage",
    "/v1/cut-off",
    "/v1/devices",
    "/v1/export",
    "/v1/export/file",
    "/v1/export/orphans",
    "/v1/fleet",
    "/v1/keys",
    "/v1/names",
    "/v1/reach",
    "/v1/revocation-preview",
    "/v1/revocations",
    "/v1/roster-history",
    "/v1/search",
    "/v1/team",
    "/v1/teams",
];
const TURNS: usize = 4;
/// So a crowd at one endpoint holds up no other.
const TURNS_OF_AN_ENDPOINT: usize = 2;
const MAX_WAITING: usize = 1024;
/// Smaller bodies and replies are not counted.
const LARGE_BYTES: usize = 64 << 10;
const UNREAD_BYTES: usize = 64 << 20;
const BODY_BYTES: usize = 2 * MAX_BODY_BYTES;
/// For a client to send a large body, and for others to read their replies.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct HeavyCalls {
    waiting: Semaphore,
    endpoints: HashMap<&'static str, Arc<Semaphore>>,
    pages: Arc<Semaphore>,
    turns: Arc<Semaphore>,
    unread: Arc<Semaphore>,
    bodies: Arc<Semaphore>,
}

/// A reply that is counted for as long as any of it is held.
struct Counted {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HeavyCalls {
    pub fn new() -> Self {
        let of = |permits| Arc::new(Semaphore::new(permits));
        Self {
            waiting: Semaphore::new(MAX_WAITING),
            endpoints: HEAVY_READS.into_iter().map(|path| (path, of(TURNS_OF_AN_ENDPOINT))).collect(),
            pages: of(TURNS_OF_AN_ENDPOINT),
            turns: of(TURNS),
            unread: of(UNREAD_BYTES),
            bodies: of(BODY_BYTES),
        }
    }

    async fn wait<T>(&self, turn: impl Future<Output = T>) -> Result<T, ApiError> {
        let _place = self.waiting.try_acquire().map_err(|_| {
            ErrorCode::Failed
                .because(format!("{MAX_WAITING} heavy calls are waiting already; try again later"))
        })?;
        Ok(turn.await)
    }

    /// For an endpoint that can wait for news. It must hold no turn meanwhile, so it takes one only for a large page.
    pub async fn read_page(&self, call: impl Future<Output = Response> + Send + 'static) -> Reply {
        self.read(&self.pages, call).await
    }

    async fn read(
        &self,
        endpoint: &Arc<Semaphore>,
        call: impl Future<Output = Response> + Send + 'static,
    ) -> Reply {
        let turns = self.wait(async { (take(endpoint, 1).await, take(&self.turns, 1).await) }).await?;
        let (response, _turns) = run_to_its_end(call, turns).await?;
        let Some(size) = size_if_large(response.body()) else { return Ok(response) };
        let room = timeout(PATIENCE, take(&self.unread, size.min(UNREAD_BYTES))).await.map_err(|_| {
            let mib = UNREAD_BYTES >> 20;
            ErrorCode::Failed
                .because(format!("clients have left {mib} MiB of replies unread; read or close those"))
        })?;
        let (head, body) = response.into_parts();
        let bytes = to_bytes(body, usize::MAX).await.map_err(|error| ErrorCode::Failed.because(error))?;
        Ok(Response::from_parts(head, Bytes::from_owner(Counted { bytes, _room: room }).into()))
    }

    async fn upload(&self, size: usize, request: Request, next: Next) -> Reply {
        let room = self.wait(take(&self.bodies, size.min(MAX_BODY_BYTES))).await?;
        Ok(run_to_its_end(next.run(with_whole_body(request).await?), room).await?.0)
    }
}

pub async fn limit(
    State(calls): State<Arc<HeavyCalls>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Reply {
    let request = with_size_if_small(request).await?;
    let is_long_stream = request.body().size_hint().exact().is_none();
    if let Some(size) = size_if_large(request.body()).or(is_long_stream.then_some(MAX_BODY_BYTES)) {
        calls.upload(size, request, next).await
    } else if let Some(endpoint) =
        calls.endpoints.get(path.as_str()).filter(|_| request.method() != Method::POST)
    {
        calls.read(endpoint, next.run(with_whole_body(request).await?)).await
    } else {
        Ok(next.run(request).await)
    }
}

/// A chunked body does not say its size, and may well be one revocation. So it is read until it ends or proves large.
async fn with_size_if_small(request: Request) -> Result<Request, Rejection> {
    if request.body().size_hint().exact().is_some() {
        return Ok(request);
    }
    let (head, body) = request.into_parts();
    let (mut start, mut rest) = (Vec::new(), body.into_data_stream());
    let deadline = Instant::now() + PATIENCE;
    while start.len() < LARGE_BYTES {
        match timeout_at(deadline, rest.next()).await.map_err(too_slow)? {
            Some(chunk) => start.extend_from_slice(&chunk.map_err(|error| bad_request("body", error))?),
            None => return Ok(Request::from_parts(head, start.into())),
        }
    }
    Ok(Request::from_parts(head, Body::from_stream(stream::iter([Ok(Bytes::from(start))]).chain(rest))))
}

fn too_slow(_: Elapsed) -> ApiError {
    bad_request("body", format!("it took over {} s to arrive", PATIENCE.as_secs()))
}

async fn with_whole_body(request: Request) -> Result<Request, Rejection> {
    let (head, body) = request.into_parts();
    let read = timeout(PATIENCE, LimitedBody::from_request(Request::from_parts(head.clone(), body), &()));
    let LimitedBody(body) = read.await.map_err(too_slow)??;
    Ok(Request::from_parts(head, body.into()))
}

fn size_if_large(body: &Body) -> Option<usize> {
    body.size_hint()
        .exact()
        .map(|size| size.try_into().unwrap_or(usize::MAX))
        .filter(|size| *size >= LARGE_BYTES)
}

async fn take(from: &Arc<Semaphore>, permits: usize) -> OwnedSemaphorePermit {
    from.clone().acquire_many_owned(permits as u32).await.expect("it is never closed")
}

/// A call into the library goes on when its client has gone, so what is `held` for it must stay held too.
async fn run_to_its_end<T: Send + 'static>(
    call: impl Future<Output = Response> + Send + 'static,
    held: T,
) -> Result<(Response, T), ApiError> {
    let ended = tokio::spawn(async move { (call.await, held) }).await;
    ended.map_err(|panic| ErrorCode::Failed.because(format!("{panic}; this is a bug, please report it")))
}
