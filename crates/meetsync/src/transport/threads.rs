//! The threads on which a driver runs its session's worker. They start when there is work, and end with the driver.

use std::sync::Arc;
use std::task::Waker;
use std::thread::{self, JoinHandle};

use crate::device::Worker;
use crate::platform::phase::phase;

pub(super) struct WorkerThreads {
    worker: Arc<Worker>,
    waker: Waker,
    threads: Vec<JoinHandle<()>>,
}

impl WorkerThreads {
    pub fn new(worker: Worker, waker: Waker) -> Self {
        Self { worker: Arc::new(worker), waker, threads: Vec::new() }
    }

    pub fn have_started(&self) -> bool {
        !self.threads.is_empty()
    }

    /// Starts as many as there is work for. False if there is work, and the system has no thread at all for it.
    pub fn start_enough(&mut self) -> bool {
        for _ in self.threads.len()..self.worker.threads_wanted() {
            let (worker, waker, span) = (self.worker.clone(), self.waker.clone(), tracing::Span::current());
            let serve = move || span.in_scope(|| worker.serve(|| waker.wake_by_ref()));
            drop(phase!("job"));
            match thread::Builder::new().name("meeting-worker".into()).spawn(serve) {
                Ok(thread) => self.threads.push(thread),
                Err(_) => return !self.threads.is_empty(),
            }
        }
        true
    }
}

impl Drop for WorkerThreads {
    fn drop(&mut self) {
        if self.worker.is_inherited() {
            return self.threads.drain(..).for_each(std::mem::forget);
        }
        self.worker.stop();
        let panics = Vec::from_iter(self.threads.drain(..).filter_map(|thread| thread.join().err()));
        if let Some(panic) = panics.into_iter().next().filter(|_| !thread::panicking()) {
            std::panic::resume_unwind(panic);
        }
    }
}
