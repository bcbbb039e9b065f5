//! Counts the work that this thread has asked for. That lets tests check the work against the bytes that a peer sent,
//! and lets long work be cut into pieces without a clock. A thread that must not wait can also forbid the reads that
//! would make it wait.

use std::cell::Cell;
use std::io;

use super::File;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Records read from the log, searches of the index and steps through it, cached or not.
    pub reads: u64,
    /// The signatures of facts that were checked.
    pub signatures: u64,
}

thread_local! {
    static READS: Cell<u64> = const { Cell::new(0) };
    static SIGNATURES: Cell<u64> = const { Cell::new(0) };
    /// `None` if this thread may wait.
    static READS_LEFT: Cell<Option<u32>> = const { Cell::new(None) };
    static IS_ONLY_READING: Cell<bool> = const { Cell::new(false) };
}

pub fn so_far() -> Work {
    Work { reads: READS.get(), signatures: SIGNATURES.get() }
}

/// Does `work` from the store's caches, and with up to so many `reads` from the system's. It fails where it needs more.
#[cfg(feature = "internals")]
pub(crate) fn without_waiting<T>(reads: u32, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<u32>);
    impl Drop for Restore {
        fn drop(&mut self) {
            READS_LEFT.set(self.0);
        }
    }
    let _restore = Restore(READS_LEFT.replace(Some(reads)));
    work()
}

/// While one exists, a debug build asserts that this thread begins no commit.
pub(crate) struct OnlyReading {
    was_before: bool,
}

impl OnlyReading {
    pub fn begin() -> Self {
        Self { was_before: IS_ONLY_READING.replace(true) }
    }

    pub fn is_on() -> bool {
        IS_ONLY_READING.get()
    }
}

impl Drop for OnlyReading {
    fn drop(&mut self) {
        IS_ONLY_READING.set(self.was_before);
    }
}

/// Work that takes a lock or changes something asks this before it begins.
pub(crate) fn check_may_read() -> io::Result<()> {
    if READS_LEFT.get().is_none() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
}

/// Call this before a read. It is separate from the read, so that a refusal is never taken for a bad sector.
pub(crate) fn check_may_read_from(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    check_may_read().or_else(|error| if file.is_cached(buffer, offset) { Ok(()) } else { Err(error) })
}

pub(crate) fn note_read() -> io::Result<()> {
    if let Some(left) = READS_LEFT.get() {
        READS_LEFT.set(Some(left.checked_sub(1).ok_or(io::ErrorKind::WouldBlock)?));
    }
    READS.set(READS.get() + 1);
    super::right_of_way::give_way();
    Ok(())
}

pub(crate) fn note_signatures(count: usize) {
    SIGNATURES.set(SIGNATURES.get() + count as u64);
}
