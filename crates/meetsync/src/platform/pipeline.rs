//! A pipeline for whole-store jobs: other threads work ahead, in bounded memory, while this one takes their results in
//! order. No thread outlives the call, and if only one is allowed, none is started.

use std::sync::mpsc;

use parking_lot::Mutex;

/// How many jobs may be under way or waiting to be taken. It does not grow with the cores, so neither does memory.
const MAX_AHEAD: usize = 6;

/// Gives `take` the result of `work` for each of `jobs`. The jobs too are made on the other threads, one at a time.
pub fn pipeline<T, R: Send, Out>(
    threads: usize,
    jobs: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> R + Sync,
    take: impl FnOnce(&mut dyn Iterator<Item = R>) -> Out,
) -> Out {
    let (jobs, work) = (&Mutex::new(jobs.fuse()), &work);
    std::thread::scope(|scope| {
        let (promise, promised) = mpsc::sync_channel(MAX_AHEAD);
        let work_off = move || {
            loop {
                let ((result, awaited), mut jobs) = (mpsc::sync_channel(1), jobs.lock());
                let Some(job) = promise.send(awaited).ok().and_then(|()| jobs.next()) else { break };
                drop(jobs);
                _ = result.send(work(job));
            }
        };
        let wanted = if threads > 1 { threads.min(MAX_AHEAD) } else { 0 };
        let spawn = |work_off| std::thread::Builder::new().spawn_scoped(scope, work_off);
        if std::iter::repeat_n(work_off, wanted).flat_map(spawn).count() == 0 {
            return take(&mut jobs.lock().by_ref().map(work));
        }
        // If a thread panics, this ends early, and then the scope panics too.
        take(&mut promised.into_iter().map_while(|result| result.recv().ok()).fuse())
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    #[test]
    fn results_are_in_order_and_few_jobs_are_made_ahead_of_them() {
        for (threads, wanted) in [(0, 500), (1, 500), (4, 0), (4, 100), (4, 600), (64, 600)] {
            let made = AtomicUsize::new(0);
            let jobs = (0..500).inspect(|_| _ = made.fetch_add(1, SeqCst));
            let is_near = |job: &usize| assert!(made.load(SeqCst) <= job + 1 + MAX_AHEAD);
            let taken: Vec<_> =
                pipeline(threads, jobs, |job| job, |all| all.take(wanted).inspect(is_near).collect());
            assert!(taken.into_iter().eq(0..wanted.min(500)));
            assert!(made.load(SeqCst) <= wanted + MAX_AHEAD);
        }
    }

    #[test]
    #[should_panic]
    fn a_panic_is_not_taken_for_the_end() {
        pipeline(4, 0..100, |job| assert_ne!(job, 50), |all| all.count());
    }
}
