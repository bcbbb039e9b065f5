//! With the header `Prefer: labels`, any response also says who the keys in it are.

use std::collections::{BTreeMap, BTreeSet};

use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use meetsync::fact::Key;
use meetsync_admin::DeviceExt;
use meetsync_cli::api::{ErrorCode, MAX_FACTS};
use serde_json::{Map, Value, json};

use super::Shared;
use super::plumbing::{Reply, answer};

pub async fn add_labels(State(node): Shared, request: Request, next: Next) -> Reply {
    let is_wanted = request.headers().get("prefer").is_some_and(|preference| preference == "labels");
    let response = next.run(request).await;
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    if !(is_wanted && is_json && response.status().is_success()) {
        return Ok(response);
    }
    let body = to_bytes(response.into_body(), usize::MAX).await;
    answer(node, move |node| {
        let body = body.map_err(|error| ErrorCode::Failed.because(error))?;
        let mut object: Map<_, _> =
            serde_json::from_slice(&body).map_err(|error| ErrorCode::Failed.because(error))?;
        let mut keys = BTreeSet::new();
        object.values().for_each(|value| collect_keys(value, &mut keys));
        let keys = Vec::from_iter(keys.into_iter().take(MAX_FACTS));
        // The request has taken effect, so a store that cannot be read just now must not fail it.
        let summaries = node.device.inspect().and_then(|inspector| inspector.summaries(&keys));
        let labelled = summaries.into_iter().flatten().filter(|summary| summary.label.is_some());
        let labels: BTreeMap<_, _> = labelled.map(|summary| (summary.key.to_string(), summary)).collect();
        object.insert("labels".into(), json!(labels));
        Ok(object)
    })
    .await
}

/// A fact's id looks like a key too. It is enrolled by nobody, and so has no label.
fn collect_keys(value: &Value, keys: &mut BTreeSet<Key>) {
    match value {
        Value::String(text) => keys.extend(text.parse::<Key>()),
        Value::Array(values) => values.iter().for_each(|value| collect_keys(value, keys)),
        Value::Object(fields) => fields.values().for_each(|value| collect_keys(value, keys)),
        _ => {}
    }
}
