//! Telling the process that opened something from one that was forked from it.

/// A process of the operating system.
///
/// A forked process inherits a device's files and their lock, and a copy of its memory that never changes again. It
/// would answer from the past, and write over what its parent has stored since. So whatever is opened remembers its
/// process, and does nothing in any other. Ask before taking a lock: a thread that held it is not forked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process(u32);

impl Process {
    /// The caller's.
    pub fn current() -> Self {
        Self(std::process::id())
    }

    /// Whether it is the caller's.
    pub fn is_current(self) -> bool {
        self == Self::current()
    }
}
