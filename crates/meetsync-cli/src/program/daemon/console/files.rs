//! The page's files, which are built into the program.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};

macro_rules! files {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("page/", $name)))),*] };
}

const FILES: &[(&str, &str)] = &files![
    "index.html",
    "icon.svg",
    "style.css",
    "allowance.js",
    "api.js",
    "device.js",
    "enroll.js",
    "fleet.js",
    "flow.js",
    "guardians.js",
    "handover.js",
    "history.js",
    "home.js",
    "key.js",
    "main.js",
    "names.js",
    "parts.js",
    "phone.js",
    "qr.js",
    "reach.js",
    "replaced.js",
    "rescue.js",
    "revoke.js",
    "roster.js",
    "scan.js",
    "search.js",
    "team.js"
];

pub fn get(path: &str) -> Option<Response> {
    let wanted = if path == "/" { "index.html" } else { path.strip_prefix('/')? };
    let (name, text) = FILES.iter().find(|(name, _)| *name == wanted)?;
    let kind = match name.rsplit('.').next()? {
        "html" => "text/html; charset=utf-8",
        "css" => "text/css; charset=utf-8",
        "svg" => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Some(([(CONTENT_TYPE, kind)], *text).into_response())
}
