//! Raw facts: in, out, and as they arrive.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use meetsync::Device;
use meetsync::fact::{FactId, FormatError};
use meetsync_admin::{DeviceExt, fact_file};
use meetsync_cli::api::{self, Added, ApiError, Arrivals, ArrivalsQuery, ErrorCode, FactResult, FactView};
use serde::de::{Deserialize, Deserializer, IgnoredAny, SeqAccess, Visitor};

use super::Shared;
use super::heavy::HeavyCalls;
use super::plumbing::{LimitedBody, Query, Reply, answer, bad_request, blocking, respond, too_large};

const ARRIVALS_IN_PAGE: usize = 4096;
/// Only the ids are kept, so this bounds the whole facts that a page holds in memory at once.
const ARRIVALS_IN_READ: usize = 256;
/// Twice the usual part of a bundle. Checked facts take five times their size.
const MAX_AHEAD_BYTES: usize = 2 << 20;
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// One fact's bytes, or why the request did not hold them.
type RawFact<'a> = Result<Cow<'a, [u8]>, FormatError>;

/// Adds facts, as JSON or as a fact file, and says what became of each.
#[utoipa::path(
    post, path = "/v1/facts", operation_id = "add_facts",
    request_body(content((api::FactList = "application/json"), ("application/octet-stream"))),
    responses((status = OK, body = Added))
)]
pub async fn add(State(node): Shared, headers: HeaderMap, LimitedBody(body): LimitedBody) -> Reply {
    let is_file = headers.get(CONTENT_TYPE).is_some_and(|kind| kind == "application/octet-stream");
    answer(node, move |node| {
        let entries = if is_file { file_entries(&body) } else { json_entries(&body)? };
        if entries.len() > api::MAX_FACTS {
            return Err(too_large());
        }
        let facts: Vec<_> = entries.iter().flatten().collect();
        let intakes = match is_file.then(|| node.checked_ahead.take(&body)).flatten() {
            Some(checked) => node.device.add_checked(checked),
            None => node.device.add_facts(&facts),
        };
        let mut intakes = intakes?.into_iter();
        node.keep_credentials();
        let results = entries.iter().map_while(|entry| match entry {
            Ok(bytes) => Some(FactResult { id: Some(FactId::of(bytes)), fate: intakes.next()?.into() }),
            Err(error) => Some(FactResult::unreadable(error.clone())),
        });
        Ok(Added { results: results.collect() })
    })
    .await
}

/// Checks the fact file that is to be added next, which makes that quicker. It stores nothing.
#[utoipa::path(
    post, path = "/v1/facts-ahead", operation_id = "check_facts_ahead",
    request_body(content(("application/octet-stream"))), responses((status = OK, body = Object))
)]
pub async fn check_ahead(State(node): Shared, LimitedBody(body): LimitedBody) -> Reply {
    answer(node, move |node| {
        let entries = file_entries(&body);
        if body.len() <= MAX_AHEAD_BYTES && entries.len() <= api::MAX_FACTS {
            let facts: Vec<_> = entries.iter().flatten().collect();
            node.checked_ahead.keep(&body, node.device.check_facts(&facts));
        }
        Ok(serde_json::json!({}))
    })
    .await
}

fn file_entries(body: &[u8]) -> Vec<RawFact<'_>> {
    fact_file::entries(body).take(api::MAX_FACTS + 1).map(|entry| entry.map(Cow::from)).collect()
}

fn json_entries(body: &[u8]) -> Result<Vec<RawFact<'static>>, ApiError> {
    #[derive(serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Request {
        facts: HexEntries,
    }
    let request: Request = serde_json::from_slice(body).map_err(|error| bad_request("body", error))?;
    Ok(request.facts.0)
}

/// Keeps one entry more than a request may have, and no more: millions of empty strings fit in a body.
struct HexEntries(Vec<RawFact<'static>>);

impl<'de> Deserialize<'de> for HexEntries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for HexEntries {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a list of facts in hex")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(text) = list.next_element::<String>()? {
            self.0
                .push(hex::decode(text).map(Cow::from).map_err(|_| FormatError::Malformed("it is not hex")));
            if self.0.len() > api::MAX_FACTS {
                while list.next_element::<IgnoredAny>()?.is_some() {}
                break;
            }
        }
        Ok(self)
    }
}

/// A valid fact, live or cut off.
#[utoipa::path(
    get, path = "/v1/facts/{id}", operation_id = "get_fact", params(("id" = FactId, Path)),
    responses((status = OK, body = FactView))
)]
pub async fn get(State(node): Shared, id: Result<Path<FactId>, PathRejection>) -> Reply {
    let Path(id) = id.map_err(|_| bad_request("path", "a fact's id is 64 hex digits"))?;
    answer(node, move |node| {
        let not_held =
            || ErrorCode::NotFound.because(format!("no valid fact {id} is held; meet a device that has it"));
        node.device.fact(&id)?.map(FactView::from).ok_or_else(not_held)
    })
    .await
}

/// The facts that became durable and in force since a cursor. It can wait for the first.
#[utoipa::path(get, path = "/v1/arrivals", params(ArrivalsQuery), responses((status = OK, body = Arrivals)))]
pub async fn arrivals(
    State(node): Shared,
    Extension(heavy_calls): Extension<Arc<HeavyCalls>>,
    Query(query): Query<ArrivalsQuery>,
) -> Reply {
    let limit = query.limit.unwrap_or(ARRIVALS_IN_PAGE).clamp(1, api::MAX_FACTS);
    let deadline = tokio::time::Instant::now() + LONGEST_WAIT.min(Duration::from_millis(query.wait_ms));
    // Before the first read, so that no change can fall between a read and the wait.
    let mut changes = node.changes();
    loop {
        let small = limit.min(ARRIVALS_IN_PAGE);
        let page =
            blocking(node.clone(), move |node| read_arrivals(&node.device, query.after, small)).await?;
        if page.ids.len() == small && small < limit {
            let large = answer(node, move |node| read_arrivals(&node.device, query.after, limit));
            return heavy_calls.read_page(async { large.await.into_response() }).await;
        }
        if !page.ids.is_empty() || query.wait_ms == 0 {
            return respond(&page);
        }
        tokio::select! {
            _ = changes.changed() => {}
            () = tokio::time::sleep_until(deadline) => return respond(&page),
            () = node.stopped() => return respond(&page),
        }
    }
}

fn read_arrivals(device: &Device, after: u64, limit: usize) -> Result<Arrivals, ApiError> {
    let mut page = Arrivals { ids: Vec::new(), next: after };
    while page.ids.len() < limit {
        let read = device.arrivals(page.next, ARRIVALS_IN_READ.min(limit - page.ids.len()))?;
        if read.next == page.next {
            break;
        }
        page.ids.extend(read.facts.iter().map(|fact| fact.id()));
        page.next = read.next;
    }
    Ok(page)
}
