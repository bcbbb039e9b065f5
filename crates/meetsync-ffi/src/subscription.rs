//! Calls the app back with events. Each subscription has a thread, so a slow listener delays only itself.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use meetsync::{Changes, Event, Watcher};
use parking_lot::Mutex;

use crate::background::{Background, Bell};
use crate::error::{AppError, MeetsyncError, Result};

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
    cursor: Arc<AtomicU64>,
    bell: Arc<Bell>,
}

#[uniffi::export]
impl Subscription {
    /// What to save for `Device.subscribe` after a restart. The listener has dealt with all events before it.
    pub fn cursor(&self) -> u64 {
        self.cursor.load(Ordering::Acquire)
    }

    /// Ends the events. One that is being delivered may still arrive.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::Release);
        self.bell.ring();
    }
}

/// Empty once the device has shut down.
type HeldWatcher = Mutex<Option<Watcher>>;

/// A watcher keeps the store open, and a listener that shuts its device down is still on that watcher's thread.
#[derive(Default)]
pub(crate) struct Watchers(Mutex<Vec<Weak<HeldWatcher>>>);

impl Watchers {
    pub(crate) fn hold(&self, watcher: Watcher) -> Arc<HeldWatcher> {
        let (held, mut all) = (Arc::new(Mutex::new(Some(watcher))), self.0.lock());
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&held));
        held
    }

    pub(crate) fn release(&self) {
        let all = std::mem::take(&mut *self.0.lock());
        all.iter().filter_map(Weak::upgrade).for_each(|held| drop(held.lock().take()));
    }
}

impl Subscription {
    pub(crate) fn start(
        background: &Background,
        watcher: Arc<HeldWatcher>,
        listener: Arc<dyn EventListener>,
    ) -> Result<Self> {
        let cursor = watcher.lock().as_ref().map(Watcher::cursor).ok_or_else(MeetsyncError::shut_down)?;
        let subscription = Self {
            is_cancelled: Arc::default(),
            cursor: Arc::new(cursor.into()),
            bell: background.bell().clone(),
        };
        let (is_cancelled, cursor) = (subscription.is_cancelled.clone(), subscription.cursor.clone());
        background.spawn("meetsync-events", move |bell| {
            deliver(&watcher, &*listener, bell, &is_cancelled, &cursor)
        })?;
        Ok(subscription)
    }
}

fn deliver(
    watcher: &HeldWatcher,
    listener: &dyn EventListener,
    bell: &Bell,
    is_cancelled: &AtomicBool,
    cursor: &AtomicU64,
) {
    let rings_if_wanted = || bell.rings().filter(|_| !is_cancelled.load(Ordering::Acquire));
    while let Some(rings) = rings_if_wanted() {
        let Some(polled) = watcher.lock().as_mut().map(Watcher::poll) else { return };
        let Changes { events, wake_in } = polled.unwrap_or_else(|error| {
            tracing::warn!(%error, "events could not be read, and will be tried again");
            Changes { events: Vec::new(), wake_in: Some(RETRY_AFTER) }
        });
        for event in events {
            if rings_if_wanted().is_none() {
                return;
            }
            if let Err(error) = listener.on_event(event) {
                tracing::warn!(%error, "an event listener failed");
            }
        }
        if let Some(delivered) = watcher.lock().as_ref().map(Watcher::cursor) {
            cursor.store(delivered, Ordering::Release);
        }
        bell.wait(rings, wake_in);
    }
}
