//! Threads for the daemon's own work, which nobody would ask for again.

use std::time::Duration;

use tokio::sync::oneshot;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Runs `work` on a thread of its own, and gives nothing if that panics. If the system has no thread to spare it
/// waits for one, where tokio's pool would panic, and end the task that called it.
pub async fn run<T: Send + 'static>(work: impl FnOnce() -> T + Clone + Send + 'static) -> Option<T> {
    loop {
        let (work, (done, result)) = (work.clone(), oneshot::channel());
        match std::thread::Builder::new().name("work".into()).spawn(move || drop(done.send(work()))) {
            Ok(_) => return result.await.ok(),
            Err(error) => tracing::warn!(%error, "cannot start a thread, and will try again"),
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}
