//! The queue in which admitted callers wait when too many are being served.
//!
//! A meeting that hands over a crate's revocations holds ten times the memory of one that has just opened. So a crowd is
//! served in waves, and nobody is cut for memory. A caller that waits here has swapped announcements already.
//!
//! Handing over revocations is the shorter part of such a meeting. So a caller that has been sent its revocations
//! **steps back**, and the rest of its meeting waits until the others have had theirs.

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
/// For so long, a caller that has stepped back lets others go first. So no stream of callers keeps it from finishing.
const LONGEST_DEFERENCE: Duration = Duration::from_secs(10);

/// So many further places go to callers from outside the subtrees that hold the others. Their workers' descriptors still
/// fit within 1,024.
const MOST_FURTHER: usize = 64;

pub struct Queue<Call> {
    places: usize,
    state: Mutex<State<Call>>,
}

struct State<Call> {
    /// Each with the chain of its key.
    served: Vec<(Vec<Key>, Call)>,
    /// Those of them that went in at a standstill.
    let_in_late: Vec<Call>,
    waiting: FairCap<Key, Waiting<Call>>,
    moved_at: Instant,
}

struct Waiting<Call> {
    call: Call,
    wake: Arc<Condvar>,
    /// Until when it lets others go first, if it has stepped back.
    defers_until: Option<Instant>,
}

impl<Call> Waiting<Call> {
    fn new(call: Call) -> Self {
        Self { call, wake: Arc::default(), defers_until: None }
    }
}

impl<Call: Clone + PartialEq> Queue<Call> {
    pub fn new(places: usize, most_waiting: usize) -> Self {
        let state = State {
            served: Vec::new(),
            let_in_late: Vec::new(),
            waiting: FairCap::new(most_waiting),
            moved_at: Instant::now(),
        };
        Self { places, state: Mutex::new(state) }
    }

    /// How many are served, and how many wait.
    pub fn callers(&self) -> [usize; 2] {
        let state = self.state.lock();
        [state.served.len(), state.waiting.entries().count()]
    }

    pub fn waiting(&self) -> Vec<Call> {
        self.state.lock().waiting.entries().map(|one| one.call.clone()).collect()
    }

    /// Returns whether `call` has got a place, which it keeps until it [leaves](Self::leave). If too many wait, the
    /// oldest of the busiest subtree gets none.
    pub fn wait_for_place(&self, chain: Vec<Key>, call: &Call) -> bool {
        self.join(&mut self.state.lock(), chain, Waiting::new(call.clone()));
        self.wait_in_line(call)
    }

    /// Gives up the place of `call` if a caller waits that has had none, and returns whether it has. It must then
    /// [wait](Self::wait_in_line) again. It stays if it went in at a standstill and the places are still overfull,
    /// since their holders may be stalling.
    pub fn step_back(&self, call: &Call) -> bool {
        let mut state = self.state.lock();
        let must_stay = state.served.len() > self.places && state.let_in_late.contains(call);
        let is_wanted = !must_stay && state.has_newcomer();
        let Some(place) = state.served.iter().position(|(_, other)| is_wanted && other == call) else {
            return false;
        };
        let (chain, call) = state.served.remove(place);
        // Its place is filled first, which leaves room for it to wait.
        self.fill_places(&mut state);
        if state.waiting.is_full() {
            state.served.push((chain, call));
            return false;
        }
        let defers_until = Some(Instant::now() + LONGEST_DEFERENCE);
        self.join(&mut state, chain, Waiting { defers_until, ..Waiting::new(call) });
        true
    }

    fn join(&self, state: &mut State<Call>, chain: Vec<Key>, caller: Waiting<Call>) {
        if let Some(turned_away) = state.waiting.enter(chain, caller) {
            turned_away.wake.notify_one();
        }
        self.fill_places(state);
    }

    /// Returns whether `call` has got a place.
    pub fn wait_in_line(&self, call: &Call) -> bool {
        let (mut state, began) = (self.state.lock(), Instant::now());
        let wake_of =
            |state: &State<Call>| Some(state.waiting.entries().find(|one| one.call == *call)?.wake.clone());
        while let Some(wake) = wake_of(&state).filter(|_| began.elapsed() < LONGEST_WAIT) {
            // Only the first to wake finds that the queue has stood still.
            let stands_still_at = state.moved_at + LONGEST_STANDSTILL;
            if stands_still_at <= Instant::now() {
                state.end_standstill();
            } else {
                wake.wait_until(&mut state, stands_still_at);
            }
        }
        state.waiting.leave(|one| one.call == *call);
        state.served.iter().any(|(_, other)| other == call)
    }

