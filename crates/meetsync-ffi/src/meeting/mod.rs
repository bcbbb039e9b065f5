//! A meeting in packets.
//!
//! A radio hands over a packet at a time, on a thread that must not wait for a disk. So `receive` only queues,
//! and `next_packet` does the work: it takes all that has queued at once, which makes one commit of it.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use meetsync::device::Session;
use meetsync::meeting::{Outcome, Report};
use parking_lot::{Condvar, Mutex};

/// Several times what an honest peer sends before it waits for an answer.
const MAX_QUEUED_BYTES: usize = 8 << 20;

/// One side of a meeting, over a link that delivers every byte, in order.
///
/// Give `receive` whatever arrives. On a thread that may block, send what `next_packet` gives until it gives
/// nothing or the link fails, and then call `finish`.
#[derive(uniffi::Object)]
pub struct Meeting {
    packet_bytes: usize,
    /// Taken before the other locks. Empty once the meeting is finished, which lets go of the store.
    running: Mutex<Option<Running>>,
    inbox: Mutex<Inbox>,
    arrived: Condvar,
    /// A copy, so that looking at it waits for no commit.
    report: Mutex<Report>,
}

struct Running {
    session: Session,
    unsent: VecDeque<u8>,
}

#[derive(Default)]
struct Inbox {
    bytes: Vec<u8>,
    /// Why no more will come.
    ended: Option<&'static str>,
}

impl Meeting {
    pub(crate) fn new(session: Session, packet_bytes: usize) -> Self {
        Self {
            packet_bytes,
            running: Mutex::new(Some(Running { session, unsent: VecDeque::new() })),
            inbox: Mutex::default(),
            arrived: Condvar::new(),
            report: Mutex::default(),
        }
    }

    fn end_input(&self, why: &'static str) {
        self.inbox.lock().ended.get_or_insert(why);
        self.arrived.notify_all();
    }

    fn take_in(&self, session: &mut Session) {
        let bytes = std::mem::take(&mut self.inbox.lock().bytes);
        if !bytes.is_empty() {
            session.receive(&bytes);
        }
    }

    /// Returns whether it is worth looking again.
    fn await_bytes(&self, patience: Duration) -> bool {
        let mut inbox = self.inbox.lock();
        self.arrived.wait_while_for(
            &mut inbox,
            |inbox| inbox.bytes.is_empty() && inbox.ended.is_none(),
            patience,
        );
        !inbox.bytes.is_empty() || inbox.ended.is_none()
    }
}

#[uniffi::export]
impl Meeting {
    /// Takes bytes from the peer, in pieces of any size. It returns at once, and touches no disk.
    pub fn receive(&self, bytes: Vec<u8>) {
        let mut inbox = self.inbox.lock();
        if inbox.bytes.len() + bytes.len() > MAX_QUEUED_BYTES {
            inbox.ended.get_or_insert("too much arrived unread; keep calling next_packet");
        }
        if inbox.ended.is_none() {
            inbox.bytes.extend(bytes);
        }
        self.arrived.notify_all();
    }

    /// Says that no more bytes will come, so `next_packet` does not wait for any. It returns at once.
    pub fn link_closed(&self) {
        self.end_input("the link went down");
    }

    /// Waits for the next packet to send. It gives nothing once the meeting is over, or the peer has gone or
    /// fallen silent. Ask only when the link has taken the last one: what is queued there cannot be overtaken
    /// by a revocation.
    pub fn next_packet(&self) -> Option<Vec<u8>> {
        loop {
            let mut running = self.running.lock();
            let Running { session, unsent } = running.as_mut()?;
            self.take_in(session);
            if unsent.is_empty() {
                *unsent = session.transmit().unwrap_or_default().into();
            }
            *self.report.lock() = session.report();
            let patience = session.patience();
            if patience.is_zero() {
                self.end_input("the peer fell silent");
                return None;
            } else if !unsent.is_empty() {
                return Some(unsent.drain(..unsent.len().min(self.packet_bytes)).collect());
            } else if session.is_over() {
                return None;
            }
            drop(running);
            if !self.await_bytes(patience) {
                return None;
            }
        }
    }

    /// How it stands so far. The outcome is `Cut` until a better one is reached.
    pub fn progress(&self) -> Report {
        self.report.lock().clone()
    }

    /// Ends the meeting, from any thread, and keeps all that has arrived. Calling it again gives the same report.
    pub fn finish(&self) -> Report {
        self.end_input("this side ended it");
        let mut running = self.running.lock();
        if let Some(Running { mut session, .. }) = running.take() {
            self.take_in(&mut session);
            let mut report = session.finish();
            if report.outcome == Outcome::Cut && report.reason.is_none() {
                report.reason = self.inbox.lock().ended.map(String::from);
            }
            *self.report.lock() = report;
        }
        self.progress()
    }
}
