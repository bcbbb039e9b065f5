//! Starting each step once the earlier ones have ended, as `docs/scenarios.md` says. No two share a node.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::machine::Machine;

impl Machine<'_> {
    /// Plays each step on a thread of its own as soon as it may start.
    pub fn play_in_order(&self) -> Result<()> {
        self.announce()?;
        let steps = &self.script.steps;
        let mut schedule = Schedule::new(steps.iter().map(|step| (step.at, step.nodes())));
        let (ended, endings) = mpsc::channel();
        self.while_sampling(|| {
            thread::scope(|scope| {
                while !schedule.is_over() {
                    while let Some(index) = schedule.start(self.start.elapsed()) {
                        let (ended, play) = (ended.clone(), move || self.play(&steps[index], None));
                        scope.spawn(move || ended.send((index, catch_unwind(AssertUnwindSafe(play)))).ok());
                    }
                    let wait = schedule
                        .next_start()
                        .map_or(Duration::MAX, |at| at.saturating_sub(self.start.elapsed()));
                    if let Ok((index, result)) = endings.recv_timeout(wait) {
                        schedule.end(index);
                        result.unwrap_or_else(|panic| resume_unwind(panic))?;
                    }
                }
                Ok(())
            })
        })
    }
}

/// A step with a time waits for that, and for the earlier steps of its nodes. One without waits for all before it.
struct Schedule {
    slots: Vec<Slot>,
    /// The steps that wait only for their time.
    ready: BinaryHeap<Reverse<(Duration, usize)>>,
    /// All steps before this one have ended.
    frontier: usize,
}

struct Slot {
    at: Option<Duration>,
    awaited: usize,
    followers: Vec<usize>,
    has_ended: bool,
}

impl Schedule {
    fn new(steps: impl Iterator<Item = (Option<Duration>, Vec<usize>)>) -> Self {
        let mut schedule = Self { slots: Vec::new(), ready: BinaryHeap::new(), frontier: 0 };
        let mut last_step_of = HashMap::new();
        for (index, (at, nodes)) in steps.enumerate() {
            let mut awaited = 0;
            for node in nodes {
                if let Some(earlier) = last_step_of.insert(node, index).filter(|_| at.is_some()) {
                    schedule.slots[earlier].followers.push(index);
                    awaited += 1;
                }
            }
            if index == 0 || (at.is_some() && awaited == 0) {
                schedule.ready.push(Reverse((at.unwrap_or_default(), index)));
            }
            schedule.slots.push(Slot { at, awaited, followers: Vec::new(), has_ended: false });
        }
        schedule
    }

    fn is_over(&self) -> bool {
        self.frontier == self.slots.len()
    }

    fn next_start(&self) -> Option<Duration> {
        self.ready.peek().map(|Reverse((at, _))| *at)
    }

    /// Takes a step that may start `now`.
    fn start(&mut self, now: Duration) -> Option<usize> {
        self.next_start().filter(|&at| at <= now)?;
        self.ready.pop().map(|Reverse((_, index))| index)
    }

    fn end(&mut self, index: usize) {
        self.slots[index].has_ended = true;
        for follower in std::mem::take(&mut self.slots[index].followers) {
            let slot = &mut self.slots[follower];
            slot.awaited -= 1;
            if slot.awaited == 0 {
                self.ready.push(Reverse((slot.at.unwrap_or_default(), follower)));
            }
        }
        if index == self.frontier {
            self.frontier += self.slots[index..].iter().take_while(|slot| slot.has_ended).count();
            if self.slots.get(self.frontier).is_some_and(|slot| slot.at.is_none()) {
                self.ready.push(Reverse((Duration::ZERO, self.frontier)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timed_steps_wait_for_their_nodes_and_others_for_everything() {
        let at = |seconds| Some(Duration::from_secs(seconds));
        let steps =
            [(at(0), vec![0, 1]), (at(1), vec![2]), (at(1), vec![1]), (None, vec![3]), (at(1), vec![3])];
        let mut schedule = Schedule::new(steps.into_iter());
        let mut after = |ended: &[usize], seconds| {
            ended.iter().for_each(|&index| schedule.end(index));
            Vec::from_iter(std::iter::from_fn(|| schedule.start(Duration::from_secs(seconds))))
        };
        assert_eq!(after(&[], 0), [0]);
        assert_eq!(after(&[], 1), [1]);
        assert_eq!(after(&[0], 2), [2]);
        assert_eq!(after(&[2], 2), [0; 0]);
        assert_eq!(after(&[1], 2), [3]);
        assert_eq!(after(&[3], 2), [4]);
    }
}
