//! The limits on the connections and meetings that this device opens over TCP.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

use super::{Dialed, Link};
use crate::daemon::descriptors;

/// A peer that is running answers a call sooner.
const LONGEST_SILENT_TURN: Duration = Duration::from_secs(1);

/// Each is given in the order of asking.
pub struct Turns {
    to_connect: Semaphore,
    to_meet: Semaphore,
    /// Anyone can be found, so a quarter of the meetings are kept for the peers that the operator names.
    to_meet_found: Semaphore,
}

pub struct Turn<'a> {
    _permits: (Option<SemaphorePermit<'a>>, SemaphorePermit<'a>),
}

impl Turns {
    pub fn new(max_meetings: NonZeroUsize) -> Self {
        let meetings = max_meetings.get().min(Semaphore::MAX_PERMITS);
        Self {
            to_connect: Semaphore::new((descriptors::limit() / 8).clamp(1, Semaphore::MAX_PERMITS)),
            to_meet: Semaphore::new(meetings),
            to_meet_found: Semaphore::new((meetings - meetings.div_ceil(4)).max(1)),
        }
    }

    pub async fn to_connect(&self) -> SemaphorePermit<'_> {
        acquire(&self.to_connect).await
    }

    pub fn to_meet_now(&self, dialed: Dialed) -> Option<Turn<'_>> {
        let found = (dialed == Dialed::Found).then(|| self.to_meet_found.try_acquire()).transpose().ok()?;
        Some(Turn { _permits: (found, self.to_meet.try_acquire().ok()?) })
    }

    /// Keeps a meeting's turn, but not while its peer has yet to say anything: the system of a paused peer still takes
    /// calls. If it speaks after all, the meeting goes on, and counts again from the next turn that it gets.
    pub async fn hold<'a>(&'a self, turn: Turn<'a>, dialed: Dialed, link: &Link) -> Infallible {
        sleep(LONGEST_SILENT_TURN).await;
        let _turn = if link.has_heard_anything() {
            turn
        } else {
            drop(turn);
            while !link.has_heard_anything() {
                sleep(LONGEST_SILENT_TURN).await;
            }
            self.to_meet(dialed).await
        };
        std::future::pending().await
    }

    pub async fn to_meet(&self, dialed: Dialed) -> Turn<'_> {
        let found = if dialed == Dialed::Found { Some(acquire(&self.to_meet_found).await) } else { None };
        Turn { _permits: (found, acquire(&self.to_meet).await) }
    }
}

async fn acquire(semaphore: &Semaphore) -> SemaphorePermit<'_> {
    semaphore.acquire().await.expect("it is never closed")
}
