//! Meetings over sockets, each on a thread of its own. The library shares out the memory and the processor.

mod fair_cap;
mod link;

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use meetsync::fact::Key;
use meetsync::{Report, Side};
use meetsync_cli::api::{ApiError, ErrorCode, MeetRequest, OpenMeeting, PastMeeting};
use parking_lot::Mutex;
use socket2::Socket;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};

use super::Node;
use fair_cap::FairCap;
use link::Link;

/// How many callers may be proving their keys at once.
const MAX_STRANGERS: usize = 128;

const CONNECT_TIME: Duration = Duration::from_secs(10);
const MEETINGS_REMEMBERED: usize = 100;

/// Callers who have proved no key are kept apart, so however many come, they end no meeting under way and
/// stop none that this device dials.
pub struct Meetings {
    /// Callers that are not admitted yet, by IP address. Those without one, as on Bluetooth, count as one
    /// origin.
    strangers: Mutex<FairCap<Option<IpAddr>, Arc<Link>>>,
    admitted: Mutex<FairCap<Key, Arc<Link>>>,
    dialed: Mutex<Vec<Arc<Link>>>,
    dial_turns: Semaphore,
    /// The latest first.
    past: Mutex<VecDeque<PastMeeting>>,
}

impl Meetings {
    pub fn new(max_meetings: NonZeroUsize) -> Self {
        Self {
            strangers: Mutex::new(FairCap::new(MAX_STRANGERS)),
            admitted: Mutex::new(FairCap::new(max_meetings.get())),
            dialed: Mutex::default(),
            dial_turns: Semaphore::new(max_meetings.get().min(Semaphore::MAX_PERMITS)),
            past: Mutex::default(),
        }
    }

    /// The meetings under way, strangers aside.
    pub fn open(&self) -> Vec<OpenMeeting> {
        let mut links = self.dialed.lock().clone();
        links.extend(self.admitted.lock().entries().cloned());
        links.iter().filter_map(|link| link.describe()).collect()
    }

    pub fn past(&self) -> Vec<PastMeeting> {
        self.past.lock().clone().into()
    }

    fn remember(&self, link: &Link, report: Report) {
        let meeting =
            OpenMeeting { address: link.address().to_owned(), dialed: link.side() == Side::Dialer, report };
        let mut past = self.past.lock();
        past.push_front(PastMeeting { ended: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), meeting });
        past.truncate(MEETINGS_REMEMBERED);
    }

    pub fn cut_all(&self) {
        self.strangers.lock().entries().for_each(|link| link.cut());
        self.admitted.lock().entries().for_each(|link| link.cut());
        self.dialed.lock().iter().for_each(|link| link.cut());
    }

    fn admit(&self, link: &Arc<Link>, chain: Vec<Key>) {
        self.strangers.lock().leave(link);
        let mut admitted = self.admitted.lock();
        if let Some(displaced) = admitted.enter(chain, link.clone()) {
            tracing::warn!(address = displaced.address(), "too many meetings at once; cutting one");
            displaced.cut();
        }
    }
}

/// A connection's entry among the meetings. Dropping it cuts the connection and removes the entry.
struct Registration {
    node: Arc<Node>,
    link: Arc<Link>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let meetings = &self.node.meetings;
        self.link.cut();
        meetings.strangers.lock().leave(&self.link);
        meetings.admitted.lock().leave(&self.link);
        meetings.dialed.lock().retain(|link| *link != self.link);
    }
}

