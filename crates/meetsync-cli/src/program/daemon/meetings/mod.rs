//! Meetings over sockets, each on a thread of its own. The library shares out the memory and the processor.

mod connecting;
mod displaced;
mod fair_cap;
mod link;
mod lobby;
mod queue;
mod segments;
mod turns;

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use itertools::Itertools;
use meetsync::fact::Key;
use meetsync::transport::Schedule;
use meetsync::{Report, Session, Side};
use meetsync_cli::Address;
use meetsync_cli::api::{ApiError, ErrorCode, MeetRequest, OpenMeeting, PastMeeting, ProblemKind};
use parking_lot::Mutex;
use socket2::Socket;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use super::{Node, descriptors};
pub use connecting::resolve;
use fair_cap::FairCap;
use link::Link;
pub use link::{Limits, STALL};
pub use lobby::MAX_WAITING;
use lobby::{Caller, Lobby};
use queue::Queue;
use segments::{StalledCalls, StalledHosts};
use turns::{Turn, Turns};

const MEETINGS_REMEMBERED: usize = 100;
/// This many callers are served beyond `max_meetings`, each in the place of a meeting that is then to end soon.
const FURTHER_PLACES: usize = 64;
/// More than the crowd that a depot is built for.
const MOST_IN_QUEUE: usize = 512;
/// Among more than `max_meetings` callers, each adds this to the meetings' memory. It is enough for a crate of 500.
const BYTES_WHILE_SERVED: usize = 1 << 20;
const BYTES_WHILE_WAITING: usize = 128 << 10;
/// The meetings' own memory is enough for so many callers in their handshakes. Each further one adds what it holds.
const HANDSHAKES_PAID_FOR: usize = 200;
const BYTES_IN_HANDSHAKE: usize = 96 << 10;
const CALLS_CURE: &str =
    "Raise the daemon's limits on open files, threads or memory, or lower `max_meetings`.";

/// Callers who have proved no key are kept apart, so however many come, they end no meeting under way and
/// stop none that this device dials.
pub struct Meetings {
    strangers: Arc<Lobby>,
    max_meetings: usize,
    queue: Arc<Queue<Arc<Link>>>,
    admitted: Mutex<FairCap<Key, Arc<Link>>>,
    dialed: Mutex<Vec<(Dialed, Arc<Link>)>>,
    dial_turns: Turns,
    stalled: StalledHosts,
    pub stalled_calls: StalledCalls,
    /// The latest first.
    past: Mutex<VecDeque<PastMeeting>>,
}

impl Meetings {
    pub fn new(max_meetings: NonZeroUsize) -> Self {
        // With 1,024 descriptors, the admitted callers' sockets take half, and the workers of those that are served a quarter.
        let most_waiting = MOST_IN_QUEUE.min(descriptors::limit() / 8 * 3);
        let queue = Arc::new(Queue::new(max_meetings.get().saturating_add(FURTHER_PLACES), most_waiting));
        Self {
            strangers: Arc::new(Lobby::new(queue.clone())),
            max_meetings: max_meetings.get(),
            queue,
            admitted: Mutex::new(FairCap::new(max_meetings.get())),
            dialed: Mutex::default(),
            dial_turns: Turns::new(max_meetings),
            stalled: StalledHosts::default(),
            stalled_calls: StalledCalls::default(),
            past: Mutex::default(),
        }
    }

    /// The meetings under way, strangers aside.
    pub fn open(&self) -> Vec<OpenMeeting> {
        self.links().iter().filter_map(|link| link.describe()).collect()
    }

    fn links(&self) -> Vec<Arc<Link>> {
        let mut links = self.dialed.lock().iter().map(|(_, link)| link.clone()).collect_vec();
        links.extend(self.admitted.lock().entries().cloned());
        links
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
        self.queue.waiting().iter().for_each(|link| link.cut());
        self.admitted.lock().entries().for_each(|link| link.cut());
        self.dialed.lock().iter().for_each(|(_, link)| link.cut());
    }

    /// Ends the meeting that the schedule has dialed at an address.
    pub fn interrupt(&self, address: &str) {
        for (dialed, link) in self.dialed.lock().iter() {
            if *dialed != Dialed::OnRequest && link.address() == address {
                link.interrupt();
            }
        }
    }

    fn memory_for_crowd(&self) -> usize {
        let [served, waiting] = self.queue.callers();
        let for_handshakes =
            self.strangers.places_held().saturating_sub(HANDSHAKES_PAID_FOR) * BYTES_IN_HANDSHAKE;
        // The first of a crowd are at work before the rest have been admitted.
        if served + self.strangers.callers() > self.max_meetings {
            for_handshakes + served * BYTES_WHILE_SERVED + waiting * BYTES_WHILE_WAITING
        } else {
            for_handshakes
        }
    }

