//! One endpoint of the console: a port, and its connections.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, Method, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use meetsync::platform::{Clock, SystemClock};
use meetsync_cli::api::ErrorCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio_rustls::TlsAcceptor;

use super::gate::{self, Gate, NotPaired};
use super::phone::Certificate;
use super::{actions, files};
use crate::daemon::Node;
use crate::daemon::routes::plumbing::{Reply, respond};
use crate::daemon::routes::{self, Rejection};

const MAX_CONNECTIONS: usize = 64;
const MAX_HEAD_BYTES: usize = 64 << 10;
/// Timers stand still while the machine sleeps, so the closing time is checked against the clock.
const CLOSING_CHECK: Duration = Duration::from_secs(10);
/// Time to send an explanation before closing an endpoint whose token has become void.
const CLOSING_DELAY: Duration = Duration::from_secs(1);

/// Dropping it ends the task.
struct AbortOnDrop(AbortHandle);

impl AbortOnDrop {
    fn spawn(work: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(work).abort_handle())
    }
}

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The whole state of an endpoint, besides its socket.
#[derive(Clone, Serialize, Deserialize)]
pub struct EndpointState {
    pub gate: Gate,
    /// Only for a phone.
    pub certificate: Option<Certificate>,
    /// By [`Clock::uptime`], which nobody can set back.
    pub closing: Duration,
}

pub struct Endpoint {
    pub terms: Mutex<EndpointState>,
    pub listener: TcpListener,
    tls: Option<TlsAcceptor>,
    api: Router,
    voided: Notify,
}

/// An endpoint that was opened. Dropping this closes it, and so does its time.
pub struct Opened {
    _task: AbortOnDrop,
    pub endpoint: Weak<Endpoint>,
}

struct Connection {
    task: AbortOnDrop,
    has_shown_token: Arc<AtomicBool>,
}

impl Endpoint {
    pub fn open(
        node: Arc<Node>,
        listener: std::net::TcpListener,
        terms: EndpointState,
    ) -> io::Result<Opened> {
        listener.set_nonblocking(true)?;
        let closing = terms.closing;
        let endpoint = Arc::new(Self {
            listener: TcpListener::from_std(listener)?,
            tls: terms.certificate.as_ref().map(Certificate::acceptor).transpose()?,
            terms: terms.into(),
            api: routes::router(node.clone()).merge(actions::router(node)),
            voided: Notify::new(),
        });
        let weak = Arc::downgrade(&endpoint);
        let task = AbortOnDrop::spawn(async move {
            let voided = async {
                endpoint.voided.notified().await;
                tokio::time::sleep(CLOSING_DELAY).await;
            };
            tokio::select! {
                () = endpoint.accept() => {}
                () = wait_until(closing) => tracing::info!("the console's time is up"),
                () = voided => tracing::warn!("the phone's link has ended, since it was used twice or its digits were wrong"),
            }
        });
        Ok(Opened { _task: task, endpoint: weak })
    }

    pub fn pair(&self, typed: &str) -> Result<(), NotPaired> {
        let paired = self.terms.lock().gate.pair(typed);
        if matches!(paired, Err(NotPaired::WrongDigits)) {
            self.voided.notify_one();
        }
        paired
    }

    /// When there are too many connections, the oldest that has not shown the token is closed. So a stranger
    /// can neither use up the daemon's file descriptors nor keep the owner out by holding connections open.
    async fn accept(self: &Arc<Self>) {
        let mut connections = VecDeque::<Connection>::new();
        loop {
            let Ok((stream, _)) = self.listener.accept().await else {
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
            let task = AbortOnDrop::spawn(self.clone().take(stream, has_shown_token.clone()));
            connections.push_back(Connection { task, has_shown_token });
        }
    }

    async fn take(self: Arc<Self>, stream: TcpStream, has_shown_token: Arc<AtomicBool>) {
        let served = async {
            match &self.tls {
                Some(tls) => self.serve(tls.accept(stream).await?, &has_shown_token).await,
                None => self.serve(stream, &has_shown_token).await,
            }
        };
        if let Err(error) = served.await {
            tracing::debug!(%error, "a connection to the console broke");
        }
    }

    async fn serve(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        has_shown_token: &AtomicBool,
    ) -> io::Result<()> {
        let service = service_fn(|request| async {
            let mut response = self.respond(request, has_shown_token).await.into_response();
            gate::protect(response.headers_mut());
            Ok::<Response, Infallible>(response)
        });
        let served = http1::Builder::new()
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        served.await.map_err(io::Error::other)
    }

    async fn respond(
        self: &Arc<Self>,
        mut request: Request<Incoming>,
        has_shown_token: &AtomicBool,
    ) -> Reply {
        let (method, path, headers) = (request.method(), request.uri().path(), request.headers());
        self.terms.lock().gate.check_origin(headers)?;
        // After a sleep, the port stays open until its timer next looks at the clock.
        if SystemClock.uptime() >= self.terms.lock().closing {
            return Err(ErrorCode::Forbidden
                .because("this link has expired; make a new one on the device")
                .into());
        }
        if let Some(file) = files::get(path).filter(|_| method == Method::GET) {
            return Ok(file);
        }
        if (method, path) == (&Method::POST, "/console/enter") {
            return self.enter(headers);
        }
        if (method, path) == (&Method::GET, "/console/link") {
            return self.describe_link(headers);
        }
        self.terms.lock().gate.check_token(headers)?;
        has_shown_token.store(true, Relaxed);
        gate::check_endpoint(method, path)?;
        request.extensions_mut().insert(self.clone());
        let Ok(response) = TowerToHyperService::new(self.api.clone()).call(request).await;
        Ok(response)
    }

    fn enter(&self, headers: &HeaderMap) -> Reply {
        let Some(token) = self.terms.lock().gate.trade_code(headers)? else {
            self.voided.notify_one();
            return Err(Rejection::from(ErrorCode::Forbidden.because(
                "this code has been used already, so the console is now closed to all phones. If that was not you, \
                 someone has a picture of it. Make a new code on the device",
            )));
        };
        tracing::info!("a phone has used the console's code");
        respond(&serde_json::json!({ "token": token }))
    }

    /// All that a token can read before it is paired.
    fn describe_link(&self, headers: &HeaderMap) -> Reply {
        let terms = self.terms.lock();
        let seconds_left = terms.closing.saturating_sub(SystemClock.uptime()).as_secs();
        respond(
            &serde_json::json!({ "digits": terms.gate.digits_for(headers)?, "seconds_left": seconds_left }),
        )
    }
}

async fn wait_until(time: Duration) {
    while let Some(left) = time.checked_sub(SystemClock.uptime()) {
        tokio::time::sleep(left.min(CLOSING_CHECK)).await;
    }
}
