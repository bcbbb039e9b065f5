//! Work in the background. Sealing and merging write a new run beside the readers and the writer, and swap it in.

use std::sync::Arc;

use super::Store;
use super::error::Result;
use super::index::{Index, RUNS, Run};
use super::view::View;

/// The backlog adds entries without adding facts, so those in memory are counted too.
const MAX_ENTRIES_PER_FACT: usize = 8;

/// Which work is under way.
#[derive(Default)]
pub(super) struct Jobs {
    sealing: bool,
    repairing: bool,
    working_off: bool,
    merging: Vec<u64>,
    /// The last job failed, as on a full disk. Trying again at once would only spin.
    stalled: bool,
    pub mended: Option<String>,
}

enum Job {
    Repair,
    Seal,
    Backlog,
    Merge(Vec<Arc<Run>>),
}

impl Jobs {
    pub fn retry(&mut self) {
        self.stalled = false;
    }

    fn mark(&mut self, job: &Job, busy: bool) {
        match job {
            Job::Repair => self.repairing = busy,
            Job::Seal => self.sealing = busy,
            Job::Backlog => self.working_off = busy,
            Job::Merge(runs) if busy => self.merging.extend(numbers(runs)),
            Job::Merge(runs) => self.merging.retain(|number| !numbers(runs).contains(number)),
        }
    }
}

impl Store {
    pub fn needs_maintenance(&self) -> bool {
        let jobs = self.jobs.lock();
        !jobs.stalled && self.next_job(&jobs).is_some()
    }

    /// Does one job, and says whether there was one.
    pub fn maintain(&self) -> Result<bool> {
        let mut jobs = self.jobs.lock();
        let Some(job) = self.next_job(&jobs) else { return Ok(false) };
        jobs.mark(&job, true);
        drop(jobs);
        self.run(job).map(|()| true)
    }

    /// Empties the caches, and writes out the part of the index that is in memory if there is room.
    pub fn release_memory(&self) -> Result<()> {
        let view = self.view()?;
        view.drop_caches();
        let mut jobs = self.jobs.lock();
        if jobs.sealing || view.index.entries_in_memory() == 0 || self.is_tight() {
            return Ok(());
        }
        jobs.mark(&Job::Seal, true);
        drop(jobs);
        self.run(Job::Seal)
    }

    /// The damage that was last mended.
    pub fn mended(&self) -> Option<String> {
        self.jobs.lock().mended.clone()
    }

    /// Does a job that has been marked as busy.
    fn run(&self, job: Job) -> Result<()> {
        let was_damaged = self.view().is_err();
        let result = match &job {
            Job::Repair => self.repair(&mut |_, _| {}),
            Job::Seal => self.view().and_then(|view| self.seal(&view)),
            Job::Backlog => self.work_off_backlog(),
            Job::Merge(runs) => self.view().and_then(|view| self.merge(&view, runs)),
        };
        let mut jobs = self.jobs.lock();
        jobs.mark(&job, false);
        // A job that has only just found damage leaves a repair to be done.
        jobs.stalled = result.is_err() && was_damaged == self.view().is_err();
        drop(jobs);
        self.health().listeners.notify();
        result
    }

    fn next_job(&self, jobs: &Jobs) -> Option<Job> {
        let Ok(view) = self.view() else {
            let is_quiet = !jobs.repairing && !jobs.sealing && !jobs.working_off && jobs.merging.is_empty();
            return is_quiet.then_some(Job::Repair);
        };
        let most = self.options.seal_after_facts;
        let has_many_entries = view.index.entries_in_memory() >= most.saturating_mul(MAX_ENTRIES_PER_FACT);
        if !jobs.sealing && (view.unsealed >= most || has_many_entries) && !self.is_tight() {
            return Some(Job::Seal);
        }
        // On a tight disk nothing is sealed. Then only marks are worth the memory: a witness must have them all.
        let has_backlog =
            !view.backlog.is_empty() && (!has_many_entries || (self.is_tight() && !view.has_all_marks()));
        let runs = &view.index.runs;
        let free = runs.iter().rposition(|run| jobs.merging.contains(&run.number)).map_or(0, |busy| busy + 1);
        let inputs = due_to_merge(&runs[free..]);
        let fits = || self.has_room_for(inputs.iter().map(|run| run.bytes).sum());
        let merge = (!inputs.is_empty() && fits()).then(|| Job::Merge(inputs.to_vec()));
        merge.or((has_backlog && !jobs.working_off).then_some(Job::Backlog))
    }

