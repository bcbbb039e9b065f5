//! The I/O loop that carries a meeting over a stream. It decides when to write and when to read, and runs the
//! session's worker beside that.

use std::io::{self, ErrorKind, Read, Write};
use std::task::Waker;
use std::time::Duration;

use super::threads::WorkerThreads;
use crate::device::Session;
use crate::meeting::{Fault, Outcome, Report};
use crate::platform::phase::phase;

/// Without workers, all the facts in one read share one commit, so the larger the read, the faster a backlog goes.
const MAX_READ_BYTES: u64 = 256 << 10;
/// Reading into an empty buffer would begin with several tiny reads.
const LEAST_READ_BYTES: usize = 4 << 10;
/// The most that a peer which has not been admitted can make this device buffer.
const MAX_STRANGER_READ_BYTES: u64 = 16 << 10;
/// Enough steps to announce, read the peer's first messages, answer them and take their revocations.
const OPENING_STEPS: usize = 6;

/// Moves one session's bytes both ways, until it is over or the link goes down.
///
/// The stream must be non-blocking, and return [`ErrorKind::WouldBlock`] when it cannot go on. It should
/// buffer little, since a revocation cannot overtake what is already queued.
pub struct Driver {
    workers: Option<WorkerThreads>,
    session: Session,
    deadline: Option<Duration>,
    /// How many more may be read or written.
    bytes_left: u64,
    unsent: Vec<u8>,
    /// The start of a frame. A radio brings one in many packets, and the session can do nothing until the last.
    received: Vec<u8>,
    has_said_all: bool,
    // The two directions can fail apart: a peer that has hung up may have left bytes worth reading.
    reading: bool,
    writing: bool,
    /// Whether the next step reads before it writes.
    reads_first: bool,
    writes_until: Duration,
}

/// What to do after [`Driver::step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DriverStep {
    /// Step again at once.
    Again,
    /// Step again when the stream can be read or written, as far as each is asked for, or after `time`.
    Wait {
        /// Whether to wake when the stream can be read.
        read: bool,
        /// Whether to wake when it can be written.
        write: bool,
        /// The longest to wait.
        time: Duration,
    },
    /// Finish the session. If the meeting turns out cut, this is why.
    Over(&'static str),
}

impl Driver {
    /// The meeting is cut once `limit` has passed from now.
    pub fn new(session: Session, limit: Option<Duration>) -> Self {
        Self {
            deadline: limit.map(|limit| session.now().saturating_add(limit)),
            bytes_left: u64::MAX,
            workers: None,
            session,
            unsent: Vec::new(),
            received: Vec::new(),
            has_said_all: false,
            reading: true,
            writing: true,
            reads_first: false,
            writes_until: Duration::ZERO,
        }
    }

    /// The meeting is cut once so many bytes have been read and written, as
    /// [`Schedule::byte_limit`](super::Schedule::byte_limit) asks for on a metered link.
    #[must_use]
    pub fn with_byte_limit(mut self, limit: Option<u64>) -> Self {
        self.bytes_left = limit.unwrap_or(u64::MAX);
        self
    }

    /// Checks and commits the peer's facts on threads of its own, so that [`step`](Self::step) goes on serving the link
    /// meanwhile. They end with the driver. Whenever they wake `waker`, stop waiting and step again.
    ///
    /// [`run`](Self::run) does this by itself.
    #[must_use]
    pub fn with_workers(mut self, waker: Waker) -> Self {
        if !self.session.is_inherited() {
            self.workers = None;
            self.workers = Some(WorkerThreads::new(self.session.worker(), waker));
        }
        self
    }

    /// Runs the meeting to its end on this thread, over a socket that is set not to block. `watch` is called
    /// after each step, or after a few on a busy device. To cut the meeting from another thread, shut the socket down.
    ///
    /// Closing a socket can destroy the last bytes sent, so afterwards wait a moment for the peer to close it.
    #[cfg(unix)]
    pub fn run<S>(self, socket: S, watch: impl FnMut(&Session)) -> Report
    where
        S: Read + Write + std::os::fd::AsFd,
    {
        self.run_by_frames(socket, watch, |_| {})
    }

