//! Carries one session's bytes over one TCP connection.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use meetsync::device::Session;
use meetsync::fact::Key;
use meetsync::meeting::{Outcome, Report, Side};
use meetsync_cli::api::OpenMeeting;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// All the facts in one read share one commit, so the larger the read, the faster a backlog goes. An honest peer
/// has about this much in flight at most.
const MAX_READ_BYTES: u64 = 256 << 10;
/// What a peer that has proved nothing can make this device hold.
const MAX_STRANGER_READ_BYTES: u64 = 16 << 10;
/// How long to wait for the peer's own hang-up.
const LINGER: Duration = Duration::from_secs(2);
/// Keeps a timeout within what `poll` takes on every system.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

pub struct Link {
    /// Non-blocking.
    stream: TcpStream,
    address: String,
    side: Side,
    up_since: Instant,
    so_far: Mutex<Option<Report>>,
}

impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Link {
    pub fn new(stream: TcpStream, address: String, side: Side) -> Self {
        if let Err(error) = tune(&stream) {
            tracing::debug!(address, %error, "could not tune a connection");
        }
        Self { stream, address, side, up_since: Instant::now(), so_far: Mutex::default() }
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn side(&self) -> Side {
        self.side
    }

    /// `None` until the peer has proved its key.
    pub fn describe(&self) -> Option<OpenMeeting> {
        let report = self.so_far.lock().clone().filter(|report| report.peer.is_some())?;
        Some(OpenMeeting { address: self.address.clone(), dialed: self.side == Side::Dialer, report })
    }

    /// Ends the meeting from another thread.
    pub fn cut(&self) {
        // It fails only if the connection is gone already.
        let _ = self.stream.shutdown(Shutdown::Both);
    }

    /// Moves bytes both ways until the session is over, the link goes, or `limit` has passed since link-up.
    pub fn carry(
        &self,
        mut session: Session,
        mut limit: Option<Duration>,
        on_admit: impl FnOnce(Key) -> Option<Duration>,
    ) -> Report {
        let mut on_admit = Some(on_admit);
        let mut flow = Flow { stream: &self.stream, unsent: Vec::new(), reading: true, writing: true };
        let mut talks_until = Instant::now();
        let why_ended = loop {
            let said_all = flow.send(&mut session);
            let so_far = session.report();
            if let Some(peer) = so_far.peer.filter(|_| session.is_admitted())
                && let Some(on_admit) = on_admit.take()
            {
                limit = on_admit(peer);
            }
            *self.so_far.lock() = Some(so_far);

            if said_all && (session.is_over() || !flow.reading) {
                break "the link went down";
            }
            let left = limit.map_or(Duration::MAX, |limit| limit.saturating_sub(self.up_since.elapsed()));
            if left.is_zero() {
                break "its time was up";
            }
            if session.patience().is_zero() {
                break "the peer fell silent";
            }
            // With more to say and room to say it, only look at what has come.
            let waits = said_all || !flow.unsent.is_empty();
            if !waits && Instant::now() < talks_until {
                continue;
            }
            if !waits || wait(&self.stream, flow.interest(), left.min(session.patience())) {
                let began = Instant::now();
                flow.receive(&mut session);
                // Answering may take as long as reading did. With one answer for each read, a peer on a fast link
                // would send one span's facts at a time, and small commits cost more for each fact.
                talks_until = Instant::now() + began.elapsed();
            }
        };
        let mut report = session.finish();
        if report.outcome == Outcome::Cut {
            report.reason.get_or_insert_with(|| why_ended.into());
            self.cut();
        }
        report
    }

    /// Closing with bytes unread would reset the connection, and could destroy the last ones sent. Waiting
    /// for the peer's hang-up also means that, once this returns, it has acted on all that it was told.
    pub fn hang_up(&self) {
        let _ = self.stream.shutdown(Shutdown::Write);
        let deadline = Instant::now() + LINGER;
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            match (&self.stream).read(&mut [0; 4096]) {
                Ok(1..) => {}
                Err(error) if is_transient(&error) => drop(wait(&self.stream, PollFlags::IN, left)),
                Ok(0) | Err(_) => return,
            }
        }
    }
}

/// The two directions, which can fail apart: a peer that has hung up may have left bytes worth reading.
struct Flow<'a> {
    stream: &'a TcpStream,
    unsent: Vec<u8>,
    reading: bool,
    writing: bool,
}

impl Flow<'_> {
    /// Writes one piece, or what is left of it. Returns whether there is nothing to write for now.
    fn send(&mut self, session: &mut Session) -> bool {
        if self.writing && self.unsent.is_empty() {
            self.unsent = session.transmit().unwrap_or_default();
        }
        if self.unsent.is_empty() {
            return true;
        }
        match self.stream.write(&self.unsent) {
            Ok(written) => drop(self.unsent.drain(..written)),
            Err(error) if is_transient(&error) => {}
            Err(_) => (self.writing, self.unsent) = (false, Vec::new()),
        }
        false
    }

    /// Hands over all that has come, in one call.
    fn receive(&mut self, session: &mut Session) {
        if !self.reading {
            return;
        }
        let most = if session.is_admitted() { MAX_READ_BYTES } else { MAX_STRANGER_READ_BYTES };
        let mut bytes = Vec::new();
        self.reading = match self.stream.take(most).read_to_end(&mut bytes) {
            Ok(read) => read as u64 == most,
            Err(error) => is_transient(&error),
        };
        if !bytes.is_empty() {
            session.receive(&bytes);
        }
    }

    fn interest(&self) -> PollFlags {
        let mut interest = PollFlags::empty();
        interest.set(PollFlags::IN, self.reading);
        interest.set(PollFlags::OUT, !self.unsent.is_empty());
        interest
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    // What waits in the kernel can no longer be overtaken by a revocation, so little may wait there.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(16 << 10)?;
    stream.set_nodelay(true)
}

/// Returns whether anything happened in that time.
fn wait(stream: &TcpStream, interest: PollFlags, time: Duration) -> bool {
    let timeout = Timespec::try_from(time.min(LONGEST_WAIT)).unwrap_or_default();
    poll(&mut [PollFd::new(stream, interest)], Some(&timeout)) != Ok(0)
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
