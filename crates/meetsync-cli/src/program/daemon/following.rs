//! Signs what a device signs unasked: its bulletins, its earlier keys, and after a handover above it, its enrollments
//! and rosters again.

use std::sync::Arc;
use std::time::Duration;

use meetsync::Device;
use meetsync::platform::with_core_time;
use meetsync::ticket::WholeRequest;
use meetsync_cli::api::ProblemKind;
use tokio::time::sleep;

use super::{Node, threads};

/// A peer can cause any number of changes, so this takes a twentieth of one core at most.
const REST_PER_WORK: u32 = 20;
const LEAST_REST: Duration = Duration::from_millis(200);
const CURE: &str = "See that its key can sign and its disk has room. It tries again after a later meeting.";

pub async fn run(node: Arc<Node>) {
    let mut changes = node.changes();
    while changes.changed().await.is_ok() {
        // Every meeting is a change or two, and a thread for each would be a tenth of an idle one's cost.
        if node.device.signs_nothing_unasked() {
            continue;
        }
        let signer = node.clone();
        let used = threads::run(move || with_core_time(|| sign_what_is_due(&signer)).1).await;
        node.worked.notify_one();
        sleep(LEAST_REST.max(used.unwrap_or_default() * REST_PER_WORK)).await;
    }
}

/// The daemon starts again whenever it gets another key, so the request is read once.
pub async fn pass_on_earlier_keys(node: Arc<Node>) {
    let Some(last) = request_with_earlier_keys(&node) else {
        return std::future::pending().await;
    };
    let (last, mut changes) = (Arc::new(last), node.changes());
    loop {
        let (device, last) = (node.device.clone(), last.clone());
        let pass_on = move || name_earlier_keys(&device, &last);
        let used = threads::run(move || with_core_time(pass_on).1).await;
        sleep(used.unwrap_or_default() * REST_PER_WORK).await;
        if changes.changed().await.is_err() {
            return;
        }
    }
}

/// The same once, before a command's meeting, since the device may never run a daemon.
pub async fn pass_on_earlier_keys_now(node: Arc<Node>) {
    let pass_on = move || {
        request_with_earlier_keys(&node).iter().for_each(|last| name_earlier_keys(&node.device, last));
        name_earlier_keys_of_revoked(&node.device);
    };
    _ = threads::run(pass_on).await;
}

fn request_with_earlier_keys(node: &Node) -> Option<WholeRequest> {
    node.folder.last_request().ok().flatten().filter(|last| !last.earlier_keys().is_empty())
}

fn name_earlier_keys(device: &Device, last: &WholeRequest) {
    match device.pass_on_earlier_keys(last) {
        Ok(false) => {}
        Ok(true) => tracing::info!("named its earlier keys, since no sponsor has"),
        Err(error) => tracing::debug!(%error, "could not name its earlier keys, and will try again"),
    }
}

fn name_earlier_keys_of_revoked(device: &Device) {
    if let Err(error) = device.pass_on_earlier_keys_of_revoked() {
        tracing::debug!(%error, "could not name a revoked device's earlier keys, and will try again");
    }
}

fn sign_what_is_due(Node { device, problems, .. }: &Node) {
    let followed = device.follow_handovers();
    problems.track(ProblemKind::Handover, &followed, "This device cannot follow a handover", CURE);
    if let Ok(facts @ 1..) = followed {
        tracing::info!(facts, "signed again under the chain that a handover has given");
    }
    name_earlier_keys_of_revoked(device);
    // After a failure the device rests, and signs nothing. So only a bulletin shows that the problem has passed.
    let signed = device.sign_bulletins();
    if !signed.as_ref().is_ok_and(Vec::is_empty) {
        let what =
            "This device cannot sign its bulletin, so depots that demand one will refuse the keys below it";
        problems.track(ProblemKind::Bulletins, &signed, what, CURE);
    }
    signed.iter().flatten().for_each(|fact| tracing::info!(id = %fact.id(), "signed a bulletin"));
}
