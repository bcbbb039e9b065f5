//! Refuses a query or a body where the endpoint takes none, and so no handler would look at it. Otherwise
//! `{"dry_run": true}` would do the real thing.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use serde_json::{Map, Value};
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use super::plumbing::{LimitedBody, Reply, bad_request};

#[derive(Clone, Copy)]
pub struct Takes {
    query: bool,
    body: bool,
}

pub type Endpoints = Arc<HashMap<(Method, String), Takes>>;

pub fn of(description: OpenApi) -> Endpoints {
    let mut endpoints = HashMap::new();
    for (path, item) in description.paths.paths {
        for (method, operation) in
            [(Method::GET, item.get), (Method::POST, item.post), (Method::PUT, item.put)]
        {
            let Some(operation) = operation else { continue };
            let query = operation
                .parameters
                .iter()
                .flatten()
                .any(|one| matches!(one, RefOr::T(one) if one.parameter_in == ParameterIn::Query));
            endpoints.insert((method, path.clone()), Takes { query, body: operation.request_body.is_some() });
        }
    }
    Arc::new(endpoints)
}

pub async fn check(
    State(endpoints): State<Endpoints>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Reply {
    let Some(takes) = endpoints.get(&(request.method().clone(), path.as_str().into())) else {
        return Ok(next.run(request).await);
    };
    if !takes.query && request.uri().query().is_some_and(|query| !query.is_empty()) {
        return Err(bad_request("query", "this endpoint takes none").into());
    }
    if takes.body {
        return Ok(next.run(request).await);
    }
    let (head, body) = request.into_parts();
    let LimitedBody(body) = LimitedBody::from_request(Request::from_parts(head.clone(), body), &()).await?;
    let is_empty = |fields: Option<Map<String, Value>>| fields.is_none_or(|fields| fields.is_empty());
    if !body.trim_ascii().is_empty() && !serde_json::from_slice(&body).is_ok_and(is_empty) {
        return Err(bad_request("body", "this endpoint takes none").into());
    }
    Ok(next.run(Request::from_parts(head, Body::empty())).await)
}
