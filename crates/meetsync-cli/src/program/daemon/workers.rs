//! The threads that work on requests. Tokio's own pool panics if it is empty and no thread can be started, and still
//! runs that request later.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Further requests wait for one of these.
const MAX_THREADS: usize = 512;
const IDLE_TIME: Duration = Duration::from_secs(10);

struct Pool {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
    idle: usize,
}

static POOL: Mutex<Pool> = Mutex::new(Pool { jobs: VecDeque::new(), threads: 0, idle: 0 });
static HAS_JOB: Condvar = Condvar::new();

/// Has a worker run `work`. The receiver fails if that panics. If there is no worker, and none can be started, `work`
/// is never run.
pub fn start<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<oneshot::Receiver<T>> {
    let (runtime, (done, result)) = (Handle::current(), oneshot::channel());
    let mut pool = POOL.lock();
    if pool.idle <= pool.jobs.len() && pool.threads < MAX_THREADS {
        match std::thread::Builder::new().name("request".into()).spawn(work_until_idle) {
            Ok(_) => pool.threads += 1,
            Err(error) if pool.threads == 0 => return Err(error),
            Err(_) => {}
        }
    }
    pool.jobs.push_back(Box::new(move || {
        let _in_runtime = runtime.enter();
        drop(done.send(work()));
    }));
    HAS_JOB.notify_one();
    Ok(result)
}

fn work_until_idle() {
    let (mut pool, mut has_waited) = (POOL.lock(), false);
    while !(has_waited && pool.jobs.is_empty()) {
        if let Some(job) = pool.jobs.pop_front() {
            MutexGuard::unlocked(&mut pool, || drop(catch_unwind(AssertUnwindSafe(job))));
            has_waited = false;
        } else {
            pool.idle += 1;
            has_waited = HAS_JOB.wait_for(&mut pool, IDLE_TIME).timed_out();
            pool.idle -= 1;
        }
    }
    pool.threads -= 1;
}
