//! The memory and the processor time that all of a device's meetings share. `journal/budget.md` has the
//! reasons.
//!
//! Both are shared fairly down the tree, so a thief's many keys count as one, and all peers that are not
//! admitted count as one more. A meeting works only during its **turn**, and the subtree that has had the
//! least time goes next. When the meetings hold too much memory, the largest meeting of the largest subtree
//! is cut.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::{Condvar, Mutex};

use crate::device::Settings;
use crate::meeting::{FairQueue, Flow, Meeting, Schedulable, Share, Step};
use crate::platform::{Clock, Process};
use crate::store::Subtree;

/// With at least two concurrent turns, no single long piece of work holds up all the others.
const MIN_TURNS: usize = 2;
/// Each turn's commit takes memory too, so only a larger budget allows more concurrent turns.
const BYTES_PER_TURN: usize = 4 << 20;

pub(in crate::device) struct Budget {
    opener: Process,
    max_bytes: usize,
    clock: Arc<dyn Clock>,
    state: Mutex<BudgetState>,
}

struct BudgetState {
    /// One for each running meeting. A meeting is cut by removing its account.
    accounts: BTreeMap<Id, Account>,
    last_id: Id,
    max_turns: usize,
    /// The meetings that have a turn, each with whom to charge and since when. A turn that nobody else wanted
    /// is not charged.
    turns: HashMap<Id, Option<(Flow, Duration)>>,
    waiting: FairQueue<TurnRequest>,
    last_request: u64,
}

type Id = u64;

struct Account {
    /// Empty unless the peer is admitted.
    subtree: Subtree,
    bytes: usize,
    meeting: Weak<Mutex<Meeting>>,
    wake: Arc<Condvar>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct TurnRequest(u64, Id);

impl Schedulable for TurnRequest {
    fn is_urgent(&self) -> bool {
        false
    }
}

/// One meeting, with its account in the budget.
pub(in crate::device) struct BudgetedMeeting {
    budget: Arc<Budget>,
    id: Id,
    /// Another meeting's thread may cut it, since an idle one would not give its memory back by itself.
    pub meeting: Arc<Mutex<Meeting>>,
}

/// Ends a turn, also if the work panics.
struct Turn<'a>(&'a BudgetedMeeting);

impl Budget {
    pub fn new(settings: &Settings, clock: Arc<dyn Clock>) -> Self {
        let max_bytes = settings.meeting_memory_bytes;
        let max_turns = settings.verify_threads.min(max_bytes / BYTES_PER_TURN).max(MIN_TURNS);
        Self { opener: Process::current(), max_bytes, clock, state: Mutex::new(BudgetState::new(max_turns)) }
    }

    pub fn register(self: &Arc<Self>, meeting: Meeting) -> BudgetedMeeting {
        let (meeting, mut state) = (Arc::new(Mutex::new(meeting)), self.state.lock());
        state.last_id += 1;
        let (id, subtree) = (state.last_id, Subtree::default());
        let account = Account { subtree, bytes: 0, meeting: Arc::downgrade(&meeting), wake: Arc::default() };
        state.accounts.insert(id, account);
        BudgetedMeeting { budget: self.clone(), id, meeting }
    }
}

impl BudgetedMeeting {
    /// Does `work` in this meeting's turn, unless it has been cut. `input_bytes` are held meanwhile.
    pub fn work<T>(&self, input_bytes: usize, work: impl FnOnce(&mut Meeting) -> T) -> Option<T> {
        let (mut meeting, turn) = (self.meeting.lock(), Turn(self));
        // The app's bytes, and a decrypted copy.
        let may_start = self.reserve(2 * input_bytes) && self.take_turn();
        let result = may_start.then(|| work(&mut meeting));
        drop(turn);
        if !self.hold(meeting.subtree(), meeting.memory_bytes()) {
            meeting.give_up_memory();
        }
        result
    }

    /// Gives up the turn that it has, if any, and waits for the next. False if it is cut meanwhile.
    fn take_turn(&self) -> bool {
        let (now, mut state) = (self.budget.clock.uptime(), self.budget.state.lock());
        let Some(wake) = state.accounts.get(&self.id).map(|account| account.wake.clone()) else {
            return false;
        };
        state.queue_again(self.id, now);
        let is_running = |state: &BudgetState| state.accounts.contains_key(&self.id);
        wake.wait_while(&mut state, |state| is_running(state) && !state.turns.contains_key(&self.id));
        is_running(&state)
    }
}

impl Share for BudgetedMeeting {
    fn hold(&self, subtree: Subtree, bytes: usize) -> bool {
        let mut state = self.budget.state.lock();
        let Some(account) = state.accounts.get_mut(&self.id) else { return false };
        let has_grown = std::mem::replace(&mut account.bytes, bytes) < bytes;
        account.subtree = subtree;
        let mut cut = Vec::new();
        while has_grown
            && state.accounts.values().map(|account| account.bytes).sum::<usize>() > self.budget.max_bytes
            && let Some(id) = state.largest()
            && let Some(account) = state.accounts.remove(&id)
        {
            account.wake.notify_one();
            if id != self.id {
                cut.extend(account.meeting.upgrade());
            }
        }
        let is_running = state.accounts.contains_key(&self.id);
        drop(state);
        // This cannot deadlock: each of them stops at its next step, and waits only for meetings that it cut
        // before it was cut itself.
        cut.iter().for_each(|meeting| meeting.lock().give_up_memory());
        is_running
    }

