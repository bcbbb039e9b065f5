//! Returns freed memory to the system once work is done.
//!
//! glibc keeps what each thread has freed, in case it is wanted again. After a long catch-up or an audit that
//! is tens of megabytes, held by a device that then sleeps for hours. Other allocators return it by
//! themselves.

use std::sync::Arc;
use std::time::Duration;

use meetsync_cli::DeviceFolder;

use super::{Node, threads};

/// Long enough that a burst of work is trimmed once, and seldom while it lasts.
const IDLE_DELAY: Duration = Duration::from_secs(2);
/// An idle device aims to stay within 16 MiB.
const MAX_IDLE_BYTES: usize = 14 << 20;
/// The next question would only have to fetch these pages again.
const NEGLIGIBLE_BYTES: usize = 512 << 10;

/// What a cut meeting frees can be used again only in its own heap, and by default each thread gets one.
pub const FEW_HEAPS: i32 = 2;
/// For a command that fills a store, and has no meetings.
pub const HEAPS_FOR_JOBS: i32 = 4;

/// To be called before any thread is started. With more `heaps`, threads wait less for each other.
pub fn limit_retention(folder: &DeviceFolder, heaps: i32) {
    match folder.config().is_ok_and(|config| config.ample_memory) {
        true => allocator::limit_retention(8, 4 << 20),
        false => allocator::limit_retention(heaps, 128 << 10),
    }
}

pub async fn release_when_idle(node: Arc<Node>) {
    let mut kept = 0;
    loop {
        node.worked.notified().await;
        while tokio::time::timeout(IDLE_DELAY, node.worked.notified()).await.is_ok() {}
        node.checked_ahead.clear();
        if private_bytes().is_some_and(|bytes| bytes <= MAX_IDLE_BYTES.min(kept + NEGLIGIBLE_BYTES)) {
            continue;
        }
        allocator::release();
        // What was kept while many meetings came and went lies scattered over pages that are otherwise free.
        if private_bytes().is_some_and(|bytes| bytes > MAX_IDLE_BYTES) {
            let device = node.device.clone();
            if let Some(Err(error)) = threads::run(move || device.release_memory()).await {
                tracing::warn!(%error, "could not release memory");
            }
            allocator::release();
        }
        kept = private_bytes().unwrap_or(0);
    }
}

/// `None` on systems other than Linux.
fn private_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(line.split_whitespace().next()?.parse::<usize>().ok()? << 10)
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "no safe wrapper exists")]
mod allocator {
    /// [`release`] does not reach the free end of a thread's heap, which by default may grow to 64 MiB.
    pub fn limit_retention(heaps: i32, kept_bytes: i32) {
        // SAFETY: it takes no pointers, and takes the allocator's own lock.
        unsafe { libc::mallopt(libc::M_TRIM_THRESHOLD, kept_bytes) };
        // SAFETY: the same.
        unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, kept_bytes) };
        // SAFETY: the same.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, heaps) };
    }

    pub fn release() {
        // SAFETY: it takes no pointers, and touches only memory that is free.
        unsafe { libc::malloc_trim(0) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod allocator {
    pub fn limit_retention(_: i32, _: i32) {}

    pub fn release() {}
}
