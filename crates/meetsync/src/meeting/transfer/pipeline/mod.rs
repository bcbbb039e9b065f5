//! The slow work on a peer's facts, as jobs that any thread may do: unpacking, checking and committing.
//! `journal/decisions/receiving-pipeline.md` has the reasons.
//!
//! The meeting queues messages and takes back results, in the same order. Between the two, batches are unpacked one
//! after another, checked side by side, and committed together: whatever is checked while one commit runs goes into
//! the next. Revocations that the peer has pushed unasked are committed ahead of them all.
//!
//! The same workers pack the runs of this side's stream, and list its heads.
//!
//! It starts no thread. If the session has no workers, the meeting does the jobs itself, as soon as it has queued them.

mod jobs;

use std::collections::{BTreeMap, VecDeque};

use parking_lot::{Condvar, Mutex, MutexGuard};
use serde_bytes::ByteBuf;

use super::reader::{GroupNumber, Reader, Unpacked};
use super::stream::{PackedRun, RunPlan};
use crate::Caps;
use crate::fact::{Fact, Key, file};
use crate::ingest::{Batch, Delivery};
use crate::meeting::message::{FinalRevocations, Message, UnattachedMessage};
use crate::meeting::{Failure, Host, Result};
use crate::platform::phase::phase;
use crate::store::{Generation, Subtree};
use jobs::Pace;

#[derive(Default)]
pub struct Pipeline {
    state: Mutex<State>,
    has_job: Condvar,
    has_finished_job: Condvar,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    CommitPushed,
    Commit,
    /// Checks a batch, or else packs a run or lists the heads. Any number of those go on side by side.
    Check,
    Unpack,
}

impl Job {
    /// The most urgent first.
    pub const ALL: [Self; 4] = [Self::CommitPushed, Self::Commit, Self::Check, Self::Unpack];
}

#[derive(Default)]
struct State {
    caps: Caps,
    has_workers: bool,
    /// The meeting's. Nothing is committed in another.
    generation: Option<Generation>,
    /// The peer whose facts these are.
    carrier: Option<Key>,
    /// No other meeting's workers had a turn when this one's last looked.
    is_alone: bool,
    running: usize,
    is_committing: bool,
    is_abandoned: bool,
    has_disk_failed: bool,
    /// A failed read has kept it from unpacking some of what has arrived.
    has_dropped_unread: bool,
    failure: Option<Failure>,
    pushed: Pushed,
    /// Those that wait for the rest of their run. They follow the unread ones.
    gathered: Vec<ByteBuf>,
    unread: VecDeque<ByteBuf>,
    /// It is lent to the job that unpacks.
    reader: Reader,
    is_unpacking: bool,
    /// The batches, by their numbers. One that is being worked on is in neither list.
    unchecked: VecDeque<(u64, Unpacked)>,
    checked: BTreeMap<u64, Result<(Unpacked, Batch)>>,
    next_batch: u64,
    first_uncommitted: u64,
    first_unacknowledged: GroupNumber,
    /// Of all batches from the first uncommitted one.
    unpacked_bytes: usize,
    revoked: Vec<Key>,
    committed: Vec<Committed>,
    runs: Runs,
    listing: Listing,
}

/// The reading of this side's heads into the device's cache. No other job waits for it.
#[derive(Clone, Copy, Default, PartialEq)]
enum Listing {
    #[default]
    Unwanted,
    Wanted,
    Running,
    Done,
}

/// The runs of a stream, by their numbers. One that is being packed is in neither list.
#[derive(Default)]
struct Runs {
    planned: VecDeque<(u64, RunPlan)>,
    packed: BTreeMap<u64, Result<PackedRun>>,
    next_planned: u64,
    next_taken: u64,
}

#[derive(Default)]
struct Pushed {
    queued: Vec<Fact>,
    /// Of all whose results the meeting has yet to take.
    bytes: usize,
    is_committing: bool,
    taken: Vec<(Key, Delivery)>,
    failure: Option<Failure>,
}

/// A batch, with a delivery for each of its groups.
pub struct Committed {
    pub batch: Unpacked,
    pub deliveries: Vec<Delivery>,
}

/// The meeting's end of it.
impl Pipeline {
    pub(super) fn set_carrier(&self, peer: &Subtree) {
        self.state.lock().carrier = peer.last().copied();
    }

    /// Queues the groups of some `Facts` messages. None may be empty. If they `await_more`, no worker begins on them
    /// until a later call says otherwise, or the pipeline is settled or stopped.
    pub(super) fn queue_facts(&self, host: &Host, messages: Vec<ByteBuf>, await_more: bool) {
        self.queue(host, |state| {
            state.gathered.extend(messages);
            if !await_more || state.is_abandoned {
                state.end_run();
            }
        });
    }

    pub(super) fn queue_run(&self, host: &Host, plan: RunPlan) {
        self.queue(host, |State { runs, .. }| {
            runs.planned.push_back((runs.next_planned, plan));
            runs.next_planned += 1;
        });
    }

