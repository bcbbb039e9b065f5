//! Spreads one call's work over several threads. No thread outlives the call, and if only one is allowed,
//! none is started.

use std::sync::{Barrier, OnceLock, mpsc};

use itertools::Itertools;
use parking_lot::Mutex;

/// A thread is not worth starting for fewer facts than this.
const MIN_ITEMS_PER_THREAD: usize = 128;

/// Works on shares of `items`, on up to `threads` threads if there is enough to do. Results are in order.
pub fn in_parallel<T: Sync, R: Send>(threads: usize, items: &[T], work: impl Fn(&[T]) -> R + Sync) -> Vec<R> {
    let threads = threads.min(items.len() / MIN_ITEMS_PER_THREAD);
    if threads <= 1 {
        return vec![work(items)];
    }
    map_pipelined(threads, items.chunks(items.len().div_ceil(threads)), work)
}

/// Maps `work` over `jobs`, keeping their order. Other threads start on the first jobs while this one is
/// still producing the rest, and then it joins in. Each thread takes the next job when it is free, so one
/// slow core delays little.
pub(crate) fn map_pipelined<T: Send, R: Send>(
    threads: usize,
    jobs: impl Iterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let (queue, queued) = mpsc::channel();
    let queued = Mutex::new(queued);
    let work_off = || {
        let next = || queued.lock().recv().ok();
        std::iter::from_fn(next).map(|(place, job)| (place, work(job))).collect_vec()
    };
    std::thread::scope(|scope| {
        let mut helpers = Vec::new();
        for (place, job) in jobs.enumerate() {
            queue.send((place, job)).expect("the receiver outlives the scope");
            if (1..threads).contains(&place) {
                // If the system has no thread to spare, this one does the work.
                helpers.extend(std::thread::Builder::new().spawn_scoped(scope, work_off));
            }
        }
        drop(queue);
        let mut done = work_off();
        for helper in helpers {
            done.extend(helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        done.sort_unstable_by_key(|(place, _)| *place);
        done.into_iter().map(|(_, result)| result).collect()
    })
}

/// Work that mostly waits for a disk.
pub(crate) type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// Runs each of `jobs` on a thread of its own while this one runs `main`. Without threads they follow it, in order.
pub(crate) fn beside<T>(may_spawn: bool, jobs: Vec<Job>, main: impl FnOnce() -> T) -> T {
    let _phase = super::phase::phase!("disk");
    let (threads, jobs) = (if may_spawn { jobs.len() } else { 0 }, Mutex::new(jobs.into_iter()));
    let work_off = || std::iter::from_fn(|| jobs.lock().next()).for_each(|job| job());
    // The threads wait for each other, since on busy cores a new thread starts milliseconds late. Its sync would then
    // miss the flush that the others share.
    let all_ready = OnceLock::<Barrier>::new();
    let help = || {
        all_ready.wait().wait();
        work_off();
    };
    std::thread::scope(|scope| {
        let helpers =
            (0..threads).flat_map(|_| std::thread::Builder::new().spawn_scoped(scope, help)).count();
        all_ready.get_or_init(|| Barrier::new(helpers + 1)).wait();
        let result = main();
        work_off();
        result
    })
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn results_are_in_order_and_no_more_threads_work_than_were_allowed() {
        for (threads, jobs) in [(0, 5), (1, 500), (4, 0), (4, 1), (4, 500)] {
            let (results, workers): (Vec<_>, Vec<_>) =
                map_pipelined(threads, 0..jobs, |job| (job, thread::current().id())).into_iter().unzip();
            assert!(results.into_iter().eq(0..jobs));
            let helpers = workers.iter().unique().filter(|id| **id != thread::current().id()).count();
            assert!(helpers < threads.min(jobs).max(1));
        }
    }

    #[test]
    fn the_first_job_is_worked_on_before_the_last_is_made() {
        let (has_begun, begun) = mpsc::channel();
        let jobs = (0..3).inspect(|job| assert!(*job < 2 || begun.recv() == Ok(0)));
        assert_eq!(map_pipelined(2, jobs, |job| has_begun.send(job)).len(), 3);
    }
}
