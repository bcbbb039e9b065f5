//! A meeting in packets.
//!
//! A radio hands over a packet at a time, on a thread that must not wait for a disk. So `receive` only queues,
//! and `next_packet` does the work: it steps the library's driver, whose workers check and commit beside it.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::{Arc, Weak};
use std::task::Wake;
use std::time::Duration;

use meetsync::platform::Process;
use meetsync::transport::{Driver, DriverStep, Next};
use meetsync::{CallerError, Fault, Outcome, Report, Session};
use parking_lot::{Condvar, Mutex};

/// Several times what an honest peer sends before it waits for an answer.
const MAX_QUEUED_BYTES: usize = 8 << 20;
const MOVED: &str = "it has moved to another link";

/// One side of a meeting, over a link that delivers every byte, in order.
///
/// Give `receive` whatever arrives. On a thread that may block, send what `next_packet` gives until it gives
/// nothing or the link fails, and then call `finish`.
#[derive(uniffi::Object)]
pub struct Meeting {
    /// In any other process it counts as over.
    opener: Process,
    packet_bytes: usize,
    /// Taken before the other locks. Empty once the meeting is finished, which lets go of the store.
    running: Mutex<Option<Running>>,
    input: Arc<Input>,
    /// A copy, so that looking at it waits for no commit.
    report: Mutex<Report>,
    /// See [`Meeting::take_over_from`].
    slower: Mutex<Weak<Meeting>>,
}

struct Running {
    driver: Driver,
    /// Why the driver stopped, once it has.
    why_over: Option<&'static str>,
    on_admit: Option<Box<dyn FnOnce() + Send>>,
}

/// What `next_packet` waits for.
#[derive(Default)]
struct Input {
    inbox: Mutex<Inbox>,
    arrived: Condvar,
}

impl Wake for Input {
    fn wake(self: Arc<Self>) {
        self.inbox.lock().is_woken = true;
        self.arrived.notify_all();
    }
}

#[derive(Default)]
struct Inbox {
    /// The driver's workers have finished something.
    is_woken: bool,
    bytes: VecDeque<u8>,
    /// Why no more will come.
    ended: Option<&'static str>,
}

impl Meeting {
    pub(crate) fn new(session: Session, packet_bytes: usize, byte_limit: Option<u64>) -> Self {
        let input = Arc::new(Input::default());
        let driver =
            Driver::new(session, None).with_byte_limit(byte_limit).with_workers(input.clone().into());
        Self {
            opener: Process::current(),
            packet_bytes,
            running: Mutex::new(Some(Running { driver, why_over: None, on_admit: None })),
            input,
            report: Mutex::default(),
            slower: Mutex::default(),
        }
    }

    pub(crate) fn on_admit(&self, call: impl FnOnce() + Send + 'static) {
        if self.opener.is_current()
            && let Some(running) = self.running.lock().as_mut()
        {
            running.on_admit = Some(Box::new(call));
        }
    }

    /// It gives no more packets. This returns at once.
    pub(crate) fn hang_up(&self) {
        self.end_input(Next::HANG_UP_REASON);
    }

    fn end_input(&self, why: &'static str) {
        if !self.opener.is_current() {
            return;
        }
        self.input.inbox.lock().ended.get_or_insert(why);
        self.input.arrived.notify_all();
    }

    fn end_slower(&self, session: &Session) {
        let slower = self.slower.lock().upgrade();
        if let Some(slower) = slower
            && session.peer_chain().is_some_and(|chain| chain.last() == slower.progress().peer.as_ref())
        {
            slower.end_input(MOVED);
            *self.slower.lock() = Weak::new();
        }
    }

    fn await_bytes(&self, time: Duration) {
        let is_quiet = |inbox: &mut Inbox| inbox.bytes.is_empty() && inbox.ended.is_none() && !inbox.is_woken;
        let mut inbox = self.input.inbox.lock();
        self.input.arrived.wait_while_for(&mut inbox, is_quiet, time);
        inbox.is_woken = false;
    }
}

/// The app's link as a stream, for one step: it reads the inbox, and has room for one packet.
struct Packets<'a> {
    meeting: &'a Meeting,
    written: Option<Vec<u8>>,
}