    pub(crate) fn work_off_backlog(&self) -> Result<()> {
        let no_commit = self.appender.lock();
        let mut view = self.view()?;
        view.work_off_backlog()?;
        *self.current.write() = view;
        parking_lot::MutexGuard::unlock_fair(no_commit);
        Ok(())
    }

    /// Writes out what `view` has in memory. Of two that race, the later has nothing to add and is dropped.
    pub(super) fn seal(&self, view: &View) -> Result<()> {
        let run = view.index.unsealed().write_run(&*self.disk, self.new_run_number(), view.shared.clone())?;
        let mut manifest = self.manifest.lock();
        view.check()?;
        if (manifest.indexed, manifest.indexing.fingerprint)
            != (view.indexed, Run::fingerprint(&view.index.runs))
        {
            return Ok(self.disk.remove(&RUNS.name(run.number))?);
        }
        let history = self.health().watch(manifest.history_up_to(&*self.disk, view.end))?;
        manifest.update(&*self.disk, |manifest| {
            (manifest.indexed, manifest.history) = (view.end, history);
            let indexing = &mut manifest.indexing;
            indexing.runs.push(run.number);
            indexing.fingerprint =
                indexing.fingerprint.wrapping_add(Run::fingerprint(std::slice::from_ref(&run)));
            (indexing.backlog, indexing.recently_revoked) =
                (view.backlog.clone(), view.recently_revoked.clone());
        })?;
        self.swap(|current| current.seal(run, view));
        drop(manifest);
        self.keep_reserve();
        Ok(())
    }

    fn merge(&self, view: &View, inputs: &[Arc<Run>]) -> Result<()> {
        let merged =
            Index::of(inputs.to_vec()).write_run(&*self.disk, self.new_run_number(), view.shared.clone())?;
        let inputs = numbers(inputs);
        let mut manifest = self.manifest.lock();
        view.check().inspect_err(|_| drop(self.disk.remove(&RUNS.name(merged.number))))?;
        let mut index = self.view()?.index;
        index.replace(&inputs, &merged);
        manifest.update(&*self.disk, |manifest| manifest.indexing.runs = numbers(&index.runs))?;
        self.swap(|current| current.index.replace(&inputs, &merged));
        drop(manifest);
        inputs.iter().try_for_each(|number| Ok(self.disk.remove(&RUNS.name(*number))?))
    }

    /// Changes the current view between commits.
    fn swap(&self, change: impl FnOnce(&mut View)) {
        let _no_commit = self.appender.lock();
        let mut view = self.current.read().clone();
        change(&mut view);
        *self.current.write() = view;
    }
}

/// The newest runs, if together they have outgrown the one before them by half. So each entry is rewritten about
/// once for every tripling, and a large run, which may be shared with other devices, is left alone longest.
pub(super) fn due_to_merge(runs: &[Arc<Run>]) -> &[Arc<Run>] {
    let newer = |first: usize| runs[first + 1..].iter().map(|run| run.bytes).sum::<u64>();
    let first = (0..runs.len()).find(|first| newer(*first) >= runs[*first].bytes * 3 / 2);
    &runs[first.unwrap_or(runs.len())..]
}

pub(super) fn numbers(runs: &[Arc<Run>]) -> Vec<u64> {
    runs.iter().map(|run| run.number).collect()
}
