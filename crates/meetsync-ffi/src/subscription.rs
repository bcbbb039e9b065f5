//! Calls the app back with events. Each subscription has a thread, so a slow listener delays only itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meetsync::{Changes, Event, Watcher};

use crate::background::{Background, Bell};
use crate::error::{AppError, Result};

const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Hears of changes, one at a time, on a thread of the library's. It may call the device.
#[uniffi::export(with_foreign)]
pub trait EventListener: Send + Sync {
    /// If it throws, it is still given the next event.
    fn on_event(&self, event: Event) -> Result<(), AppError>;
}

/// It lasts until it is cancelled or its device is shut down, whether or not the app keeps this handle.
#[derive(uniffi::Object)]
pub struct Subscription {
    is_cancelled: Arc<AtomicBool>,
    bell: Arc<Bell>,
}

#[uniffi::export]
impl Subscription {
    /// Ends the events. One that is being delivered may still arrive.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::Release);
        self.bell.ring();
    }
}

impl Subscription {
    pub(crate) fn start(
        background: &Background,
        watcher: Watcher,
        listener: Arc<dyn EventListener>,
    ) -> Result<Self> {
        let subscription = Self { is_cancelled: Arc::default(), bell: background.bell().clone() };
        let is_cancelled = subscription.is_cancelled.clone();
        background.spawn("meetsync-events", move |bell| deliver(watcher, &*listener, bell, &is_cancelled))?;
        Ok(subscription)
    }
}

fn deliver(mut watcher: Watcher, listener: &dyn EventListener, bell: &Bell, is_cancelled: &AtomicBool) {
    let rings_if_wanted = || bell.rings().filter(|_| !is_cancelled.load(Ordering::Acquire));
    while let Some(rings) = rings_if_wanted() {
        let Changes { events, wake_in } = watcher.poll().unwrap_or_else(|error| {
            tracing::warn!(%error, "events could not be read, and will be tried again");
            Changes { events: Vec::new(), wake_in: Some(RETRY_AFTER) }
        });
        for event in events.into_iter().take_while(|_| rings_if_wanted().is_some()) {
            if let Err(error) = listener.on_event(event) {
                tracing::warn!(%error, "an event listener failed");
            }
        }
        bell.wait(rings, wake_in);
    }
}
