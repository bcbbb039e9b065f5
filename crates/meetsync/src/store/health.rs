//! Tracks whether the store is damaged. Once any read finds damage, the store answers nothing until it has
//! been repaired.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;

use super::error::{Result, StoreError};

/// Counts the repairs and compactions since the store was opened. Positions and cached results are valid
/// within one generation only.
pub type Generation = u32;

/// The callbacks that are run when the store changes.
#[derive(Default)]
pub struct Listeners(RwLock<Vec<Box<dyn Fn() + Send + Sync>>>);

impl Listeners {
    pub fn add(&self, listener: Box<dyn Fn() + Send + Sync>) {
        self.0.write().push(listener);
    }

    pub fn notify(&self) {
        self.0.read().iter().for_each(|listener| listener());
    }
}

type DamageHandler = Box<dyn Fn(&str) + Send + Sync>;

#[derive(Default)]
pub struct Health {
    pub generation: Generation,
    /// Since this generation there have been only compactions, which lose no revocation.
    pub whole_since: Generation,
    pub listeners: Arc<Listeners>,
    damage: OnceLock<String>,
    is_compacted: AtomicBool,
    /// The last repair has failed for lack of room.
    pub lacks_room: AtomicBool,
    on_damage: OnceLock<DamageHandler>,
    is_silent: bool,
    /// A failed read has cut a meeting, and nobody has checked since whether the whole log is unreadable.
    pub has_failed_read: AtomicBool,
}

impl Health {
    /// For a reader whose failures do not mean that the store is damaged. It logs and notifies nothing.
    pub fn silent() -> Arc<Self> {
        Arc::new(Self { is_silent: true, ..Self::default() })
    }

    pub fn after_repair(&self) -> Self {
        let generation = self.generation + 1;
        Self { generation, whole_since: generation, listeners: self.listeners.clone(), ..Self::default() }
    }

    pub fn after_compaction(&self) -> Self {
        Self { whole_since: self.whole_since, ..self.after_repair() }
    }

    /// Makes every view of this generation fail, since its positions mean nothing in the next.
    pub fn invalidate(&self) {
        self.is_compacted.store(true, Ordering::Release);
    }

    pub fn on_damage(&self, handler: DamageHandler) {
        let _ = self.on_damage.set(handler);
    }

    pub fn damage(&self) -> Option<&String> {
        self.damage.get()
    }

    pub fn check(&self) -> Result<()> {
        if self.is_compacted.load(Ordering::Acquire) {
            return Err(StoreError::Rewritten);
        }
        let Some(what) = self.damage() else { return Ok(()) };
        Err(StoreError::Damaged(match self.lacks_room.load(Ordering::Relaxed) {
            true => format!("{what}; the disk is too full for the repair, so free some space"),
            false => what.clone(),
        }))
    }

    /// Returns `result`, and records the damage if it reports any.
    pub fn watch<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(StoreError::Damaged(what)) = &result
            && self.record(what)
        {
            self.on_damage.get().inspect(|handler| handler(what));
            self.listeners.notify();
        }
        result
    }

    /// As [`Self::watch`], for a store whose files are sound, so that a restart is enough to mend it.
    pub fn halt(&self, what: &str) -> StoreError {
        if self.record(what) {
            self.listeners.notify();
        }
        StoreError::Damaged(what.into())
    }

    /// Records the damage, and returns whether listeners must be told of it.
    fn record(&self, what: &str) -> bool {
        let is_news = self.damage.set(what.into()).is_ok() && !self.is_silent;
        if is_news {
            tracing::error!(what, "the store is damaged, and answers nothing until it is repaired");
        }
        is_news
    }
}
