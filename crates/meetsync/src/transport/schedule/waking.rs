//! Notices that the device has slept, so that it meets its peers as soon as it wakes.
//!
//! The timers of threads and of async runtimes stop while a machine sleeps, and no notice of waking is portable. So a
//! schedule that watches for sleep never asks for a long wait. A long gap between two calls, by the clock that counts
//! sleep, then shows that the machine has slept or that the process was frozen.

use std::time::Duration;

use super::{Next, Schedule};

/// How long after waking a device may take to notice. Such a timer never wakes a machine that sleeps.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// A shorter gap may only be a busy machine.
const SHORTEST_SLEEP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct SleepWatch {
    /// The uptime of the last task, unless that was a wait without an end.
    last_task_at: Option<Duration>,
}

impl Schedule {
    /// From now on no [`Next::Wait`] with a time lasts over three seconds, and a device that has slept tries all its
    /// peers as soon as it wakes, as far as the budget of routine tries allows.
    ///
    /// Call it whenever the clock is a real one, as the daemon and the bindings do. Without it, a wait goes on after a
    /// sleep, and the device answers from what it knew before.
    // Off at first, since a simulator would take each jump of its clock for a sleep, and each short wait for an event.
    // journal/bugs/bug-6500-a-woken-device-waits.md has the reasons.
    pub fn watch_for_sleep(&mut self) {
        self.sleep_watch.get_or_insert_default();
    }

    pub(super) fn hurry_if_woken(&mut self, now: Duration) {
        let last_task_at = self.sleep_watch.as_ref().and_then(|watch| watch.last_task_at);
        if last_task_at.is_some_and(|at| now.saturating_sub(at) > SHORTEST_SLEEP) {
            for entry in self.entries.values_mut() {
                // The network may take some seconds to come back, so a try that fails is soon repeated.
                entry.pause = Duration::ZERO;
                entry.bring_forward(now);
            }
        }
    }
}

impl SleepWatch {
    /// While a try is under way nothing may be due, but a sleep must still shorten the pause after it.
    pub fn shorten(&mut self, next: Next, now: Duration, is_dialing: bool) -> Next {
        let next = match next {
            Next::Wait { time } if time.is_some() || is_dialing => {
                Next::Wait { time: Some(time.map_or(LONGEST_WAIT, |time| time.min(LONGEST_WAIT))) }
            }
            task => task,
        };
        self.last_task_at = (next != Next::Wait { time: None }).then_some(now);
        next
    }
}