    /// The runs come back in the order in which they were queued.
    pub(super) fn take_run(&self, host: &Host) -> Result<Option<PackedRun>> {
        let mut state = self.state.lock();
        if !state.has_workers && state.runs.packed.is_empty() {
            self.pack_run(&mut state, host);
        }
        let runs = &mut state.runs;
        let run = runs.packed.remove(&runs.next_taken);
        runs.next_taken += u64::from(run.is_some());
        run.transpose()
    }

    /// Has a worker list the heads, once. Returns whether that is over, or the meeting has to do it itself.
    pub(in crate::meeting) fn list_heads(&self, host: &Host) -> bool {
        let mut is_over = true;
        self.queue(host, |state| {
            if state.has_workers && state.listing == Listing::Unwanted {
                state.listing = Listing::Wanted;
            }
            is_over = !state.has_workers || state.listing == Listing::Done;
        });
        is_over
    }

    /// Queues revocations that were not asked for, and are not acknowledged.
    pub(in crate::meeting) fn queue_pushed(&self, host: &Host, mut facts: Vec<Fact>) {
        facts.retain(|fact| fact.as_revocation().is_some());
        self.queue(host, |state| state.pushed.add(facts));
    }

    /// The size of the pushed revocations whose results have not been taken.
    pub(in crate::meeting) fn pushed_bytes(&self) -> usize {
        self.state.lock().pushed.bytes
    }

    /// What became of the pushed revocations, once none is left to commit.
    pub(in crate::meeting) fn take_pushed(&self) -> Result<Vec<(Key, Delivery)>> {
        let mut state = self.state.lock();
        if state.pushed.bytes == 0 || state.pushed.is_busy() {
            return Ok(Vec::new());
        }
        let Pushed { taken, failure, .. } = std::mem::take(&mut state.pushed);
        failure.map_or(Ok(taken), Err)
    }

    /// The keys of the revocations that have passed their checks. Each is here before any view shows its commit.
    pub(super) fn take_revoked(&self) -> Vec<Key> {
        std::mem::take(&mut self.state.lock().revoked)
    }

    /// In order, and up to the first batch that failed.
    pub(in crate::meeting) fn take_committed(&self) -> Vec<Committed> {
        std::mem::take(&mut self.state.lock().committed)
    }

    pub(super) fn note_acknowledged(&self, up_to: GroupNumber) {
        self.state.lock().first_unacknowledged = up_to;
    }

    /// Fails if a job has.
    pub(in crate::meeting) fn check(&self) -> Result<()> {
        self.state.lock().failure.take().map_or(Ok(()), Err)
    }

    /// Does all jobs on this thread, and waits for those that workers have begun.
    pub(in crate::meeting) fn settle(&self, host: &Host) -> Result<()> {
        let (mut state, mut has_worked) = (self.state.lock(), false);
        state.end_run();
        loop {
            match Job::ALL.into_iter().find(|job| state.can_do(*job)) {
                Some(Job::Unpack) if std::mem::take(&mut has_worked) => {
                    MutexGuard::unlocked(&mut state, || host.yield_turn())?
                }
                Some(job) => {
                    self.run(&mut state, host, job, Pace::Inline);
                    has_worked = true;
                }
                None if state.running > 0 => self.has_finished_job.wait(&mut state),
                None => return Ok(()),
            }
        }
    }

    /// Drops all that waits, but for its revocations, which may not come again. What is still packed is kept until
    /// [`Job::CommitPushed`] has gone through it, a batch at a time.
    pub(crate) fn give_up_memory(&self) {
        let mut state = self.state.lock();
        state.push_uncommitted_revocations();
        state.stop(Failure::NO_MEMORY);
        self.call_worker(&state);
    }

    /// The same for the `messages` that a meeting which is cut has not handled.
    pub(in crate::meeting) fn keep_revocations_in(&self, messages: impl IntoIterator<Item = Message>) {
        let mut state = self.state.lock();
        state.end_run();
        for message in messages {
            let whole = match &message {
                Message::Facts(packed) | Message::Latest(packed) => {
                    state.unread.extend((!packed.is_empty()).then(|| packed.clone()));
                    continue;
                }
                Message::Revocation(bytes) => vec![&bytes[..]],
                Message::Unattached(UnattachedMessage::Revocations { facts, .. })
                | Message::FinalRevocations(FinalRevocations::Revocations(facts)) => {
                    file::entries(facts).flatten().collect()
                }
                _ => continue,
            };
            let facts = whole.into_iter().flat_map(Fact::decode);
            state.pushed.add(facts.filter(|fact| fact.as_revocation().is_some()).collect());
        }
    }

    /// Records that facts have arrived which a failed read keeps this device from looking at.
    pub(in crate::meeting) fn note_dropped_unread(&self) {
        self.state.lock().has_dropped_unread = true;
    }

