//! The workers' end of the pipeline: waiting for jobs, and doing them.

use parking_lot::MutexGuard;

use super::{Job, Listing, Pipeline, State};
use crate::fact::Fact;
use crate::meeting::opening::eager;
use crate::meeting::transfer::reader::BatchPlan;
use crate::meeting::{Failure, Fault, Host};
use crate::store::{Generation, StoreError};

/// A commit waits for the batches behind it until it has this many full ones.
const BATCHES_PER_COMMIT: usize = 3;

/// How a thread sizes and checks its batches.
#[derive(Clone, Copy)]
pub(super) enum Pace {
    /// It has no workers beside it, so a batch is a whole commit, and is checked on several threads.
    Inline,
    Worker,
}

impl Pipeline {
    pub(crate) fn has_workers(&self) -> bool {
        self.state.lock().has_workers
    }

    pub(crate) fn set_has_workers(&self, has_workers: bool) {
        self.state.lock().has_workers = has_workers;
        self.has_job.notify_all();
    }

    pub(crate) fn generation(&self) -> Option<Generation> {
        self.state.lock().generation
    }

    /// How many workers it could keep busy now, with batches of this size.
    pub(crate) fn workers_wanted(&self, batch_bytes: usize) -> usize {
        let state = self.state.lock();
        // A fact is about twice its packed size.
        let unread: usize = state.unread.iter().map(|message| 2 * message.len()).sum();
        // The job that is unpacking takes the first of them.
        let batches = unread.div_ceil(batch_bytes).saturating_sub(state.is_unpacking.into());
        let is_listing = matches!(state.listing, Listing::Wanted | Listing::Running);
        let single_jobs = usize::from(!state.pushed.queued.is_empty()) + usize::from(is_listing);
        state.running + single_jobs + batches + state.runs.planned.len()
    }

    pub fn needs_worker(&self) -> bool {
        self.state.lock().needs_worker()
    }

    /// Waits until there may be a job. False once the workers are to stop.
    pub(crate) fn await_job(&self) -> bool {
        let mut state = self.state.lock();
        self.has_job.wait_while(&mut state, |state| state.has_workers && !state.needs_worker());
        state.has_workers
    }

    /// Works for one turn, and calls `on_result` whenever the meeting has something to take back.
    ///
    /// Once other meetings wait it unpacks no more, but sees through what has been unpacked. So unpacked facts
    /// are held only during a turn.
    pub(crate) fn work(&self, host: &Host, is_alone: impl Fn() -> bool, on_result: impl Fn()) {
        let (mut state, mut may_begin) = (self.state.lock(), true);
        let commit_bytes = BATCHES_PER_COMMIT * host.caps().batch_bytes;
        while let Some(job) = state.next_job(may_begin, commit_bytes) {
            let packs = job == Job::Check && state.unchecked.is_empty();
            self.run(&mut state, host, job, Pace::Worker);
            let has_result =
                packs || matches!(job, Job::Commit | Job::CommitPushed) || state.has_dropped_unread;
            let (is_contended, is_alone) = MutexGuard::unlocked(&mut state, || {
                if has_result {
                    on_result();
                }
                (host.share.is_contended(), is_alone())
            });
            (may_begin, state.is_alone) = (!is_contended && state.has_workers, is_alone);
        }
        if self.read_heads(&mut state, host) {
            drop(state);
            on_result();
        }
    }

    /// Does one job of this kind, if there is one.
    pub(crate) fn work_on(&self, host: &Host, job: Job) -> bool {
        let mut state = self.state.lock();
        state.can_do(job).then(|| self.run(&mut state, host, job, Pace::Worker)).is_some()
            || (job == Job::Check && self.read_heads(&mut state, host))
    }

    /// Returns whether that was wanted. It does not count as running, or a commit would wait for it.
    fn read_heads(&self, state: &mut MutexGuard<State>, host: &Host) -> bool {
        if state.listing != Listing::Wanted {
            return false;
        }
        state.listing = Listing::Running;
        // After a failure the meeting reads them itself, and so finds out.
        _ = MutexGuard::unlocked(state, || host.ledger.trust()?.all_heads(&host.pause()));
        state.listing = Listing::Done;
        true
    }

    pub(super) fn call_worker(&self, state: &State) {
        if state.needs_worker() {
            self.has_job.notify_one();
        }
    }

    pub(super) fn run(&self, state: &mut MutexGuard<State>, host: &Host, job: Job, pace: Pace) {
        match job {
            Job::CommitPushed if state.pushed.queued.is_empty() => self.unpack_and_forget(state, host, pace),
            Job::CommitPushed => self.commit_pushed(state, host),
            Job::Commit => self.commit(state, host),
            Job::Check if state.unchecked.is_empty() => self.pack_run(state, host),
            Job::Check => self.check_batch(state, host, pace),
            Job::Unpack => self.unpack(state, host, pace),
        }
        // A job that was under way when the pipeline stopped has only now put its batch back.
        if state.has_disk_failed {
            self.keep_revocations(state, host, pace);
        } else if state.is_abandoned {
            state.push_uncommitted_revocations();
        }
    }

    /// Gives the write-ahead log the revocations among all that has arrived, as far as it can still be unpacked.
    fn keep_revocations(&self, state: &mut MutexGuard<State>, host: &Host, pace: Pace) {
        loop {
            let revocations = state.take_uncommitted_revocations();
            if !revocations.is_empty() {
                self.unlocked(state, || host.ledger.keep_unchecked(&revocations, None));
            }
            if !state.has_unread() {
                return;
            }
            self.unpack_and_forget(state, host, pace);
        }
    }

