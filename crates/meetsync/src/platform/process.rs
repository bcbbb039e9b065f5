//! Tells the process that opened something from a process that was forked from it.

/// A process of the operating system.
///
/// A forked process inherits a device's files and their lock, and a copy of its memory that never changes again. It
/// would answer from the past, and overwrite what its parent has stored since. So whatever is opened remembers its
/// process, and does nothing in any other. Check the process before taking a lock, because a thread that held the lock
/// at the fork does not exist in the new process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process(u32);

impl Process {
    /// The calling process.
    pub fn current() -> Self {
        Self(std::process::id())
    }

    /// Whether this is the calling process.
    pub fn is_current(self) -> bool {
        self == Self::current()
    }
}
