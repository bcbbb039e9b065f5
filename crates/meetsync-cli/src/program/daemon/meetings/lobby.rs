//! Callers who have proved no key yet.
//!
//! Only a few have a **place**: a thread and a session. The others wait, which costs only their sockets. What a caller
//! has sent stays in its socket even if it drives on, so its announcement is read when its turn comes.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::fair_cap::FairCap;
use super::link::Link;
use crate::daemon::descriptors;

const PLACES: usize = 128;
/// Ten times the crowd that a depot is built for.
pub const MAX_WAITING: usize = 2048;
/// No caller loses its place sooner. It is enough for an announcement and a handshake on a poor link.
const LEAST_STAY: Duration = Duration::from_secs(1);
/// A dialer speaks at once.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

/// Callers without an IP address, as on Bluetooth, count as one origin.
type Origin = Option<IpAddr>;

pub struct Lobby {
    waiting: Mutex<FairCap<Origin, Caller>>,
    placed: Mutex<FairCap<Origin, (Arc<Link>, Instant)>>,
    changed: Notify,
}

pub struct Caller {
    pub link: Arc<Link>,
    /// Dropped when the call has ended.
    pub ended: oneshot::Sender<()>,
    origin: Origin,
    has_spoken: Arc<AtomicBool>,
}

impl Lobby {
    pub fn new() -> Self {
        Self {
            waiting: Mutex::new(FairCap::new(MAX_WAITING.min(descriptors::limit() / 8))),
            placed: Mutex::new(FairCap::new(PLACES)),
            changed: Notify::new(),
        }
    }

    /// If too many wait, one from the busiest origin is hung up on.
    pub fn enter(self: &Arc<Self>, link: Arc<Link>, origin: Origin, ended: oneshot::Sender<()>) {
        let has_spoken = Arc::new(AtomicBool::new(false));
        let caller = Caller { link: link.clone(), ended, origin, has_spoken: has_spoken.clone() };
        if let Some(refused) = self.waiting.lock().enter(vec![origin], caller) {
            refused.link.cut();
        }
        self.changed.notify_one();
        let lobby = self.clone();
        tokio::spawn(async move {
            if timeout(LONGEST_SILENCE, link.readable()).await.is_ok() {
                has_spoken.store(true, Relaxed);
                lobby.changed.notify_one();
            } else {
                lobby.waiting.lock().leave(|caller| caller.link == link);
            }
        });
    }

    /// Waits for a caller that can be given a place. It keeps that until [`Lobby::leave`].
    pub async fn next(&self) -> Caller {
        loop {
            if let Some(caller) = self.give_place() {
                return caller;
            }
            let look_again = self.make_room();
            tokio::select! {
                () = self.changed.notified() => {}
                () = sleep_until(look_again.unwrap_or_else(Instant::now)), if look_again.is_some() => {}
            }
        }
    }

    pub fn leave(&self, link: &Arc<Link>) {
        self.placed.lock().leave(|(other, _)| other == link);
        self.changed.notify_one();
    }

    pub fn cut_all(&self) {
        self.waiting.lock().entries().for_each(|caller| caller.link.cut());
        self.placed.lock().entries().for_each(|(link, _)| link.cut());
    }

    fn give_place(&self) -> Option<Caller> {
        let mut placed = self.placed.lock();
        if placed.is_full() {
            return None;
        }
        // This device announces without waiting for the caller. But silent connections must not take every place.
        let has_spare_places = placed.entries().count() < PLACES / 2;
        let caller = self
            .waiting
            .lock()
            .take_quietest(|caller| has_spare_places || caller.has_spoken.load(Relaxed))?;
        placed.enter(vec![caller.origin], (caller.link.clone(), Instant::now()));
        Some(caller)
    }

    /// Cuts one caller for one that waits, or says when it may. The place is free once that meeting has read what
    /// had arrived, so a slow disk makes callers wait and does not pile up threads.
    fn make_room(&self) -> Option<Instant> {
        let placed = self.placed.lock();
        if !placed.is_full() || !self.waiting.lock().entries().any(|caller| caller.has_spoken.load(Relaxed)) {
            return None;
        }
        let (link, since) = placed.next_to_go()?;
        if since.elapsed() < LEAST_STAY {
            return Some(*since + LEAST_STAY);
        }
        link.cut();
        None
    }
}
