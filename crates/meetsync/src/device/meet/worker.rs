//! Does a session's slow work beside the thread that serves its link.

use std::sync::Arc;

use super::budget::WorkerTurns;
use crate::device::Device;
use crate::device::maintain::resuming::OpenMeeting;
use crate::meeting::{Brought, Host, Job, Pipeline, Share};
use crate::platform::phase::phase;

/// Unpacks, checks and commits the facts that one [`Session`](super::session::Session) receives, on whichever threads
/// call it. Once it is dropped, the session does that itself again.
pub struct Worker {
    device: Device,
    pipeline: Arc<Pipeline>,
    turns: WorkerTurns,
    _open: Arc<OpenMeeting>,
    brought: Arc<Brought>,
}

impl Worker {
    pub(super) fn new(
        device: Device,
        pipeline: Arc<Pipeline>,
        turns: WorkerTurns,
        open: Arc<OpenMeeting>,
        brought: Arc<Brought>,
    ) -> Self {
        pipeline.set_has_workers(true);
        Self { device, pipeline, turns, _open: open, brought }
    }

    fn host<'a>(&'a self, turn: &'a dyn Share) -> Host<'a> {
        Host { brought: Some(&self.brought), ..self.device.host_in(self.pipeline.generation(), turn) }
    }

    #[cfg(feature = "internals")]
    pub fn has_job(&self) -> bool {
        self.pipeline.needs_worker()
    }

    /// Does one job of this kind, and returns whether there was one. The session may then have more to transmit.
    pub fn work_on(&self, job: Job) -> bool {
        let turn = self.turns.outside();
        let has_worked = self.pipeline.work_on(&self.host(&turn), job);
        self.note_dropped_unread();
        has_worked
    }

    /// Reports at once that input was dropped unread. The session's next call may be far off, and no old agreement may
    /// support an answer until then.
    fn note_dropped_unread(&self) {
        if self.pipeline.take_dropped_unread() {
            self.device.note_dropped_unread();
        }
    }

    /// How many threads should [`serve`](Self::serve) now.
    pub(crate) fn threads_wanted(&self) -> usize {
        // One more than there are cores, since a commit mostly waits for the disk.
        let most = self.turns.most_at_once().min(self.device.0.settings.verify_threads + 1);
        self.pipeline.workers_wanted(self.device.store().caps().batch_bytes).min(most)
    }

    /// Works until it is [stopped](Self::stop), and calls `on_result` whenever the session may have more to transmit.
    pub(crate) fn serve(&self, on_result: impl Fn()) {
        let on_result = || {
            self.note_dropped_unread();
            on_result();
        };
        let await_job = || {
            let _phase = phase!("idle");
            self.pipeline.await_job()
        };
        while await_job() {
            // An announcement costs only a few signatures, once. If it waited for a turn, only as many announcements as
            // there are turns could share a sync.
            if !self.turns.is_admitted() && self.work_on(Job::CommitPushed) {
                on_result();
            } else if let Some(turn) = self.turns.take() {
                let host = self.host(&turn);
                self.pipeline.work(&host, || turn.is_alone(), on_result);
            } else {
                self.pipeline.give_up_memory();
                on_result();
            }
        }
        // A session that was cut for its memory, or is dropped, would not do this itself.
        while self.work_on(Job::CommitPushed) {}
    }

    pub(crate) fn stop(&self) {
        self.pipeline.set_has_workers(false);
    }

    /// Whether this is a forked copy, which has none of the threads and must take none of the locks.
    pub(crate) fn is_inherited(&self) -> bool {
        self.device.check_process().is_err()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if !self.is_inherited() {
            self.stop();
        }
    }
}
