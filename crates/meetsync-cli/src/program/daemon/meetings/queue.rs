//! The queue in which admitted callers wait when too many are being served.
//!
//! A meeting that hands over a crate's revocations holds ten times the memory of one that has just opened. So a crowd is
//! served in waves, and nobody is cut for memory. A caller that waits here has swapped announcements already.

use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use meetsync::fact::Key;
use parking_lot::{Condvar, Mutex};

use super::fair_cap::FairCap;

/// If no place comes free for so long, the next caller goes in without one. So callers that stall or lie keep nobody out.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(1);
/// By then the caller has given up.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

pub struct Queue<Call> {
    places: usize,
    state: Mutex<State<Call>>,
}

struct State<Call> {
    /// Each with the chain of its key.
    served: Vec<(Vec<Key>, Call)>,
    waiting: FairCap<Key, (Call, Arc<Condvar>)>,
    moved_at: Instant,
}

impl<Call: Clone + PartialEq> Queue<Call> {
    pub fn new(places: usize, most_waiting: usize) -> Self {
        let state =
            State { served: Vec::new(), waiting: FairCap::new(most_waiting), moved_at: Instant::now() };
        Self { places, state: Mutex::new(state) }
    }

    /// How many are served, and how many wait.
    pub fn callers(&self) -> [usize; 2] {
        let state = self.state.lock();
        [state.served.len(), state.waiting.entries().count()]
    }

    pub fn waiting(&self) -> Vec<Call> {
        self.state.lock().waiting.entries().map(|(call, _)| call.clone()).collect()
    }

    /// Returns whether `call` has got a place, which it keeps until it [leaves](Self::leave). If too many wait, the
    /// oldest of the busiest subtree gets none.
    pub fn wait_for_place(&self, chain: Vec<Key>, call: &Call) -> bool {
        let (mut state, wake, began) = (self.state.lock(), Arc::<Condvar>::default(), Instant::now());
        if let Some((_, turned_away)) = state.waiting.enter(chain, (call.clone(), wake.clone())) {
            turned_away.notify_one();
        }
        self.fill_places(&mut state);
        while state.waiting.entries().any(|(other, _)| other == call) && began.elapsed() < LONGEST_WAIT {
            // Only the first to wake finds that the queue has stood still.
            let stands_still_at = state.moved_at + LONGEST_STANDSTILL;
            if stands_still_at <= Instant::now() {
                state.serve_next();
            } else {
                wake.wait_until(&mut state, stands_still_at);
            }
        }
        state.waiting.leave(|(other, _)| other == call);
        state.served.iter().any(|(_, other)| other == call)
    }

    pub fn leave(&self, call: &Call) {
        let mut state = self.state.lock();
        state.served.retain(|(_, other)| other != call);
        self.fill_places(&mut state);
    }

    fn fill_places(&self, state: &mut State<Call>) {
        while (state.served.len() < self.places || state.is_held_up_by_one_key()) && state.serve_next() {}
    }
}

impl<Call> State<Call> {
    /// Whether one key has over half of the places, as no honest one has, and another waits. That one is then
    /// [next](Self::serve_next), and the places at most double.
    fn is_held_up_by_one_key(&self) -> bool {
        let places = self.served.iter().map(|(chain, _)| &chain[..]).counts();
        let holder = places.into_iter().find(|(_, count)| 2 * count > self.served.len());
        holder.is_some_and(|(holder, _)| self.waiting.origins().any(|chain| chain != holder))
    }

    /// Lets in the oldest caller of the subtree that has the fewest places, level by level.
    fn serve_next(&mut self) -> bool {
        let mut candidates = self.waiting.origins().enumerate().collect_vec();
        let mut served = self.served.iter().map(|(chain, _)| &chain[..]).collect_vec();
        for depth in 0..candidates.iter().map(|(_, chain)| chain.len()).max().unwrap_or(0) {
            let places = served.iter().map(|chain| chain.get(depth)).counts();
            let branches = candidates.iter().map(|(_, chain)| chain.get(depth));
            let quietest = branches.min_by_key(|branch| places.get(branch)).flatten();
            candidates.retain(|(_, chain)| chain.get(depth) == quietest);
            served.retain(|chain| chain.get(depth) == quietest);
        }
        let Some(&(index, _)) = candidates.first() else { return false };
        let (chain, (call, wake)) = self.waiting.take(index);
        self.served.push((chain, call));
        self.moved_at = Instant::now();
        wake.notify_one();
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chain(admin: u8, device: u8) -> Vec<Key> {
        [0, admin, device].map(|byte| Key([byte; 32])).into()
    }

    #[test]
    fn a_thiefs_many_keys_wait_behind_any_other_caller() {
        let queue = Queue::new(2, 9);
        (0..2).for_each(|thief| assert!(queue.wait_for_place(chain(1, thief), &thief)));
        for (admin, call) in [(1, 2), (1, 3), (2, 4), (1, 5)] {
            queue.state.lock().waiting.enter(chain(admin, call), (call, Arc::default()));
        }
        queue.leave(&0);
        assert_eq!(queue.waiting(), [2, 3, 5]);
        queue.leave(&1);
        assert_eq!((queue.waiting(), queue.callers()), (vec![3, 5], [2, 2]));
    }

    #[test]
    fn callers_that_never_leave_keep_nobody_out() {
        let queue = Queue::new(1, 1);
        assert!((0..3).all(|call| queue.wait_for_place(chain(1, call), &call)));
    }

    /// How many of a thief's 20 further calls and of a `crowd` from elsewhere wait, if the thief has every place.
    fn left_waiting(thiefs_keys: u8, crowd: u8) -> [usize; 2] {
        let queue = Queue::new(64, 512);
        (0..64).for_each(|call| assert!(queue.wait_for_place(chain(1, call % thiefs_keys), &call)));
        let mut state = queue.state.lock();
        for call in 64..84 + crowd {
            let chain = if call < 84 { chain(1, call % thiefs_keys) } else { chain(2, call) };
            state.waiting.enter(chain, (call, Arc::default()));
        }
        queue.fill_places(&mut state);
        [1, 2].map(|admin| state.waiting.origins().filter(|chain| chain[1].0[0] == admin).count())
    }

    #[test]
    fn one_key_in_every_place_leaves_as_many_to_others_and_gets_no_more() {
        assert_eq!([0, 30, 100].map(|crowd| left_waiting(1, crowd)), [[20, 0], [20, 0], [20, 36]]);
    }

    #[test]
    #[should_panic(expected = "each waits for a standstill")] // Known issue: bug 8900.
    fn so_do_the_keys_of_a_stolen_admin() {
        assert_eq!(left_waiting(4, 30), [20, 0], "each waits for a standstill");
    }

    #[test]
    fn a_full_queue_turns_a_caller_away() {
        let queue = Queue::new(0, 0);
        assert!(!queue.wait_for_place(chain(1, 1), &1) && queue.callers() == [0, 0]);
    }
}
