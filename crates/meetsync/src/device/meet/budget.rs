//! The memory and the processor time that all of a device's meetings share. `journal/decisions/budget.md` has the
//! reasons.
//!
//! Both are shared fairly down the tree, so a thief's many keys count as one, and all peers that are not
//! admitted count as one more. A meeting works only during its **turn**, and the subtree that has had the
//! least time goes next. When the meetings hold too much memory, the largest meeting of the largest subtree
//! is cut.
//!
//! The threads that serve links and the workers have turns of their own, so that no link waits for a commit.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use itertools::Itertools;
use parking_lot::{Condvar, Mutex};

use super::turns::{Holder, Turns};
use crate::device::Settings;
use crate::meeting::{Meeting, Share};
use crate::platform::phase::phase;
use crate::platform::right_of_way::{RightOfWay, without_claim};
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
    right_of_way: Arc<RightOfWay>,
    state: Mutex<BudgetState>,
}

struct BudgetState {
    /// One for each running meeting. A meeting is cut by removing its account.
    accounts: BTreeMap<Id, Account>,
    /// Meetings and workers' turns are numbered in one sequence.
    last_id: Id,
    /// For each [`Kind`].
    turns: [Turns; 2],
}

type Id = u64;

#[derive(Clone, Copy)]
enum Kind {
    Link,
    Worker,
}

struct Account {
    /// Empty unless the peer is admitted.
    subtree: Subtree,
    bytes: usize,
    /// The memory that this meeting adds to the budget. Only the largest extension of all meetings counts.
    extension: usize,
    meeting: Weak<Mutex<Meeting>>,
    wake: Arc<Condvar>,
}

/// One meeting, with its account in the budget.
pub(in crate::device) struct BudgetedMeeting {
    budget: Arc<Budget>,
    id: Id,
    /// Another meeting's thread may cut this meeting, since an idle meeting would not give its memory back by itself.
    pub meeting: Arc<Mutex<Meeting>>,
}

/// Ends a turn, also if the work panics.
struct Turn<'a> {
    budget: &'a Budget,
    kind: Kind,
    holder: Holder,
}

/// A link's turn that lasts over several calls.
struct KeptTurn {
    budget: Arc<Budget>,
    holder: Holder,
}

/// Where the workers of one meeting get their turns.
pub(super) struct WorkerTurns {
    budget: Arc<Budget>,
    meeting: Id,
}

/// A worker's share of the budget. It counts no memory, since each turn already allows for what a worker holds.
pub(super) struct WorkerShare<'a>(Option<Turn<'a>>);

impl Budget {
    pub fn new(settings: &Settings, clock: Arc<dyn Clock>, right_of_way: Arc<RightOfWay>) -> Self {
        let max_bytes = settings.meeting_memory_bytes;
        let max_turns = settings.verify_threads.min(max_bytes / BYTES_PER_TURN).max(MIN_TURNS);
        // A commit mostly waits for the disk, so it gets a turn beyond the cores that check signatures. One more turn
        // is for a newcomer.
        let turns = [max_turns, max_turns + 2].map(Turns::new);
        let state = BudgetState { accounts: BTreeMap::new(), last_id: 0, turns };
        Self { opener: Process::current(), max_bytes, clock, right_of_way, state: Mutex::new(state) }
    }

    pub fn register(self: &Arc<Self>, meeting: Meeting) -> BudgetedMeeting {
        let (meeting, mut state) = (Arc::new(Mutex::new(meeting)), self.state.lock());
        let (id, subtree) = (state.next_id(), Subtree::default());
        let account = Account {
            subtree,
            bytes: 0,
            extension: 0,
            meeting: Arc::downgrade(&meeting),
            wake: Arc::default(),
        };
        state.accounts.insert(id, account);
        BudgetedMeeting { budget: self.clone(), id, meeting }
    }