    pub fn leave(&self, call: &Call) {
        let mut state = self.state.lock();
        state.served.retain(|(_, other)| other != call);
        state.let_in_late.retain(|other| other != call);
        self.fill_places(&mut state);
    }

    fn fill_places(&self, state: &mut State<Call>) {
        while state.serve_next(|state, chain| state.served.len() < state.places_for(chain, self.places)) {}
    }
}

impl<Call: Clone> State<Call> {
    /// How many may be served for the caller with this `chain` to go in. Beside a subtree that has a quarter of the `places`,
    /// one that has fewer gets further ones. Their number halves with each level below the regions, so a thief's own keys
    /// cannot take those of the callers outside her subtree.
    fn places_for(&self, chain: &[Key], places: usize) -> usize {
        let is_outnumbered = |depth: &usize| {
            let siblings = self.served.iter().filter(|(other, _)| other.starts_with(&chain[..*depth]));
            let held = siblings.map(|(other, _)| other.get(*depth)).counts();
            let own = held.get(&chain.get(*depth)).copied().unwrap_or(0);
            held.into_values().any(|count| count > own.max(places / 4).max(1))
        };
        let depth = (0..=chain.len()).find(is_outnumbered);
        places + depth.map_or(0, |depth| places.min(MOST_FURTHER) >> depth.saturating_sub(1))
    }

    fn end_standstill(&mut self) {
        if self.serve_next(|_, _| true) {
            self.let_in_late.extend(self.served.last().map(|(_, call)| call.clone()));
        }
    }

    /// Whether a caller waits that has not stepped back, and whose key has no place.
    fn has_newcomer(&self) -> bool {
        let has_place = |chain| self.served.iter().any(|(other, _)| other == chain);
        let mut waiting = self.waiting.origins().zip(self.waiting.entries());
        waiting.any(|(chain, one)| one.defers_until.is_none() && !has_place(chain))
    }