    /// It returns once the caller is to be served, or has been cut.
    fn admit(&self, link: &Arc<Link>, session: &Session, chain: Vec<Key>) {
        self.strangers.leave(link);
        session.extend_memory(self.memory_for_crowd());
        if !self.queue.wait_for_place(chain.clone(), link) {
            return link.interrupt();
        }
        self.serve(link, session, chain);
    }

    /// Lets a caller that has had nothing yet go first. It returns once this one is to go on, or has been cut.
    fn step_back(&self, link: &Arc<Link>, session: &Session) {
        let Some(chain) = session.peer_chain() else { return };
        if !self.queue.step_back(link) {
            return;
        }
        self.admitted.lock().leave(|other| other == link);
        self.strangers.leave(link);
        if !self.queue.wait_in_line(link) {
            return link.interrupt();
        }
        self.serve(link, session, chain);
    }

    fn serve(&self, link: &Arc<Link>, session: &Session, chain: Vec<Key>) {
        session.extend_memory(self.memory_for_crowd());
        // It stays locked, so that a displaced meeting which ends just now is not left among those that are leaving.
        let mut admitted = self.admitted.lock();
        if let Some(displaced) = admitted.enter(chain, link.clone()) {
            tracing::warn!(address = displaced.address(), "too many meetings at once; cutting one soon");
            self.strangers.displace(displaced);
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
        meetings.admitted.lock().leave(|link| *link == self.link);
        meetings.strangers.leave(&self.link);
        meetings.queue.leave(&self.link);
        meetings.dialed.lock().retain(|(_, link)| *link != self.link);
    }
}

/// Takes every call.
pub async fn accept(node: Arc<Node>, listener: TcpListener) {
    loop {
        let call = listener.accept().await.and_then(|(stream, from)| Ok((connecting::tuned(stream)?, from)));
        node.problems.track(ProblemKind::Listening, &call, "This device could not take a call", CALLS_CURE);
        match call {
            Ok((socket, from)) => drop(answer(&node, socket, from.to_string(), Some(from.ip()))),
            // The usual cause, too many open files, would come straight back.
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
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
            // A failure is among the device's problems.
            let admit = |session: &Session, chain| node.meetings.admit(link, session, chain);
            _ = run_meeting(node, link, Limits::default(), admit, |session| {
                node.meetings.step_back(link, session)
            });
        });
        if started.is_err() {
            node.problems.track(
                ProblemKind::Listening,
                &started,
                "This device could not take a call",
                CALLS_CURE,
            );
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
    dial_any(&node, &host.to_string(), found, limits, Dialed::OnRequest).await
}

/// As [`dial`], for a host that has been looked up. It goes through the addresses until a key is proved at one.
pub async fn dial_any(
    node: &Arc<Node>,
    name: &str,
    mut untried: Vec<SocketAddr>,
    limits: Limits,
    dialed: Dialed,
) -> Result<Report, ApiError> {
    let mut unproved = None;
    loop {
        let (socket, turn) = match connect_in_turn(node, name, &mut untried, dialed).await {
            Ok(connected) => connected,
            Err(error) => return unproved.ok_or_else(|| unreachable(name, &untried, &error)),
        };
        let link = Arc::new(Link::new(socket, name.into(), Side::Dialer));
        let report = tokio::select! {
            report = meet_dialed(node, link.clone(), limits, dialed) => report?,
            never = node.meetings.dial_turns.hold(turn, dialed, &link) => match never {},
        };
        if let Some(host) = link.peer_ip().filter(|_| link.has_stalled()) {
            node.meetings.stalled.add(host);
        }
        if report.peer.is_some() {
            return Ok(report);
        }
        unproved = Some(report);
    }
}

/// Only a peer that answers takes a turn, so absent ones hold up nobody.
async fn connect_in_turn<'a>(
    node: &'a Node,
    name: &str,
    untried: &mut Vec<SocketAddr>,
    dialed: Dialed,
) -> io::Result<(Socket, Turn<'a>)> {
    let (turns, addresses) = (&node.meetings.dial_turns, untried.clone());
    let socket = {
        let _turn = turns.to_connect().await;
        connecting::connect(untried, &node.meetings.stalled).await?
    };
    if let Some(turn) = turns.to_meet_now(dialed) {
        return Ok((socket, turn));
    }
    // The peer would give up on a caller that says nothing.
    drop(socket);
    *untried = addresses;
    dialed.tell_schedule(node, |schedule| schedule.set_awaiting_turn(name, true));
    let turn = turns.to_meet(dialed).await;
    dialed.tell_schedule(node, |schedule| schedule.set_awaiting_turn(name, false));
    Ok((connecting::connect(untried, &node.meetings.stalled).await?, turn))
}

fn unreachable(name: &str, tried: &[SocketAddr], error: &io::Error) -> ApiError {
    let (name, tried) = (name.trim(), tried.iter().join(" or "));
    let place = if name == tried { tried } else { format!("{name} at {tried}") };
    ErrorCode::Unreachable
        .because(format!("cannot reach {place}: {error}; see that the peer is in range and serving"))
}

/// Why a peer is dialed. All but the first are the schedule's tries, and go by the name that it has for the address.
#[derive(Clone, Copy, PartialEq)]
pub enum Dialed {
    OnRequest,
    Listed,
    Found,
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    Heard,
}

impl Dialed {
    fn tell_schedule(self, node: &Node, change: impl FnOnce(&mut Schedule)) {
        if self != Self::OnRequest {
            node.peers.reschedule(change);
        }
    }
}

/// As [`dial`], on a socket that is connected already and does not block.
#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
pub async fn dial_over(
    node: &Arc<Node>,
    socket: Socket,
    address: String,
    limits: Limits,
    dialed: Dialed,
) -> Result<Report, ApiError> {
    meet_dialed(node, Arc::new(Link::new(socket, address, Side::Dialer)), limits, dialed).await
}

async fn meet_dialed(
    node: &Arc<Node>,
    link: Arc<Link>,
    limits: Limits,
    dialed: Dialed,
) -> Result<Report, ApiError> {
    node.meetings.dialed.lock().push((dialed, link.clone()));
    let _registration = Registration { node: node.clone(), link: link.clone() };

    let (ended, report) = oneshot::channel();
    let meeting = node.clone();
    spawn(move || {
        let admit = |_: &Session, chain: Vec<Key>| {
            dialed.tell_schedule(&meeting, |schedule| schedule.admitted(link.address()));
            if matches!(dialed, Dialed::Heard) {
                keep_one_meeting(&meeting, &link, chain.last());
            }
        };
        drop(ended.send(run_meeting(&meeting, &link, limits, admit, |_| {})));
    })
    .map_err(|error| failed(&error))?;
    Ok(report.await.map_err(|error| failed(&error))??)
}

/// Two meetings with one peer would send the same facts, and a radio has no time for that.
fn keep_one_meeting(node: &Node, new: &Arc<Link>, peer: Option<&Key>) {
    for link in node.meetings.links().iter().filter(|link| *link != new) {
        match link.describe().filter(|other| other.report.peer.as_ref() == peer) {
            Some(other) if node.peers.replaces(new.address(), &other.report) => link.interrupt(),
            Some(_) => new.cut(),
            None => {}
        }
    }
}

fn failed(error: &dyn std::error::Error) -> ApiError {
    ErrorCode::Failed.because(format!("the meeting failed: {error}"))
}

/// Runs a meeting to its end.
fn run_meeting(
    node: &Node,
    link: &Link,
    limits: Limits,
    on_admit: impl FnOnce(&Session, Vec<Key>),
    on_handed_over: impl FnOnce(&Session),
) -> Result<Report, meetsync::Error> {
    let session = node.device.meet(link.side());
    let cure = "See to that cause. This ends with the next meeting that begins.";
    node.problems.track(ProblemKind::Meetings, &session, "This device cannot begin a meeting", cure);
    let session = session?;
    if link.side() == Side::Listener {
        session.extend_memory(node.meetings.memory_for_crowd());
    }
    let report = link.carry(session, limits, on_admit, on_handed_over);
    if link.side() == Side::Listener && link.peer_ip().is_some() {
        node.meetings.stalled_calls.note(link.has_stalled(), report.peer.is_some());
    }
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

#[cfg(test)]
mod tests {
    use socket2::{Domain, Type};

    use super::*;

    #[tokio::test]
    async fn callers_in_their_handshakes_count_towards_a_crowd() {
        let meetings = Meetings::new(4.try_into().unwrap());
        let call = || {
            let socket = Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
            Arc::new(Link::new(socket, String::new(), Side::Listener))
        };
        (0..4).for_each(|key| assert!(meetings.queue.wait_for_place(vec![Key([key; 32])], &call())));
        assert_eq!(meetings.memory_for_crowd(), 0);
        meetings.strangers.enter(call(), None, oneshot::channel().0);
        assert_eq!(meetings.memory_for_crowd(), 4 * BYTES_WHILE_SERVED);
    }
}
