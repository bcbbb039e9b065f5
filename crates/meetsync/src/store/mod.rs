//! The grow-only set on disk, and its indexes.
//!
//! Facts are appended to a checksummed log and never moved. The index over them is a few immutable sorted
//! runs, plus the log's newest records in memory; a manifest says which files are in force. Readers work on
//! an immutable [`View`], and the one writer on a [`Draft`]. `journal/storage.md` has the reasons.

mod appender;
mod by_key;
mod by_path;
mod by_team;
mod cache;
mod draft;
mod error;
mod files;
mod filing;
mod head;
mod health;
mod index;
mod lane;
mod log;
mod lookahead;
mod maintenance;
mod manifest;
mod opening;
mod pending;
mod repair;
mod reserve;
mod snapshot;
pub mod sums;
mod view;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};

use crate::platform::Disk;
use appender::Appender;
pub use by_team::{Listing, RosterScan};
pub use draft::Draft;
pub use error::{Result, StoreError};
pub use health::Generation;
pub use lane::{Lane, Path, Section};
pub use log::{Position, Record, Records};
pub use lookahead::Lookahead;
use maintenance::Jobs;
use manifest::Manifest;
pub use reserve::Reserve;
pub use snapshot::Snapshot;
pub use view::{Link, View};

/// Changes whenever a store written before can no longer be read.
pub const STORE_FORMAT: u32 = 9;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub seal_after_facts: usize,
    pub reserve_bytes: u64,
}

/// Locks are taken in the order of their fields.
pub struct Store {
    disk: Arc<dyn Disk>,
    options: Options,
    /// Held while the manifest is replaced, which commits need not wait for.
    manifest: Mutex<Manifest>,
    /// Held by whoever is about to replace `current`. Empty if the store was damaged when it was opened.
    appender: Mutex<Option<Appender>>,
    jobs: Mutex<Jobs>,
    current: RwLock<View>,
    /// The manifest's flag, readable while that is being written.
    caught_up: AtomicBool,
    next_run: AtomicU64,
}

impl Store {
    /// The facts as they are now, unless the store is damaged.
    pub fn view(&self) -> Result<View> {
        let view = self.current.read().clone();
        view.check().map(|()| view)
    }

    /// Whether the store has held all that a peer held, and lost nothing since.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Acquire)
    }

    /// Records that `view` has caught up, unless damage has been found since.
    pub fn mark_caught_up(&self, view: &View) -> Result<()> {
        let mut manifest = self.manifest.lock();
        view.check()?;
        manifest.update(&*self.disk, |manifest| manifest.caught_up = true)?;
        self.caught_up.store(true, Ordering::Release);
        Ok(())
    }

    /// Where floods were found before, and how many facts were held there then.
    pub fn floods(&self) -> Vec<(Path, u64)> {
        self.manifest.lock().floods.clone()
    }

    pub fn remember_floods(&self, floods: Vec<(Path, u64)>) -> Result<()> {
        let mut manifest = self.manifest.lock();
        self.view()?;
        manifest.update(&*self.disk, |manifest| manifest.floods = floods)
    }

    pub fn on_change(&self, listener: Box<dyn Fn() + Send + Sync>) {
        self.health().listeners.add(listener);
    }

    /// Tells the listeners of a change that lies outside the store.
    pub fn notify(&self) {
        self.health().listeners.notify();
    }

    fn changed(&self) {
        self.jobs.lock().retry();
        self.notify();
    }

    fn health(&self) -> Arc<health::Health> {
        self.current.read().shared.health.clone()
    }

    fn new_run_number(&self) -> u64 {
        self.next_run.fetch_add(1, Ordering::Relaxed)
    }
}
