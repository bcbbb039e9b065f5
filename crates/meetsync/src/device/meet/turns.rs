//! A number of turns to work, which are handed out fairly down the tree: the subtree that has had the least time goes next.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Condvar;

use crate::fair_queue::{FairQueue, Flow, Schedulable};
use crate::meeting::Step;
use crate::store::Subtree;

/// A turn that was waited for lasts so long before it is passed on, since that costs a switch of threads and cold caches.
const LEAST_TURN: Duration = Duration::from_millis(1);

/// Whoever holds or awaits a turn: the number of a meeting, and one that tells its threads apart.
pub(super) type Holder = (u64, u64);

pub(super) struct Turns {
    most: usize,
    /// The turns that are held, each with whom to charge and since when. A turn that nobody else wanted is not charged.
    held: HashMap<Holder, Option<(Flow, Duration)>>,
    queue: FairQueue<Request>,
    /// Those in the queue that still wait.
    waiting: HashMap<Holder, Arc<Condvar>>,
    last_request: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Request(u64, Holder);

impl Schedulable for Request {
    fn is_urgent(&self) -> bool {
        false
    }
}

impl Turns {
    pub fn new(most: usize) -> Self {
        // Ties only decide the order of two turns, so they need no secret.
        Self {
            most,
            held: HashMap::new(),
            queue: FairQueue::new(&[0; 32]),
            waiting: HashMap::new(),
            last_request: 0,
        }
    }

    pub fn most(&self) -> usize {
        self.most
    }

    pub fn is_held_by(&self, holder: Holder) -> bool {
        self.held.contains_key(&holder)
    }

    pub fn are_held_only_in(&self, meeting: u64) -> bool {
        self.held.keys().all(|(of, _)| *of == meeting)
    }

    pub fn are_all_held(&self) -> bool {
        self.held.len() >= self.most
    }

    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether `holder` has waited for its turn, and has only just got it.
    pub fn has_time_left(&self, holder: Holder, now: Duration) -> bool {
        matches!(self.held.get(&holder), Some(Some((_, since))) if now < *since + LEAST_TURN)
    }

    /// Ends the turn of `holder`, if it has one with no time left, and asks for another. It is queued before it is
    /// charged, since the queue forgets what an idle subtree has used.
    pub fn ask(&mut self, holder: Holder, subtree: &Subtree, wake: &Arc<Condvar>, now: Duration) {
        if self.has_time_left(holder, now) {
            return;
        }
        if self.queue.len() == 0 && (!self.are_all_held() || self.is_held_by(holder)) {
            self.held.insert(holder, None);
            return;
        }
        self.last_request += 1;
        self.queue.push(Step::Rest, subtree, Request(self.last_request, holder));
        self.waiting.insert(holder, wake.clone());
        self.pass_on(holder, now);
    }

    /// Records that `holder` no longer has or wants a turn.
    pub fn leave(&mut self, holder: Holder, now: Duration) {
        self.waiting.remove(&holder);
        self.pass_on(holder, now);
    }

    /// Charges `holder` for its turn, if it has one, and hands out those that are free.
    fn pass_on(&mut self, holder: Holder, now: Duration) {
        if let Some((flow, since)) = self.held.remove(&holder).flatten() {
            self.queue.charge(&flow, 1 + now.saturating_sub(since).as_micros() as u64);
        }
        while !self.are_all_held()
            && let Some((flow, Request(_, next))) = self.queue.pop(|_| true)
        {
            if let Some(wake) = self.waiting.remove(&next) {
                self.held.insert(next, Some((flow, now)));
                wake.notify_all();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::fact::Key;

    const HONEST: u64 = 64;

    #[test]
    fn short_pieces_of_work_share_a_turn() {
        let (mut turns, wake) = (Turns::new(1), Arc::default());
        let subtree = |id: u64| [Key([2 * id as u8; 32])].into_iter().collect();
        (0..2).for_each(|id| turns.ask((id, 0), &subtree(id), &wake, Duration::ZERO));
        let holder_after = |piece| {
            let (id, _) = *turns.held.keys().exactly_one().unwrap();
            turns.ask((id, 0), &subtree(id), &wake, piece * LEAST_TURN / 10);
            id
        };
        assert!((8..=11).contains(&(1..=100).map(holder_after).dedup().count()));
    }

    /// 64 meetings with keys under one admin, and one with a key under another. All want to work for ever.
    #[test]
    fn many_keys_get_the_time_of_one_however_long_their_turns_are() {
        let subtree = |id: u64| -> Subtree {
            [0, if id == HONEST { 2 } else { 4 }, 10 + 2 * id as u8]
                .map(|byte| Key([byte; 32]))
                .into_iter()
                .collect()
        };
        let (mut turns, wake) = (Turns::new(1), Arc::default());
        let (mut now, mut honest) = (Duration::ZERO, Duration::ZERO);
        (0..=HONEST).for_each(|id| turns.ask((id, 0), &subtree(id), &wake, now));

        while now < Duration::from_secs(10) {
            let (id, _) = *turns.held.keys().exactly_one().unwrap();
            let took = Duration::from_millis(if id == HONEST { 1 } else { 20 });
            honest += if id == HONEST { took } else { Duration::ZERO };
            now += took;
            turns.ask((id, 0), &subtree(id), &wake, now);
        }
        assert!((0.49..0.51).contains(&honest.div_duration_f64(now)), "{honest:?} of {now:?}");
    }
}