    /// As [`run`](Self::run), with fewer wake-ups on a link of small packets. `set_low_water` is told how many bytes must
    /// wait in the socket before it is worth reading, as the socket option `SO_RCVLOWAT` takes it. The last call says 1.
    #[cfg(unix)]
    pub fn run_by_frames<S>(
        mut self,
        mut socket: S,
        watch: impl FnMut(&Session),
        mut set_low_water: impl FnMut(u16),
    ) -> Report
    where
        S: Read + Write + std::os::fd::AsFd,
    {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};
        /// Keeps a timeout within what `poll` takes on every system.
        const LONGEST_WAIT: Duration = Duration::from_secs(3600);
        /// A socket's buffer holds far more, so the peer is never held back.
        const HIGHEST_LOW_WATER: usize = 4 << 10;
        /// How soon to look for the workers' results while the process has no file descriptor left for the bell.
        const WAIT_WITHOUT_BELL: Duration = Duration::from_millis(5);

        let (bell, mut ear) = (std::sync::Arc::<super::bell::Bell>::default(), None);
        self = self.with_workers(bell.clone().into());
        let mut low_water = 1;
        let report = self.run_with(&mut socket, watch, |socket, read, write, time, has_workers| {
            if has_workers && ear.is_none() {
                ear = bell.listen().ok();
            }
            let longest = if has_workers && ear.is_none() { WAIT_WITHOUT_BELL } else { LONGEST_WAIT };
            let awaited = read.unwrap_or(low_water).clamp(1, HIGHEST_LOW_WATER);
            if std::mem::replace(&mut low_water, awaited) != awaited {
                set_low_water(awaited as u16);
            }
            let mut interest = PollFlags::empty();
            interest.set(PollFlags::IN, read.is_some());
            interest.set(PollFlags::OUT, write);
            let timeout = Timespec::try_from(time.min(longest)).expect("an hour fits");
            let mut watched = Vec::from_iter(ear.iter().map(|ear| PollFd::new(ear, PollFlags::IN)));
            watched.push(PollFd::new(socket, interest));
            // If it fails, the next step finds out what is wrong with the socket.
            let _ = poll(&mut watched, Some(&timeout));
            if let Some(ear) = ear.as_ref().filter(|_| !watched[0].revents().is_empty()) {
                ear.silence();
            }
        });
        if low_water != 1 {
            set_low_water(1);
        }
        report
    }

    /// For a transport with its own way of waiting. It reads and writes at most once, and may wait for the disk.
    pub fn step(&mut self, stream: &mut (impl Read + Write)) -> DriverStep {
        // Not even a read: the parent may share the stream.
        if self.session.is_inherited() {
            return DriverStep::Over("another process began it");
        }
        self.step_once(stream, false)
    }

    /// Takes the steps of the opening in one turn. In a crowd, the wait for a turn is far longer than any of them.
    fn open(&mut self, stream: &mut (impl Read + Write)) -> DriverStep {
        let (_turn, mut has_read) = (self.session.keep_turn(), false);
        for _ in 0..OPENING_STEPS {
            has_read |= self.reads_first;
            match self.step_once(stream, true) {
                step if self.session.is_admitted() => return step,
                DriverStep::Again => {}
                // The peer's first messages may have come during that wait.
                DriverStep::Wait { .. } if !has_read => {}
                step => return step,
            }
        }
        DriverStep::Again
    }

    /// Takes a step in one turn. If it had to wait for that turn, it takes as many steps as fit.
    fn work(&mut self, stream: &mut (impl Read + Write)) -> DriverStep {
        let _turn = self.session.keep_turn();
        loop {
            let step = self.step_once(stream, false);
            if step != DriverStep::Again || !self.session.has_time_left_in_turn() {
                return step;
            }
        }
    }

    fn step_once(&mut self, stream: &mut (impl Read + Write), is_opening: bool) -> DriverStep {
        let mut is_mid_frame = false;
        if self.reads_first {
            let began = self.session.now();
            is_mid_frame = self.receive(stream);
            // Answering may take as long as reading did. With one answer for each read, a peer on a fast link
            // would send one span's facts at a time, and small commits cost more for each fact.
            let now = self.session.now();
            self.writes_until = now + now.saturating_sub(began);
            // A listener can then give this caller's place to the next, before the slow work of answering.
            if is_opening && self.session.is_admitted() {
                self.reads_first = false;
                return DriverStep::Again;
            }
        }
        let has_results = self.tend_workers();
        let said_all = (is_mid_frame && self.has_said_all && !has_results) || self.send(stream);
        // Handling a message may have queued work too.
        let said_all = !self.tend_workers() && said_all;
        self.has_said_all = said_all;
        let (now, time_left) = (self.session.now(), self.session.time_left());
        let left = self.deadline.map_or(Duration::MAX, |deadline| deadline.saturating_sub(now));
        if time_left.is_zero() {
            return DriverStep::Over("the peer fell silent");
        }
        if self.bytes_left == 0 {
            return DriverStep::Over("it had moved as many bytes as it may");
        }
        if said_all && (self.session.is_over() || !self.reading) {
            return DriverStep::Over("the link went down");
        }
        if left.is_zero() {
            return DriverStep::Over("its time was up");
        }
        // If there is more to send and the stream can take it, do not wait.
        let waits = said_all || !self.unsent.is_empty();
        self.reads_first = waits || now >= self.writes_until;
        if waits {
            let time = left.min(time_left).min(self.session.time_to_collect());
            DriverStep::Wait { read: self.reading, write: !self.unsent.is_empty(), time }
        } else {
            DriverStep::Again
        }
    }

    /// The meeting, to ask how it stands.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// The meeting, to finish it. It has been given all that was read, so bytes that were not can follow.
    pub fn into_session(mut self) -> Session {
        self.workers = None;
        if !self.received.is_empty() {
            self.session.receive(&self.received);
        }
        self.session
    }

    /// `wait` gets what a [`DriverStep::Wait`] has, and for a read how many bytes the frame that has begun still needs.
    /// Its last argument says whether a worker has started, which may wake it.
    pub(super) fn run_with<S: Read + Write>(
        mut self,
        stream: &mut S,
        mut watch: impl FnMut(&Session),
        mut wait: impl FnMut(&S, Option<usize>, bool, Duration, bool),
    ) -> Report {
        let _phase = phase!("meeting");
        let why_ended = loop {
            let step = match self.session.is_admitted() {
                true => self.work(stream),
                false if self.session.is_inherited() => self.step(stream),
                false => self.open(stream),
            };
            watch(&self.session);
            match step {
                DriverStep::Again => {}
                DriverStep::Wait { read, write, time } => {
                    let awaited = || self.session.bytes_awaited().saturating_sub(self.received.len());
                    let has_workers = self.workers.as_ref().is_some_and(WorkerThreads::have_started);
                    let _phase = phase!("link");
                    wait(stream, read.then(awaited), write, time, has_workers)
                }
                DriverStep::Over(why) => break why,
            }
        };
        self.workers = None;
        let mut report = self.session.finish();
        if self.bytes_left == 0 {
            report.bytes_sent = report.bytes_sent.saturating_sub(self.unsent.len() as u64);
            report.bytes_received += self.received.len() as u64;
        }
        // A meeting that has a reason of its own was not cut by the link.
        if matches!(report.outcome, Outcome::Cut | Outcome::Partial) && report.reason.is_none() {
            report.reason = Some(why_ended.into());
            report.fault.get_or_insert(Fault::Link);
        }
        report
    }

    /// Starts the workers that are needed, and takes back their results. Returns whether there were any.
    fn tend_workers(&mut self) -> bool {
        if self.workers.take_if(|workers| !workers.start_enough()).is_some() {
            // The session does the work itself from now on, beginning with what is queued.
            self.session.receive(&[]);
            return true;
        }
        self.session.collect()
    }

    /// Writes one piece, or what is left of it. Returns whether there is nothing to write for now.
    fn send(&mut self, stream: &mut impl Write) -> bool {
        // An empty write would look like a broken link, and the piece would count as sent.
        if self.bytes_left == 0 {
            return true;
        }
        if self.writing && self.unsent.is_empty() {
            self.unsent = self.session.transmit().unwrap_or_default();
        }
        if self.unsent.is_empty() {
            return true;
        }
        match stream.write(&self.unsent[..self.bytes_left.min(self.unsent.len() as u64) as usize]) {
            Ok(written @ 1..) => {
                self.unsent.drain(..written);
                self.bytes_left -= written as u64;
            }
            Err(error) if is_transient(&error) => {}
            Ok(0) | Err(_) => (self.writing, self.unsent) = (false, Vec::new()),
        }
        false
    }

    /// Passes all that has arrived to the session in one call, unless a frame is still incomplete. Returns
    /// whether more of such a frame arrived.
    fn receive(&mut self, stream: &mut impl Read) -> bool {
        if !self.reading {
            return false;
        }
        let most = if self.session.is_admitted() { MAX_READ_BYTES } else { MAX_STRANGER_READ_BYTES };
        let (most, before) = (most.min(self.bytes_left), self.received.len());
        self.received.reserve(LEAST_READ_BYTES);
        self.reading = match stream.take(most).read_to_end(&mut self.received) {
            Ok(read) => read as u64 == most,
            Err(error) => is_transient(&error),
        };
        self.bytes_left -= (self.received.len() - before) as u64;
        if self.reading && self.received.len() < self.session.bytes_awaited() {
            return self.received.len() > before;
        }
        if !self.received.is_empty() {
            self.session.receive(&std::mem::take(&mut self.received));
        }
        false
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