    /// Gives up the turn that `holder` has, if any, and waits for the next. False if the meeting is cut meanwhile.
    fn take_turn(&self, kind: Kind, holder @ (meeting, _): Holder) -> bool {
        let (now, mut state) = (self.clock.uptime(), self.state.lock());
        let BudgetState { accounts, turns, .. } = &mut *state;
        let Some(Account { subtree, wake, .. }) = accounts.get(&meeting) else { return false };
        turns[kind as usize].ask(holder, subtree, wake, now);
        let is_running = |state: &BudgetState| state.accounts.contains_key(&meeting);
        let must_wait = |state: &mut BudgetState| is_running(state) && !state.turns(kind).is_held_by(holder);
        let wake = wake.clone();
        if must_wait(&mut state) {
            let _phase = phase!("lock");
            // The threads that hold the turns may be doing bulk work, which this thread's claim would hold up.
            without_claim(|| wake.wait_while(&mut state, must_wait));
        }
        is_running(&state)
    }

    fn end_turn(&self, kind: Kind, holder: Holder) {
        let now = self.clock.uptime();
        self.state.lock().turns(kind).leave(holder, now);
    }
}

impl BudgetedMeeting {
    /// Does `work` in this meeting's turn, unless it has been cut. `input_bytes` are held meanwhile.
    pub fn work<T>(&self, input_bytes: usize, work: impl FnOnce(&mut Meeting) -> T) -> Option<T> {
        let has_turn = self.budget.state.lock().turns(Kind::Link).is_held_by((self.id, 0));
        let (mut meeting, turn) = (self.meeting.lock(), (!has_turn).then(|| self.turn()));
        // The app's bytes, and a decrypted copy.
        let may_start = self.reserve(2 * input_bytes) && turn.as_ref().is_none_or(Turn::take);
        // The announcements cross before the peer is admitted.
        let claim = (!meeting.is_admitted()).then(|| self.budget.right_of_way.claim());
        let result = may_start.then(|| work(&mut meeting));
        drop((claim, turn));
        if !self.hold(meeting.subtree(), meeting.memory_bytes()) {
            meeting.give_up_memory();
        }
        result
    }

    /// Waits for a turn, in which all [`work`](Self::work) is done until the result is dropped. Long work still yields.
    pub(super) fn keep_turn(&self) -> impl Sized + use<> {
        let turn = KeptTurn { budget: self.budget.clone(), holder: (self.id, 0) };
        // If the meeting is cut meanwhile, its next work finds that out.
        self.budget.take_turn(Kind::Link, turn.holder);
        turn
    }

    pub(super) fn has_time_left_in_turn(&self) -> bool {
        let now = self.budget.clock.uptime();
        self.budget.state.lock().turns(Kind::Link).has_time_left((self.id, 0), now)
    }

    pub(super) fn extend(&self, bytes: usize) {
        if let Some(account) = self.budget.state.lock().accounts.get_mut(&self.id) {
            account.extension = bytes;
        }
    }

    pub(super) fn worker_turns(&self) -> WorkerTurns {
        WorkerTurns { budget: self.budget.clone(), meeting: self.id }
    }

    fn turn(&self) -> Turn<'_> {
        Turn { budget: &self.budget, kind: Kind::Link, holder: (self.id, 0) }
    }
}

impl WorkerTurns {
    /// The most workers that one meeting may run at once. No meeting takes all the turns.
    pub fn most_at_once(&self) -> usize {
        self.budget.state.lock().turns(Kind::Worker).most() - 1
    }

    pub fn is_admitted(&self) -> bool {
        self.budget.state.lock().accounts.get(&self.meeting).is_some_and(|own| !own.subtree.is_empty())
    }

    /// Waits for a turn. `None` if the meeting is cut meanwhile.
    pub fn take(&self) -> Option<WorkerShare<'_>> {
        let holder = (self.meeting, self.budget.state.lock().next_id());
        let turn = Turn { budget: &self.budget, kind: Kind::Worker, holder };
        turn.take().then_some(WorkerShare(Some(turn)))
    }

    /// For work that waits for no turn.
    pub fn outside(&self) -> WorkerShare<'_> {
        WorkerShare(None)
    }
}

