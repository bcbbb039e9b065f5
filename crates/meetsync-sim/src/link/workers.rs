//! Runs the jobs of a session's worker one at a time, in any order that threads could, and between any two other calls.

use std::rc::Rc;
use std::time::Duration;

use meetsync::Session;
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

    /// Plays a driver's timer for the facts that wait for the rest of their run. At times the rest comes too late.
    fn time_run(&mut self, end: usize) {
        match self.ends[end].session.as_ref().map_or(Duration::MAX, Session::time_to_collect) {
            Duration::MAX => {}
            Duration::ZERO => {
                self.env.recorder.count("run waited out");
                self.ends[end].is_waiting = false;
            }
            left if self.workers_rng.bool() => {
                self.silent_until = self.silent_until.max(self.env.time.now() + left)
            }
            _ => {}
        }
    }

    /// Lets the time pass for which the simulator itself holds bytes back, and says whether there was any.
    pub fn wait_out_silence(&self) -> bool {
        let left = self.silent_until.saturating_sub(self.env.time.now());
        self.env.time.advance(left);
        !left.is_zero()
    }

    /// Does one job or a few, and says whether there was any.
    pub(super) fn run_worker(&mut self, nodes: &mut [Node], end: usize) -> Checked<bool> {
        let mut has_worked = false;
        self.time_run(end);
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
