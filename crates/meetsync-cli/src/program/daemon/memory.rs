//! Giving memory back once work is done.
//!
//! glibc keeps what each thread has freed, in case it is wanted again. After a long catch-up or an audit that
//! is tens of megabytes, held by a device that then sleeps for hours. Other allocators need no telling.

use std::sync::Arc;
use std::time::Duration;

use super::Node;

/// Long enough that a burst of work is trimmed once, and seldom while it lasts.
const QUIET: Duration = Duration::from_secs(2);

/// To be called before any thread is started.
pub fn keep_little() {
    allocator::keep_little();
}

pub async fn release_when_quiet(node: Arc<Node>) {
    loop {
        node.worked.notified().await;
        while tokio::time::timeout(QUIET, node.worked.notified()).await.is_ok() {}
        allocator::release();
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "no safe wrapper exists")]
mod allocator {
    /// What a cut meeting frees can be used again only in its own heap, and by default each thread gets one.
    const MAX_HEAPS: i32 = 2;

    /// [`release`] does not reach the free end of a thread's heap, which by default may grow to 64 MiB.
    pub fn keep_little() {
        // SAFETY: it takes no pointers, and takes the allocator's own lock.
        unsafe { libc::mallopt(libc::M_TRIM_THRESHOLD, 128 << 10) };
        // SAFETY: the same.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, MAX_HEAPS) };
    }

    pub fn release() {
        // SAFETY: it takes no pointers, and touches only memory that is free.
        unsafe { libc::malloc_trim(0) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod allocator {
    pub fn keep_little() {}

    pub fn release() {}
}