    /// Whether that has happened since the last call. A revocation may have been among them.
    pub(crate) fn take_dropped_unread(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_dropped_unread)
    }

    /// Whether the meeting has something to take back.
    pub(crate) fn has_results(&self) -> bool {
        self.state.lock().has_results()
    }

    /// The inbox counts the messages, and the batches that are under way belong to the workers' turns.
    pub(in crate::meeting) fn memory_bytes(&self) -> usize {
        // A fact is held both as bytes and decoded.
        3 * self.pushed_bytes()
    }

    fn queue(&self, host: &Host, add: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        (state.generation, state.caps) = (host.generation, *host.caps());
        add(&mut state);
        if state.needs_worker() {
            drop(phase!("job"));
        }
        self.call_worker(&state);
    }
}

impl Pushed {
    fn add(&mut self, revocations: Vec<Fact>) {
        self.bytes += revocations.iter().map(|fact| fact.bytes().len()).sum::<usize>();
        self.queued.extend(revocations);
    }

    fn is_busy(&self) -> bool {
        self.is_committing || !self.queued.is_empty()
    }
}

impl State {
    fn can_do(&self, job: Job) -> bool {
        (!self.is_abandoned || job == Job::CommitPushed)
            && match job {
                Job::CommitPushed => {
                    !self.pushed.is_committing
                        && (!self.pushed.queued.is_empty() || (self.is_abandoned && self.has_unread()))
                }
                Job::Commit => {
                    !self.is_committing
                        && !self.pushed.is_busy()
                        && self.checked.contains_key(&self.first_uncommitted)
                }
                Job::Check => !self.unchecked.is_empty() || !self.runs.planned.is_empty(),
                Job::Unpack => {
                    self.has_unread()
                        && self.unpacked_bytes
                            < if self.is_alone { self.caps.unpacked_bytes } else { self.caps.commit_bytes }
                }
            }
    }

    fn end_run(&mut self) {
        self.unread.extend(self.gathered.drain(..));
    }

    fn has_unread(&self) -> bool {
        !self.is_unpacking && (self.reader.is_mid_message() || !self.unread.is_empty())
    }

    /// A commit is left to the workers that are busy, which know best whether it should wait.
    fn needs_worker(&self) -> bool {
        self.listing == Listing::Wanted
            || Job::ALL.into_iter().any(|job| self.can_do(job) && (job != Job::Commit || self.running == 0))
    }

    fn next_job(&self, may_begin: bool, commit_bytes: usize) -> Option<Job> {
        let is_due = |job: &Job| match job {
            Job::CommitPushed => may_begin || self.unpacked_bytes > 0,
            Job::Commit => {
                let is_more_coming =
                    self.running > 0 || self.can_do(Job::Check) || (may_begin && self.can_do(Job::Unpack));
                let ready =
                    (self.first_uncommitted..).map_while(|number| self.checked.get(&number)?.as_ref().ok());
                !is_more_coming || ready.map(|(batch, _)| batch.bytes).sum::<usize>() >= commit_bytes
            }
            Job::Check => may_begin || !self.unchecked.is_empty(),
            Job::Unpack => may_begin,
        };
        Job::ALL.into_iter().filter(|job| self.can_do(*job)).find(is_due)
    }

    fn has_results(&self) -> bool {
        !self.committed.is_empty()
            || self.failure.is_some()
            || (self.pushed.bytes > 0 && !self.pushed.is_busy())
    }

    fn note_committed(&mut self, batches: Vec<Unpacked>, deliveries: Vec<Delivery>) {
        let mut deliveries = deliveries.into_iter();
        for batch in batches {
            self.first_uncommitted += 1;
            self.unpacked_bytes -= batch.bytes;
            self.committed.push(Committed {
                deliveries: deliveries.by_ref().take(batch.groups.len()).collect(),
                batch,
            });
        }
        if self.first_uncommitted == self.next_batch {
            self.reader.rest();
        }
    }

    /// Drops the batches that wait, and returns their revocations.
    fn take_uncommitted_revocations(&mut self) -> Vec<Fact> {
        let checked = std::mem::take(&mut self.checked).into_values().flatten().map(|(batch, _)| batch);
        let batches = checked.chain(self.unchecked.drain(..).map(|(_, batch)| batch));
        batches.flat_map(|batch| batch.groups).flat_map(|group| group.revocations).collect()
    }

    fn push_uncommitted_revocations(&mut self) {
        let revocations = self.take_uncommitted_revocations();
        self.pushed.add(revocations);
    }

    fn stop(&mut self, why: Failure) {
        self.end_run();
        if !std::mem::replace(&mut self.is_abandoned, true) {
            self.failure = Some(why);
        }
    }

    fn abandon(&mut self, why: Failure) {
        self.stop(why);
        (self.unread, self.reader, self.unchecked, self.checked) = Default::default();
    }
}
