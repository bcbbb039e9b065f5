//! Counts the work that this thread has asked for, so that tests can check it against the bytes that a peer
//! sent, and so that long work can be cut into pieces without a clock. A thread that must not wait can bar reads.

use std::cell::Cell;
use std::io;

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
    static MAY_READ: Cell<bool> = const { Cell::new(true) };
}

pub fn so_far() -> Work {
    Work { reads: READS.get(), signatures: SIGNATURES.get() }
}

/// Does `work` from the caches alone. It fails wherever it would search or read the store.
#[cfg(feature = "internals")]
pub(crate) fn without_reads<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            MAY_READ.set(self.0);
        }
    }
    let _restore = Restore(MAY_READ.replace(false));
    work()
}

/// Work that takes a lock or changes something asks this before it begins.
pub(crate) fn check_may_read() -> io::Result<()> {
    if MAY_READ.get() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
}

pub(crate) fn note_read() -> io::Result<()> {
    check_may_read().map(|()| READS.set(READS.get() + 1))
}

pub(crate) fn note_signatures(count: usize) {
    SIGNATURES.set(SIGNATURES.get() + count as u64);
}
