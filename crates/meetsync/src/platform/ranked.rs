//! Locks with a fixed order. A debug build checks that order in each thread, so a call that could deadlock fails without
//! any race.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

/// A thread may wait for a lock only if all the ranked locks that it holds come earlier in this list.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Rank {
    Manifest,
    Appender,
    WriteAheadLog,
    Stamps,
}

thread_local! {
    /// How many locks of each rank this thread holds.
    static HELD: Cell<[u8; Rank::Stamps as usize + 1]> = Cell::default();
}

pub(crate) struct RankedMutex<T> {
    rank: Rank,
    mutex: Mutex<T>,
}

pub(crate) struct RankedGuard<'a, T> {
    guard: MappedMutexGuard<'a, T>,
    held: Held,
}

/// Counts a lock as held by this thread.
struct Held(Rank);

impl<T> RankedMutex<T> {
    pub fn new(rank: Rank, value: T) -> Self {
        Self { rank, mutex: Mutex::new(value) }
    }

    #[track_caller]
    pub fn lock(&self) -> RankedGuard<'_, T> {
        debug_assert!(
            HELD.get()[self.rank as usize..].iter().all(|count| *count == 0),
            "the lock {:?} is taken out of order",
            self.rank
        );
        self.guard(self.mutex.lock())
    }

    /// It waits for nobody, so it may come in any order.
    pub fn try_lock(&self) -> Option<RankedGuard<'_, T>> {
        self.mutex.try_lock().map(|guard| self.guard(guard))
    }

    pub fn is_locked(&self) -> bool {
        self.mutex.is_locked()
    }

    fn guard<'a>(&self, guard: MutexGuard<'a, T>) -> RankedGuard<'a, T> {
        count(self.rank, 1);
        RankedGuard { guard: MutexGuard::map(guard, |value| value), held: Held(self.rank) }
    }
}

impl<'a, T> RankedGuard<'a, Option<T>> {
    /// A guard of the value itself, if there is one.
    pub fn into_some(self) -> Option<RankedGuard<'a, T>> {
        let guard = MappedMutexGuard::try_map(self.guard, Option::as_mut).ok()?;
        Some(RankedGuard { guard, held: self.held })
    }
}

impl<T> Deref for RankedGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.guard
    }
}

impl<T> DerefMut for RankedGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.guard
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        count(self.0, -1);
    }
}

fn count(rank: Rank, change: i8) {
    if cfg!(debug_assertions) {
        let mut held = HELD.get();
        held[rank as usize] = held[rank as usize].wrapping_add_signed(change);
        HELD.set(held);
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "Appender is taken out of order")]
    fn waiting_for_an_earlier_lock_fails_without_a_second_thread() {
        let [appender, stamps] = [Rank::Appender, Rank::Stamps].map(|rank| RankedMutex::new(rank, ()));
        let _stamps = stamps.lock();
        drop(appender.try_lock());
        drop(appender.lock());
    }
}
