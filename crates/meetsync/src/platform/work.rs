//! Counts the work that this thread has asked for, so that tests can check it against the bytes that a peer
//! sent, and so that long work can be cut into pieces without a clock.

use std::cell::Cell;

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
}

pub fn so_far() -> Work {
    Work { reads: READS.get(), signatures: SIGNATURES.get() }
}

pub(crate) fn note_read() {
    READS.set(READS.get() + 1);
}

pub(crate) fn note_signatures(count: usize) {
    SIGNATURES.set(SIGNATURES.get() + count as u64);
}
