//! The console: a page for a browser on the same machine, and the part of the API that it needs.
//! It has no port until it is asked for, and loses it again when its time is up.

mod gate;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use meetsync_cli::api::ApiError;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;

use super::Node;
use super::routes::{self, Rejection};
use gate::Gate;

const MAX_CONNECTIONS: usize = 64;
const MAX_HEAD_BYTES: usize = 64 << 10;
/// Timers stand still while the machine sleeps, so the closing time is checked against the clock.
const CLOSING_CHECK: Duration = Duration::from_secs(10);

macro_rules! files {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("page/", $name)))),*] };
}

const FILES: &[(&str, &str)] = &files![
    "index.html",
    "icon.svg",
    "style.css",
    "main.js",
    "api.js",
    "parts.js",
    "overview.js",
    "search.js",
    "allowance.js",
    "key.js",
    "team.js",
    "revoke.js"
];

#[derive(Default)]
pub struct Console(Mutex<Option<Task>>);

/// Dropping it ends the task.
struct Task(AbortHandle);

impl Task {
    fn spawn(work: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(work).abort_handle())
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Console {
    /// Gives the link. It has a new port and a new secret, and any earlier link stops working.
    pub async fn open(&self, node: Arc<Node>, time: Duration) -> io::Result<String> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let site = Site { gate: Gate::new(address)?, api: routes::router(node) };
        let link = site.gate.link();
        let closing = SystemTime::now() + time;
        *self.0.lock() = Some(Task::spawn(async move {
            tokio::select! {
                () = accept(listener, Arc::new(site)) => {}
                () = wait_until(closing) => tracing::info!("the console's time is up"),
            }
        }));
        tracing::info!(%address, "the console is open");
        Ok(link)
    }

    pub fn close(&self) {
        if self.0.lock().take().is_some() {
            tracing::info!("the console is closed");
        }
    }
}

async fn wait_until(time: SystemTime) {
    while let Ok(left) = time.duration_since(SystemTime::now()) {
        tokio::time::sleep(left.min(CLOSING_CHECK)).await;
    }
}

struct Connection {
    task: Task,
    has_shown_token: Arc<AtomicBool>,
}

/// When the places are full, the oldest connection without the secret goes. So another user can neither
/// use up the daemon's files nor keep the owner out by holding connections open.
async fn accept(listener: TcpListener, site: Arc<Site>) {
    let mut connections = VecDeque::<Connection>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        connections.retain(|connection| !connection.task.0.is_finished());
        if connections.len() >= MAX_CONNECTIONS {
            let stranger =
                connections.iter().position(|connection| !connection.has_shown_token.load(Relaxed));
            connections.remove(stranger.unwrap_or(0));
        }
        let has_shown_token = Arc::<AtomicBool>::default();
        let task = Task::spawn(site.clone().serve(stream, has_shown_token.clone()));
        connections.push_back(Connection { task, has_shown_token });
    }
}

struct Site {
    gate: Gate,
    api: Router,
}

impl Site {
    async fn serve(self: Arc<Self>, stream: TcpStream, has_shown_token: Arc<AtomicBool>) {
        let service = service_fn(|request| async {
            let response = self.respond(request, &has_shown_token).await;
            let mut response = response.unwrap_or_else(|error| Rejection::from(error).into_response());
            gate::protect(response.headers_mut());
            Ok::<_, Infallible>(response)
        });
        let served = http1::Builder::new()
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        if let Err(error) = served.await {
            tracing::debug!(%error, "a connection to the console broke");
        }
    }

    async fn respond(
        &self,
        request: Request<Incoming>,
        has_shown_token: &AtomicBool,
    ) -> Result<Response, ApiError> {
        self.gate.check_origin(request.headers())?;
        if let Some(file) = file(request.uri().path()).filter(|_| request.method() == Method::GET) {
            return Ok(file);
        }
        self.gate.check_token(request.headers())?;
        has_shown_token.store(true, Relaxed);
        gate::check_endpoint(request.method(), request.uri().path())?;
        let Ok(response) = TowerToHyperService::new(self.api.clone()).call(request).await;
        Ok(response)
    }
}

fn file(path: &str) -> Option<Response> {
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
