//! Runs the store's flushes, merges and repairs, on threads that exist only while there is such work.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use meetsync::DiskError;
use meetsync_admin::DeviceExt;
use meetsync_cli::api::ProblemKind;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Node, threads};

/// Enough that a long merge holds up neither flushes nor the small merges.
const MAX_THREADS: usize = 3;
/// Nothing announces that a full disk has room again, so failed work is tried again on a timer.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const CURE: &str =
    "Free some space, or repair the disk or mount it again. The daemon tries again every 10 s.";

/// `copy_check_in` is the time by which the caller has put off the check of the second copy, if it has.
pub async fn run(node: Arc<Node>, copy_check_in: Option<Duration>) {
    let mut changes = node.changes();
    let mut workers = JoinSet::new();
    let mut retry_at = None;
    // The wait counts as a worker, so that the daemon is not taken for idle until the check has ended.
    if let Some(wait) = copy_check_in {
        node.maintainers.fetch_add(1, SeqCst);
        workers.spawn(async move {
            sleep(wait).await;
            Some(Ok(()))
        });
    }
    loop {
        let is_retry = retry_at.take_if(|at| *at <= Instant::now()).is_some();
        if workers.len() < MAX_THREADS && (is_retry || node.device.needs_maintenance()) {
            let node = node.clone();
            node.maintainers.fetch_add(1, SeqCst);
            workers.spawn(threads::run(move || work(&node)));
        }
        tokio::select! {
            _ = changes.changed() => {}
            () = sleep(if node.device.is_waiting_for_disk() { RETRY_AFTER } else { node.device.next_check_in() }) => {}
            () = sleep_until(retry_at.unwrap_or_else(Instant::now)), if retry_at.is_some() => {}
            Some(ended) = workers.join_next() => {
                node.maintainers.fetch_sub(1, SeqCst);
                node.worked.notify_one();
                let result: Result<(), Box<dyn Error>> = match ended {
                    Ok(Some(Err(meetsync::Error::Disk(DiskError::FolderReplaced)))) => return node.stop(),
                    Ok(Some(work)) => work.map_err(Box::from),
                    Ok(None) | Err(_) => Err("it panicked".into()),
                };
                node.problems.track(ProblemKind::Maintenance, &result, "The store's maintenance failed", CURE);
                if result.is_err() {
                    retry_at = Some(Instant::now() + RETRY_AFTER);
                }
            }
        }
    }
}

/// Does all the work that no other thread has taken.
pub fn work(node: &Node) -> Result<(), meetsync::Error> {
    while node.device.maintain()? {}
    Ok(())
}

/// A store that could not be checked against the second copy answers nothing, so that check is retried at
/// once instead of on the timer.
pub fn retry_if_unusable(node: &Node) -> Result<(), meetsync::Error> {
    while matches!(node.device.check_usable(), Err(meetsync::Error::Disk(DiskError::Io(_))))
        && node.device.maintain()?
    {}
    Ok(())
}

pub fn is_under_way(node: &Node) -> bool {
    // In this order, since a thread is counted before it takes the work that was waiting.
    node.device.needs_maintenance() || node.maintainers.load(SeqCst) > 0
}
