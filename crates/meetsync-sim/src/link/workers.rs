//! Runs the jobs of a session's worker one at a time, in any order that threads could, and between any two other calls.

use std::rc::Rc;

use meetsync::meeting::Job;

use super::Link;
use crate::checks::Checked;
use crate::node::Node;

impl Link {
    /// Half of all ends get one. The others are apps that only call `receive` and `transmit`.
    pub(super) fn hire_workers(&mut self) {
        for end in &mut self.ends {
            let session = end.session.as_mut().filter(|_| self.workers_rng.bool());
            end.worker = session.map(|session| Rc::new(session.worker()));
        }
    }

    /// Does one job or a few, and says whether there was any.
    pub(super) fn run_worker(&mut self, nodes: &mut [Node], end: usize) -> Checked<bool> {
        let mut has_worked = false;
        // A driver's timer.
        if self.ends[end].session.as_ref().is_some_and(|session| session.time_to_collect().is_zero()) {
            self.env.recorder.count("run waited out");
            self.ends[end].is_waiting = false;
        }
        while let Some(worker) = self.ends[end].worker.clone().filter(|worker| worker.has_job()) {
            let mut jobs = Job::ALL;
            self.workers_rng.shuffle(&mut jobs);
            let node = self.ends[end].node;
            let calls = nodes[node].observer.calls;
            self.drive(nodes, end, move |_| jobs.into_iter().any(|job| worker.work_on(job)))?;
            self.ends[end].declined_by_worker = nodes[node].observer.declined_since(calls + 1);
            (has_worked, self.ends[end].is_waiting) = (true, false);
            if self.workers_rng.bool() {
                break;
            }
        }
        Ok(has_worked)
    }
}