    /// Unpacks a batch of which only the revocations will be kept.
    fn unpack_and_forget(&self, state: &mut MutexGuard<State>, host: &Host, pace: Pace) {
        // Or the reader would hold every batch, and would count them all as in flight.
        (state.first_uncommitted, state.first_unacknowledged) = (state.next_batch, state.reader.next_group());
        self.unpack(state, host, pace);
    }

    /// Does the slow part of a job, without the lock.
    fn unlocked<T>(&self, state: &mut MutexGuard<State>, work: impl FnOnce() -> T) -> T {
        state.running += 1;
        self.call_worker(state);
        let done =
            MutexGuard::unlocked(state, || std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)));
        state.running -= 1;
        self.has_finished_job.notify_all();
        done.unwrap_or_else(|panic| {
            // Or the meeting would wait for this job for ever.
            state.abandon(Failure::GaveUp(
                Fault::Limit,
                "a thread that worked on the peer's facts has panicked",
            ));
            std::panic::resume_unwind(panic)
        })
    }

    fn unpack(&self, state: &mut MutexGuard<State>, host: &Host, pace: Pace) {
        let plan = BatchPlan {
            number: state.next_batch,
            first_uncommitted: state.first_uncommitted,
            first_unacknowledged: state.first_unacknowledged,
            most_bytes: match pace {
                Pace::Inline => host.caps().commit_bytes,
                Pace::Worker => host.caps().batch_bytes,
            },
        };
        // A message that comes later may have been sent in answer to a later acknowledgement.
        let messages = std::iter::from_fn(|| self.state.lock().unread.pop_front()).take(state.unread.len());
        let mut reader = std::mem::take(&mut state.reader);
        (state.is_unpacking, state.next_batch) = (true, plan.number + 1);
        let batch = self.unlocked(state, || reader.read(host, &plan, messages));
        match batch {
            Ok(batch) => {
                (state.reader, state.is_unpacking) = (reader, false);
                state.unpacked_bytes += batch.bytes;
                state.unchecked.push_back((plan.number, batch));
            }
            // The reader is not given back, so nothing behind this is read. The batches before it are still committed.
            Err(failure) => {
                state.has_dropped_unread |= matches!(failure, Failure::Store(StoreError::Io(_)));
                state.unread.clear();
                state.checked.insert(plan.number, Err(failure));
            }
        }
    }

    pub(super) fn pack_run(&self, state: &mut MutexGuard<State>, host: &Host) {
        let Some((number, plan)) = state.runs.planned.pop_front() else { return };
        let packed = self.unlocked(state, || plan.pack(host));
        state.runs.packed.insert(number, packed);
    }

    fn check_batch(&self, state: &mut MutexGuard<State>, host: &Host, pace: Pace) {
        let Some((number, mut batch)) = state.unchecked.pop_front() else { return };
        let groups = std::mem::take(&mut batch.facts);
        let checked = self.unlocked(state, || match pace {
            Pace::Inline => host.ledger.check_in_parallel(&groups),
            Pace::Worker => host.ledger.check_groups(&groups),
        });
        if let Ok(checked) = &checked {
            // One that was rebuilt wrongly may name another key.
            let sound = (0..)
                .zip(&batch.groups)
                .filter(|(place, group)| group.number.is_some() && checked.refusal(*place).is_none());
            state
                .revoked
                .extend(sound.flat_map(|(_, group)| &group.revocations).filter_map(Fact::revoked_key));
        }
        state.checked.insert(number, checked.map(|checked| (batch, checked)).map_err(Failure::from));
    }

    fn commit(&self, state: &mut MutexGuard<State>, host: &Host) {
        let (mut batches, mut checked, mut failure) = (Vec::new(), Vec::new(), None);
        for number in state.first_uncommitted.. {
            match state.checked.remove(&number) {
                Some(Ok((batch, its_checks))) => {
                    batches.push(batch);
                    checked.push(its_checks);
                    continue;
                }
                Some(Err(error)) => failure = Some(error),
                None => {}
            }
            break;
        }
        state.is_committing = true;
        let carrier = state.carrier;
        let deliveries = self.unlocked(state, || match host.view() {
            // After any other failure the commit must be tried, since it keeps the revocations.
            Err(StoreError::Rewritten) => Err(StoreError::Rewritten),
            _ => host.commit(checked, carrier),
        });
        state.is_committing = false;
        match deliveries {
            Ok(deliveries) => state.note_committed(batches, deliveries),
            Err(error) => failure = Some(error.into()),
        }
        match failure {
            Some(failure @ Failure::Store(_)) => {
                state.has_disk_failed = true;
                state.stop(failure);
            }
            Some(failure) => state.abandon(failure),
            None => {}
        }
    }

    fn commit_pushed(&self, state: &mut MutexGuard<State>, host: &Host) {
        let facts = std::mem::take(&mut state.pushed.queued);
        state.pushed.is_committing = true;
        let taken = self.unlocked(state, || eager::take_revocations(host, facts));
        state.pushed.is_committing = false;
        match taken {
            Ok(taken) => state.pushed.taken.extend(taken),
            Err(failure) => state.pushed.failure = Some(failure),
        }
    }
}
