//! **Group commit**: transactions are staged one at a time, and those that end while the disk is busy share its next
//! syncs.
//!
//! A transaction that has ended joins a **group**, and gives up the commit lock. The next transaction begins on that
//! group's view, which no reader sees yet. Groups are written in order, each by the first of its callers to find the
//! disk free, so writing needs no thread of its own. If a group fails, so do all that were built on it.
//! `journal/decisions/syncs.md` has the reasons.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Store;
use super::appender::{Appender, Written};
use super::error::{Result, StoreError, damaged};
use super::log::{LogChecksum, Position, Record};
use super::view::View;
use crate::fact::Fact;
use crate::platform::RankedGuard;
use crate::platform::phase::{is_timed, phase};
use crate::platform::right_of_way::{self, RightOfWay};

/// How long a revocation waits for the commit lock before it goes ahead without it. Most holders are done sooner, and
/// going ahead costs a round of syncs.
const HELD_UP_AFTER: Duration = Duration::from_millis(1);

pub(super) type CommitLock<'a> = MutexGuard<'a, ()>;
/// What became of a group, once that is known.
pub(super) type Outcome = Arc<OnceLock<Result<()>>>;

#[derive(Default)]
pub(super) struct Commits {
    /// Held by whoever stages records, or replaces the current view by other means.
    lock: Mutex<()>,
    does_holder_give_way: AtomicBool,
    waiting: AtomicUsize,
    /// How many of the waiting commits have a claim to the right of way.
    waiting_with_claim: AtomicUsize,
    claims_served: AtomicUsize,
    right_of_way: Arc<RightOfWay>,
    /// The groups that are not visible yet, oldest first.
    groups: Mutex<VecDeque<Group>>,
    changed: Condvar,
}

struct Group {
    changes: Changes,
    is_being_written: bool,
    outcome: Outcome,
}

/// What one transaction adds to the log, or several in a row.
pub(super) struct Changes {
    /// The view after these changes. Their records are among its staged ones.
    pub view: Arc<View>,
    pub start: Position,
    pub bytes: Vec<u8>,
    pub has_only_revocations: bool,
}

/// The last group, for a transaction to begin on.
pub(super) struct Base {
    pub view: Arc<View>,
    /// Where the first record lies that is not visible yet.
    pub visible_end: Position,
    pub log_checksum: LogChecksum,
    pub outcome: Outcome,
}

impl Commits {
    /// Takes the commit lock. A caller that `gives_way` ends its transaction soon after another begins to wait. For a
    /// caller with the right of way, `when_held_up` is called if it has to wait for a holder that does not give way.
    pub fn lock(&self, gives_way: bool, when_held_up: impl FnOnce()) -> CommitLock<'_> {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        let lock = self.lock_after_revocations(gives_way, when_held_up);
        self.waiting.fetch_sub(1, Ordering::Relaxed);
        lock
    }

    /// Takes the lock, after letting the revocations go first that are waiting when its turn comes. It lets no later
    /// ones pass, so that a stream of revocations keeps nobody out.
    fn lock_after_revocations(&self, gives_way: bool, when_held_up: impl FnOnce()) -> CommitLock<'_> {
        let claims = usize::from(right_of_way::has_claim());
        self.waiting_with_claim.fetch_add(claims, Ordering::Relaxed);
        let mut lock = (claims > 0)
            .then(|| self.lock_unless_held_up(when_held_up))
            .flatten()
            .unwrap_or_else(|| self.lock.lock());
        let ahead = self.waiting_with_claim.fetch_sub(claims, Ordering::Relaxed);
        let until = self.claims_served.fetch_add(claims, Ordering::Relaxed) + ahead;
        while claims == 0 && self.claims_served.load(Ordering::Relaxed) < until {
            MutexGuard::unlocked_fair(&mut lock, std::thread::yield_now);
        }
        self.does_holder_give_way.store(gives_way, Ordering::Relaxed);
        lock
    }

    fn lock_unless_held_up(&self, when_held_up: impl FnOnce()) -> Option<CommitLock<'_>> {
        loop {
            match self.lock.try_lock_for(HELD_UP_AFTER) {
                None if self.does_holder_give_way.load(Ordering::Relaxed) => {}
                None => break when_held_up(),
                lock => return lock,
            }
        }
        None
    }

    /// Takes the lock, and waits until no group is left. The current view is then the caller's to replace.
    pub fn pause(&self) -> CommitLock<'_> {
        let lock = self.lock_after_revocations(false, || ());
        self.wait_until_visible();
        lock
    }

    pub fn is_contended(&self) -> bool {
        self.waiting.load(Ordering::Relaxed) > 0
    }

    /// Waits until each group that there is now is visible, or has failed.
    pub fn wait_until_visible(&self) {
        let mut groups = self.groups.lock();
        let Some(last) = groups.back().map(|group| group.outcome.clone()) else { return };
        let _phase = phase!("lock");
        self.changed.wait_while(&mut groups, |groups| groups.iter().any(|group| group.is(&last)));
    }

    pub fn base(&self) -> Option<Base> {
        let groups = self.groups.lock();
        let (first, last) = groups.front().zip(groups.back())?;
        Some(Base {
            view: last.changes.view.clone(),
            visible_end: first.changes.start,
            log_checksum: *last.changes.bytes.last_chunk().expect("a record ends in a checksum"),
            outcome: last.outcome.clone(),
        })
    }

    pub fn wait_for(&self, outcome: &Outcome) -> Result<()> {
        let _phase = phase!("lock");
        self.changed.wait_while(&mut self.groups.lock(), |_| outcome.get().is_none());
        outcome.wait().clone()
    }

    /// Adds `changes` to the last group, or begins another. The caller has held the lock since it took its `base`.
    pub fn add(&self, changes: Changes, base: Option<&Outcome>) -> Result<Outcome> {
        let mut groups = self.groups.lock();
        base.and_then(|base| base.get()).cloned().transpose()?;
        // A group of nothing but revocations is in force one round of syncs sooner, so no other facts join such a
        // group.
        let may_join = |last: &&mut Group| {
            !last.is_being_written && (changes.has_only_revocations || !last.changes.has_only_revocations)
        };
        if let Some(last) = groups.back_mut().filter(may_join) {
            last.changes.view = changes.view;
            last.changes.bytes.extend(changes.bytes);
            return Ok(last.outcome.clone());
        }
        let outcome = Outcome::default();
        groups.push_back(Group { changes, is_being_written: false, outcome: outcome.clone() });
        Ok(outcome)
    }
}

