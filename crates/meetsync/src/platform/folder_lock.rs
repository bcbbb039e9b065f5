//! The lock on a folder. The lock belongs to the open handle, which a forked process inherits, so such a process would
//! keep the folder locked after its parent was killed. Locks of the kind that is not inherited are no alternative: they
//! need a file, end whenever any handle of that file is closed, and would not keep out an earlier release.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::{fs, io, thread};

use rustix::fs::{FlockOperation, Mode, OFlags};

use super::Process;

static HELD: Mutex<Vec<Weak<FolderLock>>> = Mutex::new(Vec::new());
const MAX_TRIES: usize = 10_000;

pub(super) struct FolderLock {
    /// Empty in a forked process that has released the lock.
    handle: Mutex<Option<fs::File>>,
    opener: Process,
}

impl FolderLock {
    /// Locks the very folder that `folder` has open, through a handle of its own.
    pub fn take(folder: &fs::File) -> io::Result<Arc<Self>> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        let handle = fs::File::from(rustix::fs::openat(folder, ".", flags, Mode::empty())?);
        // Not `File::try_lock`, which is unsupported on Android.
        rustix::fs::flock(&handle, FlockOperation::NonBlockingLockExclusive)?;
        let lock = Arc::new(Self { handle: Mutex::new(Some(handle)), opener: Process::current() });
        if let Some(mut held) = held() {
            held.retain(|other| other.strong_count() > 0);
            held.push(Arc::downgrade(&lock));
        }
        Ok(lock)
    }
}

impl Drop for FolderLock {
    /// Closing is not enough: a child that another thread is just starting shares the handle, and its lock.
    /// For the same reason, a forked process that unlocked it would do so for its parent.
    fn drop(&mut self) {
        if self.opener.is_current()
            && let Ok(Some(handle)) = self.handle.get_mut()
        {
            let _ = rustix::fs::flock(handle, FlockOperation::Unlock);
        }
    }
}

/// The list of held locks. This does not wait for ever, since a thread that held the list at a fork does not exist in
/// the new process.
fn held() -> Option<MutexGuard<'static, Vec<Weak<FolderLock>>>> {
    (0..MAX_TRIES).find_map(|_| HELD.try_lock().inspect_err(|_| thread::yield_now()).ok())
}

/// Call it in a process that was just forked and runs no other program. It lets go of the folders that its parent has
/// locked, so that they are free once the parent has ended. The parent keeps its locks.
pub fn release_inherited_folders() {
    for lock in held().iter().flat_map(|held| held.iter()).filter_map(Weak::upgrade) {
        if !lock.opener.is_current()
            && let Ok(mut handle) = lock.handle.try_lock()
        {
            *handle = None;
        }
    }
}
