//! Gives revocations the processor first: **bulk** work pauses while another thread has a **claim**.
//!
//! No thread's priority is lowered, for three reasons. Without privileges that cannot be undone. Such a thread starves
//! beside other apps. And it can be stopped while it holds a lock, even the allocator's. Bulk work pauses only where it
//! holds no lock, and for half of its time at most. An app with one thread never pauses.
//! `journal/decisions/right-of-way.md` has the figures.

use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Longer than a revocation's commit on a phone's flash.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// Each device has one.
#[derive(Default)]
pub(crate) struct RightOfWay {
    claims: AtomicUsize,
    /// After a pause, bulk work runs for as long again, whatever is claimed.
    runs_until: Mutex<Option<Instant>>,
    cleared: Condvar,
}

thread_local! {
    static CLAIMED: RefCell<Option<Arc<RightOfWay>>> = const { RefCell::new(None) };
    static GIVES_WAY_TO: RefCell<Option<Arc<RightOfWay>>> = const { RefCell::new(None) };
    /// Whether this thread does bulk work. The flag is read at every read of the store, and needs no destructor.
    static IS_BULK: Cell<bool> = const { Cell::new(false) };
}

/// A claim, which ends when this is dropped. It stays on its thread.
pub(crate) struct Claim {
    is_outermost: bool,
    _on_one_thread: PhantomData<*const ()>,
}

impl RightOfWay {
    /// Claims the right of way, for brief work that a revocation waits for. That work must not wait for a link.
    pub fn claim(self: &Arc<Self>) -> Claim {
        let is_outermost = !has_claim();
        if is_outermost {
            self.claims.fetch_add(1, Relaxed);
            CLAIMED.set(Some(self.clone()));
        }
        Claim { is_outermost, _on_one_thread: PhantomData }
    }

    /// Does `work`, which pauses in [`give_way`]. The caller holds no lock that a commit or a meeting's opening needs.
    pub fn as_bulk<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Arc<RightOfWay>>);
        impl Drop for Restore {
            fn drop(&mut self) {
                IS_BULK.set(self.0.is_some());
                GIVES_WAY_TO.set(self.0.take());
            }
        }
        let _restore = Restore(GIVES_WAY_TO.replace(Some(self.clone())));
        IS_BULK.set(true);
        work()
    }

    fn release(&self) {
        if self.claims.fetch_sub(1, Relaxed) == 1 {
            // Without taking the lock, a thread that has just seen the claim would miss its end.
            drop(self.runs_until.lock());
            self.cleared.notify_all();
        }
    }

    fn pause(&self) {
        let (mut runs_until, began) = (self.runs_until.lock(), Instant::now());
        if runs_until.is_none_or(|until| until <= began) {
            let is_claimed = |_: &mut _| self.claims.load(Relaxed) > 0;
            self.cleared.wait_while_until(&mut runs_until, is_claimed, began + LONGEST_PAUSE);
            *runs_until = runs_until.max(Some(Instant::now() + began.elapsed().min(LONGEST_PAUSE)));
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.is_outermost
            && let Some(claimed) = CLAIMED.take()
        {
            claimed.release();
        }
    }
}

pub(crate) fn has_claim() -> bool {
    CLAIMED.with_borrow(Option::is_some)
}

/// Lets bulk work run while this thread waits for something that such work may hold.
pub(crate) fn without_claim<T>(wait: impl FnOnce() -> T) -> T {
    let Some(claimed) = CLAIMED.take() else { return wait() };
    claimed.release();
    let result = wait();
    claimed.claims.fetch_add(1, Relaxed);
    CLAIMED.set(Some(claimed));
    result
}

/// Pauses if this thread does bulk work, and another has a claim.
#[inline]
pub(crate) fn give_way() {
    if IS_BULK.get() {
        GIVES_WAY_TO.with_borrow(|way| {
            if let Some(way) = way.as_ref().filter(|way| way.claims.load(Relaxed) > 0 && !has_claim()) {
                way.pause();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    fn has_paused(way: &RightOfWay) -> bool {
        way.runs_until.lock().is_some()
    }

    fn on_another_thread(work: impl FnOnce() + Send) {
        thread::scope(|scope| drop(scope.spawn(work)));
    }

    #[test]
    fn only_bulk_work_pauses_and_only_for_a_claim_of_another_thread_on_its_own_device() {
        let [way, other_device] = [(); 2].map(|()| Arc::<RightOfWay>::default());
        on_another_thread(|| way.as_bulk(give_way));
        let _claim = way.claim();
        way.as_bulk(give_way);
        on_another_thread(give_way);
        on_another_thread(|| other_device.as_bulk(give_way));
        without_claim(|| on_another_thread(|| way.as_bulk(give_way)));
        assert!(!has_paused(&way) && !has_paused(&other_device));

        drop(way.claim());
        on_another_thread(|| way.as_bulk(give_way));
        assert!(has_paused(&way), "the outer claim still stands");
    }

    #[test]
    fn a_claim_that_never_ends_leaves_bulk_work_half_of_the_time() {
        let way = Arc::<RightOfWay>::default();
        let (_claim, began) = (way.claim(), Instant::now());
        on_another_thread(|| way.as_bulk(give_way));
        assert!(way.runs_until.lock().unwrap() >= began + 2 * LONGEST_PAUSE);

        let far_off = Some(began + Duration::from_secs(3600));
        *way.runs_until.lock() = far_off;
        on_another_thread(|| way.as_bulk(|| (0..100_000).for_each(|_| give_way())));
        assert_eq!(*way.runs_until.lock(), far_off);
    }

    #[test]
    fn a_panic_ends_a_claim_and_bulk_work() {
        let way = Arc::<RightOfWay>::default();
        let work = || way.as_bulk(|| (way.claim(), without_claim(|| panic!())));
        assert!(std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).is_err());
        assert!(way.claims.load(Relaxed) == 0 && !has_claim() && !IS_BULK.get());
    }
}
