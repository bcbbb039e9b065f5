//! Follows a handover above this device, by signing its enrollments and rosters again under its new chain.

use std::sync::Arc;
use std::time::Duration;

use meetsync::platform::with_core_time;
use tokio::time::sleep;

use super::{Node, threads};

/// A peer can cause any number of changes, so this takes a twentieth of one core at most.
const REST_PER_WORK: u32 = 20;
const LEAST_REST: Duration = Duration::from_millis(200);

pub async fn run(node: Arc<Node>) {
    let mut changes = node.changes();
    while changes.changed().await.is_ok() {
        let device = node.device.clone();
        let (signed, used) = threads::run(move || with_core_time(|| device.follow_handovers())).await.unzip();
        match signed {
            Some(Ok(0)) | None => {}
            Some(Ok(facts)) => {
                tracing::info!(facts, "signed again under the chain that a handover has given")
            }
            Some(Err(error)) => tracing::debug!(%error, "could not follow a handover, and will try again"),
        }
        node.worked.notify_one();
        sleep(LEAST_REST.max(used.unwrap_or_default() * REST_PER_WORK)).await;
    }
}
