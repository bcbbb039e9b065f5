//! One meeting's connection, as the rest of the daemon sees it.

use std::io::{ErrorKind, Read};
use std::net::{IpAddr, Shutdown};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use meetsync::fact::Key;
use meetsync::transport::{Driver, Next};
use meetsync::{Fault, Outcome, Report, Session, Side};
use meetsync_cli::api::OpenMeeting;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use socket2::Socket;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// How long to wait for the peer's own hang-up.
const LINGER: Duration = Duration::from_secs(2);
/// Longer than a round trip, even by satellite.
pub const STALL: Duration = Duration::from_secs(3);
/// More than a caller's first messages take.
const MOST_PEEKED: usize = 2048;

/// Where a meeting is cut.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    /// Since link-up.
    pub time: Option<Duration>,
    pub bytes: Option<u64>,
}

/// How far a meeting had got after its last step.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// When this device had answered the peer's first messages.
    pub answered_at: Option<Instant>,
    /// Both ways.
    pub bytes: u64,
    pub may_lack_revocations: bool,
}

pub struct Link {
    /// Non-blocking.
    stream: Socket,
    address: String,
    peer_ip: Option<IpAddr>,
    side: Side,
    up_since: Instant,
    so_far: Mutex<Option<Report>>,
    pub(super) progress: Mutex<Progress>,
    is_interrupted: AtomicBool,
    has_stalled: AtomicBool,
}

impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Link {
    pub fn new(stream: Socket, address: String, side: Side) -> Self {
        Self {
            peer_ip: stream.peer_addr().ok().and_then(|peer| Some(peer.as_socket()?.ip())),
            stream,
            address,
            side,
            up_since: Instant::now(),
            so_far: Mutex::default(),
            progress: Mutex::default(),
            is_interrupted: AtomicBool::new(false),
            has_stalled: AtomicBool::new(false),
        }
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// `None` over Bluetooth.
    pub fn peer_ip(&self) -> Option<IpAddr> {
        self.peer_ip
    }

    pub fn side(&self) -> Side {
        self.side
    }

    /// `None` until the peer has proved its key.
    pub fn describe(&self) -> Option<OpenMeeting> {
        let report = self.so_far.lock().clone().filter(|report| report.peer.is_some())?;
        Some(OpenMeeting { address: self.address.clone(), dialed: self.side == Side::Dialer, report })
    }

    pub fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    /// Whether the peer has said something that this device has not got round to yet.
    pub fn has_unread(&self) -> bool {
        recv(&self.stream, &mut [0], RecvFlags::PEEK).is_ok_and(|(length, _)| length > 0)
    }

    pub fn has_heard_anything(&self) -> bool {
        self.so_far.lock().as_ref().is_some_and(|report| report.bytes_received > 0)
    }

    /// Whether the meeting has ended by a fault of the link, a while after the last whole message came.
    pub fn has_stalled(&self) -> bool {
        self.has_stalled.load(SeqCst)
    }

    /// Waits until what the peer has said `is_enough`, or it has gone. If that cannot be watched, it does not wait.
    #[expect(unsafe_code, reason = "no safe wrapper exists")]
    pub async fn wait_until_said(&self, is_enough: impl Fn(&[u8]) -> bool) {
        // SAFETY: the borrow keeps this same descriptor open for as long as it is registered.
        let Ok(watched) =
            (unsafe { AsyncFd::register_with_interest(self.stream.as_fd(), Interest::READABLE) })
        else {
            return;
        };
        while let Ok(mut event) = watched.readable().await {
            let mut said = [0; MOST_PEEKED];
            let length = recv(&self.stream, &mut said, RecvFlags::PEEK).map_or(0, |(length, _)| length);
            if event.ready().is_read_closed() || is_enough(&said[..length]) {
                return;
            }
            event.clear_ready();
        }
    }

    /// Ends the meeting from another thread.
    pub fn cut(&self) {
        // It fails only if the connection is gone already.
        let _ = self.stream.shutdown(Shutdown::Both);
    }

    /// Cuts it for the sake of another meeting.
    pub fn interrupt(&self) {
        self.is_interrupted.store(true, SeqCst);
        self.cut();
    }

    /// Moves bytes both ways until the session is over, the link goes, or a limit is reached. It calls `on_handed_over`
    /// when the first revocations that the peer lacked have all left, unless the peer has brought facts too.
    pub fn carry(
        &self,
        session: Session,
        limits: Limits,
        on_admit: impl FnOnce(&Session, Vec<Key>),
        on_handed_over: impl FnOnce(&Session),
    ) -> Report {
        let (mut on_admit, mut on_handed_over) = (Some(on_admit), Some(on_handed_over));
        let mut heard_before_handing_over = None;
        let (mut bytes_heard, mut last_heard) = (0, Instant::now());
        let limit = limits.time.map(|limit| limit.saturating_sub(self.up_since.elapsed()));
        let watch = |session: &Session| {
            if on_admit.is_some()
                && let Some(chain) = session.peer_chain()
                && let Some(on_admit) = on_admit.take()
            {
                on_admit(session, chain);
            }
            let report = session.report();
            if report.bytes_received > bytes_heard {
                (bytes_heard, last_heard) = (report.bytes_received, Instant::now());
            }
            *self.progress.lock() = Progress {
                answered_at: self.progress().answered_at.or((bytes_heard > 0).then_some(last_heard)),
                bytes: report.bytes_received + report.bytes_sent,
                may_lack_revocations: session.may_lack_revocations(),
            };
            let (is_under_way, has_brought_facts) = (session.is_handing_over(), report.facts_received > 0);
            *self.so_far.lock() = Some(report);
            // Revocations that the peer brings come ahead of its answer to ours.
            if is_under_way {
                heard_before_handing_over.get_or_insert(bytes_heard);
            } else if heard_before_handing_over.is_some_and(|before| before < bytes_heard)
                && let Some(on_handed_over) = on_handed_over.take().filter(|_| !has_brought_facts)
            {
                on_handed_over(session);
            }
        };
        let driver = Driver::new(session, limit).with_byte_limit(limits.bytes);
        let mut report = driver.run_by_frames(&self.stream, watch, |bytes| self.set_low_water(bytes));
        self.has_stalled.store(report.fault == Some(Fault::Link) && last_heard.elapsed() >= STALL, SeqCst);
        if self.is_interrupted.load(SeqCst) && report.fault == Some(Fault::Link) {
            report.reason = Some(Next::HANG_UP_REASON.into());
        }
        if report.outcome == Outcome::Cut {
            self.cut();
        }
        report
    }

    /// If the socket has no such option, the meeting only wakes more often.
    #[expect(unsafe_code, reason = "no safe wrapper exists")]
    fn set_low_water(&self, bytes: u16) {
        let (socket, bytes) = (self.stream.as_raw_fd(), libc::c_int::from(bytes));
        let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
        // SAFETY: it reads one integer, which outlives the call.
        unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) };
    }

    /// Closing with bytes unread would reset the connection, and could destroy the last ones sent. Waiting
    /// for the peer's hang-up also means that, once this returns, it has acted on all that it was told.
    pub fn hang_up(&self) {
        let _ = self.stream.shutdown(Shutdown::Write);
        let deadline = Instant::now() + LINGER;
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            match (&self.stream).read(&mut [0; 4096]) {
                Ok(1..) => {}
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                    let left = Timespec::try_from(left).unwrap_or_default();
                    let _ = poll(&mut [PollFd::new(&self.stream, PollFlags::IN)], Some(&left));
                }
                Ok(0) | Err(_) => return,
            }
        }
    }
}
