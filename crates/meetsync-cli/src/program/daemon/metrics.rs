//! Metrics for Prometheus. No label holds a key, a team or an address, so a thief cannot make them grow.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use meetsync::{DiskError, Outcome, Report, Side, Standing};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{self, ApiError, ErrorCode, ProblemKind};
use prometheus_client::encoding::{EncodeLabelSet, prometheus_text, text};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use strum::IntoEnumIterator;

use super::{Node, maintenance, problems};

/// The two name a counter differently, and node_exporter's textfile collector reads only the second.
#[derive(Clone, Copy)]
pub enum Format {
    OpenMetrics,
    Prometheus,
}

/// What is counted as it happens. The rest is read off the device at each scrape.
pub struct Metrics {
    meetings: Family<MeetingLabels, Counter>,
    meeting_seconds: Histogram,
    unproved_calls: Counter,
    facts: Family<Direction, Counter>,
    bytes: Family<Direction, Counter>,
    request_seconds: Family<RequestLabels, Histogram, fn() -> Histogram>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct MeetingLabels {
    side: &'static str,
    outcome: &'static str,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Direction {
    direction: &'static str,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    route: String,
    status: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ProblemLabels {
    kind: &'static str,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            meetings: Family::default(),
            meeting_seconds: Histogram::new(exponential_buckets(0.01, 4.0, 9)),
            unproved_calls: Counter::default(),
            facts: Family::default(),
            bytes: Family::default(),
            request_seconds: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(1e-4, 10.0, 6))
            }),
        }
    }
}

impl Metrics {
    pub fn count_meeting(&self, side: Side, report: &Report) {
        let side = if side == Side::Dialer { "dialer" } else { "listener" };
        let outcome = match report.outcome {
            Outcome::Complete => "complete",
            Outcome::Partial => "partial",
            Outcome::Cut => "cut",
            Outcome::Refused => "refused",
        };
        self.meetings.get_or_create(&MeetingLabels { side, outcome }).inc();
        self.meeting_seconds.observe(report.millis as f64 / 1e3);
        for (direction, facts, bytes) in [
            ("received", report.facts_received, report.bytes_received),
            ("sent", report.facts_sent, report.bytes_sent),
        ] {
            self.facts.get_or_create(&Direction { direction }).inc_by(facts);
            self.bytes.get_or_create(&Direction { direction }).inc_by(bytes);
        }
    }

    pub fn count_unproved_call(&self) {
        self.unproved_calls.inc();
    }

    pub fn render(&self, node: &Node, format: Format) -> Result<String, ApiError> {
        let mut registry = Registry::with_prefix("meetsync");
        registry.register("meetings", "Meetings that have ended", self.meetings.clone());
        registry.register("meeting_seconds", "How long meetings took", self.meeting_seconds.clone());
        registry.register("meeting_facts", "Facts that crossed in meetings", self.facts.clone());
        registry.register("meeting_bytes", "Bytes that crossed in meetings", self.bytes.clone());
        registry.register("unproved_calls", "Calls in which no key was proved", self.unproved_calls.clone());
        registry.register("request_seconds", "How long the API took to answer", self.request_seconds.clone());
        registry.register(
            "problems",
            "What stops news or answers; the status has the cures",
            count_problems(node),
        );
        for (name, help, value) in gauges(node)? {
            registry.register(name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)));
        }
        let mut page = String::new();
        match format {
            Format::OpenMetrics => text::encode(&mut page, &registry),
            Format::Prometheus => prometheus_text::encode(&mut page, &registry),
        }
        .map_err(|error| ErrorCode::Failed.because(error))?;
        Ok(page)
    }
}

/// Every kind is there, so that an alert sees its problem end.
fn count_problems(node: &Node) -> Family<ProblemLabels, Gauge> {
    let (counts, problems) = (Family::<_, Gauge>::default(), problems::current(node));
    for kind in ProblemKind::iter() {
        let count = problems.iter().filter(|problem| problem.kind == kind).count();
        counts.get_or_create(&ProblemLabels { kind: kind.into() }).set(count as i64);
    }
    counts
}

type GaugeValue = (&'static str, &'static str, u64);

/// Metrics are wanted most when the store is damaged, so damage only leaves some of them out.
fn gauges(node: &Node) -> Result<Vec<GaugeValue>, ApiError> {
    let stored = match store_gauges(node) {
        Err(meetsync::Error::Disk(DiskError::Damaged(_))) => Vec::new(),
        stored => stored?,
    };
    let always = vec![
        ("damaged", "1 while the store waits to be repaired", stored.is_empty().into()),
        ("maintaining", "1 during a flush, a merge or a repair", maintenance::is_under_way(node).into()),
        ("open_meetings", "Meetings under way", node.meetings.open().len() as u64),
        ("peers", "Addresses that the device dials by itself", node.peers.describe().peers.len() as u64),
    ];
    Ok([always, stored].concat())
}

fn store_gauges(node: &Node) -> Result<Vec<GaugeValue>, meetsync::Error> {
    let status = node.device.status()?;
    let conflicts = node.device.inspect()?.flagged_conflicts(api::MAX_CONFLICTS)?.conflicts;
    let near = status.allowances.len();
    Ok(vec![
        ("stale", "1 while all privileged requests are refused", status.stale.is_some().into()),
        ("fresh_for_seconds", "Time left until the device is stale", status.fresh_for_seconds),
        ("confirmed", "1 once the device can be a witness for others", status.confirmed.into()),
        ("trusted", "1 while the device's own key is trusted", (status.standing == Standing::Trusted).into()),
        ("facts", "Valid facts held", status.facts),
        ("pending_facts", "Facts that wait for another", status.pending_facts),
        ("subtrees_near_allowance", "Subtrees that are near their allowances", near as u64),
        ("roster_conflicts", "Unsettled roster conflicts, up to 1000", conflicts.len() as u64),
        ("disk_full", "1 while only revocations are taken", status.disk_full.into()),
    ])
}

pub async fn time_request(
    State(node): State<Arc<Node>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let start = Instant::now();
    let response = next.run(request).await;
    let answer = RequestLabels { route: route.as_str().to_owned(), status: response.status().as_u16() };
    node.metrics.request_seconds.get_or_create(&answer).observe(start.elapsed().as_secs_f64());
    response
}