impl Group {
    fn is(&self, outcome: &Outcome) -> bool {
        Arc::ptr_eq(&self.outcome, outcome)
    }
}

impl Store {
    pub(crate) fn right_of_way(&self) -> &Arc<RightOfWay> {
        &self.commits.right_of_way
    }

    /// How many commits wait for the commit lock.
    #[cfg(feature = "internals")]
    pub fn waiting_commits(&self) -> usize {
        self.commits.waiting.load(Ordering::Relaxed)
    }

    /// Waits for a group's `outcome`. It calls `write`, unless another of the group's callers calls its own.
    pub(super) fn complete<'a>(
        &'a self,
        outcome: Outcome,
        lock: Option<CommitLock<'a>>,
        write: impl FnOnce(&mut Commit<'a>) -> Result<()>,
    ) -> Result<()> {
        let mut groups = self.commits.groups.lock();
        let mut commit = loop {
            if let Some(outcome) = outcome.get() {
                return outcome.clone();
            }
            if let Some(first) = groups.front_mut().filter(|it| it.is(&outcome) && !it.is_being_written) {
                first.is_being_written = true;
                let Changes { view, start, bytes, .. } = &mut first.changes;
                // The next transaction needs only the checksum.
                let checksum = bytes[bytes.len() - size_of::<LogChecksum>()..].to_vec();
                let (view, start, bytes) = (view.clone(), *start, std::mem::replace(bytes, checksum));
                break Commit { store: self, view, start, bytes, lock, outcome, result: None };
            }
            let _phase = phase!("lock");
            self.commits.changed.wait(&mut groups);
        };
        drop(groups);
        let result = commit.view.check().and_then(|()| write(&mut commit));
        commit.result.insert(result).clone()
    }
}

/// A group whose turn has come to be made durable, and then visible.
pub struct Commit<'a> {
    store: &'a Store,
    view: Arc<View>,
    start: Position,
    bytes: Vec<u8>,
    /// The commit lock, which a transaction keeps if it shares its commit with no other.
    lock: Option<CommitLock<'a>>,
    outcome: Outcome,
    result: Option<Result<()>>,
}

/// Records that are durable in the log, and that the head does not count yet.
pub struct Appended<'c> {
    commit: &'c Commit<'c>,
    appender: RankedGuard<'c, Appender>,
    written: Written,
}

