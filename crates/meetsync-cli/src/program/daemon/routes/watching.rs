//! Following the device: events as they happen, past meetings, peers and metrics.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Sse, sse};
use meetsync::{Event, Watcher};
use meetsync_cli::api::{ApiError, Battery, ErrorCode, EventsQuery, PastMeetings, Peers};
use tokio::sync::watch;

use super::Shared;
use super::plumbing::{Json, Query, Reply, bad_request, blocking, respond};
use crate::daemon::Node;
use crate::daemon::metrics::Format;

/// Timers stand still while the machine sleeps, and freshness does not, so no wait for staleness is longer.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// Server-sent events. The `data` of each is one event, as JSON.
#[utoipa::path(
    get,
    path = "/v1/events",
    params(EventsQuery, ("Last-Event-ID" = Option<u64>, Header, description = "Overrides `after`.")),
    responses((status = OK, body = Event, content_type = "text/event-stream"))
)]
pub async fn events(State(node): Shared, headers: HeaderMap, Query(query): Query<EventsQuery>) -> Reply {
    let after = last_event_id(&headers)?.or(query.after);
    // Before the first poll, so that no change can fall between a poll and the wait.
    let changes = node.changes();
    let watcher = blocking(node.clone(), move |node| {
        Ok(after.map_or_else(|| Ok(node.device.watch()), |cursor| node.device.watch_from(cursor))?)
    });
    let watcher = watcher.await?;
    let subscriber =
        Subscriber { node, watcher, changes, unsent: VecDeque::new(), wake_in: Some(Duration::ZERO) };
    Ok(Sse::new(futures_util::stream::try_unfold(subscriber, Subscriber::next)).into_response())
}

fn last_event_id(headers: &HeaderMap) -> Result<Option<u64>, ApiError> {
    let Some(text) = headers.get("last-event-id") else { return Ok(None) };
    let cursor = text.to_str().unwrap_or_default().parse();
    cursor.map(Some).map_err(|error| bad_request("Last-Event-ID", error))
}

/// It reads the store only as fast as its client reads the stream, so a slow client builds up no queue.
struct Subscriber {
    node: Arc<Node>,
    watcher: Watcher,
    changes: watch::Receiver<()>,
    unsent: VecDeque<Event>,
    wake_in: Option<Duration>,
}

impl Subscriber {
    async fn next(mut self) -> Result<Option<(sse::Event, Self)>, ApiError> {
        loop {
            if let Some(event) = self.unsent.pop_front() {
                let message = sse::Event::default().json_data(event);
                let mut message = message.map_err(|error| ErrorCode::Failed.because(error))?;
                // Only the last of a batch has the cursor, so a client that resumes may repeat but never miss.
                if self.unsent.is_empty() {
                    message = message.id(self.watcher.cursor().to_string());
                }
                return Ok(Some((message, self)));
            }
            let wait = self.wake_in.unwrap_or_default().min(LONGEST_WAIT);
            tokio::select! {
                biased;
                () = self.node.stopped() => return Ok(None),
                _ = self.changes.changed() => {}
                () = tokio::time::sleep(wait), if self.wake_in.is_some() => {}
            }
            self = blocking(self.node.clone(), move |_| {
                let found = self.watcher.poll()?;
                Ok(Self { unsent: found.events.into(), wake_in: found.wake_in, ..self })
            })
            .await?;
        }
    }
}

/// The last meetings in which the peer proved a key, since the daemon started.
#[utoipa::path(get, path = "/v1/meetings", responses((status = OK, body = PastMeetings)))]
pub async fn past_meetings(State(node): Shared) -> Reply {
    respond(&PastMeetings { meetings: node.meetings.past() })
}

/// The addresses that the device dials by itself.
#[utoipa::path(get, path = "/v1/peers", responses((status = OK, body = Peers)))]
pub async fn peers(State(node): Shared) -> Reply {
    respond(&node.peers.describe())
}

/// Says whether the battery is low. While it is, and until the daemon stops, it dials less for ordinary facts.
#[utoipa::path(post, path = "/v1/battery", request_body = Battery, responses((status = OK, body = Battery)))]
pub async fn battery(State(node): Shared, Json(battery): Json<Battery>) -> Reply {
    node.peers.reschedule(|schedule| schedule.set_low_battery(battery.low));
    respond(&battery)
}

/// Metrics in Prometheus's text format, or in OpenMetrics if `Accept` names that.
#[utoipa::path(
    get,
    path = "/v1/metrics",
    responses((status = OK, content((String = "text/plain"), (String = "application/openmetrics-text"))))
)]
pub async fn metrics(State(node): Shared, headers: HeaderMap) -> Reply {
    let mut accepted = headers.get_all(ACCEPT).iter().filter_map(|kinds| kinds.to_str().ok());
    let (format, kind) = if accepted.any(|kinds| kinds.contains("application/openmetrics-text")) {
        (Format::OpenMetrics, "application/openmetrics-text; version=1.0.0; charset=utf-8")
    } else {
        (Format::Prometheus, "text/plain; version=0.0.4; charset=utf-8")
    };
    let text = blocking(node, move |node| node.metrics.render(node, format)).await?;
    Ok(([(CONTENT_TYPE, kind)], text).into_response())
}
