//! Meetings over sockets, each on a thread of its own. The library shares out the memory and the processor.

mod connecting;
mod fair_cap;
mod link;
mod lobby;

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use itertools::Itertools;
use meetsync::fact::Key;
use meetsync::{Report, Side};
use meetsync_cli::Address;
use meetsync_cli::api::{ApiError, ErrorCode, MeetRequest, OpenMeeting, PastMeeting};
use parking_lot::Mutex;
use socket2::Socket;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, oneshot};

use super::Node;
pub use connecting::resolve;
use fair_cap::FairCap;
pub use link::Limits;
use link::Link;
pub use lobby::MAX_WAITING;
use lobby::{Caller, Lobby};

const MEETINGS_REMEMBERED: usize = 100;

/// Callers who have proved no key are kept apart, so however many come, they end no meeting under way and
/// stop none that this device dials.
pub struct Meetings {
    strangers: Arc<Lobby>,
    admitted: Mutex<FairCap<Key, Arc<Link>>>,
    dialed: Mutex<Vec<Arc<Link>>>,
    dial_turns: Semaphore,
    /// The latest first.
    past: Mutex<VecDeque<PastMeeting>>,
}

impl Meetings {
    pub fn new(max_meetings: NonZeroUsize) -> Self {
        Self {
            strangers: Arc::new(Lobby::new()),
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
        self.strangers.cut_all();
        self.admitted.lock().entries().for_each(|link| link.cut());
        self.dialed.lock().iter().for_each(|link| link.cut());
    }

    fn admit(&self, link: &Arc<Link>, chain: Vec<Key>) {
        self.strangers.leave(link);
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
        meetings.strangers.leave(&self.link);
        meetings.admitted.lock().leave(|link| *link == self.link);
        meetings.dialed.lock().retain(|link| *link != self.link);
    }
}

/// Takes every call.
pub async fn accept(node: Arc<Node>, listener: TcpListener) {
    loop {
        match listener.accept().await.and_then(|(stream, from)| Ok((connecting::tuned(stream)?, from))) {
            Ok((socket, from)) => drop(answer(&node, socket, from.to_string(), Some(from.ip()))),
            Err(error) => {
                // The usual cause, too many open files, would come straight back.
                tracing::warn!(%error, "could not take a call");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        // Only once its other tasks have run does the lobby know who has spoken, and who has been hung up on.
        tokio::task::yield_now().await;
    }
}

/// Takes a call on a socket that does not block. What it returns is closed when the call has ended.
pub fn answer(node: &Node, socket: Socket, from: String, ip: Option<IpAddr>) -> oneshot::Receiver<()> {
    let (ended, has_ended) = oneshot::channel();
    node.meetings.strangers.enter(Arc::new(Link::new(socket, from, Side::Listener)), ip, ended);
    has_ended
}

/// Meets each caller when its turn comes.
pub async fn meet_callers(node: Arc<Node>) {
    loop {
        let Caller { link, ended, .. } = node.meetings.strangers.next().await;
        let registration = Registration { node: node.clone(), link };
        let started = spawn(move || {
            let _ended = ended;
            let Registration { node, link } = &registration;
            if let Err(error) =
                run_meeting(node, link, Limits::default(), |chain| node.meetings.admit(link, chain))
            {
                tracing::warn!(from = link.address(), %error, "could not meet a caller");
            }
        });
        if let Err(error) = started {
            tracing::warn!(%error, "could not take a call");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Dials a peer and waits for the meeting's end. If the caller stops waiting, the meeting is cut.
pub async fn dial(
    node: Arc<Node>,
    MeetRequest { address, limit_ms }: MeetRequest,
) -> Result<Report, ApiError> {
    let host: Address = address.parse().map_err(|error| ErrorCode::BadRequest.because(error))?;
    let found = connecting::resolve_in_time(&host).await;
    let found =
        found.map_err(|error| ErrorCode::Unreachable.because(format!("cannot find {host}: {error}")))?;
    let limits = Limits { time: limit_ms.map(Duration::from_millis), bytes: None };
    dial_any(&node, &host.to_string(), found, limits).await
}

/// As [`dial`], for a host that has been looked up. It goes through the addresses until a key is proved at one.
pub async fn dial_any(
    node: &Arc<Node>,
    name: &str,
    mut untried: Vec<SocketAddr>,
    limits: Limits,
) -> Result<Report, ApiError> {
    let _turn = node.meetings.dial_turns.acquire().await.map_err(|error| failed(&error))?;
    let mut unproved = None;
    loop {
        let socket = match connecting::connect(&mut untried).await {
            Ok(socket) => socket,
            Err(error) => return unproved.ok_or_else(|| unreachable(name, &untried, &error)),
        };
        let report = dial_over(node, socket, name.into(), limits, IfMeetingAlready::GoOn).await?;
        if report.peer.is_some() {
            return Ok(report);
        }
        unproved = Some(report);
    }
}

fn unreachable(name: &str, tried: &[SocketAddr], error: &io::Error) -> ApiError {
    let (name, tried) = (name.trim(), tried.iter().join(" or "));
    let place = if name == tried { tried } else { format!("{name} at {tried}") };
    ErrorCode::Unreachable
        .because(format!("cannot reach {place}: {error}; see that the peer is in range and serving"))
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
    address: String,
    limits: Limits,
    if_meeting: IfMeetingAlready,
) -> Result<Report, ApiError> {
    let link = Arc::new(Link::new(socket, address, Side::Dialer));
    node.meetings.dialed.lock().push(link.clone());
    let _registration = Registration { node: node.clone(), link: link.clone() };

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
        drop(ended.send(run_meeting(&meeting, &link, limits, admit)));
    })
    .map_err(|error| failed(&error))?;
    Ok(report.await.map_err(|error| failed(&error))??)
}

fn failed(error: &dyn std::error::Error) -> ApiError {
    ErrorCode::Failed.because(format!("the meeting failed: {error}"))
}

/// Runs a meeting to its end.
fn run_meeting(
    node: &Node,
    link: &Link,
    limits: Limits,
    on_admit: impl FnOnce(Vec<Key>),
) -> Result<Report, meetsync::Error> {
    let report = link.carry(node.device.meet(link.side())?, limits, on_admit);
    if report.facts_received > 0 || node.has_unkept_secret() {
        node.keep_credentials();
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