/// Meets whoever calls.
pub async fn accept(node: Arc<Node>, listener: TcpListener) {
    loop {
        let call = listener.accept().await;
        let answered =
            call.and_then(|(stream, from)| answer(&node, tuned(stream)?, from.to_string(), Some(from.ip())));
        if let Err(error) = answered {
            // The usual cause, too many open files, would come straight back.
            tracing::warn!(%error, "could not take a call");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Meets a caller on a socket that does not block. What it returns is closed when the meeting has ended.
pub fn answer(
    node: &Arc<Node>,
    socket: Socket,
    from: String,
    ip: Option<IpAddr>,
) -> io::Result<oneshot::Receiver<()>> {
    let link = Arc::new(Link::new(socket, from, Side::Listener));
    if let Some(displaced) = node.meetings.strangers.lock().enter(vec![ip], link.clone()) {
        displaced.cut();
    }
    let registration = Registration { node: node.clone(), link };
    let (ended, has_ended) = oneshot::channel();
    spawn(move || {
        let _ended = ended;
        let Registration { node, link } = &registration;
        if let Err(error) = run_meeting(node, link, None, |chain| node.meetings.admit(link, chain)) {
            tracing::warn!(from = link.address(), %error, "could not meet a caller");
        }
    })?;
    Ok(has_ended)
}

/// Dials a peer and waits for the meeting's end. If the caller stops waiting, the meeting is cut.
pub async fn dial(node: Arc<Node>, request: MeetRequest) -> Result<Report, ApiError> {
    let _turn = node.meetings.dial_turns.acquire().await.map_err(|error| failed(&error))?;
    dial_over(&node, connect(&request.address).await?, request, IfMeetingAlready::GoOn).await
}

/// What a dialer does if its peer proves a key with which another meeting is under way.
#[derive(Clone, Copy, PartialEq)]
pub enum IfMeetingAlready {
    GoOn,
    /// Both meetings would send the same facts, and a radio has no time for that.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    HangUp,
}

/// As [`dial`], on a socket that is connected already and does not block.
pub async fn dial_over(
    node: &Arc<Node>,
    socket: Socket,
    request: MeetRequest,
    if_meeting: IfMeetingAlready,
) -> Result<Report, ApiError> {
    let link = Arc::new(Link::new(socket, request.address, Side::Dialer));
    node.meetings.dialed.lock().push(link.clone());
    let _registration = Registration { node: node.clone(), link: link.clone() };

    let limit = request.limit_ms.map(Duration::from_millis);
    let (ended, report) = oneshot::channel();
    let meeting = node.clone();
    spawn(move || {
        let admit = |chain: Vec<Key>| {
            let is_with_key = |other: &OpenMeeting| other.report.peer.as_ref() == chain.last();
            // This one may be listed too, if the key was proved a step before it was admitted.
            let is_another = |other: &&OpenMeeting| other.address != link.address() || !other.dialed;
            if if_meeting == IfMeetingAlready::HangUp
                && meeting.meetings.open().iter().filter(is_another).any(is_with_key)
            {
                link.cut();
            }
        };
        drop(ended.send(run_meeting(&meeting, &link, limit, admit)));
    })
    .map_err(|error| failed(&error))?;
    Ok(report.await.map_err(|error| failed(&error))??)
}

fn failed(error: &dyn std::error::Error) -> ApiError {
    ErrorCode::Failed.because(format!("the meeting failed: {error}"))
}

fn tuned(stream: TcpStream) -> io::Result<Socket> {
    let socket = Socket::from(stream.into_std()?);
    let tuned = socket.set_tcp_nodelay(true);
    // What waits in the kernel can no longer be overtaken by a revocation, so little may wait there.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let tuned = tuned.and_then(|()| socket.set_tcp_notsent_lowat(16 << 10));
    if let Err(error) = tuned {
        tracing::debug!(%error, "could not tune a connection");
    }
    Ok(socket)
}

async fn connect(address: &str) -> Result<Socket, ApiError> {
    let connected = tokio::time::timeout(CONNECT_TIME, TcpStream::connect(address)).await;
    connected.map_err(io::Error::from).flatten().and_then(tuned).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidInput => {
            ErrorCode::BadRequest.because(format!("{address:?} is not an address; write it as HOST:PORT"))
        }
        _ => ErrorCode::Unreachable
            .because(format!("cannot reach {address}: {error}; see that the peer is in range and serving")),
    })
}

/// Runs a meeting to its end. It is cut `limit` after link-up.
fn run_meeting(
    node: &Node,
    link: &Link,
    limit: Option<Duration>,
    on_admit: impl FnOnce(Vec<Key>),
) -> Result<Report, meetsync::Error> {
    let report = link.carry(node.device.meet(link.side())?, limit, on_admit);
    if report.facts_received > 0 || node.has_unkept_secret() {
        node.keep_credentials();
    } else if report.peer.is_some() {
        node.settle_doubts();
        // The device may have been stale, or have revoked a key itself.
        node.end_earlier_keys();
    }
    // Without a proved key this was no meeting: anyone can call, or replay a handshake.
    if report.peer.is_some() {
        node.metrics.count_meeting(link.side(), &report);
        node.meetings.remember(link, report.clone());
    } else {
        node.metrics.count_unproved_call();
    }
    link.hang_up();
    node.worked.notify_one();

    let Report { outcome, facts_received, facts_sent, millis, .. } = report;
    let (address, reason) = (link.address(), report.reason.as_deref());
    match report.peer {
        Some(peer) => {
            tracing::info!(address, ?peer, ?outcome, reason, facts_received, facts_sent, millis, "met")
        }
        // Anyone can cause this one, as often as they like.
        None => tracing::debug!(address, reason, "no key was proved"),
    }
    Ok(report)
}

fn spawn(meeting: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name("meeting".into()).spawn(meeting).map(drop)
}