impl WorkerShare<'_> {
    /// Whether no other meeting's workers have a turn.
    pub fn is_alone(&self) -> bool {
        self.0
            .as_ref()
            .is_some_and(|turn| turn.budget.state.lock().turns(Kind::Worker).are_held_only_in(turn.holder.0))
    }
}

impl Share for WorkerShare<'_> {
    fn hold(&self, _: Subtree, _: usize) -> bool {
        true
    }

    fn reserve(&self, _: usize) -> bool {
        true
    }

    fn yield_turn(&self) -> bool {
        self.0.as_ref().is_none_or(Turn::take)
    }

    fn is_contended(&self) -> bool {
        self.0.as_ref().is_some_and(|turn| turn.budget.state.lock().turns(Kind::Worker).is_awaited())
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
            && state.holds_more_than(self.budget.max_bytes)
            && let Some(id) = state.largest()
            && let Some(account) = state.cut(id)
        {
            if id != self.id {
                cut.extend(account.meeting.upgrade());
            }
        }
        let is_running = state.accounts.contains_key(&self.id);
        drop(state);
        // This cannot deadlock. Each cut meeting stops at its next step, and waits only for meetings that it cut before
        // it was cut itself.
        cut.iter().for_each(|meeting| meeting.lock().give_up_memory());
        is_running
    }

    fn reserve(&self, bytes: usize) -> bool {
        let held =
            self.budget.state.lock().accounts.get(&self.id).map(|own| (own.subtree.clone(), own.bytes));
        held.is_some_and(|(subtree, held)| self.hold(subtree, held + bytes))
    }

    fn yield_turn(&self) -> bool {
        self.budget.take_turn(Kind::Link, (self.id, 0))
    }

    fn is_contended(&self) -> bool {
        self.budget.state.lock().turns(Kind::Link).are_all_held()
    }
}

impl BudgetState {
    fn next_id(&mut self) -> Id {
        self.last_id += 1;
        self.last_id
    }

    fn turns(&mut self, kind: Kind) -> &mut Turns {
        &mut self.turns[kind as usize]
    }

    fn holds_more_than(&self, max_bytes: usize) -> bool {
        let held: usize = self.accounts.values().map(|account| account.bytes).sum();
        held > max_bytes && self.accounts.values().all(|account| held - max_bytes > account.extension)
    }

    /// Cuts a meeting, and wakes all its threads. The thread that serves its link holds the lock for which the cutting
    /// thread waits.
    fn cut(&mut self, id: Id) -> Option<Account> {
        self.accounts.remove(&id).inspect(|account| _ = account.wake.notify_all())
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

impl Turn<'_> {
    fn take(&self) -> bool {
        self.budget.take_turn(self.kind, self.holder)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.budget.end_turn(self.kind, self.holder);
    }
}

impl Drop for KeptTurn {
    fn drop(&mut self) {
        self.budget.end_turn(Kind::Link, self.holder);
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
    use crate::Platform;
    use crate::platform::MemoryDisk;

    #[test]
    fn a_meeting_that_is_cut_leaves_none_of_its_threads_waiting_for_a_turn() {
        let budget = &Budget::new(
            &Settings::default(),
            Platform::on(Arc::<MemoryDisk>::default()).clock,
            Arc::default(),
        );
        let wake = Arc::<Condvar>::default();
        let account = Account {
            subtree: Subtree::default(),
            bytes: 0,
            extension: 0,
            meeting: Weak::new(),
            wake: wake.clone(),
        };
        budget.state.lock().turns = [0, 0].map(Turns::new);
        budget.state.lock().accounts.insert(1, account);
        std::thread::scope(|scope| {
            for kind in [Kind::Worker, Kind::Link] {
                scope.spawn(move || assert!(!budget.take_turn(kind, (1, 0))));
                while !budget.state.lock().turns(kind).is_awaited() {
                    std::thread::yield_now();
                }
            }
            budget.state.lock().cut(1);
            assert_eq!(wake.notify_all(), 0);
        });
    }
}