impl Read for Packets<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut inbox = self.meeting.input.inbox.lock();
        if inbox.bytes.is_empty() && inbox.ended.is_none() {
            return Err(ErrorKind::WouldBlock.into());
        }
        inbox.bytes.read(buffer)
    }
}

impl Write for Packets<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.written.is_some() {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(self.written.insert(bytes[..bytes.len().min(self.meeting.packet_bytes)].into()).len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[uniffi::export]
impl Meeting {
    /// Takes bytes from the peer, in pieces of any size. It returns at once, and touches no disk.
    pub fn receive(&self, bytes: Vec<u8>) {
        if !self.opener.is_current() {
            return;
        }
        let mut inbox = self.input.inbox.lock();
        if inbox.bytes.len() + bytes.len() > MAX_QUEUED_BYTES {
            inbox.ended.get_or_insert("too much arrived unread; keep calling next_packet");
        }
        if inbox.ended.is_none() {
            inbox.bytes.extend(bytes);
        }
        self.input.arrived.notify_all();
    }

    /// Says that no more bytes will come, so `next_packet` does not wait for any. It returns at once.
    pub fn link_closed(&self) {
        self.end_input("the link went down");
    }

    /// Waits for the next packet to send. It gives nothing once the meeting is over, or the peer has gone or
    /// fallen silent. Ask only when the link has taken the last one: what is queued there cannot be overtaken
    /// by a revocation.
    pub fn next_packet(&self) -> Option<Vec<u8>> {
        if !self.opener.is_current() {
            return None;
        }
        loop {
            let mut running = self.running.lock();
            let Running { driver, why_over, on_admit } =
                running.as_mut().filter(|running| running.why_over.is_none())?;
            // It would otherwise send all that its window allows, and the peer would get that twice.
            if matches!(self.input.inbox.lock().ended, Some(MOVED | Next::HANG_UP_REASON)) {
                return None;
            }
            let mut packets = Packets { meeting: self, written: None };
            let step = driver.step(&mut packets);
            *self.report.lock() = driver.session().report();
            self.end_slower(driver.session());
            if let Some(call) = on_admit.take_if(|_| driver.session().is_admitted()) {
                call();
            }
            if let DriverStep::Over(why) = step {
                *why_over = Some(self.input.inbox.lock().ended.unwrap_or(why));
            }
            drop(running);
            match (packets.written, step) {
                (Some(packet), _) => return Some(packet),
                (None, DriverStep::Wait { time, .. }) => self.await_bytes(time),
                (None, DriverStep::Again | DriverStep::Over(_)) => {}
            }
        }
    }

    /// Moves the meeting `slower` to this one's link. Call it before `next_packet`. Once the same peer is admitted here,
    /// `slower` gives no more packets, and this one goes on from what has crossed. If this link fails first, or leads to
    /// another device, `slower` goes on.
    pub fn take_over_from(&self, slower: Arc<Meeting>) {
        if self.opener.is_current() && !std::ptr::eq(self, &*slower) {
            *self.slower.lock() = Arc::downgrade(&slower);
        }
    }

    /// How it stands so far. The outcome is `Cut` until a better one is reached.
    pub fn progress(&self) -> Report {
        if !self.opener.is_current() {
            let reason = Some(CallerError::OtherProcess.to_string());
            return Report { reason, fault: Some(Fault::Limit), ..Report::default() };
        }
        self.report.lock().clone()
    }

    /// Ends the meeting, from any thread, and keeps all that has arrived. Calling it again gives the same report.
    pub fn finish(&self) -> Report {
        if !self.opener.is_current() {
            return self.progress();
        }
        self.end_input("this side ended it");
        let mut running = self.running.lock();
        if let Some(Running { driver, why_over, .. }) = running.take() {
            let mut session = driver.into_session();
            let mut unread = std::mem::take(&mut self.input.inbox.lock().bytes);
            if !unread.is_empty() {
                session.receive(unread.make_contiguous());
            }
            let mut report = session.finish();
            if matches!(report.outcome, Outcome::Cut | Outcome::Partial) && report.reason.is_none() {
                report.reason = why_over.or(self.input.inbox.lock().ended).map(String::from);
                report.fault.get_or_insert(Fault::Link);
            }
            *self.report.lock() = report;
        }
        self.progress()
    }
}
