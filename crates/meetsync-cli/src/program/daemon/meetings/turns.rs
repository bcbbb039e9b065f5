//! The limits on the connections and meetings that this device opens over TCP.

use std::num::NonZeroUsize;

use tokio::sync::{Semaphore, SemaphorePermit};

use super::Dialed;
use crate::daemon::descriptors;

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

    pub async fn to_meet(&self, dialed: Dialed) -> Turn<'_> {
        let found = if dialed == Dialed::Found { Some(acquire(&self.to_meet_found).await) } else { None };
        Turn { _permits: (found, acquire(&self.to_meet).await) }
    }
}

async fn acquire(semaphore: &Semaphore) -> SemaphorePermit<'_> {
    semaphore.acquire().await.expect("it is never closed")
}
