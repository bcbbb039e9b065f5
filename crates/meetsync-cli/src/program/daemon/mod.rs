//! The daemon: a running device.
//!
//! One thread runs the local API and accepts peers. Calls into the library block, so they go to a thread pool
//! that is empty when idle, and each meeting has a thread of its own. There are no periodic timers unless the
//! device is set to meet [`peers`] by itself. Otherwise it sleeps in a single system call, for an hour at a
//! time.

mod console;
mod directory;
mod embedded;
mod following;
mod kiss;
mod maintenance;
mod meetings;
mod memory;
mod metrics;
mod node;
mod peers;
mod routes;

use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use meetsync_cli::DeviceFolder;
use meetsync_cli::api::Ready;
use meetsync_cli::folder::AtPath;
use tokio::net::{TcpListener, UnixListener};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::failure::{Failure, Result};
pub use console::local_addresses;
pub use embedded::Embedded;
use node::Node;

/// How long requests under way get to finish at exit. The store survives being stopped at any point.
const GRACE: Duration = Duration::from_secs(2);

/// Runs the device until SIGTERM or SIGINT.
pub fn serve(
    folder: &DeviceFolder,
    listen: Option<SocketAddr>,
    bluetooth: bool,
    on_ready: impl FnOnce(Ready),
) -> Result<()> {
    memory::limit_retention();
    let mut node = Node::open(folder, folder.config()?)?;
    let runtime = runtime()?;
    let result = runtime.block_on(async {
        let stop = stop_signal().map_err(Failure::System)?;
        let wanted = listen.unwrap_or(node.config.listen);
        let peers = TcpListener::bind(wanted).await.map_err(|error| Failure::Listen(wanted, error))?;
        let listen = peers.local_addr().map_err(Failure::System)?;
        let socket = folder.socket();
        let clients = folder.bind(&node.lock)?;
        let clients =
            clients.set_nonblocking(true).and_then(|()| UnixListener::from_std(clients)).at(&socket)?;
        node.listen = Some(listen);
        let node = Arc::new(node);
        if let Err(error) = node.console.take_over(node.clone()) {
            tracing::warn!(%error, "could not open the console again");
        }

        let (network, key) = (node.device.network(), node.device.key());
        on_ready(Ready { listen, socket: socket.clone(), network, key, pid: std::process::id() });
        run(node.clone(), peers, bluetooth, clients, stop).await;
        std::fs::remove_file(&socket).at(&socket)?;
        if node.restarts.load(Ordering::SeqCst) {
            Err(Failure::System(start_again(&node, listen)))
        } else {
            Ok(())
        }
    });
    runtime.shutdown_background();
    result
}

async fn run(
    node: Arc<Node>,
    peers: TcpListener,
    bluetooth: bool,
    clients: UnixListener,
    stop: impl Future<Output = ()>,
) {
    kiss::start(node.clone());
    tokio::spawn(maintenance::run(node.clone()));
    tokio::spawn(following::run(node.clone()));
    tokio::spawn(memory::release_when_idle(node.clone()));
    let accepting = tokio::spawn(meetings::accept(node.clone(), peers));
    let dialing = tokio::spawn(peers::run(node.clone(), bluetooth));
    let api = axum::serve(clients, routes::router(node.clone())).with_graceful_shutdown(node.stopped());
    let api = tokio::spawn(api.into_future());

    tokio::select! {
        () = stop => {}
        () = node.stopped() => {}
    }
    tracing::info!("stopping");
    accepting.abort();
    node.stop();
    if tokio::time::timeout(GRACE, async { tokio::join!(api, dialing) }).await.is_err() {
        tracing::warn!("some requests were left unanswered");
    }
}

/// Becomes a new daemon with the same process id and address, so that whoever started this one keeps it.
/// It returns only if that fails.
fn start_again(node: &Node, listen: SocketAddr) -> io::Error {
    let mut arguments = std::env::args_os();
    let mut command = Command::new(arguments.next().unwrap_or_default());
    node.console.hand_over(&mut command);
    command.args(arguments).arg(format!("--listen={listen}")).exec()
}

fn runtime() -> Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(Failure::System)
}

/// The handlers are in place when this returns, so a signal sent right after the ready line is not missed.
fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
