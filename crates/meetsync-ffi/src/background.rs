//! The threads of one device. They sleep on a bell that the store rings, so an idle device wakes only twice an hour.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meetsync::platform::{Process, with_core_time};
use meetsync::ticket::WholeRequest;
use parking_lot::{Condvar, Mutex};

use crate::error::{MeetsyncError, Result};

/// Two, so that a long merge does not hold up sealing.
const MAINTAINERS: usize = 2;
/// Nothing announces that a full disk has room again, so failed work is tried again on a timer.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// So that following handovers takes a twentieth of one core at most.
const REST_PER_WORK: u32 = 20;

pub struct Background {
    bell: Arc<Bell>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

pub struct Bell {
    /// A forked process has none of the threads.
    pub opener: Process,
    state: Mutex<BellState>,
    rung: Condvar,
}

#[derive(Default)]
struct BellState {
    rings: u64,
    is_stopped: bool,
}

impl Background {
    /// `request` is the one that the device's key has made, in case the disk has not taken it.
    pub fn start(device: &meetsync::Device, mut request: Option<WholeRequest>) -> Result<Self> {
        let bell = Bell { opener: Process::current(), state: Mutex::default(), rung: Condvar::new() };
        let background = Self { bell: Arc::new(bell), threads: Mutex::default() };
        let bell = background.bell.clone();
        device.on_change(move || bell.ring());
        let check_at = device.put_off_copy_check().map(|wait| Instant::now() + wait);
        for number in 0..MAINTAINERS {
            let follower = (number == 0).then(|| Follower { request: request.take(), ..Follower::default() });
            let device = device.clone();
            background.spawn("meetsync-store", move |bell| maintain(&device, bell, follower, check_at))?;
        }
        Ok(background)
    }

    pub fn bell(&self) -> &Arc<Bell> {
        &self.bell
    }

    /// `work` must return once the bell has stopped.
    pub fn spawn(&self, name: &str, work: impl FnOnce(&Bell) + Send + 'static) -> Result<()> {
        let (bell, mut threads) = (self.bell.clone(), self.threads.lock());
        threads.retain(|thread| !thread.is_finished());
        let thread = thread::Builder::new().name(name.into()).spawn(move || work(&bell));
        threads.push(thread.map_err(MeetsyncError::no_thread)?);
        Ok(())
    }

    /// Waits for every thread but the caller's, which may be a listener's.
    pub fn stop(&self) {
        if !self.bell.opener.is_current() {
            return;
        }
        self.bell.state.lock().is_stopped = true;
        self.bell.ring();
        let threads = std::mem::take(&mut *self.threads.lock());
        for other in threads.into_iter().filter(|other| other.thread().id() != thread::current().id()) {
            if other.join().is_err() {
                tracing::error!("a background thread had panicked");
            }
        }
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.stop();
        // Only a forked process has any left. Its system may have given their places to new threads.
        self.threads.get_mut().drain(..).for_each(std::mem::forget);
    }
}

impl Bell {
    pub fn ring(&self) {
        if !self.opener.is_current() {
            return;
        }
        self.state.lock().rings += 1;
        self.rung.notify_all();
    }

    /// How often it has rung, unless it has stopped. Read it before looking for work, so that no ring is lost.
    pub fn rings(&self) -> Option<u64> {
        let state = self.state.lock();
        (!state.is_stopped).then_some(state.rings)
    }

    /// Sleeps until it has rung more than `rings` times, or `limit` has passed.
    pub fn wait(&self, rings: u64, limit: Option<Duration>) {
        let is_quiet = |state: &mut BellState| state.rings == rings;
        match limit {
            Some(limit) => drop(self.rung.wait_while_for(&mut self.state.lock(), is_quiet, limit)),
            None => self.rung.wait_while(&mut self.state.lock(), is_quiet),
        }
    }
}

/// Follows handovers, signs bulletins and passes on earlier keys after each change. A peer can cause any number of
/// those, so it rests in between.
#[derive(Default)]
struct Follower {
    rings_seen: u64,
    rests_until: Option<Instant>,
    request: Option<WholeRequest>,
}

impl Follower {
    /// Says when to come back, if it is still resting.
    fn follow(&mut self, device: &meetsync::Device, rings: u64) -> Option<Instant> {
        if rings == self.rings_seen {
            return None;
        }
        if self.rests_until.is_some_and(|end| end > Instant::now()) {
            return self.rests_until;
        }
        let ((), used) = with_core_time(|| self.sign_what_is_due(device));
        (self.rings_seen, self.rests_until) = (rings, Some(Instant::now() + used * REST_PER_WORK));
        None
    }

    fn sign_what_is_due(&mut self, device: &meetsync::Device) {
        let signed = device
            .follow_handovers()
            .and(device.sign_bulletins())
            .and(device.pass_on_earlier_keys_of_revoked());
        if let Err(error) = signed.and(self.pass_on_earlier_keys(device)) {
            tracing::debug!(%error, "could not sign what was due, and will try again after the next change");
        }
    }

    fn pass_on_earlier_keys(&mut self, device: &meetsync::Device) -> Result<bool, meetsync::Error> {
        if self.request.is_none() {
            self.request = device.saved_request()?;
        }
        self.request.as_ref().map_or(Ok(false), |request| device.pass_on_earlier_keys(request))
    }
}

fn maintain(
    device: &meetsync::Device,
    bell: &Bell,
    mut follower: Option<Follower>,
    mut retry_at: Option<Instant>,
) {
    while let Some(rings) = bell.rings() {
        let is_retry = retry_at.take_if(|at| *at <= Instant::now()).is_some();
        if !is_retry && !device.needs_maintenance() {
            let follow_at = follower.as_mut().and_then(|follower| follower.follow(device, rings));
            let wake_at = retry_at.into_iter().chain(follow_at).min();
            let look_in = if device.is_waiting_for_disk() { RETRY_AFTER } else { device.next_check_in() };
            let limit = wake_at.map_or(look_in, |at| at.saturating_duration_since(Instant::now()));
            bell.wait(rings, Some(limit));
        } else if let Err(error) = device.maintain() {
            tracing::warn!(%error, "maintenance failed, and will be tried again");
            retry_at = Some(Instant::now() + RETRY_AFTER);
        }
    }
    // A bulletin is due only until the device is closed, and not at its next start.
    if let Some(follower) = &mut follower {
        follower.sign_what_is_due(device);
    }
    // An app may never keep the device open for longer than one question takes.
    device.prepare_to_stop();
}