impl Commit<'_> {
    /// The store as it will be after this commit.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.view.staged_from(self.start).iter().map(|staged| &staged.record)
    }

    pub fn facts(&self) -> impl Iterator<Item = &Fact> {
        self.records().map(|record| &record.fact)
    }

    /// The first of the log's two syncs.
    pub fn append(&self) -> Result<Appended<'_>> {
        self.wait_for_log()()
    }

    /// Takes the log's lock, and returns the rest of [`Self::append`], which may then run under a later lock.
    pub fn wait_for_log<'c>(&'c self) -> impl FnOnce() -> Result<Appended<'c>> {
        let appender = self.store.appender.lock().into_some();
        move || {
            let mut appender = appender.ok_or_else(|| damaged("the log is not open"))?;
            self.view.check()?;
            let written = self.with_reserve(|| appender.append_after_tail(&self.view.log, &self.bytes));
            let written = self.store.watch_files(written)?;
            Ok(Appended { commit: self, appender, written })
        }
    }

    /// As [`Self::append`], for revocations that the WAL takes too. It neither waits for the log nor uses the disk's
    /// reserve.
    pub fn try_append(&self) -> Option<Appended<'_>> {
        let free = self
            .store
            .appender
            .try_lock()
            .filter(|_| !self.store.needs_reserve_for(self.bytes.len() as u64))?;
        let mut appender = free.into_some()?;
        let written = self.store.watch_files(appender.append_after_tail(&self.view.log, &self.bytes)).ok()?;
        Some(Appended { commit: self, appender, written })
    }

    /// Makes the commit visible, once it is durable. The caller then calls [`Store::changed`].
    pub fn publish(&mut self) {
        let (commits, mut view) = (&self.store.commits, View::clone(&self.view));
        let staged = std::mem::take(&mut view.staged).into_iter().map(|staged| staged.record);
        view.log.cache(staged.filter(|record| record.at >= self.start).collect());
        let mut groups = commits.groups.lock();
        // Freeing a view takes time, so these outlive the locks.
        let old = (std::mem::replace(&mut *self.store.current.write(), view), groups.pop_front());
        drop(groups);
        debug_assert!(old.0.end <= self.view.end, "a commit has hidden facts that were visible");
        if is_timed() && self.facts().any(|fact| fact.revoked_key().is_some()) {
            drop(phase!("in_force"));
        }
        commits.changed.notify_all();
        // Unlock fairly, or a thread with more to commit could take the lock again ahead of those that wait.
        self.lock.take().into_iter().for_each(MutexGuard::unlock_fair);
    }

    /// Takes all the remaining steps, given that the WAL has that many `copies` of all the commit's facts.
    pub fn finish_with(&mut self, copies: usize) -> Result<()> {
        self.log_with(copies, None)?;
        self.publish();
        self.store.changed();
        Ok(())
    }

    /// Does what is left for the log. With two `copies` in the WAL, all writes to the log are put off. With one, they
    /// may be.
    pub fn log_with(&self, copies: usize, appended: Option<Appended>) -> Result<()> {
        self.view.check()?;
        match appended {
            Some(mut appended) if copies >= 2 => {
                self.store.is_head_due.store(true, Ordering::Release);
                appended.appender.keep(&self.view.log, appended.written);
                Ok(())
            }
            None if copies >= 2 => self.view.log.extend_tail(self.start, &self.bytes),
            appended => match appended.map_or_else(|| self.append(), Ok).and_then(Appended::confirm) {
                Err(_) if copies > 0 => self.view.log.extend_tail(self.start, &self.bytes),
                confirmed => confirmed,
            },
        }
    }

    fn with_reserve<T>(&self, mut write: impl FnMut() -> Result<T>) -> Result<T> {
        let has_revocation = || self.facts().any(|fact| fact.as_revocation().is_some());
        match write() {
            Err(StoreError::Full) if has_revocation() && self.store.release_reserve() => write(),
            written => written,
        }
    }
}

impl Appended<'_> {
    /// The second round of syncs, which writes the log heads.
    pub fn confirm(mut self) -> Result<()> {
        let (commit, view) = (self.commit, &self.commit.view);
        let names = || view.names_of(commit.records()).ok();
        commit.with_reserve(|| self.appender.confirm(&view.log, self.written, names()))
    }
}

/// Tells the group's other callers, also after a panic.
impl Drop for Commit<'_> {
    fn drop(&mut self) {
        let commits = &self.store.commits;
        let mut groups = commits.groups.lock();
        let is_visible = !groups.front().is_some_and(|first| first.is(&self.outcome));
        let result = self.result.take().filter(|result| is_visible || result.is_err());
        let result = result.unwrap_or_else(|| Err(std::io::Error::other("a commit was given up").into()));
        if !is_visible {
            groups.drain(..).for_each(|group| _ = group.outcome.set(result.clone()));
        }
        _ = self.outcome.set(result);
        commits.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_revocation_gets_the_lock_ahead_of_commits_that_have_waited_longer() {
        let (commits, order) = (&Commits::default(), &Mutex::new(Vec::new()));
        thread::scope(|scope| {
            let held = commits.lock(false, || ());
            for (waiting, is_revocation) in (1..).zip([false, false, true]) {
                scope.spawn(move || {
                    let _claim = is_revocation.then(|| commits.right_of_way.claim());
                    let _lock = commits.lock(false, || ());
                    order.lock().push(is_revocation);
                });
                let counts =
                    || [&commits.waiting, &commits.waiting_with_claim].map(|it| it.load(Ordering::Relaxed));
                while counts() != [waiting, usize::from(is_revocation)] {
                    thread::yield_now();
                }
            }
            MutexGuard::unlock_fair(held);
        });
        assert_eq!(*order.lock(), [true, false, false]);
    }
}