    fn reserve(&self, bytes: usize) -> bool {
        let held =
            self.budget.state.lock().accounts.get(&self.id).map(|own| (own.subtree.clone(), own.bytes));
        held.is_some_and(|(subtree, held)| self.hold(subtree, held + bytes))
    }

    fn yield_turn(&self) -> bool {
        self.take_turn()
    }

    fn is_contended(&self) -> bool {
        let state = self.budget.state.lock();
        state.turns.len() >= state.max_turns
    }
}

impl BudgetState {
    fn new(max_turns: usize) -> Self {
        // Ties only decide the order of two turns, so they need no secret.
        let waiting = FairQueue::new(&[0; 32]);
        Self {
            accounts: BTreeMap::new(),
            last_id: 0,
            max_turns,
            turns: HashMap::new(),
            waiting,
            last_request: 0,
        }
    }

    /// Queues `id` before charging it, since the queue forgets what an idle subtree has used.
    fn queue_again(&mut self, id: Id, now: Duration) {
        if self.waiting.len() == 0 && (self.turns.len() < self.max_turns || self.turns.contains_key(&id)) {
            self.turns.insert(id, None);
            return;
        }
        if let Some(account) = self.accounts.get(&id) {
            self.last_request += 1;
            self.waiting.push(Step::Rest, &account.subtree, TurnRequest(self.last_request, id));
        }
        self.pass_on_turn(id, now);
    }

    /// Charges `id` for its turn, if it has one, and hands out those that are free.
    fn pass_on_turn(&mut self, id: Id, now: Duration) {
        if let Some((flow, since)) = self.turns.remove(&id).flatten() {
            self.waiting.charge(&flow, 1 + now.saturating_sub(since).as_micros() as u64);
        }
        while self.turns.len() < self.max_turns
            && let Some((flow, TurnRequest(_, next))) = self.waiting.pop(|_| true)
        {
            if let Some(account) = self.accounts.get(&next) {
                self.turns.insert(next, Some((flow, now)));
                account.wake.notify_one();
            }
        }
    }

    /// The meeting that holds the most, in the subtree that holds the most at each level.
    fn largest(&self) -> Option<Id> {
        let mut branch = self.accounts.iter().collect_vec();
        let depth = branch.iter().map(|(_, account)| account.subtree.len()).max()?;
        for level in 0..depth {
            branch.sort_by_key(|(_, account)| account.subtree.get(level));
            let children = branch.chunk_by(|(_, a), (_, b)| a.subtree.get(level) == b.subtree.get(level));
            let bytes = |child: &&[(&Id, &Account)]| child.iter().map(|(_, one)| one.bytes).sum::<usize>();
            branch = children.max_by_key(bytes)?.to_vec();
        }
        // Among equals, the oldest.
        branch.into_iter().rev().max_by_key(|(_, account)| account.bytes).map(|(id, _)| *id)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let BudgetedMeeting { budget, id, .. } = self.0;
        let now = budget.clock.uptime();
        budget.state.lock().pass_on_turn(*id, now);
    }
}

impl Drop for BudgetedMeeting {
    fn drop(&mut self) {
        if self.budget.opener.is_current() {
            self.budget.state.lock().accounts.remove(&self.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;

    const HONEST: Id = 64;

    /// 64 meetings with keys under one admin, and one with a key under another. All want to work for ever.
    #[test]
    fn many_keys_get_the_time_of_one_however_long_their_turns_are() {
        let subtree = |id: Id| -> Subtree {
            [0, if id == HONEST { 2 } else { 4 }, 10 + 2 * id as u8]
                .map(|byte| Key([byte; 32]))
                .into_iter()
                .collect()
        };
        let account =
            |id| Account { subtree: subtree(id), bytes: 0, meeting: Weak::new(), wake: Arc::default() };
        let mut state = BudgetState::new(1);
        state.accounts = (0..=HONEST).map(|id| (id, account(id))).collect();
        let (mut now, mut honest) = (Duration::ZERO, Duration::ZERO);
        (0..=HONEST).for_each(|id| state.queue_again(id, now));

        while now < Duration::from_secs(10) {
            let id = *state.turns.keys().exactly_one().unwrap();
            let took = Duration::from_millis(if id == HONEST { 1 } else { 20 });
            honest += if id == HONEST { took } else { Duration::ZERO };
            now += took;
            state.queue_again(id, now);
        }
        assert!((0.49..0.51).contains(&honest.div_duration_f64(now)), "{honest:?} of {now:?}");
    }
}
