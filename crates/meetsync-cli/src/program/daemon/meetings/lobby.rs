//! Callers who have proved no key yet.
//!
//! Only a few callers have a **place**: a thread and a session. The others wait, which costs only their sockets. What a
//! caller has sent stays in its socket even if the caller drives on, so its announcement is read when its turn comes.
//!
//! Some of the places are **open** to any caller, for as long as its meeting lasts. The others are **shared**: they go
//! round among callers whose first messages have arrived whole. So no caller is cut for another before its announcement
//! is read.
//!
//! This module also ends the [displaced](super::displaced) meetings that have had their time.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use meetsync::Session;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::displaced::Displaced;
use super::fair_cap::FairCap;
use super::link::Link;
use super::queue::Queue;
use crate::daemon::descriptors;

const OPEN_PLACES: usize = 64;
/// With the open ones, they hold the crowd that a depot is built for.
const SHARED_PLACES: usize = 448;
/// These are left when descriptors are short.
const LEAST_SHARED_PLACES: usize = 32;
/// Four times the crowd that a depot is built for.
pub const MAX_WAITING: usize = 2048;
/// No caller loses its place sooner after it was answered. It is enough for a handshake on a poor link.
const LEAST_STAY: Duration = Duration::from_secs(1);
/// Until then, a caller also keeps its place while it is this device that is slow.
const LONGEST_STAY: Duration = Duration::from_secs(10);
const LOOK_AGAIN: Duration = Duration::from_millis(20);
/// A dialer speaks at once.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

/// Callers without an IP address, as on Bluetooth, count as one origin.
type Origin = Option<IpAddr>;

pub struct Lobby {
    waiting: Mutex<FairCap<Origin, Caller>>,
    open: Mutex<Vec<Arc<Link>>>,
    shared: Mutex<FairCap<Origin, (Arc<Link>, Instant)>>,
    leaving: Mutex<Vec<Displaced>>,
    changed: Notify,
    admitted: Arc<Queue<Arc<Link>>>,
    /// The limit on them.
    open_files: usize,
}

pub struct Caller {
    pub link: Arc<Link>,
    /// Dropped when the call has ended.
    pub ended: oneshot::Sender<()>,
    origin: Origin,
    has_spoken: Arc<AtomicBool>,
}

impl Lobby {
    pub fn new(admitted: Arc<Queue<Arc<Link>>>) -> Self {
        Self {
            waiting: Mutex::new(FairCap::new(MAX_WAITING)),
            open: Mutex::default(),
            shared: Mutex::new(FairCap::new(SHARED_PLACES)),
            leaving: Mutex::default(),
            changed: Notify::new(),
            admitted,
            open_files: descriptors::limit(),
        }
    }

    /// If too many wait, one from the busiest origin is hung up on.
    pub fn enter(self: &Arc<Self>, link: Arc<Link>, origin: Origin, ended: oneshot::Sender<()>) {
        let has_spoken = Arc::new(AtomicBool::new(false));
        let caller = Caller { link: link.clone(), ended, origin, has_spoken: has_spoken.clone() };
        let room = self.room().saturating_sub(self.places_held()).max(self.open_files / 16);
        let mut waiting = self.waiting.lock();
        waiting.set_places(room.min(MAX_WAITING));
        if let Some(refused) = waiting.enter(vec![origin], caller) {
            refused.link.cut();
        }
        drop(waiting);
        self.changed.notify_one();
        let lobby = self.clone();
        tokio::spawn(async move {
            // A radio's socket shows only its first packet. And once a caller has a place, its meeting takes the bytes.
            let is_enough = |said: &[u8]| {
                Session::are_whole_first_words(said) || origin.is_none() || has_spoken.load(Relaxed)
            };
            if timeout(LONGEST_SILENCE, link.wait_until_said(is_enough)).await.is_ok() {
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
            let next_to_leave = self.cut_lingering();
            if let Some(caller) = self.give_place() {
                return caller;
            }
            let look_again = self.make_room().into_iter().chain(next_to_leave).min();
            tokio::select! {
                () = self.changed.notified() => {}
                () = sleep_until(look_again.unwrap_or_else(Instant::now)), if look_again.is_some() => {}
            }
        }
    }

    pub fn leave(&self, link: &Arc<Link>) {
        self.open.lock().retain(|other| other != link);
        self.shared.lock().leave(|(other, _)| other == link);
        self.leaving.lock().retain(|other| other.link != *link);
        self.changed.notify_one();
    }

    /// How many have a place or wait for one.
    pub fn callers(&self) -> usize {
        let waiting = self.waiting.lock().entries().count();
        waiting + self.places_held()
    }

    /// Each caller takes a descriptor, and all together get half of them. Admitted ones never take all of the lobby's.
    fn room(&self) -> usize {
        (self.open_files / 2).saturating_sub(self.admitted.callers().iter().sum())
    }

    pub fn places_held(&self) -> usize {
        let open = self.open.lock().len();
        open + self.shared.lock().entries().count()
    }

    /// A meeting has lost its place to a newer one.
    pub fn displace(&self, link: Arc<Link>) {
        self.leaving.lock().push(Displaced::new(link, Instant::now()));
        self.changed.notify_one();
    }

    /// Returns when the next is to be cut.
    fn cut_lingering(&self) -> Option<Instant> {
        let (mut leaving, now) = (self.leaving.lock(), Instant::now());
        leaving.extract_if(.., |one| one.has_had_its_time(now)).for_each(|one| one.link.interrupt());
        leaving.iter().map(|one| one.until).min()
    }

    pub fn cut_all(&self) {
        self.waiting.lock().entries().for_each(|caller| caller.link.cut());
        self.open.lock().iter().for_each(|link| link.cut());
        self.shared.lock().entries().for_each(|(link, _)| link.cut());
        self.leaving.lock().iter().for_each(|one| one.link.cut());
    }

    fn give_place(&self) -> Option<Caller> {
        let shared_places = self.room().saturating_sub(OPEN_PLACES).clamp(LEAST_SHARED_PLACES, SHARED_PLACES);
        let (mut open, mut shared) = (self.open.lock(), self.shared.lock());
        shared.set_places(shared_places);
        // This device announces without waiting for the caller, which saves half a round trip.
        if open.len() < OPEN_PLACES {
            let caller = self.waiting.lock().take_quietest(|_| true)?;
            caller.has_spoken.store(true, Relaxed);
            open.push(caller.link.clone());
            return Some(caller);
        }
        let may_enter = |caller: &Caller| !shared.is_full() && caller.has_spoken.load(Relaxed);
        let caller = self.waiting.lock().take_quietest(may_enter)?;
        shared.enter(vec![caller.origin], (caller.link.clone(), Instant::now()));
        Some(caller)
    }

    /// Cuts one caller for one that waits, or says when it may. The place is free once that meeting has read what
    /// had arrived, so a slow disk makes callers wait and does not pile up threads.
    fn make_room(&self) -> Option<Instant> {
        let shared = self.shared.lock();
        if !shared.is_full() || !self.waiting.lock().entries().any(|caller| caller.has_spoken.load(Relaxed)) {
            return None;
        }
        let (link, since) = shared.next_to_go()?;
        let answered_at = link.progress().answered_at.map(Instant::from_std);
        let stays_until = answered_at.map_or(*since, |at| at.max(*since)) + LEAST_STAY;
        if since.elapsed() < LONGEST_STAY {
            if Instant::now() < stays_until {
                return Some(stays_until);
            } else if answered_at.is_none() || link.has_unread() {
                return Some(Instant::now() + LOOK_AGAIN);
            }
        }
        link.cut();
        None
    }
}