    /// Lets in the oldest caller of the subtree that has the fewest places, level by level, if there `is_room` for its chain.
    fn serve_next(&mut self, is_room: impl Fn(&Self, &[Key]) -> bool) -> bool {
        let (has_newcomer, now) = (self.has_newcomer(), Instant::now());
        let defers = |one: &Waiting<Call>| has_newcomer && one.defers_until.is_some_and(|until| now < until);
        let waiting = self.waiting.origins().enumerate().zip(self.waiting.entries());
        let mut candidates =
            waiting.filter_map(|(candidate, one)| (!defers(one)).then_some(candidate)).collect_vec();
        let mut served = self.served.iter().map(|(chain, _)| &chain[..]).collect_vec();
        for depth in 0..candidates.iter().map(|(_, chain)| chain.len()).max().unwrap_or(0) {
            let places = served.iter().map(|chain| chain.get(depth)).counts();
            let branches = candidates.iter().map(|(_, chain)| chain.get(depth));
            let quietest = branches.min_by_key(|branch| places.get(branch)).flatten();
            candidates.retain(|(_, chain)| chain.get(depth) == quietest);
            served.retain(|chain| chain.get(depth) == quietest);
        }
        let Some(&(index, _)) = candidates.first().filter(|(_, chain)| is_room(self, chain)) else {
            return false;
        };
        let (chain, Waiting { call, wake, .. }) = self.waiting.take(index);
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
            queue.state.lock().waiting.enter(chain(admin, call), Waiting::new(call));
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
            state.waiting.enter(chain, Waiting::new(call));
        }
        queue.fill_places(&mut state);
        [1, 2].map(|admin| state.waiting.origins().filter(|chain| chain[1].0[0] == admin).count())
    }

    #[test]
    fn one_key_in_every_place_leaves_as_many_to_others_and_gets_no_more() {
        assert_eq!([0, 30, 100].map(|crowd| left_waiting(1, crowd)), [[20, 0], [20, 0], [20, 36]]);
    }

    #[test]
    fn so_do_the_keys_of_a_stolen_admin() {
        assert_eq!(left_waiting(4, 30), [20, 0], "each waits for a standstill");
    }

    /// How many of 30 callers from another region wait, once so many stolen admins' keys have taken all that they can.
    fn left_waiting_beside(regions: u8) -> usize {
        let queue = Queue::new(64, 512);
        let mut state = queue.state.lock();
        let mut call = |keys: [u8; 4]| {
            queue.join(&mut state, keys.map(|byte| Key([byte; 32])).into(), Waiting::new(keys));
        };
        (0..240).for_each(|number| call([0, 1 + number % regions, 0, number / 64]));
        (0..30).for_each(|device| call([0, 99, 0, device]));
        assert!(state.served.len() <= 64 + MOST_FURTHER);
        state.waiting.origins().filter(|chain| chain[1].0[0] == 99).count()
    }

    /// Each place is allowed memory and descriptors.
    #[test]
    fn however_uneven_the_subtrees_are_the_further_places_are_bounded() {
        let queue = Queue::new(128, 512);
        let mut state = queue.state.lock();
        for call in 0..500_usize {
            let chain = (0..5).map(|depth| Key([u8::from(call / 100 == 5 - depth); 32])).collect();
            queue.join(&mut state, chain, Waiting::new(call));
        }
        assert_eq!(state.served.len(), 128 + MOST_FURTHER);
    }

    #[test]
    fn her_further_keys_do_not_take_the_places_of_other_regions() {
        assert_eq!([1, 2].map(left_waiting_beside), [0, 0]);
    }

    #[test]
    #[should_panic(expected = "each waits for a standstill")] // Known issue: bug 8900.
    fn nor_do_those_of_thieves_in_many_regions() {
        assert_eq!(left_waiting_beside(8), 0, "each waits for a standstill");
    }

    /// Calls 0 and 1 have the two places, and the `others` wait, each with the key of that number.
    fn with_callers(others: &[(u8, u8)]) -> Queue<u8> {
        let queue = Queue::new(2, others.len().max(1));
        (0..2).for_each(|call| assert!(queue.wait_for_place(chain(call, call), &call)));
        for &(call, key) in others {
            queue.state.lock().waiting.enter(chain(key, key), Waiting::new(call));
        }
        queue
    }

    #[test]
    fn callers_that_have_stepped_back_go_on_once_all_have_had_a_place() {
        let queue = with_callers(&[(2, 2), (3, 3), (4, 4)]);
        assert!(queue.step_back(&0) && queue.step_back(&1));
        let for_ever = Instant::now() + Duration::from_secs(1 << 20);
        set_deference(&queue, for_ever);
        queue.leave(&2);
        assert_eq!(queue.waiting(), [0, 1]);
        assert!(!queue.step_back(&3), "nobody is left to make way for");
        queue.leave(&3);
        assert!(queue.wait_in_line(&0) && queue.waiting() == [1]);
    }

    fn set_deference(queue: &Queue<u8>, until: Instant) {
        let waiting = &mut queue.state.lock().waiting;
        for _ in 0..waiting.entries().count() {
            let (chain, one) = waiting.take(0);
            waiting.enter(chain, Waiting { defers_until: one.defers_until.and(Some(until)), ..one });
        }
    }

    #[test]
    fn a_stream_of_newcomers_does_not_keep_them_back_for_ever() {
        let queue = with_callers(&[(2, 2), (3, 3)]);
        assert!(queue.step_back(&0));
        queue.leave(&1);
        queue.state.lock().waiting.enter(chain(4, 4), Waiting::new(4));
        set_deference(&queue, Instant::now());
        queue.leave(&2);
        assert_eq!(queue.waiting(), [4]);
    }

    #[test]
    fn nobody_steps_back_for_a_key_that_has_a_place_or_while_the_places_are_overfull() {
        assert!(!with_callers(&[(2, 1)]).step_back(&0));
        let queue = with_callers(&[(2, 2), (3, 3)]);
        queue.state.lock().end_standstill();
        assert!(queue.callers() == [3, 1] && !queue.step_back(&2));
    }

    /// On slow links the first wave takes over a second to get its revocations.
    #[test]
    fn but_one_that_has_had_a_place_of_its_own_does_after_a_standstill() {
        let queue = with_callers(&[(2, 2), (3, 3)]);
        queue.state.lock().end_standstill();
        assert!(queue.step_back(&0));
        queue.leave(&1);
        assert_eq!(queue.waiting(), [0]);
    }

    #[test]
    fn a_full_queue_turns_a_caller_away() {
        let queue = Queue::new(0, 0);
        assert!(!queue.wait_for_place(chain(1, 1), &1) && queue.callers() == [0, 0]);
    }
}
